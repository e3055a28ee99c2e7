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
/// As in `source:ip:VALUE`.
const MAX_LABEL_COUNT: usize = 3;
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
        prefix
            .eq_ignore_ascii_case(name)
            .then(|| rest.trim_start_matches('.'))
    };
    (text.split_once(':').map(|(_, rest)| rest)).or_else(|| TYPE_LABELS.iter().find_map(strip_name))
}

/// Returns whether `text` has groups of 4, 2 and 2 characters in a row. No card number is written so.
fn contains_date(text: &str) -> bool {
    let lengths = Vec::from_iter(text.split([' ', '-']).map(str::len));
    lengths.windows(3).any(|window| window == [4, 2, 2])
}

/// Returns whether `text` has an IPv4 address. After a word that names no type, as in `section-3.2.1.4`, it is a reference.
fn contains_ipv4_address(text: &str) -> bool {
    let is_reference = |prefix: &str| {
        prefix.ends_with(char::is_alphabetic)
            && !TYPE_LABELS
                .iter()
                .any(|label| label.eq_ignore_ascii_case(prefix))
    };
    let is_address = |part: &str| {
        (Rules::Current.normalize(IdentifierType::Ip, part.trim_end_matches('.'), None)).is_ok()
    };
    let mut words =
        text.split(|character: char| !character.is_alphanumeric() && !".-_".contains(character));
    text.contains('.')
        && words.any(|word| {
            let parts = word.split(['-', '_']);
            let prefixes = std::iter::once("").chain(parts.clone());
            (prefixes.zip(parts)).any(|(prefix, part)| !is_reference(prefix) && is_address(part))
        })
}

/// Returns whether consecutive words of `text` are a valid identifier of a recognizable type.
pub(super) fn contains_identifier(text: &str) -> bool {
    let is_valid = |candidate: &str| {
        (RECOGNIZABLE_TYPES.iter()).any(|&kind| {
            Rules::Current.normalize(kind, candidate, None).is_ok()
                && !(kind == IdentifierType::Card && contains_date(candidate))
        })
    };
    let is_identifier = |candidate: &str| {
        let suffixes = std::iter::successors(Some(candidate), |text| strip_label(text));
        suffixes.take(MAX_LABEL_COUNT + 1).any(is_valid)
    };
    // The first split leaves addresses whole, and the second separates a number from a prefix such as `card-`.
    // The others do that for an email address, and for an IPv6 address.
    let splits = [
        ("@.:+-_", true),
        ("+", true),
        ("@.+-_", text.contains('@')),
        ("@.", text.contains('@')),
        (":", text.contains(':')),
    ];
    contains_ipv4_address(text)
        || (splits.into_iter().filter(|(_, is_needed)| *is_needed)).any(|(inner_punctuation, _)| {
            let words: Vec<_> = text
                .split(|character: char| {
                    !character.is_alphanumeric() && !inner_punctuation.contains(character)
                })
                .map(|word| word.trim_end_matches(['.', ':']))
                .filter(|word| !word.is_empty())
                .collect();
            (0..words.len())
                .filter(|&start| {
                    words[start].contains(|character: char| {
                        character.is_numeric() || "@:".contains(character)
                    })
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
            "case-1:email:jane@my-bank.org",
            "email:jane@my-bank.org:cleared",
            "src:ip:2a00:1450:4009:81f::200e",
            "ip-81.2.69.142",
            "ip.81.2.69.142",
            "2027-06-08 4539 1488 0343 6467",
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
            "per AML policy section-3.2.1.4",
            "case FRD-27.11.13.54, sent by agent_2.14.1.7",
            "nightly run 2027-06-08 21:14:00",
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
