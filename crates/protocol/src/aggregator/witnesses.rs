//! Detects a loss of values that no disk shows, as when all disks are empty or old.
//!
//! Each member node names values that it has opened. The fault model has been exceeded if the store lacks one that
//! precedes its recovery, or if a quorum lacks one. No wall clock decides that. After a loss, the same witnesses
//! bound the query IDs that must expire, since the committee's clock may be behind.

mod lookup;

use std::collections::{BTreeMap, VecDeque};
use std::io;

use nilhaven_manifest::{Manifest, MemberId};
use rand::rngs::StdRng;

use self::lookup::{Lookup, LookupResult};
use super::position::Position;
use super::registers::Registers;
use crate::decision_store::DecisionStore;
use crate::message::{Outbox, RecoveryReply, Witness};
use crate::query::{MAX_FUTURE_MS, QueryKey};
use crate::time::{MILLISECOND, Micros};
use crate::value::Ballot;

/// The rates of two monotonic clocks differ by less than one part in this many.
const CLOCK_DRIFT_DIVISOR: Micros = 1_000;
/// See [`Witness`].
const MAX_WITNESSES_PER_NODE: usize = 2;

#[derive(Clone, Copy)]
struct Opening {
    key: QueryKey,
    /// The number of the member node.
    node: u8,
    ballot: Ballot,
    /// The value was chosen before this time of the local monotonic clock.
    chosen_before: Micros,
    /// Whether the member node has restarted since, so that `chosen_before` is only the time of that restart.
    is_restored: bool,
    /// See [`Witness::get_id_limit_ms`].
    id_limit_ms: u64,
}

/// A recovery's finished merge of its sources' values.
#[derive(Clone, Copy)]
pub(super) struct Merge {
    /// The merge finds every value that was chosen before this time.
    pub started_at: Micros,
    /// The same on the committee's clock.
    pub started_at_ms: u64,
    /// The recovery's watermark, if the sources' disks have shown a loss.
    pub loss_watermark_ms: Option<u64>,
}

impl Merge {
    /// Returns a timestamp above that of every query ID which was decided before the merge, given the
    /// `witness_limit_ms` of [`Witnesses::get_loss_limit_ms`] and the committee's clock `unix_ms` at `now`.
    pub fn get_id_limit_ms(&self, witness_limit_ms: u64, unix_ms: u64, now: Micros) -> u64 {
        let elapsed_ms = now.saturating_sub(self.started_at) / MILLISECOND;
        let [first_limit_ms, current_limit_ms] =
            [self.started_at_ms, unix_ms.saturating_sub(elapsed_ms)]
                .map(|start_ms| start_ms.saturating_add(MAX_FUTURE_MS));
        // The limits differ after a step of the clock. A watermark never falls, so a step forward counts
        // as a correction only if a witness shows that the clock was behind.
        if witness_limit_ms > first_limit_ms {
            witness_limit_ms.max(current_limit_ms)
        } else {
            current_limit_ms.clamp(witness_limit_ms, first_limit_ms)
        }
    }
}

/// What the member nodes have opened, and whether that shows a loss.
#[derive(Default)]
pub(super) struct Witnesses {
    /// By member node, oldest first.
    unchecked: BTreeMap<(MemberId, u8), Vec<Opening>>,
    /// The restored openings whose values the store lacks, in the order of their lookups.
    missing: VecDeque<Opening>,
    /// Of the first of `missing`. One at a time bounds the pages that a member can make the peers read.
    lookup: Option<Lookup>,
    /// For each member, the opening with the highest `id_limit_ms` that precedes the merge or a loss.
    highest: BTreeMap<MemberId, Opening>,
    /// Set once values are known to be lost: the watermark that has followed from that so far.
    pub loss_watermark_ms: Option<u64>,
    /// The same, while it rests only on witnesses because the committee's clock is behind. A correction raises it.
    pub provisional_watermark_ms: Option<u64>,
}

impl Witnesses {
    pub fn has_unchecked(&self) -> bool {
        !self.unchecked.is_empty()
    }

    /// Returns whether a lookup has yet to show that no value of `member` is lost.
    pub fn has_missing_value(&self, member: MemberId) -> bool {
        (self.missing.iter()).any(|opening| opening.key.member == member)
    }

    /// Adds a `witness` that has arrived at `now`.
    pub fn insert(&mut self, member: MemberId, node: u8, witness: Witness, now: Micros) {
        self.insert_opening(Opening {
            key: QueryKey {
                query_id: witness.query_id,
                member,
            },
            node,
            ballot: witness.ballot,
            chosen_before: now.saturating_sub(witness.age - witness.age / CLOCK_DRIFT_DIVISOR),
            is_restored: witness.opened_at_ms.is_some(),
            id_limit_ms: witness.get_id_limit_ms(),
        });
    }

    fn insert_opening(&mut self, opening: Opening) {
        let openings = (self.unchecked.entry((opening.key.member, opening.node))).or_default();
        if openings.len() == MAX_WITNESSES_PER_NODE {
            openings.remove(0);
        }
        openings.push(opening);
    }

    /// Adds every opening that `other` still holds as an unchecked one.
    pub fn append(&mut self, other: Self) {
        let checked = other.missing.into_iter().chain(other.highest.into_values());
        for opening in checked.chain(other.unchecked.into_values().flatten()) {
            self.insert_opening(opening);
        }
    }

    /// Checks the new witnesses, and returns a member whose value `registers` lack although `merge` should have found it.
    pub fn find_lost_value(
        &mut self,
        registers: &Registers<impl DecisionStore>,
        merge: Merge,
    ) -> io::Result<Option<MemberId>> {
        self.loss_watermark_ms = self.loss_watermark_ms.max(merge.loss_watermark_ms);
        let watermark_ms = registers.store.get_marks().watermark_ms;
        let mut highest_loss = None;
        for (node, openings) in std::mem::take(&mut self.unchecked) {
            (self.missing).retain(|opening| (opening.key.member, opening.node) != node);
            for opening in openings {
                let timestamp_ms = opening.key.query_id.get_timestamp_ms();
                let is_missing = timestamp_ms >= watermark_ms
                    && registers.store.get(&opening.key)?.map(|value| value.ballot)
                        < Some(opening.ballot);
                if opening.chosen_before < merge.started_at
                    || Some(timestamp_ms) < self.loss_watermark_ms
                {
                    self.raise_id_limit(opening);
                    if is_missing {
                        self.loss_watermark_ms.get_or_insert(0);
                        highest_loss = highest_loss.max(Some((opening.id_limit_ms, node.0)));
                    }
                } else if is_missing && opening.is_restored {
                    self.missing.push_back(opening);
                }
            }
        }
        Ok(highest_loss.map(|(_, member)| member))
    }

    fn raise_id_limit(&mut self, opening: Opening) {
        let highest = self.highest.entry(opening.key.member).or_insert(opening);
        if opening.id_limit_ms > highest.id_limit_ms {
            *highest = opening;
        }
    }

    /// If values are lost, returns a timestamp above those of the earlier query IDs that the members of `manifest` have named.
    pub fn get_loss_limit_ms(&self, manifest: &Manifest) -> Option<u64> {
        self.loss_watermark_ms?;
        let openings = (manifest.members.iter()).filter_map(|member| self.highest.get(&member.id));
        openings.map(|opening| opening.id_limit_ms).max()
    }

    /// Starts the next lookup if the last one has ended, and sends the requests that are due.
    pub fn poll_lookup(
        &mut self,
        position: Position,
        roster: u32,
        rng: &mut StdRng,
        now: Micros,
        outbox: &mut Outbox,
    ) {
        let value = (self.missing.front()).map(|opening| (opening.key, opening.ballot));
        if value != (self.lookup.as_ref()).map(|lookup| (lookup.key, lookup.ballot)) {
            self.lookup = value.map(|(key, ballot)| Lookup::new(position, key, ballot));
        }
        if let Some(lookup) = &mut self.lookup {
            lookup.send_requests(roster, rng, now, outbox);
        }
    }

    /// Returns whether a reply from `peer` to `request_id` belongs to the lookup.
    pub fn is_lookup_reply(&self, peer: u8, request_id: u64) -> bool {
        (self.lookup.as_ref()).is_some_and(|lookup| lookup.is_expected(peer, request_id))
    }

    /// Handles a reply for which [`Self::is_lookup_reply`] holds. Returns the member whose value it shows to be lost.
    pub fn handle_lookup_reply(
        &mut self,
        peer: u8,
        incarnation: u64,
        reply: RecoveryReply,
        registers: &mut Registers<impl DecisionStore>,
        now: Micros,
    ) -> io::Result<Option<MemberId>> {
        let epoch = registers.store.get_marks().epoch;
        let Some(lookup) = &mut self.lookup else {
            return Ok(None);
        };
        let Some(result) = lookup.handle_reply(peer, incarnation, reply, epoch, now) else {
            return Ok(None);
        };
        let value = (lookup.key, lookup.ballot);
        self.lookup = None;
        let opening = (self.missing).pop_front_if(|opening| (opening.key, opening.ballot) == value);
        match (result, opening) {
            // The peer may have found the loss first.
            (LookupResult::Expired(watermark_ms), _) => registers.raise_watermark(watermark_ms)?,
            (LookupResult::Lost, Some(opening)) => {
                self.raise_id_limit(opening);
                self.loss_watermark_ms.get_or_insert(0);
                return Ok(Some(opening.key.member));
            }
            _ => {}
        }
        Ok(None)
    }
}
