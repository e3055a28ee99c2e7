//! Stops an import if an identifier column has only its name to recommend it over another column.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::LazyLock,
};

use nilhaven_identifier::{IdentifierType, is_missing_value, normalize};
use regex::Regex;

use super::{
    ColumnMapping, Field, ReadOptions,
    columns::{is_same_name, resolve_column},
    device_descriptions::is_device_description,
    device_format::{DATE, DeviceFormat, compile_pattern, is_text},
};

/// The number of values by which a column is classified.
const SAMPLE_VALUES: usize = 100;
/// Bounds the memory for a JSON file whose keys are data.
const MAX_COLUMNS: usize = 1000;
const REMAPPING_ADVICE: &str = "the file has no report_id, so other columns give new reports: if an earlier release imported it, choose the same columns, or else the rows that it saved are rejected";

static ACCOUNT_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)acco?u?n?t|a/c|[ib]ban|kont[oa]|compte|cuenta|cont[oa]\b|rekening|rachun|účet|számla|hesa[pb]|сч[её]т|账号|口座",
    )
});
static COUNTERPARTY_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)payee|b[eé]n[eé]fi|co(unter|ntr[aeo]).?part|recipient|creditor|destina|empf(ä|ae)nger|[gt]egen|mot(part|ta)|odbiorc|получател",
    )
});
static BANK_CODE_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?i)sort.?code|routing|ifsc|bsb"));
static PHONE_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?i)phone|mobil|msisdn|caller|\bt[eé]l"));
static DEVICE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)device|finger|imei|udid|idf[av]|android|handset|hardware|visitor|ger(ä|ae)t|appareil|empreinte|dispositivo|huella|apparaat",
    )
});
/// The end of a name such as `device_model`, whose column describes an identifier and is not one.
static ATTRIBUTE_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?ix)(modell?|type?|name|version|build|agent|(\b|_|device)os|browser|screen|resolution|locale|score
            |date|datum|dob|time(stamp|zone)?|period|opened|closed|seen|_at|(\b|_)ts
            |balance|saldo|amount|currency|country|status|bic|(\b|_)(case|ref)|referen[cz]e?)$",
    )
});

/// A party that nobody reports.
static UNREPORTED_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?ix)^(victim(.?s)?|assigned.?to|case.?owner|sachbearbeiter(in)?
            |((fraud|case).?)?(analyst|investigator|reviewer|assignee|reporter|handler)
            |(last.?)?(reported|created|updated|modified|closed|confirmed|reviewed|approved).?by)
            (.?(iban|account|sort.?code|routing|card|phone|mobile|e.?mail|device|ip|address|number|no|id))*$",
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

    /// Adds the samples of later rows.
    pub fn add_samples(&mut self, later: &Self) {
        for (name, values) in &later.0 {
            if self.0.contains_key(name) || self.0.len() < MAX_COLUMNS {
                let samples = self.0.entry(name.clone()).or_default();
                samples.extend(values.iter().take(SAMPLE_VALUES - samples.len()).cloned());
            }
        }
    }

    /// Checks the columns that `--column` does not name.
    pub fn check_choices(&self, options: &ReadOptions) -> Result<(), String> {
        let is_report_id =
            |name: &String| resolve_column(name, &options.columns) == Some(Field::ReportId);
        self.check_columns(options)
            .map_err(|cause| match self.0.keys().any(is_report_id) {
                true => cause,
                false => format!("{cause}; {REMAPPING_ADVICE}"),
            })
    }

    /// Like [`Self::check_choices`], without the advice on report IDs.
    pub fn check_columns(&self, options: &ReadOptions) -> Result<(), String> {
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
        let has_other_identifiers = (self.0.keys())
            .filter_map(|name| resolve_column(name, mappings))
            .any(|field| field.has_identifier() && !is_formerly_ignored(field));
        for (name, field, values) in list_columns() {
            let Some(field) = field else { continue };
            // Reading it unasked could flag a victim in a file that was imported without it before.
            if is_formerly_ignored(field) && has_other_identifiers {
                return Err(format!(
                    "beside other identifiers, the column {name:?} is read only on request; pass --column {field}={name:?} to report it, or --column ignore={name:?}"
                ));
            }
            let is_device = field == Field::Identifier(IdentifierType::Device);
            let has_descriptions =
                is_device && options.device_pattern.is_none() && has_device_descriptions(values);
            let has_user_agents = is_device
                && values
                    .iter()
                    .any(|value| value.contains('/') && value.contains(' '));
            let has_several_values = values.iter().any(|value| *value != values[0]);
            // A statement repeats its own account in every row.
            let may_be_holder = is_account(field) && values.len() > 1 && !has_several_values;
            check_mapped_accounts(name, field, may_be_holder, mappings)?;
            let is_candidate = |other_name: &str, text: &str| {
                may_be_value_of(field, other_name, text, country)
                    || (has_descriptions || has_user_agents) && is_long_device_id(text)
                    || may_be_holder
                        && !ATTRIBUTE_NAME.is_match(other_name)
                        && !is_key_name(other_name)
                        && (contains_iban(text) || may_be_account_number(text))
            };
            let candidates = list_columns().filter(|(other_name, other_field, other_values)| {
                let matches = (other_values.iter()).filter(|text| is_candidate(other_name, text));
                // One value alone does not show that: many victims can pay one mule.
                let is_holder = has_several_values
                    && HOLDER_NAME.is_match(other_name)
                    && other_values.iter().all(|value| *value == other_values[0]);
                other_field.is_none()
                    && !is_holder
                    && !UNREPORTED_NAME.is_match(other_name)
                    && (3 * matches.count() > other_values.len()
                        || is_account(field) && has_counterparty_accounts(other_name, other_values))
                    && !has_same_identifiers(field, values, other_values, country)
            });
            let names = Vec::from_iter(candidates.map(|(name, ..)| format!("{name:?}")));
            if let Some(first) = names.first() {
                return Err(format!(
                    "several columns may have the {field} to report: {name:?}, {}; pass --column {field}=NAME for each one to report, such as --column {field}={first}, or --column ignore=NAME",
                    names.join(", ")
                ));
            }
            // Beside `device_id`, `device` is usually a model or a channel.
            let describes_other_column = is_device
                && options.device_pattern.is_none()
                && is_same_name(name, "device")
                && !values.iter().all(|value| is_long_device_id(value))
                && list_columns().any(|(other_name, ..)| is_same_name(other_name, "device_id"));
            if has_descriptions && has_shared_words(values) || describes_other_column {
                return Err(format!(
                    "the column {name:?} has words or model names, which many devices share; pass --column ignore={name:?}, or --device-pattern if they are IDs"
                ));
            }
        }
        Ok(())
    }
}

fn is_account(field: Field) -> bool {
    use IdentifierType::{AuAccount, BrAccount, Iban, InAccount, UkAccount, UsAccount};
    matches!(
        field,
        Field::Identifier(Iban | UkAccount | UsAccount | InAccount | BrAccount | AuAccount)
            | Field::AccountNumber
    )
}

/// Returns whether releases before 0.6.0 ignored a column with the name of `field`.
fn is_formerly_ignored(field: Field) -> bool {
    matches!(field, Field::Identifier(identifier_type) if identifier_type > IdentifierType::Ip)
}

/// `--column iban=Payee` replaces the column `IBAN`, but not the holder's `Account Number`.
fn check_mapped_accounts(
    name: &str,
    field: Field,
    may_be_holder: bool,
    mappings: &[ColumnMapping],
) -> Result<(), String> {
    let counterparty = mappings.iter().find(|mapping| {
        is_account(field)
            && mapping.field.is_some_and(is_account)
            && (may_be_holder || COUNTERPARTY_NAME.is_match(&mapping.column))
    });
    counterparty.map_or(Ok(()), |ColumnMapping { column, .. }| {
        Err(format!(
            "beside {column:?}, the column {name:?} may have the holder's account; pass --column ignore={name:?}, or --column {field}={name:?} to report it too"
        ))
    })
}

/// Recognizes a column of accounts in which most values are missing, masked or merchants' names.
fn has_counterparty_accounts(name: &str, values: &[String]) -> bool {
    let is_counterparty = COUNTERPARTY_NAME.is_match(name);
    is_counterparty && ACCOUNT_NAME.is_match(name) && !ATTRIBUTE_NAME.is_match(name)
        || (values.iter()).any(|text| is_iban(text) || is_counterparty && contains_iban(text))
}

fn is_iban(text: &str) -> bool {
    normalize(IdentifierType::Iban, text, None).is_ok()
}

fn contains_iban(text: &str) -> bool {
    text.split(|c: char| !c.is_alphanumeric()).any(is_iban)
}

/// Recognizes national formats, such as `19-2000145399/0800` and `1234.56.78903`.
fn may_be_account_number(text: &str) -> bool {
    static NUMBER: LazyLock<Regex> =
        LazyLock::new(|| compile_pattern(r"^'?([0-9][-/. ]?){5,}[0-9]{3}$"));
    NUMBER.is_match(text) && !DATE.is_match(text)
}

fn is_key_name(name: &str) -> bool {
    let name = name.to_lowercase();
    name.ends_with("id") && !name.ends_with("paid")
}

/// Returns whether `other_values` only respell `values`, so that the choice changes nothing.
fn has_same_identifiers(
    field: Field,
    values: &[String],
    other_values: &[String],
    country: Option<&str>,
) -> bool {
    let Field::Identifier(identifier_type) = field else {
        return false;
    };
    let is_same = |(text, other): (&String, &String)| {
        normalize(identifier_type, text, country).is_ok_and(|identifier| {
            // An IBAN contains the national account number.
            identifier_type == IdentifierType::Iban && identifier.value().contains(other)
                || normalize(identifier_type, other, country) == Ok(identifier)
        })
    };
    values.len() == other_values.len() && values.iter().zip(other_values).all(is_same)
}

/// Tells kinds of devices, which are known or recur, from the names of single devices.
fn has_shared_words(values: &[String]) -> bool {
    let distinct_count = BTreeSet::from_iter(values).len();
    values.len() >= 2 * distinct_count.max(2)
        || values.iter().any(|value| is_device_description(value))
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
    use IdentifierType::{Card, Device, Phone, Pix, UkAccount, UsAccount};
    let is_valid = |identifier_type| normalize(identifier_type, text, country).is_ok();
    let has_name = |pattern: &Regex| pattern.is_match(name) && !ATTRIBUTE_NAME.is_match(name);
    let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
    let is_number = digit_count >= 6
        && (text.bytes()).all(|byte| byte.is_ascii_digit() || b" -/+()'".contains(&byte))
        && !DATE.is_match(text);
    let has_separator = digit_count < text.len();
    match field {
        _ if is_account(field) => {
            is_iban(text)
                || matches!(field, Field::Identifier(own_type) if is_formerly_ignored(field) && is_valid(own_type))
                || is_number
                    && has_separator
                    && !ATTRIBUTE_NAME.is_match(name)
                    && (is_valid(UkAccount) || is_valid(UsAccount))
                || (is_number || may_be_account_number(text))
                    && (has_name(&ACCOUNT_NAME) || has_name(&COUNTERPARTY_NAME))
                    && !has_name(&PHONE_NAME)
                    && !is_key_name(name)
        }
        _ if field.is_bank_code() => digit_count > 0 && has_name(&BANK_CODE_NAME),
        // An IMEI has 15 digits and a Luhn checksum too.
        Field::Identifier(Card) => {
            is_valid(Card)
                && (digit_count != 15 || text.starts_with("34") || text.starts_with("37"))
        }
        // Many customer numbers are valid as national phone numbers.
        Field::Identifier(Phone) => {
            is_number
                && (has_name(&PHONE_NAME)
                    || (has_separator || text.starts_with('0'))
                        && !ATTRIBUTE_NAME.is_match(name)
                        && is_valid(Phone))
        }
        // Any email address, tax ID or UUID is valid as a key.
        Field::Identifier(Pix) => name.to_lowercase().contains("pix") && is_valid(Pix),
        Field::Identifier(Device) => has_name(&DEVICE_NAME) && is_long_device_id(text),
        Field::Identifier(identifier_type) => {
            let is_version = identifier_type == IdentifierType::Ip && ATTRIBUTE_NAME.is_match(name);
            let is_element = |element| normalize(identifier_type, element, country).is_ok();
            !is_version && (is_valid(identifier_type) || text.split([',', ';']).all(is_element))
        }
        _ => false,
    }
}

fn is_long_device_id(text: &str) -> bool {
    const MIN_BYTES: usize = 8;
    text.len() >= MIN_BYTES
        && !text.contains([' ', '@'])
        && !is_text(text)
        && !is_device_description(text)
        && text.parse::<IpAddr>().is_err()
        && normalize(IdentifierType::Device, text, None).is_ok()
}
