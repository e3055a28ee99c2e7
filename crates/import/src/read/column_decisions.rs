//! Decides whether every column of a file has a known meaning. If not, the command stops.

use std::sync::LazyLock;

use nilhaven_identifier::{IdentifierType, is_device_description};
use regex::Regex;

use super::{
    ColumnMapping, Field, ReadOptions,
    columns::{check_header, check_mappings, is_mapped, is_same_name, parse_field},
    csv_header::has_delimiter,
    device_format::{compile_pattern, is_name},
    harmless_columns::{Content, is_affirmative_status},
    mapping_draft::MappingDraft,
    survey::{Column, Purpose, Survey},
};
use crate::ImportError;

static PAYEE_NAME: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"(?i)payee|benefi|counter.?part|recipient|creditor"));

impl Survey {
    fn has_request_bodies(&self) -> bool {
        self.columns.iter().any(Column::is_in_element)
    }

    /// Returns the field of a column with the API's name `role` or `level`, if it has only the API's values.
    fn find_api_field(&self, column: &Column, options: &ReadOptions) -> Option<Field> {
        let (field, values) = if is_same_name(&column.title, "role") {
            (Field::Role, &["suspect", "victim"][..])
        } else if is_same_name(&column.title, "level") && self.has_request_bodies() {
            (Field::Level, &["1", "2", "3", "4"][..])
        } else {
            return None;
        };
        let is_known = |text: &str| {
            values
                .iter()
                .any(|value| value.eq_ignore_ascii_case(text.trim_end_matches(".0")))
        };
        let is_free = !self.has_row_field(field) && !options.maps_field(field);
        (!column.is_mapped && is_free && column.has_only(is_known)).then_some(field)
    }

    /// Returns the mappings of the columns that have the API's names and values.
    pub fn list_api_mappings(&self, options: &ReadOptions) -> Vec<ColumnMapping> {
        let create_mapping = |column: &Column| {
            Some(ColumnMapping {
                field: Some(self.find_api_field(column, options)?),
                column: column.name.clone(),
            })
        };
        self.columns.iter().filter_map(create_mapping).collect()
    }

    /// Fails unless every column is read or may be ignored, and the fields suffice for a row.
    /// `has_all_keys` is false for JSON rows that are a selection from the file that the options describe.
    pub fn check_columns(
        &self,
        options: &ReadOptions,
        has_all_keys: bool,
    ) -> Result<(), ImportError> {
        let causes =
            Vec::from_iter((self.columns.iter()).map(|column| self.find_doubt(column, options)));
        let lacks_offset = self.columns.iter().any(|column| column.lacks_offset);
        if lacks_offset || causes.iter().any(Option::is_some) {
            let draft = MappingDraft::new(self, &causes, options);
            return Err(ImportError::UndecidedColumns(Box::new(draft)));
        }
        let names = Vec::from_iter(self.columns.iter().map(|column| column.name.clone()));
        let is_absent = |name: &&String| !self.has_column(name);
        let is_required = |mapping: &&ColumnMapping| {
            // JSON omits empty values.
            self.header.is_some() || has_all_keys && mapping.field == Some(Field::ReportId)
        };
        let required_names =
            (options.columns.iter().filter(is_required)).map(|mapping| &mapping.column);
        let row_key = (options.row_key.iter()).filter(|_| self.purpose == Some(Purpose::Screening));
        let result = match required_names.chain(row_key).find(is_absent) {
            Some(name) => Err(format!(
                "the mapping or --column names {name:?}, {}; correct or remove that name",
                if self.header.is_some() {
                    "which is not in the header"
                } else {
                    "which no row has"
                }
            )),
            None => check_mappings(&names, &options.columns),
        };
        let Some(header) = self.header else {
            return result.map_err(ImportError::InvalidMapping);
        };
        let fields = Vec::from_iter(self.columns.iter().filter_map(|column| column.field));
        (result.and_then(|()| check_header(&fields, options))).map_err(|cause| match header.line {
            0 => ImportError::InvalidMapping(cause),
            line => ImportError::InvalidHeader { line, cause },
        })
    }

    /// Returns why the user must decide how `column` is read, if so.
    fn find_doubt(&self, column: &Column, options: &ReadOptions) -> Option<&'static str> {
        match column.field {
            _ if column.is_mapped => None,
            Some(_) if column.is_in_element() => None,
            None if column.is_in_element() && is_mapped(&column.name, &options.columns) => Some(
                "a field of the report cannot be in one of its identifiers; ignore it, or move it to the row",
            ),
            Some(field) => self.find_doubt_in_field(column, field, options),
            None if column.unexpected_value.is_some() => {
                Some("a value may be an identifier or a flag")
            }
            None if column.harmless_content == Some(Content::Reference)
                && self.purpose == Some(Purpose::Import)
                && !self.has_row_field(Field::ReportId) =>
            {
                Some("it may be the report_id")
            }
            None if column.harmless_content.is_some() || self.is_unused(column, options) => None,
            None => Some(""),
        }
    }

    /// Returns whether a column that is neither read nor harmless by its name has nothing to read.
    fn is_unused(&self, column: &Column, options: &ReadOptions) -> bool {
        let is_screening = self.purpose == Some(Purpose::Screening);
        let own_field = parse_field(&column.title).ok().flatten();
        // `--column iban=Payee` replaces the column `IBAN`.
        let is_replaced = |field: Field| {
            !(options.has_mapping_file || is_screening && field.has_identifier_part())
                && Field::from_name(&column.title).is_some()
                && self.has_row_field(field)
        };
        // What the API adds to a report that it returns.
        let is_record_key = || match &*column.name {
            "revision" | "tokens" | "service_levels" => true,
            "state" => column.has_only(|text| matches!(text, "live" | "expired" | "retracted")),
            _ => false,
        };
        // What a screening adds to a row.
        let is_result_column = || {
            matches!(column.title.trim_start_matches("input_"), "error" | "key")
                && ["verdict", "flagged_by", "key"]
                    .iter()
                    .all(|name| self.has_column(name))
        };
        // A status that affirms every report selects nothing. In JSON, a row may lack the key.
        let affirms_all_rows = || {
            self.header.is_some()
                && !column.has_gaps
                && !column.values.is_empty()
                && column.has_only(|text| is_affirmative_status(&column.title, text))
        };
        affirms_all_rows()
            || own_field.is_some_and(|field| column.values.is_empty() || is_replaced(field))
            || self.has_request_bodies() && is_record_key()
            || is_screening
                && (is_result_column() || self.find_api_field(column, options).is_some())
    }

    /// Checks a column that is read only because of its name.
    fn find_doubt_in_field(
        &self,
        column: &Column,
        field: Field,
        options: &ReadOptions,
    ) -> Option<&'static str> {
        use IdentifierType::{Device, Ip, Pix};
        let is_import = self.purpose == Some(Purpose::Import);
        let has_other = |predicate: &dyn Fn(&Column, Field) -> bool| {
            (self.columns.iter()).any(|other| {
                other.name != column.name
                    && other.field.is_some_and(|field| predicate(other, field))
            })
        };
        // Releases up to 0.5.0 ignored these names, so a file may have a victim's under them.
        let is_later_type = |field| matches!(field, Field::Identifier(own_type) if own_type > Ip);
        let has_kinds = || {
            let is_repeated = column.value_count >= 2 * column.values.len().max(2) as u64;
            !column.values.is_empty() && is_repeated && column.has_only(is_name)
                || 2 * column
                    .values
                    .iter()
                    .filter(|text| is_device_description(text))
                    .count()
                    > column.values.len()
                || is_same_name(&column.title, "device")
                    && has_other(&|other, _| is_same_name(&other.title, "device_id"))
        };
        Some(match field {
            _ if self.header.is_some() && has_delimiter(&column.title) => {
                "its name has another delimiter; check --delimiter"
            }
            _ if is_import && self.has_group_title && field.has_identifier_part() => {
                "the row above the header may say whose it is"
            }
            _ if is_import
                && self.has_subheader
                && (field.has_identifier_part() || field == Field::Amount) =>
            {
                "the row below the header may say whose it is, or its unit"
            }
            Field::Amount if is_import && column.title.contains(['¢', '%']) => {
                "its name has another unit"
            }
            Field::Type if !self.has_row_field(Field::Value) => "it has no value column beside it",
            Field::PixKeyType
                if !self.has_row_field(Field::Identifier(Pix))
                    && !self.has_row_field(Field::Value) =>
            {
                "no column has Pix keys"
            }
            Field::Value
                if !self.has_row_field(Field::Type) && options.identifier_type.is_none() =>
            {
                "neither a type column nor --type gives its type"
            }
            Field::AccountNumber if !has_other(&|_, other| other.is_bank_code()) => {
                "no column has its sort_code, routing_number, ifsc or bsb"
            }
            _ if field.is_bank_code() && !self.has_row_field(Field::AccountNumber) => {
                "no column has its account_number"
            }
            _ if self.header.is_some()
                && !field.is_identifier()
                && has_other(&|_, other| other == field) =>
            {
                "its field occurs twice"
            }
            Field::Identifier(Device) if options.device_pattern.is_none() && has_kinds() => {
                "it may have words or model names, which many devices share"
            }
            _ if is_import
                && is_later_type(field)
                && has_other(&|_, other| other.has_identifier() && !is_later_type(other)) =>
            {
                "beside other identifiers, it is read only on request"
            }
            _ if is_import
                && field.is_account()
                && has_other(&|other, other_field| {
                    other.is_mapped
                        && (other_field.is_account()
                            || other_field.has_identifier() && PAYEE_NAME.is_match(&other.title))
                }) =>
            {
                "it may have the holder's account"
            }
            _ => return None,
        })
    }
}
