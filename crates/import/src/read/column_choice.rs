//! Stops a command if an identifier column has only its name to recommend it over another column, or if an
//! ignored column has identifiers that the result depends on.

use std::{collections::BTreeSet, sync::LazyLock};

use nilhaven_identifier::{IdentifierType, is_device_description, normalize};
use regex::Regex;

use super::{
    ColumnMapping, Field, ReadOptions,
    column_content::{
        ACCOUNT_NAME, ATTRIBUTE_NAME, BANK_CODE_NAME, COUNTERPARTY_NAME, SUSPECT_NAME,
        contains_iban, detect_field, is_account, is_formerly_ignored, is_key_name,
        is_long_device_id, is_tax_id, may_be_account_number, may_be_value_of,
    },
    column_layouts::detect_field_by_layout,
    column_samples::{ColumnSample, ColumnSamples},
    columns::is_same_name,
    device_format::{DeviceFormat, compile_pattern},
    json_rows::ELEMENT_PREFIX,
};

const REMAPPING_ADVICE: &str = "the file has no report_id, so other columns give new reports: if an earlier release imported it, choose the same columns, or else the rows that it saved are rejected";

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

/// An attribute of a party's bank, such as `beneficiary_bank_lei`.
static INSTITUTION_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"(?i)(bank|agent|psp|institution).?(lei|cnpj|e.?mail|phone|contact)")
});
/// Another spelling of a name for which [`is_formerly_ignored`] holds, such as `CPF/CNPJ`.
static REGIONAL_NAME: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"(?i)^((chave|n[rº°]|num(ero)?)[\W_]*)?(cpf|cnpj|pix|upi|vpa|lei)([\W_]|cpf|cnpj|vpa|ou|or|code|id|key|number)*$",
    )
});

/// What the identifiers are read for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Purpose {
    /// Only a suspect's identifiers may be read.
    Import,
    /// Every identifier must be read, since the ignored one may be flagged.
    Screening,
}

impl ColumnSamples {
    /// Checks the columns that `--column` does not name.
    pub fn check_columns(&self, options: &ReadOptions, purpose: Purpose) -> Result<(), String> {
        let country = (self.find_field(Field::Country))
            .and_then(|sample| sample.first_values.first())
            .or(options.country.as_ref())
            .map(String::as_str);
        let check = ColumnCheck {
            samples: self,
            options,
            purpose,
            country,
        };
        let has_derived_ids =
            purpose == Purpose::Import && self.find_field(Field::ReportId).is_none();
        (check
            .check_read_columns()
            .and_then(|()| check.check_ignored_columns()))
        .map_err(|cause| match has_derived_ids {
            true => format!("{cause}; {REMAPPING_ADVICE}"),
            false => cause,
        })
    }
}

struct ColumnCheck<'a> {
    samples: &'a ColumnSamples,
    options: &'a ReadOptions,
    purpose: Purpose,
    country: Option<&'a str>,
}

impl ColumnCheck<'_> {
    fn is_mapped(&self, name: &str) -> bool {
        (self.options.columns.iter()).any(|entry| is_same_name(&entry.column, name))
    }

    fn list_unmapped_columns(&self) -> impl Iterator<Item = (&str, &ColumnSample)> {
        (self.samples.iter()).filter(|(name, _)| !self.is_mapped(name))
    }

    fn list_read_columns(&self) -> impl Iterator<Item = (&str, Field, &ColumnSample)> {
        (self.samples.iter())
            .filter_map(|(name, sample)| Some((name, sample.field?, sample)))
            .filter(|(_, field, _)| field.has_identifier())
    }

    /// Returns the columns that are ignored by default, and are not named for a party that nobody reports.
    fn list_ignored_columns(
        &self,
        has_several_values: bool,
    ) -> impl Iterator<Item = (&str, &ColumnSample)> {
        self.list_unmapped_columns().filter(move |(name, sample)| {
            // One value alone does not show that: many victims can pay one mule.
            let is_holder =
                has_several_values && HOLDER_NAME.is_match(name) && sample.is_constant();
            let only_repeats = sample.has_repetitions && sample.first_values.is_empty();
            let element_key = name.strip_prefix(ELEMENT_PREFIX);
            // An element names its own identifier, so its other keys offer an import no choice.
            let is_attribute = self.purpose == Purpose::Import
                && (element_key.is_some() || INSTITUTION_NAME.is_match(name));
            sample.field.is_none()
                && !is_holder
                && !only_repeats
                && !is_attribute
                && !UNREPORTED_NAME.is_match(element_key.unwrap_or(name))
        })
    }

    fn has_values_of(&self, field: Field, name: &str, sample: &ColumnSample) -> bool {
        sample.has_many(|text| may_be_value_of(field, name, text, self.country))
            || is_account(field) && has_counterparty_accounts(name, sample)
    }

    /// Checks each column that is read because of its name.
    fn check_read_columns(&self) -> Result<(), String> {
        let options = self.options;
        let has_other_identifiers =
            (self.list_read_columns()).any(|(_, field, _)| !is_formerly_ignored(field));
        for (name, sample) in self.list_unmapped_columns() {
            let (Some(field), values) = (sample.field, &sample.first_values) else {
                continue;
            };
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
            // A statement repeats its own account in every row.
            let may_be_holder = is_account(field)
                && values.len() > 1
                && values.iter().all(|value| *value == values[0]);
            check_mapped_accounts(name, field, may_be_holder, &options.columns)?;
            let may_replace = |other_name: &str, text: &str| {
                (has_descriptions || has_user_agents) && is_long_device_id(text)
                    || may_be_holder
                        && !ATTRIBUTE_NAME.is_match(other_name)
                        && !is_key_name(other_name)
                        && (contains_iban(text) || may_be_account_number(text))
            };
            let candidates =
                (self.list_ignored_columns(!sample.is_constant())).filter(|(other_name, other)| {
                    self.has_values_of(field, other_name, other)
                        || other.has_many(|text| may_replace(other_name, text))
                });
            let names = Vec::from_iter(candidates.map(|(name, _)| format!("{name:?}")));
            if let Some(first) = names.first() {
                let (verb, own_option) = match self.purpose {
                    Purpose::Import => ("report", String::new()),
                    Purpose::Screening => ("screen", format!(" --column {field}={name:?}")),
                };
                return Err(format!(
                    "several columns may have the {field} to {verb}: {name:?}, {}; pass --column {field}=NAME for each one to {verb}, such as --column {field}={first}{own_option}, or --column ignore=NAME",
                    names.join(", ")
                ));
            }
            // Beside `device_id`, `device` is usually a model or a channel.
            let describes_other_column = is_device
                && options.device_pattern.is_none()
                && is_same_name(name, "device")
                && !values.iter().all(|value| is_long_device_id(value))
                && self
                    .list_unmapped_columns()
                    .any(|(other_name, ..)| is_same_name(other_name, "device_id"));
            if has_descriptions && has_shared_words(values) || describes_other_column {
                return Err(format!(
                    "the column {name:?} has words or model names, which many devices share; pass --column ignore={name:?}, or --device-pattern if they are IDs"
                ));
            }
        }
        Ok(())
    }

    /// Checks the ignored columns that compete with no column of [`Self::check_read_columns`].
    fn check_ignored_columns(&self) -> Result<(), String> {
        let has_several_values =
            (self.list_read_columns()).any(|(.., sample)| !sample.is_constant());
        let competing_fields = self.list_competing_fields();
        for (name, sample) in self.list_ignored_columns(has_several_values) {
            let is_screening = self.purpose == Purpose::Screening;
            // A mapping of its field has replaced it, which is a choice only in an import.
            if !is_screening && !name.contains('.') && Field::from_name(name).is_some() {
                continue;
            }
            if is_screening {
                check_key_names(name)?;
            }
            let competing_field = (competing_fields.iter().copied())
                // `type` and `value` are a choice, except beside the other party of a payment.
                .filter(|field| is_screening || is_account(*field) || is_suspect_name(name))
                .find(|field| self.has_values_of(*field, name, sample));
            let detected_field = self.detect_column_field(name, sample).or_else(|| {
                is_screening.then(|| detect_field_by_layout(name, sample, self.country))?
            });
            let field = match competing_field {
                // A bank's own account number has no bank code.
                Some(field) if is_account(field) && !COUNTERPARTY_NAME.is_match(name) => {
                    detected_field
                }
                Some(field) => detected_field.or(Some(field)),
                None => detected_field.filter(|field| self.is_required(name, *field)),
            };
            if let Some(field) = field {
                return Err(format!(
                    "the column {name:?} has identifiers, but is not read; pass --column {field}={name:?} to read it too, or --column ignore={name:?}"
                ));
            }
        }
        Ok(())
    }

    /// Returns the types of the column `value`, and in a screening those of the mapped columns.
    fn list_competing_fields(&self) -> Vec<Field> {
        let type_samples =
            (self.samples.iter()).filter(|(_, sample)| sample.field == Some(Field::Type));
        let value_fields = Vec::from_iter(
            (type_samples.flat_map(|(_, sample)| sample.list_distinct_values()))
                .filter_map(|text| Field::from_name(text))
                .chain(self.options.identifier_type.map(Field::Identifier))
                .filter(|field| matches!(field, Field::Identifier(_))),
        );
        let mut fields = Vec::new();
        for (name, field, _) in self.list_read_columns() {
            let is_chosen = self.is_mapped(name) && self.purpose == Purpose::Import;
            match field {
                _ if is_chosen => {}
                Field::Value => fields.extend(&value_fields),
                _ if self.is_mapped(name) => fields.push(field),
                _ => {}
            }
        }
        fields
    }

    fn detect_column_field(&self, name: &str, sample: &ColumnSample) -> Option<Field> {
        use IdentifierType::{Cnpj, Cpf, Iban, Pix};
        /// Fewer numbers can have a tax ID's check digits by chance.
        const MIN_UNNAMED_TAX_IDS: usize = 3;
        let detect = |text: &str| detect_field(name, text, self.country);
        let has_bank_codes = (self.samples.iter()).any(|(name, _)| BANK_CODE_NAME.is_match(name));
        let tax_id_count = (sample.list_distinct_values())
            .filter(|text| is_tax_id(text))
            .count();
        if sample.has_many(|text| detect(text).is_some()) {
            let values = (sample.first_values.iter()).chain(sample.list_distinct_values());
            let fields = Vec::from_iter(values.filter_map(|text| detect(text)));
            // Only the type `pix` takes both kinds of tax ID.
            let has_both_tax_ids = [Cpf, Cnpj]
                .iter()
                .all(|tax_type| fields.contains(&Field::Identifier(*tax_type)));
            Some(if has_both_tax_ids {
                Field::Identifier(Pix)
            } else {
                fields[0]
            })
        } else if sample.has_iban {
            Some(Field::Identifier(Iban))
        } else if tax_id_count >= MIN_UNNAMED_TAX_IDS && sample.has_many(is_tax_id) {
            Some(Field::Identifier(Pix))
        } else {
            let is_account_number =
                |text: &str| may_be_value_of(Field::AccountNumber, name, text, None);
            let has_account_numbers =
                has_bank_codes && ACCOUNT_NAME.is_match(name) && sample.has_many(is_account_number);
            has_account_numbers.then_some(Field::AccountNumber)
        }
    }

    /// Returns whether the ignored column `name`, which has the kind of `field`, needs an option.
    fn is_required(&self, name: &str, field: Field) -> bool {
        let is_same_kind = |other| other == field || is_account(other) && is_account(field);
        // Beside a suspect's column, those with plain names may be the victim's.
        let reads_by_name = (self.list_read_columns())
            .all(|(name, field, _)| field != Field::Value && !self.is_mapped(name));
        self.purpose == Purpose::Screening
            || !(self.list_read_columns()).any(|(_, other, _)| is_same_kind(other))
                && (REGIONAL_NAME.is_match(name) || is_suspect_name(name) && reads_by_name)
    }
}

fn is_suspect_name(name: &str) -> bool {
    COUNTERPARTY_NAME.is_match(name) || SUSPECT_NAME.is_match(name)
}

/// Rejects the JSON path `name` if one of its nested keys is an identifier, which no option can read.
fn check_key_names(name: &str) -> Result<(), String> {
    let is_email = |keys| normalize(IdentifierType::Email, keys, None).is_ok();
    match name.split_once('.') {
        Some((root, keys)) if contains_iban(keys) || is_email(keys) => Err(format!(
            "the object {root:?} has identifiers as its keys, which are not read; make them values, or pass --column ignore={root:?}"
        )),
        _ => Ok(()),
    }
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
            && mapping.field.is_some_and(|mapped| {
                may_be_holder && is_account(mapped)
                    || mapped.has_identifier() && COUNTERPARTY_NAME.is_match(&mapping.column)
            })
    });
    counterparty.map_or(Ok(()), |ColumnMapping { column, .. }| {
        Err(format!(
            "beside {column:?}, the column {name:?} may have the holder's account; pass --column ignore={name:?}, or --column {field}={name:?} to report it too"
        ))
    })
}

/// Recognizes a column of accounts in which most values are missing, masked or merchants' names.
fn has_counterparty_accounts(name: &str, sample: &ColumnSample) -> bool {
    let mut values = (sample.first_values.iter()).chain(sample.list_distinct_values());
    let is_counterparty = COUNTERPARTY_NAME.is_match(name);
    is_counterparty && ACCOUNT_NAME.is_match(name) && !ATTRIBUTE_NAME.is_match(name)
        || sample.has_iban
        || is_counterparty && values.any(|text| contains_iban(text))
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
