//! Sends reports in batches under the import allowance. Shared by import and restore.

use std::{ops::Range, sync::Mutex, time::Duration};

use futures::Stream;
use nilhaven_api::{
    Allowance, ProblemCode, ReportBatchRequest, ReportOutcome, ReportReceipt, StagedBatchRequest,
    StagedPosition, Status, ValidReport, limits::MAX_BATCH_REPORTS,
};
use nilhaven_client::{Client, ClientError, RetryPolicy};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use crate::{ImportError, quota_pacer::QuotaPacer, store_identity::StoreIdentity};

/// Batches in flight: at 200,000 identifiers/s, enough for a latency of 160 ms per batch.
pub const DEFAULT_CONCURRENCY: usize = 32;

/// A request is closed at this many identifiers, victims included. At most 1,063 identifiers of 512 bytes stay below
/// the body limit of 4 MiB even if JSON escapes every byte.
pub(crate) const BATCH_IDENTIFIERS: usize = MAX_BATCH_REPORTS;

/// Outlasts a restart of the member's nodes. A hedge repeats the OPRF work, so it comes late.
pub(crate) const BULK_POLICY: RetryPolicy = RetryPolicy {
    timeout: Duration::from_secs(120),
    hedge_delay: Duration::from_secs(15),
};

/// The number of reports with each outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeCounts {
    /// Reports that are newly saved.
    pub created: u64,
    /// Reports that were saved before, with the same content.
    pub duplicates: u64,
    /// Reports whose ID is retracted. They stay retracted.
    pub retracted: u64,
    /// Reports whose ID is saved with other content, which is unchanged.
    pub conflicts: u64,
}

impl OutcomeCounts {
    pub(crate) fn add_outcome(&mut self, outcome: ReportOutcome) {
        *match outcome {
            ReportOutcome::Created | ReportOutcome::Amended => &mut self.created,
            ReportOutcome::Duplicate => &mut self.duplicates,
            ReportOutcome::Retracted => &mut self.retracted,
            ReportOutcome::Conflict | ReportOutcome::NotFound => &mut self.conflicts,
        } += 1;
    }
}

/// Returns `client` with the timing of bulk operations, and a node's status. The status is read
/// first, so that a wrong URL fails within the ordinary timeout.
pub(crate) async fn create_bulk_client(client: &Client) -> Result<(Client, Status), ImportError> {
    let status = client.get_status().await?;
    Ok((client.with_report_policy(BULK_POLICY), status))
}

/// A node's refusal of one report of a batch. A node of another release has other rules.
pub(crate) struct Refusal {
    pub cause: String,
    error: ClientError,
}

/// Returns the index of the report at which `error` points, and the cause without that index.
fn locate_refusal(error: &ClientError) -> Option<(usize, String)> {
    let ClientError::Problem { problem, .. } = error else {
        return None;
    };
    let (index, _) = (problem.field.as_ref()?.strip_prefix("reports[")?).split_once(']')?;
    let detail = problem
        .detail
        .replacen(&format!("reports[{index}]."), "", 1);
    (problem.status == 422).then_some((
        index.parse().ok()?,
        format!("refused by the node: {detail}"),
    ))
}

/// Batches are paced to the quota, so a 429 that outlasts their retries comes from the budget.
fn convert_batch_error(error: ClientError) -> ImportError {
    match error.get_problem_code() {
        Some(ProblemCode::QuotaExceeded) => ImportError::ImportBudgetExhausted(error),
        _ => error.into(),
    }
}

/// What a backup has about the tokens of one report.
pub(crate) struct TokenProof {
    /// See [`ReportBatchRequest::token_proofs`].
    pub text: String,
    /// The number of identifiers that it does not prove, and that so use quota and budget.
    pub unproven_count: usize,
}

/// Saves reports at no more than the member's import quota.
pub(crate) struct Uploader {
    pub client: Client,
    /// Whether the reports refill a store, which may be behind.
    pub is_restore: bool,
    /// See [`ReportBatchRequest::partial`].
    pub partial: Option<nilhaven_api::BackupVersion>,
    /// See [`nilhaven_api::NodeStatus::remaining_import_identifiers`]. It is read once.
    pub remaining_identifiers: Option<u64>,
    token_proof_key: Option<String>,
    /// `None` if the member has no import quota.
    pacer: Option<QuotaPacer>,
    /// The positions to commit, or `None` if each batch is acknowledged by itself.
    staged_positions: Option<Mutex<Vec<StagedPosition>>>,
}

impl Uploader {
    pub async fn connect(client: &Client, is_restore: bool) -> Result<Self, ImportError> {
        let (client, status) = create_bulk_client(client).await?;
        let identifiers_per_s = status.node.import_per_s.ok_or(ImportError::NoImportQuota)?;
        // A restore may have proofs of all its tokens.
        if identifiers_per_s == 0 && !is_restore {
            return Err(ImportError::NoImportQuota);
        }
        Ok(Self {
            client,
            is_restore,
            partial: None,
            staged_positions: None,
            remaining_identifiers: status.node.remaining_import_identifiers,
            token_proof_key: status.node.token_proof_key,
            pacer: (identifiers_per_s > 0)
                .then(|| QuotaPacer::new(identifiers_per_s, Instant::now())),
        })
    }

    pub fn has_import_quota(&self) -> bool {
        self.pacer.is_some()
    }

    /// Returns whether the member accepts the token proofs under `token_proof_key`.
    pub fn accepts_proofs_of(&self, token_proof_key: Option<&str>) -> bool {
        token_proof_key.is_some() && token_proof_key == self.token_proof_key.as_deref()
    }

    pub async fn identify_store(&self) -> Result<StoreIdentity, ImportError> {
        StoreIdentity::fetch(&self.client, self.is_restore).await
    }

    /// Stages all further batches, until [`Self::commit_batches`]. `positions` are those of an earlier run.
    pub fn enable_staging(&mut self, positions: Vec<StagedPosition>) {
        self.staged_positions = Some(positions.into());
    }

    pub fn list_staged_positions(&self) -> Vec<StagedPosition> {
        let positions = self.staged_positions.as_ref();
        positions.map_or_else(Vec::new, |positions| {
            positions
                .lock()
                .expect("no holder of the lock panics")
                .clone()
        })
    }

    /// Waits until the staged batches are acknowledged.
    pub async fn commit_batches(&self) -> Result<(), ImportError> {
        let result = self
            .client
            .commit_staged_batches(&self.list_staged_positions())
            .await;
        result.map_err(|error| match error.get_problem_code() {
            Some(ProblemCode::StagedBatchesLost) => ImportError::StoreReplaced,
            _ => error.into(),
        })
    }

    async fn send_batch(
        &self,
        batch: &ReportBatchRequest,
    ) -> Result<Vec<ReportReceipt>, ClientError> {
        let Some(positions) = &self.staged_positions else {
            return self.client.save_reports(batch).await;
        };
        let batch = StagedBatchRequest {
            reports: batch.reports.clone(),
        };
        let response = loop {
            match self.client.stage_reports(&batch).await {
                // A rebuild of large tables can outlast the client's retries.
                Err(error) if error.get_problem_code() == Some(ProblemCode::StagingPaused) => {}
                result => break result?,
            }
        };
        let mut positions = positions.lock().expect("no holder of the lock panics");
        for position in response.positions {
            position.merge_into(&mut positions);
        }
        Ok(response.results)
    }

    /// Returns the outcomes of `reports` in order. `token_proofs` is empty, or has one for each report.
    pub async fn upload_reports(
        &self,
        reports: Vec<ValidReport>,
        token_proofs: Vec<TokenProof>,
    ) -> Result<Vec<ReportOutcome>, ImportError> {
        (self
            .upload_each_report(reports, token_proofs)
            .await?
            .into_iter())
        .map(|outcome| outcome.map_err(|refusal| refusal.error.into()))
        .collect()
    }

    /// Like [`Self::upload_reports`], but a report that the node refuses does not stop the others.
    pub async fn upload_each_report(
        &self,
        reports: Vec<ValidReport>,
        token_proofs: Vec<TokenProof>,
    ) -> Result<Vec<Result<ReportOutcome, Refusal>>, ImportError> {
        let mut outcomes = Vec::with_capacity(reports.len());
        let requests = self.split_requests(&reports, &token_proofs);
        let mut reports = reports.into_iter().map(Into::into);
        let has_proofs = token_proofs.iter().any(|proof| !proof.text.is_empty());
        let mut token_proofs =
            (token_proofs.into_iter()).filter_map(|proof| has_proofs.then_some(proof.text));
        for (indexes, unproven_count) in requests {
            let batch = ReportBatchRequest {
                reports: reports.by_ref().take(indexes.len()).collect(),
                allowance: Allowance::Import,
                restore: self.is_restore,
                partial: self.partial.clone(),
                token_proofs: token_proofs.by_ref().take(indexes.len()).collect(),
            };
            if unproven_count > 0 {
                let pacer = self.pacer.as_ref().ok_or(ImportError::NoImportQuota)?;
                sleep_until(pacer.reserve_quota(unproven_count, Instant::now())).await;
            }
            outcomes.extend(self.save_batch(batch).await?);
        }
        Ok(outcomes)
    }

    /// Returns the indexes of the reports of each request, and the number of its identifiers that need the OPRF.
    pub fn split_requests(
        &self,
        reports: &[ValidReport],
        token_proofs: &[TokenProof],
    ) -> Vec<(Range<usize>, usize)> {
        let max_unproven_count =
            (self.pacer.as_ref()).map_or(BATCH_IDENTIFIERS, QuotaPacer::get_batch_identifiers);
        let mut requests = Vec::new();
        let (mut start, mut identifier_count, mut unproven_count) = (0, 0, 0);
        for (index, report) in reports.iter().enumerate() {
            identifier_count += report.iter_all_identifiers().count();
            unproven_count += (token_proofs.get(index))
                .map_or(report.identifiers.len(), |proof| proof.unproven_count);
            if identifier_count >= BATCH_IDENTIFIERS
                || unproven_count >= max_unproven_count
                || index + 1 == reports.len()
            {
                requests.push((start..index + 1, unproven_count));
                (start, identifier_count, unproven_count) = (index + 1, 0, 0);
            }
        }
        requests
    }

    /// A node validates a batch before it uses any quota, and names the first invalid report.
    async fn save_batch(
        &self,
        mut batch: ReportBatchRequest,
    ) -> Result<Vec<Result<ReportOutcome, Refusal>>, ImportError> {
        let (mut receipts, mut refusals) = (Vec::new(), Vec::new());
        while receipts.is_empty() && !batch.reports.is_empty() {
            let error = match self.send_batch(&batch).await {
                Ok(results) if results.len() == batch.reports.len() => {
                    receipts = results;
                    continue;
                }
                Ok(results) => {
                    let (expected, actual) = (batch.reports.len(), results.len());
                    return Err(ImportError::ResultCountMismatch { expected, actual });
                }
                Err(error) => error,
            };
            let Some((index, cause)) =
                locate_refusal(&error).filter(|(index, _)| *index < batch.reports.len())
            else {
                return Err(convert_batch_error(error));
            };
            batch.reports.remove(index);
            if !batch.token_proofs.is_empty() {
                batch.token_proofs.remove(index);
            }
            refusals.push((index, Refusal { cause, error }));
        }
        let mut outcomes = Vec::from_iter(receipts.iter().map(|receipt| Ok(receipt.outcome)));
        for (index, refusal) in refusals.into_iter().rev() {
            outcomes.insert(index, Err(refusal));
        }
        Ok(outcomes)
    }
}

/// Calls the blocking `read_batch` on its own thread until it returns `None` or an error. The
/// thread reads at most two batches ahead, and ends when the stream is dropped.
pub(crate) fn stream_batches<T: Send + 'static>(
    mut read_batch: impl FnMut() -> Result<Option<T>, ImportError> + Send + 'static,
) -> impl Stream<Item = Result<T, ImportError>> {
    let (sender, mut receiver) = mpsc::channel(1);
    let mut task = tokio::task::spawn_blocking(move || {
        while let Some(result) = read_batch().transpose() {
            let is_error = result.is_err();
            if sender.blocking_send(result).is_err() || is_error {
                break;
            }
        }
    });
    futures::stream::poll_fn(move |context| {
        let item = std::task::ready!(receiver.poll_recv(context));
        if item.is_none() {
            // A panic must not look like the end of the input.
            std::task::ready!(std::pin::Pin::new(&mut task).poll(context))
                .expect("the reader panicked");
        }
        item.into()
    })
}

#[cfg(test)]
mod tests {
    use nilhaven_api::Problem;

    use super::*;

    #[test]
    fn an_exhausted_import_budget_names_its_remedy() {
        let names_remedy = |code| {
            let error = ClientError::Problem {
                problem: Box::new(Problem::new(code, "")),
                retry_after: None,
            };
            (convert_batch_error(error).to_string()).contains("org declare --import-identifiers")
        };
        assert!(names_remedy(ProblemCode::QuotaExceeded));
        assert!(!names_remedy(ProblemCode::NotSaved));
    }
}
