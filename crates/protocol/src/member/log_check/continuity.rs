//! Decides whether a committee's log still holds every vote that this node has seen. No wall clock is involved.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::Undated;
use super::sibling_wait::UnmarkedRestart;
use crate::log_history::{LogHistory, LogPosition, MAX_RESTARTS, Restart, RestartId, RunPosition};
use crate::message::{LogStatus, MAX_RETIRED_RUNS};
use crate::time::Micros;

/// More than the histories of a committee's running acceptors hold together.
const MAX_FINDINGS: usize = 10 * MAX_RESTARTS;

/// One or more restarts that may have lost chosen values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Loss {
    /// The last of them.
    pub restart_id: RestartId,
    /// A lower bound on its age.
    pub age: Micros,
    /// No value has been chosen since in a lower epoch.
    pub end_epoch: u32,
}

impl Loss {
    pub fn join(self, later: Self) -> Self {
        Self {
            restart_id: later.restart_id,
            age: self.age.min(later.age),
            end_epoch: self.end_epoch.min(later.end_epoch),
        }
    }
}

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
    /// Whether a process that has crashed, or a disconnected sibling, may have seen a later position.
    #[serde(default)]
    is_outdated: bool,
}

/// What a restart has shown. Positions are compared at its first sighting, since later ones may postdate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Finding {
    id: RestartId,
    /// Whether every quorum has a source whose disk was not rolled back.
    has_current_disks: bool,
    /// Whether that depends on a position with [`Run::is_outdated`].
    #[serde(default)]
    has_outdated_positions: bool,
    /// Whether that depends on a disk whose run has ended, of which a sibling may have seen a later position.
    #[serde(default)]
    has_ended_runs: bool,
    /// Whether that depends on an aggregator that this node had never heard.
    #[serde(default)]
    has_unknown_runs: bool,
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
    /// The first restart of the last loss, until histories drop it.
    last_loss: Option<RestartId>,
    /// The other restarts of that loss. Each recovering acceptor has its own, and its history may lack `last_loss`.
    #[serde(default)]
    concurrent_restarts: Vec<RestartId>,
}

impl Continuity {
    /// Returns the knowledge that none of the disks was empty.
    pub fn from_nonempty_disks(aggregator_count: u8) -> Self {
        let run = Run {
            id: 0,
            position: Some(LogPosition::default()),
            is_rolled_back: false,
            roster: 0,
            is_outdated: false,
        };
        Self {
            runs: (0..aggregator_count).map(|index| (index, run)).collect(),
            ..Self::default()
        }
    }

    pub fn get_anchor(&self) -> Option<RestartId> {
        self.anchor
    }

    /// Returns the value of [`SiblingLog::loss_restarts`](crate::message::SiblingLog::loss_restarts).
    pub fn list_loss_restarts(&self) -> Vec<RestartId> {
        (self.last_loss).map_or(Vec::new(), |id| {
            [&[id], &self.concurrent_restarts[..]].concat()
        })
    }

    /// Returns whether some run has shown the loss with a sibling's `loss_restarts`, if there are any.
    pub fn has_sighted_loss(&self, loss_restarts: &[RestartId]) -> bool {
        let Some((first_id, concurrent_ids)) = loss_restarts.split_first() else {
            return true;
        };
        // An incomplete one may be an abandoned attempt that precedes the loss.
        (self.findings.iter().rev()).any(|finding| {
            finding.id == *first_id || (finding.is_settled && concurrent_ids.contains(&finding.id))
        })
    }

    pub fn list_recent_restarts(&self) -> Vec<RestartId> {
        let recent = self.findings.iter().rev().take(MAX_RESTARTS);
        recent.map(|finding| finding.id).collect()
    }

    /// Returns the recent restarts that have lost no vote which this node has seen, or whose findings are settled.
    pub fn list_checked_restarts(&self) -> Vec<RestartId> {
        let checked = (self.findings.iter().rev().take(MAX_RESTARTS)).filter(|finding| {
            let is_intact = finding.has_current_disks && finding.follows_anchor;
            !finding.has_unknown_runs
                && (finding.is_settled || (is_intact && !finding.has_outdated_positions))
        });
        checked.map(|finding| finding.id).collect()
    }

    /// Lists the aggregators, each with its admitted run if its position is neither unknown nor outdated.
    pub fn list_runs(&self) -> impl Iterator<Item = (u8, Option<RunPosition>)> {
        self.runs.iter().map(|(&aggregator, run)| {
            let position = run.position.filter(|_| !run.is_outdated);
            let run_id = run.id;
            (
                aggregator,
                position.map(|position| RunPosition { run_id, position }),
            )
        })
    }

    /// Takes the `last` position of `aggregator` that a sibling has seen. Returns whether this node now has that or a later one.
    pub fn merge_position(&mut self, aggregator: u8, last: RunPosition) -> bool {
        match self.runs.get_mut(&aggregator) {
            Some(run) if run.id == last.run_id && run.position.is_some() => {
                run.position = run.position.max(Some(last.position));
                true
            }
            _ => self.retired_run_ids.contains(&last.run_id),
        }
    }

    pub fn list_retired_run_ids(&self) -> Vec<u32> {
        self.retired_run_ids.clone()
    }

    /// Retires the admitted runs among `run_ids`, whose successors a sibling knows. Returns whether there are any.
    pub fn retire_runs(&mut self, run_ids: &[u32]) -> bool {
        let admitted = self.runs.values().map(|run| run.id);
        let new_ids = Vec::from_iter(
            admitted.filter(|id| run_ids.contains(id) && !self.retired_run_ids.contains(id)),
        );
        self.retired_run_ids.extend(&new_ids);
        keep_last(&mut self.retired_run_ids, MAX_RETIRED_RUNS);
        !new_ids.is_empty()
    }

    pub fn mark_positions_outdated(&mut self, exempt_aggregators: &BTreeSet<u8>) {
        for (aggregator, run) in &mut self.runs {
            run.is_outdated |= !exempt_aggregators.contains(aggregator);
        }
    }

    pub fn has_outdated_positions(&self) -> bool {
        self.runs.values().any(|run| run.is_outdated)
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
        if self.retired_run_ids.contains(&run.id) {
            return false;
        }
        run.position = run.position.max(Some(current.position));
        (run.is_rolled_back, run.is_outdated) = (false, false);
        true
    }

    /// Checks the history in the `status` of a new run of `aggregator`, and returns why chosen values may be lost,
    /// and the restarts that the siblings must check too.
    pub fn check_history(
        &mut self,
        aggregator: u8,
        status: &LogStatus,
        aggregator_count: usize,
    ) -> (Undated, Vec<UnmarkedRestart>) {
        let Some(history) = &status.history else {
            return Default::default();
        };
        let restarts = history.list_restarts();
        let has_anchor =
            (self.anchor).is_none_or(|id| restarts.iter().any(|restart| restart.id == id));
        let mut found = Undated {
            has_missed_restarts: !has_anchor && self.has_dropped_anchor(history),
            ..Undated::default()
        };
        // A node that is heard for the first time may have run since before the other histories begin.
        let first_id = (self.truncated_before).filter(|_| !self.runs.contains_key(&aggregator));
        let (mut findings, mut first_epoch, mut first_loss) = (Vec::new(), None, None);
        let (mut loss_restarts, mut unmarked) = (Vec::new(), Vec::new());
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
            finding.follows_anchor |= has_anchor || found.has_missed_restarts;
            let has_loss = !(finding.has_current_disks && finding.follows_anchor);
            // An incomplete restart may have completed since, and so bounds the epoch too.
            if has_loss && !finding.is_settled {
                first_epoch.get_or_insert(restart.id.epoch);
                loss_restarts.push(restart.id);
            }
            if restart.is_complete && !finding.is_settled {
                let age = (status.restart_ages.iter()).find(|age| age.id == restart.id);
                let has_markers = age.is_some_and(|age| age.has_markers);
                let age = age.map_or(status.run_age, |age| age.age);
                if has_loss {
                    first_loss.get_or_insert(restart.id);
                    let loss = Loss {
                        restart_id: restart.id,
                        age,
                        // The epochs of another lineage are not comparable.
                        end_epoch: (first_epoch.filter(|_| finding.follows_anchor)).unwrap_or(0),
                    };
                    found.loss = Some(found.loss.map_or(loss, |earlier| earlier.join(loss)));
                }
                found.has_unsaved_positions |= finding.has_outdated_positions && !has_markers;
                // Without a record, disks without votes are those of a founding.
                let is_founding = finding.has_unknown_runs && !restart.shows_votes();
                if !has_markers
                    && (finding.has_outdated_positions || (finding.has_ended_runs && !is_founding))
                {
                    unmarked.push(UnmarkedRestart {
                        id: restart.id,
                        age,
                        has_unknown_runs: finding.has_unknown_runs,
                        has_outdated_positions: finding.has_outdated_positions,
                    });
                }
                (finding.is_settled, self.anchor) = (true, Some(restart.id));
            }
            findings.push(finding);
        }
        if found.loss.is_some() {
            unmarked.clear();
            // Each recovering acceptor has its own restart, and one loss accounts for all of them.
            findings
                .iter_mut()
                .for_each(|finding| finding.is_settled = true);
            (self.runs.values_mut())
                .for_each(|run| (run.position, run.is_outdated) = (None, false));
            loss_restarts.retain(|&id| Some(id) != first_loss);
            (self.last_loss, self.concurrent_restarts) = (first_loss, loss_restarts);
        }
        if found.loss.is_some() || restarts.len() == MAX_RESTARTS {
            self.truncated_before = restarts.first().map(|restart| restart.id);
        }
        (self.last_loss).take_if(|id| {
            history.may_have_dropped(*id) && restarts.iter().all(|restart| restart.id != *id)
        });
        self.findings.extend(findings);
        keep_last(&mut self.findings, MAX_FINDINGS);
        (found, unmarked)
    }

    /// Returns whether later restarts may have displaced the anchor from `history`. After a loss, a history with
    /// an earlier settled restart is instead that of the original disks.
    fn has_dropped_anchor(&self, history: &LogHistory) -> bool {
        let is_settled = |restart: &Restart| {
            (self.findings.iter()).any(|finding| finding.id == restart.id && finding.is_settled)
        };
        self.anchor.is_some_and(|id| history.may_have_dropped(id))
            && !(self.last_loss.is_some() && history.list_restarts().iter().any(is_settled))
    }

    fn compare_positions(&mut self, restart: &Restart, aggregator_count: usize) -> Finding {
        let (mut current_count, mut outdated_count) = (restart.sources.len(), 0);
        let (mut running_count, mut unknown_count) = (0, 0);
        for source in &restart.sources {
            let Some(run) = self.runs.get_mut(&source.aggregator) else {
                unknown_count += 1;
                continue;
            };
            if run.id == source.run_id {
                running_count += 1;
            } else if source.get_intact_position() < run.position {
                run.is_rolled_back = true;
                current_count -= 1;
            } else {
                outdated_count += usize::from(run.is_outdated);
            }
        }
        Finding {
            id: restart.id,
            has_current_disks: 2 * current_count >= aggregator_count,
            has_outdated_positions: 2 * (current_count - outdated_count) < aggregator_count,
            has_ended_runs: 2 * running_count < aggregator_count,
            has_unknown_runs: unknown_count > 0
                && 2 * (current_count - unknown_count) < aggregator_count,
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
                is_outdated: false,
            };
            let retired = self.runs.insert(aggregator, run);
            let retired_id = retired.map(|run| run.id);
            self.retired_run_ids.retain(|&id| Some(id) != retired_id);
            self.retired_run_ids.extend(retired_id);
            keep_last(&mut self.retired_run_ids, MAX_RETIRED_RUNS);
        }
    }
}

fn keep_last<T>(items: &mut Vec<T>, max_count: usize) {
    items.drain(..items.len().saturating_sub(max_count));
}
