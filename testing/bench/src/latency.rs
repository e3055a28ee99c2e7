//! Counts and latency percentiles of a set of queries.

use std::collections::BTreeMap;

use rayon::prelude::*;
use serde::Serialize;

use crate::LossCause;
use crate::record::{DEADLINE_US, Outcome, QueryRecord};
use crate::workload::{Interval, Target, Traffic};

/// Figures over the first responses to some queries. Percentiles include refusals and timeouts.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct QueryFigures {
    /// First attempts.
    pub queries: u64,
    /// Verdicts within the deadline.
    pub verdicts: u64,
    /// `verdicts` divided by `queries`.
    pub verdict_fraction: f64,
    /// Queries without a verdict or a refusal within the deadline, although a node of their member was running.
    pub late: u64,
    /// Those of them whose first node was running throughout.
    pub late_at_running_node: u64,
    /// Refusals with `final` true.
    pub final_refusals: u64,
    /// Refusals with `final` false.
    pub provisional_refusals: u64,
    /// Responses with a status other than 200.
    pub http_errors: u64,
    /// Queries to which no node responded.
    pub unanswered: u64,
    /// Median latency.
    pub p50_ms: f64,
    /// 99th percentile.
    pub p99_ms: f64,
    /// 99.9th percentile.
    pub p999_ms: f64,
    /// Highest latency.
    pub max_ms: f64,
    /// Mean responder count of the verdicts.
    pub mean_responders: f64,
    /// Mean `members_counted` of the verdicts.
    pub mean_members_counted: f64,
    /// Fraction of the verdicts with `complete` true.
    pub complete_fraction: f64,
    /// The queries without a verdict within the deadline, by cause.
    pub lost: BTreeMap<LossCause, u64>,
    /// The same queries, by the index of their member.
    pub lost_by_member: BTreeMap<u16, u64>,
}

/// Divides, with 0 for an empty denominator, so that the summary holds only numbers.
pub(crate) fn divide(numerator: u64, denominator: u64) -> f64 {
    if denominator == 0 {
        0.0
    } else {
        numerator as f64 / denominator as f64
    }
}

/// Returns the nearest-rank percentiles of `durations_us` in milliseconds, or zeros if there are none.
pub(crate) fn compute_percentiles_ms<const N: usize>(
    mut durations_us: Vec<u32>,
    fractions: [f64; N],
) -> [f64; N] {
    durations_us.par_sort_unstable();
    fractions.map(|fraction| {
        let rank = (fraction * durations_us.len() as f64).ceil() as usize;
        durations_us
            .get(rank.saturating_sub(1))
            .map_or(0.0, |&duration_us| f64::from(duration_us) / 1e3)
    })
}

/// Computes [`QueryFigures`], given when nodes were down.
pub(crate) struct FigureCalculator {
    /// By member and node.
    downtime: Vec<Vec<Vec<Interval>>>,
}

impl FigureCalculator {
    pub(crate) fn new(traffic: &Traffic, intervals: &[(Target, Interval)]) -> Self {
        let consortium = &traffic.workload.consortium;
        let mut downtime =
            vec![vec![Vec::new(); consortium.nodes_per_member.into()]; consortium.members.into()];
        for &(target, interval) in intervals {
            if let Target::MemberNode { member, node } = target {
                downtime[usize::from(member)][usize::from(node)].push(interval);
            }
        }
        Self { downtime }
    }

    pub(crate) fn compute_figures<'a>(
        &self,
        records: impl Iterator<Item = &'a QueryRecord>,
    ) -> QueryFigures {
        let mut figures = QueryFigures::default();
        let (mut latencies_us, mut responder_sum, mut verdict_count) = (Vec::new(), 0, 0);
        let (mut counted_sum, mut complete_count) = (0, 0);
        for record in records {
            if let Some(cause) = LossCause::from_record(record) {
                let member = record.arrival.member;
                *figures.lost.entry(cause).or_default() += 1;
                *figures.lost_by_member.entry(member).or_default() += 1;
            }
            figures.queries += 1;
            latencies_us.push(record.latency_us);
            let mut is_on_time = record.latency_us <= DEADLINE_US;
            match record.outcome {
                Outcome::Verdict { counts, .. } => {
                    figures.verdicts += u64::from(is_on_time);
                    responder_sum += u64::from(counts.responders);
                    counted_sum += u64::from(counts.members_counted);
                    complete_count += u64::from(counts.is_complete);
                    verdict_count += 1;
                }
                Outcome::Refusal { is_final: true, .. } => figures.final_refusals += 1,
                Outcome::Refusal {
                    is_final: false, ..
                } => figures.provisional_refusals += 1,
                Outcome::HttpError(_) | Outcome::Malformed => {
                    figures.http_errors += 1;
                    is_on_time = false;
                }
                Outcome::NoResponse => figures.unanswered += 1,
            }
            if !is_on_time {
                self.count_late(record, &mut figures);
            }
        }
        figures.verdict_fraction = divide(figures.verdicts, figures.queries);
        figures.mean_responders = divide(responder_sum, verdict_count);
        figures.mean_members_counted = divide(counted_sum, verdict_count);
        figures.complete_fraction = divide(complete_count, verdict_count);
        [
            figures.p50_ms,
            figures.p99_ms,
            figures.p999_ms,
            figures.max_ms,
        ] = compute_percentiles_ms(latencies_us, [0.5, 0.99, 0.999, 1.0]);
        figures
    }

    fn count_late(&self, record: &QueryRecord, figures: &mut QueryFigures) {
        let start_us = record.arrival.time_us;
        let window = Interval {
            start_us,
            end_us: start_us + u64::from(DEADLINE_US),
        };
        let is_running =
            |intervals: &Vec<Interval>| !intervals.iter().any(|interval| interval.overlaps(window));
        let nodes = &self.downtime[usize::from(record.arrival.member)];
        figures.late += u64::from(nodes.iter().any(is_running));
        figures.late_at_running_node +=
            u64::from(is_running(&nodes[usize::from(record.first_node)]));
    }
}
