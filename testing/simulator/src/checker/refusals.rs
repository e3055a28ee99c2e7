//! Checks that a refusal is final only if a majority of aggregators reaches fewer than k members.

use std::collections::BTreeMap;

use itertools::Itertools as _;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::message::{CoordinatorMessage, Heartbeat, MemberMessage, Message};
use nilhaven_protocol::time::Micros;
use nilhaven_protocol::timing::{IDLE_HEARTBEAT_INTERVAL, LINK_TIMEOUT};

use crate::Violation;
use crate::driver::Input;
use crate::link_model::get_first_node;

/// What one aggregator process has been told, recomputed from its inputs.
#[derive(Default)]
pub(crate) struct RefusalChecker {
    /// When the last ping of each connected member node expires.
    connected_until: BTreeMap<NodeId, Micros>,
    /// The `running_time` at which each aggregator last reported fewer than k members.
    shortfall_times: BTreeMap<NodeId, Micros>,
    /// The time without pauses. A pause can separate a refusal from its proposal.
    running_time: Micros,
    last_step_at: Micros,
}

impl RefusalChecker {
    pub fn observe_inputs(&mut self, inputs: &[Input], min_responders: u16, now: Micros) {
        self.running_time +=
            (now - std::mem::replace(&mut self.last_step_at, now)).min(IDLE_HEARTBEAT_INTERVAL);
        for input in inputs {
            let (sender, is_connected) = match input {
                Input::Disconnect(peer) => (*peer, false),
                Input::Message(frame) => match &frame.message {
                    Message::Member(MemberMessage::Ping(_)) => (frame.sender, true),
                    Message::Coordinator(CoordinatorMessage::Heartbeat(heartbeat))
                        if heartbeat.reach.linked_count < min_responders =>
                    {
                        self.shortfall_times.insert(frame.sender, self.running_time);
                        continue;
                    }
                    _ => continue,
                },
                _ => continue,
            };
            self.connected_until
                .insert(sender, if is_connected { now + LINK_TIMEOUT } else { 0 });
        }
    }

    /// Checks a heartbeat that `local` has sent in its last step.
    pub fn check_heartbeat(
        &mut self,
        local: NodeId,
        heartbeat: &Heartbeat,
        min_responders: u16,
    ) -> Result<(), Violation> {
        if heartbeat.reach.linked_count >= min_responders {
            return Ok(());
        }
        self.shortfall_times.insert(local, self.running_time);
        let connected = self
            .connected_until
            .iter()
            .filter(|(_, until)| self.last_step_at < **until);
        let member_count = connected
            .map(|(node, _)| get_first_node(*node))
            .dedup()
            .count();
        super::require(
            member_count < min_responders.into(),
            Violation::UnfoundedRefusal(local),
        )
    }

    /// Checks a new refusal that `local` has proposed in its last step.
    pub fn check_refusal(&self, local: NodeId, threshold: usize) -> Result<(), Violation> {
        let recent = self
            .shortfall_times
            .values()
            .filter(|&time| self.running_time < time + LINK_TIMEOUT);
        super::require(
            recent.count() >= threshold,
            Violation::UnfoundedRefusal(local),
        )
    }
}
