//! Brings an acceptor whose disk may be old or empty back to a state in which it may vote.
//!
//! The acceptor picks its sources: a quorum of voting peers, or every node, or else a quorum of nodes that
//! vote or are attested to hold the disk with which they last voted. It moves them to a
//! new epoch, which voids the promises that it may have forgotten, and merges their accepted values.
//! Every round needs every source's reply, from the incarnation that answered the first round.
//!
//! A committee that was added to a running network owns keys that older committees may have decided.
//! Before its first recovery an acceptor therefore runs a *handover*: the same rounds, read-only,
//! with a quorum of each older committee. See `journal/design/committee-handover.md`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;

use nilhaven_attestation::{AttestationError, RecoveryWait};
use nilhaven_manifest::{AggregatorSecrets, Manifest};
use rand::rngs::StdRng;
use rand::{Rng as _, RngExt as _};

use super::attestation::{Attestor, confirm_marker_epoch, save_recoveries};
use super::position::Position;
use super::registers::Registers;

use crate::consortium::Versions;
use crate::decision_store::{BucketDigest, DecisionStore, Sequence};
use crate::log_history::{Restart, RestartId, RestartSource, get_run_id};
use crate::member::AggregatorAddress;
use crate::message::{
    AcceptorMessage, Attestation, EpochClaim, NodeBits, Outbox, RecoveryReply, RecoveryRequest,
    SourceState, list_nodes,
};
use crate::query::MAX_FUTURE_MS;
use crate::time::{MILLISECOND, MedianClocks, Micros, SECOND};
use crate::timing::QUERY_DEADLINE;

/// How often the first round is sent again, while peers start and connect.
const DISCOVERY_INTERVAL: Micros = 100 * MILLISECOND;
/// How long the first round waits for sources that need no attestation.
const ATTESTATION_DELAY: Micros = SECOND;
/// How long the first round waits for sources other than those that have let a round expire.
const AVOIDANCE_TIME: Micros = 2 * ATTESTATION_DELAY;
/// How many times a later round is sent to the sources that have not replied.
const TRANSMISSION_COUNT: Micros = 4;
/// How long a round may take before recovery starts over with new sources.
const ROUND_TIMEOUT: Micros = 4 * SECOND;
/// The timeout of later rounds doubles up to this while a slow source has no substitute. A page of values
/// can take 8 MiB.
const MAX_ROUND_TIMEOUT: Micros = 8 * ROUND_TIMEOUT;
/// The longest random wait after a source has refused an epoch, in round trips to that source.
const MAX_BACKOFF_ROUND_TRIPS: Micros = 4;
/// How far a source's watermark may exceed both the local one and the upper median clock.
const MAX_WATERMARK_LEAD_MS: u64 = 2 * MAX_FUTURE_MS;
/// The most buckets in one request. Each page repeats those that remain of them.
const MAX_REQUESTED_BUCKETS: usize = 4_096;
/// The wait before the fence: coordinators learn the epoch, and their earlier queries finish.
const EPOCH_SWITCH_TIME: Micros = QUERY_DEADLINE + 150 * MILLISECOND;

/// A source's answer to the first round.
struct Source {
    incarnation: u64,
    state: SourceState,
    /// The bucket at which the next page of its digests starts, if one remains.
    unlisted_from: Option<u64>,
    /// Its buckets after it was fenced. Taken when its values are requested.
    digests: Vec<BucketDigest>,
}

/// One request, and the sources that have yet to answer it.
struct Round {
    request_id: u64,
    request: RecoveryRequest,
    awaited: NodeBits,
    send_at: Micros,
    expires_at: Micros,
}

pub(super) struct Recovery {
    position: Position,
    incarnation: u64,
    rng: StdRng,
    /// When attested nodes start to count as sources.
    uses_attestations_at: Micros,
    wait: Option<RecoveryWait>,
    was_disk_attested: Option<bool>,
    /// The committee that the current attempt asks: the local one, or an older one in a handover.
    committee: u8,
    sources: BTreeMap<u8, Source>,
    /// For each committee, the nodes that have let a later round expire, unless a later attempt with them has expired only at others.
    slow_nodes: BTreeMap<u8, NodeBits>,
    round: Round,
    /// The timeout of each round after the first.
    round_timeout: Micros,
    /// The source that is being merged, with its differing buckets that are yet to be requested.
    unrequested: (u8, VecDeque<u64>),
    /// The medians of a quorum's wall clocks, if known.
    clocks: Option<MedianClocks>,
    /// The current attempt, if it has no voting quorum.
    restart: Option<Restart>,
    /// The epoch that the current attempt introduces.
    epoch: u32,
    /// See [`EpochClaim::marker_epoch`].
    marker_epoch: Option<u32>,
    usable_epoch: u32,
    /// Whether to tell the nodes that are no source of `epoch`. They then check it before its first ballot.
    is_announcement_due: bool,
    /// The highest watermark of any source. It is written last, and at least 1, to mark a recovered store.
    watermark_ms: u64,
    is_in_handover: bool,
    /// The committees below this number have handed over their moved values in this run.
    handed_over_count: u8,
    /// Set at the end: the last write, which must be synced before the acceptor votes.
    final_sequence: Option<Sequence>,
}

impl Recovery {
    pub fn new(position: Position, incarnation: u64, mut rng: StdRng, now: Micros) -> Self {
        Self {
            position,
            round: create_first_round(position, &mut rng, now),
            rng,
            incarnation,
            uses_attestations_at: now + ATTESTATION_DELAY,
            wait: None,
            was_disk_attested: None,
            committee: position.committee,
            sources: BTreeMap::new(),
            slow_nodes: BTreeMap::new(),
            round_timeout: ROUND_TIMEOUT,
            unrequested: Default::default(),
            clocks: None,
            restart: None,
            epoch: 0,
            marker_epoch: None,
            usable_epoch: 0,
            is_announcement_due: false,
            watermark_ms: 0,

            is_in_handover: false,
            handed_over_count: 0,
            final_sequence: None,
        }
    }

    pub fn is_complete(&self, synced_sequence: Sequence) -> bool {
        self.final_sequence
            .is_some_and(|sequence| sequence <= synced_sequence)
    }

    pub fn set_committee_time(&mut self, clocks: Option<MedianClocks>) {
        self.clocks = clocks;
    }

    /// Returns the epoch that the last attempt has introduced.
    pub fn get_epoch(&self) -> u32 {
        self.epoch
    }

    pub fn get_usable_epoch(&self) -> u32 {
        self.usable_epoch
    }

    pub fn get_wait(&self) -> Option<RecoveryWait> {
        self.wait
    }

    pub fn was_disk_attested(&self) -> Option<bool> {
        self.was_disk_attested
    }

    pub fn is_in_handover(&self) -> bool {
        self.is_in_handover
    }

    fn is_asking_older_committee(&self) -> bool {
        self.committee != self.position.committee
    }

    /// Returns whether a reply from `sender` to `request_id` belongs to the current round.
    pub fn is_expected(&self, sender: AggregatorAddress, request_id: u64) -> bool {
        self.final_sequence.is_none()
            && request_id == self.round.request_id
            && sender.committee == self.committee
            && self.round.awaited & (1 << sender.aggregator) != 0
    }

    /// Sends the current round's request when it is due, and starts over if the round has expired.
    pub fn poll(&mut self, roster: u32, now: Micros, outbox: &mut Outbox) {
        if std::mem::take(&mut self.is_announcement_due) {
            let nodes = list_nodes(self.get_missing_nodes());
            outbox.send_to_all(
                nodes.map(|aggregator| self.position.get_node(aggregator)),
                AcceptorMessage::RecoveryRequest {
                    request_id: self.rng.next_u64(),
                    roster,
                    request: RecoveryRequest::AnnounceEpoch(self.epoch),
                },
            );
        }
        if self.round.awaited == 0 {
            return;
        }
        if now >= self.round.expires_at {
            if self.round.request != RecoveryRequest::ReadEpoch {
                let sources = self.get_source_bits();
                let slow_nodes = self.slow_nodes.entry(self.committee).or_default();
                if *slow_nodes & self.round.awaited != 0 {
                    self.round_timeout = MAX_ROUND_TIMEOUT.min(2 * self.round_timeout);
                }
                *slow_nodes = (*slow_nodes & !sources) | self.round.awaited;
            }
            self.start_over(now);
        }
        let round = &mut self.round;
        if now >= round.send_at {
            round.send_at = now
                + match round.request {
                    RecoveryRequest::ReadEpoch => DISCOVERY_INTERVAL,
                    _ => self.round_timeout / TRANSMISSION_COUNT,
                };
            let committee = self.committee;
            outbox.send_to_all(
                list_nodes(round.awaited).map(|aggregator| {
                    AggregatorAddress {
                        committee,
                        aggregator,
                    }
                    .into()
                }),
                AcceptorMessage::RecoveryRequest {
                    request_id: round.request_id,
                    roster,
                    request: round.request.clone(),
                },
            );
        }
    }

    fn start_over(&mut self, now: Micros) {
        self.start_attempt(self.position.committee, now);
    }

    /// Two concurrent recoveries can each make a source refuse the other's epoch, and would repeat that in phase.
    fn start_over_after_backoff(&mut self, now: Micros) {
        let round_trip = (now + self.round_timeout).saturating_sub(self.round.expires_at);
        let max_backoff = ROUND_TIMEOUT.min(MAX_BACKOFF_ROUND_TRIPS * round_trip);
        let backoff = self.rng.random_range(0..=max_backoff);
        self.start_over(now + backoff);
    }

    fn start_attempt(&mut self, committee: u8, now: Micros) {
        self.committee = committee;
        self.sources.clear();
        self.unrequested.1.clear();
        self.round = create_first_round(self.position, &mut self.rng, now);
    }

    fn start_round(&mut self, request: RecoveryRequest, awaited: NodeBits, send_at: Micros) {
        self.round = Round {
            request_id: self.rng.next_u64(),
            request,
            awaited,
            send_at,
            expires_at: send_at + self.round_timeout,
        };
    }

    fn get_source_bits(&self) -> NodeBits {
        self.sources.keys().map(|source| 1 << source).sum()
    }

    /// Handles a reply for which [`Self::is_expected`] holds.
    pub fn handle_reply<S: DecisionStore>(
        &mut self,
        sender: u8,
        incarnation: u64,
        reply: RecoveryReply,
        registers: &mut Registers<S>,
        versions: &Versions<AggregatorSecrets>,
        now: Micros,
    ) -> io::Result<()> {
        use {RecoveryReply as Reply, RecoveryRequest as Request};

        let manifest = &versions.get_newest().manifest;
        if let (Request::ReadEpoch, &Reply::Epoch(state)) = (&self.round.request, &reply) {
            let source = Source {
                incarnation,
                state,
                unlisted_from: None,
                digests: Vec::new(),
            };
            self.sources.insert(sender, source);
            if self.is_asking_older_committee() {
                return self.select_handover_sources(registers, manifest, now);
            }
            self.select_sources(registers, versions, now);
            return Ok(());
        }
        // A source that has restarted may have lost what its earlier replies vouched for.
        let source = self.sources.get_mut(&sender);
        let Some(source) = source.filter(|source| source.incarnation == incarnation) else {
            self.start_over(now);
            return Ok(());
        };
        match (&mut self.round.request, reply) {
            (Request::SyncEpoch(..), Reply::Synced)
            | (Request::Confirm(_) | Request::RevokeMarker(_), Reply::Confirmed) => {}
            (Request::SyncEpoch(..) | Request::Confirm(_), Reply::Epoch(_)) => {
                self.start_over_after_backoff(now);
                return Ok(());
            }
            (Request::Fence(_) | Request::ListBuckets | Request::ListBucketsFrom(_), reply) => {
                let (mut digests, is_partial) = match reply {
                    Reply::Buckets(digests) => (digests, false),
                    Reply::PartialBuckets(digests) => (digests, true),
                    _ => return Ok(()),
                };
                let last_digest = digests.last().filter(|_| is_partial);
                source.unlisted_from = last_digest.and_then(|digest| digest.bucket.checked_add(1));
                if self.committee != self.position.committee {
                    let entry_index = self.position.find_routing_entry(manifest);
                    let from_ms = manifest.routing[entry_index.unwrap_or_default()].from_ms;
                    digests.retain(|digest| digest.bucket >= from_ms / 1000);
                } else if sender == self.position.aggregator {
                    source.unlisted_from = None;
                }
                source.digests.extend(digests);
            }
            (
                Request::ReadValues { buckets, .. },
                Reply::Values {
                    proposals,
                    resume_from,
                },
            ) => {
                for proposal in &proposals {
                    registers.merge(proposal)?;
                }
                if let Some(next_key) = resume_from {
                    let mut buckets = std::mem::take(buckets);
                    buckets.retain(|&bucket| bucket >= next_key.get_bucket());
                    let from = Some(next_key);
                    self.start_round(Request::ReadValues { buckets, from }, 1 << sender, now);
                    return Ok(());
                }
            }
            (Request::ReadWatermark, Reply::Watermark(watermark_ms, source_metadata, ages)) => {
                // A copy would stop this acceptor too. The round expires instead, and the next attempt avoids the source.
                let local_ms = registers.store.get_marks().watermark_ms;
                // While the clock is unknown, only the local watermark can justify the reply.
                let unix_ms = self.clocks.map_or(0, |clocks| clocks.latest_ms);
                if watermark_ms.saturating_sub(unix_ms.max(local_ms)) > MAX_WATERMARK_LEAD_MS {
                    return Ok(());
                }
                self.watermark_ms = self.watermark_ms.max(watermark_ms);
                let (fences, newest) = (&source_metadata.fences, &versions.get_newest().manifest);
                registers.update_metadata(|metadata| metadata.fences.merge(fences, newest))?;
                if !self.is_asking_older_committee() {
                    for age in ages {
                        registers.restart_ages.merge_age(age, now);
                    }
                    registers.update_metadata(|metadata| metadata.merge(&source_metadata))?;
                }
            }
            _ => return Ok(()),
        }
        self.round.awaited &= !(1 << sender);
        if self.round.awaited == 0 {
            self.finish_round(registers, now)?;
        }
        Ok(())
    }

    fn count_sources(&self, predicate: impl Fn(&SourceState) -> bool) -> usize {
        let sources = self.sources.values();
        sources.filter(|source| predicate(&source.state)).count()
    }

    fn get_highest_epoch(&self) -> u32 {
        let epochs = self.sources.values().map(|source| source.state.epoch);
        epochs.max().unwrap_or_default()
    }

    fn find_sources(&self, predicate: impl Fn(u8, &SourceState) -> bool) -> NodeBits {
        let sources = self.sources.iter();
        sources
            .map(|(&aggregator, source)| {
                NodeBits::from(predicate(aggregator, &source.state)) << aggregator
            })
            .sum()
    }

    fn is_quorum(&self, nodes: NodeBits) -> bool {
        nodes.count_ones() as usize >= self.position.get_threshold()
    }

    /// Returns the sources whose marker or running process may predate a recovery of their node on another
    /// machine. A quorum of voting sources knows of every recovery, and needs no other's assumptions.
    fn find_superseded_sources(&self) -> NodeBits {
        let has_voting_quorum = self.is_quorum(self.find_sources(|_, state| state.is_voting));
        self.find_sources(|aggregator, state| {
            let knows_later_recovery = |other: &SourceState| {
                other.recovery_epochs[usize::from(aggregator)] > state.confirmed_epoch
                    && (other.is_voting || !(state.is_voting && has_voting_quorum))
            };
            (state.is_voting || state.attestation == Some(Attestation::Marker))
                && self.count_sources(knows_later_recovery) > 0
        })
    }

    /// Returns the sources that hold every vote that their node has cast.
    fn find_intact_sources(&self) -> NodeBits {
        self.find_sources(|_, state| state.is_voting || state.attestation.is_some())
            & !self.find_superseded_sources()
    }

    /// Returns the nodes that the first round does not yet take as sources at `now`.
    fn get_avoided_nodes(&self, now: Micros) -> NodeBits {
        let is_early = now + ROUND_TIMEOUT < self.round.expires_at + AVOIDANCE_TIME;
        let slow_nodes = self.slow_nodes.get(&self.committee).filter(|_| is_early);
        slow_nodes.copied().unwrap_or_default()
    }

    /// Returns sources of which at least one holds each chosen value, if enough have replied.
    fn find_sufficient_sources(&self, now: Micros) -> Option<NodeBits> {
        let avoided = self.get_avoided_nodes(now) & !(1 << self.position.aggregator);
        let voting = self.find_sources(|_, state| state.is_voting) & !avoided;
        if self.is_quorum(voting) {
            Some(voting)
        } else if self.get_missing_nodes() == 0 && avoided == 0 {
            Some(self.get_source_bits())
        } else {
            // A superseded process is selected too, so that it is told to stop voting.
            Some(voting | self.find_intact_sources() & !avoided)
                .filter(|&intact| self.is_quorum(intact) && now >= self.uses_attestations_at)
        }
    }

    fn create_restart(&self) -> Restart {
        let sources = self
            .sources
            .iter()
            .map(|(&aggregator, source)| RestartSource {
                aggregator,
                run_id: get_run_id(source.incarnation),
                position: source.state.position,
            });
        Restart {
            id: RestartId {
                epoch: self.epoch,
                run_id: get_run_id(self.incarnation),
            },
            sources: sources.collect(),
            is_complete: false,
        }
    }

    fn get_missing_nodes(&self) -> NodeBits {
        ((1 << self.position.aggregator_count) - 1) & !self.get_source_bits()
    }

    fn create_wait(&self, store: &impl DecisionStore) -> RecoveryWait {
        let (local, intact) = (self.position.aggregator, self.find_intact_sources());
        RecoveryWait {
            incarnation: self.incarnation,
            missing_nodes: self.get_missing_nodes(),
            unattested_nodes: self.get_source_bits() & !intact,
            refusal: AttestationError::find_refusal(
                intact & (1 << local) != 0,
                !self.sources[&local].state.has_recovered,
                store.get_evidence().state,
            ),
        }
    }

    /// Ends the first round once the local node and sufficient sources have replied.
    fn select_sources<S: DecisionStore>(
        &mut self,
        registers: &mut Registers<S>,
        versions: &Versions<AggregatorSecrets>,
        now: Micros,
    ) {
        let manifest = &versions.get_newest().manifest;
        let (local, threshold) = (self.position.aggregator, self.position.get_threshold());
        let Some(entry_index) = self.position.find_routing_entry(manifest) else {
            return;
        };
        // An earlier run may have vouched for a newer version in a handover, and lost it since.
        let is_outdated = self.count_sources(|state| state.manifest_version > manifest.version) > 0;
        if is_outdated || !self.sources.contains_key(&local) {
            return;
        }
        let Some(selected) = self.find_sufficient_sources(now) else {
            // Early in a round, replies are still on their way.
            if now + ROUND_TIMEOUT >= self.round.expires_at + ATTESTATION_DELAY {
                self.wait = Some(self.create_wait(&registers.store));
            }
            return;
        };
        self.wait = None;
        self.was_disk_attested = Some(self.find_intact_sources() & (1 << local) != 0);
        let selected = selected | 1 << local;
        let superseded = self.find_superseded_sources() & selected;
        let state = self.sources[&local].state;
        let has_marker =
            state.attestation == Some(Attestation::Marker) && superseded & (1 << local) == 0;
        self.marker_epoch = has_marker.then_some(state.confirmed_epoch);
        self.merge_recoveries(&mut registers.attestor);
        let reported_epochs = std::array::from_fn(|index| {
            let epochs = self
                .sources
                .values()
                .map(|source| source.state.recovery_epochs[index]);
            epochs.max().unwrap_or_default()
        });
        self.sources
            .retain(|aggregator, _| selected & (1 << aggregator) != 0);
        // Among a quorum of recovered stores, one is intact and holds the result of a handover.
        let older_entry = manifest.routing[..entry_index].last();
        self.is_in_handover = self.count_sources(|state| state.has_recovered) < threshold
            && self.handed_over_count < older_entry.map_or(0, |entry| entry.committee_count);
        if self.is_in_handover {
            self.start_attempt(self.handed_over_count, now);
            return;
        }
        // A node whose epoch is below a recorded recovery of its own counts as superseded.
        let recovery_epochs = registers.attestor.get_recovery_epochs().into_iter();
        self.epoch = (recovery_epochs.fold(self.get_highest_epoch(), u32::max)).saturating_add(1);
        let voting = self.find_sources(|_, state| state.is_voting);
        self.restart = (!self.is_quorum(voting)).then(|| self.create_restart());
        if let Some(restart) = &self.restart {
            let attested =
                self.find_sources(|_, state| state.attestation == Some(Attestation::Marker));
            let has_markers = self.is_quorum((voting | attested) & !superseded);
            (registers.restart_ages).insert_restart(restart.id, has_markers, now);
        }
        if superseded == 0 {
            self.start_epoch_sync(now);
        } else {
            self.start_round(
                RecoveryRequest::RevokeMarker(reported_epochs),
                superseded,
                now,
            );
        }
    }

    fn start_epoch_sync(&mut self, now: Micros) {
        let claim = EpochClaim {
            epoch: self.epoch,
            marker_epoch: self.marker_epoch,
        };
        let request = RecoveryRequest::SyncEpoch(claim, self.restart.clone());
        self.start_round(request, self.get_source_bits(), now);
    }

    /// Keeps what the nodes that have answered the first round know of each node's recoveries.
    fn merge_recoveries(&self, attestor: &mut Attestor) {
        let has_voting_quorum = self.is_quorum(self.find_sources(|_, state| state.is_voting));
        for Source { state, .. } in self.sources.values() {
            if state.is_voting || !has_voting_quorum {
                attestor.merge_recoveries(state.recovery_epochs);
            }
        }
    }

    /// Ends the first round in an older committee once a quorum votes under `manifest`. That quorum
    /// refuses the moved keys, so every ballot for them is in an epoch that it has just reported.
    fn select_handover_sources<S: DecisionStore>(
        &mut self,
        registers: &mut Registers<S>,
        manifest: &Manifest,
        now: Micros,
    ) -> io::Result<()> {
        self.sources.retain(|_, source| {
            source.state.is_voting && source.state.manifest_version >= manifest.version
        });
        let excluded = self.find_superseded_sources() | self.get_avoided_nodes(now);
        if self.is_quorum(self.get_source_bits() & !excluded) {
            (self.sources).retain(|aggregator, _| excluded & (1 << aggregator) == 0);
            registers.raise_epoch(self.get_highest_epoch())?;
            self.start_round(RecoveryRequest::ListBuckets, self.get_source_bits(), now);
        }
        Ok(())
    }

    fn finish_round<S: DecisionStore>(
        &mut self,
        registers: &mut Registers<S>,
        now: Micros,
    ) -> io::Result<()> {
        let sources = self.get_source_bits();
        match self.round.request {
            RecoveryRequest::ReadEpoch | RecoveryRequest::AnnounceEpoch(_) => {}
            RecoveryRequest::RevokeMarker(_) => self.start_epoch_sync(now),
            RecoveryRequest::SyncEpoch(..) => {
                // Any other process of this node now gets a higher epoch.
                if self.marker_epoch.is_some() {
                    confirm_marker_epoch(registers, self.epoch)?;
                }
                self.start_round(RecoveryRequest::Confirm(self.epoch), sources, now);
            }
            RecoveryRequest::Confirm(_) => {
                self.usable_epoch = self.usable_epoch.max(self.epoch);

                self.is_announcement_due = true;
                let request = RecoveryRequest::Fence(self.epoch);
                self.start_round(request, sources, now + EPOCH_SWITCH_TIME);
            }
            RecoveryRequest::ListBucketsFrom(_)
            | RecoveryRequest::Fence(_)
            | RecoveryRequest::ListBuckets
            | RecoveryRequest::ReadValues { .. } => {
                let mut pages = self.sources.iter();
                if let Some((aggregator, start)) = pages
                    .find_map(|(&aggregator, source)| Some((aggregator, source.unlisted_from?)))
                {
                    self.start_round(
                        RecoveryRequest::ListBucketsFrom(start),
                        1 << aggregator,
                        now,
                    );
                    return Ok(());
                }
                match self.take_next_buckets(&registers.store) {
                    Some((source, buckets)) => {
                        let from = None;
                        let request = RecoveryRequest::ReadValues { buckets, from };
                        self.start_round(request, 1 << source, now);
                    }
                    // Last, because a source may drop values that expire during the merge.
                    None => self.start_round(RecoveryRequest::ReadWatermark, sources, now),
                }
            }
            RecoveryRequest::ReadWatermark if self.is_asking_older_committee() => {
                self.handed_over_count += 1;
                self.start_over(now);
            }
            RecoveryRequest::ReadWatermark => {
                registers.attestor.clear_assumptions();
                // Without a voting quorum, the first round has merged the local assumptions, so they stay.
                save_recoveries(registers)?;
                registers.update_metadata(|metadata| {
                    metadata.recovery_epoch = self.epoch;
                    if let Some(restart) = &mut self.restart {
                        restart.is_complete = true;
                        metadata.history.insert_restart(restart);
                    }
                })?;
                registers.raise_watermark(self.watermark_ms.max(1))?;
                self.final_sequence = Some(registers.last_sequence);

                self.is_announcement_due = true;
            }
        }
        Ok(())
    }

    /// Returns the source and the buckets of the next request for values.
    fn take_next_buckets(&mut self, store: &impl DecisionStore) -> Option<(u8, Vec<u64>)> {
        if self.unrequested.1.is_empty() {
            let (source, buckets) = self.take_differing_buckets(store)?;
            self.unrequested = (source, buckets.into());
        }
        let (source, buckets) = &mut self.unrequested;
        let count = buckets.len().min(MAX_REQUESTED_BUCKETS);
        Some((*source, buckets.drain(..count).collect()))
    }

    /// Returns the next source with buckets that differ from the local ones. Sources are merged one
    /// at a time, so that a bucket which they all share is transferred once.
    fn take_differing_buckets(&mut self, store: &impl DecisionStore) -> Option<(u8, Vec<u64>)> {
        let local_digests: BTreeSet<(u64, u64)> = store
            .get_bucket_digests()
            .iter()
            .map(|digest| (digest.bucket, digest.digest))
            .collect();
        let local = (!self.is_asking_older_committee()).then_some(self.position.aggregator);
        let mut peers = self
            .sources
            .iter_mut()
            .filter(|(source, _)| Some(**source) != local);
        peers.find_map(|(&aggregator, source)| {
            let buckets: Vec<u64> = std::mem::take(&mut source.digests)
                .into_iter()
                .filter(|digest| !local_digests.contains(&(digest.bucket, digest.digest)))
                .map(|digest| digest.bucket)
                .collect();
            (!buckets.is_empty()).then_some((aggregator, buckets))
        })
    }
}

fn create_first_round(position: Position, rng: &mut StdRng, now: Micros) -> Round {
    Round {
        request_id: rng.next_u64(),
        request: RecoveryRequest::ReadEpoch,
        awaited: (1 << position.aggregator_count) - 1,
        send_at: now,
        expires_at: now + ROUND_TIMEOUT,
    }
}
