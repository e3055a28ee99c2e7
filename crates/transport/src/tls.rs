//! TLS 1.3 configuration, with both sides authenticated against a replaceable [`Trust`].

use std::sync::{Arc, LazyLock};

use jiff::Timestamp;
use parking_lot::RwLock;
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::NoServerSessionStorage;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::time_provider::TimeProvider;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, OtherError,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use tokio_rustls::TlsConnector;

use crate::certificates::{parse_node_name, read_expiry_time};
use crate::error::TrustError;
use crate::node_key::NodeKey;
use crate::trust::{Trust, read_node_id};

#[expect(
    deprecated,
    reason = "ring has no post-quantum key exchange, and neither has the OPRF that it carries"
)]
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    Arc::new(CryptoProvider {
        cipher_suites: vec![
            ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
            ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        ],
        ..ring::default_provider()
    })
});

/// Returns the TLS 1.3 cryptography of node links, for other TLS clients and servers to share.
pub fn get_crypto_provider() -> Arc<CryptoProvider> {
    PROVIDER.clone()
}

/// Builds both sides' configuration. Session resumption is disabled because it would skip the
/// certificate check after the trust changes.
pub(crate) fn configure_tls(
    key: Arc<NodeKey>,
    protocols: &[&str],
    verifier: Arc<PeerVerifier>,
) -> Result<(Arc<ServerConfig>, TlsConnector), Error> {
    let mut server = ServerConfig::builder_with_details(PROVIDER.clone(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(verifier.clone())
        .with_cert_resolver(key.clone());
    server.alpn_protocols = protocols.iter().map(|&name| name.into()).collect();
    server.session_storage = Arc::new(NoServerSessionStorage {});
    server.send_tls13_tickets = 0;

    let mut client = ClientConfig::builder_with_details(PROVIDER.clone(), Arc::new(FixedTime))
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(verifier)
        .with_client_cert_resolver(key);
    client.alpn_protocols = server.alpn_protocols.clone();
    client.resumption = Resumption::disabled();
    Ok((Arc::new(server), Arc::new(client).into()))
}

/// Replaces rustls's default time provider, which panics when the wall clock is before 1970.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(crate::trust::VALIDATION_TIME))
    }
}

#[derive(Debug)]
pub(crate) struct PeerVerifier {
    pub(crate) trust: Arc<RwLock<Trust>>,
    /// See [`crate::Endpoint::set_proven_time`].
    pub(crate) proven_time: RwLock<Timestamp>,
}

impl PeerVerifier {
    pub(crate) fn check_expiry(&self, leaf: &CertificateDer<'_>) -> Result<(), TrustError> {
        match read_expiry_time(leaf) {
            not_after if not_after < *self.proven_time.read() => {
                Err(TrustError::Expired(read_node_id(leaf)?, not_after))
            }
            _ => Ok(()),
        }
    }
}

impl From<TrustError> for Error {
    fn from(error: TrustError) -> Self {
        CertificateError::Other(OtherError(Arc::new(error))).into()
    }
}

/// The signature methods that the client and server verifier traits both declare.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _certificate: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOfferedOrEnabled.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            rustls::crypto::verify_tls13_signature(message, certificate, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            PROVIDER
                .signature_verification_algorithms
                .supported_schemes()
        }
    };
}

impl ServerCertVerifier for PeerVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let node = self.trust.read().verify_certificate(leaf)?;
        self.check_expiry(leaf)?;
        if parse_node_name(&server_name.to_str()) != Some(node) {
            return Err(TrustError::UnexpectedNode(node).into());
        }
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

impl ClientCertVerifier for PeerVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        leaf: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.trust.read().verify_certificate(leaf)?;
        self.check_expiry(leaf)?;
        Ok(ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::{MemberId, NodeId};

    use super::*;
    use crate::certificates::{generate_ca, issue_node_certificate_until, parse_certificate_chain};

    #[test]
    #[should_panic(expected = "the certificate is accepted in 2100")]
    fn known_issue_a_node_certificate_of_release_0_5_0_never_expires() {
        // Releases up to 0.5.0 left the library's default.
        let default_end = rcgen::CertificateParams::default().not_after;
        let not_after = Timestamp::from_second(default_end.unix_timestamp()).unwrap();
        let node = NodeId::Member {
            member: MemberId(0),
            node: 0,
        };
        let issued = issue_node_certificate_until(&generate_ca("bank").unwrap(), node, not_after);
        let chain = parse_certificate_chain(&issued.unwrap().certificate_pem).unwrap();
        let verifier = PeerVerifier {
            trust: Arc::default(),
            proven_time: RwLock::new("2100-01-01T00:00:00Z".parse().unwrap()),
        };
        let result = verifier.check_expiry(&chain[0]);
        assert!(result.is_err(), "the certificate is accepted in 2100");
    }
}
