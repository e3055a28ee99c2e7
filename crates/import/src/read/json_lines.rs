//! Splits JSON Lines input into chunks, which are parsed in parallel
//! (journal/measurements/import-at-scale.md).

use std::{
    collections::VecDeque,
    io::{BufRead, Read},
    sync::{Arc, mpsc},
};

use super::{
    MAX_ROW_BYTES, ReadOptions, Row, TextInput,
    json_rows::parse_json_row,
    survey::{Purpose, SharedSurvey, Survey},
};
use crate::ImportError;

/// A chunk ends after the line that reaches this size.
const CHUNK_BYTES: usize = 128 << 10;
/// Bounds the memory, and the cores in use.
const MAX_PENDING_CHUNKS: usize = 16;

/// Consecutive lines.
struct Chunk {
    first_line: u64,
    bytes: Vec<u8>,
    /// The failure that has ended the input after `bytes`.
    error: Option<ImportError>,
}

/// The rows of a chunk, and what they add to the survey.
type ParsedChunk = (Vec<Result<Row, ImportError>>, SharedSurvey);

impl Chunk {
    fn parse_rows(self, options: &ReadOptions, purpose: Option<Purpose>) -> ParsedChunk {
        let survey = Survey::new(purpose);
        let parse_line = |(bytes, line): (&[u8], u64)| {
            let (text, is_utf8) = match str::from_utf8(bytes) {
                Ok(text) => (text.into(), true),
                Err(_) => (String::from_utf8_lossy(bytes), false),
            };
            let text = text.trim_start_matches('\u{feff}').trim();
            (!text.is_empty()).then(|| Row {
                line,
                cells: vec![text.to_owned()],
                quoted_indexes: Vec::new(),
                values: parse_json_row(text, is_utf8, options, &survey),
            })
        };
        let lines = self
            .bytes
            .split(|&byte| byte == b'\n')
            .zip(self.first_line..);
        let rows = lines.filter_map(parse_line).map(Ok);
        (rows.chain(self.error.map(Err)).collect(), survey)
    }
}

/// Yields the non-empty lines in order. It ends after the first error.
pub(super) struct JsonRows {
    /// `None` after its end or an error.
    input: Option<TextInput>,
    options: Arc<ReadOptions>,
    survey: SharedSurvey,
    next_line: u64,
    pending_chunks: VecDeque<mpsc::Receiver<ParsedChunk>>,
    rows: std::vec::IntoIter<Result<Row, ImportError>>,
}

impl JsonRows {
    pub fn new(input: TextInput, options: Arc<ReadOptions>, survey: SharedSurvey) -> Self {
        Self {
            input: Some(input),
            options,
            survey,
            next_line: 1,
            pending_chunks: VecDeque::new(),
            rows: Default::default(),
        }
    }

    fn read_chunk(&mut self) -> Option<Chunk> {
        let mut input = self.input.take()?;
        let mut chunk = Chunk {
            first_line: self.next_line,
            bytes: Vec::with_capacity(CHUNK_BYTES),
            error: None,
        };
        while chunk.bytes.len() < CHUNK_BYTES {
            let start = chunk.bytes.len();
            let mut limited = input.by_ref().take(MAX_ROW_BYTES as u64 + 1);
            chunk.error = match limited.read_until(b'\n', &mut chunk.bytes) {
                Ok(0) => None,
                Ok(1..=MAX_ROW_BYTES) => {
                    self.next_line += 1;
                    continue;
                }
                Ok(_) => Some(ImportError::RowTooLong {
                    line: self.next_line,
                    max_bytes: MAX_ROW_BYTES,
                }),
                Err(error) => Some(ImportError::Read(error)),
            };
            chunk.bytes.truncate(start);
            return Some(chunk);
        }
        self.input = Some(input);
        Some(chunk)
    }
}

impl Iterator for JsonRows {
    type Item = Result<Row, ImportError>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.rows.len() == 0 {
            while self.pending_chunks.len() < MAX_PENDING_CHUNKS
                && let Some(chunk) = self.read_chunk()
            {
                let (options, (sender, receiver)) = (self.options.clone(), mpsc::channel());
                let purpose = self.survey.lock().purpose;
                // The send fails only if the reader has been dropped.
                rayon::spawn(move || drop(sender.send(chunk.parse_rows(&options, purpose))));
                self.pending_chunks.push_back(receiver);
            }
            let parsed = self.pending_chunks.pop_front()?.recv();
            let (rows, survey) = parsed.expect("a panic of the parser aborts the process");
            (self.survey.lock()).add_json_survey(std::mem::take(&mut survey.lock()));
            self.rows = rows.into_iter();
        }
        self.rows.next()
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use super::*;

    #[test]
    fn lines_keys_and_the_error_of_many_chunks_arrive_in_order() {
        const LINE_COUNT: u64 = 4_000;
        let padding = " ".repeat(1_000);
        let format_line = |line| match line {
            _ if line % 7 == 0 => "\r\n".to_owned(),
            LINE_COUNT => format!("{{\"report_id\":\"{line}\",\"late\":1}}\n"),
            _ => format!("{{\"report_id\":\"{line}\"}}{padding}\n"),
        };
        let mut text = String::from_iter((1..=LINE_COUNT).map(format_line));
        assert!(text.len() > CHUNK_BYTES * MAX_PENDING_CHUNKS);
        text += &"x".repeat(MAX_ROW_BYTES + 1);
        let survey = Survey::new(Some(Purpose::Import));
        let mut rows = JsonRows::new(Box::new(Cursor::new(text)), Arc::default(), survey.clone());
        for line in (1..=LINE_COUNT).filter(|line| line % 7 > 0) {
            let row = rows.next().unwrap().unwrap();
            assert_eq!(
                (row.line, row.get_report_id()),
                (line, Some(&*line.to_string()))
            );
        }
        assert!(matches!(
            rows.next(),
            Some(Err(ImportError::RowTooLong { line, .. })) if line == LINE_COUNT + 1
        ));
        assert!(rows.next().is_none());
        let keys = survey.lock().describe_columns(&ReadOptions::default());
        assert_eq!(keys, "report_id, \"late\" ignored");
    }
}
