//! Whether a restarted relay counts in reads.
//!
//! Its disk may be old or empty, so it counts once it has copied the minimums from a complete read.
//! As a last resort it also counts if it is attested: its disk holds every minimum that it has
//! confirmed, which is all that a read needs of it.

use crate::timing::{Micros, RECOVERY_DELAY, SECOND};

/// How long a recovery waits for relays that need no attestation.
const ATTESTATION_DELAY: Micros = SECOND;

/// What the node knows of its relay's disk from outside the publishing protocol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskEvidence {
    /// Whether a majority of the aggregators has recorded this run. Until then the relay confirms
    /// no minimum, because a disk that the node left on another machine could still be attested.
    pub is_run_recorded: bool,
    /// Whether the disk holds every minimum that the relay has ever confirmed.
    pub is_attested: bool,
}

/// How far an aggregator node is from covering members.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Readiness {
    /// The relay has just started.
    #[default]
    Recovering,
    /// The relay's reads do not complete. Bit `i` of each set stands for relay `i`.
    Waiting {
        /// The relays that do not reply.
        missing_relays: u16,
        /// The relays that reply, but are neither recovered nor attested.
        unattested_relays: u16,
    },
    /// The node has nothing to recover, but no read of the minimums is current.
    Isolated,
    /// The node covers members and, if it is a relay, counts in other nodes' reads.
    Ready,
}

pub(super) struct Recovery {
    starts_at: Micros,
    pub evidence: DiskEvidence,
    /// The [epoch](crate::relay_epochs) of this process, and since when it is announced.
    epoch: u64,
    epoch_set_at: Micros,
    pub acceptor_epoch: u32,
    /// Whether another process has run as this node since the acceptor's recovery, which voids `evidence`.
    pub was_superseded: bool,
    /// When the last read started whose result a recovery has synced.
    pub synced_read_at: Option<Micros>,
}

impl Recovery {
    pub fn new(now: Micros) -> Self {
        Self {
            starts_at: now + RECOVERY_DELAY,
            evidence: DiskEvidence {
                is_run_recorded: true,
                is_attested: false,
            },
            epoch: 0,
            epoch_set_at: 0,
            acceptor_epoch: 0,
            was_superseded: false,
            synced_read_at: None,
        }
    }

    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }

    pub fn set_epoch(&mut self, epoch: u64, now: Micros) {
        (self.epoch, self.epoch_set_at) = (epoch, now);
    }

    /// Returns whether a read that started at `time` has every minimum that this node has confirmed.
    pub fn accepts_read(&self, time: Micros) -> bool {
        self.has_started(time) && time > self.epoch_set_at
    }

    /// Returns whether the disk has the result of such a read.
    pub fn is_complete(&self) -> bool {
        (self.synced_read_at).is_some_and(|time| self.accepts_read(time))
    }

    pub fn has_started(&self, time: Micros) -> bool {
        time >= self.starts_at
    }

    /// Returns whether a majority knows of this process, so that no other one hides what it confirms.
    pub fn may_confirm(&self) -> bool {
        self.evidence.is_run_recorded && (!self.was_superseded || self.is_complete())
    }

    pub fn uses_attestation(&self, now: Micros) -> bool {
        now >= self.starts_at + ATTESTATION_DELAY
    }

    pub fn counts_in_reads(&self, now: Micros) -> bool {
        self.is_complete()
            || (self.evidence.is_attested && !self.was_superseded && self.uses_attestation(now))
    }
}
