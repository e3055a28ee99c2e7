//! Client certificates, which a request needs in addition to its bearer token.
//!
//! The handshake rejects an untrusted certificate, and admits a client without one, so that health checks
//! need none. Only a request checks the period, by the node's time, since the wall clock may be wrong.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::{ArcSwap, ArcSwapOption};
use jiff::Timestamp;
use nilhaven_api::{ProblemCode, TimeRange};
use nilhaven_config::CertificateValidity;
use nilhaven_transport::ClientTrust;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::crypto::{WebPkiSupportedAlgorithms, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, OtherError, SignatureScheme,
};
use sha2::{Digest, Sha256};

use crate::response::Rejection;

/// Above this size, a handshake names no CA. Java rejects a message of over 32 KiB.
const MAX_SUBJECT_BYTES: usize = 16 * 1024;

/// The verifier of client certificates, whose trust can be replaced while the server runs.
#[derive(Debug)]
pub struct ClientVerifier {
    trust: ArcSwap<ClientTrust>,
}

/// Verifies the handshakes under one trust, because rustls borrows the names of its CAs.
#[derive(Debug)]
pub(crate) struct HandshakeVerifier {
    trust: Arc<ClientTrust>,
    /// A client that has several certificates selects one by these names.
    ca_subjects: Vec<DistinguishedName>,
    algorithms: WebPkiSupportedAlgorithms,
}

/// The certificate chain of one connection's client.
pub(crate) struct ClientCertificate {
    chain: Vec<CertificateDer<'static>>,
    /// The SHA-256 hash of the first certificate, to which an access token can be bound.
    pub leaf_hash: [u8; 32],
    verification: ArcSwapOption<Verification>,
}

/// The result of [`list_periods`] under `trust`.
struct Verification {
    trust: Arc<ClientTrust>,
    periods: Result<Vec<CertificateValidity>, webpki::Error>,
}

impl ClientCertificate {
    /// Returns `None` for an empty `chain`.
    pub(crate) fn from_chain(chain: &[CertificateDer<'static>]) -> Option<Self> {
        chain.first().map(|leaf| Self {
            leaf_hash: Sha256::digest(leaf).into(),
            chain: chain.to_vec(),
            verification: ArcSwapOption::empty(),
        })
    }

    /// Verifies the chain once for each `trust`.
    fn verify_chain(&self, trust: &Arc<ClientTrust>) -> Arc<Verification> {
        let previous = self.verification.load_full();
        let current = previous.filter(|previous| Arc::ptr_eq(&previous.trust, trust));
        current.unwrap_or_else(|| {
            let verification = Arc::new(Verification {
                trust: trust.clone(),
                periods: list_periods(trust, &self.chain[0], &self.chain[1..], Timestamp::now()),
            });
            self.verification.store(Some(verification.clone()));
            verification
        })
    }
}

impl ClientVerifier {
    /// Creates a verifier that accepts the clients of `trust`.
    pub fn new(trust: ClientTrust) -> Self {
        Self {
            trust: ArcSwap::from_pointee(trust),
        }
    }

    /// Returns the trust in use.
    pub fn get_trust(&self) -> Arc<ClientTrust> {
        self.trust.load_full()
    }

    /// Applies `trust` to new connections, and to the next request of each open one.
    pub fn set_trust(&self, trust: ClientTrust) {
        self.trust.store(Arc::new(trust));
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
        let verification = certificate.verify_chain(&self.trust.load());
        let periods = (verification.periods.as_ref())
            .map_err(|error| reject(&format!("is no longer trusted: {error}")))?;
        // After a power cut, the earliest time precedes every certificate that has been issued since.
        let start_times =
            (now.find_period_start()).map_or(now, |time_ms| TimeRange::between(time_ms, time_ms));
        let check_period = |period: &CertificateValidity| {
            let has_started = start_times.has_reached(period.not_before.as_millisecond());
            let has_expired = now.has_reached(period.not_after.as_millisecond());
            (has_started != Some(false) && has_expired != Some(true))
                .then_some(has_started.is_some() && has_expired.is_some())
        };
        (periods.iter().filter_map(check_period).max()).ok_or_else(|| {
            let (start, end) = (periods[0].not_before, periods[0].not_after);
            reject(&format!("is valid only from {start} to {end}"))
        })
    }
}

/// Returns the periods of the trusted paths from `leaf`, of which there is at least one.
///
/// A client may send unused certificates, or several of one CA, and path building needs a time. So it
/// is tried at `wall_time` and at both ends of the leaf's period, which bounds the work of a handshake.
fn list_periods(
    trust: &ClientTrust,
    leaf: &CertificateDer<'_>,
    intermediates: &[CertificateDer<'_>],
    wall_time: Timestamp,
) -> Result<Vec<CertificateValidity>, webpki::Error> {
    let leaf_period = CertificateValidity::from_chain(std::slice::from_ref(leaf));
    let (start, end) = (leaf_period.not_before, leaf_period.not_after);
    let (mut periods, mut first_error) = (Vec::<CertificateValidity>::new(), None);
    for time in [wall_time.max(start).min(end), end, start] {
        if periods.iter().any(|period| period.contains(time)) {
            continue;
        }
        let time = UnixTime::since_unix_epoch(Duration::from_secs(time.as_second().max(0) as u64));
        match trust.find_path(leaf, intermediates, time) {
            Ok(path) => periods.push(CertificateValidity::from_chain(&path)),
            Err(error) => first_error = first_error.or(Some(error)),
        }
    }
    match first_error {
        Some(error) if periods.is_empty() => Err(error),
        _ => Ok(periods),
    }
}

/// The variant selects the TLS alert that the client gets.
fn convert_error(error: webpki::Error) -> CertificateError {
    match error {
        webpki::Error::CertRevoked => CertificateError::Revoked,
        webpki::Error::UnknownIssuer => CertificateError::UnknownIssuer,
        webpki::Error::UnknownRevocationStatus => CertificateError::UnknownRevocationStatus,
        _ => CertificateError::Other(OtherError(Arc::new(error))),
    }
}

impl HandshakeVerifier {
    pub(crate) fn new(trust: Arc<ClientTrust>) -> Self {
        let mut ca_subjects = trust.list_anchor_subjects();
        let sizes = ca_subjects.iter().map(|subject| subject.as_ref().len());
        if sizes.sum::<usize>() > MAX_SUBJECT_BYTES {
            ca_subjects.clear();
        }
        Self {
            trust,
            ca_subjects,
            algorithms: nilhaven_transport::get_crypto_provider().signature_verification_algorithms,
        }
    }
}

impl ClientCertVerifier for HandshakeVerifier {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &self.ca_subjects
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        let wall_time = Timestamp::from_second(now.as_secs() as i64).unwrap_or(Timestamp::MAX);
        list_periods(&self.trust, leaf, intermediates, wall_time).map_err(convert_error)?;
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(message, certificate, signature, &self.algorithms)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(message, certificate, signature, &self.algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.algorithms.supported_schemes()
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd,
    };

    use super::*;

    fn create_parameters(name: &str, [first_year, last_year]: [i32; 2]) -> CertificateParams {
        let mut parameters = CertificateParams::default();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.not_before = date_time_ymd(first_year, 1, 1);
        parameters.not_after = date_time_ymd(last_year, 1, 1);
        if name != "client" {
            parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        }
        parameters
    }

    #[test]
    fn period_is_that_of_a_verified_path_whatever_the_wall_clock_says() {
        let [root_key, ca_key, leaf_key] = [(); 3].map(|()| KeyPair::generate().unwrap());
        let root = create_parameters("root", [1990, 2100]);
        let anchors = [root.self_signed(&root_key).unwrap().into()];
        let root = Issuer::new(root, root_key);
        let ca = Issuer::new(create_parameters("ca", [2000, 2001]), &ca_key);
        let leaf = create_parameters("client", [2004, 2008]).signed_by(&leaf_key, &ca);
        let mut chain = vec![CertificateDer::from(leaf.unwrap())];
        // One CA's certificates: an expired one, the current one, and its successor.
        for years in [[2000, 2002], [2002, 2006], [2006, 2010]] {
            let certificate = create_parameters("ca", years).signed_by(&ca_key, &root);
            chain.push(certificate.unwrap().into());
        }
        let verifier = ClientVerifier::new(ClientTrust::new(&anchors, &[]).unwrap());
        let handshake_verifier = HandshakeVerifier::new(verifier.get_trust());
        for wall_time in [UnixTime::since_unix_epoch(Duration::ZERO), UnixTime::now()] {
            (handshake_verifier.verify_client_cert(&chain[0], &chain[1..], wall_time)).unwrap();
        }
        let certificate = ClientCertificate::from_chain(&chain);
        for (year, is_valid) in [(2003, false), (2005, true), (2007, true), (2009, false)] {
            let time_ms = date_time_ymd(year, 1, 1).unix_timestamp() * 1000;
            let now = TimeRange::between(time_ms, time_ms);
            let result = verifier.check_certificate(certificate.as_ref(), now);
            assert_eq!(result.ok(), is_valid.then_some(true), "{year}");
        }
    }
}
