//! Freezes ballots. A vote must not leave the member before its ballot has a witness.

use std::collections::BTreeMap;

use nilhaven_crypto::sharing::Nonce;
use nilhaven_disputes::NoticeId;

use crate::api::store::Store;
use crate::state::disputes::rows::{DisputeChange, Receipt};
use crate::types::error::StoreError;

/// The notices whose ballots were acknowledged to one caller in one history, with their expiry times.
/// A ballot that is only readable may be from a write that failed, here or at an earlier leader.
#[derive(Default)]
pub struct AcknowledgedBallots(BTreeMap<NoticeId, i64>);

impl Store {
    /// Returns the receipt of each of `ids`, after it has frozen the ballots that are due at `unix_ms`.
    /// Each ballot in the result is as durable as a save.
    pub async fn freeze_ballots(
        &self,
        ids: Vec<NoticeId>,
        unix_ms: i64,
        AcknowledgedBallots(acknowledged): &mut AcknowledgedBallots,
    ) -> Result<Vec<Option<Receipt>>, StoreError> {
        acknowledged.retain(|_, expiry_ms| *expiry_ms >= unix_ms);
        let mut receipts = self.get_receipts(ids.clone()).await?;
        let needs_write = |receipt: &&Receipt| match receipt.ballot {
            Some(_) => !acknowledged.contains_key(&receipt.notice.compute_id()),
            None => receipt.may_vote && unix_ms > receipt.get_review_end_ms(),
        };
        let written = BTreeMap::from_iter(
            (receipts.iter().flatten().filter(needs_write))
                .map(|Receipt { notice, .. }| (notice.compute_id(), notice.get_expiry_ms())),
        );
        if written.is_empty() {
            return Ok(receipts);
        }
        // A receipt keeps the ballot that it has.
        let nonce = Nonce::generate(&mut rand::rng());
        let change = DisputeChange::Freeze(written.keys().copied().collect(), nonce);
        self.commit_dispute_change(change).await?;
        acknowledged.extend(written);
        receipts = self.get_receipts(ids).await?;
        // Another leader may have frozen further ballots since the first read.
        for receipt in receipts.iter_mut().flatten() {
            let is_acknowledged = acknowledged.contains_key(&receipt.notice.compute_id());
            receipt.ballot = receipt.ballot.filter(|_| is_acknowledged);
        }
        Ok(receipts)
    }
}
