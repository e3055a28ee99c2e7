//! Sends reports in batches under the import allowance. Shared by import and restore.

use std::{sync::Mutex, time::Duration};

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

/// A request is closed at this many identifiers. At most 1,063 identifiers of 512 bytes stay below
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

/// Saves reports at no more than the member's import quota.
pub(crate) struct Uploader {
    pub client: Client,
    /// Whether the reports refill a store, which may be behind.
    pub is_restore: bool,
    /// See [`nilhaven_api::NodeStatus::remaining_import_identifiers`]. It is read once.
    pub remaining_identifiers: Option<u64>,
    /// Whether the member accepts the reports' token proofs, so that they use neither quota nor budget.
    pub uses_token_proofs: bool,
    token_proof_key: Option<String>,
    pacer: QuotaPacer,
    /// The positions to commit, or `None` if each batch is acknowledged by itself.
    staged_positions: Option<Mutex<Vec<StagedPosition>>>,
}

impl Uploader {
    pub async fn connect(client: &Client, is_restore: bool) -> Result<Self, ImportError> {
        let (client, status) = create_bulk_client(client).await?;
        match status.node.import_per_s {
            None | Some(0) => Err(ImportError::NoImportQuota),
            Some(identifiers_per_s) => Ok(Self {
                client,
                is_restore,
                staged_positions: None,
                remaining_identifiers: status.node.remaining_import_identifiers,
                uses_token_proofs: false,
                token_proof_key: status.node.token_proof_key,
                pacer: QuotaPacer::new(identifiers_per_s, Instant::now()),
            }),
        }
    }

    /// Sends token proofs from now on, if the member accepts those under `token_proof_key`.
    pub fn select_token_proofs(&mut self, token_proof_key: Option<&str>) {
        self.uses_token_proofs =
            token_proof_key.is_some() && token_proof_key == self.token_proof_key.as_deref();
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
        token_proofs: Vec<String>,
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
        token_proofs: Vec<String>,
    ) -> Result<Vec<Result<ReportOutcome, Refusal>>, ImportError> {
        let mut outcomes = Vec::with_capacity(reports.len());
        let (mut remaining, mut token_proofs) = (reports.into_iter(), token_proofs.into_iter());
        let max_identifiers = match self.uses_token_proofs {
            true => BATCH_IDENTIFIERS,
            false => self.pacer.get_batch_identifiers(),
        };
        while remaining.len() > 0 {
            let mut batch = ReportBatchRequest {
                reports: Vec::new(),
                allowance: Allowance::Import,
                restore: self.is_restore,
                token_proofs: Vec::new(),
            };
            let mut identifier_count = 0;
            while identifier_count < max_identifiers
                && let Some(report) = remaining.next()
            {
                identifier_count += report.identifiers.len();
                batch.reports.push(report.into());
            }
            if self.uses_token_proofs {
                batch.token_proofs = token_proofs.by_ref().take(batch.reports.len()).collect();
            } else {
                sleep_until(self.pacer.reserve_quota(identifier_count, Instant::now())).await;
            }
            outcomes.extend(self.save_batch(batch).await?);
        }
        Ok(outcomes)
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
