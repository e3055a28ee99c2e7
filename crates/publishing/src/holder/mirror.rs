//! Keeps a holder's files equal to its memory, and delays each receipt until its payload is written.
//!
//! The files are a cache of sealed payloads. They are authenticated again when they are loaded, and only
//! the relays' minimum makes a version usable. So an old, torn or missing file can cost a cover, but
//! never changes an answer.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use nilhaven_manifest::MemberId;

use super::Holder;
use crate::message::{Transmit, WIRE_PROTOCOL, decode_value, encode_value};
use crate::payload::{PayloadId, SealedPayload};
use crate::timing::{DISK_RETRY_INTERVAL, MAX_RECEIPT_DELAY, Micros, PUBLISHER_TIMEOUT};

/// A batch is closed at this size, so that a version waits for at most two shards.
const BATCH_BYTES: usize = 4 << 20;

/// The name of a file with one payload. Files must be loaded in this type's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PayloadFile {
    /// Versions sort first, because a holder keeps only the shards that they refer to.
    pub is_shard: bool,
    /// Unique among the node's files.
    pub number: u64,
}

/// Changes of the files. The driver makes all `removals` durable before it starts `writes`, so that
/// no disk ever has both a table and a key of one owner.
#[derive(Default)]
pub struct DiskBatch {
    /// The files to delete, which may not exist.
    pub removals: Vec<PayloadFile>,
    /// The files to create or overwrite, and to sync. No write needs to be atomic.
    pub writes: Vec<(PayloadFile, Bytes)>,
}

/// The payloads of this protocol are a subset of the current one's.
const PREVIOUS_PROTOCOL: &str = "nilhaven-standby/4";

/// A payload's format changes only with the wire protocol, whose name is therefore the file's version.
pub(crate) fn encode_file(payload: &SealedPayload) -> Bytes {
    encode_value(&(WIRE_PROTOCOL, payload))
}

pub(crate) fn decode_file(contents: &[u8]) -> Option<SealedPayload> {
    let strip_name = |protocol| contents.strip_prefix(&encode_value(&protocol)[..]);
    decode_value(strip_name(WIRE_PROTOCOL).or_else(|| strip_name(PREVIOUS_PROTOCOL))?).ok()
}

type PayloadKey = (MemberId, PayloadId);

struct DelayedReceipt {
    key: PayloadKey,
    deadline: Micros,
    transmit: Transmit,
}

struct RunningBatch {
    started_at: Micros,
    removals: Vec<PayloadFile>,
    writes: Vec<(PayloadKey, PayloadFile)>,
}

/// The latest version that an owner has sent.
struct Arrival {
    time: Micros,
    needs_receipt: bool,
}

#[derive(Default)]
pub(crate) struct DiskMirror {
    pub is_loaded: bool,
    written_files: BTreeMap<PayloadKey, PayloadFile>,
    /// Invalid files, and those of a failed batch.
    unusable_files: BTreeSet<PayloadFile>,
    next_number: u64,
    arrivals: BTreeMap<MemberId, Arrival>,
    receipts: Vec<DelayedReceipt>,
    running_batch: Option<RunningBatch>,
    /// Set from a failed batch until the next successful write.
    retry_at: Option<Micros>,
    /// Whether the files may differ from the memory.
    pub is_comparison_due: bool,
}

impl DiskMirror {
    /// Records a file from before the start. `key` is `None` unless the holder has accepted its payload.
    pub fn add_loaded_file(&mut self, file: PayloadFile, key: Option<PayloadKey>) {
        self.next_number = self.next_number.max(file.number.wrapping_add(1));
        let unusable = key.map_or(Some(file), |key| self.written_files.insert(key, file));
        self.unusable_files.extend(unusable);
    }

    pub fn record_version(&mut self, owner: MemberId, needs_receipt: bool, now: Micros) {
        let arrival = Arrival {
            time: now,
            needs_receipt,
        };
        self.arrivals.insert(owner, arrival);
    }

    pub fn delay_receipt(&mut self, key: PayloadKey, transmit: Transmit, now: Micros) {
        // A stalled disk delays only the receipts of its first moments.
        let start = (self.running_batch.as_ref()).map_or(now, |batch| batch.started_at);
        self.receipts.push(DelayedReceipt {
            key,
            deadline: start + MAX_RECEIPT_DELAY,
            transmit,
        });
    }

    /// Returns a receipt whose payload is written, or cannot be in time. A cover from memory is better
    /// than the withdrawal that missing receipts would cause.
    pub fn pop_receipt(&mut self, holder: &Holder, now: Micros) -> Option<Transmit> {
        let index = self.receipts.iter().position(|receipt| {
            let (owner, id) = receipt.key;
            let replica = holder.owners.get(&owner).map(|state| &state.replica);
            let mut ids = (replica.iter()).flat_map(|replica| replica.list_required_payloads(id));
            self.is_failing()
                || now >= receipt.deadline
                || ids.all(|id| self.written_files.contains_key(&(owner, id)))
        })?;
        Some(self.receipts.remove(index).transmit)
    }

    pub fn get_next_timeout(&self) -> Option<Micros> {
        self.receipts.iter().map(|receipt| receipt.deadline).min()
    }

    pub fn is_failing(&self) -> bool {
        self.retry_at.is_some()
    }

    /// Returns whether `owner` is publishing, and a sibling writes its versions. Each would be replaced
    /// within seconds, so this node writes only those that it has when the owner stops.
    fn are_versions_deferred(&self, owner: MemberId, now: Micros) -> bool {
        (self.arrivals.get(&owner))
            .is_some_and(|last| !last.needs_receipt && now < last.time + PUBLISHER_TIMEOUT)
            && self.receipts.iter().all(|receipt| receipt.key.0 != owner)
    }

    pub fn poll_batch(&mut self, holder: &Holder, now: Micros) -> Option<DiskBatch> {
        if !self.is_loaded
            || self.running_batch.is_some()
            || !std::mem::take(&mut self.is_comparison_due)
        {
            return None;
        }
        let evicted =
            (self.written_files).extract_if(.., |&(owner, id), _| !holder.has_payload(owner, id));
        let mut evicted = Vec::from_iter(evicted.map(|((owner, _), file)| (owner, file)));
        let (mut batch, mut writes, mut byte_count) = (DiskBatch::default(), Vec::new(), 0);
        for (owner, id) in self.list_unwritten_payloads(holder, now) {
            if byte_count >= BATCH_BYTES {
                break;
            }
            let (payload, is_shard) = (holder.reseal_payload(owner, id)).expect("it is listed");
            // Overwriting an evicted version takes one sync, and leaves the directory unchanged.
            let is_reusable =
                |&(other, file): &(_, PayloadFile)| other == owner && !is_shard && !file.is_shard;
            let file = match evicted.iter().position(is_reusable) {
                Some(index) => evicted.swap_remove(index).1,
                None => self.allocate_file(is_shard),
            };
            let contents = encode_file(&payload);
            byte_count += contents.len();
            batch.writes.push((file, contents));
            writes.push(((owner, id), file));
        }
        (batch.removals).extend(std::mem::take(&mut self.unusable_files));
        (batch.removals).extend(evicted.into_iter().map(|(_, file)| file));
        if batch.removals.is_empty() && writes.is_empty() {
            return None;
        }
        self.running_batch = Some(RunningBatch {
            started_at: now,
            removals: batch.removals.clone(),
            writes,
        });
        Some(batch)
    }

    fn allocate_file(&mut self, is_shard: bool) -> PayloadFile {
        let number = self.next_number;
        self.next_number = number.wrapping_add(1);
        PayloadFile { is_shard, number }
    }

    /// Returns the payloads to write now, versions first.
    fn list_unwritten_payloads(&self, holder: &Holder, now: Micros) -> Vec<PayloadKey> {
        if self.retry_at.is_some_and(|time| now < time) {
            return Vec::new();
        }
        let versions = (holder.owners.iter())
            .filter(|&(&owner, _)| !self.are_versions_deferred(owner, now))
            .flat_map(|(&owner, state)| {
                let versions = state.replica.list_complete();
                versions.map(move |(_, version)| (owner, PayloadId(version.id().0)))
            });
        let shards = (holder.owners.iter())
            .flat_map(|(&owner, state)| state.replica.list_shards().map(move |id| (owner, id)));
        (versions.chain(shards))
            .filter(|key| !self.written_files.contains_key(key))
            .collect()
    }

    pub fn finish_batch(&mut self, is_durable: bool, now: Micros) {
        let Some(batch) = self.running_batch.take() else {
            return;
        };
        if is_durable {
            self.retry_at.take_if(|_| !batch.writes.is_empty());
            self.written_files.extend(batch.writes);
        } else {
            self.retry_at = Some(now + DISK_RETRY_INTERVAL);
            self.unusable_files.extend(batch.removals);
            (self.unusable_files).extend(batch.writes.into_iter().map(|(_, file)| file));
        }
        self.is_comparison_due = is_durable;
    }
}
