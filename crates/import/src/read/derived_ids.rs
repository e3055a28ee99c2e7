//! Finds the rows of one file whose derived IDs depend on each other.
//!
//! A derived ID hashes the forms of normalization version 1, and cannot change without counting
//! saved rows twice. So aliases get one ID only where they are in one file.

use std::collections::{HashMap, HashSet};

use nilhaven_identifier::{IdentifierType, NormalizedIdentifier, Rules, is_missing_value};

use super::{
    Field, ParsedReport, ReadOptions, ReportReader, RowGroup,
    convert::{Cell, derive_report_id},
    split_reports::compute_hash,
};
use crate::ImportError;

#[derive(Default)]
pub(super) struct DerivedIds {
    /// The ID of the first row with an alias, by the hash of its content.
    alias_ids: HashMap<u64, String>,
    /// The hashes of the IDs that rows with a Java-form address have without that address.
    former_ids: HashSet<u64>,
    /// Those of `former_ids` that are the ID of another row.
    shared_ids: HashSet<u64>,
}

impl DerivedIds {
    /// Takes the groups of the file in order.
    pub fn add_group(&mut self, group: &RowGroup, options: &ReadOptions) {
        let row = &group.rows[0].values;
        let mut cells = (std::iter::once(row).chain(&row.nested)).flat_map(|values| &values.cells);
        if !row.has_report_id_column
            && cells.any(may_affect_other_rows)
            && let Ok(parsed) = group.convert(options)
        {
            self.former_ids
                .extend(parsed.former_report_id.as_ref().map(compute_hash));
            if let Some(content_id) = derive_content_id(&parsed)
                && content_id != parsed.report.report_id
            {
                (self.alias_ids.entry(compute_hash(content_id))).or_insert(parsed.report.report_id);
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
            && let Some(report_id) = self.alias_ids.get(&compute_hash(content_id))
        {
            parsed.report.report_id.clone_from(report_id);
        }
    }
}

/// Returns whether `cell` may have a Java-form address, an alias of an email address or a device,
/// or a marker such as `<NA>`, which version 1 read as a device.
fn may_affect_other_rows(Cell { field, text, .. }: &Cell) -> bool {
    let identifier_type = match field {
        Field::Identifier(IdentifierType::Ip) => return text.contains('/'),
        Field::Identifier(known @ (IdentifierType::Email | IdentifierType::Device)) => *known,
        Field::Value if text.contains('/') => return true,
        Field::Value if text.contains('@') => IdentifierType::Email,
        Field::Value => IdentifierType::Device,
        _ => return false,
    };
    (Rules::Version1.normalize(identifier_type, text, None)).is_ok_and(|form| {
        is_missing_value(text)
            || form.resolve_alias().is_some()
            || form.resolve_device_form().is_some()
            || select_lowest_form(&form) != form
    })
}

/// Returns an ID that is equal for all aliases, unless `parsed` lacks a cell or needs a lookup.
fn derive_content_id(parsed: &ParsedReport) -> Option<String> {
    let is_plain = parsed.dropped_cells.is_empty()
        && parsed.former_report_id.is_none()
        && parsed.misread_report_ids.is_empty();
    let identifiers = parsed.report.identifiers.iter().map(select_lowest_form);
    is_plain.then(|| derive_report_id(&parsed.report, identifiers.collect()))
}

/// Returns the lowest of the forms that the canonical `identifier` had in normalization version 2: upper
/// case, and with a UDID's hyphen. It determines which row gives its ID to the others.
fn select_lowest_form(identifier: &NormalizedIdentifier) -> NormalizedIdentifier {
    if identifier.identifier_type() != IdentifierType::Device {
        return identifier.clone();
    }
    let upper_case = identifier.value().to_ascii_uppercase();
    let hyphenated =
        (upper_case.split_at_checked(8)).map(|(chip_id, rest)| [chip_id, "-", rest].concat());
    (hyphenated.into_iter().chain([upper_case]))
        .filter_map(|value| {
            Rules::Version1
                .normalize(IdentifierType::Device, &value, None)
                .ok()
        })
        .filter(|form| form.resolve_device_form().as_ref() == Some(identifier))
        .filter(|form| {
            Rules::Current
                .normalize(IdentifierType::Device, form.value(), None)
                .is_ok()
                && form.resolve_alias().is_none()
        })
        .fold(identifier.clone(), Ord::min)
}
