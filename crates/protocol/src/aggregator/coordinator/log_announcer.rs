//! Decides when member nodes hear of the acceptor's log without having asked.

use std::collections::BTreeSet;

use nilhaven_manifest::{Manifest, NodeId};

use crate::aggregator::run_log::SyncedLog;
use crate::message::{LogStatus, Ping};
use crate::time::Micros;
use crate::timing::PING_INTERVAL;

#[derive(Default)]
pub(in crate::aggregator) struct LogAnnouncer {
    log: Option<SyncedLog>,
    announced_run_id: Option<u32>,
    /// A vote from this time on is the first after a pause.
    idle_at: Micros,
    /// Without such a vote, other gateways could not tell a disk from before the pause from a current one.
    has_first_vote: bool,
    /// The member nodes whose ping has named the current run, and so has reported any loss in its history.
    reporters: BTreeSet<NodeId>,
    has_all_reports: bool,
    has_min_reports: bool,
    has_announced_reports: bool,
}

impl LogAnnouncer {
    pub fn set_log(&mut self, log: Option<SyncedLog>, now: Micros) {
        if log != self.log
            && log
                .as_ref()
                .is_some_and(|log| log.synced.position.vote_count > 0)
        {
            self.has_first_vote |= now >= std::mem::replace(&mut self.idle_at, now + PING_INTERVAL);
        }
        let previous_run_id = self.get_run_id();
        self.log = log;
        if self.get_run_id() != previous_run_id {
            self.reporters.clear();
            (self.has_all_reports, self.has_min_reports) = (false, false);
        }
    }

    /// Takes a `ping` of `sender`, whose losses have been recorded.
    pub fn observe_ping(
        &mut self,
        sender: NodeId,
        ping: &Ping,
        manifest: &Manifest,
        mut linked_nodes: impl Iterator<Item = NodeId>,
    ) {
        if ping.known_run_id.is_some()
            && ping.known_run_id == self.get_run_id()
            && self.reporters.insert(sender)
        {
            let members =
                BTreeSet::from_iter(self.reporters.iter().filter_map(|node| match node {
                    NodeId::Member { member, .. } => Some(member),
                    _ => None,
                }));
            self.has_min_reports |= members.len() >= manifest.min_responders.into();
            self.has_all_reports |= linked_nodes.all(|node| self.reporters.contains(&node))
                && (manifest.members.iter()).all(|member| members.contains(&member.id));
        }
    }

    fn get_run_id(&self) -> Option<u32> {
        Some(self.log.as_ref()?.synced.run_id)
    }

    pub fn is_due(&self) -> bool {
        self.has_first_vote
            || self.announced_run_id != self.get_run_id()
            || self.has_announced_reports != self.has_all_reports
    }

    pub fn finish_announcement(&mut self) {
        (self.announced_run_id, self.has_first_vote) = (self.get_run_id(), false);
        self.has_announced_reports = self.has_all_reports;
    }

    /// Returns the answer to `ping`, or without one an announcement.
    pub fn create_status(&self, ping: Option<&Ping>, now: Micros) -> Option<LogStatus> {
        let known_run_id = ping.map_or(self.announced_run_id, |ping| ping.known_run_id);
        Some(self.log.as_ref()?.create_status(
            known_run_id,
            self.has_all_reports,
            self.has_min_reports,
            now,
        ))
    }
}
