//! The requests for what a node has missed of one owner: to a sibling, or else through a relay.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;
use rand::seq::IteratorRandom;

use super::replica::Replica;
use crate::member::Context;
use crate::message::{MemberMessage, MemberNodeId, SiblingMessage};
use crate::payload::PayloadId;
use crate::siblings::list_nodes;
use crate::timing::{CATCH_UP_DELAY, FETCH_TIMEOUT, INVENTORY_TIMEOUT, MAX_FETCH_TIMEOUT, Micros};
use crate::topology::get_relay_id;

/// Payloads of one owner that a node fetches at a time.
const MAX_FETCHES: usize = 2;

/// A version that other holder nodes have, and the relay that reaches them.
#[derive(Clone, Copy)]
pub(super) struct Offer {
    pub id: PayloadId,
    pub relay: u8,
    pub received_at: Micros,
}

struct Fetch {
    deadline: Micros,
    /// `None` for a relay.
    sibling: Option<u8>,
}

#[derive(Default)]
pub(super) struct Fetcher {
    pub offer: Option<Offer>,
    fetches: BTreeMap<PayloadId, Fetch>,
    /// Doubles with each round of fetches that a relay does not answer; 0 after an answer.
    backoff: Micros,
    /// Until when each sibling that lacked a payload is not asked.
    excluded_until: BTreeMap<u8, Micros>,
}

impl Fetcher {
    /// Returns whether an offer says that the node may lack the owner's current version.
    pub fn is_catching_up(&self, now: Micros) -> bool {
        (self.offer).is_some_and(|offer| now < offer.received_at + CATCH_UP_DELAY)
    }

    /// Returns whether payload `id` was requested.
    pub fn handle_payload(&mut self, id: PayloadId) -> bool {
        let is_requested = self.fetches.remove(&id).is_some();
        if is_requested {
            self.backoff = 0;
        }
        is_requested
    }

    pub fn handle_missing(&mut self, id: PayloadId, now: Micros) {
        let fetch = self.fetches.get_mut(&id);
        if let Some(fetch) = fetch.filter(|fetch| fetch.sibling.is_some()) {
            fetch.deadline = now;
        }
    }

    /// Handles the notice that payload `id` waits in a relay's queue.
    pub fn extend_deadline(&mut self, id: PayloadId, now: Micros) {
        if let Some(fetch) = self.fetches.get_mut(&id) {
            fetch.deadline = fetch.deadline.max(now + FETCH_TIMEOUT);
        }
    }

    fn remove_expired(&mut self, now: Micros) {
        let mut has_relay_failed = false;
        for (_, fetch) in self
            .fetches
            .extract_if(.., |_, fetch| now >= fetch.deadline)
        {
            match fetch.sibling {
                Some(node) => drop(self.excluded_until.insert(node, now + MAX_FETCH_TIMEOUT)),
                None => has_relay_failed = true,
            }
        }
        if has_relay_failed {
            self.backoff = (2 * self.backoff.max(FETCH_TIMEOUT)).min(MAX_FETCH_TIMEOUT);
        }
        self.excluded_until.retain(|_, time| now < *time);
    }

    pub fn send_fetches(
        &mut self,
        owner: MemberId,
        replica: &Replica,
        context: &mut Context,
        now: Micros,
    ) {
        let Some(offer) = (self.offer).filter(|offer| now < offer.received_at + INVENTORY_TIMEOUT)
        else {
            return;
        };
        self.remove_expired(now);
        let version = replica.find_payload(offer.id).is_none().then_some(offer.id);
        let shards = ([offer.id].into_iter().chain(replica.get_newest_id()))
            .flat_map(|version| replica.list_missing_shards(version));
        for id in version.into_iter().chain(shards) {
            if self.fetches.len() >= MAX_FETCHES {
                break;
            }
            if self.fetches.contains_key(&id) {
                continue;
            }
            let sibling = list_nodes(context.siblings.get_linked_bitmap())
                .filter(|node| !self.excluded_until.contains_key(node))
                .choose(&mut context.rng);
            let (member, outbox) = (context.member, &mut context.outbox);
            let timeout = if let Some(node) = sibling {
                let fetch = SiblingMessage::Fetch { owner, id };
                outbox.push_message(MemberNodeId { member, node }, &fetch);
                FETCH_TIMEOUT
            } else {
                let fetch = MemberMessage::Fetch { owner, id };
                outbox.push_message(get_relay_id(offer.relay), &fetch);
                self.backoff.max(FETCH_TIMEOUT)
            };
            let deadline = now + timeout;
            self.fetches.insert(id, Fetch { deadline, sibling });
        }
    }
}
