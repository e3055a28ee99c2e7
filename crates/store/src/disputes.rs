//! The store's operations for disputes. Reads reflect every earlier acknowledgement, and writes are as
//! durable as a save.

use std::collections::HashMap;

use nilhaven_api::limits::MAX_DISPUTED_REPORTS;
use nilhaven_api::{Decision, DisputeCount, NormalizedIdentifier};
use nilhaven_crypto::Token;
use nilhaven_crypto::sharing::Nonce;
use nilhaven_disputes::{MAX_LIST_LENGTH, NoticeId};
use serde::de::DeserializeOwned;
use tokio::time::Instant;

use crate::codec::{decode, encode};
use crate::error::{StoreError, Unavailability};
use crate::raft_types::{Operation, Outcome};
use crate::recovery::history::{HistoryError, HistoryRequirement};
use crate::report::ReportState;
use crate::storage::disputes::{
    DisputeChange, DisputeOutcome, MatchedDispute, OwnDispute, Receipt, Table,
};
use crate::storage::state::State;
use crate::store::{MAX_EXPORT_PAGE_BYTES, MAX_EXPORT_PAGE_SIZE, Store};
use crate::writer::commit_operation;

/// How long own and decided disputes stay readable after their notices expire.
const RETENTION_MS: i64 = 365 * 86_400_000;

fn convert_outcome(outcome: Outcome) -> Result<DisputeOutcome, StoreError> {
    match outcome {
        Outcome::Dispute(outcome) => Ok(outcome),
        _ => Err(Unavailability::InvalidMessage.into()),
    }
}

impl Store {
    /// Returns the agreed Unix time.
    pub fn get_unix_ms(&self) -> Result<i64, StoreError> {
        (self.inner.node.get_unix_time_ms()).ok_or(StoreError::UnknownTime)
    }

    async fn commit_dispute_change(
        &self,
        change: DisputeChange,
    ) -> Result<DisputeOutcome, StoreError> {
        let commit = self.run_on_store_thread(|node| async move {
            let operation = Operation::Dispute(Box::new(change));
            commit_operation(&node, operation, HistoryRequirement::Current).await
        });
        convert_outcome(commit.await?)
    }

    async fn read_dispute_row<T: DeserializeOwned + Send + 'static>(
        &self,
        table: Table,
        id: &[u8],
    ) -> Result<Option<T>, StoreError> {
        let key = table.create_key(id);
        self.read_records(move |state| state.read_value(&key)).await
    }

    async fn list_dispute_values<T: DeserializeOwned + Send + 'static>(
        &self,
        (table, after): (Table, Vec<u8>),
        limit: usize,
        filter: impl Fn(&T) -> bool + Send + 'static,
    ) -> Result<Vec<T>, StoreError> {
        let read = move |state: &State| state.list_dispute_rows(table, &after, limit, filter);
        let rows = self.read_records(read).await?;
        Ok(rows.into_iter().map(|(_, value)| value).collect())
    }

    /// Saves `dispute`, unless its ID is in use or the daily limit is reached.
    pub async fn open_dispute(&self, dispute: OwnDispute) -> Result<DisputeOutcome, StoreError> {
        (self.commit_dispute_change(DisputeChange::Open(dispute))).await
    }

    /// Saves the count of each dispute ID that has none.
    pub async fn close_disputes(
        &self,
        counts: Vec<(String, DisputeCount)>,
    ) -> Result<(), StoreError> {
        let change = DisputeChange::Close(counts);
        self.commit_dispute_change(change).await.map(drop)
    }

    /// Reads one of the member's own disputes.
    pub async fn get_own_dispute(
        &self,
        dispute_id: &str,
    ) -> Result<Option<OwnDispute>, StoreError> {
        (self.read_dispute_row(Table::Own, dispute_id.as_bytes())).await
    }

    /// Returns the first `limit` own disputes whose IDs follow `after`.
    pub async fn list_own_disputes(
        &self,
        after: &str,
        limit: usize,
    ) -> Result<Vec<OwnDispute>, StoreError> {
        (self.list_dispute_values((Table::Own, after.into()), limit, |_| true)).await
    }

    /// Saves each of `receipts` that is new, with the token of its notice.
    pub async fn save_receipts(&self, receipts: Vec<(Receipt, Token)>) -> Result<(), StoreError> {
        let change = DisputeChange::Receive(receipts);
        self.commit_dispute_change(change).await.map(drop)
    }

    /// Returns the receipt of each of `ids`.
    pub async fn get_receipts(
        &self,
        ids: Vec<NoticeId>,
    ) -> Result<Vec<Option<Receipt>>, StoreError> {
        self.read_records(move |state| {
            (ids.iter())
                .map(|id| state.read_value(&Table::Receipt.create_key(&id.0)))
                .collect()
        })
        .await
    }

    /// Gives each receipt in `ids` its ballot, unless it has one.
    pub async fn freeze_ballots(&self, ids: Vec<NoticeId>) -> Result<(), StoreError> {
        let change = DisputeChange::Freeze(ids, Nonce::generate(&mut rand::rng()));
        self.commit_dispute_change(change).await.map(drop)
    }

    /// Finds the live reports of the flagged receipts that lack them, which makes those disputes matched.
    /// If there is such a receipt, it reads every report, for at most half of the time.
    pub async fn resolve_disputes(&self) -> Result<(), StoreError> {
        let read = |state: &State| {
            state.list_dispute_rows::<Token>(Table::Unresolved, &[], MAX_LIST_LENGTH, |_| true)
        };
        let unresolved = self.read_records(read).await?;
        if unresolved.is_empty() {
            return Ok(());
        }
        let tokens = unresolved.iter().map(|(_, token)| *token);
        let report_ids = self.find_live_reports(tokens).await?;
        for (id, token) in unresolved {
            let id = NoticeId(id.try_into().or(Err(Unavailability::InvalidMessage))?);
            let change = DisputeChange::Resolve(id, report_ids[&token].clone());
            self.commit_dispute_change(change).await?;
        }
        Ok(())
    }

    /// Returns the IDs of up to [`MAX_DISPUTED_REPORTS`] live reports on each of `tokens`.
    async fn find_live_reports(
        &self,
        tokens: impl Iterator<Item = Token>,
    ) -> Result<HashMap<Token, Vec<String>>, StoreError> {
        let mut report_ids = HashMap::from_iter(tokens.map(|token| (token, Vec::new())));
        let mut after: Option<String> = None;
        loop {
            let started_at = Instant::now();
            let search_page = move |state: &State| {
                let page = state.read_reports(
                    after.as_deref(),
                    MAX_EXPORT_PAGE_SIZE,
                    MAX_EXPORT_PAGE_BYTES,
                )?;
                for record in (page.iter()).filter(|record| record.state == ReportState::Live) {
                    for token in record.report.iter().flat_map(|report| &report.tokens) {
                        if let Some(ids) = report_ids.get_mut(token)
                            && ids.len() < MAX_DISPUTED_REPORTS
                            && ids.last() != Some(&record.report_id)
                        {
                            ids.push(record.report_id.clone());
                        }
                    }
                }
                Ok((report_ids, page.last().map(|last| last.report_id.clone())))
            };
            (report_ids, after) = self.read_records(search_page).await?;
            if after.is_none() {
                return Ok(report_ids);
            }
            tokio::time::sleep(started_at.elapsed()).await;
        }
    }

    /// Reads one matched dispute.
    pub async fn get_matched_dispute(
        &self,
        id: NoticeId,
    ) -> Result<Option<MatchedDispute>, StoreError> {
        self.read_dispute_row(Table::Matched, &id.0).await
    }

    /// Returns the first `limit` matched disputes whose IDs follow `after`; with `only_pending`, of those
    /// that are [pending](MatchedDispute::is_pending).
    pub async fn list_matched_disputes(
        &self,
        after: Option<NoticeId>,
        limit: usize,
        only_pending: bool,
    ) -> Result<Vec<MatchedDispute>, StoreError> {
        let start = (Table::Matched, after.map_or(Vec::new(), |id| id.0.into()));
        let filter = move |dispute: &MatchedDispute| !only_pending || dispute.is_pending();
        self.list_dispute_values(start, limit, filter).await
    }

    /// Returns the identifier of the token of `dispute`, if one of its reports still has it.
    pub async fn find_disputed_identifier(
        &self,
        dispute: &MatchedDispute,
    ) -> Result<Option<NormalizedIdentifier>, StoreError> {
        let (report_ids, token) = (dispute.report_ids.clone(), dispute.token);
        self.read_records(move |state| {
            for report_id in report_ids {
                if let Some(report) = state
                    .read_report(report_id)?
                    .and_then(|record| record.report)
                    && let Some(index) = report.tokens.iter().position(|other| *other == token)
                {
                    return Ok(Some(report.content.identifiers[index].clone()));
                }
            }
            Ok(None)
        })
        .await
    }

    /// Records `decision` and changes the dispute's reports in one step, with the visibility of a save.
    pub async fn decide_dispute(
        &self,
        id: NoticeId,
        decision: Decision,
    ) -> Result<DisputeOutcome, StoreError> {
        let change = DisputeChange::Decide {
            id,
            decision,
            unix_ms: self.get_unix_ms()?,
        };
        convert_outcome((self.write_operation(Operation::Dispute(Box::new(change)))).await?)
    }

    /// Returns the encoded own and matched disputes after the position `after`, which is empty for the
    /// first page, and the position for the next call. Returns `None` after the last page.
    pub async fn back_up_disputes(
        &self,
        after: Vec<u8>,
    ) -> Result<Option<(Vec<u8>, Vec<u8>)>, StoreError> {
        let (page, last_key) = self
            .read_records(move |state| state.read_dispute_page(&after))
            .await?;
        Ok((!page.is_empty()).then(|| (encode(&page), last_key)))
    }

    /// Adds the disputes of a `page` from [`Self::back_up_disputes`], also in a store that is behind.
    /// The reports of that backup must have been restored.
    pub async fn restore_disputes(&self, page: &[u8]) -> Result<(), StoreError> {
        let disputes = decode(page).or(Err(Unavailability::InvalidMessage))?;
        let operation = Operation::Dispute(Box::new(DisputeChange::Restore(disputes)));
        match self.check_history() {
            Err(HistoryError::Behind) => {
                drop(self.write_while_behind([operation].into_iter()).await?)
            }
            _ => drop(self.write_operation(operation).await?),
        }
        Ok(())
    }

    /// Deletes the rows that are outdated at `proven_ms`, a time that has certainly passed.
    /// Pending disputes stay.
    pub async fn delete_outdated_disputes(&self, proven_ms: i64) -> Result<(), StoreError> {
        loop {
            let rows =
                (self.read_records(move |state| state.list_outdated_rows(proven_ms))).await?;
            if rows.is_empty() {
                return Ok(());
            }
            (self.commit_dispute_change(DisputeChange::Delete(rows))).await?;
        }
    }
}

impl State {
    fn list_row_ids<T: DeserializeOwned>(
        &self,
        table: Table,
        filter: impl Fn(&T) -> bool,
    ) -> std::io::Result<Vec<(Table, Vec<u8>)>> {
        let rows = self.list_dispute_rows(table, &[], MAX_LIST_LENGTH, filter)?;
        Ok(rows.into_iter().map(|(id, _)| (table, id)).collect())
    }

    /// Returns up to [`MAX_LIST_LENGTH`] outdated rows of each table.
    pub(crate) fn list_outdated_rows(
        &self,
        proven_ms: i64,
    ) -> std::io::Result<Vec<(Table, Vec<u8>)>> {
        let cutoff_ms = proven_ms.saturating_sub(RETENTION_MS);
        let tables = [
            // A day's margin keeps a node with an earlier time from receiving the notice again.
            self.list_row_ids(Table::Receipt, |receipt: &Receipt| {
                receipt.notice.get_expiry_ms() + 86_400_000 < proven_ms
            })?,
            self.list_row_ids(Table::Own, |dispute: &OwnDispute| {
                dispute.offer.notice.get_expiry_ms() < cutoff_ms
            })?,
            self.list_row_ids(Table::Matched, |dispute: &MatchedDispute| {
                !dispute.is_pending() && dispute.receipt.notice.get_expiry_ms() < cutoff_ms
            })?,
        ];
        Ok(tables.concat())
    }
}
