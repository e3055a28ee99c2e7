//! Splits delimited text into records.

use std::io::BufRead;

use csv_core::ReadRecordResult;
use memchr::{memchr_iter, memchr2_iter};

use super::MAX_ROW_BYTES;
use crate::{ImportError, spreadsheet::unescape_cell};

pub(super) struct Record {
    pub line: u64,
    pub cells: Vec<String>,
    pub starts_with_quote: bool,
    /// Whether the input ends in this record, and not after its line ending.
    pub is_unterminated: bool,
    pub has_odd_quote_count: bool,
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
pub(super) struct RecordReader<R> {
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
            cell_ends: vec![0; MAX_ROW_BYTES],
        }
    }

    /// Yields the records before the first error.
    pub fn into_records(mut self) -> impl Iterator<Item = Record> {
        std::iter::from_fn(move || self.read_record().ok().flatten())
    }

    pub fn read_record(&mut self) -> Result<Option<Record>, ImportError> {
        let (mut text_length, mut cell_count, mut start) = (0, 0, None);
        let mut has_odd_quote_count = false;
        loop {
            let buffer = self.input.fill_buf().map_err(ImportError::Read)?;
            let (result, consumed, written, ended) = self.parser.read_record(
                buffer,
                &mut self.text[text_length..],
                &mut self.cell_ends[cell_count..],
            );
            let mut bytes = &buffer[..consumed];
            if start.is_none()
                && let Some(offset) = bytes.iter().position(|byte| !matches!(byte, b'\r' | b'\n'))
            {
                self.lines.count_lines(&bytes[..offset]);
                start = Some((self.lines.line, bytes[offset]));
                bytes = &bytes[offset..];
            }
            self.lines.count_lines(bytes);
            has_odd_quote_count ^= memchr_iter(b'"', bytes).count() % 2 == 1;
            self.input.consume(consumed);
            text_length += written;
            cell_count += ended;
            let (line, first_byte) = start.unwrap_or((self.lines.line, 0));
            match result {
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::End => return Ok(None),
                ReadRecordResult::OutputFull | ReadRecordResult::OutputEndsFull => {
                    return Err(ImportError::RowTooLong {
                        line,
                        max_bytes: MAX_ROW_BYTES,
                    });
                }
                ReadRecordResult::Record => {
                    let record_text = str::from_utf8(&self.text[..text_length]).ok();
                    let plain_text = record_text.filter(|text| !text.contains('\''));
                    let mut start = 0;
                    let cells = self.cell_ends[..cell_count].iter().map(|&end| {
                        let range = std::mem::replace(&mut start, end)..end;
                        match plain_text.and_then(|text| text.get(range.clone())) {
                            Some(cell) => cell.to_owned(),
                            None => unescape_cell(&String::from_utf8_lossy(&self.text[range])),
                        }
                    });
                    return Ok(Some(Record {
                        line,
                        cells: cells.collect(),
                        starts_with_quote: first_byte == b'"',
                        is_unterminated: consumed == 0,
                        has_odd_quote_count,
                    }));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use super::*;

    #[test]
    fn lines_and_quotes_are_counted_across_buffer_boundaries() {
        let text = "a\r\n\r\n\"b\nc\",d\r\re\"\n\n\"f";
        for capacity in 1..=text.len() {
            let input = BufReader::with_capacity(capacity, text.as_bytes());
            let records = (RecordReader::new(input, b',').into_records()).map(|record| {
                (
                    record.line,
                    record.starts_with_quote,
                    record.has_odd_quote_count,
                )
            });
            let expected = [
                (1, false, false),
                (3, true, false),
                (6, false, true),
                (8, true, true),
            ];
            assert_eq!(Vec::from_iter(records), expected, "capacity {capacity}");
        }
    }
}
