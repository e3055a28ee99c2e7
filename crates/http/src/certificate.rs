//! The server's certificate, which can be replaced while it runs.

use std::slice::from_ref;
use std::sync::Arc;

use jiff::Timestamp;
use nilhaven_config::CertificateValidity;
use nilhaven_transport::ClientTrust;
use nilhaven_transport::certificates::TlsIdentity;
use parking_lot::{Mutex, RwLock};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::CertificateDer;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;
use webpki::EndEntityCert;

use crate::client_certificates::{ClientVerifier, HandshakeVerifier};

/// The certificate chain and private key that each TLS handshake uses.
#[derive(Debug)]
pub struct ServerCertificate {
    provider: Arc<CryptoProvider>,
    current: RwLock<Arc<CertifiedKey>>,
}

impl ServerCertificate {
    /// Fails if the key of `identity` does not match its leaf.
    pub fn new(identity: TlsIdentity) -> Result<Self, rustls::Error> {
        #[allow(deprecated, reason = "ring has no post-quantum key exchange")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let current = RwLock::new(load_key(identity, &provider)?);
        Ok(Self { provider, current })
    }

    /// Uses `identity` for new connections. Fails without a change if its key does not match its leaf.
    pub fn set_identity(&self, identity: TlsIdentity) -> Result<(), rustls::Error> {
        *self.current.write() = load_key(identity, &self.provider)?;
        Ok(())
    }

    /// Returns the certificates in use, leaf first.
    pub fn get_chain(&self) -> Vec<CertificateDer<'static>> {
        self.current.read().cert.clone()
    }

    /// Appends the unexpired certificates in use that continue `chain`, which may be half written.
    pub fn complete_chain(&self, chain: &mut Vec<CertificateDer<'static>>) {
        let Some(last) = (chain
            .last()
            .and_then(|der| EndEntityCert::try_from(der).ok()))
        .filter(|last| last.issuer() != last.subject()) else {
            return;
        };
        let is_issuer = |der: &CertificateDer| {
            EndEntityCert::try_from(der).is_ok_and(|ca| ca.subject() == last.issuer())
        };
        let issuers = (self.get_chain().into_iter().skip(1))
            .skip_while(|der| !is_issuer(der))
            .take_while(|der| {
                CertificateValidity::from_chain(from_ref(der)).contains(Timestamp::now())
            });
        chain.extend(Vec::from_iter(issuers));
    }

    fn create_acceptor(
        self: Arc<Self>,
        trust: Option<Arc<ClientTrust>>,
    ) -> Result<TlsAcceptor, rustls::Error> {
        let builder = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_safe_default_protocol_versions()?;
        let builder = match trust {
            Some(trust) => {
                builder.with_client_cert_verifier(Arc::new(HandshakeVerifier::new(trust)))
            }
            None => builder.with_no_client_auth(),
        };
        let mut config = builder.with_cert_resolver(self);
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(TlsAcceptor::from(Arc::new(config)))
    }
}

/// Creates an acceptor for each trust of the client verifier.
pub(crate) struct AcceptorCache {
    certificate: Arc<ServerCertificate>,
    client_verifier: Option<Arc<ClientVerifier>>,
    current: Mutex<(Option<Arc<ClientTrust>>, TlsAcceptor)>,
}

impl AcceptorCache {
    pub(crate) fn new(
        certificate: Arc<ServerCertificate>,
        client_verifier: Option<Arc<ClientVerifier>>,
    ) -> Result<Self, rustls::Error> {
        let trust = client_verifier.as_deref().map(ClientVerifier::get_trust);
        let acceptor = certificate.clone().create_acceptor(trust.clone())?;
        Ok(Self {
            certificate,
            client_verifier,
            current: Mutex::new((trust, acceptor)),
        })
    }

    pub(crate) fn get_acceptor(&self) -> Result<TlsAcceptor, rustls::Error> {
        let mut current = self.current.lock();
        let trust = self
            .client_verifier
            .as_deref()
            .map(ClientVerifier::get_trust);
        if trust.as_ref().map(Arc::as_ptr) != current.0.as_ref().map(Arc::as_ptr) {
            let acceptor = self.certificate.clone().create_acceptor(trust.clone())?;
            *current = (trust, acceptor);
        }
        Ok(current.1.clone())
    }
}

impl ResolvesServerCert for ServerCertificate {
    fn resolve(&self, _hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current.read().clone())
    }
}

fn load_key(
    identity: TlsIdentity,
    provider: &CryptoProvider,
) -> Result<Arc<CertifiedKey>, rustls::Error> {
    CertifiedKey::from_der(identity.certificate_chain, identity.private_key, provider).map(Arc::new)
}
