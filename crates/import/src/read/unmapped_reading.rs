//! The derived IDs that a row has if its identifier columns are read by their names.
//!
//! Releases up to 0.5.0 read a file so without asking. Its import with other columns would give each case a second ID.

use super::{
    Field, ReadOptions,
    convert::{Cell, RowValues},
    derived_ids::derive_report_id,
};

/// Returns the field of the column `name` if it has part of an identifier without `options.columns`.
pub(super) fn resolve_unmapped_column(name: &str, options: &ReadOptions) -> Option<Field> {
    if options.columns.is_empty() {
        return None;
    }
    Field::from_name(name).filter(|field| field.has_identifier_part())
}

impl RowValues {
    /// Returns the IDs of the row with [`Self::unmapped_cells`] as its identifiers, if those differ.
    pub(super) fn derive_unmapped_ids(&self, line: u64, options: &ReadOptions) -> Vec<String> {
        let is_identifier = |cell: &&Cell| cell.field.has_identifier_part();
        if self.has_report_id_column
            || self.unmapped_cells.is_empty()
            || (self.cells.iter().filter(is_identifier)).eq(&self.unmapped_cells)
        {
            return Vec::new();
        }
        let other_cells = self.cells.iter().filter(|cell| !is_identifier(cell));
        let unmapped = Self {
            cells: other_cells.chain(&self.unmapped_cells).cloned().collect(),
            unmapped_cells: Vec::new(),
            ..self.clone()
        };
        let Ok(parsed) = unmapped.convert(line, options) else {
            return Vec::from_iter(unmapped.derive_former_id(options));
        };
        let identifiers = parsed.report.iter_all_identifiers().cloned().collect();
        let content_id = derive_report_id(&parsed.report, identifiers);
        let mut ids = vec![parsed.report.report_id, content_id];
        ids.dedup();
        ids
    }
}
