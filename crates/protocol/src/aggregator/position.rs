//! An aggregator node's position in its committee.

use nilhaven_manifest::{Manifest, NodeId};

use crate::query::QueryKey;

/// The local node and the size of its committee.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// The local organization's number.
    pub aggregator: u8,
    /// The local committee's number.
    pub committee: u8,
    /// The number of aggregators in a committee.
    pub aggregator_count: u8,
}

impl Position {
    /// Returns the size of a quorum.
    pub fn get_threshold(&self) -> usize {
        usize::from(self.aggregator_count / 2 + 1)
    }

    /// Returns the node of organization `aggregator` in the local committee.
    pub fn get_node(&self, aggregator: u8) -> NodeId {
        NodeId::Aggregator {
            aggregator,
            committee: self.committee,
        }
    }

    /// Returns whether `manifest` gives the register `key` to the local committee.
    pub fn owns_key(&self, key: &QueryKey, manifest: &Manifest) -> bool {
        key.select_committee(manifest) == self.committee
    }

    /// Returns the index of the first routing entry of `manifest` that uses the local committee, or
    /// `None` while the committee is on standby.
    pub fn find_routing_entry(&self, manifest: &Manifest) -> Option<usize> {
        let mut entries = manifest.routing.iter();
        entries.position(|entry| entry.committee_count > self.committee)
    }

    /// Iterates over the committee's nodes, the local one included.
    pub fn list_nodes(self) -> impl Iterator<Item = NodeId> {
        (0..self.aggregator_count).map(move |aggregator| self.get_node(aggregator))
    }
}
