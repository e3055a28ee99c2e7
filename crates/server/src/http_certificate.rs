//! Reloads the certificate of the HTTP API and its trust in clients when their files change or on SIGHUP, and reports its expiry.
//!
//! Only SIGHUP shows that the files are complete. Any other reload keeps the revocation lists that they lack,
//! and for [`COMPLETION_PERIOD`] the issuers of the server's certificate.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::Context as _;
use jiff::Timestamp;
use nilhaven_config::{CertificateValidity, HttpSection};
use nilhaven_http::{ClientVerifier, HttpServer, ServerCertificate};
use nilhaven_transport::ClientTrust;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{Instant, sleep};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(3600);
/// A chain that has ended early for this long is not half written, but was shortened on purpose.
const COMPLETION_PERIOD: Duration = Duration::from_secs(60);

/// The inode, the size and the change time of each file of `http.tls`, if it exists.
type FileVersions = Vec<Option<(u64, u64, i64, i64)>>;

/// Why the files are read.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Trigger {
    Signal,
    /// They have changed, and then stayed the same for an interval. An updated Kubernetes secret sends no signal.
    Change,
    /// They are as in the last load, which is repeated if it has failed or its completed chain has expired.
    Retry,
}

/// Handles SIGHUP, which would otherwise end the process.
pub(crate) struct CertificateReloader {
    hangups: Signal,
    http: HttpSection,
    /// As of the start of the last load.
    loaded_versions: FileVersions,
    /// As of the last poll.
    polled_versions: FileVersions,
    has_trust_failed: bool,
    /// Whether the loaded `client_ca` and `client_crl` alone would reject all clients of a CA.
    is_trust_unusable: bool,
    has_certificate_failed: bool,
    /// Since when the chain in use has certificates that its file lacks.
    completed_since: Option<Instant>,
}

impl CertificateReloader {
    /// Installs the signal handler. A signal before [`Self::start`] takes effect then.
    pub(crate) fn install(http: &HttpSection) -> anyhow::Result<Self> {
        let versions = read_file_versions(http);
        Ok(Self {
            hangups: signal(SignalKind::hangup())?,
            http: http.clone(),
            loaded_versions: versions.clone(),
            polled_versions: versions,
            has_trust_failed: false,
            is_trust_unusable: false,
            has_certificate_failed: false,
            completed_since: None,
        })
    }

    /// Starts the task that maintains the certificate of `server`.
    pub(crate) fn start(mut self, server: &HttpServer) {
        let certificate = server.get_certificate();
        let client_verifier = server.get_client_verifier();
        tokio::spawn(async move {
            let reload_failure = metrics::gauge!("nilhaven_http_tls_reload_failed");
            if let Some(verifier) = &client_verifier {
                self.review_client_trust(&verifier.get_trust());
            }
            reload_failure.set(u8::from(self.has_failed()));
            report_validity(certificate.as_deref());
            let Some(certificate) = certificate else {
                while self.hangups.recv().await.is_some() {
                    tracing::info!("ignoring SIGHUP, because http.tls is not set");
                }
                return;
            };
            let mut reported_at = Instant::now();
            loop {
                if let Some(trigger) = self.poll_files().await {
                    if let Some(verifier) = &client_verifier {
                        self.maintain_client_trust(verifier, trigger).await;
                    }
                    self.maintain_certificate(&certificate, trigger).await;
                    reload_failure.set(u8::from(self.has_failed()));
                }
                if reported_at.elapsed() >= WARNING_INTERVAL {
                    report_validity(Some(&certificate));
                    reported_at = Instant::now();
                }
            }
        });
    }

    fn has_failed(&self) -> bool {
        self.has_trust_failed || self.is_trust_unusable || self.has_certificate_failed
    }

    /// Waits for SIGHUP or one interval. Returns `None` while the files are changing.
    async fn poll_files(&mut self) -> Option<Trigger> {
        let has_signal = tokio::select! {
            Some(()) = self.hangups.recv() => true,
            () = sleep(POLL_INTERVAL) => false,
        };
        let http = self.http.clone();
        let versions = tokio::task::spawn_blocking(move || read_file_versions(&http));
        let versions = versions.await.unwrap_or_default();
        let previous_versions = std::mem::replace(&mut self.polled_versions, versions.clone());
        let trigger = match has_signal {
            true => Trigger::Signal,
            false if versions != previous_versions => return None,
            false if versions != self.loaded_versions => Trigger::Change,
            false => Trigger::Retry,
        };
        self.loaded_versions = versions;
        Some(trigger)
    }

    async fn maintain_client_trust(&mut self, verifier: &ClientVerifier, trigger: Trigger) {
        if trigger == Trigger::Retry && !self.has_trust_failed {
            return;
        }
        let result = self.reload_client_trust(verifier, trigger).await;
        self.has_trust_failed = result.is_err();
        match result {
            Ok(()) => tracing::info!("reloaded http.tls.client_ca and client_crl"),
            Err(_) if trigger == Trigger::Retry => {}
            Err(error) => tracing::error!(
                error = format!("{error:#}"),
                "cannot reload http.tls.client_ca and client_crl; the previous ones stay in use"
            ),
        }
    }

    async fn maintain_certificate(&mut self, certificate: &ServerCertificate, trigger: Trigger) {
        let has_completion_expired =
            (self.completed_since).is_some_and(|start| start.elapsed() >= COMPLETION_PERIOD);
        if trigger == Trigger::Retry && !self.has_certificate_failed && !has_completion_expired {
            return;
        }
        let may_be_partial = match trigger {
            Trigger::Signal => false,
            Trigger::Change => true,
            Trigger::Retry => !has_completion_expired,
        };
        let result = self.reload_files(certificate, may_be_partial).await;
        self.has_certificate_failed = result.is_err();
        match result {
            Ok(not_after) => tracing::info!(%not_after, "reloaded the HTTP certificate"),
            Err(_) if trigger == Trigger::Retry => return,
            Err(error) => tracing::error!(
                error = format!("{error:#}"),
                "cannot reload the HTTP certificate; the previous one stays in use"
            ),
        }
        report_validity(Some(certificate));
    }

    fn review_client_trust(&mut self, trust: &ClientTrust) {
        let result = HttpSection::check_client_trust(trust);
        self.is_trust_unusable = result.is_err();
        if let Err(error) = result {
            tracing::error!(%error, "the files of http.tls are in use, but `config check` refuses them");
        }
        for warning in trust.list_warnings() {
            tracing::warn!("{warning}");
        }
    }

    /// Files that leave a CA unusable are applied too, since they may revoke a client or remove another CA.
    async fn reload_client_trust(
        &mut self,
        verifier: &ClientVerifier,
        trigger: Trigger,
    ) -> anyhow::Result<()> {
        let http = self.http.clone();
        let trust = tokio::task::spawn_blocking(move || http.load_client_trust()).await??;
        let mut trust = trust.context("http.tls.client_ca is not set")?;
        self.review_client_trust(&trust);
        let previous = verifier.get_trust();
        let (list_count, end) = match trigger {
            Trigger::Signal if !self.is_trust_unusable => (0, ""),
            Trigger::Signal => (trust.inherit_continued_lists(&previous), "a restart"),
            _ => (trust.inherit_revocations(&previous), "SIGHUP"),
        };
        if list_count > 0 {
            tracing::warn!(
                list_count,
                "http.tls.client_crl lacks earlier revocation lists, which stay in use until {end}"
            );
        }
        verifier.set_trust(trust);
        Ok(())
    }

    /// Returns the expiry time of the new certificate.
    async fn reload_files(
        &mut self,
        certificate: &ServerCertificate,
        may_be_partial: bool,
    ) -> anyhow::Result<Timestamp> {
        let http = self.http.clone();
        let identity = tokio::task::spawn_blocking(move || http.load_tls()).await??;
        let mut identity = identity.context("http.tls is not set")?;
        let written_count = identity.certificate_chain.len();
        if may_be_partial {
            certificate.complete_chain(&mut identity.certificate_chain);
        }
        let kept_count = identity.certificate_chain.len() - written_count;
        let validity = CertificateValidity::from_server_chain(&identity.certificate_chain);
        let check_period =
            |chain: &[_]| CertificateValidity::check_server_chain(chain, Timestamp::now());
        // The new chain replaces one that no client accepts either.
        if check_period(&certificate.get_chain()).is_ok() {
            check_period(&identity.certificate_chain)?;
        }
        certificate
            .set_identity(identity)
            .context("http.tls.private_key does not fit http.tls.certificate")?;
        self.completed_since = (kept_count > 0).then(Instant::now);
        if kept_count > 0 {
            tracing::warn!(
                kept_count,
                "http.tls.certificate lacks earlier issuers, which stay in use for {COMPLETION_PERIOD:?} or until SIGHUP"
            );
        }
        Ok(validity.not_after)
    }
}

fn read_file_versions(http: &HttpSection) -> FileVersions {
    let paths = http.tls.iter().flat_map(|tls| {
        [&tls.certificate, &tls.private_key]
            .into_iter()
            .chain(&tls.client_ca)
            .chain(&tls.client_crl)
    });
    let files = paths.map(|path| std::fs::metadata(path).ok());
    (files.map(|file| file.map(|file| (file.ino(), file.len(), file.ctime(), file.ctime_nsec()))))
        .collect()
}

fn report_validity(certificate: Option<&ServerCertificate>) {
    let expiry = metrics::gauge!("nilhaven_http_certificate_expiry_timestamp_seconds");
    let Some(certificate) = certificate else {
        return expiry.set(0);
    };
    let (validity, now) = (
        CertificateValidity::from_server_chain(&certificate.get_chain()),
        Timestamp::now(),
    );
    expiry.set(validity.not_after.as_second() as f64);
    match validity.find_warning(now) {
        Some(warning) if validity.contains(now) => tracing::warn!("{warning}"),
        Some(warning) => tracing::error!("{warning}"),
        None => {}
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};

    use super::*;

    fn create_certificate(
        name: &str,
        issuer: Option<&CertifiedIssuer<'static, KeyPair>>,
    ) -> CertifiedIssuer<'static, KeyPair> {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let key = KeyPair::generate().unwrap();
        match issuer {
            Some(issuer) => CertifiedIssuer::signed_by(parameters, key, issuer).unwrap(),
            None => CertifiedIssuer::self_signed(parameters, key).unwrap(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_certificate_that_was_removed_from_the_chain_stays_only_for_the_completion_period() {
        let old_root = create_certificate("old root", None);
        let cross_signed = create_certificate("new root", Some(&old_root));
        let issuer = create_certificate("issuer", Some(&cross_signed));
        let leaf = create_certificate("leaf", Some(&issuer));
        let directory = tempfile::tempdir().unwrap();
        let [chain_path, key_path] =
            ["chain.pem", "key.pem"].map(|name| directory.path().join(name));
        let blocks = [leaf.pem(), issuer.pem(), cross_signed.pem()];
        std::fs::write(&chain_path, blocks.concat()).unwrap();
        std::fs::write(&key_path, leaf.key().serialize_pem()).unwrap();
        let section = format!(
            "listen = '127.0.0.1:0'\napi_token = 'unused'\ntls = {{ certificate = {chain_path:?}, private_key = {key_path:?} }}"
        );
        let http: HttpSection = toml::from_str(&section).unwrap();
        let certificate = ServerCertificate::new(http.load_tls().unwrap().unwrap()).unwrap();
        let mut reloader = CertificateReloader::install(&http).unwrap();

        std::fs::write(&chain_path, blocks[..2].concat()).unwrap();
        for (delay, trigger, expected_count) in [
            (Duration::ZERO, Trigger::Change, 3),
            (COMPLETION_PERIOD - POLL_INTERVAL, Trigger::Retry, 3),
            (POLL_INTERVAL, Trigger::Retry, 2),
        ] {
            tokio::time::advance(delay).await;
            reloader.maintain_certificate(&certificate, trigger).await;
            assert_eq!(certificate.get_chain().len(), expected_count, "{delay:?}");
        }
    }
}
