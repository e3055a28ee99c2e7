//! The transfer of one shard or version to the holders.

use std::collections::BTreeMap;

use bytes::Bytes;
use nilhaven_manifest::MemberId;
use nilhaven_standby::HolderKind;

use crate::coverage::HolderCounts;
use crate::member::Context;
use crate::message::Receipt;
use crate::outbox::{Lane, Ticket};
use crate::payload::PayloadId;
use crate::timing::{
    Micros, SHARD_RECEIPT_TIMEOUT, VERSION_BYTE_TIMEOUT_NS, VERSION_RECEIPT_TIMEOUT,
};
use crate::topology::get_relay_id;

/// Receipts of each kind that an owner waits for. A query uses two holders of each kind, and
/// waiting for more would let one slow holder delay every write.
const TARGET_RECEIPT_COUNT: u8 = 2;
/// Relays to try: one more than the aggregators that may fail in a committee of five.
const MAX_ATTEMPTS: u32 = 3;

pub(super) struct Delivery {
    frames: Vec<(HolderKind, Bytes)>,
    /// `None` for a version.
    shard: Option<Ticket>,
    /// The relay of the current attempt.
    relay: u8,
    /// Doubles with each attempt.
    timeout: Micros,
    deadline: Micros,
    expired_attempt_count: u32,
    tried_relays: u32,
    reachable: HolderCounts,
    /// Each holder's kind and missing shards.
    receipts: BTreeMap<MemberId, (HolderKind, Vec<PayloadId>)>,
}

impl Delivery {
    pub fn start_version(
        frames: Vec<(HolderKind, Bytes)>,
        context: &mut Context,
        now: Micros,
    ) -> Self {
        let byte_count: usize = frames.iter().map(|(_, frame)| frame.len()).sum();
        let timeout = VERSION_RECEIPT_TIMEOUT + byte_count as u64 * VERSION_BYTE_TIMEOUT_NS / 1_000;
        Self::start(frames, None, timeout, context, now)
    }

    pub fn start_shard(id: PayloadId, frame: Bytes, context: &mut Context, now: Micros) -> Self {
        let (frames, requester) = (vec![(HolderKind::Table, frame)], None);
        let ticket = Some(Ticket { id, requester });
        Self::start(frames, ticket, SHARD_RECEIPT_TIMEOUT, context, now)
    }

    fn start(
        frames: Vec<(HolderKind, Bytes)>,
        shard: Option<Ticket>,
        timeout: Micros,
        context: &mut Context,
        now: Micros,
    ) -> Self {
        let mut delivery = Self {
            frames,
            shard,
            relay: 0,
            timeout,
            deadline: now,
            expired_attempt_count: 0,
            tried_relays: 0,
            reachable: HolderCounts::default(),
            receipts: BTreeMap::new(),
        };
        delivery.send_frames(context, now);
        delivery
    }

    fn send_frames(&mut self, context: &mut Context, now: Micros) {
        self.deadline = now + (self.timeout << self.expired_attempt_count);
        let selection = (context.relays).select_relay(self.shard.is_some(), self.tried_relays, now);
        let Some((relay, reachable)) = selection else {
            return;
        };
        self.tried_relays |= 1 << relay;
        (self.relay, self.reachable) = (relay, reachable);
        for (kind, frame) in &self.frames {
            if !self.has_target_count(*kind) {
                let lane =
                    (self.shard).map_or(Lane::select_for_version(frame.len()), |_| Lane::Shard);
                (context.outbox).push_payload(get_relay_id(relay), lane, frame.clone(), self.shard);
            }
        }
    }

    /// Starts the timeout again, because the shard is still in a queue.
    pub fn extend_deadline(&mut self, now: Micros) {
        self.deadline = self.deadline.max(now + self.timeout);
    }

    pub fn handle_receipt(&mut self, holder: MemberId, receipt: &Receipt, context: &Context) {
        if let Some(kind) = context.topology.get_kind(context.member, holder) {
            (self.receipts).insert(holder, (kind, receipt.missing_shards.clone()));
        }
    }

    fn list_receipts(&self, kind: HolderKind) -> impl Iterator<Item = &[PayloadId]> {
        let receipts = self.receipts.values();
        receipts.filter_map(move |(other, missing)| (*other == kind).then_some(&missing[..]))
    }

    fn has_target_count(&self, kind: HolderKind) -> bool {
        let target = (self.reachable.get_count(kind)).clamp(1, TARGET_RECEIPT_COUNT);
        self.list_receipts(kind).count() >= target.into()
    }

    /// Returns the end of the current attempt, unless enough holders have replied.
    pub fn get_deadline(&self) -> Option<Micros> {
        let is_received = (self.frames.iter()).all(|(kind, _)| self.has_target_count(*kind));
        (!is_received && !self.has_failed()).then_some(self.deadline)
    }

    pub fn retry_if_due(&mut self, context: &mut Context, now: Micros) {
        let is_queued = |ticket| context.outbox.is_queued(get_relay_id(self.relay), ticket);
        if self.shard.is_some_and(is_queued) && context.relays.is_current(self.relay, now) {
            self.extend_deadline(now);
        }
        if self.get_deadline().is_some_and(|deadline| now >= deadline) {
            self.expired_attempt_count += 1;
            if !self.has_failed() {
                self.send_frames(context, now);
            }
        }
    }

    pub fn has_failed(&self) -> bool {
        self.expired_attempt_count >= MAX_ATTEMPTS
    }

    /// Returns whether a holder of each kind can use the payload, and the wait for more is over.
    pub fn is_confirmed(&self) -> bool {
        self.frames.iter().all(|&(kind, _)| {
            self.list_receipts(kind).any(<[_]>::is_empty)
                && (self.has_target_count(kind) || self.expired_attempt_count > 0)
        })
    }

    /// Returns whether every reachable table holder has replied.
    pub fn has_all_table_receipts(&self) -> bool {
        self.list_receipts(HolderKind::Table).count() >= self.reachable.table.into()
    }

    /// Returns the shards that the most complete table holder lacks.
    pub fn list_missing_shards(&self) -> &[PayloadId] {
        let receipts = self.list_receipts(HolderKind::Table);
        (receipts.min_by_key(|missing| missing.len())).unwrap_or_default()
    }
}
