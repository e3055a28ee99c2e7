//! The traffic schedule: Poisson streams of queries and reports.
//!
//! Arrival times are generated in sequence and are cheap. A query's content is a pure function of its arrival, so a
//! load generator computes it only for its own members, and the checker recomputes it instead of storing it.

use rand::RngExt;
use rand_distr::weighted::WeightedAliasIndex;
use rand_distr::{Distribution, Exp1, Zipf};
use serde::{Deserialize, Serialize};

use super::random::{Generator, MemberDistribution, Purpose, create_generator, draw_delay_us};
use super::reports::plan_reports;
use super::{
    EventKind, EventPlan, History, IdentifierKey, Interval, MAX_QUERY_IDENTIFIERS, Namespace,
    PlannedReport, Workload,
};

/// Share of the flagged identifiers in queries that come from this run's reports instead of the history.
const NEW_REPORT_SHARE: f64 = 0.1;

/// The origin of a stream's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StreamKind {
    /// The `[queries]` or `[reports]` table.
    Base,
    /// A `query_burst` or `report_burst` event.
    Burst,
    /// A `hot_identifier` event on this identifier.
    Hot(IdentifierKey),
}

/// A Poisson process of requests.
#[derive(Clone, Debug)]
pub struct Stream {
    /// The origin of the requests.
    pub kind: StreamKind,
    /// Mean arrivals per second.
    pub rate: f64,
    /// When the stream is active.
    pub interval: Interval,
    /// From each start time on, the distribution over the stream's members that are up, if there are any.
    senders: Vec<(u64, Option<MemberDistribution>)>,
}

impl Stream {
    /// Returns the time and the member of each arrival, in order.
    pub(super) fn iter_times(&self, mut generator: Generator) -> impl Iterator<Item = (u64, u16)> {
        let mean_gap_us = 1e6 / self.rate;
        let mut time_us = self.interval.start_us as f64;
        std::iter::from_fn(move || {
            loop {
                time_us += generator.sample::<f64, _>(Exp1) * mean_gap_us;
                if time_us >= self.interval.end_us as f64 || time_us.is_nan() {
                    return None;
                }
                let next_index = self
                    .senders
                    .partition_point(|(start_us, _)| *start_us <= time_us as u64);
                if let Some(senders) = &self.senders[next_index - 1].1 {
                    return Some((time_us as u64, senders.draw_member(&mut generator)));
                }
            }
        })
    }
}

/// The first attempt of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// Scheduled send time, in microseconds since the start of warm-up.
    pub time_us: u64,
    /// Index in its stream.
    pub sequence: u32,
    /// Index into [`Traffic::query_streams`].
    pub stream: u16,
    /// The querying member.
    pub member: u16,
}

/// A planned repetition of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retry {
    /// Time after the first attempt's scheduled time.
    pub delay_us: u64,
    /// The node that the client tries first.
    pub node: u8,
}

impl Retry {
    pub(super) fn draw(
        generator: &mut Generator,
        fraction: f64,
        after_ms: [f64; 2],
        node_count: u8,
    ) -> Option<Self> {
        generator.random_bool(fraction).then(|| Self {
            delay_us: draw_delay_us(generator, after_ms),
            node: generator.random_range(0..node_count),
        })
    }
}

/// The content of a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedQuery {
    identifiers: [IdentifierKey; MAX_QUERY_IDENTIFIERS],
    identifier_count: u8,
    /// The node that the client tries first.
    pub node: u8,
    /// The repetition, if there is one.
    pub retry: Option<Retry>,
}

impl PlannedQuery {
    /// Returns the identifiers in request order. One may occur twice.
    pub fn get_identifiers(&self) -> &[IdentifierKey] {
        &self.identifiers[..self.identifier_count.into()]
    }
}

/// Everything that clients send in one run.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// The source of the schedule.
    pub workload: Workload,
    /// The events with their targets.
    pub plan: EventPlan,
    /// The flagged identifiers before the run.
    pub history: History,
    /// The base stream, then one for each event that adds queries.
    pub query_streams: Vec<Stream>,
    /// Every report, by scheduled time.
    pub reports: Vec<PlannedReport>,
    seed: u64,
    identifier_counts: WeightedAliasIndex<f64>,
    population: Zipf<f64>,
}

impl Traffic {
    /// Plans the traffic of a validated workload. Runs on one cluster need distinct values of `run_index`, which
    /// must be below 2^30: it gives each run its own queries and its own newly reported identifiers.
    pub fn new(workload: Workload, run_index: u32) -> Self {
        let plan = EventPlan::new(&workload);
        let (query_streams, report_streams) = plan_streams(&workload, &plan, run_index);
        let seed = workload.seed ^ u64::from(run_index) << 24;
        let queries = &workload.queries;
        Self {
            history: History::new(
                workload.seed,
                workload.consortium.members,
                &workload.history,
            ),
            reports: plan_reports(&workload, seed, run_index, &report_streams),
            identifier_counts: WeightedAliasIndex::new(queries.identifier_count_weights.clone())
                .expect("identifier_count_weights is validated"),
            population: Zipf::new(queries.population as f64, queries.identifier_skew)
                .expect("population and identifier_skew are validated"),
            workload,
            plan,
            query_streams,
            seed,
        }
    }

    /// Returns the arrivals of one query stream, in order.
    pub fn iter_arrivals(&self, stream: u16) -> impl Iterator<Item = Arrival> {
        let generator = create_generator(self.seed, Purpose::QueryArrivals, stream.into());
        let times = self.query_streams[usize::from(stream)].iter_times(generator);
        times
            .zip(0..)
            .map(move |((time_us, member), sequence)| Arrival {
                time_us,
                sequence,
                stream,
                member,
            })
    }

    /// Returns the content of the query that `arrival` starts.
    pub fn plan_query(&self, arrival: Arrival) -> PlannedQuery {
        let index = u64::from(arrival.stream) << 32 | u64::from(arrival.sequence);
        let mut generator = create_generator(self.seed, Purpose::QueryContent, index);
        let (spec, node_count) = (
            &self.workload.queries,
            self.workload.consortium.nodes_per_member,
        );
        let mut query = PlannedQuery {
            identifiers: Default::default(),
            identifier_count: 1,
            node: generator.random_range(0..node_count),
            retry: Retry::draw(
                &mut generator,
                spec.retry_fraction,
                spec.retry_after_ms,
                node_count,
            ),
        };
        if spec.single_gateway {
            query.node = (arrival.member % u16::from(node_count)) as u8;
        }
        if let StreamKind::Hot(key) = self.query_streams[usize::from(arrival.stream)].kind {
            query.identifiers[0] = key;
            return query;
        }
        query.identifier_count += self.identifier_counts.sample(&mut generator) as u8;
        for identifier in &mut query.identifiers[..query.identifier_count.into()] {
            *identifier = self.draw_identifier(&mut generator, arrival.time_us);
        }
        query
    }

    fn draw_identifier(&self, generator: &mut Generator, time_us: u64) -> IdentifierKey {
        if generator.random_bool(self.workload.queries.flagged_fraction) {
            let history_count = self.history.get_identifier_count();
            let report_count = self
                .reports
                .partition_point(|report| report.time_us <= time_us);
            if report_count > 0 && (history_count == 0 || generator.random_bool(NEW_REPORT_SHARE)) {
                return self.reports[generator.random_range(0..report_count)].identifier;
            }
            if history_count > 0 {
                return IdentifierKey::new(
                    Namespace::History,
                    generator.random_range(0..history_count),
                );
            }
        }
        IdentifierKey::new(
            Namespace::Population,
            self.population.sample(generator) as u64,
        )
    }

    /// Divides the members into `group_count` groups of similar query volume.
    /// Returns each member's group index.
    pub fn partition_members(&self, group_count: usize) -> Vec<Option<usize>> {
        let members = (0..self.workload.consortium.members).collect();
        let senders = MemberDistribution::new(members, self.workload.queries.member_skew)
            .expect("consortium.members is validated");
        let mut loads = vec![0.0_f64; group_count];
        let assign_to_least_loaded = |(_, share)| {
            let group = (0..group_count).min_by(|&a, &b| loads[a].total_cmp(&loads[b]))?;
            loads[group] += share;
            Some(group)
        };
        senders.iter_shares().map(assign_to_least_loaded).collect()
    }

    /// Returns the expected number of first attempts in the whole run, from the members for which `is_included` holds.
    pub fn estimate_query_count(&self, is_included: impl Fn(u16) -> bool) -> f64 {
        let mut count = 0.0;
        for stream in &self.query_streams {
            let clamp_time = |time_us: u64| {
                time_us
                    .max(stream.interval.start_us)
                    .min(stream.interval.end_us)
            };
            let end_times = stream.senders.iter().skip(1).map(|(start_us, _)| *start_us);
            for ((start_us, senders), end_us) in
                stream.senders.iter().zip(end_times.chain([u64::MAX]))
            {
                let shares = senders.iter().flat_map(MemberDistribution::iter_shares);
                let share: f64 = shares
                    .filter_map(|(member, share)| is_included(member).then_some(share))
                    .sum();
                count +=
                    share * stream.rate * (clamp_time(end_us) - clamp_time(*start_us)) as f64 / 1e6;
            }
        }
        count
    }

    /// Returns the highest expected number of queries and reports per second.
    pub fn estimate_peak_rate(&self) -> f64 {
        let sum_rates = |time_us: u64| {
            let queries = self
                .query_streams
                .iter()
                .filter(|stream| stream.interval.contains(time_us));
            let [start, end] = [time_us, time_us + 1_000_000].map(|time_us| {
                self.reports
                    .partition_point(|report| report.time_us < time_us)
            });
            queries.map(|stream| stream.rate).sum::<f64>() + (end - start) as f64
        };
        let start_times = self.plan.events.iter().map(|event| event.interval.start_us);
        start_times.chain([0]).map(sum_rates).fold(0.0, f64::max)
    }
}

/// Returns the query streams and the report streams.
fn plan_streams(
    workload: &Workload,
    plan: &EventPlan,
    run_index: u32,
) -> (Vec<Stream>, Vec<Stream>) {
    let mut change_times = vec![0];
    change_times.extend(
        plan.iter_outages()
            .flat_map(|(interval, _)| [interval.start_us, interval.end_us]),
    );
    change_times.sort_unstable();
    let create_stream = |kind, rate, interval, members: &[u16], skew| {
        let create_senders = |&time_us: &u64| {
            let running = members
                .iter()
                .copied()
                .filter(|&member| plan.is_member_up(member, time_us));
            (time_us, MemberDistribution::new(running.collect(), skew))
        };
        Stream {
            kind,
            rate,
            interval,
            senders: change_times.iter().map(create_senders).collect(),
        }
    };

    let whole_run = Interval {
        start_us: 0,
        end_us: workload.get_measured_interval().end_us,
    };
    let all: Vec<u16> = (0..workload.consortium.members).collect();
    let (query_skew, report_skew) = (workload.queries.member_skew, workload.history.member_skew);
    let mut queries = vec![create_stream(
        StreamKind::Base,
        workload.queries.rate,
        whole_run,
        if workload.gateway.is_some() {
            &all[..1]
        } else {
            &all
        },
        query_skew,
    )];
    let mut reports = vec![create_stream(
        StreamKind::Base,
        workload.reports.rate,
        whole_run,
        &all,
        report_skew,
    )];
    for (index, event) in plan.events.iter().enumerate() {
        let create_event_stream =
            |kind, rate, skew| create_stream(kind, rate, event.interval, &event.members, skew);
        match event.kind {
            EventKind::HotIdentifier {
                rate, report_rate, ..
            } => {
                let key =
                    IdentifierKey::new(Namespace::Hot, u64::from(run_index) << 32 | index as u64);
                queries.push(create_event_stream(StreamKind::Hot(key), rate, query_skew));
                reports.push(create_event_stream(
                    StreamKind::Hot(key),
                    report_rate,
                    report_skew,
                ));
            }
            EventKind::QueryBurst { rate, .. } => {
                queries.push(create_event_stream(StreamKind::Burst, rate, query_skew))
            }
            EventKind::ReportBurst { rate, .. } => {
                reports.push(create_event_stream(StreamKind::Burst, rate, report_skew))
            }
            _ => {}
        }
    }
    (queries, reports)
}
