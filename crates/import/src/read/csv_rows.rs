//! CSV input: finds the header and the delimiter, then yields rows.

use std::cmp::Reverse;

use nilhaven_api::IdentifierType;

use super::{
    Field, ReadOptions, Row, TextInput,
    columns::{check_header, resolve_column},
    convert::RowValues,
    csv_layout::CsvLayout,
    csv_records::RecordReader,
};
use crate::ImportError;

const DELIMITERS: [u8; 4] = [b',', b';', b'\t', b'|'];
/// Number of leading rows among which the header must be.
const HEADER_SEARCH_ROWS: usize = 50;

struct Header {
    delimiter: u8,
    /// 0 if the file has no header row.
    line: u64,
    names: Vec<String>,
}

pub(super) struct CsvRows {
    records: RecordReader<TextInput>,
    pub layout: CsvLayout,
    pub fields: Vec<Option<Field>>,
}

impl CsvRows {
    /// `prefix` is a copy of the first bytes of `input`.
    pub fn open(
        prefix: &[u8],
        input: TextInput,
        options: &ReadOptions,
    ) -> Result<Self, ImportError> {
        let Header {
            delimiter,
            line,
            names: mut header,
        } = (find_header(prefix, options))
            .or_else(|| infer_list_header(prefix, options))
            .ok_or(ImportError::HeaderNotFound {
                row_count: HEADER_SEARCH_ROWS,
            })?;
        while header.pop_if(|name| name.trim().is_empty()).is_some() {}
        let fields: Vec<_> = header
            .iter()
            .map(|name| resolve_column(name, &options.columns))
            .collect();
        let mapped: Vec<Field> = fields.iter().flatten().copied().collect();
        check_header(&header, &mapped, options)
            .map_err(|cause| ImportError::InvalidHeader { line, cause })?;
        let mut records = RecordReader::new(input, delimiter);
        while line > 0 && (records.read_record()?).is_some_and(|record| record.line < line) {}
        let has_marked_ids = (RecordReader::new(prefix, delimiter).into_records())
            .filter(|record| record.line > line && record.cells.len() >= header.len())
            .filter(|record| !record.cells[0].is_empty() && record.cells[0] != header[0])
            .all(|record| {
                (record.strip_comment_marker())
                    .is_some_and(|id| id.starts_with(char::is_alphanumeric))
            });
        let get_type = |index: usize| match fields[index] {
            Some(Field::Identifier(identifier_type)) => Some(identifier_type),
            Some(Field::Value) => options.identifier_type,
            _ => None,
        };
        let layout = CsvLayout {
            delimiter,
            header,
            has_marked_ids: has_marked_ids && get_type(0).is_none(),
            device_columns: (0..fields.len())
                .filter(|&index| get_type(index) == Some(IdentifierType::Device))
                .collect(),
        };
        Ok(Self {
            records,
            layout,
            fields,
        })
    }

    pub fn describe_columns(&self) -> String {
        let describe_column = |(name, field): (&String, &Option<Field>)| match field {
            Some(field) if field.to_string() == *name => name.clone(),
            Some(field) => format!("{name:?} as {field}"),
            None => format!("{name:?} ignored"),
        };
        let mut parts: Vec<_> = self
            .layout
            .header
            .iter()
            .zip(&self.fields)
            .map(describe_column)
            .collect();
        if !self.fields.contains(&Some(Field::ReportId)) {
            parts.push("report_id derived from each row's content".to_owned());
        }
        parts.join(", ")
    }

    fn map_cells(&self, cells: &[String]) -> RowValues {
        let mut values = RowValues::default();
        values.values.reserve(self.fields.iter().flatten().count());
        for (index, field) in self.fields.iter().enumerate() {
            if let Some(field) = field {
                values.insert(*field, cells.get(index).map_or("", String::as_str));
            }
        }
        values
    }
}

impl Iterator for CsvRows {
    type Item = Result<Row, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let record = match self.records.read_record().transpose()? {
                Ok(record) => record,
                Err(error) => return Some(Err(error)),
            };
            if !self.layout.is_skipped(&record) {
                let mut values = self.map_cells(&record.cells);
                values.defect = self.layout.find_defect(&record);
                return Some(Ok(Row {
                    line: record.line,
                    cells: record.cells,
                    values,
                }));
            }
        }
    }
}

fn list_delimiters(options: &ReadOptions) -> &[u8] {
    (options.delimiter.as_ref()).map_or(&DELIMITERS[..], std::slice::from_ref)
}

/// Returns the earliest record with the most recognized column names.
fn find_header(prefix: &[u8], options: &ReadOptions) -> Option<Header> {
    let candidates = list_delimiters(options).iter().flat_map(|&delimiter| {
        (RecordReader::new(prefix, delimiter).into_records())
            .take(HEADER_SEARCH_ROWS)
            .map(move |record| {
                let is_known = |name: &&String| resolve_column(name, &options.columns).is_some();
                let known_count = record.cells.iter().filter(is_known).count();
                (
                    known_count,
                    Header {
                        delimiter,
                        line: record.line,
                        names: record.cells,
                    },
                )
            })
    });
    candidates
        .filter(|(known_count, _)| *known_count > 0)
        .min_by_key(|(known_count, header)| (Reverse(*known_count), header.line))
        .map(|(_, header)| header)
}

/// Returns the implied header of a list with one identifier of the default type per line.
fn infer_list_header(prefix: &[u8], options: &ReadOptions) -> Option<Header> {
    let delimiters = list_delimiters(options);
    // A first line without a digit or `@` may be the unknown name of a column.
    let starts_with_identifier = |&delimiter: &u8| {
        let first = RecordReader::new(prefix, delimiter).into_records().next();
        first.is_some_and(|record| {
            matches!(&record.cells[..], [cell] if cell.contains(|c: char| c.is_numeric() || c == '@'))
        })
    };
    (options.identifier_type.is_some() && delimiters.iter().all(starts_with_identifier)).then(
        || Header {
            delimiter: delimiters[0],
            line: 0,
            names: vec![Field::Value.to_string()],
        },
    )
}
