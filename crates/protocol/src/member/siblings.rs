//! Which of a member's other nodes can take the queries of a node that is cut off.

use std::collections::BTreeMap;

use nilhaven_manifest::NodeId;

use crate::time::Micros;
use crate::timing::LINK_TIMEOUT;

/// For each connected sibling, until when it is known to reach the committee.
#[derive(Default)]
pub(super) struct Siblings(BTreeMap<NodeId, Micros>);

impl Siblings {
    pub fn handle_ping(&mut self, sibling: NodeId, has_quorums: bool, now: Micros) {
        self.0
            .insert(sibling, if has_quorums { now + LINK_TIMEOUT } else { 0 });
    }

    pub fn remove(&mut self, sibling: NodeId) {
        self.0.remove(&sibling);
    }

    pub fn list_connected(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// Returns a sibling that reaches the committee. `spread` picks among several.
    pub fn select_sibling(&self, spread: u64, now: Micros) -> Option<NodeId> {
        let mut working = self.0.iter().filter(|(_, until)| now < **until);
        let index = (spread as usize).checked_rem(working.clone().count())?;
        working.nth(index).map(|(sibling, _)| *sibling)
    }
}
