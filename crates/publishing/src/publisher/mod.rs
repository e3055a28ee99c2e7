//! The publisher, which runs on the leader of the owner's store.

mod budget;
mod build;
mod delivery;
mod gate;
mod level_changes;
mod shards;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use nilhaven_crypto::sharing::FlagKeys;
use nilhaven_manifest::MemberId;
use nilhaven_standby::{HeldFlagKey, HolderKind, Parts, VersionId, VersionSeed, build_delta};
use rand::RngExt;

use crate::coverage::Uncovered;
use crate::member::Context;
use crate::message::{MemberMessage, Receipt, encode_value};
use crate::minimum::{Session, Stamp};
use crate::payload::{Metadata, PayloadId, Sealer, VersionMetadata};
use crate::sizing::Layout;
use crate::store::{Changes, LeaderTerm, LogPosition, StoreReply, StoreRequest};
use crate::timing::{
    IMPORT_IDLE_TIMEOUT, Micros, REFUSAL_INTERVAL, VERSION_INTERVAL, WITHDRAWAL_TIMEOUT,
    compute_repeat_time,
};
use crate::witness::Witness;
use budget::ChangeBudget;
pub use build::{BuiltShard, ShardBuild};
use delivery::Delivery;
use gate::{ConfirmedVersion, WriteGate};
use level_changes::LevelChanges;
use shards::ShardScheduler;

/// The newest versions whose receipts are counted.
const MAX_SENT_VERSIONS: usize = 3;
/// After this many reads in a withdrawal without a new shard, a commit of staged reports stops waiting.
const MAX_STALLED_COMMIT_READS: u32 = 60;
/// The same if no holders are reachable.
const MAX_ISOLATED_COMMIT_READS: u32 = 5;
/// The most epochs that one refusal skips. Its holder may cheat, and must not exhaust the 64 bits.
const MAX_EPOCH_STEP: u64 = 1 << 10;

struct SentVersion {
    id: PayloadId,
    sequence: u64,
    position: LogPosition,
    delivery: Delivery,
}

pub(crate) struct Publisher {
    pub gate: WriteGate,
    session: Session,
    is_advancing_epoch: bool,
    /// The holders that have versions of a higher session.
    refusing_holders: BTreeSet<MemberId>,
    sealers: Parts<Arc<Sealer>>,
    shards: ShardScheduler,
    budget: ChangeBudget,
    level_changes: LevelChanges,
    /// `None` before the first read.
    layout: Option<Layout>,
    sent_versions: VecDeque<SentVersion>,
    next_sequence: u64,
    confirmed_sequence: Option<u64>,
    flush_sequence: u64,
    /// When a flush stops waiting, unless the owner is withdrawn.
    flush_deadline: Micros,
    is_reading: bool,
    next_read_at: Micros,
    next_rotation_at: Option<Micros>,
    /// When the import counts as finished. It stays set until the first read after that.
    import_ends_at: Option<Micros>,
    /// Whether the store has lacked a shard since the last read without stale buckets.
    follows_discard: bool,
    /// [`Changes::outdated_shards`] of the last read.
    outdated_shards: Vec<Range<u16>>,
    /// [`Changes::is_scheduling`] of the last read.
    is_store_scheduling: bool,
    /// The consecutive reads that had outdated shards while the owner was withdrawn, since the last new shard.
    withdrawn_commit_reads: u32,
    next_timeout: Micros,
}

fn create_sealers(context: &mut Context) -> Parts<Arc<Sealer>> {
    let [table, key] = [HolderKind::Table, HolderKind::Key].map(|kind| {
        let authenticator = &*context.authenticator;
        let (topology, rng) = (&context.topology, &mut context.rng);
        Arc::new(Sealer::new(
            context.member,
            kind,
            topology,
            authenticator,
            rng,
        ))
    });
    Parts { table, key }
}

impl Publisher {
    pub fn new(session: Session, witness: Witness, context: &mut Context) -> Self {
        Self {
            gate: WriteGate::new(witness),
            session,
            is_advancing_epoch: false,
            refusing_holders: BTreeSet::new(),
            sealers: create_sealers(context),
            shards: ShardScheduler::default(),
            budget: ChangeBudget::default(),
            level_changes: LevelChanges::default(),
            layout: None,
            sent_versions: VecDeque::new(),
            next_sequence: 0,
            confirmed_sequence: None,
            flush_sequence: 0,
            flush_deadline: 0,
            is_reading: false,
            next_read_at: 0,
            next_rotation_at: None,
            import_ends_at: None,
            follows_discard: false,
            outdated_shards: Vec::new(),
            is_store_scheduling: false,
            withdrawn_commit_reads: 0,
            next_timeout: 0,
        }
    }

    pub fn get_term(&self) -> LeaderTerm {
        self.session.term
    }

    pub fn set_witness(&mut self, witness: Witness) {
        self.gate.raise_witness(witness, self.session);
    }

    pub fn get_next_timeout(&self) -> Micros {
        self.next_timeout
    }

    /// Abandons everything that is addressed to the previous holders.
    pub fn handle_new_holders(&mut self, context: &mut Context) {
        self.sealers = create_sealers(context);
        self.shards.reset_state(context);
        self.sent_versions.clear();
        self.next_read_at = 0;
    }

    pub fn handle_superseded(&mut self, other: Session, context: &mut Context) {
        if other > self.session {
            self.advance_epoch(other.term, context);
        }
    }

    fn advance_epoch(&mut self, lost_term: LeaderTerm, context: &mut Context) {
        if !std::mem::replace(&mut self.is_advancing_epoch, true) {
            (context.store_requests).push_back(StoreRequest::AdvanceEpoch(lost_term));
        }
    }

    /// A restored store may have lost a term whose versions reached holders, but never a minimum. Each
    /// holder's word ends a session that gets versions confirmed only once in [`REFUSAL_INTERVAL`].
    fn handle_refusal(&mut self, holder: MemberId, epoch: u64, context: &mut Context, now: Micros) {
        self.refusing_holders.insert(holder);
        let is_stuck =
            self.confirmed_sequence.is_none() && self.next_sequence > MAX_SENT_VERSIONS as u64;
        let next_refusal_at = context.next_refusal_times.entry(holder).or_default();
        let is_accepted = is_stuck || self.refusing_holders.len() > 1 || now >= *next_refusal_at;
        if is_accepted && !self.is_advancing_epoch {
            *next_refusal_at = now + REFUSAL_INTERVAL;
            let mut lost_term = self.session.term;
            lost_term.epoch = epoch.clamp(lost_term.epoch, lost_term.epoch + MAX_EPOCH_STEP);
            self.advance_epoch(lost_term, context);
        }
    }

    pub fn handle_write(&mut self, position: LogPosition, is_import: bool, now: Micros) {
        self.set_witness(position.into());
        if is_import && (!self.gate.is_stopping || self.gate.is_withdrawing()) {
            self.import_ends_at = Some(now + IMPORT_IDLE_TIMEOUT);
            self.sent_versions.clear();
        }
        let timeout = if is_import { 0 } else { WITHDRAWAL_TIMEOUT };
        self.gate.add_write(position, now + timeout);
    }

    pub fn handle_receipt(
        &mut self,
        holder: MemberId,
        receipt: &Receipt,
        context: &mut Context,
        now: Micros,
    ) {
        let version = (self.sent_versions.iter_mut()).find(|version| version.id == receipt.id);
        if let Some(epoch) = receipt.superseding_epoch.filter(|_| version.is_some()) {
            return self.handle_refusal(holder, epoch, context, now);
        }
        let delivery = version.map(|version| &mut version.delivery);
        if let Some(delivery) = delivery.or_else(|| self.shards.find_delivery(receipt.id)) {
            delivery.handle_receipt(holder, receipt, context);
        }
        if !receipt.missing_shards.is_empty() {
            self.invalidate_lost_shards(Delivery::has_all_table_receipts);
        }
    }

    /// Handles the notice that shard `id` waits in a relay's queue.
    pub fn handle_queued(&mut self, id: PayloadId, now: Micros) {
        if let Some(delivery) = self.shards.find_delivery(id) {
            delivery.extend_deadline(now);
        }
    }

    /// Rebuilds the shards that the table holders cannot fetch from each other, according to the
    /// newest version for which `is_conclusive` returns true.
    fn invalidate_lost_shards(&mut self, is_conclusive: impl Fn(&Delivery) -> bool) {
        let mut deliveries = self.sent_versions.iter().map(|version| &version.delivery);
        if let Some(delivery) = deliveries.rfind(|delivery| is_conclusive(delivery)) {
            let lost_ids: BTreeSet<_> = delivery.list_missing_shards().iter().collect();
            (self.shards).invalidate_shards(|record| lost_ids.contains(&record.id));
        }
    }

    pub fn handle_store_reply(&mut self, reply: StoreReply, context: &mut Context, now: Micros) {
        match reply {
            StoreReply::ReadChanges(changes) => {
                self.is_reading = false;
                if let Some(changes) = changes.filter(|_| !self.is_importing(now)) {
                    self.handle_changes(changes, context, now);
                }
            }
            StoreReply::UnknownLevels => {
                self.is_reading = false;
                (self.level_changes).handle_read(None, self.next_sequence, now);
            }
            StoreReply::UnknownDay => {
                self.is_reading = false;
                (self.level_changes).handle_unknown_day(self.next_sequence, now);
            }
            StoreReply::BuildShard(id, shard) => self.shards.handle_built(id, shard, context, now),
            StoreReply::CommitShard(id, is_committed) => {
                if is_committed {
                    self.withdrawn_commit_reads = 0;
                }
                self.shards.finish_job(id);
                self.schedule_shards(context, now);
                let is_last_job = self.shards.count_active_jobs() == 0;
                if is_committed && is_last_job && self.shards.has_stale_buckets() {
                    self.next_read_at = now;
                }
            }
            StoreReply::AdvanceEpoch => self.is_advancing_epoch = false,
        }
    }

    fn handle_changes(&mut self, mut view: Changes, context: &mut Context, now: Micros) {
        (self.level_changes).handle_read(Some(&view), self.next_sequence, now);
        self.set_outdated_shards(&view, context, now);
        self.is_store_scheduling = view.is_scheduling;
        if !context.has_holders() {
            if view.shards.iter().any(|(_, label)| label.is_some()) {
                context.store_requests.push_back(StoreRequest::ClearLabels);
            }
            return;
        }
        if !self.can_publish(context, now) {
            return;
        }
        let capacity = (view.token_count).max(context.get_assignment().declared_capacity);
        let layout = *self.layout.insert(context.sizing.compute_layout(capacity));
        self.shards.set_labels(&view.shards, context);
        self.invalidate_lost_shards(|_| true);
        let follows_import = self.import_ends_at.take().is_some();
        if view.shards.iter().any(|(_, label)| label.is_none()) {
            (self.follows_discard, self.budget) = (true, ChangeBudget::for_rebuild());
        }
        if self.shards.has_stale_buckets() {
            return;
        }
        // Neither an import nor a mass change says anything about the rate of later changes, so they
        // should not grow the budget.
        let max_change_count = match (follows_import, std::mem::take(&mut self.follows_discard)) {
            (true, _) => layout.delta_capacity,
            (false, true) => ChangeBudget::get_max_backlog(layout),
            (false, false) => usize::MAX,
        };
        let changes = (view.changes.take()).filter(|changes| changes.len() <= max_change_count);
        let delta = changes.and_then(|changes| {
            let capacity = (self.budget).fit_changes(changes.len(), layout, &context.sizing, now);
            build_delta(&changes, capacity, &mut context.fork_rng()).ok()
        });
        match delta {
            Some(delta) => self.send_version(&delta, &view, context, now),
            None => self.shards.invalidate_shards(|_| true),
        }
    }

    /// An owner that stays withdrawn has no cover to keep. Without shards, staged reports count at once.
    fn set_outdated_shards(&mut self, view: &Changes, context: &mut Context, now: Micros) {
        self.outdated_shards.clone_from(&view.outdated_shards);
        let is_waiting = self.gate.is_withdrawn && !self.outdated_shards.is_empty();
        self.withdrawn_commit_reads = if is_waiting {
            self.withdrawn_commit_reads + 1
        } else {
            0
        };
        let max_reads = match self.can_publish(context, now) {
            true => MAX_STALLED_COMMIT_READS,
            false => MAX_ISOLATED_COMMIT_READS,
        };
        if self.withdrawn_commit_reads >= max_reads {
            context.store_requests.push_back(StoreRequest::ClearLabels);
        }
    }

    fn send_version(&mut self, delta: &Parts, view: &Changes, context: &mut Context, now: Micros) {
        let topology = &context.topology;
        let id = PayloadId(VersionId::generate(topology.manifest_version, &mut context.rng).0);
        let holders_hash = context.get_assignment().holders_hash;
        let flag_keys = FlagKeys::derive(&context.secret_key, &holders_hash);
        let seed = VersionSeed::generate(&mut context.rng);
        let (session, sequence) = (self.session, self.next_sequence);
        self.next_sequence += 1;
        let frames = [HolderKind::Key, HolderKind::Table].map(|kind| {
            let version = VersionMetadata {
                stamp: Stamp { session, sequence },
                seed: seed.clone(),
                flag_key: HeldFlagKey::new(&flag_keys, holders_hash, kind),
                unix_days: view.unix_days.clone(),
                shards: self.shards.list_references(kind),
            };
            let metadata = Metadata::from_version(version, view.max_report_age_days);
            let payload = (self.sealers.get(kind)).seal_payload(id, &metadata, delta.get(kind));
            (kind, encode_value(&MemberMessage::Publish(payload)))
        });
        if self.sent_versions.len() == MAX_SENT_VERSIONS {
            self.sent_versions.pop_front();
        }
        self.sent_versions.push_back(SentVersion {
            id,
            sequence,
            position: view.position,
            delivery: Delivery::start_version(frames.into(), context, now),
        });
    }

    /// Returns whether the running import will end with a rebuild of every shard, so that the store
    /// need not track its changes. The margin is for the capacity that the import itself adds.
    pub fn is_rebuild_certain(&self, change_count: usize, now: Micros) -> bool {
        self.is_importing(now)
            && (self.layout).is_some_and(|layout| change_count > 2 * layout.delta_capacity)
    }

    fn is_importing(&self, now: Micros) -> bool {
        self.import_ends_at.is_some_and(|end| now < end)
    }

    fn can_publish(&self, context: &Context, now: Micros) -> bool {
        context.has_holders() && context.relays.can_reach_holders(now) && !self.is_importing(now)
    }

    pub fn start_flush(&mut self, now: Micros) {
        self.gate.is_stopping = true;
        self.import_ends_at = self.import_ends_at.map(|_| now);
        self.flush_deadline = now + VERSION_INTERVAL;
        self.flush_sequence = self.next_sequence;
        self.next_read_at = 0;
    }

    pub fn is_flushed(&self, context: &Context, now: Micros) -> bool {
        let is_stored = self.gate.get_stored_sequence() >= Some(self.flush_sequence);
        // The minimum of an earlier session may be a withdrawal too.
        let is_withdrawn = self.gate.may_be_withdrawn
            || (self.gate.get_stored_sequence().is_none()
                && context.relays.get_coverage(context.topology.majority, now)
                    == Err(Uncovered::Withdrawn));
        let is_published = !is_withdrawn && (is_stored || now >= self.flush_deadline);
        (is_published || !self.can_publish(context, now))
            && !self.may_leave_stale_cover(context, now)
    }

    /// Returns whether the relays may allow a version with outdated levels, and can still be told so.
    fn may_leave_stale_cover(&self, context: &Context, now: Micros) -> bool {
        let is_read_pending = self.is_reading || self.next_read_at == 0;
        let coverage = context.relays.get_coverage(context.topology.majority, now);
        (is_read_pending || self.level_changes.has_pending())
            && context.has_minimum
            && !self.gate.is_withdrawn
            && coverage != Err(Uncovered::AggregatorsUnavailable)
    }

    /// Does whatever the last event or the time has made due.
    pub fn advance_state(&mut self, context: &mut Context, now: Micros) {
        self.advance_versions(context, now);
        if context.has_minimum && self.level_changes.is_overdue(now) {
            self.gate.sign_withdrawal(self.session, context);
        }
        self.gate.advance_state(self.session, context, now);
        self.shards.advance_deliveries(context, now);
        self.schedule_shards(context, now);
        let is_read_due = now >= self.next_read_at && !self.is_reading;
        if is_read_due && !self.is_importing(now) {
            self.start_read(context, now);
        }
        let versions = self.sent_versions.iter();
        // What is overdue waits for another event, after which this method runs again.
        self.next_timeout = (versions.filter_map(|version| version.delivery.get_deadline()))
            .chain(self.gate.list_deadlines())
            .chain(self.shards.list_deadlines())
            .chain(self.level_changes.list_deadlines())
            .chain([self.next_read_at, self.flush_deadline])
            .chain(self.next_rotation_at)
            .chain(self.import_ends_at)
            .filter(|&deadline| deadline > now)
            .fold(Micros::MAX, Ord::min);
    }

    fn advance_versions(&mut self, context: &mut Context, now: Micros) {
        for version in &mut self.sent_versions {
            version.delivery.retry_if_due(context, now);
        }
        let mut versions = self.sent_versions.iter();
        if let Some(version) = versions.rfind(|version| version.delivery.is_confirmed())
            && Some(version.sequence) > self.confirmed_sequence
        {
            let (sequence, position) = (version.sequence, version.position);
            self.confirmed_sequence = Some(sequence);
            self.level_changes.handle_confirmed(sequence);
            if !self.level_changes.is_overdue(now) {
                let version = ConfirmedVersion { sequence, position };
                self.gate.handle_confirmed(version, self.session, context);
            }
        }
    }

    fn start_read(&mut self, context: &mut Context, now: Micros) {
        self.is_reading = true;
        self.next_read_at = compute_repeat_time(context.member, VERSION_INTERVAL, now);
        self.shards.handle_read_start();
        let limit = context.sizing.max_delta_capacity;
        (context.store_requests).push_back(StoreRequest::ReadChanges { limit });
        if self.gate.get_stored_sequence().is_none() {
            // Holders discard the versions of a superseded session, so it never gets to a minimum.
            context.broadcast_message(&MemberMessage::CheckSession(self.session));
        }
    }

    fn schedule_shards(&mut self, context: &mut Context, now: Micros) {
        // Until the first read after an import, the layout is that of a store that may have been far smaller.
        let can_build = self.can_publish(context, now) && self.import_ends_at.is_none();
        let Some(layout) = self.layout.filter(|_| can_build) else {
            return;
        };
        let sealer = &self.sealers.table;
        if self.is_store_scheduling && self.follows_discard {
            return;
        }
        self.shards.rebuild_stale_shards(layout, sealer, context);
        if !self.gate.is_stopping {
            self.shards
                .rebuild_ranges(&self.outdated_shards, layout, sealer, context);
        }
        let interval = self.budget.get_rotation_interval(layout, &context.sizing);
        // With a random phase, frequent leader changes neither stop nor speed up the rotation.
        let next_rotation_at = (self.next_rotation_at)
            .get_or_insert_with(|| now + context.rng.random_range(0..interval));
        *next_rotation_at = (now + interval).min(*next_rotation_at);
        if now >= *next_rotation_at {
            *next_rotation_at = now + interval;
            self.shards.rebuild_oldest_shard(layout, sealer, context);
        }
    }
}
