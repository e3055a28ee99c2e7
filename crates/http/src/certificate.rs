//! The server's certificate, which can be replaced while it runs.

use std::sync::Arc;

use nilhaven_transport::certificates::TlsIdentity;
use parking_lot::RwLock;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::CertificateDer;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use tokio_rustls::TlsAcceptor;

use crate::ClientVerifier;

/// The certificate chain and private key that each TLS handshake uses.
#[derive(Debug)]
pub struct ServerCertificate {
    provider: Arc<CryptoProvider>,
    current: RwLock<Arc<CertifiedKey>>,
}

impl ServerCertificate {
    pub(crate) fn new(identity: TlsIdentity) -> Result<Self, rustls::Error> {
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

    pub(crate) fn create_acceptor(
        self: Arc<Self>,
        client_verifier: Option<Arc<ClientVerifier>>,
    ) -> Result<TlsAcceptor, rustls::Error> {
        let builder = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_safe_default_protocol_versions()?;
        let builder = match client_verifier {
            Some(verifier) => builder.with_client_cert_verifier(verifier),
            None => builder.with_no_client_auth(),
        };
        let mut config = builder.with_cert_resolver(self);
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        Ok(TlsAcceptor::from(Arc::new(config)))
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
