//! Converts the lines of a backup to the reports and retractions that a restore sends.

use nilhaven_api::{
    FieldError, NormalizedIdentifier, Provenance, PurgedRevision, ReportOutcome, ReportRequest,
    Role, Rules, ServiceLevel, ValidReport, check_identifier_count, limits::MAX_REPORT_IDENTIFIERS,
    normalize_identifiers, validate_report_id,
};
use nilhaven_crypto::token_proof::PROOF_BYTES;

use crate::{
    ImportError,
    backup_file::{Entry, Line, create_damage_error},
    restore_revisions::{PROVENANCE_VERSION, RevisionSelection, Selection},
    upload::TokenProof,
};

/// A device has up to three forms, besides a spelling that only release 0.4.0 accepted.
const MAX_EXPORTED_IDENTIFIERS: usize = 4 * MAX_REPORT_IDENTIFIERS;

#[derive(Default)]
pub(crate) struct Entries {
    pub reports: Vec<ValidReport>,
    /// One for each report.
    pub token_proofs: Vec<TokenProof>,
    pub retracted_ids: Vec<String>,
    pub purges: Vec<PurgedRevision>,
    /// The reports that are left out, because another line replaces them.
    pub omitted: Vec<(String, ReportOutcome)>,
    pub levels: Vec<ServiceLevel>,
}

/// `uses_proofs` is whether the member accepts the token proofs of the lines.
pub(crate) fn parse_entries(
    lines: &[Line],
    backup_version: u32,
    revisions: &RevisionSelection,
    uses_proofs: bool,
) -> Result<Entries, ImportError> {
    let mut entries = Entries::default();
    for (line, bytes) in lines {
        let result = match serde_json::from_slice(bytes) {
            Ok(Entry::Report(entry))
                if let selection = revisions.classify_report(&entry)
                    && selection != Selection::Selected =>
            {
                let outcome = match selection {
                    Selection::Conflict => ReportOutcome::Conflict,
                    _ => ReportOutcome::Duplicate,
                };
                entries.omitted.push((entry.report.report_id, outcome));
                Ok(())
            }
            Ok(Entry::Report(entry)) => validate_report(&entry.report).map(|mut report| {
                report.keep_device_forms(&entry.report.list_exported_devices());
                entries.levels.extend(entry.list_service_levels());
                let (proofs, provenance) = Provenance::split_token_proof(&entry.token_proof);
                entries.token_proofs.push(match uses_proofs {
                    true => TokenProof {
                        unproven_count: count_unproven(&entry.report, &report, proofs),
                        text: entry.token_proof,
                    },
                    false => TokenProof {
                        unproven_count: report.identifiers.len() + count_added_forms(&report),
                        text: provenance.to_string(),
                    },
                });
                entries.reports.push(report);
            }),
            Ok(Entry::Retracted(id)) => validate_report_id(&id).map(|()| {
                if backup_version >= PROVENANCE_VERSION {
                    entries.retracted_ids.push(id);
                } else if revisions.is_amended_after_retraction(&id) {
                    entries.omitted.push((id, ReportOutcome::Conflict));
                } else {
                    entries.purges.push(PurgedRevision::create_unmarked(id));
                }
            }),
            Ok(Entry::Purged(purge)) => {
                validate_report_id(&purge.report_id).map(|()| entries.purges.push(purge))
            }
            _ => {
                return Err(create_damage_error(
                    *line,
                    "expected a report or a retraction",
                ));
            }
        };
        result.map_err(|error| create_damage_error(*line, &error.to_string()))?;
    }
    Ok(entries)
}

/// Returns the number of identifiers of `report` that need the OPRF. `proofs` has one for each suspect as
/// `saved` spells it, and since backup version 4 one more for each that has another canonical form.
fn count_unproven(saved: &ReportRequest, report: &ValidReport, proofs: &str) -> usize {
    let suspects = || (saved.identifiers.iter()).filter(|saved| saved.role == Role::Suspect);
    let changed = report.identifiers.iter().filter(|identifier| {
        let value = identifier.value();
        !suspects().any(|saved| saved.value == value)
    });
    (changed.count() + suspects().count() + count_added_forms(report))
        .saturating_sub(proofs.len() / (2 * PROOF_BYTES))
}

/// Returns the number of canonical forms that the node adds to `report`.
fn count_added_forms(report: &ValidReport) -> usize {
    let identifiers = report.identifiers.iter();
    identifiers
        .filter_map(NormalizedIdentifier::resolve_device_form)
        .count()
}

/// After a rollback, release 0.4.0 exports the added forms of a device as if they were reported.
pub(crate) fn validate_report(report: &ReportRequest) -> Result<ValidReport, FieldError> {
    if report.identifiers.len() <= MAX_REPORT_IDENTIFIERS {
        return report.validate_under(Rules::Stored);
    }
    let mut identifiers =
        normalize_identifiers(&report.identifiers, MAX_EXPORTED_IDENTIFIERS, Rules::Stored)?;
    if identifiers.len() > MAX_REPORT_IDENTIFIERS {
        for identifier in std::mem::take(&mut identifiers) {
            if !identifiers.contains(&identifier) {
                identifiers.push(identifier);
            }
        }
    }
    check_identifier_count(identifiers.len(), MAX_REPORT_IDENTIFIERS)?;
    report.validate_with(identifiers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forms_that_release_0_4_0_exports_do_not_count_against_the_identifier_limit() {
        let parse_report = |device_count| {
            let forms = (0..device_count).flat_map(|index| {
                let udid = format!("00008030-001A2B3C4D5E{index:04}");
                [udid.to_lowercase(), udid.replace('-', ""), udid]
            });
            let devices = forms.map(|value| serde_json::json!({"type": "device", "value": value}));
            let line = serde_json::json!({"report": {
                "report_id": "case",
                "identifiers": Vec::from_iter(devices),
                "category": "mule_account",
                "confirmed_at": "2026-01-01T00:00:00Z",
            }});
            let result = parse_entries(
                &[(2, line.to_string().into_bytes())],
                3,
                &Default::default(),
                false,
            );
            result
                .ok()
                .map(|entries| entries.reports[0].identifiers.len())
        };
        assert_eq!([22, 64, 65].map(parse_report), [Some(22), Some(64), None]);
    }

    #[test]
    fn device_needs_an_evaluation_unless_its_canonical_form_has_a_proof() {
        for (value, proof_count, expected) in [
            ("d-1", 1, 0),
            ("00008030-001A2B3C4D5E0001", 1, 1),
            ("00008030-001A2B3C4D5E0001", 2, 0),
        ] {
            let line = serde_json::json!({"report": {
                "report_id": "case",
                "identifiers": [{"type": "device", "value": value}],
                "category": "mule_account",
                "confirmed_at": "2026-01-01T00:00:00Z",
                "token_proof": "00".repeat(proof_count * PROOF_BYTES),
            }});
            let lines = [(2, line.to_string().into_bytes())];
            let entries = parse_entries(&lines, 4, &Default::default(), true).unwrap();
            assert_eq!(entries.token_proofs[0].unproven_count, expected, "{line}");
            assert_eq!(entries.reports[0].identifiers[0].value(), value);
        }
    }
}
