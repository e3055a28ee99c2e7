//! Finds the rows of one file whose derived IDs depend on each other.
//!
//! A derived ID hashes the forms of normalization version 1, and cannot change without counting
//! saved rows twice. So aliases get one ID only where they are in one file, or where a lookup finds the other.

use std::collections::{HashMap, HashSet};

use nilhaven_identifier::{
    IdentifierType, NormalizedIdentifier, Rules, is_missing_value, may_be_phone_alias,
};

use super::{
    Field, ParsedReport, ReadOptions, ReportReader, RowGroup,
    convert::{Cell, RowValues, derive_report_id},
    split_reports::compute_hash,
};
use crate::ImportError;

/// Bounds the lookups for a row whose content is in a file under many aliases.
const MAX_ALIAS_IDS: usize = 8;

#[derive(Default)]
pub(super) struct DerivedIds {
    /// The IDs of the first rows with an alias, by the hash of their content.
    alias_ids: HashMap<u64, Vec<String>>,
    /// The hashes of the IDs that rows with a Java-form address have without that address.
    former_ids: HashSet<u64>,
    /// Those of `former_ids` that are the ID of another row.
    shared_ids: HashSet<u64>,
}

impl DerivedIds {
    /// Takes the groups of the file in order.
    pub fn add_group(&mut self, group: &RowGroup, options: &ReadOptions) {
        let row = &group.rows[0].values;
        let has_relevant_cell = |values: &RowValues| {
            (values.cells.iter()).any(|cell| may_affect_other_rows(cell, values, options))
        };
        if !row.has_report_id_column
            && (std::iter::once(row).chain(&row.nested)).any(has_relevant_cell)
            && let Ok(parsed) = group.convert(options)
        {
            self.former_ids
                .extend(parsed.former_report_id.as_ref().map(compute_hash));
            if let Some(content_id) = derive_content_id(&parsed)
                && content_id != parsed.report.report_id
            {
                let ids = self.alias_ids.entry(compute_hash(content_id)).or_default();
                if ids.len() < MAX_ALIAS_IDS && !ids.contains(&parsed.report.report_id) {
                    ids.reserve_exact(1);
                    ids.push(parsed.report.report_id);
                }
            }
        }
    }

    /// Reads the file again if it has a Java-form address. Call it after the last [`Self::add_group`].
    pub fn find_shared_ids(
        &mut self,
        open_reader: impl FnOnce() -> Result<ReportReader, ImportError>,
    ) -> Result<(), ImportError> {
        let former_ids = std::mem::take(&mut self.former_ids);
        if !former_ids.is_empty() {
            for result in open_reader()? {
                let id_hash = result?
                    .ok()
                    .map(|parsed| compute_hash(&parsed.report.report_id));
                self.shared_ids
                    .extend(id_hash.filter(|hash| former_ids.contains(hash)));
            }
        }
        Ok(())
    }

    /// Adjusts `parsed`, whose ID is derived, to the other rows of its file.
    pub fn adjust_report(&self, parsed: &mut ParsedReport) {
        parsed.is_former_id_shared = (parsed.former_report_id.as_ref())
            .is_some_and(|former_id| self.shared_ids.contains(&compute_hash(former_id)));
        if !self.alias_ids.is_empty()
            && let Some(content_id) = derive_content_id(parsed)
            && let Some(ids) = self.alias_ids.get(&compute_hash(&content_id))
        {
            parsed.report.report_id.clone_from(&ids[0]);
            parsed.equivalent_report_ids = [&[content_id], &ids[1..]].concat();
        }
    }
}

/// Returns whether `cell` of `values` may have a Java-form address, an alias, or a marker such as
/// `<NA>`, which version 1 read as a device.
fn may_affect_other_rows(cell: &Cell, values: &RowValues, options: &ReadOptions) -> bool {
    let (text, country) = (&cell.text, values.get_country(options));
    let cell_type = match cell.field {
        Field::Identifier(identifier_type) => Some(identifier_type),
        Field::Value => values.parse_value_type(options).ok(),
        _ => None,
    };
    let identifier_type = match cell_type {
        Some(IdentifierType::Ip) if text.contains('/') => return true,
        Some(IdentifierType::Phone) if may_be_phone_alias(text, country) => IdentifierType::Phone,
        Some(known @ (IdentifierType::Email | IdentifierType::Device | IdentifierType::Ip)) => {
            known
        }
        _ => return false,
    };
    (Rules::Version1.normalize(identifier_type, text, country)).is_ok_and(|form| {
        is_missing_value(text)
            || form.resolve_alias().is_some()
            || !form.list_equivalents().is_empty()
    })
}

/// Returns an ID that is equal for all aliases, unless `parsed` lacks a cell or needs a lookup.
fn derive_content_id(parsed: &ParsedReport) -> Option<String> {
    let select_form = |identifier: &NormalizedIdentifier| {
        (identifier.list_equivalents().into_iter()).fold(identifier.clone(), Ord::min)
    };
    let is_plain = parsed.dropped_cells.is_empty()
        && parsed.former_report_id.is_none()
        && parsed.misread_report_ids.is_empty();
    let identifiers = parsed.report.identifiers.iter().map(select_form);
    is_plain.then(|| derive_report_id(&parsed.report, identifiers.collect()))
}
