//! Converts the text of rows to a validated report.

use jiff::tz::TimeZone;
use nilhaven_api::{
    FIRST_REVISION, ReportRequest, ValidReport, limits::MAX_REPORT_IDENTIFIERS, validate_report_id,
};
use nilhaven_identifier::{NormalizedIdentifier, is_missing_value};

use super::{
    DecimalSeparator, DroppedCell, Field, ParsedReport, ReadOptions, Rejection, Row, RowGroup,
    amount::parse_amount,
    category::{find_similar_label, resolve_category},
    date::{
        DateError, is_no_expiry_text, is_truncated_last_date, parse_former_timestamp,
        parse_time_zone, parse_timestamp, parse_with_earlier_offset, parse_with_former_zone,
    },
    derived_ids::{derive_alias_ids, derive_report_id, list_former_reports},
    identifiers::RowIdentifiers,
    neighbors::NEIGHBOR_CAUSE,
    report_id::{check_report_id, is_marker, may_be_marker},
    row_filter::Selection,
};

/// The markers of a missing value in columns of free text, where `unknown` may be a label.
const NULL_MARKERS: [&str; 9] = ["", "-", "null", "\\N", "n/a", "#n/a", "na", "nan", "none"];
pub(crate) const OMITTED_ID_CAUSE: &str = "the row lacks the report_id that other rows have";
pub(super) const REBUILD_ADVICE: &str = "to keep this exported report as it is, pass --rebuild";
const RETRACTION_ADVICE: &str = "retract that report only if it exists, no other row has its values, and the corrected row has been saved as a new report; retract nothing for a deleted row";
pub(super) const ENCODING_ADVICE: &str =
    "the file is not UTF-8, so pass its --encoding, such as windows-1252";
pub(super) const NO_IDENTIFIER_CAUSE: &str = "the row has no identifier";

/// A mapped, non-empty value.
#[derive(Clone, Hash, PartialEq)]
pub(super) struct Cell {
    pub field: Field,
    pub text: String,
    /// Whether the value is a quoted CSV cell or a JSON string.
    pub is_quoted: bool,
}

/// The values of one row.
#[derive(Clone, Default, Hash)]
pub(super) struct RowValues {
    pub cells: Vec<Cell>,
    /// The identifier cells that the row has without any `--column`. Empty if there is no such option.
    pub unmapped_cells: Vec<Cell>,
    pub has_report_id_column: bool,
    /// The elements of a JSON row's `identifiers`.
    pub nested: Vec<RowValues>,
    pub is_amount_json_number: bool,
    pub selection: Selection,
    /// Whether the row is from an export, so that its ID, identifiers and currency
    /// mean what they mean to the API, even if they look missing or damaged.
    pub is_exact: bool,
    /// Whether the row is under the header of `export`. Release 0.4.0 marked its rows in no other way.
    pub has_export_header: bool,
    /// A syntax error, which rejects the row whatever its values are.
    pub defect: Option<String>,
    /// Whether the defect may have removed or moved the row's `report_id`.
    pub is_damaged: bool,
}

impl RowValues {
    pub fn insert(&mut self, field: Field, raw_text: &str, is_quoted: bool) {
        let trimmed = raw_text.trim();
        // The API tells `"a "` from `"a"`.
        let is_literal =
            field == Field::ReportId && is_quoted && validate_report_id(raw_text).is_ok();
        let text = if is_literal { raw_text } else { trimmed };
        let is_code = || text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_uppercase());
        let is_null = match field {
            Field::ReportId | Field::Value if self.is_exact => text.is_empty(),
            Field::Currency if self.is_exact && is_code() => false,
            // Namibia's code.
            Field::Country if text.eq_ignore_ascii_case("NA") => false,
            // An identifier's other markers are skipped later: a derived report ID may depend on them.
            Field::ReportId | Field::Category | Field::Value | Field::Identifier(_) => {
                (NULL_MARKERS.iter()).any(|marker| marker.eq_ignore_ascii_case(trimmed))
            }
            Field::ExpiresAt => is_missing_value(text) || is_no_expiry_text(text),
            _ => is_missing_value(text),
        };
        if !is_null {
            self.cells.push(Cell {
                field,
                text: text.to_owned(),
                is_quoted,
            });
        }
        self.has_report_id_column |= field == Field::ReportId;
    }

    fn get_cell(&self, field: Field) -> Option<&Cell> {
        self.cells.iter().find(|cell| cell.field == field)
    }

    pub fn get_value(&self, field: Field) -> Option<&str> {
        self.get_cell(field).map(|cell| cell.text.as_str())
    }

    pub fn parse_value<T, E: std::fmt::Display>(
        &self,
        field: Field,
        parse: impl FnOnce(&str) -> Result<T, E>,
    ) -> Result<Option<T>, String> {
        self.get_value(field)
            .map(parse)
            .transpose()
            .map_err(|cause| self.describe_invalid_value(field, &cause))
    }

    /// Adds the option or the mapping with which a value in another system's spelling can be read.
    fn describe_invalid_value(&self, field: Field, cause: &dyn std::fmt::Display) -> String {
        let text = self.get_value(field).unwrap_or_default();
        match field {
            _ if text.contains(char::REPLACEMENT_CHARACTER) && field != Field::ReportId => {
                format!("{field}: {cause}; {ENCODING_ADVICE}")
            }
            Field::Type => format!("{field}: {cause}; a mapping's values can replace other names"),
            _ => format!("{field}: {cause}"),
        }
    }

    /// Returns the report of the row on `line`. It has no identifier only under `skip_invalid`.
    pub fn convert(&self, line: u64, options: &ReadOptions) -> Result<ParsedReport, String> {
        if let Some(defect) = &self.defect {
            return Err(defect.clone());
        }
        let mut identifiers = self.read_identifiers(options)?;
        if !options.skip_invalid {
            if let Some((cause, _)) = identifiers.invalid.first() {
                return Err(cause.clone());
            }
            if identifiers.valid.is_empty() && identifiers.victims.is_empty() {
                return Err(NO_IDENTIFIER_CAUSE.to_owned());
            }
        }
        let report_id = match self.get_cell(Field::ReportId) {
            None if self.has_report_id_column => Err("the value is missing".to_owned()),
            None => Ok("derived"),
            Some(cell) if self.is_exact && cell.is_quoted => Ok(&*cell.text),
            Some(cell) if !self.has_export_header && is_marker(cell.text.trim()) => Err("the value marks a missing ID; retract a report that an earlier import saved under it, and give the row its ID".to_owned()),
            Some(cell) => check_report_id(cell),
        }
        .map_err(|cause| format!("report_id: {cause}"))?;
        let time_zone = self.read_time_zone(options)?;
        let parse_time =
            |text: &str| parse_with_earlier_offset(text, options.date_order, &time_zone);
        let mut report = self.build_report(report_id, identifiers.valid, options, parse_time)?;
        identifiers.cause_if_new = (identifiers.cause_if_new)
            .or_else(|| self.find_offset_change(options, &time_zone))
            .or_else(|| self.find_minor_unit_code(options));
        (report.set_victims(identifiers.victims)).map_err(|error| error.to_string())?;
        // The node does not check this under the import allowance.
        if let Err(error) = report.check_confirmation_time(jiff::Timestamp::now().as_millisecond())
        {
            if !self.is_exact {
                return Err(error.to_string());
            }
            identifiers.cause_if_new = Some(format!("{error}; {REBUILD_ADVICE}"));
        }
        let (mut former_reports, mut misread_report_ids) = (Vec::new(), Vec::new());
        let (mut alias_ids, mut has_former_device_form) = (Vec::new(), false);
        if let Some(mut version_1) = identifiers.version_1 {
            let content = self.apply_former_readings(&report, options);
            let dropped = [&*identifiers.java_addresses, &identifiers.newly_valid];
            former_reports = list_former_reports(&report, &version_1, dropped);
            let former_readings = list_former_reports(&content, &version_1, dropped);
            version_1.extend(dropped.concat());
            if (
                content.category,
                content.confirmed_at_ms,
                content.expires_at_ms,
            ) != (
                report.category,
                report.confirmed_at_ms,
                report.expires_at_ms,
            ) {
                misread_report_ids.push(derive_report_id(&content, version_1.clone()));
                misread_report_ids
                    .extend(former_readings.into_iter().map(|former| former.report_id));
            }
            has_former_device_form =
                (version_1.iter()).any(|form| form.resolve_device_form().is_some());
            alias_ids = derive_alias_ids(&report, &version_1);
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
            former_reports,
            unmapped_report_ids: self.derive_unmapped_ids(line, options),
            spelling_ids: Vec::new(),
            alias_ids,
            has_former_device_form,
            has_spelling_id: false,
            misread_report_ids,
            cause_if_new: identifiers.cause_if_new,
        })
    }

    fn read_time_zone(&self, options: &ReadOptions) -> Result<TimeZone, String> {
        let zone = self.parse_value(Field::TimeZone, |text| {
            parse_time_zone(text).map_err(|cause| {
                format!(r#"{cause}, so replace it in the mapping, as with values = {{ PST = "-08:00" }}"#)
            })
        })?;
        match zone.or_else(|| options.time_zone.clone()) {
            None if options.maps_field(Field::TimeZone) => {
                Err("time_zone: the value is missing; fill it in, or pass --time-zone".to_owned())
            }
            zone => Ok(zone.unwrap_or(TimeZone::UTC)),
        }
    }

    /// Returns the cause if a time has two readings. An earlier release may have saved the row with one of them.
    fn find_offset_change(&self, options: &ReadOptions, time_zone: &TimeZone) -> Option<String> {
        let parse_time = |text: &str| parse_timestamp(text, options.date_order, time_zone);
        [Field::ConfirmedAt, Field::ExpiresAt]
            .into_iter()
            .find_map(|field| self.parse_value(field, parse_time).err())
    }

    /// Returns the cause if `amount` has a currency such as `GBp`. An earlier release may have saved it in major units.
    fn find_minor_unit_code(&self, options: &ReadOptions) -> Option<String> {
        self.get_value(Field::Amount)?;
        let code = (self.get_value(Field::Currency)).or(options.currency.as_deref())?;
        matches!(code.as_bytes(), [b'A'..=b'Z', b'A'..=b'Z', b'a'..=b'z']).then(|| {
            format!(
                "currency: {code} may name the minor unit, such as pence or cents; write {}, and give an amount in minor units as amount_minor",
                code.to_ascii_uppercase()
            )
        })
    }

    fn read_identifiers(&self, options: &ReadOptions) -> Result<RowIdentifiers, String> {
        let mut identifiers = RowIdentifiers {
            version_1: (!self.has_report_id_column).then(Vec::new),
            ..RowIdentifiers::default()
        };
        for values in std::iter::once(self).chain(&self.nested) {
            let start = identifiers.valid.len();
            values.collect_identifiers(options, &mut identifiers);
            let role = values
                .get_value(Field::Role)
                .or(self.get_value(Field::Role));
            match role.map(str::to_ascii_lowercase).as_deref() {
                None | Some("suspect") => {}
                Some("victim") => identifiers.victims.extend(identifiers.valid.drain(start..)),
                Some(_) => {
                    return Err(format!(
                        "{}: expected suspect or victim; replace other labels with values = {{ LABEL = \"victim\" }} in a mapping, or pass --column ignore=NAME, such as ignore=role, to report every identifier",
                        Field::Role
                    ));
                }
            }
        }
        Ok(identifiers)
    }

    fn build_report(
        &self,
        report_id: &str,
        identifiers: Vec<NormalizedIdentifier>,
        options: &ReadOptions,
        parse_time: impl Fn(&str) -> Result<jiff::Timestamp, DateError> + Copy,
    ) -> Result<ValidReport, String> {
        let (amount_minor, currency) = self.parse_loss(options)?.unzip();
        let mut request = ReportRequest {
            report_id: report_id.to_owned(),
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
            level: self.parse_value(Field::Level, |text| {
                // A data frame writes a column with empty cells as floating-point numbers.
                let text = text.strip_suffix(".0").unwrap_or(text);
                text.parse().or(Err("expected an integer from 1 to 4"))
            })?,
            revision: self
                .parse_value(Field::Revision, |text| {
                    text.parse().or(Err("expected a positive integer"))
                })?
                .unwrap_or(FIRST_REVISION),
        };
        (request.expires_at).take_if(|time| {
            *time <= request.confirmed_at
                && (self.get_value(Field::ExpiresAt)).is_some_and(is_truncated_last_date)
        });
        (request.validate_with(identifiers)).map_err(|error| error.to_string())
    }

    /// Returns the ID that release 0.4.0 derived for this rejected row, if it may have accepted it.
    /// `defect` is ignored, because that release detected only some defects.
    pub fn derive_former_id(&self, options: &ReadOptions) -> Option<String> {
        let identifiers = self.read_identifiers(options).ok()?;
        let version_1 = [identifiers.version_1?, identifiers.java_addresses].concat();
        let was_valid = identifiers.invalid.len() == identifiers.formerly_valid_count;
        if version_1.is_empty() || !(was_valid || options.skip_invalid) {
            return None;
        }
        let (order, time_zone) = (options.date_order, options.get_time_zone());
        let parse_time = |text: &str| {
            parse_with_earlier_offset(text, order, time_zone)
                .or_else(|error| parse_with_former_zone(text, order, time_zone).ok_or(error))
        };
        let mut former = Self {
            cells: self.cells.clone(),
            is_amount_json_number: self.is_amount_json_number,
            ..Self::default()
        };
        for Cell { field, text, .. } in &mut former.cells {
            let without_unit = text.trim_start_matches(char::is_alphabetic);
            if *field == Field::Amount && without_unit.starts_with('.') {
                *text = without_unit.to_owned();
            }
        }
        let mut former_options = options.clone();
        let label = self.get_value(Field::Category);
        if let Some(category) =
            label.and_then(|text| find_similar_label(text, &options.category_labels))
        {
            former.cells.retain(|cell| cell.field != Field::Category);
            former_options.category = Some(category);
        }
        // That release took an ambiguous separator for a thousands separator, which gives the larger amount.
        let readings = [DecimalSeparator::Point, DecimalSeparator::Comma].map(|separator| {
            former_options.decimal_separator = options.decimal_separator.or(Some(separator));
            former.build_report("derived", Vec::new(), &former_options, parse_time)
        });
        let report = (readings.into_iter().flatten()).max_by_key(|report| report.amount_minor)?;
        let content = self.apply_former_readings(&report, options);
        Some(derive_report_id(&content, version_1))
    }

    /// Returns `report` with the category and times that release 0.4.0 read, and without identifiers.
    fn apply_former_readings(&self, report: &ValidReport, options: &ReadOptions) -> ValidReport {
        let read_time_ms = |field| {
            let text = self.get_value(field)?;
            let time = parse_former_timestamp(text, options.date_order, options.get_time_zone())?;
            Some(time.as_millisecond())
        };
        let label = self.get_value(Field::Category);
        ValidReport {
            report_id: String::new(),
            identifiers: Vec::new(),
            category: (label.and_then(|text| find_similar_label(text, &options.category_labels)))
                .unwrap_or(report.category),
            confirmed_at_ms: read_time_ms(Field::ConfirmedAt).unwrap_or(report.confirmed_at_ms),
            amount_minor: report.amount_minor,
            currency: report.currency.clone(),
            expires_at_ms: (report.expires_at_ms)
                .map(|time_ms| read_time_ms(Field::ExpiresAt).unwrap_or(time_ms)),
            level: None,
            revision: FIRST_REVISION,
            victims: Vec::new(),
        }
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
        if currency.bytes().all(|byte| byte.is_ascii_digit()) {
            return Err(r#"currency: expected a three-letter ISO 4217 code; replace numeric codes in a mapping, as in values = { 840 = "USD" }"#.to_owned());
        }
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
    /// Parses the value of `field`, for which the first row that has one counts.
    pub fn parse_value<T>(
        &self,
        field: super::Field,
        parse: fn(&str) -> Result<T, &'static str>,
    ) -> Result<Option<T>, Vec<Rejection>> {
        let mut values = (self.rows.iter()).map(|row| row.values.parse_value(field, parse));
        (values.find_map(Result::transpose).transpose()).map_err(|cause| self.reject_rows(&cause))
    }

    /// Returns the group's report, or one rejection for each row. Without `skip_invalid` a report
    /// is never saved in part, because the corrected report would then conflict with it.
    pub(crate) fn convert(&self, options: &ReadOptions) -> Result<ParsedReport, Vec<Rejection>> {
        self.merge_rows(options).map_err(|mut rejections| {
            for (row, Rejection { cause, .. }) in self.rows.iter().zip(&mut rejections) {
                // A damaged row keeps its cause in the file of rejected rows.
                if !cause.contains(RETRACTION_ADVICE)
                    && let Some(former_id) = row.values.derive_former_id(options)
                {
                    *cause = format!(
                        "{cause}; an earlier release may have saved the row as {former_id}; {RETRACTION_ADVICE}"
                    );
                }
            }
            rejections
        })
    }

    fn merge_rows(&self, options: &ReadOptions) -> Result<ParsedReport, Vec<Rejection>> {
        let convert_row = |row: &Row| match row.values.convert(row.line, options) {
            result if !self.may_lack_row || row.values.defect.is_some() => result,
            Ok(_) => Err(NEIGHBOR_CAUSE.to_owned()),
            Err(cause) => Err(format!("{cause}; {NEIGHBOR_CAUSE}")),
        };
        let results: Vec<_> = self.rows.iter().map(convert_row).collect();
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
        if self.may_merge_cases() {
            return Err(self.reject_rows("report_id: several rows share this value, which may mark a missing ID; give each case its ID, or list one case's identifiers in the columns type and value"));
        }
        let mut parts = results.into_iter().flatten();
        let mut parsed = parts.next().expect("a group has at least one row");
        let mut identifiers = std::mem::take(&mut parsed.report.identifiers);
        let mut victims = std::mem::take(&mut parsed.report.victims);
        for mut part in parts {
            victims.append(&mut part.report.victims);
            parsed.dropped_cells.append(&mut part.dropped_cells);
            parsed.cause_if_new = parsed.cause_if_new.or(part.cause_if_new);
            identifiers.append(&mut part.report.identifiers);
            if part.report.level != parsed.report.level {
                return Err(self.reject_rows("report_level: rows with this report_id differ in it"));
            }
            // An export of orders has the total only in one row of each.
            let [merged, other] = [&mut parsed.report, &mut part.report];
            if let (None, Some(_)) | (Some(_), None) = (merged.amount_minor, other.amount_minor) {
                merged.amount_minor = merged.amount_minor.or(other.amount_minor);
                merged.currency = merged.currency.take().or(other.currency.take());
                (other.amount_minor, other.currency) =
                    (merged.amount_minor, merged.currency.clone());
            }
            if part.report != parsed.report {
                return Err(self.reject_rows(
                    "report_id: rows with this ID differ in category, dates or amount; make them equal, or ignore that column",
                ));
            }
        }
        identifiers.sort_unstable();
        identifiers.dedup();
        parsed.report.identifiers = identifiers;
        (parsed.report.set_victims(victims))
            .map_err(|error| self.reject_rows(&error.to_string()))?;
        let identifier_count = parsed.report.iter_all_identifiers().count();
        if self.is_oversized || identifier_count > MAX_REPORT_IDENTIFIERS {
            return Err(self.reject_rows(&format!(
                "report_id: the report has more than {MAX_REPORT_IDENTIFIERS} rows or identifiers; split it"
            )));
        }
        if identifier_count == 0 {
            let mut rejections = self.reject_rows(NO_IDENTIFIER_CAUSE);
            for rejection in &mut rejections {
                if let Some(cell) = parsed
                    .dropped_cells
                    .iter()
                    .find(|cell| cell.rejection.line == rejection.line)
                {
                    rejection.clone_from(&cell.rejection);
                }
            }
            return Err(rejections);
        }
        if !self.rows[0].values.has_report_id_column {
            self.derived_ids.adjust_report(&mut parsed);
            if self.is_id_expected {
                parsed.cause_if_new = Some(OMITTED_ID_CAUSE.to_owned());
            }
        }
        Ok(parsed)
    }

    /// Returns whether rows that each have the columns of a whole case share an ID that may be a marker.
    fn may_merge_cases(&self) -> bool {
        let first = &self.rows[0];
        let is_second_value = |cell: &Cell| {
            cell.field.has_identifier()
                && first
                    .values
                    .get_value(cell.field)
                    .is_some_and(|text| text != cell.text)
        };
        let other_rows = self.rows[1..].iter().filter(|row| row.cells != first.cells);
        other_rows
            .flat_map(|row| &row.values.cells)
            .any(is_second_value)
            && first.values.get_value(Field::Type).is_none()
            && first.get_report_id().is_some_and(may_be_marker)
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
