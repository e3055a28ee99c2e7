//! Finds the title of a second section of a CSV file, whose rows may have another status than the first's.

use std::collections::HashSet;

use super::{csv_layout::CsvLayout, csv_records::Record, device_format::is_text};
use crate::ImportError;

#[derive(Default)]
pub(super) struct SectionCheck {
    /// The letters of each title above the header. A paged report repeats them with other numbers.
    known_titles: HashSet<String>,
    /// The last line of the last record that is not blank.
    previous_line: u64,
    has_rows: bool,
    /// The line of a new title since the last report, and whether an empty line precedes it.
    title: Option<(u64, bool)>,
}

impl SectionCheck {
    /// Takes the records in order. Fails if a new title precedes a repeated header, or follows an empty line and precedes a report.
    pub fn add_record(
        &mut self,
        record: &Record,
        layout: &CsvLayout,
        header_line: u64,
    ) -> Result<(), ImportError> {
        let mut cells = record.list_filled_cells().map(|(_, cell)| cell);
        let Some(first_cell) = cells.next() else {
            return Ok(());
        };
        let follows_gap = self.previous_line + 1 < record.line;
        let line_breaks = record.cells.iter().flat_map(|cell| cell.matches('\n'));
        self.previous_line = record.line + line_breaks.count() as u64;
        let list_letters = || first_cell.replace(|c: char| !c.is_alphabetic(), "");
        if record.line <= header_line || layout.header.len() < 2 {
            (self.known_titles).extend((record.line < header_line).then(list_letters));
        } else if cells.next().is_none() && is_text(first_cell) && !layout.has_report(record) {
            if self.has_rows
                && !layout.is_annotation(record)
                && !self.known_titles.contains(&list_letters())
            {
                self.title.get_or_insert((record.line, follows_gap));
            }
        } else if let Some((line, follows_gap)) = self.title.take()
            && (layout.is_header(record) || follows_gap && layout.has_report(record))
        {
            return Err(ImportError::SectionTitle { line });
        } else {
            self.has_rows = true;
        }
        Ok(())
    }
}
