//! Signatures with a node's certificate key, for data that other nodes relay.

use std::sync::Arc;

use foldhash::HashMap;
use nilhaven_manifest::NodeId;
use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use webpki::EndEntityCert;

use crate::node_key::{NodeKey, SIGNATURE_SCHEME};
use crate::trust::{Trust, read_node_id};

/// A signature starts with the length of the signer's certificate, which follows it.
type CertificateLength = u32;

/// Signs as the local node.
#[derive(Clone)]
pub struct NodeSigner(pub(crate) Arc<NodeKey>);

impl NodeSigner {
    /// Returns the certificate and its key's signature of `digest`. A digest cannot be confused
    /// with what TLS 1.3 signs, which is longer.
    pub fn sign_digest(&self, digest: &[u8; 32]) -> Vec<u8> {
        let key = self.0.get_current();
        let signer =
            (key.key.choose_scheme(&[SIGNATURE_SCHEME])).expect("`NodeKey` has checked the scheme");
        let signature = (signer.sign(digest)).expect("the system's random generator works");
        let length = (key.cert[0].len() as CertificateLength).to_be_bytes();
        [&length[..], &key.cert[0], &signature].concat()
    }
}

/// Verifies the results of [`NodeSigner::sign_digest`].
pub struct NodeVerifier {
    trust: Trust,
    /// The last certificate of each node that `trust` accepted.
    valid_certificates: Mutex<HashMap<NodeId, CertificateDer<'static>>>,
}

impl NodeVerifier {
    /// Accepts the signatures of the nodes that `trust` accepts.
    pub fn new(trust: Trust) -> Self {
        Self {
            trust,
            valid_certificates: Mutex::default(),
        }
    }

    /// Returns the trusted node that signed `digest`, or `None` if `signature` is invalid.
    pub fn verify_signature(&self, digest: &[u8; 32], signature: &[u8]) -> Option<NodeId> {
        let (length, remainder) = signature.split_first_chunk()?;
        let length = CertificateLength::from_be_bytes(*length) as usize;
        let (certificate, signature) = remainder.split_at_checked(length)?;
        let certificate = CertificateDer::from(certificate);
        let node = read_node_id(&certificate).ok()?;
        if self.valid_certificates.lock().get(&node) != Some(&certificate) {
            self.trust.verify_certificate(&certificate).ok()?;
            (self.valid_certificates.lock()).insert(node, certificate.clone().into_owned());
        }
        let leaf = EndEntityCert::try_from(&certificate).ok()?;
        let result = leaf.verify_signature(webpki::ring::ECDSA_P256_SHA256, digest, signature);
        result.ok().map(|()| node)
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::MemberId;

    use super::*;
    use crate::certificates::*;

    #[test]
    fn signature_is_valid_only_for_its_digest_and_under_its_organizations_ca() {
        let [node, other_node] = [0, 1].map(|member| NodeId::Member {
            member: MemberId(member),
            node: 0,
        });
        let (ca, untrusted_ca) = (generate_ca("m00").unwrap(), generate_ca("m00").unwrap());
        let sign_as = |ca, node| {
            let issued = issue_node_certificate(ca, node).unwrap();
            let identity = TlsIdentity {
                certificate_chain: parse_certificate_chain(&issued.certificate_pem).unwrap(),
                private_key: parse_private_key(&issued.private_key_pem).unwrap(),
            };
            NodeSigner(Arc::new(NodeKey::new(node, identity).unwrap())).sign_digest(&[1; 32])
        };
        let mut trust = Trust::default();
        let chain = parse_certificate_chain(&ca.certificate_pem).unwrap();
        trust.add_ca(node.into(), &chain[0]).unwrap();
        let verifier = NodeVerifier::new(trust);

        let signature = sign_as(&ca, node);
        assert_eq!(verifier.verify_signature(&[1; 32], &signature), Some(node));
        assert_eq!(verifier.verify_signature(&[2; 32], &signature), None);
        for invalid in [
            sign_as(&untrusted_ca, node),
            sign_as(&ca, other_node),
            signature[..100].to_vec(),
        ] {
            assert_eq!(verifier.verify_signature(&[1; 32], &invalid), None);
        }
    }
}
