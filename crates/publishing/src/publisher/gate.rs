//! Stores minimums at the relays, and decides when a write may be acknowledged.
//!
//! Invariant: when a write is released, a majority has synced a minimum that allows no version
//! without the write, and no later minimum allows such a version either. The minimum's
//! [`Witness`] is at or after the write.

use std::collections::VecDeque;

use rand::RngExt;

use crate::member::Context;
use crate::message::MemberMessage;
use crate::minimum::{Minimum, Session, SignedMinimum, Stamp};
use crate::relay_epochs::RelayProcess;
use crate::store::LogPosition;
use crate::timing::{MINIMUM_RETRY_INTERVAL, Micros, QUORUM_TIMEOUT};
use crate::witness::{MAX_MINIMUM_COUNT, Witness};

/// A version that holders of both kinds have.
#[derive(Clone, Copy)]
pub(super) struct ConfirmedVersion {
    pub sequence: u64,
    pub position: LogPosition,
}

/// One transmission of a minimum.
struct Request {
    id: u64,
    deadline: Micros,
    stamp: Stamp,
    version: Option<ConfirmedVersion>,
    witness_index: u64,
    /// The senders of the replies.
    processes: Vec<RelayProcess>,
}

struct LatestMinimum {
    signed: SignedMinimum,
    /// `None` for a withdrawal.
    version: Option<ConfirmedVersion>,
    witness_index: u64,
    /// `None` once a majority has stored it.
    retry_at: Option<Micros>,
}

#[derive(Default)]
pub(crate) struct WriteGate {
    minimum_count: u64,
    /// The witness of the next minimum.
    witness: Witness,
    /// Writes up to this index wait for no further witness.
    witnessed_index: u64,
    /// The index of the newest write, or of the entry that stands for the writes of earlier leaders.
    write_index: u64,
    /// Whether `witness` has changed during this session.
    has_raised_witness: bool,
    /// Whether a majority has stored a withdrawal, and no later minimum names a version.
    pub is_withdrawn: bool,
    latest: Option<LatestMinimum>,
    requests: VecDeque<Request>,
    /// The writes that the latest minimum excludes, each with the time at which to withdraw for it.
    unpublished_writes: Vec<(LogPosition, Micros)>,
    released: LogPosition,
    /// The sequence number of the newest version that a stored minimum names.
    stored_sequence: Option<u64>,
    /// Whether a withdrawal has been signed, and no later version stored.
    pub may_be_withdrawn: bool,
    /// Set while a withdrawn owner holds writes back, so that a version can include all released ones.
    is_resuming: bool,
    /// Set before a shutdown, after which nobody would end a withdrawal. Overdue writes then wait.
    pub is_stopping: bool,
}

impl WriteGate {
    pub(super) fn new(witness: Witness) -> Self {
        Self {
            witness,
            ..Self::default()
        }
    }

    pub fn is_released(&self, position: LogPosition) -> bool {
        position <= self.released && position.index <= self.witnessed_index
    }

    pub fn is_exhausted(&self) -> bool {
        self.minimum_count > MAX_MINIMUM_COUNT / 2
    }

    pub(super) fn raise_witness(&mut self, witness: Witness, session: Session) {
        if witness.index > self.witness.index && session.can_record(witness) {
            // An inherited witness can precede a revocation, which does not wait for the relays indefinitely.
            // A node that is elected again has the same `leader` in both terms.
            if !self.has_raised_witness || witness.leader != self.witness.leader {
                self.write_index = self.write_index.max(witness.index);
            }
            (self.witness, self.has_raised_witness) = (witness, true);
        }
    }

    /// Returns whether the latest minimum, stored or not, is a withdrawal.
    pub fn is_withdrawing(&self) -> bool {
        (self.latest.as_ref()).is_some_and(|latest| latest.version.is_none())
    }

    pub(super) fn get_stored_sequence(&self) -> Option<u64> {
        self.stored_sequence
    }

    pub(super) fn add_write(&mut self, position: LogPosition, withdraw_at: Micros) {
        self.write_index = self.write_index.max(position.index);
        self.unpublished_writes.push((position, withdraw_at));
    }

    pub(super) fn handle_confirmed(
        &mut self,
        version: ConfirmedVersion,
        session: Session,
        context: &mut Context,
    ) {
        self.is_resuming = version.position < self.released;
        if !self.is_resuming {
            self.sign_minimum(Some(version), session, context);
        }
    }

    /// Signs a withdrawal, unless the latest minimum is one.
    pub(super) fn sign_withdrawal(&mut self, session: Session, context: &mut Context) {
        if !self.is_withdrawing() {
            self.sign_minimum(None, session, context);
        }
    }

    fn sign_minimum(
        &mut self,
        version: Option<ConfirmedVersion>,
        session: Session,
        context: &mut Context,
    ) {
        context.has_minimum = true;
        self.minimum_count += 1;
        self.may_be_withdrawn |= version.is_none();
        self.is_withdrawn &= version.is_none();
        let minimum = Minimum {
            owner: context.member,
            stamp: (context.witness_key).create_stamp(session, self.minimum_count, self.witness),
            version_sequence: version.map(|version| version.sequence),
            min_responders: context.topology.min_responders,
            cohort_size: context.topology.cohort_size,
            approved_hash: Some(context.topology.approved_hash),
        };
        self.latest = Some(LatestMinimum {
            signed: minimum.sign_with(&*context.authenticator, &context.topology),
            version,
            witness_index: self.witness.index,
            retry_at: Some(0),
        });
    }

    pub fn handle_stored(&mut self, relay: u8, request_id: u64, context: &Context, now: Micros) {
        let is_match = |request: &&mut Request| request.id == request_id && now < request.deadline;
        let (Some(request), Some(latest)) =
            (self.requests.iter_mut().find(is_match), &mut self.latest)
        else {
            return;
        };
        let epochs = &context.relay_epochs;
        request.processes.push(epochs.get_process(relay));
        if epochs.select_current(&request.processes).count_ones() < context.topology.majority {
            return;
        }
        if latest.signed.minimum.stamp == request.stamp {
            latest.retry_at = None;
            self.may_be_withdrawn = latest.version.is_none();
            self.is_withdrawn = latest.version.is_none();
        }
        self.witnessed_index = self.witnessed_index.max(request.witness_index);
        if let Some(version) = request.version {
            self.released = self.released.max(version.position);
            self.stored_sequence = self.stored_sequence.max(Some(version.sequence));
        }
    }

    pub(super) fn advance_state(&mut self, session: Session, context: &mut Context, now: Micros) {
        let version = self.latest.as_ref().and_then(|latest| latest.version);
        let published = version.map_or(self.released, |version| version.position);
        let signed_index = (self.latest.as_ref()).map_or(0, |latest| latest.witness_index);
        let unsigned_indexes = signed_index + 1..=self.witness.index;
        self.unpublished_writes.retain(|&(position, _)| {
            position > published
                || (version.is_some() && unsigned_indexes.contains(&position.index))
        });
        let is_overdue = |&(_, withdraw_at): &_| now >= withdraw_at && !self.is_stopping;
        if self.unpublished_writes.iter().any(is_overdue) || !context.has_holders() {
            self.is_resuming = false;
            self.sign_withdrawal(session, context);
        }
        if self.is_withdrawn && !self.is_resuming {
            let positions = self.unpublished_writes.drain(..).map(|write| write.0);
            self.released = positions.fold(self.released, Ord::max);
        }
        // A withdrawn owner has no periodic minimum that would carry the witness of its writes.
        let is_witness_due = signed_index < self.write_index.min(self.witness.index);
        if self.is_withdrawn && is_witness_due && self.get_retry_time().is_none() {
            self.sign_minimum(None, session, context);
        }
        if let Some(latest) = &self.latest
            && latest.signed.minimum.approved_hash != Some(context.topology.approved_hash)
        {
            self.sign_minimum(latest.version, session, context);
        }
        if self.get_retry_time().is_some_and(|time| now >= time) {
            self.send_minimum(context, now);
        }
    }

    fn get_retry_time(&self) -> Option<Micros> {
        self.latest.as_ref()?.retry_at
    }

    fn send_minimum(&mut self, context: &mut Context, now: Micros) {
        let Some(latest) = &mut self.latest else {
            return;
        };
        latest.retry_at = Some(now + MINIMUM_RETRY_INTERVAL);
        let request_id = context.rng.random();
        self.requests.retain(|request| now < request.deadline);
        self.requests.push_back(Request {
            id: request_id,
            deadline: now + QUORUM_TIMEOUT,
            stamp: latest.signed.minimum.stamp,
            version: latest.version,
            witness_index: latest.witness_index,
            processes: Vec::new(),
        });
        let signed = latest.signed.clone();
        context.broadcast_message(&MemberMessage::StoreMinimum { request_id, signed });
    }

    pub(super) fn list_deadlines(&self) -> impl Iterator<Item = Micros> {
        let withdrawals = self.unpublished_writes.iter().map(|write| write.1);
        withdrawals.chain(self.get_retry_time())
    }
}
