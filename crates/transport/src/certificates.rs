//! Issuing and parsing of the X.509 certificates that identify nodes.
//!
//! A node certificate expires only by [`crate::Endpoint::set_proven_time`], so that no wall clock
//! decides who is trusted. An organization revokes certificates by replacing its CA in the manifest.

use std::fmt;
use std::time::Duration;

use jiff::{SignedDuration, Timestamp};
use nilhaven_manifest::{MemberId, NodeId};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};

/// A year, and a month in which to renew.
pub const DEFAULT_NODE_LIFETIME: SignedDuration = SignedDuration::from_hours(397 * 24);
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

/// Issues the certificate with which `node` dials and accepts connections, for [`DEFAULT_NODE_LIFETIME`].
pub fn issue_node_certificate(
    ca: &CertifiedKey,
    node: NodeId,
) -> Result<CertifiedKey, CertificateError> {
    issue_node_certificate_until(ca, node, Timestamp::now() + DEFAULT_NODE_LIFETIME)
}

/// Like [`issue_node_certificate`], with the expiry time `not_after`. It is valid from 1975, whatever the clock says.
pub fn issue_node_certificate_until(
    ca: &CertifiedKey,
    node: NodeId,
    not_after: Timestamp,
) -> Result<CertifiedKey, CertificateError> {
    let mut parameters = CertificateParams::new([format_node_name(node)])?;
    parameters.not_after =
        rcgen::date_time_ymd(1970, 1, 1) + Duration::from_secs(not_after.as_second().max(0) as u64);
    let usages = vec![
        ExtendedKeyUsagePurpose::ServerAuth,
        ExtendedKeyUsagePurpose::ClientAuth,
    ];
    issue_certificate(ca, &node.to_string(), parameters, usages)
}

/// Issues an HTTPS server certificate for `hosts`, which are DNS names or IP addresses.
pub fn issue_server_certificate(
    ca: &CertifiedKey,
    hosts: &[String],
) -> Result<CertifiedKey, CertificateError> {
    let usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
    issue_certificate(
        ca,
        "Nilhaven HTTP API",
        CertificateParams::new(hosts)?,
        usages,
    )
}

fn issue_certificate(
    ca: &CertifiedKey,
    common_name: &str,
    mut parameters: CertificateParams,
    usages: Vec<ExtendedKeyUsagePurpose>,
) -> Result<CertifiedKey, CertificateError> {
    let issuer =
        Issuer::from_ca_cert_pem(&ca.certificate_pem, KeyPair::from_pem(&ca.private_key_pem)?)?;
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

/// Returns the end of the validity of `certificate`, or [`Timestamp::MAX`] if it has none or is malformed.
pub fn read_expiry_time(certificate: &CertificateDer<'_>) -> Timestamp {
    let parsed = x509_parser::parse_x509_certificate(certificate).ok();
    parsed
        .and_then(|(_, parsed)| {
            Timestamp::from_second(parsed.validity().not_after.timestamp()).ok()
        })
        .unwrap_or(Timestamp::MAX)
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
