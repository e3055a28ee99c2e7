//! The summary of a run. `docs/workloads.md` describes every key.

use std::collections::BTreeMap;
use std::fmt;

use rayon::prelude::*;
use serde::Serialize;

use crate::latency::{FigureCalculator, QueryFigures, compute_percentiles_ms, divide};
use crate::minutes::{MinuteEntry, list_minutes};
use crate::monitor::{SAMPLE_INTERVAL_US, list_sample_times};
use crate::record::{PROBE_STREAM, QueryRecord};
use crate::variants::{VariantFigures, compare_variants};
use crate::workload::{StreamKind, Traffic, Workload};
use crate::{
    Findings, LoadRecord, MachineFigures, MachineSample, NodeRecord, ResourceSample, RoleSample,
    ViolationKind,
};

/// Version of the summary's JSON. Adding a key does not change it.
const SUMMARY_VERSION: u32 = 1;

/// The figures that need no history check.
#[derive(Clone, Debug, Serialize)]
pub struct Measurements {
    /// All queries of the measured interval.
    #[serde(flatten)]
    pub all: QueryFigures,
    /// First attempts per second.
    pub queries_per_s: f64,
    /// Verdicts within the deadline per second.
    pub verdicts_per_s: f64,
    /// CPU time of all nodes per query.
    pub cpu_us_per_query: f64,
    /// The part of it on member nodes.
    pub member_cpu_us_per_query: f64,
    /// The part of it on aggregator nodes.
    pub aggregator_cpu_us_per_query: f64,
    /// The part of it in user mode.
    pub user_cpu_us_per_query: f64,
    /// The part of it in the kernel.
    pub kernel_cpu_us_per_query: f64,
    /// Voluntary context switches of all nodes per query.
    pub wake_ups_per_query: f64,
    /// Involuntary context switches of all nodes per query.
    pub preemptions_per_query: f64,
    /// The whole machine. Known only for a local cluster.
    #[serde(flatten)]
    pub machine: Option<MachineFigures>,
    /// Mean number of cores that the nodes used.
    pub node_cores: f64,
    /// Bytes between organizations per query.
    pub bytes_per_query: f64,
    /// Sum over nodes of the largest resident set size.
    pub peak_rss_bytes: u64,
    /// Reports of the measured interval that were acknowledged.
    pub reports_acknowledged: u64,
    /// Reports of the measured interval that were not.
    pub reports_unacknowledged: u64,
    /// Acknowledged retractions of those reports.
    pub reports_retracted: u64,
    /// 99th percentile of the time to a report's acknowledgement.
    pub report_ack_p99_ms: f64,
    /// Probe queries, which load the cluster but are not in `queries`.
    pub probe_queries: u64,
    /// CPU time of the load generator per query.
    pub generator_cpu_us_per_query: f64,
    /// Median time from a query's scheduled time until the generator sent it. Latencies include it.
    pub generator_lag_p50_ms: f64,
    /// 99.9th percentile of the same.
    pub generator_lag_p999_ms: f64,
    /// Queries of `hot_identifier` events.
    pub hot_queries: QueryFigures,
    /// All other queries.
    pub other_queries: QueryFigures,
    /// The other queries that were sent during a `hot_identifier`, `query_burst` or `report_burst` event.
    pub other_queries_during_bursts: QueryFigures,
    /// One entry for each second of the measured interval.
    pub timeline: Vec<TimelineEntry>,
    /// One entry for each minute of it.
    pub minutes: Vec<MinuteEntry>,
}

/// One second of a run.
#[derive(Clone, Debug, Serialize)]
pub struct TimelineEntry {
    /// Start of the second, after warm-up.
    pub time_s: u32,
    /// The queries that were scheduled in it.
    #[serde(flatten)]
    pub queries: QueryFigures,
    /// The nodes' resource use.
    #[serde(flatten)]
    pub resources: ResourceSample,
    /// The whole machine. Known only for a local cluster.
    pub machine: Option<MachineSample>,
}

impl Measurements {
    /// Computes the figures of the measured interval.
    pub fn new(traffic: &Traffic, load: &LoadRecord, nodes: &NodeRecord) -> Self {
        let measured = traffic.workload.get_measured_interval();
        let mut seconds: Vec<Vec<&QueryRecord>> =
            vec![Vec::new(); list_sample_times(measured).len()];
        let mut probe_queries = 0;
        for record in load
            .queries
            .iter()
            .filter(|record| record.is_first && measured.contains(record.arrival.time_us))
        {
            if record.arrival.stream == PROBE_STREAM {
                probe_queries += 1;
            } else {
                seconds
                    [((record.arrival.time_us - measured.start_us) / SAMPLE_INTERVAL_US) as usize]
                    .push(record);
            }
        }
        let iter_records = || seconds.iter().flatten().copied();
        let calculator = FigureCalculator::new(traffic, &nodes.downtime);
        let is_hot = |record: &&QueryRecord| {
            matches!(
                traffic.query_streams[usize::from(record.arrival.stream)].kind,
                StreamKind::Hot(_)
            )
        };
        let is_during_burst = |record: &&QueryRecord| {
            let mut events = traffic.plan.events.iter();
            record.arrival.stream == 0
                && events.any(|event| {
                    !event.kind.is_fault() && event.interval.contains(record.arrival.time_us)
                })
        };
        let create_entry = |(index, records): (usize, &Vec<&QueryRecord>)| TimelineEntry {
            time_s: index as u32,
            queries: calculator.compute_figures(records.iter().copied()),
            resources: nodes.samples.get(index).copied().unwrap_or_default(),
            machine: nodes.machine_samples.get(index).copied(),
        };

        let all = calculator.compute_figures(iter_records());
        let sum_samples = |get_value: fn(&ResourceSample) -> u64| {
            nodes.samples.iter().map(get_value).sum::<u64>()
        };
        let member_cpu_us = sum_samples(|sample| sample.members.cpu_us);
        let aggregator_cpu_us = sum_samples(|sample| sample.aggregators.cpu_us);
        let sum_roles = |get_value: fn(&RoleSample) -> u64| {
            let roles = nodes
                .samples
                .iter()
                .flat_map(|sample| [&sample.members, &sample.aggregators]);
            roles.map(get_value).sum::<u64>()
        };
        let cpu_us = member_cpu_us + aggregator_cpu_us;
        let kernel_cpu_us = sum_roles(|role| role.kernel_cpu_us);
        let duration_us = measured.end_us - measured.start_us;
        let [generator_lag_p50_ms, generator_lag_p999_ms] = compute_percentiles_ms(
            iter_records().map(|record| record.lag_us).collect(),
            [0.5, 0.999],
        );

        let (mut acknowledgement_times_us, mut reports_unacknowledged, mut reports_retracted) =
            (Vec::new(), 0, 0);
        for record in &load.reports {
            let sent_us = traffic.reports[record.index as usize].time_us;
            if measured.contains(sent_us) {
                acknowledgement_times_us.extend(
                    record
                        .acknowledged_us
                        .map(|time_us| time_us.saturating_sub(sent_us) as u32),
                );
                reports_unacknowledged += u64::from(record.acknowledged_us.is_none());
                reports_retracted += u64::from(record.retraction_acknowledged_us.is_some());
            }
        }
        Self {
            queries_per_s: all.queries as f64 / traffic.workload.duration_s,
            verdicts_per_s: all.verdicts as f64 / traffic.workload.duration_s,
            cpu_us_per_query: divide(cpu_us, all.queries),
            member_cpu_us_per_query: divide(member_cpu_us, all.queries),
            aggregator_cpu_us_per_query: divide(aggregator_cpu_us, all.queries),
            user_cpu_us_per_query: divide(cpu_us.saturating_sub(kernel_cpu_us), all.queries),
            kernel_cpu_us_per_query: divide(kernel_cpu_us, all.queries),
            wake_ups_per_query: divide(sum_roles(|role| role.wake_ups), all.queries),
            preemptions_per_query: divide(sum_roles(|role| role.preemptions), all.queries),
            machine: MachineFigures::new(&nodes.machine_samples, duration_us, all.queries),
            node_cores: divide(cpu_us, duration_us),
            bytes_per_query: divide(sum_roles(|role| role.external_bytes), all.queries),
            peak_rss_bytes: nodes.peak_rss_bytes,
            reports_acknowledged: acknowledgement_times_us.len() as u64,
            reports_unacknowledged,
            reports_retracted,
            report_ack_p99_ms: compute_percentiles_ms(acknowledgement_times_us, [0.99])[0],
            probe_queries,
            generator_cpu_us_per_query: divide(load.cpu_us, all.queries),
            generator_lag_p50_ms,
            generator_lag_p999_ms,
            hot_queries: calculator.compute_figures(iter_records().filter(is_hot)),
            other_queries: calculator
                .compute_figures(iter_records().filter(|record| !is_hot(record))),
            other_queries_during_bursts: calculator
                .compute_figures(iter_records().filter(is_during_burst)),
            timeline: seconds.par_iter().enumerate().map(create_entry).collect(),
            minutes: list_minutes(&calculator, &seconds, &nodes.samples),
            all,
        }
    }
}

impl fmt::Display for Measurements {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let all = &self.all;
        write!(
            formatter,
            "{:.0} queries/s verdict_fraction={:.5} late={}/{} refusals={}+{} p50={:.1} p99={:.1} p99.9={:.1} max={:.0} ms \
             responders={:.2} counted={:.2} complete={:.4} \
             cpu={:.0} us ({:.0} member + {:.0} aggregator; {:.0} kernel; {:.1} cores) wake_ups={:.1} bytes={:.0} rss={:.2} GB \
             generator={:.1} us lag_p99.9={:.1} ms reports={} ack_p99={:.0} ms",
            self.queries_per_s,
            all.verdict_fraction,
            all.late_at_running_node,
            all.late,
            all.final_refusals,
            all.provisional_refusals,
            all.p50_ms,
            all.p99_ms,
            all.p999_ms,
            all.max_ms,
            all.mean_responders,
            all.mean_members_counted,
            all.complete_fraction,
            self.cpu_us_per_query,
            self.member_cpu_us_per_query,
            self.aggregator_cpu_us_per_query,
            self.kernel_cpu_us_per_query,
            self.node_cores,
            self.wake_ups_per_query,
            self.bytes_per_query,
            self.peak_rss_bytes as f64 / 1e9,
            self.generator_cpu_us_per_query,
            self.generator_lag_p999_ms,
            self.reports_acknowledged,
            self.report_ack_p99_ms,
        )?;
        if let Some(machine) = &self.machine {
            write!(formatter, " {machine}")?;
        }
        (all.lost.iter()).try_for_each(|(cause, count)| write!(formatter, " lost.{cause}={count}"))
    }
}

/// The measurements and the check of one run. `Display` gives one line.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// Version of this format.
    pub summary_version: u32,
    /// Answers or reports that break a promise.
    pub violations: u64,
    /// The same, by kind.
    pub violations_by_kind: BTreeMap<ViolationKind, u64>,
    /// Descriptions of the first few of each kind.
    pub violation_examples: BTreeMap<ViolationKind, Vec<String>>,
    /// Nodes that exited by themselves, and faults that could not be applied.
    pub node_failures: Vec<String>,
    /// Final answers that the checker recomputed.
    pub checked_answers: u64,
    /// Those of them whose value no majority still listed under one ballot.
    pub unconfirmed_answers: u64,
    /// Fraction of flagged identifiers in verdicts, hot ones aside, with `flagged_by` above 0.
    pub recall: f64,
    /// The longest time from a report's acknowledgement until it counted, while its member was counted.
    pub report_visibility_max_ms: f64,
    /// How many of the history's pairs are random tokens, which no query names.
    pub filler_identifiers: u64,
    /// The figures.
    #[serde(flatten)]
    pub measurements: Measurements,
    /// The figures of each variant.
    pub variants: Vec<VariantFigures>,
    /// Where the time goes, if the run has a trace.
    pub time_table: Option<crate::TimeTable>,
    /// The workload, with all overrides applied.
    pub workload: Workload,
}

impl Summary {
    pub(crate) fn new(
        traffic: &Traffic,
        load: &LoadRecord,
        nodes: &NodeRecord,
        findings: Findings,
    ) -> Self {
        Self {
            summary_version: SUMMARY_VERSION,
            time_table: None,
            variants: compare_variants(traffic, load, nodes, &findings),
            violations: findings.count_violations(),
            violations_by_kind: findings.violation_counts,
            violation_examples: findings.examples,
            checked_answers: findings.checked_answers,
            unconfirmed_answers: findings.unconfirmed_answers,
            recall: findings.recall.compute_recall(),
            report_visibility_max_ms: findings.max_visibility_us as f64 / 1e3,
            filler_identifiers: traffic.history.get_filler_counts().iter().sum(),
            node_failures: nodes.failures.clone(),
            measurements: Measurements::new(traffic, load, nodes),
            workload: traffic.workload.clone(),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (recall, visibility_ms) = (self.recall, self.report_visibility_max_ms);
        write!(
            formatter,
            "{} visibility={visibility_ms:.0} ms recall={recall:.4}",
            self.measurements
        )?;
        if self.filler_identifiers > 0 {
            write!(
                formatter,
                " ({} history identifiers are random tokens)",
                self.filler_identifiers
            )?;
        }
        if !self.node_failures.is_empty() {
            write!(formatter, " node_failures={}", self.node_failures.len())?;
        }
        write!(formatter, " violations={}", self.violations)?;
        let late_count = self.measurements.all.late;
        if late_count > 0 {
            write!(formatter, " (and {late_count} late, which breaks P1)")?;
        }
        Ok(())
    }
}
