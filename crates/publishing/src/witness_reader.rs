//! Reads the member's own highest minimum from the relays, for the witness in its stamp.
//!
//! A relay answers the check of the lowest session with the minimum, or with nothing if it has none.
//! So a check precedes every inventory until a minimum has arrived, and a status without one shows
//! that the relay has none. The quorum is that of the aggregators' own reads.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;

use crate::coverage::Uncovered;
use crate::member::Context;
use crate::message::{MemberMessage, Status};
use crate::minimum::{Session, SignedMinimum};
use crate::store::LeaderTerm;
use crate::topology::get_relay_id;
use crate::witness::Witness;

/// What one connection has shown.
#[derive(Default)]
struct RelayState {
    /// Whether the relay has the result of a read. `None` before its first status.
    is_recovered: Option<bool>,
    minimum: Option<SignedMinimum>,
    /// Whether `minimum` arrived before the current read started.
    is_outdated: bool,
}

#[derive(Default)]
pub(crate) struct WitnessReader {
    relays: BTreeMap<u8, RelayState>,
    is_reading: bool,
}

impl WitnessReader {
    pub fn start_read(&mut self, context: &mut Context) {
        self.is_reading = true;
        for state in self.relays.values_mut() {
            state.is_outdated = state.minimum.is_some();
        }
        for &relay in self.relays.keys() {
            self.send_check(relay, context);
        }
    }

    pub fn handle_connect(&mut self, relay: u8, context: &mut Context) {
        self.relays.insert(relay, RelayState::default());
        self.send_check(relay, context);
    }

    pub fn handle_disconnect(&mut self, relay: u8) {
        self.relays.remove(&relay);
    }

    /// Call this before each round of inventories.
    pub fn send_checks(&self, context: &mut Context) {
        for (&relay, state) in &self.relays {
            if self.is_reading || state.minimum.is_none() {
                self.send_check(relay, context);
            }
        }
    }

    fn send_check(&self, relay: u8, context: &mut Context) {
        let check = MemberMessage::CheckSession(Session {
            term: LeaderTerm::default(),
            nonce: 0,
        });
        context.outbox.push_message(get_relay_id(relay), &check);
    }

    pub fn handle_status(&mut self, relay: u8, status: &Status) {
        if let Some(state) = self.relays.get_mut(&relay) {
            state.is_recovered = Some(status.coverage != Err(Uncovered::AggregatorsUnavailable));
        }
    }

    pub fn handle_minimum(&mut self, relay: u8, signed: SignedMinimum) {
        if let Some(state) = self.relays.get_mut(&relay) {
            (state.minimum, state.is_outdated) = (Some(signed), false);
        }
    }

    fn list_minimums(&self, owner: MemberId) -> impl Iterator<Item = &SignedMinimum> {
        (self.relays.values())
            .filter_map(|state| state.minimum.as_ref())
            .filter(move |signed| signed.minimum.owner == owner)
    }

    /// Returns whether `signed` is this member's. The signer's CA may be retired, or missing from an
    /// old manifest, so it suffices that a majority of the relays has a minimum of its session.
    pub fn is_trusted(&self, signed: &SignedMinimum, context: &Context) -> bool {
        let session = signed.minimum.stamp.session;
        let copies = (self.list_minimums(context.member))
            .filter(|other| other.minimum.stamp.session == session);
        signed.minimum.owner == context.member
            && (copies.count() >= context.topology.majority as usize
                || signed.is_authentic(&*context.authenticator, &context.topology))
    }

    /// Ends the read if a quorum has replied. A relay that has not recovered may have an old disk,
    /// so it counts only together with all others. A relay whose minimum is higher than every trusted
    /// one does not count: either a quorum lacks that minimum, or it reaches a majority.
    pub fn poll_witness(&mut self, context: &Context) -> Option<Witness> {
        if !self.is_reading {
            return None;
        }
        let get_stamp = |signed: &SignedMinimum| signed.minimum.stamp;
        let highest = (self.list_minimums(context.member))
            .filter(|signed| self.is_trusted(signed, context))
            .map(get_stamp)
            .max();
        let replies = self.relays.iter().filter(|(_, state)| {
            state.is_recovered.is_some()
                && !state.is_outdated
                && state.minimum.as_ref().map(get_stamp) <= highest
        });
        let epochs = &context.relay_epochs;
        let reliable_replies = replies.clone().filter(|&(&relay, state)| {
            state.is_recovered == Some(true) && epochs.is_current(epochs.get_process(relay))
        });
        let (topology, majority) = (&context.topology, context.topology.majority as usize);
        if reliable_replies.count() < majority && replies.count() < topology.aggregator_count.into()
        {
            return None;
        }
        self.is_reading = false;
        let witness = highest.map(|stamp| context.witness_key.read_witness(stamp));
        Some(witness.unwrap_or_default())
    }
}
