//! Makes all nodes change variants together, and compares the variants' figures.

use std::collections::BTreeSet;
use std::fmt;
use std::io;
use std::time::Duration;

use futures::future::join_all;
use http::Method;
use nilhaven_api::{Variant, VariantReceipt};
use serde::Serialize;

use crate::checker::RecallCounts;
use crate::client::{NodeClient, Request};
use crate::latency::{FigureCalculator, QueryFigures, divide};
use crate::monitor::SAMPLE_INTERVAL_US;
use crate::workload::{Interval, Traffic, VariantPeriod, Workload};
use crate::{BenchError, Findings, LoadRecord, Monitor, NodeRecord, RoleSample, RunClock};

const REQUEST_TIMEOUT: Duration = Duration::from_millis(900);
/// A node that has restarted or missed a switch gets its variant again after this time.
const REPEAT_INTERVAL_US: usize = 2_000_000;

async fn send_variant(client: &NodeClient, variant: &Variant) -> io::Result<VariantReceipt> {
    let body = serde_json::to_vec(variant).expect("a variant serializes to JSON");
    let request = Request::new(Method::PUT, "/v1/variant", body);
    let body = client.fetch_body(&request, REQUEST_TIMEOUT).await?;
    Ok(serde_json::from_slice(&body)?)
}

impl Monitor {
    /// Fails if a node finds a variant invalid, or accepts none. Leaves the first variant in effect.
    pub(crate) async fn check_variants(&self, workload: &Workload) -> Result<(), BenchError> {
        for (name, variant) in workload.variants.iter().rev() {
            let requests = (self.nodes.iter()).map(|(_, client)| send_variant(client, variant));
            let errors = join_all(requests).await.into_iter().filter_map(Result::err);
            let mut causes = errors.map(|error| error.to_string());
            if let Some(cause) = causes.find(|cause| cause.starts_with("HTTP status 4")) {
                let name = name.clone();
                return Err(BenchError::Variant { name, cause });
            }
        }
        Ok(())
    }

    /// Sends each period's variant to all nodes, and the default after the last. Warns of what spoils a comparison.
    pub(crate) async fn alternate_variants(&self, workload: &Workload, clock: RunClock) {
        if workload.variants.is_empty() {
            return;
        }
        let alternate_at_node = async |client: &NodeClient| {
            let (mut read_switches, mut late_count) = (BTreeSet::new(), 0);
            for period in workload.iter_variant_periods() {
                let Interval { start_us, end_us } = period.interval;
                for time_us in (start_us..end_us).step_by(REPEAT_INTERVAL_US) {
                    clock.sleep_until(time_us).await;
                    let result = send_variant(client, &workload.variants[period.name]).await;
                    let is_late = match &result {
                        Ok(_) => false,
                        Err(error) => error.kind() != io::ErrorKind::ConnectionRefused,
                    };
                    late_count += usize::from(is_late && time_us == start_us);
                    read_switches.extend(result.unwrap_or_default().read_switches);
                }
            }
            clock
                .sleep_until(workload.get_measured_interval().end_us)
                .await;
            let result = send_variant(client, &Variant::default()).await;
            read_switches.extend(result.unwrap_or_default().read_switches);
            (read_switches, late_count)
        };
        let results = join_all(
            self.nodes
                .iter()
                .map(|(_, client)| alternate_at_node(client)),
        )
        .await;
        let late_count: usize = results.iter().map(|(_, count)| count).sum();
        if late_count > 0 {
            tracing::warn!(
                late_count,
                "running nodes did not confirm a variant within {REQUEST_TIMEOUT:?}"
            );
        }
        for name in (workload.variants.values()).flat_map(|variant| variant.switches.keys()) {
            if !results.iter().any(|(names, _)| names.contains(name)) {
                tracing::warn!("no node has read the switch {name:?}");
            }
        }
    }
}

/// The figures of the queries that count in some periods.
#[derive(Clone, Debug, Serialize)]
pub struct PeriodFigures {
    /// The start of the first period, after warm-up.
    pub time_s: f64,
    /// The queries' outcomes and latencies.
    #[serde(flatten)]
    pub queries: QueryFigures,
    /// As in the summary.
    pub recall: f64,
    /// CPU time of all nodes, in the whole seconds after they have settled.
    pub cpu_us_per_query: f64,
    /// Bytes between organizations, in the same seconds.
    pub bytes_per_query: f64,
}

/// One variant's figures. `Display` gives a line for all its periods together, and one for each.
#[derive(Clone, Debug, Serialize)]
pub struct VariantFigures {
    /// The variant's name.
    pub name: String,
    /// All its periods together.
    #[serde(flatten)]
    pub all: PeriodFigures,
    /// Each of them.
    pub periods: Vec<PeriodFigures>,
}

/// Computes the figures of each variant that has had a period.
pub(crate) fn compare_variants(
    traffic: &Traffic,
    load: &LoadRecord,
    nodes: &NodeRecord,
    findings: &Findings,
) -> Vec<VariantFigures> {
    let workload = &traffic.workload;
    let measured = workload.get_measured_interval();
    let periods: Vec<VariantPeriod> = workload.iter_variant_periods().collect();
    if periods.is_empty() {
        return Vec::new();
    }
    let mut records = vec![Vec::new(); periods.len()];
    let mut counts_by_second = vec![0; nodes.samples.len()];
    let get_second = |time_us: u64| ((time_us - measured.start_us) / SAMPLE_INTERVAL_US) as usize;
    for record in load.iter_measured_queries(measured) {
        let time_us = record.arrival.time_us;
        if let Some(count) = counts_by_second.get_mut(get_second(time_us)) {
            *count += 1;
        }
        if let Some(index) = workload.find_variant_period(time_us) {
            records[index].push(record);
        }
    }
    let calculator = FigureCalculator::new(traffic, &nodes.downtime);
    let compute_figures = |indexes: &[usize]| {
        let seconds = indexes.iter().flat_map(|&index| {
            let VariantPeriod {
                interval, counted, ..
            } = periods[index];
            get_second(counted.start_us + SAMPLE_INTERVAL_US - 1)
                ..get_second(interval.end_us).min(nodes.samples.len())
        });
        let divide_by_queries = |get_value: fn(&RoleSample) -> u64| {
            let samples = seconds.clone().map(|second| &nodes.samples[second]);
            let values =
                samples.map(|sample| get_value(&sample.members) + get_value(&sample.aggregators));
            divide(
                values.sum(),
                seconds.clone().map(|second| counts_by_second[second]).sum(),
            )
        };
        let recall_counts =
            (indexes.iter()).filter_map(|index| findings.recall_by_period.get(index));
        PeriodFigures {
            time_s: (periods[indexes[0]].interval.start_us - measured.start_us) as f64 / 1e6,
            queries: calculator
                .compute_figures(indexes.iter().flat_map(|&index| &records[index]).copied()),
            recall: recall_counts
                .fold(RecallCounts::default(), |sum, &counts| sum + counts)
                .compute_recall(),
            cpu_us_per_query: divide_by_queries(|role| role.cpu_us),
            bytes_per_query: divide_by_queries(|role| role.external_bytes),
        }
    };
    let compare_periods = |(first_index, name): (usize, &String)| {
        let indexes: Vec<usize> = (first_index..periods.len())
            .step_by(workload.variants.len())
            .collect();
        VariantFigures {
            name: name.clone(),
            all: compute_figures(&indexes),
            periods: indexes.chunks(1).map(compute_figures).collect(),
        }
    };
    let names = workload.variants.keys().take(periods.len());
    names.enumerate().map(compare_periods).collect()
}

impl fmt::Display for PeriodFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let queries = &self.queries;
        write!(
            formatter,
            "verdict_fraction={:.5} complete={:.4} recall={:.4} p50={:.1} p99={:.1} ms cpu={:.0} us bytes={:.0}",
            queries.verdict_fraction,
            queries.complete_fraction,
            self.recall,
            queries.p50_ms,
            queries.p99_ms,
            self.cpu_us_per_query,
            self.bytes_per_query,
        )?;
        (queries.lost.iter())
            .try_for_each(|(cause, count)| write!(formatter, " lost.{cause}={count}"))
    }
}

impl fmt::Display for VariantFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "variant {}: {}", self.name, self.all)?;
        (self.periods.iter())
            .try_for_each(|period| write!(formatter, "\n  at {:>3} s: {period}", period.time_s))
    }
}
