//! The holder: keeps other members' versions, and fetches what it missed from holders of its kind.

mod fetches;
pub mod mirror;
mod replica;

use std::collections::BTreeMap;

use nilhaven_crypto::envelope::EncryptionSecretKey;
use nilhaven_manifest::MemberId;
use nilhaven_standby::{HolderKind, Holdings};

use crate::inventory::{Inventory, VersionList};
use crate::member::Context;
use crate::message::{Receipt, VersionSet};
use crate::minimum::Session;
use crate::payload::{Metadata, Opener, PayloadId, SealedPayload};
use crate::timing::{DECLINE_DURATION, MAX_DECLINE_DURATION, Micros};
use fetches::{Fetcher, Offer};
use replica::Replica;

/// Where a payload comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Relay,
    Sibling,
    /// This node verified it before writing it.
    Disk,
}

/// When a node tries again to hold a table that it had no memory for.
struct Decline {
    declined_at: Micros,
    required_bytes: usize,
}

struct OwnerState {
    kind: HolderKind,
    replica: Replica,
    /// The size of `replica`.
    held_bytes: usize,
    fetcher: Fetcher,
    decline: Option<Decline>,
}

impl OwnerState {
    fn new(kind: HolderKind) -> Self {
        Self {
            kind,
            replica: Replica::default(),
            held_bytes: 0,
            fetcher: Fetcher::default(),
            decline: None,
        }
    }

    fn send_fetches(&mut self, owner: MemberId, context: &mut Context, now: Micros) {
        (self.fetcher).send_fetches(owner, &self.replica, context, now);
    }
}

pub(crate) struct Holder {
    opener: Opener,
    owners: BTreeMap<MemberId, OwnerState>,
    /// The versions that no batch is answered from. They stay in the inventory, since a later minimum may allow them.
    outdated_versions: VersionSet,
    /// The manifest's. A version with another maximum is kept, since a later manifest may allow it.
    required_report_age: Option<Option<u32>>,
    /// Without the day the node could answer from no version, so its inventory lists none.
    pub is_day_known: bool,
    memory_limit_bytes: usize,
    /// Set when a table is declined, whose memory the previous holdings may still keep.
    pub has_discarded: bool,
    /// Whether [`Self::poll_holdings`] has a result.
    pub has_changed: bool,
}

impl Holder {
    pub fn new(secret_key: EncryptionSecretKey, context: &Context) -> Self {
        let mut holder = Self {
            opener: Opener::new(context.member, secret_key),
            owners: BTreeMap::new(),
            outdated_versions: VersionSet::new(),
            required_report_age: Some(None),
            is_day_known: true,
            memory_limit_bytes: usize::MAX,
            has_discarded: false,
            has_changed: false,
        };
        holder.apply_topology(context);
        holder
    }

    /// Discards the data of owners that this member no longer holds for. If only its kind changes,
    /// it keeps what it has until the owner, which may be absent, publishes for the new one.
    pub fn apply_topology(&mut self, context: &Context) {
        self.required_report_age = context.topology.required_report_age;
        self.opener.forget_key_blocks();
        for state in self.owners.values_mut() {
            (state.replica).verify_payloads(|header| {
                header.is_authentic(&*context.authenticator, &context.topology)
            });
        }
        let get_kind = |owner| context.topology.get_kind(owner, context.member);
        self.owners.retain(|&owner, state| {
            get_kind(owner).is_some_and(|kind| kind == state.kind || state.held_bytes > 0)
        });
        for &owner in context.topology.owners.keys() {
            if let Some(kind) = get_kind(owner) {
                (self.owners.entry(owner)).or_insert_with(|| OwnerState::new(kind));
            }
        }
        self.has_changed = true;
    }

    /// Declines tables until the others fit in `limit_bytes`, and accepts again one that has room.
    pub fn set_memory_limit(&mut self, limit_bytes: usize, context: &Context, now: Micros) {
        self.memory_limit_bytes = limit_bytes;
        self.enforce_memory_limit(now);
        let mut free_bytes = limit_bytes.saturating_sub(self.count_bytes());
        for (&owner, state) in &mut self.owners {
            // A key holder has declined a table of its former kind, and needs no room for it.
            let is_key_holder =
                context.topology.get_kind(owner, context.member) == Some(HolderKind::Key);
            let can_retry = |decline: &mut Decline| {
                let has_room = is_key_holder || decline.required_bytes <= free_bytes;
                let duration = if has_room {
                    DECLINE_DURATION
                } else {
                    MAX_DECLINE_DURATION
                };
                now >= decline.declined_at + duration
            };
            if let Some(decline) = state.decline.take_if(can_retry) {
                free_bytes = free_bytes.saturating_sub(decline.required_bytes);
                self.has_changed = true;
            }
        }
    }

    /// Discards incomplete tables first, because a complete one may be covering an absent owner, and
    /// then the largest, so that most owners stay held.
    fn enforce_memory_limit(&mut self, now: Micros) {
        while self.count_bytes() > self.memory_limit_bytes {
            let tables = (self.owners.values_mut())
                .filter(|state| state.kind == HolderKind::Table && state.held_bytes > 0);
            let Some(state) = tables.max_by_key(|state| {
                let is_incomplete = state.replica.list_complete().next().is_none();
                (is_incomplete, state.held_bytes)
            }) else {
                return;
            };
            let table_bytes = state.replica.count_table_bytes();
            *state = OwnerState {
                decline: Some(Decline {
                    declined_at: now,
                    // With the margin, a table that only just fits is not fetched again and again.
                    required_bytes: table_bytes + table_bytes / 4,
                }),
                ..OwnerState::new(state.kind)
            };
            (self.has_changed, self.has_discarded) = (true, true);
        }
    }

    pub fn list_declined_owners(&self) -> impl Iterator<Item = MemberId> {
        (self.owners.iter()).filter_map(|(&owner, state)| state.decline.as_ref().map(|_| owner))
    }

    fn find_accepted(&mut self, owner: MemberId) -> Option<&mut OwnerState> {
        (self.owners.get_mut(&owner)).filter(|state| state.decline.is_none())
    }

    /// Stores `payload`. Returns `None` if it is not authentic, not for this member, or declined.
    ///
    /// What a CA signed before its retirement keeps covering an absent owner, but only a sibling or the disk can
    /// vouch for it. So it is discarded once the owner publishes again, which makes the owner rebuild those shards.
    pub fn handle_payload(
        &mut self,
        payload: SealedPayload,
        source: Source,
        context: &mut Context,
        now: Micros,
    ) -> Option<Receipt> {
        let (owner, id) = (payload.header.owner, payload.header.id);
        let kind = payload.header.kind;
        let is_assigned_kind = context.topology.get_kind(owner, context.member) == Some(kind);
        let state = self.owners.get_mut(&owner).filter(|state| {
            // A restarted node gets data of its former kind from a sibling.
            let accepts_kind = state.kind == kind || is_assigned_kind || state.held_bytes == 0;
            accepts_kind && state.decline.is_none()
        })?;
        let mut superseding_epoch = None;
        if state.kind != kind || state.replica.find_payload(id).is_none() {
            let is_requested = source == Source::Disk || state.fetcher.is_requested(id);
            let was_verified = source != Source::Relay && is_requested;
            let (metadata, opened) = (self.opener).open_payload(
                payload,
                was_verified,
                &*context.authenticator,
                &context.topology,
            )?;
            if state.kind != kind {
                (state.kind, state.replica, state.held_bytes) = (kind, Replica::default(), 0);
                self.has_changed = true;
            }
            if !is_requested
                && let Metadata::Version(version) | Metadata::AgeLimitedVersion(version, _) =
                    &metadata
            {
                state.replica.remove_retired();
                let session = state.replica.find_higher_session(version.stamp.session);
                superseding_epoch = session.map(|session| session.term.epoch);
            }
            if !state.replica.insert_payload(metadata, opened) {
                return None;
            }
            state.held_bytes = state.replica.count_bytes();
            self.has_changed = true;
            self.enforce_memory_limit(now);
        }
        let state = self.find_accepted(owner)?;
        if superseding_epoch.is_some() {
            return Some(Receipt {
                id,
                missing_shards: Vec::new(),
                superseding_epoch,
            });
        }
        // A version that is older than all held ones has been evicted at once.
        state.replica.find_payload(id)?;
        if state.fetcher.handle_payload(id) {
            state.send_fetches(owner, context, now);
        }
        let missing_shards = state.replica.list_missing_shards(id).collect();
        Some(Receipt {
            id,
            missing_shards,
            superseding_epoch: None,
        })
    }

    /// Stores a payload from the disk, and returns whether it is held.
    pub fn load_payload(
        &mut self,
        payload: SealedPayload,
        context: &mut Context,
        now: Micros,
    ) -> bool {
        // A second copy would not be verified, so its file must not count as written.
        !self.has_payload(payload.header.owner, payload.header.id)
            && self
                .handle_payload(payload, Source::Disk, context, now)
                .is_some()
    }

    fn has_payload(&self, owner: MemberId, id: PayloadId) -> bool {
        (self.owners.get(&owner)).is_some_and(|state| state.replica.find_payload(id).is_some())
    }

    pub fn is_shard(&self, owner: MemberId, id: PayloadId) -> bool {
        (self.owners.get(&owner)).is_some_and(|state| state.replica.is_shard(id))
    }

    /// Holds for nobody until the next topology.
    pub fn discard_all(&mut self) {
        self.owners.clear();
        (self.has_changed, self.has_discarded) = (true, true);
    }

    pub fn handle_offer(
        &mut self,
        relay: u8,
        (owner, id): (MemberId, PayloadId),
        context: &mut Context,
        now: Micros,
    ) {
        if let Some(state) = self.find_accepted(owner) {
            state.fetcher.offer = Some(Offer {
                id,
                relay,
                received_at: now,
            });
            state.send_fetches(owner, context, now);
        }
    }

    /// Handles a sibling's reply that it lacks payload `id`.
    pub fn handle_missing(
        &mut self,
        owner: MemberId,
        id: PayloadId,
        context: &mut Context,
        now: Micros,
    ) {
        if let Some(state) = self.find_accepted(owner) {
            state.fetcher.handle_missing(id, now);
            state.send_fetches(owner, context, now);
        }
    }

    /// Handles the notice that payload `id` waits in a relay's queue.
    pub fn handle_queued(&mut self, id: PayloadId, now: Micros) {
        for state in self.owners.values_mut() {
            state.fetcher.extend_deadline(id, now);
        }
    }

    /// Returns payload `id` as its owner sent it, and whether it is a shard.
    pub fn reseal_payload(&self, owner: MemberId, id: PayloadId) -> Option<(SealedPayload, bool)> {
        let replica = &self.owners.get(&owner)?.replica;
        Some((
            replica.find_payload(id)?.reseal_payload(),
            replica.is_shard(id),
        ))
    }

    /// Returns the session of the newest complete version of `owner`.
    pub fn get_session(&self, owner: MemberId) -> Option<Session> {
        let (stamp, _) = self.owners.get(&owner)?.replica.list_complete().last()?;
        Some(stamp.session)
    }

    pub fn create_inventory(&self) -> Inventory {
        let list_versions = |state: &OwnerState| VersionList {
            kind: state.kind,
            versions: (state.replica.list_usable(self.required_report_age))
                .filter(|_| self.is_day_known)
                .map(|(stamp, version)| (stamp, PayloadId(version.id().0)))
                .collect(),
        };
        (self.owners.iter())
            .filter(|(_, state)| state.decline.is_none())
            .map(|(&owner, state)| (owner, list_versions(state)))
            .collect()
    }

    /// Returns whether `versions` differ from the previous ones.
    pub fn set_outdated_versions(&mut self, versions: VersionSet) -> bool {
        let is_new = self.outdated_versions != versions;
        self.outdated_versions = versions;
        self.has_changed |= is_new;
        is_new
    }

    pub fn poll_holdings(&mut self) -> Option<Holdings> {
        std::mem::take(&mut self.has_changed).then(|| {
            let mut holdings = Holdings::default();
            for (&owner, state) in &self.owners {
                let versions =
                    (state.replica.list_usable(self.required_report_age)).filter(|(_, held)| {
                        !self
                            .outdated_versions
                            .contains(&(owner, PayloadId(held.id().0)))
                    });
                holdings.set_versions(owner, versions.map(|(_, held)| held.clone()).collect());
            }
            holdings
        })
    }

    pub fn count_owners(&self, now: Micros) -> usize {
        let owners = (self.owners.iter()).filter(|(_, state)| !state.fetcher.is_catching_up(now));
        owners
            .filter_map(|(&owner, _)| self.get_session(owner))
            .count()
    }

    pub fn count_bytes(&self) -> usize {
        self.owners.values().map(|state| state.held_bytes).sum()
    }
}
