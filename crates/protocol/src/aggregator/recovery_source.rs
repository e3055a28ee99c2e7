//! Answers the requests of a recovering acceptor.

use std::io;

use super::registers::Registers;
use crate::decision_store::DecisionStore;
use crate::message::{RecoveryReply, RecoveryRequest, SourceState};
use crate::query::QueryKey;

/// A page ends with the bucket that takes it to this many values. Live votes wait while the acceptor
/// reads a page, so a busy second is a page of its own.
const TARGET_PAGE_VALUES: usize = 2_048;
/// A bucket is split only above this size, since each of its pages reads all of it.
const MAX_PAGE_VALUES: usize = 65_536;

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
        RecoveryRequest::ReadValues { buckets, from } => {
            read_page(&registers.store, buckets, *from, is_requested)?
        }
        RecoveryRequest::ReadWatermark => RecoveryReply::Watermark(marks.watermark_ms),
    })
}

fn read_page(
    store: &impl DecisionStore,
    buckets: &[u64],
    from: Option<QueryKey>,
    is_requested: impl Fn(&QueryKey) -> bool,
) -> io::Result<RecoveryReply> {
    let (mut proposals, mut keys) = (Vec::new(), Vec::new());
    let mut resume_from = None;
    for &bucket in buckets {
        if keys.len() >= TARGET_PAGE_VALUES {
            resume_from = Some(QueryKey::create_first_in_bucket(bucket));
            break;
        }
        for proposal in store.read_bucket(bucket)? {
            let proposal_keys = proposal.entries.iter().map(|entry| entry.key);
            keys.extend(proposal_keys.filter(|&key| Some(key) >= from));
            proposals.push(proposal);
        }
    }
    if keys.len() > MAX_PAGE_VALUES {
        resume_from = Some(*keys.select_nth_unstable(MAX_PAGE_VALUES).1);
    }
    proposals.retain_mut(|proposal| {
        proposal.entries.retain(|entry| {
            Some(entry.key) >= from
                && resume_from.is_none_or(|next| entry.key < next)
                && is_requested(&entry.key)
        });
        !proposal.entries.is_empty()
    });
    Ok(RecoveryReply::Values {
        proposals,
        resume_from,
    })
}
