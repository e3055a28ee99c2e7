//! Sends each identifier with a new level to the other instances, to learn which of them agree.
//!
//! Those know the case, so the level's hold does not apply to them. This module has no I/O. No level
//! waits for it, and a lost or failed confirmation only leaves the hold in force.

use std::collections::BTreeMap;

use super::dispatcher::MAX_BATCH_SIZE;

/// The older hashes are dropped for an instance that is further behind.
const MAX_WAITING_HASHES: usize = 4 * MAX_BATCH_SIZE;

#[derive(Default)]
struct Instance {
    waiting_hashes: Vec<u64>,
    has_call: bool,
}

/// Has at most one call at the instance of each node.
pub(super) struct Confirmations(BTreeMap<u8, Instance>);

impl Confirmations {
    pub(super) fn new(nodes: impl Iterator<Item = u8>) -> Self {
        Self(nodes.map(|node| (node, Instance::default())).collect())
    }

    /// The instance of `source_node` has given `hashes` new levels.
    pub(super) fn add_hashes(&mut self, source_node: u8, hashes: &[u64]) {
        for (_, instance) in self.0.iter_mut().filter(|(node, _)| **node != source_node) {
            let waiting_hashes = &mut instance.waiting_hashes;
            waiting_hashes.extend(hashes);
            waiting_hashes.drain(..waiting_hashes.len().saturating_sub(MAX_WAITING_HASHES));
        }
    }

    /// Returns the node and the hashes of each call to start. The newest hashes come first.
    pub(super) fn poll_calls(&mut self) -> Vec<(u8, Vec<u64>)> {
        let mut calls = Vec::new();
        for (&node, instance) in &mut self.0 {
            if !instance.has_call && !instance.waiting_hashes.is_empty() {
                let start = (instance.waiting_hashes.len()).saturating_sub(MAX_BATCH_SIZE);
                let mut hashes = instance.waiting_hashes.split_off(start);
                // A call has each identifier once.
                hashes.sort_unstable();
                hashes.dedup();
                instance.has_call = true;
                calls.push((node, hashes));
            }
        }
        calls
    }

    /// `excess_hashes` did not fit in the call.
    pub(super) fn finish_call(&mut self, node: u8, excess_hashes: Vec<u64>) {
        let instance = self.0.entry(node).or_default();
        instance.has_call = false;
        instance.waiting_hashes.extend(excess_hashes);
    }
}
