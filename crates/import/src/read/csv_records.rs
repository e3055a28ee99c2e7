//! Splits delimited text into records.

use std::io::BufRead;

use csv_core::ReadFieldResult;
use memchr::{memchr_iter, memchr2_iter};

use super::MAX_ROW_BYTES;
use crate::{ImportError, spreadsheet::unescape_cell};

#[derive(Clone, Default)]
pub(crate) struct Record {
    pub line: u64,
    pub cells: Vec<String>,
    /// The indexes of the cells that start with a quote, in ascending order.
    pub quoted_indexes: Vec<usize>,
    /// Whether the record has no invalid bytes.
    pub is_utf8: bool,
    /// Whether the input ends in this record, and not after its line ending.
    pub is_unterminated: bool,
    pub has_odd_quote_count: bool,
}

impl Record {
    pub fn is_quoted(&self, index: usize) -> bool {
        self.quoted_indexes.binary_search(&index).is_ok()
    }

    /// Returns the cell at `index` without padding, or an empty text if the record is shorter.
    pub fn get_text(&self, index: usize) -> &str {
        self.cells.get(index).map_or("", |cell| cell.trim())
    }

    /// Returns the cells that are not blank, with their indexes.
    pub fn list_filled_cells(&self) -> impl Iterator<Item = (usize, &String)> {
        (self.cells.iter().enumerate()).filter(|(_, cell)| !cell.trim().is_empty())
    }
}

struct LineCounter {
    /// The line of the next byte.
    line: u64,
    previous_byte: u8,
}

impl LineCounter {
    /// Advances past `bytes`. A line ends with CR, LF or both.
    fn count_lines(&mut self, bytes: &[u8]) {
        for index in memchr2_iter(b'\r', b'\n', bytes) {
            let previous_byte = *bytes[..index].last().unwrap_or(&self.previous_byte);
            self.line += u64::from([previous_byte, bytes[index]] != *b"\r\n");
        }
        self.previous_byte = *bytes.last().unwrap_or(&self.previous_byte);
    }
}

/// Splits text into records. `csv::Reader` is unsuitable: it buffers a record of any length, and
/// its line numbers point before preceding empty lines.
pub(crate) struct RecordReader<R> {
    input: R,
    parser: csv_core::Reader,
    lines: LineCounter,
    text: Vec<u8>,
    cell_ends: Vec<usize>,
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        Self {
            input,
            parser: csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            lines: LineCounter {
                line: 1,
                previous_byte: 0,
            },
            text: vec![0; MAX_ROW_BYTES],
            cell_ends: Vec::new(),
        }
    }

    /// Yields the records before the first error.
    pub fn into_records(mut self) -> impl Iterator<Item = Record> {
        std::iter::from_fn(move || self.read_record().ok().flatten())
    }

    pub fn read_record(&mut self) -> Result<Option<Record>, ImportError> {
        let (mut text_length, mut start_line, mut is_in_cell) = (0, None, false);
        let mut record = Record::default();
        self.cell_ends.clear();
        loop {
            let buffer = self.input.fill_buf().map_err(ImportError::Read)?;
            let (result, consumed, written) =
                (self.parser).read_field(buffer, &mut self.text[text_length..]);
            let mut bytes = &buffer[..consumed];
            if start_line.is_none() {
                let is_line_ending = |byte: &&u8| matches!(byte, b'\r' | b'\n');
                let offset = bytes.iter().take_while(is_line_ending).count();
                self.lines.count_lines(&bytes[..offset]);
                bytes = &bytes[offset..];
                start_line = (!bytes.is_empty()).then_some(self.lines.line);
            }
            if !is_in_cell && bytes.starts_with(b"\"") {
                record.quoted_indexes.push(self.cell_ends.len());
            }
            is_in_cell |= !bytes.is_empty();
            self.lines.count_lines(bytes);
            record.has_odd_quote_count ^= memchr_iter(b'"', bytes).count() % 2 == 1;
            self.input.consume(consumed);
            text_length += written;
            record.line = start_line.unwrap_or(self.lines.line);
            match result {
                ReadFieldResult::InputEmpty => {}
                ReadFieldResult::End => return Ok(None),
                ReadFieldResult::Field { record_end } if self.cell_ends.len() < MAX_ROW_BYTES => {
                    self.cell_ends.push(text_length);
                    is_in_cell = false;
                    if record_end {
                        record.is_unterminated = consumed == 0;
                        self.decode_cells(text_length, &mut record);
                        return Ok(Some(record));
                    }
                }
                ReadFieldResult::Field { .. } | ReadFieldResult::OutputFull => {
                    return Err(ImportError::RowTooLong {
                        line: record.line,
                        max_bytes: MAX_ROW_BYTES,
                    });
                }
            }
        }
    }

    fn decode_cells(&self, text_length: usize, record: &mut Record) {
        let record_text = str::from_utf8(&self.text[..text_length]).ok();
        let plain_text = record_text.filter(|text| !text.contains('\''));
        let mut start = 0;
        let cells = self.cell_ends.iter().map(|&end| {
            let range = std::mem::replace(&mut start, end)..end;
            match plain_text.and_then(|text| text.get(range.clone())) {
                Some(cell) => cell.to_owned(),
                None => unescape_cell(&String::from_utf8_lossy(&self.text[range])),
            }
        });
        record.cells = cells.collect();
        record.is_utf8 = record_text.is_some();
    }
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use super::*;

    #[test]
    fn lines_and_quotes_are_counted_across_buffer_boundaries() {
        let text = "a\r\n\r\n\"b\nc\",d,\"\"\r\re\"\n\n\"f";
        for capacity in 1..=text.len() {
            let input = BufReader::with_capacity(capacity, text.as_bytes());
            let records = (RecordReader::new(input, b',').into_records()).map(|record| {
                (
                    record.line,
                    record.quoted_indexes,
                    record.has_odd_quote_count,
                )
            });
            let expected = [
                (1, vec![], false),
                (3, vec![0, 2], false),
                (6, vec![], true),
                (8, vec![0], true),
            ];
            assert_eq!(Vec::from_iter(records), expected, "capacity {capacity}");
        }
    }
}
