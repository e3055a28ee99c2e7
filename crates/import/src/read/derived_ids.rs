//! The IDs of rows without a `report_id`.
//!
//! The ID is a hash of the canonical content. Releases up to 0.5.0 hashed the forms of normalization
//! version 1, which differ for aliases and markers, and 0.5.0 also gave a row the ID of an alias in the
//! same file. These *spelling IDs* are looked up before the upload, and nothing new is saved under one.

use std::collections::{HashMap, HashSet};

use nilhaven_api::{DERIVED_ID_PREFIX, ValidReport};
use nilhaven_identifier::{IdentifierType, NormalizedIdentifier, Rules, is_missing_value};

use super::{
    Field, ParsedReport, ReadOptions, ReportReader, RowGroup,
    convert::Cell,
    identifiers::{WIDENED_TYPES, is_valid_after_0_6},
    split_reports::compute_hash,
};
use crate::ImportError;

/// A report that an earlier release would have saved for a row, without a cell that was invalid then.
pub(crate) struct FormerReport {
    pub report_id: String,
    /// Whether that cell is an IP address in Java's form, which release 0.3.0 dropped.
    pub lacks_java_address: bool,
    /// Whether another row of the file has just that content.
    pub is_other_row: bool,
}

#[derive(Default)]
pub(super) struct DerivedIds {
    /// The spelling IDs that differ from a report's ID, by the hash of that ID.
    alias_ids: HashMap<u64, Vec<String>>,
    /// The hashes of the IDs of the rows' [`FormerReport`]s.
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
            let former_reports = parsed.former_reports.iter();
            (self.former_ids).extend(former_reports.map(|former| compute_hash(&former.report_id)));
            for spelling_id in parsed.spelling_ids {
                let ids =
                    (self.alias_ids.entry(compute_hash(&parsed.report.report_id))).or_default();
                if !ids.contains(&spelling_id) {
                    ids.push(spelling_id);
                }
            }
        }
    }

    /// Reads the file again if a row has a [`FormerReport`]. Call it after the last [`Self::add_group`].
    pub fn find_shared_ids(
        &mut self,
        open_reader: impl FnOnce() -> Result<ReportReader, ImportError>,
    ) -> Result<(), ImportError> {
        let former_ids = std::mem::take(&mut self.former_ids);
        if !former_ids.is_empty() {
            for result in open_reader()? {
                let Ok(parsed) = result? else { continue };
                let ids = (parsed.spelling_ids.iter()).chain([&parsed.report.report_id]);
                let id_hashes = ids.map(compute_hash);
                (self.shared_ids).extend(id_hashes.filter(|hash| former_ids.contains(hash)));
            }
        }
        Ok(())
    }

    /// Replaces the spelling ID of `parsed` with the ID of its content.
    pub fn adjust_report(&self, parsed: &mut ParsedReport) {
        for former in &mut parsed.former_reports {
            former.is_other_row = self.shared_ids.contains(&compute_hash(&former.report_id));
        }
        let content_id = derive_report_id(
            &parsed.report,
            parsed.report.iter_all_identifiers().cloned().collect(),
        );
        let alias_ids = self.alias_ids.get(&compute_hash(&content_id));
        if alias_ids.is_some() || content_id != parsed.report.report_id {
            let own_id = std::mem::replace(&mut parsed.report.report_id, content_id);
            let other_ids = alias_ids.into_iter().flatten().filter(|id| **id != own_id);
            parsed.spelling_ids = [&own_id].into_iter().chain(other_ids).cloned().collect();
        }
    }
}

/// Returns whether `cell` may have a value that an earlier release dropped, an alias of an email address or a device,
/// or a marker such as `<NA>`, which version 1 read as a device.
fn may_affect_other_rows(Cell { field, text, .. }: &Cell) -> bool {
    let may_have_been_dropped =
        || (WIDENED_TYPES.iter()).any(|identifier_type| is_valid_after_0_6(*identifier_type, text));
    let identifier_type = match field {
        Field::AccountNumber => return text.contains([' ', '-']),
        Field::Identifier(IdentifierType::Ip) => return text.contains('/'),
        Field::Identifier(known @ (IdentifierType::Email | IdentifierType::Device)) => *known,
        Field::Identifier(other) => return is_valid_after_0_6(*other, text),
        Field::Value if text.contains('/') => return true,
        Field::Value if text.contains('@') => IdentifierType::Email,
        Field::Value if may_have_been_dropped() => return true,
        Field::Value => IdentifierType::Device,
        _ => return false,
    };
    (Rules::Version1.normalize(identifier_type, text, None)).is_ok_and(|form| {
        is_missing_value(text)
            || form.resolve_alias().is_some()
            || form.resolve_device_form().is_some()
    })
}

/// Lists what earlier releases saved for the row of `report`. `version_1` has the forms that all of them read.
/// Release 0.3.0 dropped `java_addresses`, and every release up to 0.6.0 dropped `newly_valid`.
pub(super) fn list_former_reports(
    report: &ValidReport,
    version_1: &[NormalizedIdentifier],
    [java_addresses, newly_valid]: [&[NormalizedIdentifier]; 2],
) -> Vec<FormerReport> {
    let mut former_reports = Vec::<FormerReport>::new();
    let mut add_report = |report_id: String, lacks_java_address| {
        if !(former_reports.iter()).any(|former| former.report_id == report_id) {
            former_reports.push(FormerReport {
                report_id,
                lacks_java_address,
                is_other_row: false,
            });
        }
    };
    if !version_1.is_empty() && !java_addresses.is_empty() {
        add_report(derive_report_id(report, version_1.to_vec()), true);
    }
    let is_dropped =
        |form: &NormalizedIdentifier| newly_valid.contains(form) && !version_1.contains(form);
    if newly_valid.iter().any(is_dropped) {
        let forms = [version_1, java_addresses].concat();
        let content = (report.iter_all_identifiers()).filter(|form| !is_dropped(form));
        for identifiers in [Vec::from_iter(content.cloned()), forms.clone()] {
            if !identifiers.is_empty() {
                add_report(derive_report_id(report, identifiers), false);
            }
        }
        for alias_id in derive_alias_ids(report, &forms) {
            add_report(alias_id, false);
        }
    }
    former_reports
}

/// Returns the spelling IDs that `report` had if an earlier file spelled its `identifiers`, which are
/// forms of version 1, as their common aliases.
pub(super) fn derive_alias_ids(
    report: &ValidReport,
    identifiers: &[NormalizedIdentifier],
) -> Vec<String> {
    /// Bounds the lookups for one row. Beyond it, only one identifier is respelled at a time.
    const MAX_COMBINATIONS: usize = 16;
    let mut respellings = Vec::<Vec<NormalizedIdentifier>>::new();
    for (index, identifier) in identifiers.iter().enumerate() {
        let aliases = identifier.list_aliases();
        let earlier_count = match (respellings.len() + 1) * (aliases.len() + 1) {
            ..=MAX_COMBINATIONS => respellings.len(),
            _ => 0,
        };
        for alias in aliases {
            let mut bases = respellings[..earlier_count].to_vec();
            bases.push(identifiers.to_vec());
            for base in &mut bases {
                base[index] = alias.clone();
            }
            respellings.append(&mut bases);
        }
    }
    Vec::from_iter((respellings.into_iter()).map(|forms| derive_report_id(report, forms)))
}

/// Hashes the canonical content, so that every spelling of a row gets the same ID in every file.
/// The input is pinned by a test: changing it would count imported reports twice. If a canonical form
/// changes, the ID under the previous form must become a spelling ID.
pub(super) fn derive_report_id(
    report: &ValidReport,
    mut identifiers: Vec<NormalizedIdentifier>,
) -> String {
    identifiers.sort_unstable();
    identifiers.dedup();
    let mut hasher = blake3::Hasher::new_derive_key("nilhaven import report ID v1");
    let numbers = [
        report.confirmed_at_ms.to_string(),
        report
            .expires_at_ms
            .map(|time| time.to_string())
            .unwrap_or_default(),
        report
            .amount_minor
            .map(|amount| amount.to_string())
            .unwrap_or_default(),
    ];
    let texts = [
        report.category.as_str(),
        report.currency.as_deref().unwrap_or_default(),
    ];
    let parts = (numbers.iter().map(String::as_bytes))
        .chain(texts.map(str::as_bytes))
        .chain(identifiers.iter().map(NormalizedIdentifier::as_bytes));
    for part in parts {
        // No part contains a zero byte.
        hasher.update(part).update(&[0]);
    }
    format!("{DERIVED_ID_PREFIX}{}", &hasher.finalize().to_hex()[..32])
}
