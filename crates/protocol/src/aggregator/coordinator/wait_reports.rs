//! Tells gateways how long accepts wait. Queries with cached tokens pass no OPRF server that would show it.

use std::collections::BTreeMap;

use nilhaven_manifest::NodeId;

use crate::message::{AggregatorMessage, Outbox};
use crate::time::Micros;
use crate::timing::{MAX_SLACK, MIN_MARGIN, QUERY_LIFETIME};

/// The time between two reports to one gateway.
const REPORT_INTERVAL: Micros = MAX_SLACK / 2;

#[derive(Default)]
pub(super) struct WaitReports {
    wait: Micros,
    /// When reports end unless the wait reaches [`MIN_MARGIN`] again. They outlast a queue, so that gateways see it drain.
    ends_at: Micros,
    /// When each gateway may get its next report.
    due_times: BTreeMap<NodeId, Micros>,
}

impl WaitReports {
    pub fn set_wait(&mut self, wait: Micros, now: Micros) {
        self.wait = wait;
        if wait >= MIN_MARGIN {
            self.ends_at = now + QUERY_LIFETIME;
        }
    }

    /// Takes a submission of `gateway`. Its report waits briefly for another frame.
    pub fn observe_submission(&mut self, gateway: NodeId, now: Micros, outbox: &mut Outbox) {
        if now >= self.ends_at {
            return;
        }
        let due_at = self.due_times.entry(gateway).or_default();
        if now >= *due_at {
            *due_at = now + REPORT_INTERVAL;
            let report = AggregatorMessage::AcceptWait(self.wait);
            outbox.send_by(gateway, report, now + MIN_MARGIN);
        }
    }
}
