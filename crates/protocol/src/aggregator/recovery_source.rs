//! Answers the requests of a recovering acceptor.

use std::io;

use nilhaven_manifest::NodeId;

use super::registers::Registers;
use crate::decision_store::{BucketSnapshot, DecisionStore};
use crate::message::{AcceptorMessage, Outbox, RecoveryReply, RecoveryRequest, SourceState};
use crate::query::QueryKey;

/// A page ends with the bucket that takes it to this many values. Live frames wait behind a page on
/// its link, so a busy second is a page of its own.
const TARGET_PAGE_VALUES: usize = 2_048;
/// A bucket is split only above this size, since each of its pages reads all of it.
const MAX_PAGE_VALUES: usize = 65_536;

/// The result of a [`RecoveryRequest`].
pub(super) enum Answer {
    Reply(RecoveryReply),
    Page(PageSnapshot),
}

/// The unread buckets of one page.
pub(super) struct PageSnapshot {
    buckets: Vec<BucketSnapshot>,
    from: Option<QueryKey>,
    resume_from: Option<QueryKey>,
}

/// A page of values that a recovering acceptor has requested. Reading it blocks on the disk for
/// milliseconds, so the owner should do that on another thread than the acceptor's. It may also drop
/// the page, which is then requested again.
pub struct PendingPage {
    pub(super) snapshot: PageSnapshot,
    /// Selects the values that the requester gets.
    pub(super) is_requested: Box<dyn Fn(&QueryKey) -> bool + Send>,
    pub(super) requester: NodeId,
    pub(super) request_id: u64,
    pub(super) incarnation: u64,
}

/// Applies `request`. The caller holds back [`RecoveryReply::Synced`] until the epoch is on disk.
pub(super) fn answer_request<S: DecisionStore>(
    registers: &mut Registers<S>,
    request: &RecoveryRequest,
    is_voting: bool,
    manifest_version: u32,
) -> io::Result<Answer> {
    let marks = registers.store.get_marks();
    Ok(Answer::Reply(match request {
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
            return Ok(Answer::Page(snapshot_page(
                &registers.store,
                buckets,
                *from,
            )));
        }
        RecoveryRequest::ReadWatermark => RecoveryReply::Watermark(marks.watermark_ms),
    }))
}

fn snapshot_page(
    store: &impl DecisionStore,
    buckets: &[u64],
    from: Option<QueryKey>,
) -> PageSnapshot {
    let (mut snapshots, mut value_count, mut resume_from) = (Vec::new(), 0, None);
    for &bucket in buckets {
        if value_count >= TARGET_PAGE_VALUES {
            resume_from = Some(QueryKey::create_first_in_bucket(bucket));
            break;
        }
        let snapshot = store.snapshot_bucket(bucket);
        if snapshot.max_value_count > 0 {
            // Little may remain of a bucket that an earlier page has split.
            if from <= Some(QueryKey::create_first_in_bucket(bucket)) {
                value_count += snapshot.max_value_count;
            }
            snapshots.push(snapshot);
        }
    }
    PageSnapshot {
        buckets: snapshots,
        from,
        resume_from,
    }
}

impl PendingPage {
    /// Reads the page and queues the reply. An error has the same meaning as one of the acceptor.
    pub fn read_and_send(self, outbox: &mut Outbox) -> io::Result<()> {
        let PageSnapshot {
            buckets,
            from,
            mut resume_from,
        } = self.snapshot;
        let mut proposals = Vec::new();
        for bucket in buckets {
            proposals.extend((bucket.read_values)()?);
        }
        let entries = proposals.iter().flat_map(|proposal| &proposal.entries);
        let keys = entries.map(|entry| entry.key);
        let mut keys: Vec<QueryKey> = keys.filter(|&key| Some(key) >= from).collect();
        if keys.len() > MAX_PAGE_VALUES {
            resume_from = Some(*keys.select_nth_unstable(MAX_PAGE_VALUES).1);
        }
        proposals.retain_mut(|proposal| {
            proposal.entries.retain(|entry| {
                Some(entry.key) >= from
                    && resume_from.is_none_or(|next| entry.key < next)
                    && (self.is_requested)(&entry.key)
            });
            !proposal.entries.is_empty()
        });
        let reply = AcceptorMessage::RecoveryReply {
            request_id: self.request_id,
            incarnation: self.incarnation,
            reply: RecoveryReply::Values {
                proposals,
                resume_from,
            },
        };
        outbox.send(self.requester, reply);
        Ok(())
    }
}
