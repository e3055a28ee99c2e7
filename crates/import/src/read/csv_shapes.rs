//! Finds misplaced text in device columns, which accept nearly anything, by comparing rows.

use std::sync::LazyLock;

use nilhaven_identifier::{IdentifierType, is_missing_value, normalize};
use regex::Regex;

use super::{
    Field, category::resolve_category, csv_header::NUMBERED_NAME, csv_layout::CsvLayout,
    csv_records::Record,
};

/// Words, such as a person's or a column's name. The last one may have a digit: `analyst1`.
static WORDS: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"^(?:\p{Lu}?\p{Ll}+[ _]?)+(?:ID)?[0-9]?$").expect("the pattern is valid")
});

/// A part of a person's name, such as `O'Neil`, `Mary-Ann`, `van der Berg` or `Mary J.`.
static PERSONAL_NAME: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"^(?:\p{Ll}+ )*(?:(?:\p{L}['’])?\p{Lu}\p{Ll}+[ -]?)+(?: \p{Lu}\.?)?$";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A column's name, such as `Case-No.`, `deviceHash` or `FINGERPRINT_V2`. Only a version has a digit.
static COLUMN_NAME: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"^(?:(?:\p{Lu}?[\p{Ll}\p{Lo}\p{M}]{2,}[ _.-]*)+(?:ID|Id|N[or]\.?)?|(?:\p{Lu}{2,}[ _.-]*)+)(?:[ _][Vv][0-9])?$";
    Regex::new(pattern).expect("the pattern is valid")
});

/// The words in the labels of totals in common languages, in lower case.
#[rustfmt::skip]
const TOTAL_WORDS: &[&str] = &[
    "total", "grand", "sum", "count", "général", "general", "geral", "somme", "suma", "soma",
    "totale", "complessivo", "somma", "gesamt", "gesamtsumme", "gesamtergebnis", "insgesamt",
    "summe", "zwischensumme", "ergebnis", "anzahl", "totaal", "eindtotaal", "totalt", "summa",
    "totalsumma", "yhteensä", "razem", "celkem", "spolu", "összesen", "ukupno", "toplam", "genel",
    "jumlah", "σύνολο", "итого", "итог", "общий", "всего", "всього", "разом", "общо", "المجموع",
    "الإجمالي", "कुल", "รวม", "合计", "总计", "合計", "總計", "総計", "합계", "총합계",
];

/// A word of any script. A random ID has digits or mixed case.
static LABEL_WORD: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"^(?:\p{Lu}+|\p{Lu}?[\p{Ll}\p{Lo}\p{Lm}\p{M}'’]+)$";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A count or a sum: a number that is too short for an ID, or has thousands separators.
static QUANTITY: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"^(?:0|[1-9][0-9]{0,6}|[0-9]{1,3}(?:[.,'’][0-9]{3}){1,2})(?:[.,][0-9]{1,2})?$";
    Regex::new(pattern).expect("the pattern is valid")
});

/// A number, a space and a value, as in a printed data frame.
static INDEXED_VALUE: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"^(0|[1-9][0-9]{0,8})[.):]? +\S").expect("the pattern is valid"));

/// Shorter numbers and codes have equal lengths by chance.
const MIN_PLAIN_ID_BYTES: usize = 8;

/// What the IDs of one format have in common.
#[derive(PartialEq)]
enum IdShape {
    /// The letters and the punctuation before a number or a code, such as `dev-`.
    Prefix(String),
    /// The punctuation and the length of any other ID.
    Layout(String, usize),
}

impl IdShape {
    fn from_text(text: &str) -> Option<Self> {
        if !text.contains(char::is_numeric) || text.contains([' ', '@']) || WORDS.is_match(text) {
            return None;
        }
        let first_part = text.split_inclusive(['-', '_']).next()?;
        if first_part.len() > 1 && !first_part.contains(char::is_numeric) {
            return Some(Self::Prefix(first_part.to_owned()));
        }
        let separators = text.replace(char::is_alphanumeric, "");
        // Dates and amounts have punctuation, but no letters.
        let is_id = text.len() >= MIN_PLAIN_ID_BYTES
            && (separators.is_empty() || text.contains(char::is_alphabetic));
        is_id.then_some(Self::Layout(separators, text.len()))
    }
}

/// The layout of the first row that has a device.
pub(super) struct FirstDeviceRow {
    index: usize,
    device_length: usize,
    is_quoted: bool,
    shape: IdShape,
    /// The ignored columns in which that row has text of another shape.
    text_columns: Vec<usize>,
}

impl CsvLayout {
    /// Returns `None` if the first device among `rows` does not look like an ID.
    pub(super) fn find_first_device_row(&self, rows: &[&Record]) -> Option<FirstDeviceRow> {
        let &index = self.device_columns.first()?;
        let row = (rows.iter()).find(|row| !is_missing_value(row.get_text(index)))?;
        let shape = IdShape::from_text(row.get_text(index))?;
        let has_other_text = |&column: &usize| {
            let text = row.get_text(column);
            !is_missing_value(text) && IdShape::from_text(text).as_ref() != Some(&shape)
        };
        Some(FirstDeviceRow {
            index,
            device_length: row.get_text(index).len(),
            is_quoted: row.is_quoted(index),
            text_columns: self.list_ignored_columns().filter(has_other_text).collect(),
            shape,
        })
    }

    fn list_ignored_columns(&self) -> impl Iterator<Item = usize> {
        (0..self.fields.len()).filter(|&index| self.fields[index].is_none())
    }

    /// Returns the first row with a device, and the unquoted device of `record` if it has another shape.
    fn find_unusual_device<'a>(&self, record: &'a Record) -> Option<(&FirstDeviceRow, &'a str)> {
        let first = self.first_device_row.as_ref()?;
        let device = record.get_text(first.index);
        let is_usual = record.is_quoted(first.index)
            || is_missing_value(device)
            // Some random IDs have no digit.
            || device.len() == first.device_length && device.len() >= MIN_PLAIN_ID_BYTES
            || IdShape::from_text(device).as_ref() == Some(&first.shape);
        (!is_usual).then_some((first, device))
    }

    /// Returns whether `record` has only words, unlike the first row. It may be a header without a
    /// known name, or the rest of a cell with a line break.
    pub(super) fn has_only_words(&self, record: &Record) -> bool {
        record.list_filled_cells().nth(1).is_some()
            && (record.list_filled_cells()).all(|(_, cell)| WORDS.is_match(cell.trim()))
            && self.find_unusual_device(record).is_some()
            && !self.has_valid_category(record)
    }

    /// Returns whether `record` has only a label and quantities, such as `Gesamt,12`, and one of
    /// them is its device, although the first row has an ID there.
    pub(super) fn has_shape_of_total(&self, record: &Record) -> bool {
        let Some(first) = &self.first_device_row else {
            return false;
        };
        let is_doubtful_device = |&index: &usize| {
            let device = record.get_text(index);
            !is_missing_value(device)
                // Quotes mean nothing in a file that has them everywhere.
                && (first.is_quoted || !record.is_quoted(index))
                // Some random IDs have no digit.
                && first.shape != IdShape::Layout(String::new(), device.len())
        };
        let list_cells = || {
            record
                .list_filled_cells()
                .map(|(_, cell)| split_terms(cell))
        };
        self.device_columns.iter().any(is_doubtful_device)
            && (list_cells().flatten())
                .all(|term| LABEL_WORD.is_match(term) || QUANTITY.is_match(term))
            && (list_cells().take(1).flatten()).any(|term| LABEL_WORD.is_match(term))
            && list_cells().flatten().any(|term| QUANTITY.is_match(term))
            && !self.has_valid_category(record)
            && !self.has_checked_identifier(record)
    }

    /// Returns whether `record` has only [`TOTAL_WORDS`] and quantities, whatever the other rows have.
    pub(super) fn has_total_label(&self, record: &Record) -> bool {
        let is_label = |term: &str| TOTAL_WORDS.contains(&&*term.to_lowercase());
        let mut terms = (record.list_filled_cells()).flat_map(|(_, cell)| split_terms(cell));
        !self.device_columns.is_empty()
            && terms.next().is_some_and(is_label)
            && terms.all(|term| is_label(term) || QUANTITY.is_match(term))
            && self.has_unconfirmed_device(record)
    }

    /// Returns the line of the first of `rows` if it may be the header, and this layout's header a
    /// title: its cells look like column names, and the next device is an ID of another format.
    pub(super) fn find_unnamed_header_line(&self, rows: &[&Record]) -> Option<u64> {
        let (record, later_rows) = rows.split_first()?;
        let next = self.find_first_device_row(later_rows)?;
        let device = record.get_text(next.index);
        // Some random IDs have no digit.
        let has_same_format = match &next.shape {
            IdShape::Prefix(prefix) => device.starts_with(prefix),
            IdShape::Layout(_, length) => device.len() == *length,
        };
        let is_name = |text: &str| COLUMN_NAME.is_match(text) || NUMBERED_NAME.is_match(text);
        (!has_same_format
            && (record.list_filled_cells()).all(|(_, cell)| is_name(cell.trim()))
            && self.has_unconfirmed_device(record))
        .then_some(record.line)
    }

    /// Returns whether `record` has a device, and no quotes, category or other identifier that mark it as data.
    fn has_unconfirmed_device(&self, record: &Record) -> bool {
        let is_fully_quoted = record.quoted_indexes.len() >= record.cells.len().max(2);
        (self.device_columns.iter()).any(|&index| {
            !is_missing_value(record.get_text(index))
                && (is_fully_quoted || !record.is_quoted(index))
        }) && !self.has_valid_category(record)
            && !self.has_checked_identifier(record)
    }

    fn has_valid_category(&self, record: &Record) -> bool {
        record.list_filled_cells().any(|(index, cell)| {
            self.fields.get(index) == Some(&Some(Field::Category))
                && resolve_category(cell.trim(), &self.options.category_labels).is_ok()
        })
    }

    /// Returns whether an ignored column of `record` has what the first row has as its device,
    /// and the device column has something else.
    pub(super) fn has_moved_device(&self, record: &Record) -> bool {
        self.find_unusual_device(record).is_some_and(|(first, _)| {
            (first.text_columns.iter()).any(|&index| {
                IdShape::from_text(record.get_text(index)).as_ref() == Some(&first.shape)
            })
        })
    }

    /// Like [`Self::has_moved_device`], if the device column has no ID. A file may mix several formats.
    pub(super) fn has_text_as_device(&self, record: &Record) -> bool {
        (self.find_unusual_device(record))
            .is_some_and(|(_, text)| IdShape::from_text(text).is_none())
            && self.has_moved_device(record)
    }

    /// Returns whether `record` has cells like `Lind,Bo,d-1`, where `Bo` is in a device column and
    /// the others are ignored. `Lind, Bo` needs no ID after it if the first row has one as its device.
    pub(super) fn has_split_name(&self, record: &Record) -> bool {
        let is_name = |index: usize| {
            let text = record.get_text(index);
            text.starts_with(char::is_uppercase) && WORDS.is_match(text)
                || PERSONAL_NAME.is_match(text)
        };
        let is_padded =
            |index: usize| (record.cells.get(index)).is_some_and(|cell| cell.starts_with(' '));
        let continues_text = |index: usize| {
            let text = record.get_text(index);
            is_padded(index)
                && !is_padded(index + 1)
                && self.is_split_text(&record.cells[index - 1..=index])
                && !is_missing_value(text)
                && !text.contains(char::is_numeric)
        };
        let is_ignored = |index: usize| self.fields.get(index) == Some(&None);
        (self.device_columns.iter()).any(|&index| {
            index > 0
                && is_ignored(index - 1)
                && !record.is_quoted(index - 1)
                && !record.is_quoted(index)
                && match (is_name(index - 1) && is_name(index), continues_text(index)) {
                    (false, false) => false,
                    (true, true) if self.find_unusual_device(record).is_some() => true,
                    _ => {
                        is_ignored(index + 1)
                            && IdShape::from_text(record.get_text(index + 1)).is_some()
                    }
                }
        })
    }

    /// Rejects a file whose first column has identifiers, but starts with a row number in all `rows`.
    pub(super) fn check_no_index_column(&self, rows: &[&Record]) -> Result<(), String> {
        /// A trunk prefix or a calling code is a number before a space, too.
        const MIN_OTHER_ROWS: usize = 3;
        if !self
            .fields
            .first()
            .copied()
            .flatten()
            .is_some_and(|field| field.has_identifier())
        {
            return Ok(());
        }
        let parse_index = |row: &&Record| {
            let captures = INDEXED_VALUE
                .captures(row.get_text(0))
                .filter(|_| !row.is_quoted(0))?;
            captures[1].parse::<u64>().ok()
        };
        let Some(indexes) = rows.iter().map(parse_index).collect::<Option<Vec<_>>>() else {
            return Ok(());
        };
        let starts_at_beginning = indexes.first().is_some_and(|&first| first <= 1);
        let is_index = match self.device_columns.contains(&0) {
            true => {
                // An IMEI or a MAC address loses its spaces.
                let is_standard_id = |row: &&Record| {
                    normalize(IdentifierType::Device, row.get_text(0), None)
                        .is_ok_and(|device| !device.value().contains(' '))
                };
                (starts_at_beginning || indexes.len() >= MIN_OTHER_ROWS)
                    && indexes.is_sorted_by(|left, right| left < right)
                    && !rows.iter().any(is_standard_id)
            }
            false => {
                starts_at_beginning
                    && indexes.len() >= MIN_OTHER_ROWS
                    && indexes.is_sorted_by(|left, right| left + 1 == *right)
            }
        };
        match is_index {
            true => Err("each row starts with a row number and a space; remove the numbers, or quote the cells if they are data".to_owned()),
            false => Ok(()),
        }
    }
}

/// Returns the words and numbers of `cell`, without the punctuation and symbols around them.
fn split_terms(cell: &str) -> impl Iterator<Item = &str> {
    (cell.split_whitespace())
        .map(|term| term.trim_matches(|c: char| !c.is_alphanumeric()))
        .filter(|term| !term.is_empty())
}
