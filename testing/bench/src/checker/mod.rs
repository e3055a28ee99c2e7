//! The history checker. It recomputes every answer from the plaintext history, the reports' times, the scorers and
//! the sets that the aggregators recorded. It shares no code with the query protocol.

mod answers;
mod cohorts;
mod levels;
mod registers;
mod reports;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use nilhaven_api::ValidReport;
use nilhaven_manifest::Policy;
use nilhaven_scoring::ScorerConfig;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use self::answers::{AnswerChecker, ProbeResult};
use self::cohorts::Cohorts;
use self::levels::LevelModel;
use self::registers::Registers;
use crate::record::{LoadRecord, QueryKey};
use crate::workload::Traffic;
use crate::{BenchError, Proposal, QueryIds};

/// How many violations of each kind are described in full.
const MAX_EXAMPLES_PER_KIND: usize = 3;

/// The configuration of the cluster that produced a history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rules {
    /// Member indexes by cohort.
    pub cohorts: Vec<Vec<u16>>,
    /// The smallest responder count of a verdict.
    pub min_responders: u16,
    /// Number of aggregator organizations.
    pub aggregator_count: u8,
    /// Maps sums to verdicts.
    pub policy: Policy,
    /// Each member's scorer.
    pub scorers: Vec<ScorerConfig>,
    /// The date from which the ages of synthetic reports count.
    pub reference_unix_day: u32,
    /// Each member's key holders.
    #[serde(default)]
    pub key_holders: Vec<Vec<u16>>,
    /// Whether the cluster ran release 0.2.0, in which a live member outside the set could add a recent report.
    #[serde(default)]
    pub has_fresh_lane: bool,
    /// Reports that were saved before the run and are not in the synthetic history, each with its member's index.
    /// A history file does not store them.
    #[serde(skip)]
    pub imported_reports: Vec<(u16, ValidReport)>,
}

/// The ways in which a history can break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// P1: a verdict over fewer than k live members.
    TooFewResponders,
    /// P1: a stated count, the threshold or `complete` does not follow from the decision.
    WrongResponderCount,
    /// P1: status 200 with a body that is not a well-formed answer to the query.
    MalformedAnswer,
    /// P2: a majority accepted each of two values for one query ID.
    TwoValuesChosen,
    /// P2: two final answers to one query ID differ, or an identical retry got a conflict.
    AnswersDiffer,
    /// P2: a final answer that no recorded decision supports.
    UndecidedAnswer,
    /// A decision lists a member twice, an unknown member, or a key holder that is not the owner's.
    InvalidDecision,
    /// The sums or the verdict for an identifier do not follow from the history.
    WrongVerdict,
    /// P4: the sums for a newly reported identifier omit a report, repeat one or keep a retracted one.
    ReportMiscounted,
    /// P4: an acknowledged report or retraction is missing or altered after the run.
    ReportLost,
    /// P4: a report was created twice, or a valid request was rejected.
    ReportMishandled,
}

/// Flagged identifiers in measured verdicts, other than hot ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecallCounts {
    /// All of them.
    pub flagged: u64,
    /// Those with `flagged_by` above 0.
    pub recalled: u64,
}

impl RecallCounts {
    pub(crate) fn compute_recall(self) -> f64 {
        crate::latency::divide(self.recalled, self.flagged)
    }
}

impl std::ops::Add for RecallCounts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            flagged: self.flagged + other.flagged,
            recalled: self.recalled + other.recalled,
        }
    }
}

/// The result of checking a history.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// Number of violations of each kind.
    pub violation_counts: BTreeMap<ViolationKind, u64>,
    /// Descriptions of the first few violations of each kind.
    pub examples: BTreeMap<ViolationKind, Vec<String>>,
    /// Final answers that were recomputed, including those of warm-up and of probes.
    pub checked_answers: u64,
    /// Those of them whose value no majority still listed under one ballot when decisions were collected.
    pub unconfirmed_answers: u64,
    /// Of the measured interval.
    pub recall: RecallCounts,
    /// Of each period of a variant, by its index.
    pub recall_by_period: BTreeMap<usize, RecallCounts>,
    /// The longest time from a report's acknowledgement until it counted, while its member was counted.
    pub max_visibility_us: u64,
    probes: Vec<ProbeResult>,
}

impl Findings {
    /// Returns the total number of violations.
    pub fn count_violations(&self) -> u64 {
        self.violation_counts.values().sum()
    }

    fn add_violation(&mut self, kind: ViolationKind, describe: impl FnOnce() -> String) {
        *self.violation_counts.entry(kind).or_default() += 1;
        let examples = self.examples.entry(kind).or_default();
        if examples.len() < MAX_EXAMPLES_PER_KIND {
            examples.push(describe());
        }
    }

    fn add_period_recall(&mut self, index: usize, counts: RecallCounts) {
        let sum = self.recall_by_period.entry(index).or_default();
        *sum = *sum + counts;
    }

    fn merge(mut self, mut other: Self) -> Self {
        for (kind, count) in other.violation_counts {
            *self.violation_counts.entry(kind).or_default() += count;
        }
        for (kind, descriptions) in other.examples {
            let examples = self.examples.entry(kind).or_default();
            examples.extend(descriptions);
            examples.truncate(MAX_EXAMPLES_PER_KIND);
        }
        self.checked_answers += other.checked_answers;
        self.unconfirmed_answers += other.unconfirmed_answers;
        self.recall = self.recall + other.recall;
        for (index, counts) in other.recall_by_period {
            self.add_period_recall(index, counts);
        }
        self.probes.append(&mut other.probes);
        self
    }
}

/// Checks every answer and report in `load`, on all cores. Reorders `load.queries`.
pub fn check_history(
    traffic: &Traffic,
    rules: &Rules,
    query_ids: QueryIds,
    load: &mut LoadRecord,
    proposals: &[Proposal],
) -> Result<Findings, BenchError> {
    load.queries
        .par_sort_unstable_by_key(|record| (QueryKey::from(record.arrival), record.latency_us));
    let load = &*load;
    let checker = AnswerChecker {
        traffic,
        rules,
        query_ids,
        clock_error_us: load.clock_error_us,
        levels: LevelModel::new(traffic, rules, query_ids, &load.reports)?,
        cohorts: Cohorts::new(&rules.cohorts),
        registers: Registers::new(proposals, rules.aggregator_count),
    };
    let check_query = |mut findings, responses| {
        checker.check_query(responses, &mut findings);
        findings
    };
    let mut findings = load
        .queries
        .par_chunk_by(|a, b| a.arrival == b.arrival)
        .fold(Findings::default, check_query)
        .reduce(Findings::default, Findings::merge);
    reports::check_reports(traffic, &load.reports, &mut findings);
    Ok(findings)
}
