//! Lists the rows of a result that differ from an earlier result.

use std::{fs::File, io::BufReader, path::Path};

use foldhash::HashMap;

use super::results::{PREVIOUS_COLUMNS, write_record};
use crate::{AtomicFile, ImportError, read::RecordReader};

/// The `verdict` and `flagged_by` of a row that nobody flags.
const UNFLAGGED: [&str; 2] = ["clear", "0"];

/// Reads a file that a screening has written.
struct ResultReader {
    records: RecordReader<BufReader<File>>,
    header: Vec<String>,
    /// The indexes of `key`, `verdict` and `flagged_by`.
    indexes: [usize; 3],
}

impl ResultReader {
    fn open(path: &Path) -> Result<Self, ImportError> {
        let file = File::open(path).map_err(ImportError::for_file(path))?;
        let mut records = RecordReader::new(BufReader::new(file), b',');
        let header = records.read_record()?.unwrap_or_default().cells;
        let find_column = |name| header.iter().position(|other| other == name);
        let names = ["key", "verdict", "flagged_by", PREVIOUS_COLUMNS[0]];
        // A file of changes lacks the unchanged rows, which would all be listed as changed.
        let [Some(key), Some(verdict), Some(flagged_by), None] = names.map(find_column) else {
            return Err(ImportError::NotScreeningResult {
                path: path.to_owned(),
                line: 1,
            });
        };
        Ok(Self {
            records,
            header,
            indexes: [key, verdict, flagged_by],
        })
    }

    /// Calls `handle_row` with the cells of each row, its key, and its `verdict` and `flagged_by`.
    fn read_rows(
        mut self,
        path: &Path,
        mut handle_row: impl FnMut(&[String], &str, [&str; 2]) -> Result<(), ImportError>,
    ) -> Result<(), ImportError> {
        while let Some(record) = self.records.read_record()? {
            if record.cells.len() != self.header.len() {
                return Err(ImportError::NotScreeningResult {
                    path: path.to_owned(),
                    line: record.line,
                });
            }
            let [key, verdict, flagged_by] = self.indexes.map(|index| record.cells[index].as_str());
            handle_row(&record.cells, key, [verdict, flagged_by])?;
        }
        Ok(())
    }
}

/// The `verdict` and `flagged_by` of each key that was not [`UNFLAGGED`].
pub(super) struct EarlierResult(HashMap<String, [String; 2]>);

impl EarlierResult {
    pub fn load(path: &Path) -> Result<Self, ImportError> {
        let mut states = HashMap::default();
        ResultReader::open(path)?.read_rows(path, |_, key, state| {
            if state != UNFLAGGED {
                states.insert(key.to_owned(), state.map(str::to_owned));
            }
            Ok(())
        })?;
        Ok(Self(states))
    }

    /// Writes the changed rows of the result at `result_path` to `changes_path`, and returns their number.
    pub fn write_changes(
        &self,
        result_path: &Path,
        changes_path: &Path,
    ) -> Result<u64, ImportError> {
        let reader = ResultReader::open(result_path)?;
        let mut file = AtomicFile::create(changes_path)?;
        let mut write_row = |cells: &[String], previous: [&str; 2]| {
            write_record(&mut file, cells.iter().map(String::as_str).chain(previous))
                .map_err(ImportError::for_file(changes_path))
        };
        write_row(&reader.header, PREVIOUS_COLUMNS)?;
        let mut change_count = 0;
        reader.read_rows(result_path, |cells, key, state| {
            let previous = self
                .0
                .get(key)
                .map(|previous| previous.each_ref().map(String::as_str));
            if state == previous.unwrap_or(UNFLAGGED) {
                return Ok(());
            }
            change_count += 1;
            write_row(cells, previous.unwrap_or_default())
        })?;
        file.commit()?;
        Ok(change_count)
    }
}
