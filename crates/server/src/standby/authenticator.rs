//! Signs and verifies published data with node certificates.

use bytes::Bytes;
use nilhaven_manifest::MemberId;
use nilhaven_publishing::Authenticator;
use nilhaven_transport::signatures::{NodeSigner, NodeVerifier};
use nilhaven_transport::{Organization, Trust};
use parking_lot::RwLock;

pub struct CertificateAuthenticator {
    signer: NodeSigner,
    verifier: RwLock<NodeVerifier>,
}

impl CertificateAuthenticator {
    /// Creates an authenticator that trusts nobody until [`Self::set_trust`].
    pub fn new(signer: NodeSigner) -> Self {
        let verifier = RwLock::new(NodeVerifier::new(Trust::default()));
        Self { signer, verifier }
    }

    pub fn set_trust(&self, trust: Trust) {
        *self.verifier.write() = NodeVerifier::new(trust);
    }
}

impl Authenticator for CertificateAuthenticator {
    fn sign_digest(&self, digest: &[u8; 32]) -> Bytes {
        self.signer.sign_digest(digest).into()
    }

    fn verify_signature(&self, member: MemberId, digest: &[u8; 32], signature: &[u8]) -> bool {
        let signer = self.verifier.read().verify_signature(digest, signature);
        signer.map(Organization::from) == Some(Organization::Member(member))
    }
}
