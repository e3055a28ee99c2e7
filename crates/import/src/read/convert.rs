//! Converts the text of rows to a validated report.

use nilhaven_api::{ReportRequest, ValidReport, limits::MAX_REPORT_IDENTIFIERS};
use nilhaven_identifier::{NormalizedIdentifier, is_floating_point_number, is_missing_value};

use super::{
    DecimalSeparator, DroppedCell, Field, ParsedReport, ReadOptions, Rejection, RowGroup,
    amount::parse_amount,
    category::resolve_category,
    date::{is_no_expiry_text, parse_timestamp},
    identifiers::RowIdentifiers,
};

/// The markers of a missing value in columns of free text, where `unknown` may be a label.
const NULL_MARKERS: [&str; 9] = ["", "-", "null", "\\N", "n/a", "#n/a", "na", "nan", "none"];
const NO_IDENTIFIER_CAUSE: &str = "the row has no identifier";

/// The mapped, non-empty values of one row.
#[derive(Default, Hash)]
pub(super) struct RowValues {
    pub values: Vec<(Field, String)>,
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
        let is_null = match field {
            // Namibia's code.
            Field::Country if text.eq_ignore_ascii_case("NA") => false,
            // An identifier's other markers are skipped later: a derived report ID may depend on them.
            Field::ReportId | Field::Category | Field::Value | Field::Identifier(_) => {
                (NULL_MARKERS.iter()).any(|marker| marker.eq_ignore_ascii_case(text))
            }
            Field::ExpiresAt => is_missing_value(text) || is_no_expiry_text(text),
            _ => is_missing_value(text),
        };
        if !is_null {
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

    pub fn parse_value<T, E: std::fmt::Display>(
        &self,
        field: Field,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<Option<T>, String> {
        self.get_value(field)
            .map(parse)
            .transpose()
            .map_err(|cause| format!("{field}: {cause}"))
    }

    /// Returns the report of the row on `line`. It has no identifier only under `skip_invalid`.
    fn convert(&self, line: u64, options: &ReadOptions) -> Result<ParsedReport, String> {
        if let Some(defect) = &self.defect {
            return Err(defect.clone());
        }
        let mut identifiers = RowIdentifiers {
            version_1: (!self.has_report_id_column).then(Vec::new),
            ..RowIdentifiers::default()
        };
        for values in std::iter::once(self).chain(&self.nested) {
            values.collect_identifiers(options, &mut identifiers);
        }
        if !options.skip_invalid {
            if let Some((cause, _)) = identifiers.invalid.first() {
                return Err(cause.clone());
            }
            if identifiers.valid.is_empty() {
                return Err(NO_IDENTIFIER_CAUSE.to_owned());
            }
        }
        let report_id = self.parse_value(Field::ReportId, check_report_id)?;
        if report_id.is_none() && self.has_report_id_column {
            return Err("report_id: the value is missing".to_owned());
        }
        let parse_time = |text: &str| parse_timestamp(text, options.date_order, &options.time_zone);
        let (amount_minor, currency) = self.parse_loss(options)?.unzip();
        let request = ReportRequest {
            report_id: report_id.unwrap_or_else(|| "derived".to_owned()),
            identifiers: Vec::new(),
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
            // Databases write 9999-12-31 for "never".
            expires_at: self
                .parse_value(Field::ExpiresAt, parse_time)?
                .filter(|time| *time != jiff::Timestamp::MAX),
        };
        let mut report = request
            .validate_with(identifiers.valid)
            .map_err(|error| error.to_string())?;
        // The node does not check this under the import allowance.
        report
            .check_confirmation_time(jiff::Timestamp::now().as_millisecond())
            .map_err(|error| error.to_string())?;
        let mut former_report_id = None;
        if let Some(mut version_1) = identifiers.version_1 {
            if !version_1.is_empty() && !identifiers.java_addresses.is_empty() {
                former_report_id = Some(derive_report_id(&report, version_1.clone()));
            }
            version_1.append(&mut identifiers.java_addresses);
            report.report_id = derive_report_id(&report, version_1);
        }
        let dropped_cells = (identifiers.invalid.into_iter())
            .map(|(cause, text)| DroppedCell {
                rejection: Rejection { line, cause },
                text,
            })
            .collect();
        Ok(ParsedReport {
            report,
            dropped_cells,
            former_report_id,
        })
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
    /// Returns the group's report, or one rejection for each row. Without `skip_invalid` a report
    /// is never saved in part, because the corrected report would then conflict with it.
    pub(crate) fn convert(&self, options: &ReadOptions) -> Result<ParsedReport, Vec<Rejection>> {
        let results: Vec<_> = self
            .rows
            .iter()
            .map(|row| row.values.convert(row.line, options))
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
        if self.is_split {
            return Err(self.reject_rows(
                "report_id: other rows with this ID are not adjacent to this one; sort the file by report_id",
            ));
        }
        let mut parts = results.into_iter().flatten();
        let ParsedReport {
            report: mut merged,
            mut dropped_cells,
            former_report_id,
        } = parts.next().expect("a group has at least one row");
        let mut identifiers = std::mem::take(&mut merged.identifiers);
        for ParsedReport {
            mut report,
            dropped_cells: cells,
            ..
        } in parts
        {
            dropped_cells.extend(cells);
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
        if identifiers.is_empty() {
            let mut rejections = self.reject_rows(NO_IDENTIFIER_CAUSE);
            for rejection in &mut rejections {
                if let Some(cell) = dropped_cells
                    .iter()
                    .find(|cell| cell.rejection.line == rejection.line)
                {
                    rejection.clone_from(&cell.rejection);
                }
            }
            return Err(rejections);
        }
        Ok(ParsedReport {
            report: ValidReport {
                identifiers,
                ..merged
            },
            dropped_cells,
            former_report_id,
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

/// Hashes the canonical content, so that every spelling of a row gets the same ID in every file.
/// The input is pinned by a test: changing it would count imported reports twice.
/// For that reason `identifiers` have the forms of normalization version 1.
fn derive_report_id(report: &ValidReport, mut identifiers: Vec<NormalizedIdentifier>) -> String {
    identifiers.sort_unstable();
    identifiers.dedup();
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
        .chain(identifiers.iter().map(NormalizedIdentifier::as_bytes));
    for part in parts {
        // No part contains a zero byte.
        hasher.update(part).update(&[0]);
    }
    format!("import-{}", &hasher.finalize().to_hex()[..32])
}
