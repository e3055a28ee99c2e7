//! Decides whether a committee's log still holds every vote that this node has seen. No wall clock is involved.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::log_history::{LogHistory, LogPosition, MAX_RESTARTS, Restart, RestartId, RunPosition};

/// More than the histories of a committee's running acceptors hold together.
const MAX_FINDINGS: usize = 10 * MAX_RESTARTS;
const MAX_RETIRED_RUNS: usize = 64;

/// The last run of one acceptor that this node has admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Run {
    id: u32,
    /// `None` from a loss until the run is heard again.
    position: Option<LogPosition>,
    /// Whether its disk was found to be old, so that its successor may have a lower epoch.
    is_rolled_back: bool,
    /// The roster at its admission. Its organization may have been replaced in a later one, for a false position too.
    roster: u32,
}

/// What a restart has shown. Positions are compared at its first sighting, since later ones may postdate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Finding {
    id: RestartId,
    /// Whether every quorum has a source whose disk was not rolled back.
    has_current_disks: bool,
    /// Whether it has been in one history with [`Continuity::anchor`].
    follows_anchor: bool,
    /// Whether it has been accepted, or has counted as a loss.
    is_settled: bool,
}

/// What one member node knows of one committee's log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Continuity {
    /// By aggregator.
    runs: BTreeMap<u8, Run>,
    /// The runs that have had a successor, oldest first. They may still run, and lack its votes.
    retired_run_ids: Vec<u32>,
    /// The most recently sighted last.
    findings: Vec<Finding>,
    /// The last settled restart. Positions in a history without it are not comparable.
    anchor: Option<RestartId>,
    /// Some history has dropped the restarts before this one.
    truncated_before: Option<RestartId>,
}

impl Continuity {
    /// Returns the knowledge that none of the disks was empty.
    pub fn from_nonempty_disks(aggregator_count: u8) -> Self {
        let run = Run {
            id: 0,
            position: Some(LogPosition::default()),
            is_rolled_back: false,
            roster: 0,
        };
        Self {
            runs: (0..aggregator_count).map(|index| (index, run)).collect(),
            ..Self::default()
        }
    }

    pub fn get_anchor(&self) -> Option<RestartId> {
        self.anchor
    }

    pub fn get_run_id(&self, aggregator: u8) -> Option<u32> {
        Some(self.runs.get(&aggregator)?.id)
    }

    /// Records how far a run of `aggregator` has got. Returns false, and does nothing, unless that run is admitted.
    pub fn observe_position(&mut self, aggregator: u8, current: RunPosition) -> bool {
        let run = self.runs.get_mut(&aggregator);
        let Some(run) = run.filter(|run| run.id == current.run_id) else {
            return false;
        };
        (run.position, run.is_rolled_back) = (run.position.max(Some(current.position)), false);
        true
    }

    /// Checks the `history` of a new run of `aggregator`. Returns whether chosen values may be lost.
    pub fn find_loss(
        &mut self,
        aggregator: u8,
        history: &LogHistory,
        aggregator_count: usize,
    ) -> bool {
        let restarts = history.list_restarts();
        let has_anchor =
            (self.anchor).is_none_or(|id| restarts.iter().any(|restart| restart.id == id));
        // A node that is heard for the first time may have run since before the other histories begin.
        let first_id = (self.truncated_before).filter(|_| !self.runs.contains_key(&aggregator));
        let (mut has_loss, mut findings) = (false, Vec::new());
        for restart in restarts
            .iter()
            .filter(|restart| Some(restart.id) >= first_id)
        {
            let known = self
                .findings
                .extract_if(.., |finding| finding.id == restart.id)
                .next();
            let mut finding =
                known.unwrap_or_else(|| self.compare_positions(restart, aggregator_count));
            finding.follows_anchor |= has_anchor;
            if restart.is_complete && !finding.is_settled {
                has_loss |= !(finding.has_current_disks && finding.follows_anchor);
                (finding.is_settled, self.anchor) = (true, Some(restart.id));
            }
            findings.push(finding);
        }
        if has_loss {
            // Each recovering acceptor has its own restart, and one loss accounts for all of them.
            findings
                .iter_mut()
                .for_each(|finding| finding.is_settled = true);
            (self.runs.values_mut()).for_each(|run| run.position = None);
        }
        if has_loss || restarts.len() == MAX_RESTARTS {
            self.truncated_before = restarts.first().map(|restart| restart.id);
        }
        self.findings.extend(findings);
        keep_last(&mut self.findings, MAX_FINDINGS);
        has_loss
    }

    fn compare_positions(&mut self, restart: &Restart, aggregator_count: usize) -> Finding {
        let mut current_count = restart.sources.len();
        for source in &restart.sources {
            if let Some(run) = self.runs.get_mut(&source.aggregator)
                && run.id != source.run_id
                && source.position < run.position
            {
                run.is_rolled_back = true;
                current_count -= 1;
            }
        }
        Finding {
            id: restart.id,
            has_current_disks: 2 * current_count >= aggregator_count,
            follows_anchor: false,
            is_settled: false,
        }
    }

    /// Admits a run whose history has been checked, unless it precedes the known run of its node.
    pub fn admit_run(&mut self, aggregator: u8, current: RunPosition, roster: u32) {
        let (id, position) = (current.run_id, Some(current.position));
        let is_newer = |known: &Run| {
            known.is_rolled_back || known.roster < roster || known.position < position
        };
        if self.runs.get(&aggregator).is_none_or(is_newer) && !self.retired_run_ids.contains(&id) {
            let run = Run {
                id,
                position,
                is_rolled_back: false,
                roster,
            };
            let retired = self.runs.insert(aggregator, run);
            self.retired_run_ids.extend(retired.map(|run| run.id));
            keep_last(&mut self.retired_run_ids, MAX_RETIRED_RUNS);
        }
    }
}

fn keep_last<T>(items: &mut Vec<T>, max_count: usize) {
    items.drain(..items.len().saturating_sub(max_count));
}
