//! Measures the members' delays with empty batches while the coordinator has no queries.
//!
//! The status and the maintenance advice depend on those delays, and a ping does not show slow scoring.

use std::sync::Arc;

use nilhaven_manifest::NodeId;

use super::Coordinator;
use crate::message::{AggregatorMessage, Batch, BatchRequest, Outbox, list_nodes};
use crate::time::{Micros, Now, SECOND};

/// How long the delays of the last batch of queries stand for the current ones.
const DELAY_LIFETIME: Micros = 5 * SECOND;
/// It is below the link timeout, so that a member which never answers always has an overdue request.
const PROBE_INTERVAL: Micros = SECOND;

impl Coordinator {
    /// Asks every available node, since a batch replaces a late node by its siblings.
    pub(super) fn send_due_probes(&mut self, now: Now, outbox: &mut Outbox) {
        let time = now.monotonic;
        if time < (self.probed_at + PROBE_INTERVAL).max(self.batch_timer.sent_at + DELAY_LIFETIME)
            || !self.announced.is_coordinating
        {
            return;
        }
        let (manifest, batch_id) = (&self.versions.get_newest().manifest, self.next_batch_id);
        (self.probed_at, self.next_batch_id) = (time, batch_id + 1);
        let mut receivers = Vec::new();
        for member in manifest.list_counted_ids() {
            for node in list_nodes(self.responders.get_linked(member, time)) {
                let responders = &mut self.responders;
                if (responders.select_node(member, 1 << node, manifest.version, time)).is_some() {
                    responders.start_request(member, node, batch_id, None, time);
                    receivers.push(NodeId::Member { member, node });
                }
            }
        }
        let request = BatchRequest {
            health: self.get_health_report(),
            needs_scores: true,
            standby_requests: Vec::new(),
            batch: Arc::new(Batch {
                batch_id,
                manifest_version: manifest.version,
                unix_ms: self.clocks.earliest_ms,
                labels: Vec::new(),
                sealed_tokens: Vec::new(),
                lagging_unix_ms: None,
                flag_key_versions: Vec::new(),
            }),
        };
        outbox.send_to_all(receivers, AggregatorMessage::Batch(request));
    }
}
