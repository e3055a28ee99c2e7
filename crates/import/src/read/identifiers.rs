//! Reads the identifiers of a row.

use std::borrow::Cow;

use nilhaven_identifier::{
    IdentifierType, InvalidIdentifier, NormalizedIdentifier, Rules, UnknownIdentifierType,
    is_device_description, is_device_list, is_missing_value, normalize,
};

use super::{
    Field, ReadOptions,
    columns::BANK_CODES,
    convert::{Cell, REBUILD_ADVICE, RowValues},
    device_format::is_serialized_value,
};

/// The number of significant digits that a spreadsheet keeps.
const SPREADSHEET_PRECISION: usize = 15;
const ROUNDING_CAUSE: &str =
    "all digits after the 15th are 0, as when a spreadsheet rounds a number";

#[derive(Default)]
pub(super) struct RowIdentifiers {
    pub valid: Vec<NormalizedIdentifier>,
    /// The valid identifiers with the role `victim`, which are not in `valid`.
    pub victims: Vec<NormalizedIdentifier>,
    /// The cause and the text of each invalid cell.
    pub invalid: Vec<(String, String)>,
    /// How many of `invalid` release 0.4.0 accepted.
    pub formerly_valid_count: usize,
    /// What normalization version 1 read from the cells, if the row's report ID is derived.
    pub version_1: Option<Vec<NormalizedIdentifier>>,
    /// The same for IP addresses in Java's form, which were invalid in release 0.3.0.
    pub java_addresses: Vec<NormalizedIdentifier>,
    /// The same for the cells for which [`is_valid_after_0_6`] is true.
    pub newly_valid: Vec<NormalizedIdentifier>,
    /// Why one of `valid` is invalid unless the report is already saved.
    pub cause_if_new: Option<String>,
}

impl RowValues {
    pub fn collect_identifiers(&self, options: &ReadOptions, identifiers: &mut RowIdentifiers) {
        for cell in &self.cells {
            if let Err(cause) = self.collect_cell(cell, options, identifiers) {
                identifiers.invalid.push((cause, cell.text.clone()));
            }
        }
    }

    /// Returns whether `value` is a phone number whose reading may depend on a country that is not given.
    pub fn lacks_phone_country(&self, options: &ReadOptions) -> bool {
        let parsed = self.parse_value(Field::Type, parse_identifier_type);
        parsed.is_ok_and(|parsed| parsed.or(options.identifier_type) == Some(IdentifierType::Phone))
            && self.get_value(Field::Country).is_none()
            && self.get_value(Field::CallingCode).is_none()
            && (self.get_value(Field::Value)).is_some_and(|value| !value.starts_with('+'))
    }

    fn collect_cell(
        &self,
        cell: &Cell,
        options: &ReadOptions,
        identifiers: &mut RowIdentifiers,
    ) -> Result<(), String> {
        let (field, text) = (cell.field, cell.text.as_str());
        let (identifier_type, value) = match field {
            Field::Identifier(identifier_type) => (identifier_type, Cow::Borrowed(text)),
            Field::Value => {
                let parsed = self.parse_value(Field::Type, parse_identifier_type)?;
                let identifier_type = parsed.or(options.identifier_type);
                (
                    identifier_type.ok_or("type: the value is missing")?,
                    text.into(),
                )
            }
            _ if field.has_identifier_part() => match self.join_account(field)? {
                Some((identifier_type, account)) => (identifier_type, account.into()),
                None => return Ok(()),
            },
            _ => return Ok(()),
        };
        let country = self
            .get_value(Field::Country)
            .or(options.country.as_deref());
        let (identifier_type, value) = match identifier_type {
            _ if is_missing_value(text) => (identifier_type, value),
            IdentifierType::Phone => (identifier_type, self.add_calling_code(value)?),
            _ => self.add_roll_number(identifier_type, value)?,
        };
        if let Some(version_1) = &mut identifiers.version_1 {
            let is_java_address = identifier_type == IdentifierType::Ip
                && matches!(
                    Rules::Release0_3.normalize(identifier_type, &value, country),
                    Err(InvalidIdentifier::IpFormat | InvalidIdentifier::IpPrefixLength)
                );
            let destination = match is_java_address {
                true => &mut identifiers.java_addresses,
                false if is_valid_after_0_6(identifier_type, &value) => {
                    &mut identifiers.newly_valid
                }
                false => version_1,
            };
            destination.extend(Rules::Version1.normalize(identifier_type, &value, country));
        }
        if !self.is_exact {
            if is_missing_value(text) {
                return Ok(());
            }
            if identifier_type == IdentifierType::Device {
                self.check_device(cell, options)
                    .inspect_err(|_| identifiers.formerly_valid_count += 1)
                    .map_err(|cause| format!("device: {cause}"))?;
            } else if is_rounded_number(text) {
                return Err(format!(
                    "{identifier_type}: {ROUNDING_CAUSE}; if they are correct, add a space between digit groups"
                ));
            }
        }
        let identifier =
            normalize_for_upload(identifier_type, &value, country).or_else(|cause| {
                let cause = format!("{identifier_type}: {cause}");
                // An export has what earlier releases accepted.
                let is_exported = self.is_exact
                    || self.has_export_header
                        && (Rules::Release0_4.normalize(identifier_type, text, None))
                            .is_ok_and(|former| former.value() == text);
                match Rules::Stored.normalize(identifier_type, &value, country) {
                    Ok(identifier) if is_exported && !options.skip_invalid => {
                        (identifiers.cause_if_new)
                            .get_or_insert(format!("{cause}; {REBUILD_ADVICE}"));
                        Ok(identifier)
                    }
                    _ => {
                        let former = Rules::Release0_4.normalize(identifier_type, &value, country);
                        identifiers.formerly_valid_count += usize::from(former.is_ok());
                        Err(cause)
                    }
                }
            })?;
        // One in a hundred phone numbers has the check digits of a CPF.
        if (self.get_value(Field::PixKeyType)).is_some_and(is_phone_key_type)
            && (identifier_type, identifier.identifier_type())
                == (IdentifierType::Pix, IdentifierType::Cpf)
        {
            identifiers.formerly_valid_count += 1;
            return Err(
                "pix: the row says that the key is a phone number, which needs +55".to_owned(),
            );
        }
        identifiers.valid.push(identifier);
        Ok(())
    }

    /// Returns `number` with the row's calling code, unless it has its own.
    fn add_calling_code<'a>(&self, number: Cow<'a, str>) -> Result<Cow<'a, str>, String> {
        let Some(code) = self
            .get_value(Field::CallingCode)
            .filter(|_| !number.contains('+'))
        else {
            return Ok(number);
        };
        let digits = code
            .trim_matches(['\'', '(', ')', '+', ' '])
            .trim_start_matches("00");
        let digits = digits.strip_suffix(".0").unwrap_or(digits);
        if digits.parse::<u16>().is_err() || digits.len() > 4 {
            return Err(
                "calling_code: expected a code such as +44; map a column with GB to country".into(),
            );
        }
        let national = number.trim_start_matches('\'');
        // Some rows have the code in both columns, and some national numbers start with its digits.
        let (joined, whole) = (format!("+{digits} {national}"), format!("+{national}"));
        let is_valid = |text: &str| normalize(IdentifierType::Phone, text, None).is_ok();
        match national.starts_with(digits) && is_valid(&whole) {
            false => Ok(joined.into()),
            true if !is_valid(&joined) => Ok(whole.into()),
            true => Err("phone: the number may or may not start with its calling_code; write it with + and the code".into()),
        }
    }

    /// Returns a UK account with the row's roll number, and any other identifier unchanged.
    fn add_roll_number<'a>(
        &self,
        identifier_type: IdentifierType,
        value: Cow<'a, str>,
    ) -> Result<(IdentifierType, Cow<'a, str>), String> {
        let roll_number = (self.get_value(Field::RollNumber)).filter(|text| {
            Field::Identifier(identifier_type).is_account() && text.contains(|c| c != '0')
        });
        let Some(roll_number) = roll_number else {
            return Ok((identifier_type, value));
        };
        let account = normalize(identifier_type, &value, None)
            .map_err(|cause| format!("{identifier_type}: {cause}"))?;
        match account.identifier_type() {
            IdentifierType::UkAccount => {
                let value = format!("{} roll {roll_number}", account.value());
                Ok((IdentifierType::UkAccount, value.into()))
            }
            _ => Err("roll_number: only a UK account has one; clear the cell".into()),
        }
    }

    /// Rejects a device that the options exclude, that is probably not one ID, or that the file's writer may have altered.
    fn check_device(&self, cell: &Cell, options: &ReadOptions) -> Result<(), String> {
        match &options.device_pattern {
            Some(pattern) if !pattern.0.is_match(&cell.text) => Err("the value does not match --device-pattern".to_owned()),
            None if !self.has_export_header && is_device_description(&cell.text) => Err("the value names a build, model or browser, which many devices share; pass --device-pattern if it is an ID".to_owned()),
            None if !self.has_export_header && is_device_list(&cell.text) => Err("the value may be several IDs; give each its own row, or pass --device-pattern if it is one ID".to_owned()),
            None if !self.has_export_header && is_serialized_value(&cell.text) => Err("the value has brackets, quotes or a key around an ID; remove them, or pass --device-pattern if queries have them too".to_owned()),
            _ => cell.check_not_rounded(),
        }
    }

    /// Checks the parts of a split account, and returns it once, for the account number's field.
    fn join_account(&self, field: Field) -> Result<Option<(IdentifierType, String)>, String> {
        let get_part = |field| {
            self.get_value(field)
                .map(|text| text.trim_matches(['\'', '=', '"']))
        };
        let account =
            get_part(Field::AccountNumber).ok_or("account_number: the value is missing")?;
        let mut bank_codes = (BANK_CODES.iter())
            .filter_map(|entry @ (bank_field, ..)| Some((*entry, get_part(*bank_field)?)));
        let (Some(((bank_field, identifier_type, length), bank_code)), None) =
            (bank_codes.next(), bank_codes.next())
        else {
            return Err(
                "account_number: expected either sort_code or routing_number (or ifsc or bsb)"
                    .into(),
            );
        };
        let has_letters = bank_field == Field::Ifsc;
        let is_counted = |c: &char| c.is_numeric() || has_letters && c.is_alphabetic();
        if bank_code.chars().filter(is_counted).count() != length {
            return Err(match has_letters {
                true => format!("{bank_field}: expected {length} characters"),
                false => format!(
                    "{bank_field}: expected {length} digits; a spreadsheet may have removed leading zeros"
                ),
            });
        }
        Ok((field == Field::AccountNumber)
            .then(|| (identifier_type, format!("{bank_code} {account}"))))
    }
}

impl Cell {
    /// Checks a value that cannot be written in groups. A spreadsheet does not quote a number.
    pub fn check_not_rounded(&self) -> Result<(), String> {
        match !self.is_quoted && is_rounded_number(&self.text) {
            true => Err(format!(
                "{ROUNDING_CAUSE}; if they are correct, quote the value"
            )),
            false => Ok(()),
        }
    }
}

/// Returns whether the `pix_key_type` `text` is that of a phone number.
fn is_phone_key_type(text: &str) -> bool {
    const PHONE_TYPES: [&str; 9] = [
        "phone",
        "phone_number",
        "telefone",
        "celular",
        "telefone celular",
        "mobile",
        "fone",
        "tel",
        "cellphone",
    ];
    (PHONE_TYPES.iter()).any(|known| known.eq_ignore_ascii_case(text))
}

/// The types that have spellings which are valid, and which release 0.6.0 rejected.
pub(super) const WIDENED_TYPES: [IdentifierType; 5] = [
    IdentifierType::Cpf,
    IdentifierType::Cnpj,
    IdentifierType::Pix,
    IdentifierType::BrAccount,
    IdentifierType::AuAccount,
];

/// Returns whether `value` is valid, and an import by a release up to 0.6.0 with `skip_invalid` dropped it.
pub(super) fn is_valid_after_0_6(identifier_type: IdentifierType, value: &str) -> bool {
    WIDENED_TYPES.contains(&identifier_type)
        && normalize(identifier_type, value, None).is_ok()
        && (Rules::Release0_6.normalize(identifier_type, value, None)).is_err()
}

/// The node gets the canonical value and checks it as new input, which can fail where `value` passed.
fn normalize_for_upload(
    identifier_type: IdentifierType,
    value: &str,
    country: Option<&str>,
) -> Result<NormalizedIdentifier, InvalidIdentifier> {
    let identifier = normalize(identifier_type, value, country)?;
    if identifier.value() != value {
        normalize(identifier.identifier_type(), identifier.value(), None)?;
    }
    Ok(identifier)
}

fn parse_identifier_type(name: &str) -> Result<IdentifierType, UnknownIdentifierType> {
    match Field::from_name(name) {
        Some(Field::Identifier(identifier_type)) => Ok(identifier_type),
        _ => Err(UnknownIdentifierType),
    }
}

/// No checksum covers a US account number, and a rounded 19-digit card passes Luhn 1 time in 10.
/// With fewer than three zeros, too many correct numbers would be rejected.
fn is_rounded_number(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
        && (text.trim_start_matches('0').get(SPREADSHEET_PRECISION..))
            .is_some_and(|tail| tail.len() >= 3 && tail.bytes().all(|digit| digit == b'0'))
}
