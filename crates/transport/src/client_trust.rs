//! Which certificates of HTTP clients a node trusts.

use std::sync::Arc;

use rustls::DistinguishedName;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, TrustAnchor, UnixTime};
use webpki::{EndEntityCert, Error, KeyUsage, VerifiedPath};
use x509_parser::extensions::ParsedExtension;

use crate::client_authority::{Authority, find_signature_algorithms};
use crate::revocation_list::RevocationList;
use crate::tls::PROVIDER;

const UNSUPPORTED_LIST_SIGNATURE: &str = "its revocation list has an unsupported signature algorithm, such as SHA-1 or ECDSA with SHA-512";

/// The CAs of clients, and their revocation lists.
#[derive(Debug)]
pub struct ClientTrust {
    anchors: Vec<TrustAnchor<'static>>,
    /// The CA of each anchor.
    authorities: Vec<Authority>,
    /// If there is any, the issuer of each client's certificate must have one.
    pub(crate) revocation_lists: Vec<Arc<RevocationList>>,
    /// The certificates that are no anchors, because they or their issuers are revoked.
    revoked_cas: Vec<CertificateDer<'static>>,
    /// Whether the list of a CA's later key gives the status of the clients of its earlier keys. No list shows that.
    pub lists_cover_earlier_keys: bool,
}

/// Why a [`ClientTrust`] could not be created, or rejects all clients of a CA. Items are numbered from 1.
#[derive(Debug, thiserror::Error)]
pub enum ClientTrustError {
    /// A CA certificate is malformed.
    #[error("certificate {0} is unusable: {1}")]
    Certificate(usize, Error),
    /// A revocation list is malformed, or of an unsupported kind.
    #[error(
        "revocation list {0} is unusable: {1}; expected a complete list of version 2, \
         which `openssl ca -gencrl` writes if `crlnumber` is configured; an issuing distribution point needs a full name"
    )]
    RevocationList(usize, Error),
    /// No certificate of this CA can be verified.
    #[error("every client of {name} would be rejected: {cause}")]
    UnusableCa {
        /// The CA's subject.
        name: String,
        /// The unsupported property.
        cause: &'static str,
    },
    /// No certificate of this CA has a revocation status.
    #[error("every client of {name} would be rejected: {cause}")]
    MissingStatus {
        /// The CA's subject.
        name: String,
        /// Why no list applies, and the remedy.
        cause: &'static str,
    },
}

impl ClientTrust {
    /// Parses the trust anchors and the revocation lists.
    pub fn new(
        ca_certificates: &[CertificateDer<'_>],
        revocation_lists: &[CertificateRevocationListDer<'_>],
    ) -> Result<Self, ClientTrustError> {
        let authorities = (1..).zip(ca_certificates).map(|(number, der)| {
            Authority::parse(der).map_err(|cause| ClientTrustError::Certificate(number, cause))
        });
        let authorities = authorities.collect::<Result<Vec<_>, _>>()?;
        let lists = (1..).zip(revocation_lists).map(|(number, der)| {
            (RevocationList::parse(der, &authorities).map(Arc::new))
                .map_err(|cause| ClientTrustError::RevocationList(number, cause))
        });
        let mut trust = Self {
            revocation_lists: lists.collect::<Result<_, _>>()?,
            anchors: authorities.iter().map(|ca| ca.anchor.clone()).collect(),
            authorities,
            revoked_cas: Vec::new(),
            lists_cover_earlier_keys: false,
        };
        trust.remove_revoked_anchors();
        Ok(trust)
    }

    /// Fails if every client of a CA that is not revoked would be rejected.
    pub fn check_usable(&self) -> Result<(), ClientTrustError> {
        let refuse_lists = |name: &str, cause| {
            let name = name.to_owned();
            Err(ClientTrustError::MissingStatus { name, cause })
        };
        // These belong to intermediate CAs whose certificates only clients have.
        let intermediate_lists = Vec::from_iter(self.revocation_lists.iter().filter(|list| {
            (self.authorities.iter())
                .all(|ca| ![ca.get_subject(), &ca.issuer].contains(&list.get_issuer()))
        }));
        for ca in self.iter_issuing_cas() {
            if let Some(cause) = ca.fault {
                let name = ca.name.clone();
                return Err(ClientTrustError::UnusableCa { name, cause });
            }
            let lists = Vec::from_iter(self.iter_lists(ca.get_subject()));
            let may_issue_only_to_cas =
                !intermediate_lists.is_empty() && (lists.is_empty() || ca.is_self_issued());
            if self.revocation_lists.is_empty()
                || may_issue_only_to_cas
                || (lists.iter()).any(|list| list.is_for_clients() && self.is_list_of(list, ca))
            {
                continue;
            }
            let cause = if lists.is_empty() {
                "it has no revocation list; add one"
            } else if !lists.iter().any(|list| list.has_supported_algorithm()) {
                UNSUPPORTED_LIST_SIGNATURE
            } else if !lists.iter().any(|list| list.is_for_clients()) {
                "its revocation lists are only for CAs, or have neither a URI nor a directory name as their distribution point"
            } else {
                "one of its keys has signed no revocation list; add the latest list of each key. If the CA signs its only \
                 list with its newest key, add that key's certificate to http.tls.client_ca, and set \
                 http.tls.client_crl_covers_earlier_keys = true"
            };
            return refuse_lists(&ca.name, cause);
        }
        match (intermediate_lists.iter()).find(|list| !list.has_supported_algorithm()) {
            Some(list) => refuse_lists(&list.issuer_name, UNSUPPORTED_LIST_SIGNATURE),
            None => Ok(()),
        }
    }

    /// Returns the conditions that are faults with some CAs, and that the files do not decide.
    pub fn list_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        for ca in self.iter_issuing_cas() {
            let name = &ca.name;
            if ca.is_self_issued()
                && find_signature_algorithms(&ca.der).is_ok_and(|found| found.is_empty())
            {
                warnings.push(format!(
                    "{name} signs its own certificate with an unsupported algorithm, such as SHA-1 or ECDSA with SHA-512; \
                     a client certificate with such a signature is rejected"
                ));
            }
        }
        warnings
    }

    /// A CA above another anchor need not verify anything, since paths end at the lower one.
    fn iter_issuing_cas(&self) -> impl Iterator<Item = &Authority> {
        self.authorities.iter().filter(|ca| {
            let subject = ca.get_subject();
            let mut revoked_cas = (self.revoked_cas.iter()).flat_map(EndEntityCert::try_from);
            !(self.authorities.iter())
                .any(|other| !other.is_self_issued() && other.issuer == subject)
                && !revoked_cas.any(|other| other.issuer() == subject)
        })
    }

    /// Adds the lists of `previous` that none of `self` replaces, and returns their number. Only the same
    /// list or a successor replaces one, so files that are half written end no revocation.
    pub fn inherit_revocations(&mut self, previous: &Self) -> usize {
        let inherited_lists = self.list_unreplaced_lists(previous);
        let inherited_count = inherited_lists.len();
        self.revocation_lists.extend(inherited_lists);
        for ca in &previous.revoked_cas {
            if !self.revoked_cas.contains(ca)
                && self.authorities.iter().all(|other| other.der != *ca)
            {
                self.revoked_cas.push(ca.clone());
            }
        }
        self.remove_revoked_anchors();
        inherited_count
    }

    /// Adds the lists of `previous` that a list of another key continues, and returns their number. The clients
    /// of a CA that has moved its only list to a new key then work until a restart, while [`Self::check_usable`] reports the files.
    pub fn inherit_continued_lists(&mut self, previous: &Self) -> usize {
        let mut inherited_lists = self.list_unreplaced_lists(previous);
        inherited_lists
            .retain(|list| (self.revocation_lists.iter()).any(|other| other.continues(list)));
        let inherited_count = inherited_lists.len();
        self.revocation_lists.extend(inherited_lists);
        inherited_count
    }

    fn list_unreplaced_lists(&self, previous: &Self) -> Vec<Arc<RevocationList>> {
        (previous.revocation_lists.iter())
            .filter(|list| !(self.revocation_lists.iter()).any(|other| other.can_replace(list)))
            .cloned()
            .collect()
    }

    /// Returns the subjects of the anchors.
    pub fn list_anchor_subjects(&self) -> Vec<DistinguishedName> {
        (self.anchors.iter())
            .map(|anchor| DistinguishedName::in_sequence(&anchor.subject))
            .collect()
    }

    fn remove_revoked_anchors(&mut self) {
        let anchor_certificates = self.authorities.iter().map(|ca| ca.der.clone());
        let certificates = Vec::from_iter(anchor_certificates.chain(self.revoked_cas.clone()));
        let is_revoked = self.find_revoked_cas(&certificates);
        for index in (0..self.anchors.len())
            .rev()
            .filter(|&index| is_revoked[index])
        {
            self.anchors.remove(index);
            self.revoked_cas.push(self.authorities.remove(index).der);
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
        let mut is_revoked = Vec::from_iter(
            parsed
                .iter()
                .map(|ca| ca.as_ref().is_some_and(|ca| self.is_revoked(ca))),
        );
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
            Some(&|path| self.check_revocation(path)),
        )?;
        let issuers = path.intermediate_certificates().map(|issuer| issuer.der());
        let certificates = [leaf.der()].into_iter().chain(issuers);
        Ok(certificates.map(CertificateDer::into_owned).collect())
    }

    /// Fails if any list revokes a certificate of `path`, or if no list gives the status of the leaf.
    fn check_revocation(&self, path: &VerifiedPath<'_>) -> Result<(), Error> {
        if self.revocation_lists.is_empty() {
            return Ok(());
        }
        let leaf = path.end_entity();
        if self.is_revoked(leaf)
            || path
                .intermediate_certificates()
                .any(|ca| self.is_revoked(ca))
        {
            return Err(Error::CertRevoked);
        }
        let intermediate = (path.intermediate_certificates().next())
            .map(|issuer| Authority::parse(&issuer.der()))
            .transpose()?;
        if intermediate.as_ref().is_some_and(|ca| !ca.can_sign_lists) {
            return Err(Error::IssuerNotCrlSigner);
        }
        let issuer = (intermediate.as_ref())
            .or_else(|| {
                self.authorities
                    .iter()
                    .find(|ca| ca.anchor == *path.anchor())
            })
            .ok_or(Error::UnknownIssuer)?;
        (self.iter_lists(leaf.issuer()))
            .any(|list| list.has_in_scope(&leaf.der()) && self.is_list_of(list, issuer))
            .then_some(())
            .ok_or(Error::UnknownRevocationStatus)
    }

    fn is_revoked(&self, certificate: &webpki::Cert<'_>) -> bool {
        (self.revocation_lists.iter()).any(|list| list.revokes(certificate))
    }

    /// Returns whether `list` is signed by the key of `issuer`, or with [`Self::lists_cover_earlier_keys`] by an anchor with
    /// its name that is no older. After a rekey, some CAs sign their only list with the new key, and others have one for each key.
    fn is_list_of(&self, list: &RevocationList, issuer: &Authority) -> bool {
        let is_successor = |ca: &Authority| ca.not_before_s >= issuer.not_before_s;
        list.is_signed_by(issuer)
            || (self.lists_cover_earlier_keys
                && !list.is_for_one_key
                && (self.authorities.iter()).any(|ca| is_successor(ca) && list.is_signed_by(ca)))
    }

    fn iter_lists(&self, issuer: &[u8]) -> impl Iterator<Item = &RevocationList> {
        (self.revocation_lists.iter().map(Arc::as_ref))
            .filter(move |list| list.get_issuer() == issuer)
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
