//! Parses the reason for a request, and keeps identifiers out of the audit log's free text.

use hyper::HeaderMap;
use nilhaven_api::limits::MAX_REASON_CHARACTERS;
use nilhaven_api::{FieldError, IdentifierType, REASON_HEADER, Rules};
use percent_encoding::percent_decode;

/// An IBAN of 34 characters has nine groups.
const MAX_IDENTIFIER_WORDS: usize = 9;
/// The types that text does not match by chance. Any word is a valid device.
const RECOGNIZABLE_TYPES: [IdentifierType; 5] = [
    IdentifierType::Iban,
    IdentifierType::Card,
    IdentifierType::Email,
    IdentifierType::Phone,
    IdentifierType::Ip,
];
/// Any other letters before digits are taken for a reference, such as `INC0012345678`.
const TYPE_LABELS: [&str; 6] = ["iban", "card", "pan", "phone", "tel", "ip"];

pub(super) fn parse_reason(headers: &HeaderMap) -> Result<Option<String>, FieldError> {
    let reject = |cause: &str| FieldError::new("Nilhaven-Reason", cause);
    let mut values = headers.get_all(REASON_HEADER).iter();
    let Some(value) = values.next() else {
        return Ok(None);
    };
    if values.next().is_some() {
        return Err(reject("the header is repeated"));
    }
    let reason = percent_decode(value.as_bytes()).decode_utf8();
    let reason = reason.map_err(|_| reject("expected percent-encoded UTF-8"))?;
    if reason.chars().count() > MAX_REASON_CHARACTERS || reason.contains(char::is_control) {
        let cause = format!(
            "expected at most {MAX_REASON_CHARACTERS} characters, and no control character"
        );
        return Err(reject(&cause));
    }
    if contains_identifier(&reason) {
        return Err(reject(
            "it contains an IBAN, a card number, an email address, a phone number or an IP address, \
             which the audit log could not erase; refer to a case instead",
        ));
    }
    Ok(Some(reason.trim().to_owned()).filter(|reason| !reason.is_empty()))
}

/// Returns `text` after its first colon, or else after the name of a type.
fn strip_label(text: &str) -> Option<&str> {
    let strip_name = |name: &&str| {
        let (prefix, rest) = text.split_at_checked(name.len())?;
        prefix.eq_ignore_ascii_case(name).then_some(rest)
    };
    (text.split_once(':').map(|(_, rest)| rest)).or_else(|| TYPE_LABELS.iter().find_map(strip_name))
}

/// Returns whether consecutive words of `text` are a valid identifier of a recognizable type.
pub(super) fn contains_identifier(text: &str) -> bool {
    let is_valid = |candidate: &str| {
        (RECOGNIZABLE_TYPES.iter())
            .any(|&kind| Rules::Current.normalize(kind, candidate, None).is_ok())
    };
    let is_identifier =
        |candidate: &str| is_valid(candidate) || strip_label(candidate).is_some_and(is_valid);
    // The first split leaves addresses whole, and the second separates a number from a prefix such as `card-`.
    // The others do that for an email or IPv4 address, and for an IPv6 address.
    let splits = [
        ("@.:+-_", true),
        ("+", true),
        ("@.", text.contains('.')),
        (":", text.contains(':')),
    ];
    (splits.into_iter().filter(|(_, is_needed)| *is_needed)).any(|(inner_punctuation, _)| {
        let words: Vec<_> = text
            .split(|character: char| {
                !character.is_alphanumeric() && !inner_punctuation.contains(character)
            })
            .map(|word| word.trim_end_matches(['.', ':']))
            .filter(|word| !word.is_empty())
            .collect();
        (0..words.len())
            .filter(|&start| {
                words[start]
                    .contains(|character: char| character.is_numeric() || "@:".contains(character))
            })
            .any(|start| {
                (start + 1..=words.len().min(start + MAX_IDENTIFIER_WORDS))
                    .any(|end| is_identifier(&words[start..end].join(" ")))
            })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identifiers_are_found_within_text_and_references_are_not() {
        for text in [
            "payee GB82 WEST 1234 5698 7654 32 was cleared",
            "iban:GB82WEST12345698765432",
            "card-4539148803436467",
            "card 4539-1488-0343-6467.",
            "asked by <jane.doe@example.com>, today",
            "call +44 20 7946 0123 first",
            "login from 81.2.69.142.",
            "erasure request for email:jane.doe@example.com",
            "jane@example.com:cleared",
            "ip:81.2.69.142",
            "ip:2a00:1450:4009:81f::200e",
            "ip-2a00:1450:4009:81f::200e",
            "case_77_81.2.69.142",
            "from 81.2.69.142:8443",
            "Card4539148803436467",
            "IBANGB82WEST12345698765432",
            "tel+44 20 7946 0123",
            "login from 2a00:1450:4009:81f::200e",
        ] {
            assert!(contains_identifier(text), "{text}");
        }
        for text in [
            "",
            "case-2291",
            "ticket:4711, see 4.2.1 of 2027-01-09T10:30:05Z",
            "CASE-2027-000123, INC0012345678",
            "GDPR Art. 17 request of 2027-01-09 10:30",
            "import-9f86d081884c7d659a2feaa0c55ad015",
            "0194c3f2-7c00-7eae-add4-d58925354f10",
        ] {
            assert!(!contains_identifier(text), "{text}");
        }
    }
}
