//! The files of rejected rows and of dropped cells: the line, the cause, then the input's cells.

use std::{
    fs::{self, File, OpenOptions},
    io,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use crate::{ImportError, Rejection, spreadsheet::escape_cell};

pub(crate) struct RejectionWriter {
    path: PathBuf,
    header: Vec<String>,
    /// `None` until there is a rejection, so that a clean import leaves no file.
    writer: Option<csv::Writer<File>>,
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

    pub fn write_row(
        &mut self,
        rejection: &Rejection,
        cells: &[String],
    ) -> Result<(), ImportError> {
        let mut write = || {
            let writer = match &mut self.writer {
                Some(writer) => writer,
                None => {
                    let writer = self.writer.insert(open_writer(&self.path, 0)?);
                    // The byte-order mark makes a spreadsheet read the file as UTF-8.
                    io::Write::write_all(&mut writer.get_ref(), "\u{feff}".as_bytes())?;
                    write_record(writer, "line", "cause", &self.header)?;
                    writer
                }
            };
            write_record(writer, &rejection.line.to_string(), &rejection.cause, cells)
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

fn open_writer(path: &Path, length: u64) -> io::Result<csv::Writer<File>> {
    let file = OpenOptions::new()
        .create(true)
        .append(true)
        .mode(0o600)
        .open(path)?;
    file.set_len(length)?;
    Ok(csv::WriterBuilder::new().flexible(true).from_writer(file))
}

fn write_record(
    writer: &mut csv::Writer<File>,
    line: &str,
    cause: &str,
    cells: &[String],
) -> io::Result<()> {
    let record = [line, cause]
        .into_iter()
        .chain(cells.iter().map(String::as_str));
    Ok(writer.write_record(record.map(escape_cell))?)
}
