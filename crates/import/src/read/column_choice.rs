//! Stops an import if an identifier column has only its name to recommend it over another column.

use std::{collections::BTreeMap, sync::LazyLock};

use nilhaven_identifier::{IdentifierType, is_missing_value, normalize};
use regex::Regex;

use super::{
    Field, ReadOptions,
    columns::{is_same_name, resolve_column},
    device_descriptions::is_device_description,
    device_format::{DATE, DeviceFormat, compile_pattern, is_text},
};

/// The number of values by which a column is classified.
const SAMPLE_VALUES: usize = 100;
/// Bounds the memory for a JSON file whose keys are data.
const MAX_COLUMNS: usize = 1000;

static ACCOUNT_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)acco?u?n?t|a/c|[ib]ban|kont[oa]|compte|cuenta|cont[oa]\b|rekening|rachun|payee|benefi|counterpart|recipient|creditor",
    )
});
static BANK_CODE_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?i)sort.?code|routing"));
static PHONE_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?i)phone|mobil|msisdn|\bt[eé]l"));
static DEVICE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)device|finger|imei|udid|idf[av]|android|handset|hardware|visitor|ger(ä|ae)t|appareil|empreinte|dispositivo|huella|apparaat",
    )
});
/// The end of a name such as `device_model`, whose column describes an identifier and is not one.
static ATTRIBUTE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)(modell?|type?|name|version|build|agent|os|date|opened|seen|_at|balance)$",
    )
});

/// A party that nobody reports.
static UNREPORTED_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)^(victim|analyst|investigator|reviewer|assignee|(reported|created|updated|closed).?by|assigned.?to)",
    )
});
/// What a statement calls its own account.
static HOLDER_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)^((my|own|our|holder|statement).?(account|iban)|account|(auftrags)?konto|compte|cuenta|conto|rekening)(.?(number|no\.?|nummer|iban))?$",
    )
});

/// The first values of each column or JSON key, by its name.
#[derive(Default)]
pub(super) struct ColumnSamples(BTreeMap<String, Vec<String>>);

impl ColumnSamples {
    /// Returns whether the column `name` needs more values.
    pub fn add_value(&mut self, name: &str, text: &str) -> bool {
        if !self.0.contains_key(name) && self.0.len() < MAX_COLUMNS {
            self.0.insert(name.to_owned(), Vec::new());
        }
        let values = self.0.get_mut(name);
        let Some(values) = values.filter(|values| values.len() < SAMPLE_VALUES) else {
            return false;
        };
        if text.len() <= nilhaven_identifier::MAX_VALUE_BYTES && !is_missing_value(text.trim()) {
            values.push(text.trim().to_owned());
        }
        true
    }

    /// Checks the columns that `--column` does not name.
    pub fn check_choices(&self, options: &ReadOptions) -> Result<(), String> {
        let mappings = &options.columns;
        let list_columns = || {
            (self.0.iter())
                .filter(|(name, _)| {
                    !mappings
                        .iter()
                        .any(|entry| is_same_name(&entry.column, name))
                })
                .map(|(name, values)| (name.trim(), resolve_column(name, mappings), values))
        };
        let country = (self.0.iter())
            .find(|(name, _)| resolve_column(name, mappings) == Some(Field::Country))
            .and_then(|(_, values)| values.first())
            .or(options.country.as_ref())
            .map(String::as_str);
        for (name, field, values) in list_columns() {
            let Some(field) = field else { continue };
            let is_device = field == Field::Identifier(IdentifierType::Device);
            let has_descriptions =
                is_device && options.device_pattern.is_none() && has_device_descriptions(values);
            let has_user_agents = is_device
                && values
                    .iter()
                    .any(|value| value.contains('/') && value.contains(' '));
            let is_candidate = |other_name: &str, text: &str| {
                may_be_value_of(field, other_name, text, country)
                    || (has_descriptions || has_user_agents) && is_long_device_id(text)
            };
            let has_several_values = values.iter().any(|value| *value != values[0]);
            let candidates = list_columns().filter(|(other_name, other_field, values)| {
                let matches = values.iter().filter(|text| is_candidate(other_name, text));
                // One value alone does not show that: many victims can pay one mule.
                let is_holder = has_several_values
                    && HOLDER_NAME.is_match(other_name)
                    && values.iter().all(|value| *value == values[0]);
                other_field.is_none()
                    && !is_holder
                    && !UNREPORTED_NAME.is_match(other_name)
                    && 3 * matches.count() > values.len()
            });
            let names = Vec::from_iter(candidates.map(|(name, ..)| format!("{name:?}")));
            if let Some(first) = names.first() {
                return Err(format!(
                    "several columns may have the {field} to report: {name:?}, {}; pass --column {field}=NAME for each one to report, such as --column {field}={first}",
                    names.join(", ")
                ));
            }
            if has_descriptions {
                return Err(format!(
                    "the column {name:?} has words or model names, which many devices share; pass --column ignore={name:?}, or --device-pattern if they are IDs"
                ));
            }
        }
        Ok(())
    }
}

/// Returns whether most of `values` are like `Firefox` or `SM-G991B`.
fn has_device_descriptions(values: &[String]) -> bool {
    let format = DeviceFormat::infer(values.iter().map(String::as_str));
    let is_description = |value: &&String| {
        is_device_description(value)
            || value.contains(char::is_alphabetic)
                && !format.is_id(value)
                && normalize(IdentifierType::Device, value, None).is_ok()
    };
    2 * values.iter().filter(is_description).count() > values.len()
}

/// Returns whether `text`, in the column `name`, is the kind of value that `field` has. Content
/// decides wherever the type has a checksum or a syntax, so the name may be in any language.
fn may_be_value_of(field: Field, name: &str, text: &str, country: Option<&str>) -> bool {
    use IdentifierType::{Card, Device, Iban, Phone, UkAccount, UsAccount};
    let is_valid = |identifier_type| normalize(identifier_type, text, country).is_ok();
    let has_name = |pattern: &Regex| pattern.is_match(name) && !ATTRIBUTE_NAME.is_match(name);
    let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
    let is_number = digit_count >= 6
        && (text.bytes()).all(|byte| byte.is_ascii_digit() || b" -/+()'".contains(&byte))
        && !DATE.is_match(text);
    let has_separator = digit_count < text.len();
    match field {
        Field::Identifier(Iban | UkAccount | UsAccount) | Field::AccountNumber => {
            let is_internal_key = name.to_lowercase().ends_with("id");
            is_valid(Iban)
                || is_number && has_separator && (is_valid(UkAccount) || is_valid(UsAccount))
                || is_number
                    && has_name(&ACCOUNT_NAME)
                    && !has_name(&PHONE_NAME)
                    && !is_internal_key
        }
        Field::SortCode | Field::RoutingNumber => digit_count > 0 && has_name(&BANK_CODE_NAME),
        // An IMEI has 15 digits and a Luhn checksum too.
        Field::Identifier(Card) => {
            is_valid(Card)
                && (digit_count != 15 || text.starts_with("34") || text.starts_with("37"))
        }
        // Many customer numbers are valid as national phone numbers.
        Field::Identifier(Phone) => {
            is_number
                && (has_name(&PHONE_NAME)
                    || (has_separator || text.starts_with('0')) && is_valid(Phone))
        }
        Field::Identifier(Device) => has_name(&DEVICE_NAME) && is_long_device_id(text),
        Field::Identifier(identifier_type) => {
            is_valid(identifier_type) && !name.to_lowercase().ends_with("version")
        }
        _ => false,
    }
}

fn is_long_device_id(text: &str) -> bool {
    const MIN_BYTES: usize = 8;
    text.len() >= MIN_BYTES
        && !text.contains([' ', '@'])
        && !is_text(text)
        && normalize(IdentifierType::Device, text, None).is_ok()
}
