//! Reads input text through a temporary file.

use std::fs;

use nilhaven_api::ValidReport;
use nilhaven_import::{ImportError, ReadOptions, ReportReader};

/// Returns the reports and the rejection messages.
pub fn read_with(
    content: impl AsRef<[u8]>,
    options: ReadOptions,
) -> Result<(Vec<ValidReport>, Vec<String>), ImportError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, content).unwrap();
    let (mut reports, mut messages) = (Vec::new(), Vec::new());
    for result in ReportReader::open(file.path(), options)? {
        match result? {
            Ok(parsed) => reports.push(parsed.report),
            Err(rejections) => messages.extend(rejections.iter().map(ToString::to_string)),
        }
    }
    Ok((reports, messages))
}
