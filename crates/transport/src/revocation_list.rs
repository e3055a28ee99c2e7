//! A certificate revocation list, and which lists supersede it.

use rustls::pki_types::CertificateDer;
use webpki::{CertRevocationList, EndEntityCert, Error, OwnedCertRevocationList};
use x509_parser::extensions::ParsedExtension;
use x509_parser::num_bigint::BigUint;
use x509_parser::oid_registry::OID_X509_EXT_ISSUER_DISTRIBUTION_POINT;
use x509_parser::revocation_list::CertificateRevocationList;

use crate::tls::PROVIDER;

#[derive(Debug)]
pub(crate) struct RevocationList {
    pub(crate) contents: CertRevocationList<'static>,
    digest: blake3::Hash,
    /// `None` if the signing key is unknown.
    version: Option<ListVersion>,
}

/// The fields that order the lists of one issuer name (RFC 5280, section 5.2.3).
#[derive(Debug)]
struct ListVersion {
    /// The public key of the CA that verifies the list, or else its authority key identifier.
    signing_key: Vec<u8>,
    /// The issuing distribution point, which limits the list to some certificates.
    scope: Option<Vec<u8>>,
    /// The CRL number, then `thisUpdate` in Unix seconds.
    sequence: (Option<BigUint>, i64),
}

impl RevocationList {
    pub(crate) fn parse(der: &[u8], ca_certificates: &[CertificateDer<'_>]) -> Result<Self, Error> {
        Ok(Self {
            contents: OwnedCertRevocationList::from_der(der)?.into(),
            digest: blake3::hash(der),
            version: parse_version(der, ca_certificates),
        })
    }

    /// Returns whether `self` equals `other`, or is a later list of its issuer, signing key and scope.
    pub(crate) fn can_replace(&self, other: &Self) -> bool {
        let versions = self.version.as_ref().zip(other.version.as_ref());
        self.digest == other.digest
            || versions.is_some_and(|(new, old)| {
                self.contents.issuer() == other.contents.issuer()
                    && new.signing_key == old.signing_key
                    && new.scope == old.scope
                    && new.sequence > old.sequence
            })
    }
}

fn parse_version(der: &[u8], ca_certificates: &[CertificateDer<'_>]) -> Option<ListVersion> {
    let (_, list) = x509_parser::parse_x509_crl(der).ok()?;
    let signing_key = (ca_certificates.iter())
        .find_map(|ca| get_verifying_key(ca, &list))
        .or_else(|| get_key_identifier(&list))?;
    let scope = (list.extensions().iter())
        .find(|extension| extension.oid == OID_X509_EXT_ISSUER_DISTRIBUTION_POINT);
    Some(ListVersion {
        signing_key,
        scope: scope.map(|extension| extension.value.to_vec()),
        sequence: (list.crl_number().cloned(), list.last_update().timestamp()),
    })
}

/// Returns the public key of `ca` if it has signed `list`.
fn get_verifying_key(
    ca: &CertificateDer<'_>,
    list: &CertificateRevocationList<'_>,
) -> Option<Vec<u8>> {
    let ca = EndEntityCert::try_from(ca).ok()?;
    let (message, signature) = (list.tbs_cert_list.as_ref(), &list.signature_value.data);
    let is_signer = list.issuer().as_raw().ends_with(ca.subject())
        && (PROVIDER.signature_verification_algorithms.all.iter())
            .any(|&algorithm| ca.verify_signature(algorithm, message, signature).is_ok());
    is_signer.then(|| ca.subject_public_key_info().to_vec())
}

fn get_key_identifier(list: &CertificateRevocationList<'_>) -> Option<Vec<u8>> {
    (list.extensions().iter()).find_map(|extension| match extension.parsed_extension() {
        ParsedExtension::AuthorityKeyIdentifier(authority) => {
            Some(authority.key_identifier.as_ref()?.0.to_vec())
        }
        _ => None,
    })
}
