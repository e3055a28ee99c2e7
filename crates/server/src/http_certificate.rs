//! Reloads the certificate of the HTTP API and its trust in clients on SIGHUP, and reports its expiry.

use std::time::Duration;

use anyhow::{Context as _, ensure};
use jiff::Timestamp;
use nilhaven_config::{CertificateValidity, HttpSection};
use nilhaven_http::{ClientVerifier, HttpServer, ServerCertificate};
use tokio::signal::unix::{Signal, SignalKind, signal};

const WARNING_INTERVAL: Duration = Duration::from_secs(3600);

/// Handles SIGHUP, which would otherwise end the process.
pub(crate) struct CertificateReloader {
    hangups: Signal,
    http: HttpSection,
}

impl CertificateReloader {
    /// Installs the signal handler. A signal before [`Self::start`] takes effect then.
    pub(crate) fn install(http: &HttpSection) -> anyhow::Result<Self> {
        Ok(Self {
            hangups: signal(SignalKind::hangup())?,
            http: http.clone(),
        })
    }

    /// Starts the task that maintains the certificate of `server`.
    pub(crate) fn start(mut self, server: &HttpServer) {
        let certificate = server.get_certificate();
        let client_verifier = server.get_client_verifier();
        tokio::spawn(async move {
            loop {
                report_validity(certificate.as_deref());
                let hangup = tokio::time::timeout(WARNING_INTERVAL, self.hangups.recv());
                let hangup = hangup.await;
                if let (Ok(Some(())), Some(verifier)) = (&hangup, &client_verifier) {
                    match self.reload_client_trust(verifier).await {
                        Ok(()) => tracing::info!("reloaded http.tls.client_ca and client_crl"),
                        Err(error) => tracing::error!(
                            error = format!("{error:#}"),
                            "cannot reload http.tls.client_ca and client_crl; the previous ones stay in use"
                        ),
                    }
                }
                match (hangup, &certificate) {
                    (Ok(None), _) => return,
                    (Ok(_), Some(certificate)) => match self.reload_files(certificate).await {
                        Ok(not_after) => {
                            tracing::info!(%not_after, "reloaded the HTTP certificate")
                        }
                        Err(error) => tracing::error!(
                            error = format!("{error:#}"),
                            "cannot reload the HTTP certificate; the previous one stays in use"
                        ),
                    },
                    (Ok(_), None) => tracing::info!("ignoring SIGHUP, because http.tls is not set"),
                    (Err(_), _) => {}
                }
            }
        });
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
        let validity = CertificateValidity::from_chain(&identity.certificate_chain);
        let now = Timestamp::now();
        ensure!(
            validity.contains(now)
                || !CertificateValidity::from_chain(&certificate.get_chain()).contains(now),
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

fn report_validity(certificate: Option<&ServerCertificate>) {
    let expiry = metrics::gauge!("nilhaven_http_certificate_expiry_timestamp_seconds");
    let Some(certificate) = certificate else {
        return expiry.set(0);
    };
    let (validity, now) = (
        CertificateValidity::from_chain(&certificate.get_chain()),
        Timestamp::now(),
    );
    expiry.set(validity.not_after.as_second() as f64);
    match validity.find_warning(now) {
        Some(warning) if validity.contains(now) => tracing::warn!("{warning}"),
        Some(warning) => tracing::error!("{warning}"),
        None => {}
    }
}
