//! A certificate revocation list: who has signed it, which certificates it is for, and which lists supersede it.
//!
//! webpki only parses it. Its own check uses one list for each issuer name, needs the signature of the
//! certificate's issuing key, and compares no distribution point but a URI.

use std::collections::HashMap;

use parking_lot::Mutex;
use rustls::pki_types::SignatureVerificationAlgorithm;
use webpki::{CertRevocationList, Error, OwnedCertRevocationList, RawPublicKeyEntity};
use x509_parser::asn1_rs::{FromDer, Oid, oid};
use x509_parser::extensions::{DistributionPointName, GeneralName, ParsedExtension};
use x509_parser::num_bigint::BigUint;
use x509_parser::oid_registry::{
    OID_X509_EXT_CRL_DISTRIBUTION_POINTS, OID_X509_EXT_ISSUER_DISTRIBUTION_POINT,
};
use x509_parser::revocation_list::{RevokedCertificate, TbsCertList};

use crate::client_authority::{Authority, find_signature_algorithms};

/// Marks the lists of Active Directory Certificate Services, which has one for each key of a CA.
const CA_VERSION_EXTENSION: Oid<'static> = oid!(1.3.6.1.4.1.311.21.1);

#[derive(Debug)]
pub(crate) struct RevocationList {
    contents: CertRevocationList<'static>,
    /// The issuer, for messages.
    pub(crate) issuer_name: String,
    digest: blake3::Hash,
    signed_part: Vec<u8>,
    signature: Vec<u8>,
    /// The provider's algorithms with the identifier of the signature's.
    algorithms: Vec<&'static dyn SignatureVerificationAlgorithm>,
    /// Whether each public key verifies the signature. Only trusted CAs add to it.
    verified_keys: Mutex<HashMap<Vec<u8>, bool>>,
    /// The public key of the trust anchor that has signed it, as of its loading.
    signing_key: Option<Vec<u8>>,
    key_identifier: Option<Vec<u8>>,
    /// The names of the distribution point whose client certificates it is for. `None` means all.
    scope_names: Option<Vec<Vec<u8>>>,
    /// The CRL number, then `thisUpdate` in Unix seconds (RFC 5280, section 5.2.3).
    sequence: (Option<BigUint>, i64),
    /// Whether it says nothing about the certificates of the CA's other keys.
    pub(crate) is_for_one_key: bool,
}

impl RevocationList {
    pub(crate) fn parse(der: &[u8], authorities: &[Authority]) -> Result<Self, Error> {
        let contents = OwnedCertRevocationList::from_der(der)?.into();
        let (_, parsed) = x509_parser::parse_x509_crl(der).map_err(|_| Error::BadDer)?;
        let extensions = parsed.extensions();
        let key_identifier =
            (extensions.iter()).find_map(|extension| match extension.parsed_extension() {
                ParsedExtension::AuthorityKeyIdentifier(authority) => {
                    Some(authority.key_identifier.as_ref()?.0.to_vec())
                }
                _ => None,
            });
        let scope_names =
            (extensions.iter()).find_map(|extension| match extension.parsed_extension() {
                ParsedExtension::IssuingDistributionPoint(scope)
                    if !scope.only_contains_ca_certs =>
                {
                    Some(list_names(scope.distribution_point.as_ref()))
                }
                _ => (extension.oid == OID_X509_EXT_ISSUER_DISTRIBUTION_POINT).then(Vec::new),
            });
        let mut list = Self {
            contents,
            issuer_name: parsed.issuer().to_string(),
            digest: blake3::hash(der),
            signed_part: parsed.tbs_cert_list.as_ref().to_vec(),
            signature: parsed.signature_value.data.to_vec(),
            algorithms: find_signature_algorithms(der)?,
            verified_keys: Mutex::default(),
            signing_key: None,
            key_identifier,
            scope_names,
            sequence: (
                parsed.crl_number().cloned(),
                parsed.last_update().timestamp(),
            ),
            is_for_one_key: (extensions.iter()).any(|other| other.oid == CA_VERSION_EXTENSION),
        };
        list.signing_key = (authorities.iter())
            .find(|authority| list.is_signed_by(authority))
            .map(|authority| authority.get_public_key().to_vec());
        Ok(list)
    }

    pub(crate) fn get_issuer(&self) -> &[u8] {
        self.contents.issuer()
    }

    /// A serial number is unique for its issuer's name (RFC 5280, section 4.1.2.2), so neither the list's key nor its scope matters.
    pub(crate) fn revokes(&self, certificate: &webpki::Cert<'_>) -> bool {
        self.get_issuer() == certificate.issuer()
            && !matches!(self.contents.find_serial(certificate.serial()), Ok(None))
    }

    pub(crate) fn has_supported_algorithm(&self) -> bool {
        !self.algorithms.is_empty()
    }

    /// Verifies the signature once for each key, because that hashes the whole list.
    pub(crate) fn is_signed_by(&self, authority: &Authority) -> bool {
        if self.get_issuer() != authority.get_subject() {
            return false;
        }
        let known = (self.verified_keys.lock().get(authority.get_public_key())).copied();
        known.unwrap_or_else(|| {
            let public_key = webpki::spki_for_anchor(&authority.anchor);
            let is_valid = RawPublicKeyEntity::try_from(&public_key).is_ok_and(|key| {
                self.algorithms.iter().any(|&algorithm| {
                    (key.verify_signature(algorithm, &self.signed_part, &self.signature)).is_ok()
                })
            });
            (self.verified_keys.lock()).insert(authority.get_public_key().to_vec(), is_valid);
            is_valid
        })
    }

    /// Returns whether the list can give the status of any client certificate.
    pub(crate) fn is_for_clients(&self) -> bool {
        (self.scope_names.as_ref()).is_none_or(|names| !names.is_empty())
    }

    /// Returns whether the issuing distribution point, if any, includes the client certificate `leaf_der`
    /// (RFC 5280, section 6.3.3). As in webpki, it includes a certificate that names no distribution point.
    pub(crate) fn has_in_scope(&self, leaf_der: &[u8]) -> bool {
        let Some(scope_names) = &self.scope_names else {
            return true;
        };
        let Ok((_, leaf)) = x509_parser::parse_x509_certificate(leaf_der) else {
            return false;
        };
        let extension = (leaf.iter_extensions())
            .find(|extension| extension.oid == OID_X509_EXT_CRL_DISTRIBUTION_POINTS);
        match extension.map(|extension| extension.parsed_extension()) {
            None => self.is_for_clients(),
            Some(ParsedExtension::CRLDistributionPoints(points)) => (points.iter())
                .filter(|point| point.reasons.is_none() && point.crl_issuer.is_none())
                .flat_map(|point| list_names(point.distribution_point.as_ref()))
                .any(|name| scope_names.contains(&name)),
            Some(_) => false,
        }
    }

    /// Returns whether `self` equals `other`, or is a later list of its issuer, signing key and scope.
    pub(crate) fn can_replace(&self, other: &Self) -> bool {
        let has_same_key = match other.signing_key {
            Some(_) => self.signing_key == other.signing_key,
            None => self.key_identifier.is_some() && self.key_identifier == other.key_identifier,
        };
        self.digest == other.digest
            || (has_same_key && self.has_same_scope(other) && self.sequence > other.sequence)
    }

    /// Returns whether `self`, whatever its key, has the issuer, the scope and every entry of `other`, and a higher CRL number.
    pub(crate) fn continues(&self, other: &Self) -> bool {
        let has_entry = |entry: &RevokedCertificate<'_>| {
            matches!(self.contents.find_serial(entry.raw_serial()), Ok(Some(_)))
        };
        !self.is_for_one_key
            && self.has_same_scope(other)
            && self.sequence.0 > other.sequence.0
            && TbsCertList::from_der(&other.signed_part)
                .is_ok_and(|(_, list)| list.revoked_certificates.iter().all(has_entry))
    }

    fn has_same_scope(&self, other: &Self) -> bool {
        self.get_issuer() == other.get_issuer()
            && self.contents.issuing_distribution_point()
                == other.contents.issuing_distribution_point()
    }
}

/// Returns the URIs and the encoded directory names of `point`.
fn list_names(point: Option<&DistributionPointName<'_>>) -> Vec<Vec<u8>> {
    let Some(DistributionPointName::FullName(names)) = point else {
        return Vec::new();
    };
    Vec::from_iter(names.iter().filter_map(|name| match name {
        GeneralName::URI(uri) => Some(uri.as_bytes().to_vec()),
        GeneralName::DirectoryName(name) => Some(name.as_raw().to_vec()),
        _ => None,
    }))
}

#[cfg(test)]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer,
        IsCa, KeyIdMethod, KeyPair, date_time_ymd,
    };
    use rustls::pki_types::UnixTime;

    use super::*;
    use crate::ClientTrust;

    #[test]
    fn a_list_is_verified_once_for_all_leaves_of_its_issuer() {
        let mut parameters = CertificateParams::default();
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let ca = CertifiedIssuer::self_signed(parameters, KeyPair::generate().unwrap()).unwrap();
        let list = CertificateRevocationListParams {
            this_update: date_time_ymd(2020, 1, 1),
            next_update: date_time_ymd(2020, 1, 2),
            crl_number: 1.into(),
            issuing_distribution_point: None,
            revoked_certs: Vec::new(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        let lists = [list.signed_by(&ca).unwrap().into()];
        let trust = ClientTrust::new(&[ca.der().clone()], &lists).unwrap();
        let verify_new_leaf = || {
            let leaf = CertificateParams::default().signed_by(&KeyPair::generate().unwrap(), &ca);
            trust
                .find_path(leaf.unwrap().der(), &[], UnixTime::now())
                .map(drop)
        };
        assert_eq!(verify_new_leaf(), Ok(()));
        // Another verification would not repeat this result.
        (trust.revocation_lists[0].verified_keys.lock().values_mut())
            .for_each(|result| *result = false);
        assert_eq!(verify_new_leaf(), Err(Error::UnknownRevocationStatus));
    }
}
