//! An endpoint's own certificate and key, which can be replaced while it runs.

use std::sync::Arc;

use nilhaven_manifest::NodeId;
use parking_lot::RwLock;
use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;

use crate::certificates::TlsIdentity;
use crate::error::{StartError, TrustError};
use crate::tls::PROVIDER;
use crate::trust::read_node_id;

/// The scheme of every certificate that this crate issues.
pub(crate) const SIGNATURE_SCHEME: SignatureScheme = SignatureScheme::ECDSA_NISTP256_SHA256;

#[derive(Debug)]
pub(crate) struct NodeKey {
    local: NodeId,
    current: RwLock<Arc<CertifiedKey>>,
}

impl NodeKey {
    pub(crate) fn new(local: NodeId, identity: TlsIdentity) -> Result<Self, StartError> {
        let current = RwLock::new(load_key(local, identity)?);
        Ok(Self { local, current })
    }

    pub(crate) fn set_identity(&self, identity: TlsIdentity) -> Result<(), StartError> {
        *self.current.write() = load_key(self.local, identity)?;
        Ok(())
    }

    /// Returns a key that supports [`SIGNATURE_SCHEME`], with a chain that is not empty.
    pub(crate) fn get_current(&self) -> Arc<CertifiedKey> {
        self.current.read().clone()
    }
}

fn load_key(local: NodeId, identity: TlsIdentity) -> Result<Arc<CertifiedKey>, StartError> {
    let named = read_node_id(
        identity
            .certificate_chain
            .first()
            .ok_or(TrustError::Missing)?,
    )?;
    if named != local {
        return Err(StartError::WrongCertificate { named, local });
    }
    let key = CertifiedKey::from_der(identity.certificate_chain, identity.private_key, &PROVIDER)?;
    match key.key.choose_scheme(&[SIGNATURE_SCHEME]) {
        Some(_) => Ok(Arc::new(key)),
        None => Err(rustls::Error::General("the node key is not ECDSA P-256".into()).into()),
    }
}

impl ResolvesServerCert for NodeKey {
    fn resolve(&self, _hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.get_current())
    }
}

impl ResolvesClientCert for NodeKey {
    fn resolve(&self, _hints: &[&[u8]], _schemes: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.get_current())
    }

    fn has_certs(&self) -> bool {
        true
    }
}
