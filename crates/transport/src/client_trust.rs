//! Which certificates of HTTP clients a node trusts.

use std::sync::Arc;

use rustls::DistinguishedName;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, TrustAnchor, UnixTime};
use webpki::{
    CertRevocationList, EndEntityCert, Error, KeyUsage, RevocationCheckDepth,
    RevocationOptionsBuilder, UnknownStatusPolicy, VerifiedPath,
};
use x509_parser::extensions::ParsedExtension;

use crate::revocation_list::RevocationList;
use crate::tls::PROVIDER;

/// The CAs of clients, and their revocation lists.
#[derive(Debug)]
pub struct ClientTrust {
    anchors: Vec<TrustAnchor<'static>>,
    /// The certificate of each anchor.
    anchor_certificates: Vec<CertificateDer<'static>>,
    /// If there is any, the issuer of each client's certificate must have one.
    pub(crate) revocation_lists: Vec<Arc<RevocationList>>,
    /// The certificates that are no anchors, because they or their issuers are revoked.
    revoked_cas: Vec<CertificateDer<'static>>,
}

/// Why a [`ClientTrust`] could not be created. Each variant has the item's number, from 1.
#[derive(Debug, thiserror::Error)]
pub enum ClientTrustError {
    /// A CA certificate is malformed.
    #[error("certificate {0} is unusable: {1}")]
    Certificate(usize, Error),
    /// A revocation list is malformed, or of an unsupported kind.
    #[error(
        "revocation list {0} is unusable: {1}; expected a complete list of version 2, \
         which `openssl ca -gencrl` writes if `crlnumber` is configured"
    )]
    RevocationList(usize, Error),
}

impl ClientTrust {
    /// Parses the trust anchors and the revocation lists.
    pub fn new(
        ca_certificates: &[CertificateDer<'_>],
        revocation_lists: &[CertificateRevocationListDer<'_>],
    ) -> Result<Self, ClientTrustError> {
        let anchors = (1..).zip(ca_certificates).map(|(number, der)| {
            (webpki::anchor_from_trusted_cert(der).map(|anchor| anchor.to_owned()))
                .map_err(|cause| ClientTrustError::Certificate(number, cause))
        });
        let lists = (1..).zip(revocation_lists).map(|(number, der)| {
            (RevocationList::parse(der, ca_certificates).map(Arc::new))
                .map_err(|cause| ClientTrustError::RevocationList(number, cause))
        });
        let mut trust = Self {
            anchors: anchors.collect::<Result<_, _>>()?,
            anchor_certificates: (ca_certificates.iter().map(|der| der.clone().into_owned()))
                .collect(),
            revocation_lists: lists.collect::<Result<_, _>>()?,
            revoked_cas: Vec::new(),
        };
        trust.remove_revoked_anchors();
        Ok(trust)
    }

    /// Adds the lists of `previous` that none of `self` replaces, and returns their number. Only the same
    /// list or a successor replaces one, so files that are half written end no revocation.
    pub fn inherit_revocations(&mut self, previous: &Self) -> usize {
        let inherited_lists =
            Vec::from_iter(previous.revocation_lists.iter().filter(|list| {
                !(self.revocation_lists.iter()).any(|other| other.can_replace(list))
            }));
        let inherited_count = inherited_lists.len();
        self.revocation_lists
            .extend(inherited_lists.into_iter().cloned());
        for ca in &previous.revoked_cas {
            if !self.revoked_cas.contains(ca) && !self.anchor_certificates.contains(ca) {
                self.revoked_cas.push(ca.clone());
            }
        }
        self.remove_revoked_anchors();
        inherited_count
    }

    /// Returns the subjects of the anchors.
    pub fn list_anchor_subjects(&self) -> Vec<DistinguishedName> {
        (self.anchors.iter())
            .map(|anchor| DistinguishedName::in_sequence(&anchor.subject))
            .collect()
    }

    fn remove_revoked_anchors(&mut self) {
        let certificates = [&self.anchor_certificates[..], &self.revoked_cas].concat();
        let is_revoked = self.find_revoked_cas(&certificates);
        for index in (0..self.anchors.len())
            .rev()
            .filter(|&index| is_revoked[index])
        {
            self.anchors.remove(index);
            self.revoked_cas
                .push(self.anchor_certificates.remove(index));
        }
    }

    /// Returns for each certificate whether a list revokes it, or an issuer of it among the others.
    ///
    /// A chain file makes an intermediate CA an anchor, whose status no path checks. Both files are the
    /// operator's, so names suffice, unless the keys are known to differ.
    fn find_revoked_cas(&self, certificates: &[CertificateDer<'_>]) -> Vec<bool> {
        let parsed = Vec::from_iter(certificates.iter().map(|der| {
            (EndEntityCert::try_from(der).ok()).filter(|ca| ca.issuer() != ca.subject())
        }));
        let mut is_revoked = Vec::from_iter(parsed.iter().map(|ca| {
            ca.as_ref().is_some_and(|ca| {
                (self.iter_lists(ca.issuer()))
                    .any(|list| matches!(list.find_serial(ca.serial()), Ok(Some(_))))
            })
        }));
        let has_revoked_issuer = |ca: &EndEntityCert<'_>, is_revoked: &[bool]| {
            let issuers = (parsed.iter().zip(is_revoked)).filter(|(other, _)| {
                (other.as_ref()).is_some_and(|other| {
                    other.subject() == ca.issuer() && !has_other_issuer_key(ca, other)
                })
            });
            issuers.map(|(_, &is_revoked)| is_revoked).min() == Some(true)
        };
        while let Some(index) = (0..parsed.len()).find(|&index| {
            !is_revoked[index]
                && (parsed[index].as_ref()).is_some_and(|ca| has_revoked_issuer(ca, &is_revoked))
        }) {
            is_revoked[index] = true;
        }
        is_revoked
    }

    /// Returns the certificates of a path from `leaf` to an anchor that is valid at `time` and not
    /// revoked, leaf first and without the anchor.
    pub fn find_path(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        time: UnixTime,
    ) -> Result<Vec<CertificateDer<'static>>, Error> {
        let leaf = EndEntityCert::try_from(leaf)?;
        let path = leaf.verify_for_usage(
            PROVIDER.signature_verification_algorithms.all,
            &self.anchors,
            intermediates,
            time,
            KeyUsage::client_auth(),
            None,
            Some(&|path| self.check_revocation(path, time)),
        )?;
        let issuers = path.intermediate_certificates().map(|issuer| issuer.der());
        let certificates = [leaf.der()].into_iter().chain(issuers);
        Ok(certificates.map(CertificateDer::into_owned).collect())
    }

    /// Fails if any list of its issuer's key revokes a certificate of `path`, or if the leaf has no list.
    ///
    /// Of several lists, webpki uses only the first with the issuer's name, whatever its key or its
    /// number. So each list is passed alone.
    fn check_revocation(&self, path: &VerifiedPath<'_>, time: UnixTime) -> Result<(), Error> {
        use RevocationCheckDepth::{Chain, EndEntity};
        let leaf = path.end_entity();
        let anchors = std::slice::from_ref(path.anchor());
        let issuers = Vec::from_iter(path.intermediate_certificates().map(|issuer| issuer.der()));
        let verify_with = |list, depth, policy| {
            let lists = [list];
            let options = RevocationOptionsBuilder::new(&lists).expect("there is one list");
            let options = options.with_depth(depth).with_status_policy(policy);
            leaf.verify_for_usage(
                PROVIDER.signature_verification_algorithms.all,
                anchors,
                &issuers,
                time,
                KeyUsage::client_auth(),
                Some(options.build()),
                None,
            )
            .map(drop)
        };
        let issuer_depths = (path.intermediate_certificates()).map(|issuer| (issuer, Chain));
        for (certificate, depth) in issuer_depths.chain([(&**leaf, EndEntity)]) {
            for list in self.iter_lists(certificate.issuer()) {
                if list.find_serial(certificate.serial())?.is_some()
                    && let Err(cause) = verify_with(list, depth, UnknownStatusPolicy::Allow)
                    && !is_signed_by_another_key(&cause)
                {
                    return Err(cause);
                }
            }
        }
        let has_list = self.revocation_lists.iter().any(|list| {
            let verify =
                || verify_with(&list.contents, EndEntity, UnknownStatusPolicy::Deny).is_ok();
            list.contents.issuer() == leaf.issuer() && list.covers_leaf(path, verify)
        });
        match has_list || self.revocation_lists.is_empty() {
            true => Ok(()),
            false => Err(Error::UnknownRevocationStatus),
        }
    }

    fn iter_lists(&self, issuer: &[u8]) -> impl Iterator<Item = &CertRevocationList<'static>> {
        (self.revocation_lists.iter().map(|list| &list.contents))
            .filter(move |list| list.issuer() == issuer)
    }
}

/// Returns whether `certificate` names another key identifier than that of `ca`, whose key does not verify it.
/// Neither suffices: one key can have two identifiers, and the signature's algorithm may be unsupported.
fn has_other_issuer_key(certificate: &EndEntityCert<'_>, ca: &EndEntityCert<'_>) -> bool {
    let (certificate_der, ca_der) = (certificate.der(), ca.der());
    let [Ok((_, parsed)), Ok((_, parsed_ca))] =
        [&certificate_der, &ca_der].map(|der| x509_parser::parse_x509_certificate(der))
    else {
        return false;
    };
    let issuer_id =
        (parsed.iter_extensions()).find_map(|extension| match extension.parsed_extension() {
            ParsedExtension::AuthorityKeyIdentifier(authority) => authority.key_identifier.as_ref(),
            _ => None,
        });
    let ca_id =
        (parsed_ca.iter_extensions()).find_map(|extension| match extension.parsed_extension() {
            ParsedExtension::SubjectKeyIdentifier(identifier) => Some(identifier),
            _ => None,
        });
    let (message, signature) = (
        parsed.tbs_certificate.as_ref(),
        &parsed.signature_value.data,
    );
    (issuer_id.zip(ca_id)).is_some_and(|(issuer_id, ca_id)| issuer_id != ca_id)
        && (PROVIDER.signature_verification_algorithms.all.iter())
            .all(|&algorithm| ca.verify_signature(algorithm, message, signature).is_err())
}

fn is_signed_by_another_key(cause: &Error) -> bool {
    matches!(
        cause,
        Error::InvalidCrlSignatureForPublicKey
            | Error::UnsupportedCrlSignatureAlgorithmForPublicKeyContext(_)
    )
}
