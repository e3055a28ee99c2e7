//! The names of the columns that cannot change what a row means, and so need no mapping.
//!
//! The list has no status, flag or code. A name is matched whole, so `status.name` is not on it.

use std::{net::IpAddr, sync::LazyLock};

use nilhaven_identifier::{IdentifierType, normalize};
use regex::Regex;

use super::{device_format::compile_pattern, survey::Purpose};

/// What a harmless column may have. Any other value may be an identifier.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Content {
    /// Anything, since it is known not to be a suspect's identifier.
    Any,
    /// Words, and no long number or address.
    Name,
    /// Free text or a number, which is not an identifier as a whole and has no IBAN.
    Text,
    /// Like `Text`. An import without a `report_id` may need it as that.
    Reference,
    /// A short number.
    RowNumber,
    /// No value.
    Nothing,
}

const PARTY: &str = "customer|client|payee|beneficiary|recipient|counterparty|merchant|supplier|vendor|company|business|contact|holder|accountholder|cardholder|owner|suspect|cliente|kunde";
const STAFF: &str = "(fraud|case)?(analyst|investigator|reviewer|assignee|handler)|caseowner|assignedto|sachbearbeiter|(last)?(reported|created|updated|modified|confirmed|reviewed|approved)by";

/// Each pattern matches a name in lower case and without separators.
static NAMES: LazyLock<[(Option<Purpose>, Content, Regex); 10]> = LazyLock::new(|| {
    [
        (None, Content::RowNumber, "|index|unnamed0|(row|line)(number|no)?|count|hits".to_owned()),
        (None, Content::Any, format!("({STAFF})(name|email)?")),
        (None, Content::Text, "(case|analyst|internal)?(notes?|comments?|remarks?|description|memo)[0-9]*|bemerkung|kommentar|notiz|commentaire|observa[cç][aã]o|comentario|balance".to_owned()),
        (None, Content::Text, "(customer|client|cliente|kunde)(id|number|no|ref|reference)?|kundennummer".to_owned()),
        (None, Content::Name, format!("({PARTY}|victim|account|bank|product|item|lineitem)?(first|middle|last|full|given|family|sur|display|legal)?name|{PARTY}|nome|nom|pr[eé]nom|nombre|naam|vorname|nachname|paymentmethod|street|city|town|(street|postal|home|billing|shipping)address|addressline[0-9]|address[0-9]")),
        (Some(Purpose::Import), Content::Any, "victims?(iban|account|sortcode|card|phone|mobile|email|device|ip)(address|number|no|id)?".to_owned()),
        (None, Content::Any, "(created|updated|modified)(at|on|date)|(first|last)seen|dateofbirth|birthdate|dob".to_owned()),
        (None, Content::Reference, "(case|event|order|ticket|alert)(id|number|no|ref|reference)".to_owned()),
        // An import may need one of these as the report's ID or time.
        (Some(Purpose::Screening), Content::Text, "(payee|supplier|vendor)?(id|ref|reference)|case|date|opened".to_owned()),
        (Some(Purpose::Screening), Content::Text, "(input)?(line|verdict|flaggedby|scoresum|flaggedtypes|caveats|previousverdict|previousflaggedby)".to_owned()),
    ]
    .map(|(purpose, content, pattern)| (purpose, content, compile_pattern(&format!("^({pattern})$"))))
});

/// Returns what the column `name` may have if it is harmless.
pub(super) fn classify_name(name: &str, purpose: Purpose) -> Option<Content> {
    let folded = fold_name(name);
    // A question, such as `Customer?`, names a flag.
    let is_flag = name.contains('?') || folded.is_empty() && !matches!(name.trim(), "" | "#");
    let entry = (NAMES.iter()).find(|(own_purpose, _, pattern)| {
        own_purpose.is_none_or(|own| own == purpose) && pattern.is_match(&folded)
    });
    entry.filter(|_| !is_flag).map(|(_, content, _)| *content)
}

/// Returns whether a row with `value` in the status column `name` is certainly one to report.
pub(super) fn is_affirmative_status(name: &str, value: &str) -> bool {
    let values: &[&str] = match &*fold_name(name) {
        "status" | "casestatus" | "fraudstatus" => {
            &["confirmed", "confirmedfraud", "fraudconfirmed", "fraud"]
        }
        // What a shop does with a fraudulent order.
        "financialstatus" | "paymentstatus" => &["voided", "chargeback", "chargedback"],
        "toids" => &["1", "true"],
        _ => &[],
    };
    !value.contains('?') && values.contains(&&*fold_name(value))
}

fn fold_name(name: &str) -> String {
    name.to_lowercase()
        .replace(|c: char| !c.is_alphanumeric(), "")
}

impl Content {
    /// Returns whether a harmless column may have the value `text`.
    pub fn allows_value(self, text: &str) -> bool {
        /// The shortest account numbers have this many digits.
        const MIN_ACCOUNT_DIGITS: usize = 6;
        const MAX_ROW_NUMBER_DIGITS: usize = 8;
        let count_digits = || text.bytes().filter(u8::is_ascii_digit).count();
        match self {
            Self::Any => true,
            Self::Nothing => false,
            Self::RowNumber => {
                text.len() <= MAX_ROW_NUMBER_DIGITS
                    && text.trim_end_matches('.').parse::<u32>().is_ok()
            }
            Self::Name => {
                count_digits() < MIN_ACCOUNT_DIGITS && !has_address(text) && !is_flag(text)
            }
            Self::Text | Self::Reference => !is_identifier(text, count_digits()) && !is_flag(text),
        }
    }
}

/// Finds a yes, a no, or a verdict on the row, which shows that the column is used as a status.
fn is_flag(text: &str) -> bool {
    static FLAG: LazyLock<Regex> = LazyLock::new(|| {
        compile_pattern(
            r"(?i)^(true|false|yes|no|y|n|victim|cleared|legitimate)$|false.?positive|not.?fraud",
        )
    });
    FLAG.is_match(text)
}

/// Finds an email or UPI address, but not `Bar @ Home`.
fn has_address(text: &str) -> bool {
    text.contains('@') && (text.split_whitespace()).any(|word| word.trim_matches('@').contains('@'))
}

/// Returns whether `text` has an IBAN, or is an address or a number as long as a phone number.
fn is_identifier(text: &str, digit_count: usize) -> bool {
    const MIN_PHONE_DIGITS: usize = 10;
    const MIN_IBAN_BYTES: usize = 15;
    static DATE_OR_AMOUNT: LazyLock<Regex> = LazyLock::new(|| {
        compile_pattern(
            r"^(([0-9]{4}|[0-9]{1,2})[-/.][0-9]{1,2}[-/.][0-9]{1,4} [0-9]{1,2}[:.].*|[-+]?[0-9]+\.[0-9]{2})$",
        )
    });
    let is_iban = |word: &str| {
        word.len() >= MIN_IBAN_BYTES
            && matches!(
                word.as_bytes(),
                [b'A'..=b'z', b'A'..=b'z', b'0'..=b'9', b'0'..=b'9', ..]
            )
            && normalize(IdentifierType::Iban, word, None).is_ok()
    };
    let is_number = || {
        text.bytes()
            .all(|byte| byte.is_ascii_digit() || b" +-./()".contains(&byte))
    };
    has_address(text) && !text.contains(' ')
        || text.parse::<IpAddr>().is_ok()
        || digit_count >= MIN_PHONE_DIGITS
            && (is_number() && !DATE_OR_AMOUNT.is_match(text)
                || is_iban(text)
                || text.split(|c: char| !c.is_alphanumeric()).any(is_iban))
}
