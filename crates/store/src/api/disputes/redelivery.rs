//! The notices that relays deliver again after a loss. They can precede the restore of their reports.

use std::io;

use nilhaven_crypto::Token;
use nilhaven_disputes::{MAX_LIST_LENGTH, Notice, NoticeId};

use crate::api::store::Store;
use crate::state::applied::State;
use crate::state::disputes::rows::{DisputeChange, Receipt, Table};
use crate::state::expiry::cursor::CLOCK_TOLERANCE_MS;
use crate::state::schema::{PROGRESS_KEY, Progress};
use crate::types::error::StoreError;
use crate::types::log_ids::get_history_number;

impl State {
    /// Reads up to [`MAX_LIST_LENGTH`] receipts for [`Store::list_redelivered_notices`].
    pub(crate) fn read_redelivered_notices(
        &self,
        after: Option<NoticeId>,
    ) -> io::Result<(Vec<Notice>, Option<NoticeId>)> {
        let progress: Progress = self.read_value(PROGRESS_KEY)?.unwrap_or_default();
        let (mut notices, mut next_after, mut row_count) = (Vec::new(), None, 0);
        if get_history_number(progress.epoch) == 0 {
            return Ok((notices, next_after));
        }
        // If the history has started at an unknown time, every notice may be from before it.
        let start_ms = progress.queue.restored_at_ms;
        let after = after.as_ref().map_or(&[][..], |id| &id.0);
        self.visit_dispute_rows(Table::Receipt, &[], after, |_, receipt: Receipt| {
            // The rows are in the order of their opening times.
            if start_ms.is_some_and(|ms| i64::from(receipt.notice.opened_at_s) * 1000 > ms) {
                return Ok(false);
            }
            let is_redelivered =
                start_ms.is_none_or(|ms| receipt.received_at_ms >= ms - CLOCK_TOLERANCE_MS);
            notices.extend((is_redelivered && !receipt.is_flagged).then_some(receipt.notice));
            row_count += 1;
            next_after = (row_count == MAX_LIST_LENGTH).then(|| receipt.notice.compute_id());
            Ok(next_after.is_none())
        })?;
        Ok((notices, next_after))
    }
}

impl Store {
    /// Returns a page of the notices with unflagged receipts that were opened before the last accepted
    /// loss and received after it, and the `after` of the next page. Their reports may still return.
    pub async fn list_redelivered_notices(
        &self,
        after: Option<NoticeId>,
    ) -> Result<(Vec<Notice>, Option<NoticeId>), StoreError> {
        (self.read_records(move |state| state.read_redelivered_notices(after))).await
    }

    /// Records that the member flags the token of each notice in `flags`, which makes it a matched dispute.
    pub async fn flag_receipts(&self, flags: Vec<(NoticeId, Token)>) -> Result<(), StoreError> {
        (self.commit_dispute_change(DisputeChange::Flag(flags)).await).map(drop)
    }
}
