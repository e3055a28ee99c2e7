//! The holder: keeps other members' versions, and fetches what it missed from holders of its kind.

mod replica;

use std::collections::BTreeMap;

use nilhaven_crypto::envelope::EncryptionSecretKey;
use nilhaven_manifest::MemberId;
use nilhaven_standby::{HolderKind, Holdings};

use crate::member::Context;
use crate::message::{Inventory, MemberMessage, Receipt, VersionList};
use crate::minimum::Session;
use crate::payload::{Opener, PayloadId, SealedPayload};
use crate::timing::{CATCH_UP_DELAY, FETCH_TIMEOUT, INVENTORY_TIMEOUT, Micros};
use crate::topology::get_relay_id;
use replica::Replica;

/// Payloads of one owner that a node fetches at a time.
const MAX_FETCHES: usize = 2;

/// A version that other holder nodes have, and the relay that reaches them.
#[derive(Clone, Copy)]
struct Offer {
    id: PayloadId,
    relay: u8,
    received_at: Micros,
}

struct OwnerState {
    kind: HolderKind,
    replica: Replica,
    offer: Option<Offer>,
    /// The deadline of each outstanding fetch.
    fetches: BTreeMap<PayloadId, Micros>,
}

impl OwnerState {
    fn send_fetches(&mut self, owner: MemberId, context: &mut Context, now: Micros) {
        let Some(offer) = self
            .offer
            .filter(|offer| now < offer.received_at + INVENTORY_TIMEOUT)
        else {
            return;
        };
        self.fetches.retain(|_, deadline| now < *deadline);
        let replica = &self.replica;
        let version = replica.find_payload(offer.id).is_none().then_some(offer.id);
        let shards = ([offer.id].into_iter().chain(replica.get_newest_id()))
            .flat_map(|version| replica.list_missing_shards(version));
        for id in version.into_iter().chain(shards) {
            if self.fetches.len() >= MAX_FETCHES {
                break;
            }
            self.fetches.entry(id).or_insert_with(|| {
                let fetch = MemberMessage::Fetch { owner, id };
                (context.outbox).push_message(get_relay_id(offer.relay), &fetch);
                now + FETCH_TIMEOUT
            });
        }
    }
}

pub(crate) struct Holder {
    opener: Opener,
    owners: BTreeMap<MemberId, OwnerState>,
    has_changed: bool,
}

impl Holder {
    pub fn new(secret_key: EncryptionSecretKey, context: &Context) -> Self {
        let mut holder = Self {
            opener: Opener::new(context.member, secret_key),
            owners: BTreeMap::new(),
            has_changed: false,
        };
        holder.apply_topology(context);
        holder
    }

    /// Discards the data that this member may no longer hold.
    pub fn apply_topology(&mut self, context: &Context) {
        self.opener.forget_key_blocks();
        let get_kind = |owner| context.topology.get_kind(owner, context.member);
        (self.owners).retain(|&owner, state| get_kind(owner) == Some(state.kind));
        for &owner in context.topology.owners.keys() {
            if let Some(kind) = get_kind(owner) {
                self.owners.entry(owner).or_insert_with(|| OwnerState {
                    kind,
                    replica: Replica::default(),
                    offer: None,
                    fetches: BTreeMap::new(),
                });
            }
        }
        self.has_changed = true;
    }

    /// Stores `payload`. Returns `None` if it is not authentic or not for this member.
    pub fn handle_payload(
        &mut self,
        payload: SealedPayload,
        context: &mut Context,
        now: Micros,
    ) -> Option<Receipt> {
        let (owner, id) = (payload.header.owner, payload.header.id);
        let state = self.owners.get_mut(&owner);
        let state = state.filter(|state| state.kind == payload.header.kind)?;
        if state.replica.find_payload(id).is_none() {
            let (metadata, opened) =
                (self.opener).open_payload(payload, &*context.authenticator, &context.topology)?;
            if !state.replica.insert_payload(metadata, opened) {
                return None;
            }
            self.has_changed = true;
        }
        // A version that is older than all held ones has been evicted at once.
        state.replica.find_payload(id)?;
        if state.fetches.remove(&id).is_some() {
            state.send_fetches(owner, context, now);
        }
        let missing_shards = state.replica.list_missing_shards(id).collect();
        Some(Receipt { id, missing_shards })
    }

    pub fn handle_offer(
        &mut self,
        relay: u8,
        (owner, id): (MemberId, PayloadId),
        context: &mut Context,
        now: Micros,
    ) {
        if let Some(state) = self.owners.get_mut(&owner) {
            state.offer = Some(Offer {
                id,
                relay,
                received_at: now,
            });
            state.send_fetches(owner, context, now);
        }
    }

    pub fn reseal_payload(&self, owner: MemberId, id: PayloadId) -> Option<SealedPayload> {
        let payload = self.owners.get(&owner)?.replica.find_payload(id)?;
        Some(payload.reseal_payload())
    }

    /// Returns the session of the newest complete version of `owner`.
    pub fn get_session(&self, owner: MemberId) -> Option<Session> {
        let (stamp, _) = self.owners.get(&owner)?.replica.list_complete().last()?;
        Some(stamp.session)
    }

    pub fn create_inventory(&self) -> Inventory {
        let list_versions = |state: &OwnerState| VersionList {
            kind: state.kind,
            versions: (state.replica.list_complete())
                .map(|(stamp, version)| (stamp, PayloadId(version.id().0)))
                .collect(),
        };
        (self.owners.iter())
            .map(|(&owner, state)| (owner, list_versions(state)))
            .collect()
    }

    pub fn poll_holdings(&mut self) -> Option<Holdings> {
        std::mem::take(&mut self.has_changed).then(|| {
            let mut holdings = Holdings::default();
            for (&owner, state) in &self.owners {
                let versions = state.replica.list_complete();
                holdings.set_versions(owner, versions.map(|(_, held)| held.clone()).collect());
            }
            holdings
        })
    }

    pub fn count_owners(&self, now: Micros) -> usize {
        let owners = self.owners.iter().filter(|(_, state)| {
            (state.offer).is_none_or(|offer| now >= offer.received_at + CATCH_UP_DELAY)
        });
        owners
            .filter_map(|(&owner, _)| self.get_session(owner))
            .count()
    }

    pub fn count_bytes(&self) -> usize {
        let states = self.owners.values();
        states.map(|state| state.replica.count_bytes()).sum()
    }
}
