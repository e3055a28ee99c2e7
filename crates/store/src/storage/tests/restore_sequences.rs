//! Compares every short sequence of writes, losses and restores of one report with the rules of docs/import.md.
//!
//! Each state of a sequence counts as a backup, and as a copy of the disks.

use std::collections::HashMap;

use itertools::Itertools;
use nilhaven_api::{LevelChange, PurgeOrder, ReportDifference};

use super::disputes::{Machine, NOW_MS};
use crate::state::operations::{Operation, Outcome};
use crate::state::reports::restore::RestoredReport;
use crate::test_data::create_report;
use crate::types::report::{ReportRecord, SaveOutcome, StoredReport};

/// The number of steps before the last restore.
const STEP_COUNT: usize = 7;
const PAST_MS: i64 = NOW_MS - 1000;

/// An amount, and whether the report has expired.
type Content = (u64, bool);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    /// A save if the revision is 1, and otherwise an amendment.
    Write(u64, Content),
    ChangeLevel(u64, u8),
    Purge(u64),
    /// It has the index of a state, like `Lose`.
    Restore(usize),
    Lose(usize),
}

/// A step, with the history in which it is applied.
type HistoryStep = (u32, Step);

/// Applies steps to the state machine. State 0 has no record.
struct StateGraph {
    machine: Machine,
    /// Each distinct record, with steps and their histories that produce it.
    states: Vec<(Option<ReportRecord>, Vec<HistoryStep>)>,
    indexes: HashMap<String, usize>,
    transitions: HashMap<(usize, u32, Step), (usize, Outcome)>,
}

impl StateGraph {
    fn create_operation(&self, step: Step, report_id: String) -> Operation {
        match step {
            Step::Write(revision, (amount, is_expired)) => {
                let mut report = create_report(&report_id, &[1]);
                (report.content.revision, report.content.amount_minor) = (revision, Some(amount));
                report.content.confirmed_at_ms = 0;
                report.content.expires_at_ms = is_expired.then_some(PAST_MS);
                match revision {
                    1 => Operation::Save(report),
                    _ => Operation::Amend(report),
                }
            }
            Step::ChangeLevel(revision, level) => Operation::ChangeLevel(LevelChange {
                report_id,
                revision,
                level: Some(level),
            }),
            Step::Purge(revision) => Operation::Purge {
                report_id,
                revision,
                expires_at_ms: PAST_MS,
            },
            Step::Restore(index) => {
                let record = rename_record(self.states[index].0.clone().unwrap(), &report_id);
                let provenance = record.provenance;
                match record.report {
                    Some(report) => Operation::Restore(RestoredReport { report, provenance }),
                    None => Operation::RestorePurge(record.purge.unwrap()),
                }
            }
            Step::Lose(_) => unreachable!("a loss is no operation"),
        }
    }

    /// A new transition is replayed under an unused report ID.
    fn apply_step(&mut self, index: usize, history: u32, step: Step) -> (usize, Outcome) {
        // The histories of a restore are those of its line.
        let history = if matches!(step, Step::Restore(_)) {
            0
        } else {
            history
        };
        if let Some(result) = self.transitions.get(&(index, history, step)) {
            return *result;
        }
        let report_id = self.transitions.len().to_string();
        let steps = [&self.states[index].1[..], &[(history, step)]].concat();
        let mut outcome = Outcome::Applied(false);
        for &(history, step) in &steps {
            let operation = self.create_operation(step, report_id.clone());
            self.machine.set_write_history(history);
            outcome = self.machine.apply_operation(operation);
        }
        let record = self.machine.get_state().read_report(report_id).unwrap();
        let record = rename_record(record.unwrap(), "a");
        let next_index = *self
            .indexes
            .entry(describe_record(&record))
            .or_insert_with(|| {
                self.states.push((Some(record), steps));
                self.states.len() - 1
            });
        (self.transitions).insert((index, history, step), (next_index, outcome));
        (next_index, outcome)
    }

    fn get_report(&self, index: usize) -> Option<&StoredReport> {
        self.states[index].0.as_ref()?.report.as_ref()
    }

    /// Returns whether `backup` would replace a file that has the state `file_index`, given the state `index`.
    fn may_replace_file(&self, index: usize, file_index: usize) -> bool {
        let [Some(present), Some(saved)] = [index, file_index].map(|index| &self.states[index].0)
        else {
            return false;
        };
        let get_writes = |record: &ReportRecord, report: &StoredReport| {
            record.provenance.get_writes(report.content.revision)
        };
        let compare_purge = |purged: &ReportRecord, record, report: &StoredReport| {
            let write = get_writes(record, report).content;
            (purged.purge.as_ref().unwrap()).compare_content(write, report.content.expires_at_ms)
        };
        match (&present.report, &saved.report) {
            (Some(own), Some(other)) => {
                let difference = ReportDifference {
                    has_other_content: get_content(own) != get_content(other),
                    has_other_level: own.content.level != other.content.level,
                };
                get_writes(present, own).includes_writes(get_writes(saved, other), difference)
            }
            (Some(own), None) => compare_purge(saved, present, own) == PurgeOrder::Renewed,
            (None, Some(other)) => compare_purge(present, saved, other) == PurgeOrder::Erased,
            (None, None) => true,
        }
    }
}

fn rename_record(mut record: ReportRecord, report_id: &str) -> ReportRecord {
    let report = record
        .report
        .as_mut()
        .map(|report| &mut report.content.report_id);
    let purge = record.purge.as_mut().map(|purge| &mut purge.report_id);
    for id in report
        .into_iter()
        .chain(purge)
        .chain([&mut record.report_id])
    {
        report_id.clone_into(id);
    }
    record
}

/// The `Debug` form of a report hides its content.
fn describe_record(record: &ReportRecord) -> String {
    let report = record.report.as_ref().map(summarize_report);
    format!("{:?}", (report, record.provenance, &record.purge))
}

fn summarize_report(report: &StoredReport) -> (Content, u64, Option<u8>) {
    (
        get_content(report),
        report.content.revision,
        report.content.level,
    )
}

fn get_content(report: &StoredReport) -> Content {
    let content = &report.content;
    (
        content.amount_minor.unwrap(),
        content.expires_at_ms.is_some(),
    )
}

/// A state, with the writes that it must reflect: one bit for each position in the sequence.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Snapshot {
    index: usize,
    known_writes: u32,
}

struct Explorer {
    graph: StateGraph,
    original: Content,
    /// Whether a revision is the time of its write, or else one more than the report's.
    uses_times: bool,
    /// Each step, with the snapshot that precedes it.
    steps: Vec<(Step, Snapshot)>,
    restore_count: usize,
    conflict_count: usize,
}

impl Explorer {
    fn list_known_steps(&self, known_writes: u32) -> impl Iterator<Item = (usize, Step)> + Clone {
        let steps = self.steps.iter().map(|(step, _)| *step).enumerate();
        steps.filter(move |(time, _)| known_writes >> time & 1 == 1)
    }

    /// Returns the time and the content of the last amendment, or of the first save.
    fn find_latest_content(&self, known_writes: u32) -> (usize, Content) {
        let amendments =
            self.list_known_steps(known_writes)
                .filter_map(|(time, step)| match step {
                    Step::Write(2.., content) => Some((time, content)),
                    _ => None,
                });
        amendments.last().unwrap_or((0, self.original))
    }

    /// Checks the result of a restore without a conflict.
    fn check_merge(
        &self,
        Snapshot {
            index,
            known_writes,
        }: Snapshot,
    ) -> Result<(), String> {
        let steps = self.list_known_steps(known_writes);
        let (content_time, content) = self.find_latest_content(known_writes);
        let purges = steps
            .clone()
            .filter(|(_, step)| matches!(step, Step::Purge(_)));
        let purge_times = Vec::from_iter(purges.map(|(time, _)| time));
        // A save after a lost purge may be a late retry or a new report, and the manual allows either.
        if (steps.clone()).any(|(time, step)| {
            matches!(step, Step::Write(1, _))
                && purge_times.first().is_some_and(|first| *first < time)
        }) {
            return Ok(());
        }
        let is_purged = (purge_times.iter()).any(|&time| {
            self.find_latest_content(self.steps[time].1.known_writes).0 == content_time
        });
        let (report, expected) = (
            self.graph.get_report(index),
            Some(content).filter(|_| !is_purged),
        );
        if report.map(get_content) != expected {
            return Err(format!("expected the content {expected:?}"));
        }
        let expected = list_levels(steps).max_by_key(|(revision, _)| *revision);
        let actual = report.map(|report| (report.content.revision, report.content.level));
        // A purge erases the level too.
        if purge_times.is_empty() && actual != expected {
            return Err(format!("expected the revision and the level {expected:?}"));
        }
        Ok(())
    }

    fn restore_file(&mut self, present: Snapshot, file: Snapshot) -> Snapshot {
        let (index, outcome) = (self.graph).apply_step(present.index, 0, Step::Restore(file.index));
        let known_writes = present.known_writes | file.known_writes;
        let merged = Snapshot {
            index,
            known_writes,
        };
        let is_conflict = outcome == Outcome::Save(SaveOutcome::Conflict);
        let get_summary = |index| self.graph.get_report(index).map(summarize_report);
        let is_effective =
            is_conflict || present.index == 0 || get_summary(index) != get_summary(present.index);
        let is_ordered = (list_levels(self.list_known_steps(known_writes)))
            .filter(|(revision, _)| *revision > 1)
            .is_sorted_by(|left, right| left.0 < right.0);
        let result = if is_effective == self.graph.may_replace_file(present.index, file.index) {
            Err("`backup` must keep exactly the files whose restore has an effect".to_owned())
        } else if !is_conflict {
            self.check_merge(merged)
        } else if is_ordered {
            Err("the revisions are in order, so no conflict is expected".to_owned())
        } else if index != present.index {
            Err("a conflict must keep the member's record".to_owned())
        } else {
            Ok(())
        };
        if let Err(message) = result {
            let steps = Vec::from_iter(self.steps.iter().map(|(step, _)| step));
            let [file, record] = [file.index, index]
                .map(|index| self.graph.states[index].0.as_ref().map(describe_record));
            panic!("{message}: after {steps:?}, {file:?} gave {outcome:?} and {record:?}");
        }
        self.restore_count += 1;
        self.conflict_count += usize::from(is_conflict);
        if is_conflict { present } else { merged }
    }

    fn list_client_steps(&self, index: usize, history: u32) -> Vec<Step> {
        let Some(report) = self.graph.get_report(index) else {
            return Vec::from_iter((index == 0).then_some(Step::Write(1, self.original)));
        };
        let revision = match self.uses_times {
            true => self.steps.len() as u64 + 1,
            false => report.content.revision + 1,
        };
        let amount = u64::from(history) * 100 + revision;
        let mut steps = vec![
            Step::Write(revision, (amount, false)),
            Step::Write(revision, (0, true)),
            Step::ChangeLevel(revision, (revision % 2) as u8 + 1),
        ];
        steps.extend(
            get_content(report)
                .1
                .then_some(Step::Purge(report.content.revision)),
        );
        steps
    }

    fn explore_steps(&mut self, present: Snapshot, history: u32) {
        let time = self.steps.len();
        let earlier = Vec::from_iter(self.steps.iter().map(|(_, snapshot)| *snapshot).unique());
        let mut successors = Vec::new();
        for &snapshot in earlier.iter().filter(|snapshot| **snapshot != present) {
            if snapshot.index > 0 {
                let restored = self.restore_file(present, snapshot);
                if restored != present {
                    successors.push((Step::Restore(snapshot.index), restored, history));
                }
            }
            if !matches!(self.steps.last(), Some((Step::Lose(_), _))) {
                successors.push((Step::Lose(snapshot.index), snapshot, history + 1));
            }
        }
        // The last step is one of those restores.
        if time == STEP_COUNT {
            return;
        }
        for step in self.list_client_steps(present.index, history) {
            let (index, _) = self.graph.apply_step(present.index, history, step);
            assert_ne!(index, present.index, "{step:?} has no effect");
            let known_writes = present.known_writes | 1 << time;
            successors.push((
                step,
                Snapshot {
                    index,
                    known_writes,
                },
                history,
            ));
        }
        for (step, snapshot, history) in successors {
            self.steps.push((step, present));
            self.explore_steps(snapshot, history);
            self.steps.pop();
        }
    }
}

/// Returns the revision and the level that each of `steps` has written.
fn list_levels(
    steps: impl Iterator<Item = (usize, Step)>,
) -> impl Iterator<Item = (u64, Option<u8>)> {
    steps.filter_map(|(_, step)| match step {
        Step::Write(revision, _) => Some((revision, None)),
        Step::ChangeLevel(revision, level) => Some((revision, Some(level))),
        _ => None,
    })
}

/// Returns the number of conflicts.
async fn check_sequences(uses_times: bool, is_original_expired: bool) -> usize {
    let mut explorer = Explorer {
        graph: StateGraph {
            machine: Machine::new().await,
            states: vec![(None, Vec::new())],
            indexes: HashMap::new(),
            transitions: HashMap::new(),
        },
        original: (1, is_original_expired),
        uses_times,
        steps: Vec::new(),
        restore_count: 0,
        conflict_count: 0,
    };
    explorer.explore_steps(
        Snapshot {
            index: 0,
            known_writes: 0,
        },
        0,
    );
    println!("checked {} restores", explorer.restore_count);
    assert!(explorer.restore_count > 10_000);
    explorer.conflict_count
}

#[tokio::test]
async fn restore_merges_every_sequence_whose_revisions_are_times() {
    for is_original_expired in [false, true] {
        assert_eq!(check_sequences(true, is_original_expired).await, 0);
    }
}

#[tokio::test]
async fn restore_merges_or_names_every_sequence_whose_revisions_are_counters() {
    for is_original_expired in [false, true] {
        assert!(check_sequences(false, is_original_expired).await > 0);
    }
}
