//! Refuses a restore that may not fit in the member's import budget, before it spends any.

use std::collections::HashSet;

use crate::ImportError;
use crate::backup_file::{BackupFile, BackupReader, LineKind};
use crate::restore_entries::{Entries, parse_entries};
use crate::restore_plan::RestorePlan;
use crate::upload::Uploader;

/// An identifier takes over 30 bytes in a backup, and has at most three forms.
const MIN_BYTES_PER_EVALUATION: u64 = 8;
/// From this version on, a backup with proofs has one for the canonical form of each identifier.
const CANONICAL_PROOF_VERSION: u32 = 4;

/// Fails if the files need more evaluations than the member's quota and budget allow. It blocks.
pub(crate) fn check_import_budget(
    uploader: &Uploader,
    plan: &RestorePlan,
) -> Result<(), ImportError> {
    let remaining_count = match uploader.remaining_identifiers {
        _ if !uploader.has_import_quota() => 0,
        Some(count) => count,
        None => return Ok(()),
    };
    let uses_proofs =
        |file: &BackupFile| uploader.accepts_proofs_of(file.header.token_proof_key.as_deref());
    let files = (plan.list_files_with(LineKind::Report))
        .filter(|file| file.header.version < CANONICAL_PROOF_VERSION || !uses_proofs(file));
    let (files, mut byte_count, mut required_count) = (Vec::from_iter(files), 0, 0);
    for file in &files {
        let metadata = file.path.metadata();
        byte_count += metadata.map_err(ImportError::for_file(&file.path))?.len();
    }
    if byte_count / MIN_BYTES_PER_EVALUATION <= remaining_count {
        return Ok(());
    }
    for file in files {
        let mut reader = BackupReader::open(file)?;
        while let Some(lines) = reader.read_batch(&[LineKind::Report, LineKind::Retraction])? {
            let entries = parse_entries(
                &lines,
                file.header.version,
                &plan.revisions,
                uses_proofs(file),
            )?;
            required_count += count_evaluations(uploader, &entries) as u64;
        }
    }
    match required_count <= remaining_count {
        true => Ok(()),
        false if !uploader.has_import_quota() => Err(ImportError::NoImportQuota),
        false => Err(ImportError::RestoreExceedsBudget {
            required_count,
            remaining_count,
        }),
    }
}

/// A node evaluates equal identifiers once within a request, and across requests only by chance.
fn count_evaluations(uploader: &Uploader, entries: &Entries) -> usize {
    let requests = uploader.split_requests(&entries.reports, &entries.token_proofs);
    let counts = requests.into_iter().map(|(indexes, unproven_count)| {
        let reports = entries.reports[indexes].iter();
        let identifiers: HashSet<_> = reports.flat_map(|report| &report.identifiers).collect();
        let added_forms = identifiers
            .iter()
            .filter_map(|form| form.resolve_device_form());
        unproven_count.min(identifiers.len() + added_forms.count())
    });
    counts.sum()
}
