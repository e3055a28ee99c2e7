//! The files of rejected rows and of dropped cells: the line, the cause, then the input's cells.

use std::{
    fs::{self, File, OpenOptions},
    io::{self, BufWriter, Write},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use crate::{ImportError, Rejection, spreadsheet::format_cell};

/// The columns before the input's.
pub(crate) const REJECTION_COLUMNS: [&str; 2] = ["line", "cause"];

/// Returns whether `cells` start with [`REJECTION_COLUMNS`].
pub(crate) fn has_rejection_header(cells: &[String]) -> bool {
    let names = cells.iter().map(|cell| cell.trim_matches('\u{feff}'));
    names.take(REJECTION_COLUMNS.len()).eq(REJECTION_COLUMNS)
}

pub(crate) struct RejectionWriter {
    path: PathBuf,
    header: Vec<String>,
    /// `None` until there is a rejection, so that a clean import leaves no file.
    writer: Option<BufWriter<File>>,
}

impl RejectionWriter {
    /// Keeps the first `length` bytes of the file, which a checkpoint covers.
    pub fn open(path: &Path, header: Vec<String>, length: u64) -> Result<Self, ImportError> {
        let mut rejections = Self {
            path: path.to_owned(),
            header,
            writer: None,
        };
        let result = if length > 0 {
            open_writer(path, length).map(|writer| rejections.writer = Some(writer))
        } else if path.is_file() {
            fs::remove_file(path)
        } else {
            Ok(())
        };
        result.map_err(ImportError::for_file(path))?;
        Ok(rejections)
    }

    /// `quoted_indexes` are those of the `cells` that the input had in quotes.
    pub fn write_row(
        &mut self,
        rejection: &Rejection,
        cells: &[String],
        quoted_indexes: &[usize],
    ) -> Result<(), ImportError> {
        let mut write = || {
            let writer = match &mut self.writer {
                Some(writer) => writer,
                None => {
                    let writer = self.writer.insert(open_writer(&self.path, 0)?);
                    // The byte-order mark makes a spreadsheet read the file as UTF-8.
                    writer.write_all("\u{feff}".as_bytes())?;
                    write_record(writer, REJECTION_COLUMNS, &self.header, &[])?;
                    writer
                }
            };
            let line = rejection.line.to_string();
            write_record(writer, [&line, &rejection.cause], cells, quoted_indexes)
        };
        write().map_err(ImportError::for_file(&self.path))
    }

    /// Makes the written rows durable, and returns the file's length.
    pub fn sync(&mut self) -> Result<u64, ImportError> {
        let Some(writer) = &mut self.writer else {
            return Ok(0);
        };
        let mut sync = || {
            writer.flush()?;
            writer.get_ref().sync_data()?;
            Ok(writer.get_ref().metadata()?.len())
        };
        sync().map_err(ImportError::for_file(&self.path))
    }
}

fn open_writer(path: &Path, length: u64) -> io::Result<BufWriter<File>> {
    let file = OpenOptions::new()
        .create(true)
        .append(true)
        .mode(0o600)
        .open(path)?;
    file.set_len(length)?;
    Ok(BufWriter::new(file))
}

fn write_record(
    writer: &mut impl Write,
    [line, cause]: [&str; 2],
    cells: &[String],
    quoted_indexes: &[usize],
) -> io::Result<()> {
    write!(writer, "{line},{}", format_cell(cause, false))?;
    for (index, cell) in cells.iter().enumerate() {
        let is_quoted = quoted_indexes.binary_search(&index).is_ok();
        write!(writer, ",{}", format_cell(cell, is_quoted))?;
    }
    writeln!(writer)
}
