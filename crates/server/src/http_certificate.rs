//! Reloads the certificate of the HTTP API and its trust in clients when their files change or on SIGHUP, and reports its expiry.

use std::os::unix::fs::MetadataExt;
use std::time::Duration;

use anyhow::{Context as _, ensure};
use jiff::Timestamp;
use nilhaven_config::{CertificateValidity, HttpSection};
use nilhaven_http::{ClientVerifier, HttpServer, ServerCertificate};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::time::{sleep, timeout};

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const WARNING_INTERVAL: Duration = Duration::from_secs(3600);

/// The inode, the size and the change time of each file of `http.tls`, if it exists.
type FileVersions = Vec<Option<(u64, u64, i64, i64)>>;

/// Handles SIGHUP, which would otherwise end the process.
pub(crate) struct CertificateReloader {
    hangups: Signal,
    http: HttpSection,
    /// As of the start of the last load.
    loaded_versions: FileVersions,
}

impl CertificateReloader {
    /// Installs the signal handler. A signal before [`Self::start`] takes effect then.
    pub(crate) fn install(http: &HttpSection) -> anyhow::Result<Self> {
        Ok(Self {
            hangups: signal(SignalKind::hangup())?,
            http: http.clone(),
            loaded_versions: read_file_versions(http),
        })
    }

    /// Starts the task that maintains the certificate of `server`.
    pub(crate) fn start(mut self, server: &HttpServer) {
        let certificate = server.get_certificate();
        let client_verifier = server.get_client_verifier();
        tokio::spawn(async move {
            let reload_failure = metrics::gauge!("nilhaven_http_tls_reload_failed");
            reload_failure.set(0);
            loop {
                report_validity(certificate.as_deref());
                if timeout(WARNING_INTERVAL, self.wait_for_change())
                    .await
                    .is_err()
                {
                    continue;
                }
                let Some(certificate) = &certificate else {
                    tracing::info!("ignoring SIGHUP, because http.tls is not set");
                    continue;
                };
                let is_loaded = self
                    .reload_all(certificate, client_verifier.as_deref())
                    .await;
                reload_failure.set(u8::from(!is_loaded));
            }
        });
    }

    /// Returns on SIGHUP, or once the files have changed and then stayed the same for an interval.
    /// An updated Kubernetes secret sends no signal.
    async fn wait_for_change(&mut self) {
        let mut previous_versions = self.loaded_versions.clone();
        loop {
            let has_signal = tokio::select! {
                Some(()) = self.hangups.recv() => true,
                () = sleep(POLL_INTERVAL), if self.http.tls.is_some() => false,
                else => std::future::pending().await,
            };
            let http = self.http.clone();
            let versions = tokio::task::spawn_blocking(move || read_file_versions(&http));
            let versions = versions.await.unwrap_or_default();
            if has_signal || versions != self.loaded_versions && versions == previous_versions {
                self.loaded_versions = versions;
                return;
            }
            previous_versions = versions;
        }
    }

    /// Returns whether every file was loaded.
    async fn reload_all(
        &self,
        certificate: &ServerCertificate,
        client_verifier: Option<&ClientVerifier>,
    ) -> bool {
        let mut is_trust_loaded = true;
        if let Some(verifier) = client_verifier {
            let result = self.reload_client_trust(verifier).await;
            is_trust_loaded = result.is_ok();
            match result {
                Ok(()) => tracing::info!("reloaded http.tls.client_ca and client_crl"),
                Err(error) => tracing::error!(
                    error = format!("{error:#}"),
                    "cannot reload http.tls.client_ca and client_crl; the previous ones stay in use"
                ),
            }
        }
        let result = self.reload_files(certificate).await;
        match &result {
            Ok(not_after) => tracing::info!(%not_after, "reloaded the HTTP certificate"),
            Err(error) => tracing::error!(
                error = format!("{error:#}"),
                "cannot reload the HTTP certificate; the previous one stays in use"
            ),
        }
        is_trust_loaded && result.is_ok()
    }

    async fn reload_client_trust(&self, verifier: &ClientVerifier) -> anyhow::Result<()> {
        let http = self.http.clone();
        let trust = tokio::task::spawn_blocking(move || http.load_client_trust()).await??;
        verifier.set_trust(trust.context("http.tls.client_ca is not set")?);
        Ok(())
    }

    /// Returns the expiry time of the new certificate.
    async fn reload_files(&self, certificate: &ServerCertificate) -> anyhow::Result<Timestamp> {
        let http = self.http.clone();
        let identity = tokio::task::spawn_blocking(move || http.load_tls()).await??;
        let identity = identity.context("http.tls is not set")?;
        let validity = CertificateValidity::from_server_chain(&identity.certificate_chain);
        let now = Timestamp::now();
        ensure!(
            validity.contains(now)
                || !CertificateValidity::from_server_chain(&certificate.get_chain()).contains(now),
            "http.tls.certificate is valid only from {} to {}",
            validity.not_before,
            validity.not_after
        );
        certificate
            .set_identity(identity)
            .context("http.tls.private_key does not fit http.tls.certificate")?;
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
