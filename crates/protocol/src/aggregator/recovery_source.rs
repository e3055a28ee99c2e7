//! Answers the requests of a recovering acceptor.

use std::io;

use nilhaven_manifest::NodeId;

use super::attestation::save_recoveries;
use super::registers::Registers;
use crate::decision_store::{BucketSnapshot, DecisionStore, DiskState};
use crate::log_history::LogPosition;
use crate::message::{AcceptorMessage, Outbox, RecoveryReply, RecoveryRequest, SourceState};
use crate::query::QueryKey;
use crate::time::Micros;
use crate::value::Proposal;

/// A page ends with the bucket that takes it to this many values. Live frames wait behind a page on
/// its link, so a busy second is a page of its own.
const TARGET_PAGE_VALUES: usize = 2_048;
/// A bucket is split only above this size, since each of its pages reads all of it.
const MAX_PAGE_VALUES: usize = 65_536;
/// Half of the largest frame. A value that shares its nonces with no other takes up to 8 KiB.
const MAX_PAGE_BYTES: usize = 8 << 20;
/// About 120 KB. The longest retention period has 604,800 buckets.
const MAX_PAGE_DIGESTS: usize = 8_192;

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

/// Applies `request`. `requester` is `None` in a handover. The caller holds back the replies of rounds 2 and 3 until their writes are on disk.
pub(super) fn answer_request<S: DecisionStore>(
    registers: &mut Registers<S>,
    requester: Option<u8>,
    request_id: u64,
    request: &RecoveryRequest,
    is_voting: bool,
    manifest_version: u32,
    now: Micros,
) -> io::Result<Answer> {
    let marks = registers.store.get_marks();
    let read_epoch = |registers: &mut Registers<S>| {
        if let Some(requester) = requester {
            registers
                .attestor
                .observe_epoch_read(requester, marks.epoch);
        }
        RecoveryReply::Epoch(SourceState {
            epoch: marks.epoch,
            is_voting,
            // The first watermark is written as a recovery's last step.
            has_recovered: is_voting || marks.watermark_ms > 0,
            manifest_version,
            attestation: registers
                .attestor
                .get_attestation(&registers.store, manifest_version),
            confirmed_epoch: registers.attestor.confirmed_epoch,
            recovery_epochs: registers.attestor.get_recovery_epochs(),
            position: match registers.store.get_evidence().state {
                DiskState::Altered => {
                    (registers.store.get_undamaged_position()).or(Some(LogPosition::ALTERED))
                }
                _ => registers.store.get_position(),
            },
        })
    };
    Ok(Answer::Reply(match request {
        RecoveryRequest::ReadEpoch => read_epoch(registers),
        RecoveryRequest::SyncEpoch(claim, restart) => {
            let attestor = &mut registers.attestor;
            if requester.is_some_and(|node| attestor.claim_epoch(node, *claim, request_id)) {
                // First, since an epoch on a disk without this record counts as a recovery of every node.
                save_recoveries(registers)?;
                registers.raise_epoch(claim.epoch)?;
                if let Some(restart) = restart {
                    registers
                        .update_metadata(|metadata| metadata.history.insert_restart(restart))?;
                }
                RecoveryReply::Synced
            } else {
                read_epoch(registers)
            }
        }
        // The acceptor has applied it.
        RecoveryRequest::RevokeMarker(_) => RecoveryReply::Confirmed,
        RecoveryRequest::AnnounceEpoch(epoch) => {
            if is_voting {
                registers.raise_epoch(*epoch)?;
            }
            RecoveryReply::Confirmed
        }
        RecoveryRequest::Confirm(epoch) => {
            if requester.is_some_and(|node| registers.attestor.record_recovery(node, *epoch)) {
                save_recoveries(registers)?;
                RecoveryReply::Confirmed
            } else {
                read_epoch(registers)
            }
        }
        RecoveryRequest::Fence(epoch) => {
            registers.fence(*epoch);
            list_buckets(&registers.store, request)
        }
        RecoveryRequest::ListBuckets | RecoveryRequest::ListBucketsFrom(_) => {
            list_buckets(&registers.store, request)
        }
        RecoveryRequest::ReadValues { buckets, from } => {
            return Ok(Answer::Page(snapshot_page(
                &registers.store,
                buckets,
                *from,
            )));
        }
        RecoveryRequest::ReadWatermark => {
            let metadata = registers.store.get_metadata();
            let ages = registers.restart_ages.list_ages(&metadata.history, now);
            RecoveryReply::Watermark(marks.watermark_ms, metadata, ages)
        }
    }))
}

fn list_buckets(store: &impl DecisionStore, request: &RecoveryRequest) -> RecoveryReply {
    let start = match *request {
        RecoveryRequest::ListBucketsFrom(start) => start,
        _ => 0,
    };
    match store.list_bucket_digests(start, MAX_PAGE_DIGESTS) {
        digests if digests.len() == MAX_PAGE_DIGESTS => RecoveryReply::PartialBuckets(digests),
        digests => RecoveryReply::Buckets(digests),
    }
}

fn snapshot_page(
    store: &impl DecisionStore,
    buckets: &[u64],
    from: Option<QueryKey>,
) -> PageSnapshot {
    let (mut snapshots, mut value_count, mut resume_from) = (Vec::new(), 0, None);
    let first_bucket = from.map_or(0, |key| key.get_bucket());
    for &bucket in buckets.iter().filter(|&&bucket| bucket >= first_bucket) {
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
        retain_keys(&mut proposals, |key| {
            Some(*key) >= from && (self.is_requested)(key)
        });
        while let Some(split_key) = find_split_key(&proposals) {
            resume_from = Some(split_key);
            retain_keys(&mut proposals, |key| *key < split_key);
        }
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

fn retain_keys(proposals: &mut Vec<Proposal>, is_retained: impl Fn(&QueryKey) -> bool) {
    proposals.retain_mut(|proposal| {
        proposal.entries.retain(|entry| is_retained(&entry.key));
        !proposal.entries.is_empty()
    });
}

/// Returns the first key to leave for a later page, if `proposals` exceed a limit of one page.
fn find_split_key(proposals: &[Proposal]) -> Option<QueryKey> {
    let entries = proposals.iter().flat_map(|proposal| &proposal.entries);
    let mut keys: Vec<QueryKey> = entries.map(|entry| entry.key).collect();
    let count_bytes = || postcard::serialized_size(proposals).expect("values are serializable");
    let retained_count = if keys.len() > MAX_PAGE_VALUES {
        MAX_PAGE_VALUES
    } else if keys.len() > 1 && count_bytes() > MAX_PAGE_BYTES {
        keys.len() / 2
    } else {
        return None;
    };
    Some(*keys.select_nth_unstable(retained_count).1)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nilhaven_crypto::sharing::{FieldElement, Nonce};
    use nilhaven_manifest::MemberId;

    use super::*;
    use crate::decision_store::MemoryStore;
    use crate::message::Message;
    use crate::query::{Fingerprint, QueryId};
    use crate::value::{Ballot, Basis, Entry, Scoring, SumFormat};

    const NODE: NodeId = NodeId::Aggregator {
        aggregator: 0,
        committee: 0,
    };

    fn create_key(bucket: u64, number: u128) -> QueryKey {
        let first_id = u128::from_be_bytes(QueryKey::create_first_in_bucket(bucket).query_id.0);
        QueryKey {
            query_id: QueryId((first_id + number).to_be_bytes()),
            member: MemberId(0),
        }
    }

    /// The store returns each value with its own copy of the nonces of 1,000 members.
    fn create_store(keys: &[QueryKey]) -> MemoryStore {
        let create_entry = |&key| Entry {
            key,
            fingerprint: Fingerprint([0; 16]),
            masked_sums: vec![FieldElement::ONE].into(),
        };
        let proposal = Proposal {
            ballot: Ballot::default(),
            basis: Arc::new(Basis {
                manifest_version: 1,
                scoring: Some(Scoring {
                    digest: [0; 32],
                    answered: (0..1_000).collect(),
                    covers: Vec::new(),
                    format: SumFormat::TalliesOnly,
                    is_time_lagging: false,
                    nonces: vec![Nonce::default(); 1_000],
                }),
            }),
            entries: keys.iter().map(create_entry).collect(),
        };
        let mut store = MemoryStore::default();
        store.append(&proposal).unwrap();
        store
    }

    #[test]
    fn large_values_arrive_once_each_in_pages_that_fit_a_frame() {
        let expected: Vec<QueryKey> = [(1, 3_000), (2, 10)]
            .into_iter()
            .flat_map(|(bucket, count)| (0..count).map(move |number| create_key(bucket, number)))
            .collect();
        let store = create_store(&expected);
        let (mut received, mut from) = (Vec::new(), None);
        loop {
            let page = PendingPage {
                snapshot: snapshot_page(&store, &[1, 2], from),
                is_requested: Box::new(|_| true),
                requester: NODE,
                request_id: 0,
                incarnation: 0,
            };
            let mut outbox = Outbox::default();
            page.read_and_send(&mut outbox).unwrap();
            let frame = &outbox.into_frames()[0].bytes;
            assert!(frame.len() < 2 * MAX_PAGE_BYTES, "{} bytes", frame.len());
            let Ok(Message::Acceptor(AcceptorMessage::RecoveryReply {
                reply:
                    RecoveryReply::Values {
                        proposals,
                        resume_from,
                    },
                ..
            })) = Message::decode_frame(NODE, NODE, frame).next().unwrap()
            else {
                panic!("expected a page of values");
            };
            let entries = proposals.iter().flat_map(|proposal| &proposal.entries);
            received.extend(entries.map(|entry| entry.key));
            from = resume_from;
            if from.is_none() {
                break;
            }
        }
        assert_eq!(received, expected);
    }

    #[test]
    fn buckets_before_the_first_key_are_not_read() {
        let store = create_store(&[1, 2, 3].map(|bucket| create_key(bucket, 5)));
        let snapshot = snapshot_page(&store, &[1, 2, 3], Some(create_key(3, 1)));
        assert_eq!(snapshot.buckets.len(), 1);
    }
}
