//! A relay's announcements of [epochs](crate::relay_epochs).

use nilhaven_manifest::NodeId;
use rand::RngExt;

use super::StandbyAggregator;
use crate::message::{PeerMessage, RelayMessage};
use crate::relay_epochs::EpochAnnouncement;
use crate::timing::Micros;
use crate::topology::get_relay_index;

impl StandbyAggregator {
    /// Sets the epoch of the local acceptor's latest recovery, which a majority has on disk. After a change
    /// the relay recovers again, because another process may have confirmed minimums as this node.
    pub fn set_acceptor_epoch(&mut self, epoch: u32, now: Micros) {
        if epoch > self.recovery.acceptor_epoch {
            (self.recovery.acceptor_epoch, self.recovery.was_superseded) = (epoch, false);
            self.raise_epoch(now);
        }
    }

    pub(super) fn handle_announcement(
        &mut self,
        relay: u8,
        announcement: EpochAnnouncement,
        now: Micros,
    ) {
        self.relay_epochs.handle_announcement(relay, announcement);
        if self.is_superseded() && self.recovery.acceptor_epoch > 0 {
            self.recovery.was_superseded |= self.recovery.has_started(now);
            self.raise_epoch(now);
        }
        self.update_announcement();
    }

    /// Takes an epoch above the known ones of this node. Its low bits are random, in case two processes do so at once.
    fn raise_epoch(&mut self, now: Micros) {
        let local = get_relay_index(self.local);
        let highest = local.map_or(0, |local| self.relay_epochs.get_highest_epoch(local));
        let count = ((highest >> u16::BITS) as u32)
            .saturating_add(1)
            .max(self.recovery.acceptor_epoch);
        let epoch = u64::from(count) << u16::BITS | u64::from(self.rng.random::<u16>());
        if epoch > highest {
            self.recovery.set_epoch(epoch, now);
            self.update_announcement();
        }
    }

    /// Merges what this relay knows into its announcement, and sends that if it has changed.
    fn update_announcement(&mut self) {
        let Some(local) = get_relay_index(self.local) else {
            return;
        };
        let mut announcement = self.announcement.clone();
        announcement.own_epoch = self.recovery.get_epoch();
        for relay in 0..self.topology.aggregator_count {
            let own_epoch = if relay == local {
                announcement.own_epoch
            } else {
                0
            };
            let epoch = self.relay_epochs.get_highest_epoch(relay).max(own_epoch);
            announcement.highest_epochs.insert(relay, epoch);
        }
        if announcement != self.announcement {
            (self.relay_epochs).handle_announcement(local, announcement.clone());
            self.announcement = announcement;
            for peer in self.outbox.list_peers() {
                self.send_announcement(peer);
            }
        }
    }

    /// Call this also before each reply that counts in a majority, because a full queue drops frames.
    pub(super) fn send_announcement(&mut self, peer: NodeId) {
        if !self.is_relay() {
            return;
        }
        let announcement = self.announcement.clone();
        match peer {
            NodeId::Member { .. } => {
                (self.outbox).push_message(peer, &RelayMessage::Epochs(announcement))
            }
            NodeId::Aggregator { .. } => {
                (self.outbox).push_message(peer, &PeerMessage::Epochs(announcement))
            }
        }
    }

    /// Returns whether a relay knows a later process of this node.
    pub(super) fn is_superseded(&self) -> bool {
        get_relay_index(self.local).is_some_and(|local| {
            !(self.relay_epochs).is_current(self.relay_epochs.get_process(local))
        })
    }
}
