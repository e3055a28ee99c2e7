//! Signs and verifies published data with node certificates.

use std::collections::BTreeSet;

use bytes::Bytes;
use nilhaven_manifest::{Manifest, MemberId};
use nilhaven_publishing::Authenticator;
use nilhaven_transport::signatures::{NodeSigner, NodeVerifier};
use nilhaven_transport::{Organization, Trust};
use parking_lot::RwLock;

pub struct CertificateAuthenticator {
    signer: NodeSigner,
    verifier: RwLock<NodeVerifier>,
    /// Trusts every CA that a version of the manifest has listed for a member.
    past_verifier: RwLock<NodeVerifier>,
}

impl CertificateAuthenticator {
    /// Creates an authenticator that trusts nobody until [`Self::set_trust`].
    pub fn new(signer: NodeSigner) -> Self {
        let [verifier, past_verifier] =
            [(); 2].map(|()| RwLock::new(NodeVerifier::new(Trust::default())));
        Self {
            signer,
            verifier,
            past_verifier,
        }
    }

    pub fn set_trust(&self, trust: Trust) {
        *self.verifier.write() = NodeVerifier::new(trust);
    }

    /// Sets the result of [`collect_past_trust`].
    pub fn set_past_trust(&self, trust: Trust) {
        *self.past_verifier.write() = NodeVerifier::new(trust);
    }
}

/// Returns the trust in every CA that one of `manifests` lists for a member.
pub fn collect_past_trust<'a>(manifests: impl Iterator<Item = &'a Manifest>) -> Trust {
    let certificates: BTreeSet<(MemberId, &[u8])> = (manifests
        .flat_map(|manifest| &manifest.members))
    .flat_map(|entry| entry.ca_certificates.iter().map(|ca| (entry.id, &ca[..])))
    .collect();
    let mut trust = Trust::default();
    for (member, certificate) in certificates {
        // A malformed CA has never been trusted, so it has signed nothing.
        let _ = trust.add_ca(Organization::Member(member), &certificate.into());
    }
    trust
}

fn is_signed_by(
    verifier: &NodeVerifier,
    member: MemberId,
    digest: &[u8; 32],
    signature: &[u8],
) -> bool {
    let signer = verifier.verify_signature(digest, signature);
    signer.map(Organization::from) == Some(Organization::Member(member))
}

impl Authenticator for CertificateAuthenticator {
    fn sign_digest(&self, digest: &[u8; 32]) -> Bytes {
        self.signer.sign_digest(digest).into()
    }

    fn verify_signature(&self, member: MemberId, digest: &[u8; 32], signature: &[u8]) -> bool {
        is_signed_by(&self.verifier.read(), member, digest, signature)
    }

    fn verify_past_signature(&self, member: MemberId, digest: &[u8; 32], signature: &[u8]) -> bool {
        is_signed_by(&self.past_verifier.read(), member, digest, signature)
    }
}
