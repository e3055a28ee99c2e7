//! Loads a renewed node certificate, reports its expiry, and tells the endpoints which time has passed.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use jiff::Timestamp;
use nilhaven_config::{TlsIdentity, find_node_certificate_warning, load_tls_identity};
use nilhaven_http::NodeBackend;
use nilhaven_transport::certificates::read_expiry_time;
use nilhaven_transport::{CertificateDer, Endpoint, Trust};
use tokio::time::{Instant, sleep};

use crate::clock::read_clocks;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(3600);

/// The certificate with which a node's endpoints connect and sign.
pub(crate) struct NodeCertificate {
    /// The file `keys.node_certificate`.
    pub path: PathBuf,
    pub endpoints: Vec<Endpoint>,
    /// Returns the trust of the newest manifest.
    pub read_trust: Box<dyn Fn() -> Trust + Send + Sync>,
}

impl NodeCertificate {
    /// Runs for as long as the node does.
    pub(crate) async fn maintain(self, node: Arc<impl NodeBackend>) {
        let mut current = self.endpoints[0].get_certificate();
        let (mut warning_due_at, mut last_error) = (Instant::now(), None::<String>);
        loop {
            // One clock that is ahead must not reject a peer, so this is the earliest of them all.
            let wall_ms = i64::try_from(read_clocks().unix_ms).unwrap_or(i64::MAX);
            let proven_ms = node.get_time_range().earliest_ms.min(wall_ms);
            let proven_time = Timestamp::from_millisecond(proven_ms).unwrap_or(Timestamp::MIN);
            (self.endpoints.iter()).for_each(|endpoint| endpoint.set_proven_time(proven_time));

            let not_after = read_expiry_time(&current);
            metrics::gauge!("nilhaven_node_certificate_expiry_timestamp_seconds")
                .set(not_after.as_second() as f64);
            metrics::gauge!("nilhaven_node_certificate_reload_failed")
                .set(u8::from(last_error.is_some()));
            if Instant::now() >= warning_due_at
                && let Some(warning) = find_node_certificate_warning(not_after, Timestamp::now())
            {
                tracing::warn!("{warning}");
                warning_due_at = Instant::now() + WARNING_INTERVAL;
            }

            sleep(POLL_INTERVAL).await;
            let result = self.load_renewal(&mut current, proven_time).await;
            let error = result.err().map(|error| format!("{error:#}"));
            if let Some(error) = error.as_ref().filter(|_| error != last_error) {
                tracing::error!(
                    error,
                    "cannot load keys.node_certificate; the previous certificate stays in use"
                );
            }
            last_error = error;
        }
    }

    /// Replaces `current` by the certificate in the file, if that differs and the peers would accept it.
    async fn load_renewal(
        &self,
        current: &mut CertificateDer<'static>,
        proven_time: Timestamp,
    ) -> anyhow::Result<()> {
        let path = self.path.clone();
        let identity: TlsIdentity =
            tokio::task::spawn_blocking(move || load_tls_identity(&path, &path)).await??;
        let leaf = &identity.certificate_chain[0];
        if leaf == current {
            return Ok(());
        }
        (self.read_trust)().verify_certificate(leaf)?;
        let not_after = read_expiry_time(leaf);
        ensure!(not_after >= proven_time, "it expired at {not_after}");
        // Every endpoint makes the same checks, so only the first can fail.
        (self.endpoints.iter()).try_for_each(|endpoint| endpoint.set_identity(identity.clone()))?;
        tracing::info!(%not_after, "loaded the renewed node certificate");
        *current = leaf.clone();
        Ok(())
    }
}
