//! What the clients and the frames of a load show.

use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools as _;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::Rejection;
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use nilhaven_protocol::timing::QUERY_DEADLINE;
use nilhaven_protocol::value::MemberCounts;

use super::Load;
use crate::{Attempts, Statistics, TraceEntry};

/// One query of the measured interval.
#[derive(Clone, Debug)]
pub struct QueryRecord {
    /// The virtual time of its arrival.
    pub started_at: Micros,
    /// Its first gateway.
    pub gateway: NodeId,
    /// The latency and the outcome of its last response within the deadline.
    pub response: Option<(Micros, Outcome)>,
    /// Its coordinators.
    pub attempts: Attempts,
    /// How many of its proposals a higher prepare has kept from a quorum of votes.
    pub rejected_accept_count: usize,
    /// The messages about it, if it is lost and [`Load::traces_losses`] is set.
    pub trace: Vec<TraceEntry>,
}

impl QueryRecord {
    pub(super) fn new(started_at: Micros, gateway: NodeId) -> Self {
        Self {
            started_at,
            gateway,
            response: None,
            attempts: Attempts::default(),
            rejected_accept_count: 0,
            trace: Vec::new(),
        }
    }

    /// Returns the latency and the member counts of a verdict within the deadline.
    pub fn get_verdict(&self) -> Option<(Micros, MemberCounts)> {
        match self.response {
            Some((latency, Outcome::Verdict { counts, .. })) => Some((latency, counts)),
            _ => None,
        }
    }

    /// Returns whether it has no verdict within the deadline.
    pub fn is_lost(&self) -> bool {
        self.get_verdict().is_none()
    }

    /// Returns whether its last response is a refusal as overloaded.
    pub fn is_overloaded(&self) -> bool {
        matches!(
            self.response,
            Some((_, Outcome::Rejected(Rejection::Overloaded)))
        )
    }
}

/// The measured interval of one run.
#[derive(Clone, Debug)]
pub struct LoadResult {
    /// The queries that arrived in it, in order.
    pub queries: Vec<QueryRecord>,
    /// The virtual time of its start.
    pub started_at: Micros,
    /// The virtual time of the failure.
    pub failed_at: Micros,
    /// What the cluster did during it.
    pub statistics: Statistics,
}

impl LoadResult {
    /// Lists the queries without a verdict within the deadline.
    pub fn list_losses(&self) -> impl Iterator<Item = &QueryRecord> {
        self.queries.iter().filter(|query| query.is_lost())
    }

    /// Returns the queries that arrived at least `delay` after the interval's start.
    pub fn get_queries_after(&self, delay: Micros) -> &[QueryRecord] {
        let is_earlier = |query: &QueryRecord| query.started_at < self.started_at + delay;
        &self.queries[self.queries.partition_point(is_earlier)..]
    }

    /// Splits the queries by their arrival into intervals of `duration`.
    pub fn split_queries(&self, duration: Micros) -> impl Iterator<Item = &[QueryRecord]> {
        let get_interval =
            move |query: &QueryRecord| (query.started_at - self.started_at) / duration;
        self.queries
            .chunk_by(move |first, second| get_interval(first) == get_interval(second))
    }

    /// Adds up the queries of the busiest coordinator of each interval of `duration`.
    fn count_busiest_queries(&self, duration: Micros) -> usize {
        let count_queries = |queries: &[QueryRecord]| {
            let coordinators = queries
                .iter()
                .filter_map(|query| query.attempts.first_coordinator);
            coordinators.counts().into_values().max()
        };
        self.split_queries(duration).filter_map(count_queries).sum()
    }
}

/// The runs of one load together. Fractions are of all queries, unless stated. Rates and counts are multiplied
/// by [`crate::Hardware::scale`].
#[derive(Clone, Debug)]
pub struct Summary {
    /// The verdicts within the deadline.
    pub verdict_fraction: f64,
    /// The same in the worst run.
    pub min_verdict_fraction: f64,
    /// Those verdicts per second.
    pub verdict_rate: f64,
    /// The mean number of other queries in a run.
    pub lost_count: f64,
    /// The queries without any response within the deadline.
    pub late_fraction: f64,
    /// The refusals within the deadline, by reason.
    pub refusal_fractions: BTreeMap<String, f64>,
    /// The fraction of verdicts that count every member.
    pub complete_fraction: f64,
    /// The mean fraction of the members that a verdict counts.
    pub recall: f64,
    /// The median and the 99.9th percentile of the verdicts' latency, in milliseconds.
    pub latencies_ms: [f64; 2],
    /// The fraction of the submitted queries that went to the busiest coordinator of their run.
    pub busiest_share: f64,
    /// The same for the busiest coordinator of each 200 ms. It is higher if gateways move together.
    pub momentary_busiest_share: f64,
    /// The queries that a coordinator prepared without a gateway's request.
    pub takeover_fraction: f64,
    /// The queries that were submitted to several coordinators.
    pub resubmission_fraction: f64,
    /// The proposals that a higher prepare kept from a quorum, per query.
    pub rejected_accept_fraction: f64,
    /// The frames per query, as estimated for the real rate.
    pub frames_per_query: f64,
    /// The same for their bytes.
    pub bytes_per_query: f64,
    /// The mean number of busy cores.
    pub busy_core_count: f64,
}

impl Summary {
    /// The column names of its [`fmt::Display`].
    pub const HEADER: &str = "verdict   worst  verd/s   lost    late complete recall   p50 p99.9 \
        busiest/200ms takeover resubmit rejected frames  bytes cores refusals";

    /// Summarizes `results`, which are runs of `load`.
    pub fn new(load: &Load, results: &[LoadResult]) -> Self {
        let list_queries = || results.iter().flat_map(|result| &result.queries);
        let query_count = list_queries().count() as f64;
        let get_mean = |read: &dyn Fn(&QueryRecord) -> usize| {
            list_queries().map(read).sum::<usize>() as f64 / query_count
        };
        let verdicts = list_queries().filter_map(QueryRecord::get_verdict);
        let verdicts = Vec::from_iter(verdicts.sorted_unstable_by_key(|verdict| verdict.0));
        let verdict_count = verdicts.len() as f64;
        let counted_counts = verdicts.iter().map(|verdict| verdict.1.counted);
        let get_latency_ms = |quantile: f64| {
            let verdict = verdicts.get((verdict_count * quantile) as usize);
            verdict.map_or(f64::NAN, |verdict| verdict.0 as f64 / MILLISECOND as f64)
        };
        let get_busiest_share = |duration| {
            let counts = results
                .iter()
                .map(|result| result.count_busiest_queries(duration));
            let submitted_fraction =
                get_mean(&|query| query.attempts.first_coordinator.is_some().into());
            counts.sum::<usize>() as f64 / (submitted_fraction * query_count)
        };
        let mut refusal_fractions = BTreeMap::new();
        for query in list_queries().filter(|query| query.is_lost()) {
            let reason = match &query.response {
                Some((_, Outcome::Rejected(rejection))) => format!("{rejection:?}"),
                Some((_, outcome)) => format!("{outcome:?}"),
                None => continue,
            };
            *refusal_fractions.entry(reason).or_default() += 1.0 / query_count;
        }
        let mut statistics = Statistics::default();
        results
            .iter()
            .for_each(|result| statistics += result.statistics);
        let total_time = results.len() as f64 * load.measured.duration as f64;
        Self {
            verdict_fraction: verdict_count / query_count,
            min_verdict_fraction: (results.iter())
                .map(|result| {
                    1.0 - result.list_losses().count() as f64 / result.queries.len() as f64
                })
                .fold(1.0, f64::min),
            verdict_rate: load.hardware.scale * verdict_count * SECOND as f64 / total_time,
            lost_count: load.hardware.scale * (query_count - verdict_count) / results.len() as f64,
            late_fraction: get_mean(&|query| query.response.is_none().into()),
            refusal_fractions,
            complete_fraction: (counted_counts.clone())
                .filter(|&count| count == load.member_count)
                .count() as f64
                / verdict_count,
            recall: counted_counts.map(f64::from).sum::<f64>()
                / (verdict_count * f64::from(load.member_count)),
            latencies_ms: [0.5, 0.999].map(get_latency_ms),
            busiest_share: get_busiest_share(Micros::MAX),
            momentary_busiest_share: get_busiest_share(QUERY_DEADLINE),
            takeover_fraction: get_mean(&|query| query.attempts.is_taken_over.into()),
            resubmission_fraction: get_mean(&|query| {
                (query.attempts.submitted_to.count_ones() > 1).into()
            }),
            rejected_accept_fraction: get_mean(&|query| query.rejected_accept_count),
            frames_per_query: statistics.frame_count as f64 / (load.hardware.scale * query_count),
            bytes_per_query: statistics.byte_count as f64 / (load.hardware.scale * query_count),
            busy_core_count: statistics.cpu_time as f64 / total_time,
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let refusals = self.refusal_fractions.iter();
        write!(
            formatter,
            "{:7.5} {:7.5} {:7.0} {:6.0} {:7.5} {:8.4} {:6.4} {:5.1} {:5.1} {:8.2}/{:4.2} {:8.4} {:8.4} {:8.4} \
             {:6.1} {:6.0} {:5.1} {}",
            self.verdict_fraction,
            self.min_verdict_fraction,
            self.verdict_rate,
            self.lost_count,
            self.late_fraction,
            self.complete_fraction,
            self.recall,
            self.latencies_ms[0],
            self.latencies_ms[1],
            self.busiest_share,
            self.momentary_busiest_share,
            self.takeover_fraction,
            self.resubmission_fraction,
            self.rejected_accept_fraction,
            self.frames_per_query,
            self.bytes_per_query,
            self.busy_core_count,
            refusals
                .map(|(reason, fraction)| format!("{reason} {fraction:.5}"))
                .join(", "),
        )
    }
}
