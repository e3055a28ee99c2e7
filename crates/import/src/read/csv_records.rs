//! Splits delimited text into records.

use std::io::BufRead;

use csv_core::ReadRecordResult;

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

/// Splits text into records. `csv::Reader` is unsuitable: it buffers a record of any length, and
/// its line numbers point before preceding empty lines.
pub(super) struct RecordReader<R> {
    input: R,
    parser: csv_core::Reader,
    line: u64,
    previous_byte: u8,
    text: Vec<u8>,
    cell_ends: Vec<usize>,
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(input: R, delimiter: u8) -> Self {
        Self {
            input,
            parser: csv_core::ReaderBuilder::new().delimiter(delimiter).build(),
            line: 1,
            previous_byte: 0,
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
            for &byte in &buffer[..consumed] {
                match (self.previous_byte, byte) {
                    (b'\r', b'\n') => {}
                    (_, b'\r' | b'\n') => self.line += 1,
                    _ => start = start.or(Some((self.line, byte))),
                }
                has_odd_quote_count ^= byte == b'"';
                self.previous_byte = byte;
            }
            self.input.consume(consumed);
            text_length += written;
            cell_count += ended;
            let (line, first_byte) = start.unwrap_or((self.line, 0));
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
