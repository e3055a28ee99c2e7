//! What the nodes of one member tell each other of the decision logs.

use super::used_timestamps::MAX_DRIFT_MS;
use super::{CommitteeLog, LogCheck};
use crate::log_history::RestartId;
use crate::message::SiblingLog;
use crate::query::MAX_FUTURE_MS;
use crate::time::{MILLISECOND, Micros};

impl LogCheck {
    /// Returns the state for the siblings. `is_serving` is whether this node counts a quorum's shares.
    pub fn list_sibling_logs(&self, is_serving: bool) -> Vec<SiblingLog> {
        let create_log = |(&committee, log): (&u8, &CommitteeLog)| SiblingLog {
            committee,
            retired_run_ids: log.continuity.list_retired_run_ids(),
            loss_restarts: log.continuity.list_loss_restarts(),
            served_restarts: match is_serving && log.is_served() {
                true => log.continuity.list_recent_restarts(),
                false => Vec::new(),
            },
            checked_restarts: match log.is_dated() {
                true => log.continuity.list_checked_restarts(),
                false => Vec::new(),
            },
            idle_runs: (log.continuity.list_runs())
                .filter(|(aggregator, _)| log.idle_aggregators.contains(aggregator))
                .filter_map(|(aggregator, run)| Some((aggregator, run?)))
                .collect(),
            suspects: log.suspects.clone(),
            clock_dated_end_ms: log.clock_dated_ids.end_ms,
            unused_timestamps: log.unused_timestamps.clone(),
        };
        self.committees.iter().map(create_log).collect()
    }

    /// Takes the result of [`Self::list_sibling_logs`] at sibling `node`.
    pub fn handle_sibling_logs(&mut self, node: u8, sibling_logs: Vec<SiblingLog>, now: Micros) {
        for sibling in &sibling_logs {
            let Some(log) = self.committees.get_mut(&sibling.committee) else {
                continue;
            };
            self.has_urgent_change |= log.continuity.retire_runs(&sibling.retired_run_ids);
            if let Some(timestamps) = sibling.unused_timestamps.get(&node) {
                // A node without a record takes over its predecessor's range. Its own would be empty.
                if !log.unused_timestamps.contains_key(&self.node) {
                    log.unused_timestamps.clone_from(&sibling.unused_timestamps);
                }
                log.unused_timestamps.insert(node, timestamps.clone());
                // The sibling may have seen a lost vote that this node has not.
                let own = log.unused_timestamps.get(&self.node);
                if own.is_none_or(|own| own.end.saturating_add(MAX_DRIFT_MS) < timestamps.end) {
                    let own = self.own_ids.find_unused(&self.used, timestamps.end, now);
                    log.unused_timestamps.insert(self.node, own);
                }
            }
        }
        self.sibling_logs.insert(node, sibling_logs);
    }

    pub fn remove_sibling(&mut self, node: u8) {
        let sibling_logs = self.sibling_logs.remove(&node).unwrap_or_default();
        self.lead_heard_at.remove(&node);
        for (&committee, log) in &mut self.committees {
            let sibling = sibling_logs.iter().filter(|log| log.committee == committee);
            let known = (sibling.flat_map(|sibling| &sibling.idle_runs))
                .filter(|&(&aggregator, &last)| log.continuity.merge_position(aggregator, last));
            let known = known.map(|(&aggregator, _)| aggregator).collect();
            log.continuity.mark_positions_outdated(&known);
        }
    }

    pub(super) fn get_max_sibling_lead_ms(&self) -> u64 {
        self.sibling_leads.values().copied().max().unwrap_or(0)
    }

    pub(super) fn lacks_siblings(&self) -> bool {
        self.sibling_logs.len() + 1 < self.node_count
    }

    /// Returns how far this node's query IDs may be ahead, if that exceeds what siblings assume.
    pub fn get_raised_lead_ms(&self) -> Option<u64> {
        self.own_ids.get_raised_lead_ms()
    }

    /// Takes the result of [`Self::get_raised_lead_ms`] at sibling `node`.
    pub fn handle_sibling_lead(&mut self, node: u8, lead_ms: u64, now: Micros) {
        self.lead_heard_at.insert(node, now);
        let known_ms = self.sibling_leads.entry(node).or_default();
        self.has_urgent_change |= lead_ms > *known_ms;
        *known_ms = lead_ms.max(*known_ms);
    }

    /// Forgets the lead of each connected sibling that has not repeated it for [`MAX_FUTURE_MS`].
    pub(super) fn expire_sibling_leads(&mut self, now: Micros) {
        self.sibling_leads.retain(|node, _| {
            !self.sibling_logs.contains_key(node)
                || now
                    < *self.lead_heard_at.entry(*node).or_insert(now) + MAX_FUTURE_MS * MILLISECOND
        });
    }

    pub(super) fn list_logs_of_siblings(&self, committee: u8) -> impl Iterator<Item = &SiblingLog> {
        (self.sibling_logs.values().flatten()).filter(move |log| log.committee == committee)
    }

    /// Returns whether a sibling has found a loss in a restart that no run of `committee` has shown here.
    /// Those runs may then be replaced processes.
    pub(super) fn lacks_sibling_loss(&self, committee: u8, log: &CommitteeLog) -> bool {
        (self.list_logs_of_siblings(committee))
            .any(|sibling| !log.continuity.has_sighted_loss(&sibling.loss_restarts))
    }

    /// Returns a sibling that has checked the restart `id`, and has served queries since.
    pub(super) fn find_serving_sibling(&self, committee: u8, id: RestartId) -> Option<&SiblingLog> {
        (self.list_logs_of_siblings(committee))
            .filter(|sibling| sibling.served_restarts.contains(&id))
            .max_by_key(|sibling| sibling.loss_restarts.first())
    }
}
