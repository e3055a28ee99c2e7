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

    pub fn is_requested(&self, id: PayloadId) -> bool {
        self.fetches.contains_key(&id)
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use nilhaven_manifest::testing::generate_consortium;
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::message::{RelayMessage, Status, decode_value, encode_value};
    use crate::testing::HashAuthenticator;
    use crate::timing::SECOND;
    use crate::{Sizing, StandbyMember, Topology, Uncovered};

    #[test]
    fn unanswered_fetch_backs_off_and_waits_while_its_reply_is_queued() {
        let consortium = generate_consortium(3, 3, 2, 2, &mut StdRng::seed_from_u64(1));
        let (member, id) = (MemberId(1), PayloadId([1; 16]));
        let mut node = StandbyMember::new(
            member,
            consortium.member_keys[1].encryption.clone(),
            Arc::new(HashAuthenticator(member)),
            Arc::new(Topology::new(&consortium.manifest)),
            Sizing::default(),
            [0; 32],
        );
        let status = RelayMessage::Status(Status {
            reachable: Default::default(),
            coverage: Err(Uncovered::Publishing),
            offers: vec![(MemberId(0), id)],
        });
        let fetch_seconds = (0..50).filter(|second| {
            let notice = (25..40)
                .contains(second)
                .then(|| RelayMessage::Queued(vec![id]));
            for message in notice.iter().chain([&status]) {
                let result =
                    node.handle_frame(get_relay_id(0), &encode_value(message), second * SECOND);
                result.unwrap();
            }
            std::iter::from_fn(|| node.poll_transmit()).any(|transmit| {
                matches!(
                    decode_value(&transmit.frame),
                    Ok(MemberMessage::Fetch { .. })
                )
            })
        });
        assert_eq!(Vec::from_iter(fetch_seconds), [0, 2, 6, 14, 22, 41, 49]);
    }
}
