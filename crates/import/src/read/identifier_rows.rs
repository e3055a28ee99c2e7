//! Reads only the identifiers of each row, for a screening.

use std::path::Path;

use jiff::Timestamp;
use nilhaven_api::{Category, NormalizedIdentifier};

use super::{
    Field, InputFile, JSON_COLUMN, Purpose, ReadOptions, ReportReader, Row, SkippedRows,
    columns::is_same_name, convert::NO_IDENTIFIER_CAUSE, csv_layout::format_position,
    identifiers::RowIdentifiers,
};
use crate::ImportError;

/// One row of the input.
pub(crate) struct IdentifierRow {
    /// The line on which the row starts, from 1.
    pub line: u64,
    pub cells: Vec<String>,
    /// The valid identifiers, sorted and distinct.
    pub identifiers: Vec<NormalizedIdentifier>,
    /// Why an identifier of the row is not among them, or why it has none.
    pub error: Option<String>,
}

/// Reads the identifier columns of a file as an import does, and ignores the other fields of a report.
pub struct IdentifierReader {
    pub(crate) reader: ReportReader,
    row_count: u64,
}

impl IdentifierReader {
    /// Opens the regular file `path`, and reads it once in full to check its headers and columns.
    pub fn open(path: &Path, options: ReadOptions) -> Result<Self, ImportError> {
        let options = ReadOptions {
            // With these defaults, a header needs no column for them.
            category: Some(Category::Other),
            confirmed_at: Some(Timestamp::UNIX_EPOCH),
            skip_invalid: true,
            ..options
        };
        let input = InputFile::new(path)?;
        let open_reader =
            |purpose| ReportReader::open_rows(&input, options.clone(), |_| true, purpose);
        let mut first_pass = open_reader(Some(Purpose::Screening))?;
        let row_count = (first_pass.rows).try_fold(0, |count, row| row.map(|_| count + 1))?;
        let mut reader = open_reader(None)?;
        reader.apply_survey(&first_pass.survey.lock(), row_count)?;
        Ok(Self { reader, row_count })
    }

    /// Returns which columns or JSON keys are read as which fields, and which are ignored.
    pub fn column_summary(&self) -> &str {
        self.reader.column_summary()
    }

    /// Returns the rows that hold no data.
    pub fn skipped_rows(&self) -> &SkippedRows {
        self.reader.skipped_rows()
    }

    /// Returns the number of all other rows.
    pub fn row_count(&self) -> u64 {
        self.row_count
    }

    pub(crate) fn has_json_rows(&self) -> bool {
        self.reader.header == [JSON_COLUMN]
    }

    /// Returns the indexes of the columns of the `row_key`, or without one, of all that spell no identifier.
    pub(crate) fn list_key_columns(&self) -> Vec<usize> {
        let ReportReader {
            header,
            fields,
            options,
            ..
        } = &self.reader;
        let is_key = |&index: &usize| match &options.row_key[..] {
            [] => !fields[index].is_some_and(Field::spells_identifier),
            names => (names.iter())
                .any(|name| is_same_name(name, &header[index]) || *name == format_position(index)),
        };
        (0..fields.len()).filter(is_key).collect()
    }

    /// Returns the next row that starts after `line`.
    pub(crate) fn read_row_after(
        &mut self,
        line: u64,
    ) -> Result<Option<IdentifierRow>, ImportError> {
        let is_unread =
            |row: &Result<Row, ImportError>| !row.as_ref().is_ok_and(|row| row.line <= line);
        let row = self.reader.rows.find(is_unread).transpose()?;
        Ok(row.map(|row| convert_row(row, &self.reader.options)))
    }
}

fn convert_row(row: Row, options: &ReadOptions) -> IdentifierRow {
    let mut found = RowIdentifiers::default();
    if row.values.defect.is_none() {
        for values in std::iter::once(&row.values).chain(&row.values.nested) {
            values.collect_identifiers(options, &mut found);
        }
    }
    // A member may have reported the account without its roll number.
    let accounts = Vec::from_iter(
        found
            .valid
            .iter()
            .filter_map(NormalizedIdentifier::strip_roll_number),
    );
    found.valid.extend(accounts);
    found.valid.sort_unstable();
    found.valid.dedup();
    let error = (row.values.defect)
        .or(found.invalid.into_iter().next().map(|(cause, _)| cause))
        .or_else(|| {
            found
                .valid
                .is_empty()
                .then(|| NO_IDENTIFIER_CAUSE.to_owned())
        });
    IdentifierRow {
        line: row.line,
        cells: row.cells,
        identifiers: found.valid,
        error,
    }
}
