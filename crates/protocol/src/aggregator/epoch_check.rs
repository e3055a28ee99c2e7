//! Keeps two running processes of one aggregator node from both voting, as when a replaced machine returns.
//!
//! Each recovery introduces an epoch, and its sources record whose it is. A voting acceptor enters a later epoch
//! only once peers that form a quorum with it hold that epoch, and know of no recovery of its node since its
//! own. One of them is a source of any such recovery. Those peers then refuse the epoch to another process of
//! the node: see [`Attestor::claim_epoch`](super::attestation::Attestor::claim_epoch).

use std::collections::{BTreeMap, VecDeque};
use std::io;

use super::attestation::save_recoveries;
use super::position::Position;
use super::registers::Registers;
use crate::decision_store::DecisionStore;
use crate::member::AggregatorAddress;
use crate::message::{AcceptorMessage, Outbox, RecoveryRequest, SourceState};
use crate::time::{Micros, SECOND};
use crate::timing::{MIN_MARGIN, QUERY_LIFETIME};

/// How often the peers are asked while an epoch is pending. Queries may wait for their answers.
const REQUEST_INTERVAL: Micros = MIN_MARGIN;
/// How long an epoch stays pending after the last message that needs it. It may never reach a quorum.
const PENDING_TIMEOUT: Micros = 2 * SECOND;
/// How long the objection of a peer that does not vote is ignored. With the log of an earlier release, such a peer
/// may assume that any node has introduced the epoch on its disk.
const OBJECTION_DELAY: Micros = SECOND;
/// The most messages that wait for a check. Beyond it the oldest is dropped, like a frame on a full link.
const MAX_DEFERRED_MESSAGES: usize = 1_024;

/// An epoch above the confirmed one that a peer has named.
struct PendingEpoch {
    epoch: u32,
    /// When the first objection arrived.
    objected_at: Option<Micros>,
    expires_at: Micros,
    send_at: Micros,
    /// The last reply of each peer.
    states: BTreeMap<u8, SourceState>,
}

pub(super) struct EpochCheck {
    position: Position,
    /// The ID of every request. Even an old reply shows that its sender refuses the epoch to another process.
    pub request_id: u64,
    /// The highest epoch in which this process may act.
    pub confirmed_epoch: u32,
    pending: Option<PendingEpoch>,
    /// The messages of pending epochs, each with the time of its arrival.
    deferred: VecDeque<(Micros, AggregatorAddress, AcceptorMessage)>,
}

/// Another process may have recovered as the local node, and may have cast votes that the local store lacks.
pub(super) struct Superseded;

impl EpochCheck {
    /// `request_id` must be random.
    pub fn new(position: Position, request_id: u64) -> Self {
        Self {
            position,
            request_id,
            confirmed_epoch: 0,
            pending: None,
            deferred: VecDeque::new(),
        }
    }

    /// Starts a check if `message` names an unconfirmed epoch. Returns the message, unless it must wait for that.
    /// Nothing waits before the acceptor `has_recovered`, and the check starts only then.
    pub fn admit_message(
        &mut self,
        sender: AggregatorAddress,
        message: AcceptorMessage,
        has_recovered: bool,
        now: Micros,
    ) -> Option<AcceptorMessage> {
        use RecoveryRequest::{AnnounceEpoch, Fence, SyncEpoch};

        let (epoch, must_wait) = match &message {
            AcceptorMessage::Prepare(prepare) => (prepare.ballot.epoch, true),
            AcceptorMessage::Accept(accept) => (accept.proposal.ballot.epoch, true),
            AcceptorMessage::RecoveryRequest { request, .. } => match *request {
                Fence(epoch) => (epoch, true),
                // A later epoch shows that a recovery was missed, which may be one of the local node.
                AnnounceEpoch(epoch) => (epoch, epoch.saturating_sub(self.confirmed_epoch) > 1),
                SyncEpoch(claim, _) => (claim.epoch, false),
                _ => (0, false),
            },
            AcceptorMessage::RecoveryReply { .. }
            | AcceptorMessage::Lookup(_)
            | AcceptorMessage::Release(..) => (0, false),
        };
        if epoch <= self.confirmed_epoch {
            return Some(message);
        }
        let pending = self.pending.get_or_insert(PendingEpoch {
            epoch,
            objected_at: None,
            expires_at: now,
            send_at: now,
            states: BTreeMap::new(),
        });
        (pending.epoch, pending.expires_at) = (pending.epoch.max(epoch), now + PENDING_TIMEOUT);
        if !must_wait || !has_recovered {
            return Some(message);
        }
        if self.deferred.len() >= MAX_DEFERRED_MESSAGES {
            self.deferred.pop_front();
        }
        self.deferred.push_back((now, sender, message));
        None
    }

    /// Asks the peers when that is due, and drops what has waited too long.
    pub fn poll(&mut self, roster: u32, now: Micros, outbox: &mut Outbox) {
        (self.deferred).retain(|(arrived_at, ..)| now < arrived_at + QUERY_LIFETIME);
        self.pending
            .take_if(|pending| now >= pending.expires_at || pending.epoch <= self.confirmed_epoch);
        let Some(pending) = self
            .pending
            .as_mut()
            .filter(|pending| now >= pending.send_at)
        else {
            return;
        };
        pending.send_at = now + REQUEST_INTERVAL;
        let local = self.position.get_node(self.position.aggregator);
        outbox.send_to_all(
            self.position.list_nodes().filter(|node| *node != local),
            AcceptorMessage::RecoveryRequest {
                request_id: self.request_id,
                roster,
                request: RecoveryRequest::ReadEpoch,
            },
        );
    }

    /// Takes the reply of peer `sender`. Returns the deferred messages if it confirms a higher epoch.
    pub fn handle_reply<S: DecisionStore>(
        &mut self,
        sender: u8,
        state: SourceState,
        registers: &mut Registers<S>,
        now: Micros,
    ) -> io::Result<Result<Vec<(AggregatorAddress, AcceptorMessage)>, Superseded>> {
        let Some(pending) = &mut self.pending else {
            return Ok(Ok(Vec::new()));
        };
        let (local, confirmed_epoch) = (self.position.aggregator, self.confirmed_epoch);
        let has_objection =
            |state: &SourceState| state.recovery_epochs[usize::from(local)] > confirmed_epoch;
        pending.states.insert(sender, state);
        let has_all_replies =
            pending.states.len() + 1 == usize::from(self.position.aggregator_count);
        if has_objection(&state) {
            let is_due = now >= *pending.objected_at.get_or_insert(now) + OBJECTION_DELAY;
            // Only then can this peer be a source of the recovery that follows.
            let is_source = state.attestation.is_some() || has_all_replies;
            if state.is_voting || (is_due && is_source) {
                return Ok(Err(Superseded));
            }
        }
        if state.is_voting {
            let known_epochs = registers.attestor.get_recovery_epochs();
            registers.attestor.merge_recoveries(state.recovery_epochs);
            if registers.attestor.get_recovery_epochs() != known_epochs {
                save_recoveries(registers)?;
            }
        }

        // As in a recovery, a peer whose disk may be bad counts only if every peer has replied.
        let consenting = pending
            .states
            .values()
            .filter(|state| !has_objection(state));
        let is_unanimous =
            consenting.clone().count() + 1 == usize::from(self.position.aggregator_count);
        let counted = consenting
            .filter(|state| is_unanimous || state.is_voting || state.attestation.is_some());
        let mut epochs = Vec::from_iter(counted.map(|state| state.epoch));
        epochs.sort_unstable();
        let Some(&quorum_epoch) = epochs.iter().nth_back(self.position.get_threshold() - 2) else {
            return Ok(Ok(Vec::new()));
        };
        // The peers may need this acceptor to hold the epoch for their own checks.
        registers.raise_epoch(pending.epoch)?;
        if quorum_epoch <= confirmed_epoch {
            return Ok(Ok(Vec::new()));
        }
        self.confirmed_epoch = quorum_epoch;
        self.pending
            .take_if(|pending| pending.epoch <= quorum_epoch);
        let deferred = self.deferred.drain(..);
        Ok(Ok(Vec::from_iter(
            deferred.map(|(_, sender, message)| (sender, message)),
        )))
    }
}
