//! A relay's announcements of [epochs](crate::relay_epochs).

use nilhaven_manifest::NodeId;

use super::StandbyAggregator;
use crate::message::{PeerMessage, RelayMessage, WireVersion};
use crate::timing::Micros;
use crate::topology::get_relay_index;

impl StandbyAggregator {
    /// Sets the epoch of the local acceptor's latest recovery. After a change the relay recovers
    /// again, because another process may have confirmed minimums as this node until then.
    pub fn set_epoch(&mut self, epoch: u32, now: Micros) {
        if epoch > self.recovery.get_epoch() {
            self.recovery.set_epoch(epoch, now);
            self.update_announcement();
        }
    }

    /// Merges what this relay knows into its announcement, and sends that if it has changed.
    pub(super) fn update_announcement(&mut self) {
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
        if !self.is_relay() || self.outbox.get_wire_version(peer) < WireVersion::V3 {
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
