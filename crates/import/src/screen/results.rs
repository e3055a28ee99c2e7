//! Writes the result of a screening: each input row with its verdict.

use std::{
    fs::{File, TryLockError},
    io::{BufWriter, Read, Seek, SeekFrom, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use encoding_rs::{Encoding, UTF_8};
use nilhaven_api::Verdict;

use super::{
    ScreenSummary,
    querier::{Answer, Block},
};
use crate::{ImportError, ReadOptions, read::IdentifierRow, spreadsheet::format_cell};

const LINE_COLUMN: &str = "line";
/// The columns after those of the input.
const RESULT_COLUMNS: [&str; 7] = [
    "verdict",
    "flagged_by",
    "score_sum",
    "flagged_types",
    "error",
    "key",
    "caveats",
];
/// The columns that a file of changes adds.
pub(super) const PREVIOUS_COLUMNS: [&str; 2] = ["previous_verdict", "previous_flagged_by"];

pub(super) fn write_record<'a>(
    output: &mut impl Write,
    cells: impl IntoIterator<Item = &'a str>,
) -> std::io::Result<()> {
    let cells = Vec::from_iter(cells.into_iter().map(|cell| format_cell(cell, false)));
    writeln!(output, "{}", cells.join(","))
}

/// Returns whether `prefix`, the start of a file, has the header of a result or of its changes.
pub(crate) fn is_result_header(prefix: &[u8]) -> bool {
    let header = prefix
        .split(|byte| *byte == b'\n')
        .next()
        .unwrap_or_default();
    header.starts_with(format!("{LINE_COLUMN},").as_bytes())
        && String::from_utf8_lossy(header).contains(&RESULT_COLUMNS[..6].join(","))
}

/// Returns the name that the input's column `name` has in a result.
pub(super) fn rename_column(name: &str) -> String {
    let mut own_names = (RESULT_COLUMNS.iter().chain(&PREVIOUS_COLUMNS)).chain([&LINE_COLUMN]);
    match own_names.any(|own_name| own_name.eq_ignore_ascii_case(name.trim())) {
        true => format!("input_{}", name.trim()),
        false => name.to_owned(),
    }
}

/// Returns the start of a result. A spreadsheet reads UTF-8 only after a byte-order mark, and other
/// programs may not expect one, so it is empty if the input is UTF-8 without one.
pub(super) fn select_byte_order_mark(
    input_path: &Path,
    options: &ReadOptions,
) -> Result<&'static str, ImportError> {
    let mut prefix = Vec::new();
    (File::open(input_path).and_then(|file| file.take(3).read_to_end(&mut prefix)))
        .map_err(ImportError::for_file(input_path))?;
    let is_plain_utf8 = options.encoding == UTF_8 && Encoding::for_bom(&prefix).is_none();
    Ok(if is_plain_utf8 { "" } else { "\u{feff}" })
}

/// Appends rows to the file of an unfinished result.
pub(super) struct ResultWriter {
    path: PathBuf,
    writer: BufWriter<File>,
    input_columns: Vec<String>,
    skip_invalid: bool,
}

impl ResultWriter {
    /// Opens and locks `path`, which only its owner can read. [`Self::truncate_file`] must follow.
    pub fn open(
        path: &Path,
        input_header: &[String],
        skip_invalid: bool,
    ) -> Result<Self, ImportError> {
        let mut options = File::options();
        let file = (options.write(true).create(true).mode(0o600).open(path))
            .map_err(ImportError::for_file(path))?;
        // A file system without locks is no reason to refuse.
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            return Err(ImportError::ScreeningRunning(path.to_owned()));
        }
        Ok(Self {
            path: path.to_owned(),
            writer: BufWriter::new(file),
            input_columns: input_header
                .iter()
                .map(|name| rename_column(name))
                .collect(),
            skip_invalid,
        })
    }

    /// Keeps the first `length` bytes of the file. An empty file gets its header.
    pub fn truncate_file(&mut self, length: u64, byte_order_mark: &str) -> Result<(), ImportError> {
        let mut truncate = || {
            self.writer.get_ref().set_len(length)?;
            self.writer.seek(SeekFrom::Start(length))?;
            if length > 0 {
                return Ok(());
            }
            self.writer.write_all(byte_order_mark.as_bytes())?;
            let input_columns = self.input_columns.iter().map(String::as_str);
            write_record(
                &mut self.writer,
                [LINE_COLUMN]
                    .into_iter()
                    .chain(input_columns)
                    .chain(RESULT_COLUMNS),
            )
        };
        truncate().map_err(ImportError::for_file(&self.path))
    }

    /// Writes the rows of `block`, adds them to `summary`, and returns the line of the last one.
    pub fn write_block(
        &mut self,
        block: &Block,
        summary: &mut ScreenSummary,
    ) -> Result<u64, ImportError> {
        let mut last_line = 0;
        for row in &block.rows {
            let answers = Vec::from_iter(
                row.identifiers
                    .iter()
                    .map(|identifier| block.get_answer(identifier)),
            );
            let results = Vec::from_iter(answers.iter().map(|answer| answer.result));
            let worst = (results.iter())
                .max_by_key(|result| (result.verdict, result.flagged_by, result.score_sum))
                // The invalid identifier may be the flagged one.
                .filter(|result| {
                    result.verdict != Verdict::Clear || row.error.is_none() || self.skip_invalid
                });
            let (verdict, counter) = match worst.map(|result| result.verdict) {
                Some(Verdict::Clear) => ("clear", &mut summary.clear),
                Some(Verdict::Suspicious) => ("suspicious", &mut summary.suspicious),
                Some(Verdict::KnownFraud) => ("known_fraud", &mut summary.known_fraud),
                None => ("invalid", &mut summary.invalid),
            };
            *counter += 1;
            summary.rows += 1;
            summary.identifiers += results.len() as u64;
            let mut flagged_types = Vec::from_iter(
                (row.identifiers.iter().zip(&results))
                    .filter(|(_, result)| result.verdict != Verdict::Clear)
                    .map(|(identifier, _)| identifier.identifier_type().to_string()),
            );
            flagged_types.dedup();
            let result_cells: [&str; RESULT_COLUMNS.len()] = [
                verdict,
                &worst.map_or_else(String::new, |result| result.flagged_by.to_string()),
                &worst.map_or_else(String::new, |result| result.score_sum.to_string()),
                &flagged_types.join(" "),
                row.error.as_deref().unwrap_or_default(),
                &compute_key(row),
                &record_caveats(&answers, summary).join(" "),
            ];
            let line = row.line.to_string();
            // A defective row may have more or fewer cells than the header.
            let input_cells = (0..self.input_columns.len())
                .map(|index| row.cells.get(index).map_or("", String::as_str));
            write_record(
                &mut self.writer,
                [line.as_str()]
                    .into_iter()
                    .chain(input_cells)
                    .chain(result_cells),
            )
            .map_err(ImportError::for_file(&self.path))?;
            last_line = row.line;
        }
        Ok(last_line)
    }

    /// Makes the written rows durable, and returns the file's length.
    pub fn sync_file(&mut self) -> Result<u64, ImportError> {
        let mut sync = || {
            self.writer.flush()?;
            self.writer.get_ref().sync_data()?;
            self.writer.stream_position()
        };
        sync().map_err(ImportError::for_file(&self.path))
    }
}

/// Returns the names of the caveats that one of a row's `answers` has, and counts them in `summary`.
fn record_caveats(answers: &[Answer], summary: &mut ScreenSummary) -> Vec<&'static str> {
    let mut names = Vec::new();
    if answers.iter().any(|answer| answer.may_include_expired) {
        summary.may_include_expired += 1;
        names.push("may_include_expired");
    }
    if (answers.iter()).any(|answer| answer.may_use_former_report_age) {
        summary.may_use_former_report_age += 1;
        names.push("may_use_former_report_age");
    }
    names
}

/// Returns a text that depends only on the valid identifiers of `row`, and on whether it has an error. It starts with a letter, so that no
/// spreadsheet reads it as a number.
fn compute_key(row: &IdentifierRow) -> String {
    let mut hasher = blake3::Hasher::new();
    hasher.update(&[row.error.is_some().into()]);
    for identifier in &row.identifiers {
        let bytes = identifier.as_bytes();
        hasher
            .update(&(bytes.len() as u64).to_le_bytes())
            .update(bytes);
    }
    format!("k{}", &hasher.finalize().to_hex()[..24])
}
