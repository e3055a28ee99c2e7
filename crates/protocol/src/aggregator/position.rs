//! An aggregator node's position in its committee.

use nilhaven_manifest::NodeId;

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

    /// Iterates over the committee's nodes, the local one included.
    pub fn list_nodes(self) -> impl Iterator<Item = NodeId> {
        (0..self.aggregator_count).map(move |aggregator| self.get_node(aggregator))
    }
}
