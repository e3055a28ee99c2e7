//! Tells a CSV file's data rows from comments, footers and damaged rows.

use std::sync::LazyLock;

use nilhaven_identifier::is_missing_value;
use regex::Regex;

use super::csv_records::Record;

const COMMENT_MARKERS: [&str; 3] = ["#", "//", "--"];

/// What SQL clients and report generators print after the rows.
static FOOTER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?i-u)^[(*=\s-]*((\d+|no) (rows?|records?)\b|page \d|end of (report|file|data)|(completion time|elapsed|time):)";
    Regex::new(pattern).expect("the pattern is valid")
});

/// Closing text that has too few words for [`is_sentence`]: a label, a prompt, a time or a marker.
static SHORT_FOOTER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?xi)^(
          (sql|mysql|sqlite|db2\ =|[0-9]+)> .* | [a-z_]+=[\#>] (\ .*)? | (©|\(c\)|copyright) \ .*
        | (generated|exported|printed|created|run|date|user|source|filters?|count|rows|records) [:\ ] .* [0-9\ ] .*
        | [0-9]{1,4} [-/.] [0-9]{1,2} [-/.] [0-9]{1,4} ,?\ + [0-9]{1,2} : [0-9]{2} [0-9:.\ a-z+-]*
        | [*<\[\ ]* (confidential|internal|restricted|eof|end|trailer|exit|disconnected) [*>\];.\ ]*
    )$";
    Regex::new(pattern).expect("the pattern is valid")
});

pub(super) struct CsvLayout {
    pub delimiter: u8,
    pub header: Vec<String>,
    /// Whether every row starts like `#1001`, so that the marker is part of the data.
    pub has_marked_ids: bool,
    /// The indexes of the columns that accept nearly any text as an identifier.
    pub device_columns: Vec<usize>,
}

impl Record {
    /// Returns the text of the first cell after its comment marker, if it has one.
    pub fn strip_comment_marker(&self) -> Option<&str> {
        let first = self.cells.first()?.trim();
        (COMMENT_MARKERS.iter())
            .find_map(|marker| first.strip_prefix(marker))
            .filter(|_| !self.starts_with_quote && !is_missing_value(first))
    }
}

impl CsvLayout {
    /// Returns whether `record` certainly holds no report.
    pub fn is_skipped(&self, record: &Record) -> bool {
        let is_rule = |cell: &str| cell.bytes().all(|byte| b"-+= ".contains(&byte));
        let mut texts = (record.cells.iter().map(|cell| cell.trim())).filter(|cell| !is_rule(cell));
        let Some(first) = texts.next() else {
            return true;
        };
        let is_prose = |comment: &str| comment.starts_with(' ');
        let is_annotation = texts.next().is_none()
            && (record.strip_comment_marker().is_some_and(is_prose) || FOOTER.is_match(first));
        // Concatenated files and paged reports repeat the header.
        is_annotation || self.is_header(&record.cells)
    }

    fn is_header(&self, cells: &[String]) -> bool {
        let is_same = |(cell, name): (&String, &String)| {
            cell.trim_matches(['\u{feff}', '"'])
                .eq_ignore_ascii_case(name)
        };
        cells.len() >= self.header.len() && cells.iter().zip(&self.header).all(is_same)
    }

    /// Returns why the cells of `record` cannot be trusted to be what their columns say.
    pub fn find_defect(&self, record: &Record) -> Option<String> {
        let (cells, column_count) = (&record.cells, self.header.len());
        let describe_count = |advice| {
            let cell_count = cells.len();
            Some(format!(
                "the row has {cell_count} cells but the header has {column_count}; {advice}"
            ))
        };
        if !self.has_marked_ids && record.strip_comment_marker().is_some() {
            return Some("the row starts with a comment marker; delete it, or quote its first cell if it is data".to_owned());
        }
        if is_total_label(&cells[0]) {
            return Some("the row is a total, not a report; delete it".to_owned());
        }
        if cells
            .iter()
            .skip(column_count)
            .any(|cell| !cell.trim().is_empty())
        {
            return describe_count("check for an unquoted delimiter");
        }
        if let merged_row_count @ 1.. = self.count_merged_rows(cells) {
            return Some(format!(
                "a quoted cell contains {merged_row_count} lines that look like rows, and were not imported; check for an unclosed quote"
            ));
        }
        if record.is_unterminated && record.has_odd_quote_count {
            return Some("the file ends inside a quoted cell; it may be truncated".to_owned());
        }
        if self.has_only_closing_text(cells) {
            return Some("the row has only words in its device column, and may be a footer; delete it, or fill in another cell, such as a report_id, if it is data".to_owned());
        }
        // Spreadsheets omit trailing empty cells, so a short row needs a second sign of damage.
        if cells.len() >= column_count {
            None
        } else if record.is_unterminated {
            describe_count("the file may be truncated")
        } else if self.count_cells(&self.join_cells(cells)) >= column_count {
            describe_count("check for a stray quote")
        } else if cells.len() == 1 && self.device_columns.contains(&0) {
            describe_count("it may be a footer")
        } else {
            None
        }
    }

    fn has_only_closing_text(&self, cells: &[String]) -> bool {
        let mut filled = (cells.iter().enumerate()).filter(|(_, cell)| !cell.trim().is_empty());
        filled.next().is_some_and(|(index, cell)| {
            self.device_columns.contains(&index)
                // A comma in an unquoted sentence starts a cell with a space.
                && filled.all(|(_, rest)| rest.starts_with(' '))
                && (is_sentence(cell) || SHORT_FOOTER.is_match(cell.trim()))
        })
    }

    /// A stray quote merges the following rows into one cell, which may be an ignored one.
    fn count_merged_rows(&self, cells: &[String]) -> usize {
        let has_line_break = |cell: &String| cell.bytes().any(|byte| matches!(byte, b'\r' | b'\n'));
        if !cells.iter().any(has_line_break) {
            return 0;
        }
        let is_row = |line: &&str| self.count_cells(line) >= self.header.len();
        let count_later_rows = |text: &str| text.split(['\r', '\n']).skip(1).filter(is_row).count();
        let unquoted = self.join_cells(cells);
        if unquoted
            .split(['\r', '\n'])
            .next()
            .as_ref()
            .is_some_and(is_row)
        {
            // The line with the closing quote counts with the cells after that quote.
            count_later_rows(&unquoted)
        } else {
            cells.iter().map(|cell| count_later_rows(cell)).sum()
        }
    }

    fn join_cells(&self, cells: &[String]) -> String {
        cells.join(&char::from(self.delimiter).to_string())
    }

    fn count_cells(&self, line: &str) -> usize {
        line.split(char::from(self.delimiter)).count()
    }
}

/// Tells words from the device IDs that have spaces: user agents, composite fingerprints, serial
/// numbers in groups, and a model's name with a serial number.
fn is_sentence(text: &str) -> bool {
    if !text.trim().contains(char::is_whitespace) {
        return false;
    }
    let has_product_token = (text.as_bytes().windows(3))
        .any(|run| run[0].is_ascii_alphabetic() && run[1] == b'/' && run[2].is_ascii_digit());
    let tokens = || {
        (text.split_whitespace()).map(|token| token.trim_matches(|c: char| !c.is_alphanumeric()))
    };
    let is_word = |token: &&str| {
        token.chars().all(char::is_alphabetic) && token.contains(|c: char| !c.is_ascii_hexdigit())
    };
    let is_serial_number = |token: &str| {
        token.len() >= 6 && token.contains(char::is_alphabetic) && token.contains(char::is_numeric)
    };
    // Groups of upper-case letters are how product keys are written.
    let min_word_count = if tokens().any(is_serial_number) || !text.contains(char::is_lowercase) {
        3
    } else {
        2
    };
    !has_product_token && !text.contains('|') && tokens().filter(is_word).count() >= min_word_count
}

fn is_total_label(cell: &str) -> bool {
    let label = cell.split_once(':').map_or(cell, |(label, _)| label).trim();
    [
        "total",
        "totals",
        "subtotal",
        "grand total",
        "total rows",
        "total records",
    ]
    .iter()
    .any(|known| known.eq_ignore_ascii_case(label))
}
