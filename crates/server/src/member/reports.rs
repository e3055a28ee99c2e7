//! Tokenizes reports and passes them to the replicated store.

use std::collections::HashMap;
use std::time::Duration;

use nilhaven_api::{Identifier, Provenance, ReportOutcome, ReportState, ValidReport};
use nilhaven_crypto::Token;
use nilhaven_http::{ReportError, SavedReport};
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_protocol::message::{Allowance, Rejection};

use nilhaven_store::{ReportRecord, RestoredReport, StoreError, StoredReport, Unavailability};
use tokio::time::{Instant, sleep};

use crate::member::node::Node;
use crate::member::token_proofs::list_proven_tokens;

/// Near the end of the import budget, rejections that last this long are not attributed to the rate.
const BUDGET_CHECK_DURATION: Duration = Duration::from_secs(2);

pub fn convert_write_error(error: StoreError) -> ReportError {
    match error {
        StoreError::Unavailable(Unavailability::MismatchedDisk { .. }) => {
            ReportError::NeedsOperator(error.to_string())
        }
        StoreError::StagingPaused => ReportError::StagingPaused,
        StoreError::StagedBatchesLost => ReportError::StagedBatchesLost,
        _ => ReportError::NotSaved(error.to_string()),
    }
}

impl Node {
    /// Saves `reports`, and returns once three nodes hold them durably.
    pub async fn tokenize_and_save(
        &self,
        reports: Vec<ValidReport>,
        allowance: Allowance,
    ) -> Result<Vec<ReportOutcome>, ReportError> {
        let write = |reports| async move {
            match allowance {
                Allowance::Live | Allowance::Background => self.store.save_reports(reports).await,
                Allowance::Import => self.store.import_reports(reports).await,
            }
        };
        self.tokenize_and_write(reports, &[], allowance, write)
            .await
    }

    /// Like [`Self::tokenize_and_save`], for reports from a backup or an export.
    pub async fn tokenize_and_restore(
        &self,
        reports: Vec<ValidReport>,
        token_proofs: &[String],
        partial: Option<nilhaven_api::BackupVersion>,
        allowance: Allowance,
    ) -> Result<Vec<ReportOutcome>, ReportError> {
        let write = |reports: Vec<StoredReport>| async move {
            let mut texts = token_proofs.iter();
            let restored = reports.into_iter().map(|report| RestoredReport {
                report,
                provenance: Provenance::split_token_proof(texts.next().map_or("", |text| text)).1,
            });
            let restored = Vec::from_iter(restored);
            match &partial {
                Some(backup) => self.store.restore_part(restored, backup).await,
                None => self.store.restore_reports(restored).await,
            }
        };
        self.tokenize_and_write(reports, token_proofs, allowance, write)
            .await
    }

    /// Evaluates the OPRF for each identifier whose token `token_proofs` does not prove, and passes the reports to `write`.
    pub async fn tokenize_and_write<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        reports: Vec<ValidReport>,
        token_proofs: &[String],
        allowance: Allowance,
        write: impl FnOnce(Vec<StoredReport>) -> F,
    ) -> Result<T, ReportError> {
        let proven = list_proven_tokens(&self.token_proof_key, &reports, token_proofs);
        let identifiers = reports.iter().flat_map(|report| &report.identifiers);
        let unproven = (identifiers.zip(&proven))
            .filter_map(|(identifier, token)| token.is_none().then_some(identifier));
        // A restore checks the import budget for one evaluation of each distinct identifier in a request.
        let (mut indexes, mut distinct) = (HashMap::new(), Vec::new());
        let token_indexes = Vec::from_iter(unproven.map(|identifier| {
            *indexes.entry(identifier).or_insert_with(|| {
                distinct.push(identifier.clone());
                distinct.len() - 1
            })
        }));
        let write_reports = |distinct_tokens: Vec<Token>| async move {
            let mut evaluated =
                (token_indexes.into_iter()).map_while(|index| distinct_tokens.get(index).copied());
            let mut tokens =
                (proven.into_iter()).map_while(|token| token.or_else(|| evaluated.next()));
            let reports = Vec::from_iter(reports.into_iter().map(|report| StoredReport {
                tokens: tokens.by_ref().take(report.identifiers.len()).collect(),
                content: report,
            }));
            write(reports).await.map_err(convert_write_error)
        };
        let distinct = Vec::from_iter(&distinct);
        let tokenize = self.tokenize_reported(&distinct, allowance);
        match allowance {
            Allowance::Import => {
                (self
                    .chunk_scheduler
                    .write_batch(&distinct, tokenize, write_reports))
                .await
            }
            Allowance::Live | Allowance::Background => write_reports(tokenize.await?).await,
        }
    }

    /// Replaces a saved report, and returns once three nodes hold `report` durably.
    pub async fn tokenize_and_amend(
        &self,
        report: ValidReport,
    ) -> Result<ReportOutcome, ReportError> {
        let tokens = self
            .tokenize_reported(&Vec::from_iter(&report.identifiers), Allowance::Live)
            .await?;
        let report = StoredReport {
            content: report,
            tokens,
        };
        self.store
            .amend_report(report)
            .await
            .map_err(convert_write_error)
    }

    pub async fn tokenize_reported(
        &self,
        identifiers: &[&NormalizedIdentifier],
        allowance: Allowance,
    ) -> Result<Vec<Token>, ReportError> {
        // Reports may name only victims, whose identifiers get no token.
        if identifiers.is_empty() {
            return Ok(Vec::new());
        }
        let deadline = Instant::now() + BUDGET_CHECK_DURATION;
        loop {
            match self
                .tokenize_identifiers(identifiers.to_vec(), allowance)
                .await
            {
                Ok(tokens) => return Ok(tokens),
                Err(Rejection::QuotaExceeded) => {}
                Err(rejection) => {
                    let cause = format!("cannot tokenize the identifiers: {rejection}");
                    return Err(ReportError::NotSaved(cause));
                }
            }
            if allowance == Allowance::Live || !self.may_exceed_import_budget(identifiers.len()) {
                return Err(ReportError::QuotaExceeded);
            }
            if Instant::now() >= deadline {
                return Err(ReportError::ImportBudgetExhausted);
            }
            sleep(BUDGET_CHECK_DURATION / 2).await;
        }
    }

    /// Converts `records` to their API form, with their states at the present time.
    pub async fn convert_records(&self, mut records: Vec<ReportRecord>) -> Vec<SavedReport> {
        self.store.mark_overdue_records(&mut records).await;
        records
            .into_iter()
            .map(|record| convert_record(&self.store, record))
            .collect()
    }
}

/// Converts a stored record to its API form, which has each identifier in one form.
pub fn convert_record(store: &nilhaven_store::Store, mut record: ReportRecord) -> SavedReport {
    let mut suspended_identifiers = Vec::new();
    if let Some(report) = &mut record.report {
        for index in (1..report.tokens.len()).rev() {
            if let Some(reported_index) = report.find_reported_form(index) {
                report.content.identifiers.remove(index);
                // Queries and disputes use the added form.
                if (record.suspended_tokens).contains(&report.tokens.remove(index)) {
                    record.suspended_tokens.push(report.tokens[reported_index]);
                }
            }
        }
        let pairs = report.content.identifiers.iter().zip(&report.tokens);
        let suspended = pairs.filter(|(_, token)| record.suspended_tokens.contains(token));
        suspended_identifiers.extend(suspended.map(|(identifier, _)| {
            Identifier::new(identifier.identifier_type(), identifier.value())
        }));
        if record.state == ReportState::Live
            && suspended_identifiers.len() == report.tokens.len().max(1)
        {
            record.state = ReportState::Suspended;
        }
    }
    let tokens = record.report.iter().flat_map(|report| &report.tokens);
    SavedReport {
        service_levels: (record.report.as_ref())
            .map_or_else(Vec::new, |report| store.get_service_levels(&report.tokens)),
        tokens: tokens.map(|token| hex::encode(token.0)).collect(),
        report_id: record.report_id,
        report: record.report.map(|report| report.content),
        state: record.state,
        suspended_identifiers,
        purge: record.purge,
        provenance: record.provenance,
    }
}
