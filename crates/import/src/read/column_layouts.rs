//! Recognizes identifiers by their layout alone, in a column that a screening would ignore.
//!
//! An import needs more evidence, since an ignored column makes it flag nothing wrongly.

use std::sync::LazyLock;

use nilhaven_identifier::{IdentifierType, normalize};
use regex::Regex;

use super::{
    Field,
    column_content::{
        ACCOUNT_NAME, ATTRIBUTE_NAME, COUNTERPARTY_NAME, contains_iban, is_date, is_key_name,
        is_tax_number_name, is_value_or_list,
    },
    column_samples::ColumnSample,
    device_format::compile_pattern,
};

/// Fewer numbers can all have a card's check digit by chance.
const MIN_UNGROUPED_CARDS: usize = 3;

/// How each type is written. A value must also be valid as that type.
static LAYOUTS: LazyLock<[(IdentifierType, Regex); 9]> = LazyLock::new(|| {
    use IdentifierType::*;
    [
        (UkAccount, r"^([0-9]{2}[- ]?){2}[0-9]{2}[ /:,-]+[0-9]{8}$"),
        (UsAccount, r"^[0-9]{9}[ /:,]+[0-9]{4,}$"),
        (InAccount, r"^[A-Za-z]{4}0\w{6}\W*[0-9]+$"),
        (AuAccount, r"^[0-9]{3}-[0-9]{3}[ /:,]+[0-9]{5,}$"),
        (BrAccount, r"^[0-9]{3,8}[ /]+[0-9]{4}(-\w)?[ /]+[0-9]+-\w$"),
        (Card, r"^[0-9]{4}([ -][0-9]{3,6}){2,4}$"),
        (
            Phone,
            r"^[0(][0-9]*([ ()./-]+[0-9]+)+$|^(1[ .-])?[0-9]{3}[ .-][0-9]{3}[ .-][0-9]{4}$|^[0-9]{2,5}( [0-9]{2,5})+$",
        ),
        (Device, r"^([[:xdigit:]]{2}[:-]){5}[[:xdigit:]]{2}$"),
        (
            Upi,
            r"(?i)@(ok\w+|\w*bank|pt\w+|paytm|upi|[yi]bl|a[xp]l|sbi|icici|kotak|axisb)$",
        ),
    ]
    .map(|(identifier_type, pattern)| (identifier_type, compile_pattern(pattern)))
});
static CONTACT_NAME: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"(?i)[ck]onta[ck]?t"));
/// Free text, which can mention anybody.
static NOTE_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?i)note|comment|remark|memo|message"));

/// Returns the field of the identifiers in the column `name`, whose values are in `sample`.
pub(super) fn detect_field_by_layout(
    name: &str,
    sample: &ColumnSample,
    country: Option<&str>,
) -> Option<Field> {
    use IdentifierType::{Card, Email, Iban, Phone, UkAccount, UsAccount};
    let is_valid = |identifier_type, text: &str| normalize(identifier_type, text, country).is_ok();
    let has_valid = |identifier_type| sample.has_many(|text| is_valid(identifier_type, text));
    let is_attribute = ATTRIBUTE_NAME.is_match(name) || is_key_name(name);
    let find_by_name = || match Field::from_name(name) {
        Some(Field::Identifier(own_type)) => has_valid(own_type).then_some(own_type),
        _ if is_attribute => None,
        _ if CONTACT_NAME.is_match(name) && has_valid(Phone) => Some(Phone),
        _ if ACCOUNT_NAME.is_match(name) || COUNTERPARTY_NAME.is_match(name) => {
            [UkAccount, UsAccount]
                .into_iter()
                .find(|own_type| has_valid(*own_type))
        }
        _ => None,
    };
    let find_by_layout = || {
        let layout = LAYOUTS.iter().find(|(own_type, layout)| {
            let is_value =
                |text: &str| layout.is_match(text) && !is_date(text) && is_valid(*own_type, text);
            // Amounts and references have groups of digits too.
            !(*own_type == Phone && (is_attribute || is_tax_number_name(name)))
                && sample.has_many(|text| is_value_or_list(text, is_value))
        });
        layout.map(|(own_type, _)| *own_type)
    };
    let find_by_checksum = || {
        let list_values = || sample.list_distinct_values();
        let card_count = list_values().filter(|text| is_valid(Card, text)).count();
        (card_count >= MIN_UNGROUPED_CARDS && 3 * card_count > 2 * list_values().count())
            .then_some(Card)
    };
    let find_in_text = || {
        let contains_email = |text: &str| {
            (text.split([' ', '<', '>', '(', ')', ',', ';'])).any(|word| is_valid(Email, word))
        };
        match NOTE_NAME.is_match(name) {
            true => None,
            false if sample.has_many(contains_iban) => Some(Iban),
            false => (sample.has_email || sample.has_many(contains_email)).then_some(Email),
        }
    };
    (find_by_layout()
        .or_else(find_by_name)
        .or_else(find_by_checksum))
    .or_else(find_in_text)
    .map(Field::Identifier)
}
