//! Converts the text of rows to a validated report.

use nilhaven_api::{
    Identifier, IdentifierType, ReportRequest, ValidReport, limits::MAX_REPORT_IDENTIFIERS,
};
use nilhaven_identifier::{UnknownIdentifierType, is_floating_point_number};

use super::{
    DecimalSeparator, Field, ReadOptions, Rejection, RowGroup, amount::parse_amount,
    category::resolve_category, date::parse_timestamp,
};

/// What databases and spreadsheets print for a missing value. `NA` is also Namibia's code.
const NULL_MARKERS: [&str; 8] = ["", "-", "null", "\\N", "n/a", "na", "nan", "none"];
/// The number of significant digits that a spreadsheet keeps.
const SPREADSHEET_PRECISION: usize = 15;

/// The mapped, non-empty values of one row.
#[derive(Default)]
pub(super) struct RowValues {
    values: Vec<(Field, String)>,
    has_report_id_column: bool,
    /// The elements of a JSON row's `identifiers`.
    pub nested: Vec<RowValues>,
    pub is_amount_json_number: bool,
    /// A syntax error, which rejects the row whatever its values are.
    pub defect: Option<String>,
}

impl RowValues {
    pub fn for_defect(cause: String) -> Self {
        Self {
            defect: Some(cause),
            ..Self::default()
        }
    }

    pub fn insert(&mut self, field: Field, text: &str) {
        let text = text.trim();
        let is_null = NULL_MARKERS
            .iter()
            .any(|marker| marker.eq_ignore_ascii_case(text));
        if !is_null || (field == Field::Country && text.eq_ignore_ascii_case("NA")) {
            self.values.push((field, text.to_owned()));
        }
        self.has_report_id_column |= field == Field::ReportId;
    }

    pub fn get_value(&self, field: Field) -> Option<&str> {
        let entry = self
            .values
            .iter()
            .find(|(candidate, _)| *candidate == field);
        entry.map(|(_, text)| text.as_str())
    }

    fn parse_value<T, E: std::fmt::Display>(
        &self,
        field: Field,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<Option<T>, String> {
        self.get_value(field)
            .map(parse)
            .transpose()
            .map_err(|cause| format!("{field}: {cause}"))
    }

    fn convert(&self, options: &ReadOptions) -> Result<ValidReport, String> {
        if let Some(defect) = &self.defect {
            return Err(defect.clone());
        }
        let mut identifiers = Vec::new();
        for values in std::iter::once(self).chain(&self.nested) {
            values.collect_identifiers(options, &mut identifiers)?;
        }
        if identifiers.is_empty() {
            return Err("the row has no identifier".to_owned());
        }
        let report_id = self.parse_value(Field::ReportId, check_report_id)?;
        if report_id.is_none() && self.has_report_id_column {
            return Err("report_id: the value is missing".to_owned());
        }
        let parse_time = |text: &str| parse_timestamp(text, options.date_order, &options.time_zone);
        let (amount_minor, currency) = self.parse_loss(options)?.unzip();
        let request = ReportRequest {
            report_id: report_id.unwrap_or_else(|| "derived".to_owned()),
            identifiers,
            category: (self
                .parse_value(Field::Category, |text| {
                    resolve_category(text, &options.category_labels)
                })?
                .or(options.category))
            .ok_or("category: the value is missing")?,
            confirmed_at: (self
                .parse_value(Field::ConfirmedAt, parse_time)?
                .or(options.confirmed_at))
            .ok_or("confirmed_at: the value is missing")?,
            amount_minor,
            currency,
            expires_at: self.parse_value(Field::ExpiresAt, parse_time)?,
        };
        let mut report = request.validate().map_err(|error| {
            // A row has no `identifiers[1]`, so the message names the identifier's type instead.
            let mut fields = request.identifiers.iter().enumerate();
            match fields
                .find(|(index, _)| error.field.starts_with(&format!("identifiers[{index}]")))
            {
                Some((_, identifier)) => format!("{}: {}", identifier.identifier_type, error.cause),
                None => error.to_string(),
            }
        })?;
        // The node does not check this under the import allowance.
        report
            .check_confirmation_time(jiff::Timestamp::now().as_millisecond())
            .map_err(|error| error.to_string())?;
        if !self.has_report_id_column {
            report.report_id = derive_report_id(&report);
        }
        Ok(report)
    }

    fn collect_identifiers(
        &self,
        options: &ReadOptions,
        identifiers: &mut Vec<Identifier>,
    ) -> Result<(), String> {
        for (field, text) in &self.values {
            let (identifier_type, value) = match field {
                Field::Identifier(identifier_type) => (*identifier_type, text.clone()),
                Field::Value => {
                    let parsed = self.parse_value(Field::Type, parse_identifier_type)?;
                    (
                        parsed
                            .or(options.identifier_type)
                            .ok_or("type: the value is missing")?,
                        text.clone(),
                    )
                }
                Field::SortCode | Field::RoutingNumber | Field::AccountNumber => {
                    let Some(account) = self.join_account(*field)? else {
                        continue;
                    };
                    account
                }
                _ => continue,
            };
            if identifier_type != IdentifierType::Device && is_rounded_number(text) {
                return Err(format!(
                    "{identifier_type}: all digits after the 15th are 0, as when a spreadsheet rounds a number; if they are correct, add a space between digit groups"
                ));
            }
            let country = (self
                .get_value(Field::Country)
                .or(options.country.as_deref()))
            .filter(|_| identifier_type == IdentifierType::Phone);
            identifiers.push(Identifier {
                identifier_type,
                value,
                country: country.map(str::to_owned),
            });
        }
        Ok(())
    }

    /// Checks the parts of a split account, and returns it once, for the account number's field.
    fn join_account(&self, field: Field) -> Result<Option<(IdentifierType, String)>, String> {
        let get_part = |field| {
            self.get_value(field)
                .map(|text| text.trim_matches(['\'', '=', '"']))
        };
        let account =
            get_part(Field::AccountNumber).ok_or("account_number: the value is missing")?;
        let (identifier_type, bank_field, digit_count, bank_code) =
            match (get_part(Field::SortCode), get_part(Field::RoutingNumber)) {
                (Some(code), None) => (IdentifierType::UkAccount, Field::SortCode, 6, code),
                (None, Some(code)) => (IdentifierType::UsAccount, Field::RoutingNumber, 9, code),
                _ => {
                    return Err(
                        "account_number: expected either sort_code or routing_number".into(),
                    );
                }
            };
        if bank_code.chars().filter(|c| c.is_numeric()).count() != digit_count {
            return Err(format!(
                "{bank_field}: expected {digit_count} digits; a spreadsheet may have removed leading zeros"
            ));
        }
        Ok((field == Field::AccountNumber)
            .then(|| (identifier_type, format!("{bank_code} {account}"))))
    }

    /// Returns the amount in minor units and its currency.
    fn parse_loss(&self, options: &ReadOptions) -> Result<Option<(u64, String)>, String> {
        let field = match (
            self.get_value(Field::Amount),
            self.get_value(Field::AmountMinor),
        ) {
            (None, None) => return Ok(None),
            (Some(_), None) => Field::Amount,
            (None, Some(_)) => Field::AmountMinor,
            _ => return Err("amount: the row also has amount_minor; ignore one of them".to_owned()),
        };
        let currency = (self
            .get_value(Field::Currency)
            .or(options.currency.as_deref()))
        .ok_or("currency: the value is missing; add the column or pass --currency")?
        .to_ascii_uppercase();
        let separator = match self.is_amount_json_number {
            true => Some(DecimalSeparator::Point),
            false => options.decimal_separator,
        };
        let amount = self.parse_value(field, |text| {
            parse_amount(text, &currency, field == Field::AmountMinor, separator)
        })?;
        Ok(amount.map(|amount| (amount, currency)))
    }
}

impl RowGroup {
    /// Returns the group's report, or one rejection for each row. A report is never saved in
    /// part, because the corrected report would then conflict with it.
    pub(crate) fn convert(&self, options: &ReadOptions) -> Result<ValidReport, Vec<Rejection>> {
        let results: Vec<_> = self
            .rows
            .iter()
            .map(|row| row.values.convert(options))
            .collect();
        if let Some(index) = results.iter().position(Result::is_err) {
            let shared_cause = format!(
                "line {} of the same report is rejected",
                self.rows[index].line
            );
            let rejections = self
                .rows
                .iter()
                .zip(results)
                .map(|(row, result)| Rejection {
                    line: row.line,
                    cause: result.err().unwrap_or_else(|| shared_cause.clone()),
                });
            return Err(rejections.collect());
        }
        let mut reports = results.into_iter().flatten();
        let mut merged = reports.next().expect("a group has at least one row");
        let mut identifiers = std::mem::take(&mut merged.identifiers);
        for mut report in reports {
            identifiers.append(&mut report.identifiers);
            if report != merged {
                return Err(self.reject_rows(
                    "report_id: rows with this ID differ in category, dates or amount",
                ));
            }
        }
        identifiers.sort_unstable();
        identifiers.dedup();
        if self.is_oversized || identifiers.len() > MAX_REPORT_IDENTIFIERS {
            return Err(self.reject_rows(&format!(
                "report_id: the report has more than {MAX_REPORT_IDENTIFIERS} rows or identifiers; split it"
            )));
        }
        Ok(ValidReport {
            identifiers,
            ..merged
        })
    }

    pub(crate) fn reject_rows(&self, cause: &str) -> Vec<Rejection> {
        self.rows
            .iter()
            .map(|row| Rejection {
                line: row.line,
                cause: cause.to_owned(),
            })
            .collect()
    }
}

fn parse_identifier_type(name: &str) -> Result<IdentifierType, UnknownIdentifierType> {
    match Field::from_name(name) {
        Some(Field::Identifier(identifier_type)) => Ok(identifier_type),
        _ => Err(UnknownIdentifierType),
    }
}

/// A damaged ID would make the report count again when the undamaged file is imported.
fn check_report_id(text: &str) -> Result<String, &'static str> {
    if is_floating_point_number(text) {
        return Err("the value is formatted as a floating-point number; export the column as text");
    }
    if text.contains(char::REPLACEMENT_CHARACTER) {
        return Err("the value is not valid in the file's encoding; pass --encoding");
    }
    Ok(text.to_owned())
}

/// No checksum covers a US account number, and a rounded 19-digit card passes Luhn 1 time in 10.
/// With fewer than three zeros, too many correct numbers would be rejected.
fn is_rounded_number(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
        && (text.trim_start_matches('0').get(SPREADSHEET_PRECISION..))
            .is_some_and(|tail| tail.len() >= 3 && tail.bytes().all(|digit| digit == b'0'))
}

/// Hashes the canonical content, so that every spelling of a row gets the same ID in every file.
/// The input is pinned by a test: changing it would count imported reports twice.
fn derive_report_id(report: &ValidReport) -> String {
    let mut hasher = blake3::Hasher::new_derive_key("nilhaven import report ID v1");
    let numbers = [
        report.confirmed_at_ms.to_string(),
        report
            .expires_at_ms
            .map(|time| time.to_string())
            .unwrap_or_default(),
        report
            .amount_minor
            .map(|amount| amount.to_string())
            .unwrap_or_default(),
    ];
    let texts = [
        report.category.as_str(),
        report.currency.as_deref().unwrap_or_default(),
    ];
    let parts = (numbers.iter().map(String::as_bytes))
        .chain(texts.map(str::as_bytes))
        .chain(
            report
                .identifiers
                .iter()
                .map(|identifier| identifier.as_bytes()),
        );
    for part in parts {
        // No part contains a zero byte.
        hasher.update(part).update(&[0]);
    }
    format!("import-{}", &hasher.finalize().to_hex()[..32])
}
