//! Lists the rows of a result that differ from an earlier result.
//!
//! Rows of different customers can have the same identifiers, and so the same key. The mapping's `row_key`
//! tells them apart. Without one, all other columns do, since an omitted flag is worse than a false alarm.

use std::{
    fs::File,
    hash::BuildHasher,
    io::{BufReader, Read, Write},
    path::{Path, PathBuf},
};

use encoding_rs_io::DecodeReaderBytesBuilder;
use foldhash::{HashMap, quality::FixedState};

use super::results::{PREVIOUS_COLUMNS, rename_column, write_record};
use crate::{
    AtomicFile, IdentifierReader, ImportError,
    read::{JSON_COLUMN, RecordReader, list_values, select_values},
};

/// The `verdict` and `flagged_by` of a row that nobody flags.
const UNFLAGGED: [&str; 2] = ["clear", "0"];
/// A spreadsheet saves a result with the delimiter of its locale.
const DELIMITERS: [u8; 3] = [b',', b';', b'\t'];

/// One row of a result.
struct ResultRow<'a> {
    cells: &'a [String],
    key: &'a str,
    /// Its `verdict` and `flagged_by`.
    state: [&'a str; 2],
    row_key: &'a RowKey,
    column_indexes: &'a [usize],
}

/// What tells apart the rows with one key.
struct RowKey {
    columns: Vec<String>,
    /// If not empty, the only column has JSON objects, of which these values count.
    json_paths: Vec<String>,
}

impl ResultRow<'_> {
    fn compute_identity(&self) -> u64 {
        let cells =
            Vec::from_iter((self.column_indexes.iter()).map(|index| self.cells[*index].trim()));
        let hasher = FixedState::default();
        match &self.row_key.json_paths[..] {
            [] => hasher.hash_one((self.key, cells)),
            paths => {
                let leaves = list_values(cells[0]);
                let values = paths.iter().map(|path| select_values(&leaves, path));
                hasher.hash_one((self.key, Vec::from_iter(values)))
            }
        }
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

    /// Calls `handle_row` for each row.
    fn read_rows(
        &self,
        row_key: &RowKey,
        mut handle_row: impl FnMut(ResultRow) -> Result<(), ImportError>,
    ) -> Result<(), ImportError> {
        let column_indexes = Vec::from_iter(
            row_key
                .columns
                .iter()
                .flat_map(|name| self.find_column(name)),
        );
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
                row_key,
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

pub(super) struct EarlierResult {
    row_key: RowKey,
    /// The state of each key that was not [`UNFLAGGED`].
    states: HashMap<String, [String; 2]>,
    /// The number of such rows with each identity.
    row_counts: HashMap<u64, u64>,
}

impl EarlierResult {
    /// `reader` has the input of the new result.
    pub fn load(path: &Path, reader: &IdentifierReader) -> Result<Self, ImportError> {
        let file = ResultFile::open(path)?;
        let (header, key_names) = (&reader.reader.header, &reader.reader.options.row_key);
        let is_json = reader.has_json_rows() && !key_names.is_empty();
        let mut columns = match is_json {
            true => vec![JSON_COLUMN.to_owned()],
            false => Vec::from_iter(
                (reader.list_key_columns().into_iter()).map(|index| rename_column(&header[index])),
            ),
        };
        let is_shared = |name: &String| file.find_column(name).is_some();
        if let Some(column) = columns
            .iter()
            .find(|name| !key_names.is_empty() && !is_shared(name))
        {
            return Err(ImportError::RowKeyMissing {
                path: path.to_owned(),
                column: column.clone(),
            });
        }
        columns.retain(is_shared);
        let json_paths = if is_json {
            key_names.clone()
        } else {
            Vec::new()
        };
        let row_key = RowKey {
            columns,
            json_paths,
        };
        let (mut states, mut row_counts) = (HashMap::default(), HashMap::default());
        file.read_rows(&row_key, |row| {
            if row.state != UNFLAGGED {
                (states.entry(row.key.to_owned())).or_insert_with(|| row.state.map(str::to_owned));
                *row_counts.entry(row.compute_identity()).or_default() += 1;
            }
            Ok(())
        })?;
        Ok(Self {
            row_key,
            states,
            row_counts,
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
        let mut later_counts = HashMap::<u64, u64>::default();
        result.read_rows(&self.row_key, |row| {
            if self.states.contains_key(row.key) {
                *later_counts.entry(row.compute_identity()).or_default() += 1;
            }
            Ok(())
        })?;
        // If rows that nothing tells apart have become more, any of them may be the new one.
        let has_grown = |identity| later_counts.get(&identity) > self.row_counts.get(&identity);

        let mut file = AtomicFile::create(changes_path)?;
        (file.write_all(byte_order_mark.as_bytes()))
            .map_err(ImportError::for_file(changes_path))?;
        let mut write_row = |cells: &[String], previous: [&str; 2]| {
            write_record(&mut file, cells.iter().map(String::as_str).chain(previous))
                .map_err(ImportError::for_file(changes_path))
        };
        write_row(&result.header, PREVIOUS_COLUMNS)?;
        let mut change_count = 0;
        result.read_rows(&self.row_key, |row| {
            // A row that is no longer flagged is listed even if its other cells have changed.
            let is_new = || row.state != UNFLAGGED && has_grown(row.compute_identity());
            let previous = (self.states.get(row.key).filter(|_| !is_new()))
                .map(|state| state.each_ref().map(String::as_str));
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
