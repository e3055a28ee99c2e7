//! Tells the current process of a relay from one that was replaced, and returns from a partition or a pause.
//!
//! The earlier process lacks the minimums that its successor confirmed, so it must count in no
//! majority. A process takes an *epoch* above that of every earlier one, and recovers through a read
//! that follows the announcement of that epoch. So every majority with the earlier process has a relay
//! that knows the later epoch, and announces it before it replies.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::timing::{Micros, QUORUM_TIMEOUT};

/// A relay's announcement to a member node or an aggregator node.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct EpochAnnouncement {
    /// The sender's epoch, or 0 before its acceptor has one.
    pub own_epoch: u64,
    /// The highest epoch of each relay that the sender knows.
    pub highest_epochs: BTreeMap<u8, u64>,
}

/// The process of a relay that sent a reply.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RelayProcess {
    relay: u8,
    /// 0 until its announcement arrives.
    epoch: u64,
}

/// The latest announcement of each relay.
#[derive(Default)]
pub(crate) struct RelayEpochs {
    /// Those of the current connections.
    own_epochs: BTreeMap<u8, u64>,
    highest_epochs: BTreeMap<u8, BTreeMap<u8, u64>>,
    /// Since when each of those has outlived its connection.
    orphaned_at: BTreeMap<u8, Micros>,
}

impl RelayEpochs {
    /// Handles the start or the end of a connection to `relay`, after which another process may reply.
    pub fn reset_connection(&mut self, relay: u8) {
        self.own_epochs.remove(&relay);
    }

    /// Forgets what ended connections announced, once their replies count in no majority. Epochs start
    /// again from 1 if all aggregators lose their disks.
    pub fn remove_expired(&mut self, now: Micros) {
        self.highest_epochs.retain(|&relay, _| {
            self.own_epochs.contains_key(&relay)
                || now < *self.orphaned_at.entry(relay).or_insert(now) + QUORUM_TIMEOUT
        });
    }

    pub fn handle_announcement(&mut self, relay: u8, announcement: EpochAnnouncement) {
        self.orphaned_at.remove(&relay);
        self.own_epochs.insert(relay, announcement.own_epoch);
        self.highest_epochs
            .insert(relay, announcement.highest_epochs);
    }

    /// Returns the process at the other end of the connection to `relay`.
    pub fn get_process(&self, relay: u8) -> RelayProcess {
        let epoch = self.own_epochs.get(&relay).copied().unwrap_or(0);
        RelayProcess { relay, epoch }
    }

    pub fn get_highest_epoch(&self, relay: u8) -> u64 {
        let epochs = (self.highest_epochs.values()).filter_map(|epochs| epochs.get(&relay));
        epochs.copied().max().unwrap_or(0)
    }

    /// Returns whether no relay knows a successor of `process`.
    pub fn is_current(&self, process: RelayProcess) -> bool {
        process.epoch >= self.get_highest_epoch(process.relay)
    }

    /// Returns a bitmap of the relays whose current process is among `processes`.
    pub fn select_current(&self, processes: &[RelayProcess]) -> u32 {
        let current = processes
            .iter()
            .filter(|&&process| self.is_current(process));
        current.fold(0, |bitmap, process| bitmap | 1 << process.relay)
    }
}
