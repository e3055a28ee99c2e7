//! Maps column names and JSON keys to report fields.

use std::{fmt, str::FromStr};

use nilhaven_api::IdentifierType;

use super::ReadOptions;

/// What a column holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Field {
    /// The report's ID.
    ReportId,
    /// The identifier type of [`Self::Value`].
    Type,
    /// An identifier whose type is in another column.
    Value,
    /// The country of national phone numbers.
    Country,
    /// The kind of fraud.
    Category,
    /// When the fraud was confirmed.
    ConfirmedAt,
    /// When the report stops counting.
    ExpiresAt,
    /// The loss in major units, such as `12.50`.
    Amount,
    /// The loss in minor units, such as `1250`.
    AmountMinor,
    /// The currency of the loss.
    Currency,
    /// The report's own level.
    Level,
    /// The revision in an export, which only a rebuild saves.
    Revision,
    /// The [`nilhaven_api::Provenance`] in an export, which only a rebuild saves.
    Provenance,
    /// The encrypted disputes in an export, which only a rebuild saves.
    Suspensions,
    /// The role of the row's identifiers.
    Role,
    /// With [`Self::AccountNumber`], a `uk_account`.
    SortCode,
    /// With [`Self::AccountNumber`], a `us_account`.
    RoutingNumber,
    /// With [`Self::AccountNumber`], an `in_account`.
    Ifsc,
    /// With [`Self::AccountNumber`], an `au_account`.
    Bsb,
    /// The part of an account after its bank code.
    AccountNumber,
    /// The number of a customer of a building society, within the row's `uk_account`.
    RollNumber,
    /// The country calling code of the row's national phone numbers.
    CallingCode,
    /// The kind of the row's Pix key.
    PixKeyType,
    /// The time zone of the row's times.
    TimeZone,
    /// An identifier of a fixed type. Several columns may have the same type.
    Identifier(IdentifierType),
}

/// Each field's own name comes before its synonyms.
const FIELD_NAMES: &[(&str, Field)] = &[
    ("report_id", Field::ReportId),
    ("type", Field::Type),
    ("value", Field::Value),
    ("country", Field::Country),
    ("category", Field::Category),
    ("confirmed_at", Field::ConfirmedAt),
    ("expires_at", Field::ExpiresAt),
    ("amount", Field::Amount),
    ("amount_minor", Field::AmountMinor),
    ("currency", Field::Currency),
    // Files from before these fields have unrelated columns named `level` and `role`.
    ("report_level", Field::Level),
    ("identifier_role", Field::Role),
    ("report_revision", Field::Revision),
    ("report_provenance", Field::Provenance),
    ("report_suspensions", Field::Suspensions),
    ("sort_code", Field::SortCode),
    ("routing_number", Field::RoutingNumber),
    ("ifsc", Field::Ifsc),
    ("bsb", Field::Bsb),
    ("account_number", Field::AccountNumber),
    ("iban", Field::Identifier(IdentifierType::Iban)),
    ("uk_account", Field::Identifier(IdentifierType::UkAccount)),
    ("us_account", Field::Identifier(IdentifierType::UsAccount)),
    ("card", Field::Identifier(IdentifierType::Card)),
    ("phone", Field::Identifier(IdentifierType::Phone)),
    ("email", Field::Identifier(IdentifierType::Email)),
    ("device", Field::Identifier(IdentifierType::Device)),
    ("ip", Field::Identifier(IdentifierType::Ip)),
    ("cpf", Field::Identifier(IdentifierType::Cpf)),
    ("cnpj", Field::Identifier(IdentifierType::Cnpj)),
    ("lei", Field::Identifier(IdentifierType::Lei)),
    ("upi", Field::Identifier(IdentifierType::Upi)),
    ("pix", Field::Identifier(IdentifierType::Pix)),
    ("in_account", Field::Identifier(IdentifierType::InAccount)),
    ("br_account", Field::Identifier(IdentifierType::BrAccount)),
    ("au_account", Field::Identifier(IdentifierType::AuAccount)),
    ("pix_key_type", Field::PixKeyType),
    ("key_type", Field::PixKeyType),
    ("tipo_chave", Field::PixKeyType),
    ("ifsc_code", Field::Ifsc),
    ("upi_id", Field::Identifier(IdentifierType::Upi)),
    ("pix_key", Field::Identifier(IdentifierType::Pix)),
    ("identifier_type", Field::Type),
    ("identifier_value", Field::Value),
    ("identifier", Field::Value),
    ("card_number", Field::Identifier(IdentifierType::Card)),
    ("phone_number", Field::Identifier(IdentifierType::Phone)),
    ("email_address", Field::Identifier(IdentifierType::Email)),
    ("device_id", Field::Identifier(IdentifierType::Device)),
    ("ip_address", Field::Identifier(IdentifierType::Ip)),
];

/// The fields that only a mapping assigns. A column with one of these names may be about something else,
/// and reading it would change the derived IDs of a file that was imported without it.
const MAPPED_FIELD_NAMES: [(&str, Field); 3] = [
    ("roll_number", Field::RollNumber),
    ("calling_code", Field::CallingCode),
    ("time_zone", Field::TimeZone),
];

/// Each bank code, the type of its accounts, and its number of characters.
pub(super) const BANK_CODES: [(Field, IdentifierType, usize); 4] = [
    (Field::SortCode, IdentifierType::UkAccount, 6),
    (Field::RoutingNumber, IdentifierType::UsAccount, 9),
    (Field::Ifsc, IdentifierType::InAccount, 11),
    (Field::Bsb, IdentifierType::AuAccount, 6),
];

/// Compares only letters and digits, in either case: `Report ID` equals `report_id`.
pub(super) fn is_same_name(left: &str, right: &str) -> bool {
    fn fold_name(name: &str) -> impl Iterator<Item = char> {
        name.chars()
            .filter(|c| c.is_alphanumeric())
            .flat_map(char::to_lowercase)
    }
    left == right || fold_name(left).eq(fold_name(right))
}

impl Field {
    pub(super) fn from_name(name: &str) -> Option<Self> {
        // Most names are exact, and comparing them that way is several times faster.
        let entry = (FIELD_NAMES.iter().find(|(known, _)| *known == name)).or_else(|| {
            FIELD_NAMES
                .iter()
                .find(|(known, _)| is_same_name(known, name))
        });
        entry.map(|(_, field)| *field)
    }

    pub(super) fn is_identifier(self) -> bool {
        matches!(self, Self::Identifier(_))
    }

    pub(super) fn is_account(self) -> bool {
        use IdentifierType::{AuAccount, BrAccount, Iban, InAccount, UkAccount, UsAccount};
        matches!(
            self,
            Self::Identifier(Iban | UkAccount | UsAccount | InAccount | BrAccount | AuAccount)
                | Self::AccountNumber
        )
    }

    /// Returns whether a row's identifiers depend on the column.
    pub(super) fn spells_identifier(self) -> bool {
        use Field::{CallingCode, Country, PixKeyType, RollNumber, Type};
        self.has_identifier_part()
            || matches!(self, Type | Country | CallingCode | RollNumber | PixKeyType)
    }

    /// Returns whether the column has an identifier, or the main part of one.
    pub(super) fn has_identifier(self) -> bool {
        self.is_identifier() || matches!(self, Self::Value | Self::AccountNumber)
    }

    /// Returns whether the column has an identifier, or any part of one.
    pub(super) fn has_identifier_part(self) -> bool {
        self.has_identifier() || self.is_bank_code()
    }

    /// Returns whether the column has the part of an account before [`Self::AccountNumber`].
    pub(super) fn is_bank_code(self) -> bool {
        BANK_CODES.iter().any(|(field, ..)| *field == self)
    }
}

impl fmt::Display for Field {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let entry =
            (FIELD_NAMES.iter().chain(&MAPPED_FIELD_NAMES)).find(|(_, field)| field == self);
        formatter.write_str(entry.expect("every field has a name").0)
    }
}

/// An instruction to read a column as a field, written `FIELD=NAME`, or to ignore it, written
/// `ignore=NAME`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ColumnMapping {
    /// `None` ignores the column.
    pub field: Option<Field>,
    /// The column's name, its position such as `#3`, or a JSON path.
    pub column: String,
}

impl FromStr for ColumnMapping {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, column) = text.split_once('=').ok_or("expected FIELD=NAME")?;
        Ok(Self {
            field: parse_field(name)?,
            column: column.to_owned(),
        })
    }
}

/// Returns the field that a mapping calls `name`, or `None` for `ignore`.
pub(super) fn parse_field(name: &str) -> Result<Option<Field>, String> {
    let entries = || FIELD_NAMES.iter().chain(&MAPPED_FIELD_NAMES);
    match entries().find(|(known, _)| is_same_name(known, name)) {
        None if !name.eq_ignore_ascii_case("ignore") => {
            let names = Vec::from_iter(entries().map(|(name, _)| *name));
            Err(format!(
                "unknown field {name:?}; expected ignore, {}",
                names.join(", ")
            ))
        }
        entry => Ok(entry.map(|(_, field)| *field)),
    }
}

/// Returns the field of the column `name`. A mapped field is not also taken from the column that
/// has its own name.
pub(super) fn resolve_column(name: &str, mappings: &[ColumnMapping]) -> Option<Field> {
    match match_mappings(name, mappings).next() {
        Some(mapping) => mapping.field,
        None => Field::from_name(name)
            .filter(|field| mappings.iter().all(|mapping| mapping.field != Some(*field))),
    }
}

/// Returns whether `mappings` name the column `name`.
pub(super) fn is_mapped(name: &str, mappings: &[ColumnMapping]) -> bool {
    match_mappings(name, mappings).next().is_some()
}

/// Returns the mappings of the column `name`: those with exactly that name, if there is one.
fn match_mappings<'a>(
    name: &'a str,
    mappings: &'a [ColumnMapping],
) -> impl Iterator<Item = &'a ColumnMapping> {
    let is_exact = move |mapping: &ColumnMapping| mapping.column.trim() == name.trim();
    let has_exact = mappings.iter().any(is_exact);
    mappings.iter().filter(move |mapping| match has_exact {
        true => is_exact(mapping),
        false => is_same_name(&mapping.column, name),
    })
}

/// Rejects a column among `names` that has two fields, and a mapping whose name only resembles it
/// but equals another column's.
pub(super) fn check_mappings(names: &[String], mappings: &[ColumnMapping]) -> Result<(), String> {
    for name in names.iter().map(|name| name.trim()) {
        let mut matches = match_mappings(name, mappings);
        let Some(ColumnMapping { field, column }) = matches.next() else {
            continue;
        };
        if matches.any(|other| other.field != *field) {
            return Err(format!("--column gives {name:?} two different fields"));
        }
        if name != column.trim() && names.iter().any(|other| other.trim() == column.trim()) {
            return Err(format!(
                "--column names {column:?}, which also matches {name:?}; map or ignore that column by its exact name"
            ));
        }
    }
    Ok(())
}

/// Returns how the column `name` is read.
pub(super) fn describe_column(name: &str, field: Option<Field>) -> String {
    match field {
        Some(field) if field.to_string() == name => name.to_owned(),
        Some(field) => format!("{name:?} as {field}"),
        None => format!("{name:?} ignored"),
    }
}

/// Rejects two columns for one field.
pub(super) fn check_unique(fields: &[Field]) -> Result<(), String> {
    for (index, field) in fields.iter().enumerate() {
        if !field.is_identifier() && fields[..index].contains(field) {
            return Err(format!(
                "{field} occurs twice; ignore one of them, or combine each with its identifier by join in a mapping"
            ));
        }
    }
    Ok(())
}

/// Checks that a CSV header has what every row needs.
pub(super) fn check_header(fields: &[Field], options: &ReadOptions) -> Result<(), String> {
    check_unique(fields)?;
    let has_field = |field| fields.contains(&field);
    let has_identifier = fields.iter().any(|field| field.has_identifier());
    let has_bank_code = fields.iter().any(|field| field.is_bank_code());
    let cause = if !has_identifier {
        "no identifier column; pass --column value=NAME, or a type such as --column iban=NAME"
    } else if has_field(Field::Value)
        && !has_field(Field::Type)
        && options.identifier_type.is_none()
    {
        "no type column for value; pass --column type=NAME or --type"
    } else if has_field(Field::AccountNumber) != has_bank_code {
        "account_number and either sort_code or routing_number (or ifsc or bsb) are required together; map the other or pass --column ignore=NAME"
    } else if !has_field(Field::Category) && options.category.is_none() {
        "no category column; pass --column category=NAME or --category"
    } else if !has_field(Field::ConfirmedAt) && options.confirmed_at.is_none() {
        "no confirmed_at column; pass --column confirmed_at=NAME or --confirmed-at"
    } else {
        return Ok(());
    };
    Err(cause.to_owned())
}
