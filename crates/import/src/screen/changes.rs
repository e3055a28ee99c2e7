//! Lists the rows of a result that differ from an earlier result.
//!
//! Rows of different customers can have the same identifiers, and so the same key. The other columns tell
//! them apart, except those whose values change between screenings, such as a balance. An omitted flag is
//! worse than a false alarm, so a column counts unless both results show that it is volatile.

use std::{
    collections::BTreeMap,
    fs::File,
    hash::{BuildHasher, Hash},
    io::{BufReader, Read, Write},
    path::{Path, PathBuf},
    sync::LazyLock,
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use foldhash::{HashMap, HashSet, quality::FixedState};
use regex::Regex;

use super::results::{PREVIOUS_COLUMNS, write_record};
use crate::{AtomicFile, ImportError, read::RecordReader};

/// The `verdict` and `flagged_by` of a row that nobody flags.
const UNFLAGGED: [&str; 2] = ["clear", "0"];
/// A spreadsheet saves a result with the delimiter of its locale.
const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];
/// The number of keys whose rows show which columns change.
const SAMPLE_KEYS: usize = 1_000;
/// A column of dates or amounts is volatile if more than one in this many rows has a new value.
const ROWS_PER_CHANGE: usize = 50;
/// Any column is volatile if most rows have a new value, unless fewer rows than this were compared.
const MIN_ROWS_FOR_MAJORITY: usize = 20;

/// Matches an empty cell, a date, a timestamp and a decimal amount.
static DATE_OR_AMOUNT: LazyLock<Regex> = LazyLock::new(|| {
    let date = r"(?:[0-9]{4}-[0-9]{2}-[0-9]{2}|[0-9]{1,2}[./][0-9]{1,2}[./][0-9]{4})(?:[T ][0-9]{1,2}:.*)?";
    Regex::new(&format!(
        r"^(?:{date}|'?[-+]?[0-9][0-9,. ]*[.,][0-9]{{2}})?$"
    ))
    .expect("the pattern is valid")
});

fn compute_hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

/// One row of a result.
struct ResultRow<'a> {
    cells: &'a [String],
    key: &'a str,
    /// Its `verdict` and `flagged_by`.
    state: [&'a str; 2],
    column_indexes: &'a [usize],
}

impl ResultRow<'_> {
    /// Returns a hash for each of the compared columns.
    fn hash_cells(&self) -> Vec<u64> {
        Vec::from_iter(
            (self.column_indexes.iter()).map(|index| compute_hash(self.cells[*index].trim())),
        )
    }
}

/// A file that a screening has written.
struct ResultFile {
    path: PathBuf,
    delimiter: u8,
    header: Vec<String>,
    /// The indexes of `key`, `verdict` and `flagged_by`.
    indexes: [usize; 3],
}

impl ResultFile {
    fn open(path: &Path) -> Result<Self, ImportError> {
        for delimiter in DELIMITERS {
            let header = open_records(path, delimiter)?.read_record()?;
            let header = header.unwrap_or_default().cells;
            let find_column = |name| header.iter().position(|other| other == name);
            let names = ["key", "verdict", "flagged_by", PREVIOUS_COLUMNS[0]];
            // A file of changes lacks the unchanged rows, which would all be listed as changed.
            if let [Some(key), Some(verdict), Some(flagged_by), None] = names.map(find_column) {
                return Ok(Self {
                    path: path.to_owned(),
                    delimiter,
                    header,
                    indexes: [key, verdict, flagged_by],
                });
            }
        }
        Err(ImportError::NotScreeningResult {
            path: path.to_owned(),
            line: 1,
        })
    }

    fn find_column(&self, name: &str) -> Option<usize> {
        (self.header.iter()).position(|other| other.trim() == name.trim())
    }

    /// Calls `handle_row` for each row. `columns` are the names of the compared columns.
    fn read_rows(
        &self,
        columns: &[String],
        mut handle_row: impl FnMut(ResultRow) -> Result<(), ImportError>,
    ) -> Result<(), ImportError> {
        let column_indexes = Vec::from_iter(columns.iter().flat_map(|name| self.find_column(name)));
        let mut records = open_records(&self.path, self.delimiter)?;
        records.read_record()?;
        while let Some(record) = records.read_record()? {
            if record.cells.iter().all(String::is_empty) {
                continue;
            }
            if record.cells.len() != self.header.len() {
                return Err(ImportError::NotScreeningResult {
                    path: self.path.clone(),
                    line: record.line,
                });
            }
            let [key, verdict, flagged_by] = self.indexes.map(|index| record.cells[index].as_str());
            handle_row(ResultRow {
                cells: &record.cells,
                key,
                state: [verdict, flagged_by],
                column_indexes: &column_indexes,
            })?;
        }
        Ok(())
    }
}

fn open_records(
    path: &Path,
    delimiter: u8,
) -> Result<RecordReader<BufReader<impl Read>>, ImportError> {
    let file = File::open(path).map_err(ImportError::for_file(path))?;
    let text = DecodeReaderBytesBuilder::new()
        .utf8_passthru(true)
        .strip_bom(true)
        .build(file);
    Ok(RecordReader::new(BufReader::new(text), delimiter))
}

/// The rows with the lowest keys.
#[derive(Default)]
struct KeySample {
    /// The cell hashes by key, or `None` for a key that several rows have.
    rows: BTreeMap<String, Option<Vec<u64>>>,
    /// The positions of the compared columns that have had a value other than a date or an amount.
    text_columns: HashSet<usize>,
}

impl KeySample {
    fn add_row(&mut self, row: &ResultRow) {
        if let Some(hashes) = self.rows.get_mut(row.key) {
            *hashes = None;
        } else if self.rows.len() < SAMPLE_KEYS
            || self
                .rows
                .keys()
                .next_back()
                .is_some_and(|last| row.key < last.as_str())
        {
            self.rows.insert(row.key.to_owned(), Some(row.hash_cells()));
            for (position, index) in row.column_indexes.iter().enumerate() {
                if !self.text_columns.contains(&position)
                    && !DATE_OR_AMOUNT.is_match(row.cells[*index].trim())
                {
                    self.text_columns.insert(position);
                }
            }
        }
        if self.rows.len() > SAMPLE_KEYS {
            self.rows.pop_last();
        }
    }

    /// Returns the positions, among `column_count` compared columns, of those that are not volatile between `self` and `later`.
    fn find_stable_columns(&self, later: &Self, column_count: usize) -> Vec<usize> {
        let pairs = Vec::from_iter(
            (self.rows.iter())
                .filter_map(|(key, hashes)| hashes.as_ref().zip(later.rows.get(key)?.as_ref())),
        );
        let is_volatile = |index: usize| {
            let change_count = (pairs.iter())
                .filter(|(earlier, later)| earlier[index] != later[index])
                .count();
            if change_count < 2 {
                return false;
            }
            let has_text = [self, later]
                .iter()
                .any(|sample| sample.text_columns.contains(&index));
            let cell_pairs = (pairs.iter()).map(|(earlier, later)| (earlier[index], later[index]));
            let is_export_label = HashSet::from_iter(cell_pairs).len() == 1;
            is_export_label
                || (!has_text && change_count > pairs.len() / ROWS_PER_CHANGE)
                || (pairs.len() >= MIN_ROWS_FOR_MAJORITY && change_count > pairs.len() / 2)
        };
        (0..column_count)
            .filter(|index| !is_volatile(*index))
            .collect()
    }
}

/// The rows of one key that were not [`UNFLAGGED`].
struct EarlierRows {
    state: [String; 2],
    cell_hashes: Vec<Vec<u64>>,
}

pub(super) struct EarlierResult {
    /// The columns that both results have, and that spell no identifier.
    columns: Vec<String>,
    rows: HashMap<String, EarlierRows>,
    sample: KeySample,
}

impl EarlierResult {
    /// `columns` are the names of the new result's input columns that spell no identifier.
    pub fn load(path: &Path, columns: impl Iterator<Item = String>) -> Result<Self, ImportError> {
        let file = ResultFile::open(path)?;
        let columns = Vec::from_iter(columns.filter(|name| file.find_column(name).is_some()));
        let (mut rows, mut sample) = (HashMap::default(), KeySample::default());
        file.read_rows(&columns, |row| {
            sample.add_row(&row);
            if row.state != UNFLAGGED {
                let earlier = (rows.entry(row.key.to_owned())).or_insert_with(|| EarlierRows {
                    state: row.state.map(str::to_owned),
                    cell_hashes: Vec::new(),
                });
                earlier.cell_hashes.push(row.hash_cells());
            }
            Ok(())
        })?;
        Ok(Self {
            columns,
            rows,
            sample,
        })
    }

    /// Writes the changed rows of the result at `result_path` to `changes_path`, and returns their number.
    pub fn write_changes(
        &self,
        result_path: &Path,
        changes_path: &Path,
        byte_order_mark: &str,
    ) -> Result<u64, ImportError> {
        let result = ResultFile::open(result_path)?;
        let (mut sample, mut later_rows) = (KeySample::default(), Vec::new());
        result.read_rows(&self.columns, |row| {
            sample.add_row(&row);
            if let Some((key, _)) = self.rows.get_key_value(row.key) {
                later_rows.push((key, row.hash_cells()));
            }
            Ok(())
        })?;
        let stable_columns = self.sample.find_stable_columns(&sample, self.columns.len());
        let identify_row = |key: &str, hashes: &[u64]| {
            compute_hash((
                key,
                Vec::from_iter(stable_columns.iter().map(|index| hashes[*index])),
            ))
        };
        // If rows that nothing tells apart have become more, any of them may be the new one.
        let mut growths = HashMap::<u64, i64>::default();
        for (key, hashes) in later_rows {
            *growths.entry(identify_row(key, &hashes)).or_default() += 1;
        }
        for (key, earlier) in &self.rows {
            for hashes in &earlier.cell_hashes {
                *growths.entry(identify_row(key, hashes)).or_default() -= 1;
            }
        }

        let mut file = AtomicFile::create(changes_path)?;
        (file.write_all(byte_order_mark.as_bytes()))
            .map_err(ImportError::for_file(changes_path))?;
        let mut write_row = |cells: &[String], previous: [&str; 2]| {
            write_record(&mut file, cells.iter().map(String::as_str).chain(previous))
                .map_err(ImportError::for_file(changes_path))
        };
        write_row(&result.header, PREVIOUS_COLUMNS)?;
        let mut change_count = 0;
        result.read_rows(&self.columns, |row| {
            // A row that is no longer flagged is listed even if its other cells have changed.
            let is_new =
                || row.state != UNFLAGGED && growths[&identify_row(row.key, &row.hash_cells())] > 0;
            let previous = (self.rows.get(row.key).filter(|_| !is_new()))
                .map(|earlier| earlier.state.each_ref().map(String::as_str));
            if row.state == previous.unwrap_or(UNFLAGGED) {
                return Ok(());
            }
            change_count += 1;
            write_row(row.cells, previous.unwrap_or_default())
        })?;
        file.commit()?;
        Ok(change_count)
    }
}
