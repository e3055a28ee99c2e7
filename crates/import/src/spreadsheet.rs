//! Writes CSV cells, with reversible escaping of those that a spreadsheet would evaluate as formulas.

/// A spreadsheet in another locale splits cells at these characters, even inside quotes.
const SEGMENT_ENDS: [char; 5] = [',', ';', '\t', '\r', '\n'];

/// Apostrophes are skipped, so that a segment which looks escaped is escaped again.
fn is_formula(segment: &str) -> bool {
    segment
        .trim_start_matches(|c: char| c.is_whitespace() || matches!(c, '\'' | '"'))
        .starts_with(['=', '+', '-', '@', '＝', '＋', '－', '＠'])
}

/// Inserts an apostrophe before every segment of `cell` that starts a formula.
fn escape_cell(cell: &str) -> String {
    (cell.split_inclusive(SEGMENT_ENDS))
        .flat_map(|segment| [if is_formula(segment) { "'" } else { "" }, segment])
        .collect()
}

/// Returns `cell` as it is written between commas: escaped, and in quotes if it `is_quoted` or needs them.
pub(crate) fn format_cell(cell: &str, is_quoted: bool) -> String {
    let needs_quotes = cell.contains([',', '"', '\r', '\n']);
    if !is_quoted && !needs_quotes {
        return escape_cell(cell);
    }
    // Import keeps the white space around a quoted report ID.
    let text = if is_quoted { cell } else { cell.trim() };
    format!("\"{}\"", escape_cell(text).replace('"', "\"\""))
}

/// Inverts [`escape_cell`].
pub(crate) fn unescape_cell(cell: &str) -> String {
    if !cell.contains('\'') {
        return cell.to_owned();
    }
    (cell.split_inclusive(SEGMENT_ENDS))
        .map(|segment| {
            segment
                .strip_prefix('\'')
                .filter(|rest| is_formula(rest))
                .unwrap_or(segment)
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn escaping_is_reversible_and_leaves_no_formula(cell in "[=+@a'\" ,;\t\n-]{0,12}") {
            let escaped = escape_cell(&cell);
            for segment in escaped.split(SEGMENT_ENDS) {
                prop_assert!(!segment.trim_start().starts_with(['=', '+', '-', '@']));
            }
            prop_assert_eq!(unescape_cell(&escaped), cell);
        }
    }
}
