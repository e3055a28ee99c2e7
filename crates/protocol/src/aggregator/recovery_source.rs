//! Answers the requests of a recovering acceptor.

use std::io;

use super::registers::Registers;
use crate::decision_store::DecisionStore;
use crate::message::{RecoveryReply, RecoveryRequest, SourceState};
use crate::query::QueryKey;

/// The most values that one request reads. A page takes the acceptor a few milliseconds to read.
const PAGE_VALUE_COUNT: usize = 16_384;

/// Applies `request` and returns its reply. The caller holds back [`RecoveryReply::Synced`] until
/// the epoch is on disk. `is_requested` selects the values that the requester gets.
pub(super) fn answer_request<S: DecisionStore>(
    registers: &mut Registers<S>,
    request: &RecoveryRequest,
    is_voting: bool,
    manifest_version: u32,
    is_requested: impl Fn(&QueryKey) -> bool,
) -> io::Result<RecoveryReply> {
    let marks = registers.store.get_marks();
    Ok(match request {
        RecoveryRequest::ReadEpoch => RecoveryReply::Epoch(SourceState {
            epoch: marks.epoch,
            is_voting,
            // The first watermark is written as a recovery's last step, or after it.
            has_recovered: is_voting || marks.watermark_ms > 0,
            manifest_version,
        }),
        RecoveryRequest::SyncEpoch(epoch) => {
            registers.raise_epoch(*epoch)?;
            RecoveryReply::Synced
        }
        RecoveryRequest::Confirm => RecoveryReply::Confirmed,
        RecoveryRequest::Fence(epoch) => {
            registers.fence(*epoch);
            RecoveryReply::Buckets(registers.store.get_bucket_digests())
        }
        RecoveryRequest::ListBuckets => {
            RecoveryReply::Buckets(registers.store.get_bucket_digests())
        }
        RecoveryRequest::ReadValues { buckets, after } => {
            read_page(&registers.store, buckets, *after, is_requested)?
        }
        RecoveryRequest::ReadWatermark => RecoveryReply::Watermark(marks.watermark_ms),
    })
}

fn read_page(
    store: &impl DecisionStore,
    buckets: &[u64],
    after: Option<QueryKey>,
    is_requested: impl Fn(&QueryKey) -> bool,
) -> io::Result<RecoveryReply> {
    let (mut proposals, mut keys) = (Vec::new(), Vec::new());
    let mut resume_after = None;
    for &bucket in buckets {
        for proposal in store.read_bucket(bucket)? {
            let proposal_keys = proposal.entries.iter().map(|entry| entry.key);
            keys.extend(proposal_keys.filter(|&key| Some(key) > after));
            proposals.push(proposal);
        }
        if keys.len() >= PAGE_VALUE_COUNT {
            resume_after = Some(*keys.select_nth_unstable(PAGE_VALUE_COUNT - 1).1);
            break;
        }
    }
    proposals.retain_mut(|proposal| {
        proposal.entries.retain(|entry| {
            Some(entry.key) > after
                && resume_after.is_none_or(|last| entry.key <= last)
                && is_requested(&entry.key)
        });
        !proposal.entries.is_empty()
    });
    Ok(RecoveryReply::Values {
        proposals,
        resume_after,
    })
}
