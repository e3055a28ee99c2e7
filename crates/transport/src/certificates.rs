//! Issuing and parsing of the X.509 certificates that identify nodes.
//!
//! Certificates do not expire, because expiry would make trust depend on wall clocks. An organization
//! revokes certificates by replacing its CA in the manifest.

use std::fmt;

use nilhaven_manifest::{MemberId, NodeId};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};

const NODE_NAME_SUFFIX: &str = ".nilhaven.internal";

/// A certificate chain, leaf first, and the leaf's private key.
#[derive(Debug)]
pub struct TlsIdentity {
    /// The certificates.
    pub certificate_chain: Vec<CertificateDer<'static>>,
    /// The private key. Its `Debug` output is redacted.
    pub private_key: PrivateKeyDer<'static>,
}

impl Clone for TlsIdentity {
    fn clone(&self) -> Self {
        Self {
            certificate_chain: self.certificate_chain.clone(),
            private_key: self.private_key.clone_key(),
        }
    }
}

/// Which client certificates a server accepts.
#[derive(Clone, Debug)]
pub struct ClientTrust {
    /// The trust anchors.
    pub ca_certificates: Vec<CertificateDer<'static>>,
    /// If there is any, the issuer of each client's certificate must have one.
    pub revocation_lists: Vec<CertificateRevocationListDer<'static>>,
}

/// Why a certificate could not be issued or parsed.
#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    /// Key generation or signing failed, or the CA is malformed.
    #[error("cannot issue the certificate: {0}")]
    Issue(#[from] rcgen::Error),
    /// The text has no valid PEM section of the expected kind.
    #[error("invalid PEM: {0}")]
    Pem(#[from] pem::Error),
}

/// A certificate and its ECDSA P-256 private key.
#[derive(Clone)]
pub struct CertifiedKey {
    /// The certificate, in PEM.
    pub certificate_pem: String,
    /// The PKCS #8 private key, in PEM.
    pub private_key_pem: String,
}

impl fmt::Debug for CertifiedKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("CertifiedKey")
            .field("certificate_pem", &self.certificate_pem)
            .finish_non_exhaustive()
    }
}

/// Generates a self-signed CA for one organization.
pub fn generate_ca(organization_name: &str) -> Result<CertifiedKey, CertificateError> {
    let mut parameters = CertificateParams::default();
    parameters.distinguished_name.push(
        DnType::CommonName,
        format!("{organization_name} Nilhaven CA"),
    );
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    Ok(CertifiedKey {
        certificate_pem: parameters.self_signed(&key)?.pem(),
        private_key_pem: key.serialize_pem(),
    })
}

/// Issues the certificate with which `node` dials and accepts connections.
pub fn issue_node_certificate(
    ca: &CertifiedKey,
    node: NodeId,
) -> Result<CertifiedKey, CertificateError> {
    let usages = vec![
        ExtendedKeyUsagePurpose::ServerAuth,
        ExtendedKeyUsagePurpose::ClientAuth,
    ];
    issue_certificate(ca, &node.to_string(), vec![format_node_name(node)], usages)
}

/// Issues an HTTPS server certificate for `hosts`, which are DNS names or IP addresses.
pub fn issue_server_certificate(
    ca: &CertifiedKey,
    hosts: &[String],
) -> Result<CertifiedKey, CertificateError> {
    let usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    issue_certificate(ca, "Nilhaven HTTP API", hosts.to_vec(), usages)
}

fn issue_certificate(
    ca: &CertifiedKey,
    common_name: &str,
    alternative_names: Vec<String>,
    usages: Vec<ExtendedKeyUsagePurpose>,
) -> Result<CertifiedKey, CertificateError> {
    let issuer =
        Issuer::from_ca_cert_pem(&ca.certificate_pem, KeyPair::from_pem(&ca.private_key_pem)?)?;
    let mut parameters = CertificateParams::new(alternative_names)?;
    parameters
        .distinguished_name
        .push(DnType::CommonName, common_name);
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = usages;
    parameters.use_authority_key_identifier_extension = true;
    let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?;
    Ok(CertifiedKey {
        certificate_pem: parameters.signed_by(&key, &issuer)?.pem(),
        private_key_pem: key.serialize_pem(),
    })
}

/// Parses every certificate in `pem_text`. It is an error if there is none.
pub fn parse_certificate_chain(
    pem_text: &str,
) -> Result<Vec<CertificateDer<'static>>, CertificateError> {
    parse_pem_sections(pem_text)
}

/// Parses every certificate revocation list in `pem_text`. It is an error if there is none.
pub fn parse_revocation_lists(
    pem_text: &str,
) -> Result<Vec<CertificateRevocationListDer<'static>>, CertificateError> {
    parse_pem_sections(pem_text)
}

fn parse_pem_sections<T: PemObject>(pem_text: &str) -> Result<Vec<T>, CertificateError> {
    let sections: Vec<_> = T::pem_slice_iter(pem_text.as_bytes()).collect::<Result<_, _>>()?;
    if sections.is_empty() {
        return Err(pem::Error::NoItemsFound.into());
    }
    Ok(sections)
}

/// Parses the first private key in `pem_text`.
pub fn parse_private_key(pem_text: &str) -> Result<PrivateKeyDer<'static>, CertificateError> {
    Ok(PrivateKeyDer::from_pem_slice(pem_text.as_bytes())?)
}

/// Returns the DNS name that identifies `node` in its certificate. The name is never resolved.
pub fn format_node_name(node: NodeId) -> String {
    format!("{node}{NODE_NAME_SUFFIX}")
}

/// The inverse of [`format_node_name`].
pub(crate) fn parse_node_name(name: &str) -> Option<NodeId> {
    let parts: Vec<&str> = name.strip_suffix(NODE_NAME_SUFFIX)?.split('-').collect();
    match parts[..] {
        ["member", member, "node", node] => Some(NodeId::Member {
            member: MemberId(member.parse().ok()?),
            node: node.parse().ok()?,
        }),
        ["aggregator", aggregator, "committee", committee] => Some(NodeId::Aggregator {
            aggregator: aggregator.parse().ok()?,
            committee: committee.parse().ok()?,
        }),
        _ => None,
    }
}
