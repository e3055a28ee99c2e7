//! A certificate revocation list, and which lists supersede it.

use std::collections::HashMap;

use parking_lot::Mutex;
use rustls::pki_types::CertificateDer;
use webpki::{CertRevocationList, EndEntityCert, Error, OwnedCertRevocationList, VerifiedPath};
use x509_parser::extensions::ParsedExtension;
use x509_parser::num_bigint::BigUint;
use x509_parser::oid_registry::{
    OID_X509_EXT_CRL_DISTRIBUTION_POINTS, OID_X509_EXT_ISSUER_DISTRIBUTION_POINT,
};
use x509_parser::revocation_list::CertificateRevocationList;

use crate::tls::PROVIDER;

#[derive(Debug)]
pub(crate) struct RevocationList {
    pub(crate) contents: CertRevocationList<'static>,
    digest: blake3::Hash,
    /// `None` if the signing key is unknown.
    version: Option<ListVersion>,
    /// The results of [`Self::covers_leaf`]. Only certificates of trusted CAs add to them.
    coverage: Mutex<HashMap<LeafClass, bool>>,
}

/// What determines whether a list covers a leaf with its issuer's name.
#[derive(Debug, PartialEq, Eq, Hash)]
struct LeafClass {
    /// The certificate of the leaf's issuer, or its public key if it is an anchor.
    issuer: Vec<u8>,
    /// The leaf's extension with the CRL distribution points.
    distribution_points: Option<Vec<u8>>,
}

impl LeafClass {
    fn from_path(path: &VerifiedPath<'_>) -> Option<Self> {
        let leaf_der = path.end_entity().der();
        let (_, leaf) = x509_parser::parse_x509_certificate(&leaf_der).ok()?;
        let extension = leaf
            .get_extension_unique(&OID_X509_EXT_CRL_DISTRIBUTION_POINTS)
            .ok()?;
        Some(Self {
            issuer: match path.intermediate_certificates().next() {
                Some(issuer) => issuer.der().to_vec(),
                None => path.anchor().subject_public_key_info.to_vec(),
            },
            distribution_points: extension.map(|extension| extension.value.to_vec()),
        })
    }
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
            coverage: Mutex::default(),
        })
    }

    /// Returns whether this list gives the status of the leaf of `path`, which it must not revoke. `verify` decides that,
    /// and runs once for each [`LeafClass`], because it hashes the whole list.
    pub(crate) fn covers_leaf(
        &self,
        path: &VerifiedPath<'_>,
        verify: impl FnOnce() -> bool,
    ) -> bool {
        let Some(class) = LeafClass::from_path(path) else {
            return verify();
        };
        let known = self.coverage.lock().get(&class).copied();
        known.unwrap_or_else(|| {
            let is_covered = verify();
            self.coverage.lock().insert(class, is_covered);
            is_covered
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
        (trust.revocation_lists[0].coverage.lock().values_mut()).for_each(|result| *result = false);
        assert_eq!(verify_new_leaf(), Err(Error::UnknownRevocationStatus));
    }
}
