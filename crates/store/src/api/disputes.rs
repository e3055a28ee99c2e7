//! The store's operations for disputes. Reads reflect every earlier acknowledgement, and writes are as
//! durable as a save.

pub(crate) mod ballots;
mod decisions;
mod redelivery;
mod search;

use nilhaven_api::DisputeCount;
use nilhaven_crypto::Token;
use nilhaven_disputes::{MAX_LIST_LENGTH, NoticeId};
use serde::de::DeserializeOwned;

use crate::api::store::Store;
use crate::replication::recovery::history::HistoryRequirement;
use crate::replication::writer::commit_operation;
use crate::state::applied::State;
use crate::state::disputes::backup::{BackupPosition, SavedDispute};
use crate::state::disputes::decisions::{DisputedReports, MatchedDispute};
use crate::state::disputes::links::{DisputedToken, Search, create_link_id, parse_token};
use crate::state::disputes::rows::{DisputeChange, DisputeOutcome, OwnDispute, Receipt, Table};
use crate::state::disputes::version_4::MatchedDisputeV4;
use crate::state::operations::{Operation, Outcome};
use crate::types::codec::{decode, encode};
use crate::types::error::{HistoryError, StoreError, Unavailability};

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

    /// Returns for each of `tokens` whether a live report would flag it without a suspension.
    pub async fn find_suspended_flags(&self, tokens: Vec<Token>) -> Result<Vec<bool>, StoreError> {
        self.read_records(move |state| {
            (tokens
                .into_iter()
                .map(|token| state.has_suspended_flag(token)))
            .collect()
        })
        .await
    }

    /// Converts the matched disputes of release 0.6.0, which gives their suspended reports their own
    /// expiry back. It reads only those reports.
    pub(crate) async fn migrate_disputes(&self) -> Result<(), StoreError> {
        let read = |state: &State| {
            if (state.list_dispute_rows(Table::MatchedV4, &[], 1, |_: &MatchedDisputeV4| true)?)
                .is_empty()
            {
                return Ok(Vec::new());
            }
            let (mut entries, _) = state.read_dispute_page(BackupPosition::default())?;
            entries.retain(|entry| matches!(entry, SavedDispute::MatchedV4(..)));
            Ok(entries)
        };
        loop {
            let entries = self.read_records(read).await?;
            if entries.is_empty() {
                return Ok(());
            }
            (self.commit_dispute_change(DisputeChange::Merge(entries))).await?;
        }
    }

    /// Makes the flagged receipts matched disputes, finishes interrupted decisions, and searches for the
    /// disputes' reports for about a second. Returns whether that search may have more to do.
    pub async fn resolve_disputes(&self) -> Result<bool, StoreError> {
        self.migrate_disputes().await?;
        let read = |state: &State| state.list_row_ids(Table::Unresolved, |_: &Token| true);
        let ids = (self.read_records(read).await?.into_iter())
            .map(|(_, id)| {
                id.try_into()
                    .map(NoticeId)
                    .or(Err(Unavailability::InvalidMessage))
            })
            .collect::<Result<Vec<_>, _>>()?;
        if !ids.is_empty() {
            self.commit_dispute_change(DisputeChange::Match(ids))
                .await?;
        }
        self.finish_decisions().await?;
        self.advance_searches().await
    }

    /// Reads one matched dispute.
    pub async fn get_matched_dispute(
        &self,
        id: NoticeId,
    ) -> Result<Option<MatchedDispute>, StoreError> {
        self.migrate_disputes().await?;
        self.read_dispute_row(Table::Matched, &id.0).await
    }

    /// Returns the first `limit` matched disputes whose IDs follow `after`; with `only_pending`, of those
    /// that are [pending](MatchedDispute::is_pending). A new one is omitted until its reports are found.
    pub async fn list_matched_disputes(
        &self,
        after: Option<NoticeId>,
        limit: usize,
        only_pending: bool,
    ) -> Result<Vec<MatchedDispute>, StoreError> {
        self.migrate_disputes().await?;
        self.read_records(move |state| {
            let (after, mut page) = (after.as_ref().map_or(&[][..], |id| &id.0), Vec::new());
            state.visit_dispute_rows(
                Table::Matched,
                &[],
                after,
                |_, dispute: MatchedDispute| {
                    let search: Option<Search> =
                        state.read_value(&Table::Search.create_key(&dispute.token.0))?;
                    let is_listed = search.is_none_or(|search| !search.is_first)
                        && (!only_pending || dispute.is_pending());
                    page.extend(is_listed.then_some(dispute));
                    Ok(page.len() < limit)
                },
            )?;
            Ok(page)
        })
        .await
    }

    /// Returns the reports of `dispute`, and its identifier.
    pub async fn read_disputed_reports(
        &self,
        dispute: MatchedDispute,
    ) -> Result<DisputedReports, StoreError> {
        (self.read_records(move |state| state.read_disputed_reports(&dispute))).await
    }

    /// Returns the encoded own and matched disputes after the position `after`, which is empty for the
    /// first page, and the position for the next call. Returns `None` after the last page.
    pub async fn back_up_disputes(
        &self,
        after: Vec<u8>,
    ) -> Result<Option<(Vec<u8>, Vec<u8>)>, StoreError> {
        // Starting over omits nothing.
        let after = decode(&after).unwrap_or_default();
        let (page, position) =
            (self.read_records(move |state| state.read_dispute_page(after))).await?;
        Ok((!page.is_empty()).then(|| (encode(&page), encode(&position))))
    }

    /// Adds the disputes of a `page` from [`Self::back_up_disputes`], also in a store that is behind.
    /// A page of release 0.6.0 must also be restored after the reports of its backup.
    pub async fn restore_disputes(&self, page: &[u8]) -> Result<(), StoreError> {
        let disputes = decode(page).or(Err(Unavailability::InvalidMessage))?;
        let operation = Operation::Dispute(Box::new(DisputeChange::Merge(disputes)));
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
                !dispute.is_pending()
                    && !dispute.is_unfinished()
                    && dispute.receipt.notice.get_expiry_ms() < cutoff_ms
            })?,
            self.list_unused_links()?,
        ];
        Ok(tables.concat())
    }

    /// Returns up to [`MAX_LIST_LENGTH`] links of a token without a dispute, or else that token's row.
    fn list_unused_links(&self) -> std::io::Result<Vec<(Table, Vec<u8>)>> {
        let is_unused = |row: &DisputedToken| row.dispute_count == 0;
        let Some((id, _)) = self
            .list_dispute_rows(Table::Token, &[], 1, is_unused)?
            .pop()
        else {
            return Ok(Vec::new());
        };
        let token = parse_token(&id)?;
        let report_ids = self.list_linked_reports((token, ""), MAX_LIST_LENGTH, |_| true)?;
        if report_ids.is_empty() {
            return Ok(vec![(Table::Token, id)]);
        }
        let links = report_ids
            .iter()
            .map(|report_id| create_link_id(token, report_id));
        Ok(links.map(|id| (Table::Link, id)).collect())
    }
}
