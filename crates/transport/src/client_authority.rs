//! A CA certificate of HTTP clients, and what prevents webpki from using it.

use rustls::pki_types::{CertificateDer, SignatureVerificationAlgorithm, TrustAnchor};
use webpki::Error;
use x509_parser::asn1_rs::{Any, FromDer};
use x509_parser::certificate::X509Certificate;
use x509_parser::extensions::GeneralName;
use x509_parser::public_key::PublicKey;

use crate::tls::PROVIDER;

/// The size of the moduli that the provider's RSA algorithms accept: 2,048 to 8,192 bits.
const RSA_MODULUS_BYTES: std::ops::RangeInclusive<usize> = 256..=1024;

/// The fields of a CA certificate that decide which revocation lists apply.
#[derive(Clone, Debug)]
pub(crate) struct Authority {
    pub(crate) der: CertificateDer<'static>,
    pub(crate) anchor: TrustAnchor<'static>,
    /// The subject, for messages.
    pub(crate) name: String,
    /// In the encoding of [`TrustAnchor::subject`].
    pub(crate) issuer: Vec<u8>,
    /// In Unix seconds.
    pub(crate) not_before_s: i64,
    /// Whether its key usage, if it has one, includes `cRLSign`.
    pub(crate) can_sign_lists: bool,
    /// Why webpki rejects every certificate that it has issued.
    pub(crate) fault: Option<&'static str>,
}

impl Authority {
    pub(crate) fn parse(der: &CertificateDer<'_>) -> Result<Self, Error> {
        let anchor = webpki::anchor_from_trusted_cert(der)?.to_owned();
        let (_, parsed) = x509_parser::parse_x509_certificate(der).map_err(|_| Error::BadDer)?;
        let key_usage = parsed.key_usage().map_err(|_| Error::BadDer)?;
        Ok(Self {
            der: der.clone().into_owned(),
            name: parsed.subject().to_string(),
            issuer: read_element(parsed.issuer().as_raw())?.0.to_vec(),
            not_before_s: parsed.validity().not_before.timestamp(),
            can_sign_lists: key_usage.is_none_or(|usage| usage.value.crl_sign()),
            fault: find_fault(&parsed, &anchor),
            anchor,
        })
    }

    pub(crate) fn get_subject(&self) -> &[u8] {
        &self.anchor.subject
    }

    pub(crate) fn is_self_issued(&self) -> bool {
        self.issuer == self.get_subject()
    }

    pub(crate) fn get_public_key(&self) -> &[u8] {
        &self.anchor.subject_public_key_info
    }
}

/// Returns why the node rejects every certificate that `ca` has issued, if it does.
pub fn find_ca_fault(ca: &CertificateDer<'_>) -> Option<&'static str> {
    Authority::parse(ca).map_or(Some("it is malformed"), |authority| authority.fault)
}

fn find_fault(ca: &X509Certificate<'_>, anchor: &TrustAnchor<'_>) -> Option<&'static str> {
    let key_algorithm = read_element(&anchor.subject_public_key_info).map(|(id, _)| id);
    let has_algorithm = (PROVIDER.signature_verification_algorithms.all.iter())
        .any(|algorithm| key_algorithm == Ok(algorithm.public_key_alg_id().as_ref()));
    let has_supported_size = match ca.public_key().parsed() {
        Ok(PublicKey::RSA(key)) => {
            let modulus = key.modulus.iter().skip_while(|&&byte| byte == 0);
            RSA_MODULUS_BYTES.contains(&modulus.count())
        }
        _ => true,
    };
    if !(has_algorithm && has_supported_size) {
        return Some("its key is not RSA of 2,048 to 8,192 bits, P-256, P-384 or Ed25519");
    }
    // webpki matches no permitted directory name, and every excluded one.
    let constraints = ca.name_constraints().ok()??.value;
    [
        &constraints.permitted_subtrees,
        &constraints.excluded_subtrees,
    ]
    .into_iter()
    .flatten()
    .flatten()
    .any(|subtree| matches!(subtree.base, GeneralName::DirectoryName(_)))
    .then_some("it has a name constraint on directory names, which is not supported")
}

/// Returns the provider's algorithms that may verify the signature of `der`, a certificate or a revocation list.
pub(crate) fn find_signature_algorithms(
    der: &[u8],
) -> Result<Vec<&'static dyn SignatureVerificationAlgorithm>, Error> {
    let (_, after_signed_part) = read_element(read_element(der)?.0)?;
    let (algorithm_id, _) = read_element(after_signed_part)?;
    let algorithms = PROVIDER
        .signature_verification_algorithms
        .all
        .iter()
        .copied();
    Ok(Vec::from_iter(algorithms.filter(|algorithm| {
        algorithm.signature_alg_id().as_ref() == algorithm_id
    })))
}

/// Returns the contents of the first DER element of `der`, and the bytes after it.
fn read_element(der: &[u8]) -> Result<(&[u8], &[u8]), Error> {
    let (remainder, element) = Any::from_der(der).map_err(|_| Error::BadDer)?;
    Ok((element.data, remainder))
}
