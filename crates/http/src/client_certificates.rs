//! Client certificates, which a request needs in addition to its bearer token.
//!
//! The handshake rejects a wrong certificate, and admits a client without one, so that health checks
//! need none. Each request checks it again, because a connection can outlast its validity.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use nilhaven_api::{ProblemCode, TimeRange};
use nilhaven_config::CertificateValidity;
use nilhaven_transport::certificates::ClientTrust;
use parking_lot::RwLock;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme};

use crate::response::Rejection;

/// The verifier of client certificates, whose trust can be replaced while the server runs.
#[derive(Debug)]
pub struct ClientVerifier {
    current: RwLock<Arc<dyn ClientCertVerifier>>,
    /// Starts at 1, and rises after each replacement.
    generation: AtomicU64,
}

/// The certificate chain of one connection's client.
pub(crate) struct ClientCertificate {
    chain: Vec<CertificateDer<'static>>,
    validity: CertificateValidity,
    /// The last generation of the trust that has accepted `chain`, or 0.
    verified_generation: AtomicU64,
}

impl ClientCertificate {
    /// Returns `None` for an empty `chain`.
    pub(crate) fn from_chain(chain: &[CertificateDer<'static>]) -> Option<Self> {
        (!chain.is_empty()).then(|| Self {
            chain: chain.to_vec(),
            validity: CertificateValidity::from_chain(chain),
            verified_generation: AtomicU64::new(0),
        })
    }
}

impl ClientVerifier {
    /// Fails if a certificate or a revocation list of `trust` is malformed.
    pub fn new(trust: ClientTrust) -> Result<Self, Error> {
        Ok(Self {
            current: RwLock::new(build_verifier(trust)?),
            generation: AtomicU64::new(1),
        })
    }

    /// Applies `trust` to new connections, and to the next request of each open one. Fails without a change.
    pub fn set_trust(&self, trust: ClientTrust) -> Result<(), Error> {
        *self.current.write() = build_verifier(trust)?;
        self.generation.fetch_add(1, Ordering::Release);
        Ok(())
    }

    /// Fails unless `certificate` is trusted, and valid at some time in `now`. Returns whether it is valid throughout.
    pub(crate) fn check_certificate(
        &self,
        certificate: Option<&ClientCertificate>,
        now: TimeRange,
    ) -> Result<bool, Rejection> {
        let reject = |cause: &str| {
            Rejection::new(
                ProblemCode::Unauthorized,
                format!("the client certificate {cause}"),
            )
        };
        let certificate =
            certificate.ok_or_else(|| reject("is missing; http.tls.client_ca requires one"))?;
        let CertificateValidity {
            not_before,
            not_after,
        } = certificate.validity;
        let has_started = now.has_reached(not_before.as_millisecond());
        let has_expired = now.has_reached(not_after.as_millisecond());
        if has_started == Some(false) || has_expired == Some(true) {
            return Err(reject(&format!(
                "is valid only from {not_before} to {not_after}"
            )));
        }
        let generation = self.generation.load(Ordering::Acquire);
        if certificate.verified_generation.load(Ordering::Relaxed) != generation {
            let (leaf, intermediates) = (&certificate.chain[0], &certificate.chain[1..]);
            let start = std::time::Duration::from_secs(not_before.as_second().max(0) as u64);
            self.verify_client_cert(leaf, intermediates, UnixTime::since_unix_epoch(start))
                .map_err(|error| reject(&format!("is no longer trusted: {error}")))?;
            (certificate.verified_generation).store(generation, Ordering::Relaxed);
        }
        Ok(has_started.is_some() && has_expired.is_some())
    }

    fn get_current(&self) -> Arc<dyn ClientCertVerifier> {
        self.current.read().clone()
    }
}

fn build_verifier(trust: ClientTrust) -> Result<Arc<dyn ClientCertVerifier>, Error> {
    let mut roots = RootCertStore::empty();
    (trust.ca_certificates.into_iter()).try_for_each(|certificate| roots.add(certificate))?;
    WebPkiClientVerifier::builder_with_provider(
        roots.into(),
        nilhaven_transport::get_crypto_provider(),
    )
    .with_crls(trust.revocation_lists)
    .only_check_end_entity_revocation()
    .build()
    .map_err(|error| Error::General(error.to_string()))
}

impl ClientCertVerifier for ClientVerifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.get_current()
            .verify_client_cert(leaf, intermediates, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.get_current()
            .verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.get_current()
            .verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.get_current().supported_verify_schemes()
    }
}
