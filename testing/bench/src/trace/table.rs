//! Sums up the paths and losses of a run's queries.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};

use nilhaven_protocol::hop_trace::{hash_query_id, is_in_sample};
use nilhaven_protocol::query::QueryId;
use rayon::prelude::*;
use serde::Serialize;
use strum::IntoEnumIterator as _;

use super::clocks::Clocks;
use super::index::TraceIndex;
use super::losses::{STEP_NAMES, describe_absence};
use super::path::{Segment, Segments, Tracer};
use super::resources::{AggregatorRow, MachineRow, MessageRow};
use super::{LostQuery, RunTrace};
use crate::deployment::create_link_delays;
use crate::workload::Workload;
use crate::{LoadRecord, LossCause, Outcome, QueryRecord, RunContext};

/// The most queries from which the limit is drawn.
const LIMIT_DRAW_COUNT: usize = 2_000;
/// The least samples with which a machine is compared with others.
const MIN_MACHINE_SAMPLES: usize = 10;
/// How many of the most frequent nodes a row names.
const NAMED_NODE_COUNT: usize = 3;

/// Where the time of a run goes. `Display` gives Markdown tables.
#[derive(Clone, Debug, Serialize)]
pub struct TimeTable {
    /// The queries of the traced interval.
    pub(super) queries: usize,
    /// The nodes that were down or restarted, and so have no trace.
    pub(super) untraced_nodes: Vec<String>,
    /// The nodes whose trace ends early, because it has reached its size limit.
    pub(super) truncated_nodes: Vec<String>,
    /// The name and the size of each group of sampled queries.
    pub(super) groups: Vec<(String, usize)>,
    pub(super) segments: Vec<SegmentRow>,
    pub(super) last_steps: Vec<LossRow>,
    pub(super) incomplete_causes: Vec<IncompleteRow>,
    pub(super) aggregators: Vec<AggregatorRow>,
    pub(super) messages: Vec<MessageRow>,
    pub(super) machines: Vec<MachineRow>,
    /// Every lost query of the traced interval, by time.
    #[serde(skip)]
    pub lost_queries: Vec<LostQuery>,
}

#[derive(Clone, Debug, Serialize)]
pub(super) struct SegmentRow {
    pub name: &'static str,
    pub limit: Option<f64>,
    /// The mean in each of [`TimeTable::groups`].
    pub means: Vec<Option<f64>>,
    /// The means of all sampled queries that end the segment at the median, the 90% and the last machine.
    pub machines: Option<[(String, f64); 3]>,
}

/// The lost queries with one last step.
#[derive(Clone, Debug, Serialize)]
pub(super) struct LossRow {
    pub last_step: &'static str,
    pub queries: usize,
    pub queries_by_variant: BTreeMap<String, usize>,
    /// The means of [`LostQuery::step_times_ms`].
    pub step_times_ms: [Option<f64>; STEP_NAMES.len()],
    /// The most frequent ones, with their percentages.
    pub coordinators: Vec<(String, f64)>,
    pub gateways: Vec<(String, f64)>,
}

/// One reason for which the sampled incomplete verdicts lacked a member.
#[derive(Clone, Debug, Serialize)]
pub(super) struct IncompleteRow {
    pub cause: String,
    /// The percentage of those verdicts that lacked a member for this reason. One may have several.
    pub percent: f64,
    /// The members that were absent most often, with their percentages.
    pub members: Vec<(String, f64)>,
}

/// A sampled query.
struct Sample<'a> {
    query: u64,
    record: &'a QueryRecord,
    segments: Segments,
}

pub(super) fn compute_mean(values: impl Iterator<Item = f64>) -> Option<f64> {
    let (sum, count) = values.fold((0.0, 0_u32), |(sum, count), value| (sum + value, count + 1));
    (count > 0).then(|| sum / f64::from(count))
}

/// Returns the median, the 90% and the last of `items` by `get_value`.
pub(super) fn select_ranks<T: Clone>(
    mut items: Vec<T>,
    get_value: impl Fn(&T) -> f64,
) -> Option<[T; 3]> {
    items.sort_by(|left, right| get_value(left).total_cmp(&get_value(right)));
    let last = items.len().checked_sub(1)?;
    Some([items.len() / 2, items.len() * 9 / 10, last].map(|rank| items[rank].clone()))
}

fn list_most_frequent<'a>(names: impl Iterator<Item = &'a str>) -> Vec<(String, f64)> {
    let mut counts = BTreeMap::<&str, usize>::new();
    names.for_each(|name| *counts.entry(name).or_default() += 1);
    let total: usize = counts.values().sum();
    let mut counts = Vec::from_iter(counts);
    counts.sort_by_key(|&(_, count)| Reverse(count));
    let counts = counts.into_iter().take(NAMED_NODE_COUNT);
    counts
        .map(|(name, count)| (name.to_owned(), 100.0 * count as f64 / total as f64))
        .collect()
}

fn find_variant(workload: &Workload, time_us: u64) -> Option<&str> {
    Some(
        workload
            .get_variant_period(workload.find_variant_period(time_us)?)?
            .name,
    )
}

fn is_incomplete(record: &QueryRecord) -> bool {
    matches!(record.outcome, Outcome::Verdict { counts, .. } if !counts.is_complete)
}

impl TimeTable {
    /// Joins what the clients saw with what the nodes recorded.
    pub fn new(trace: &RunTrace, context: &RunContext, load: &LoadRecord) -> Self {
        let workload = &context.workload;
        let (interval, period) = (workload.get_traced_interval(), workload.trace.sample_period);
        let mut queries = Vec::from_iter(load.iter_measured_queries(interval).map(|record| {
            let query_id = QueryId(context.query_ids.encode_id(record.arrival).into_bytes());
            (
                hash_query_id(query_id),
                record,
                LossCause::from_record(record),
            )
        }));
        queries.par_sort_unstable_by_key(|query| (query.1.arrival.time_us, query.0));
        let lost_hashes: HashSet<u64> = (queries.iter())
            .filter_map(|query| query.2.map(|_| query.0))
            .collect();
        let index = &TraceIndex::new(trace, period, &lost_hashes);
        let tracer = Tracer {
            index,
            clocks: &Clocks::new(
                index,
                trace.has_injected_links.then(|| {
                    let committees = 0..workload.consortium.committees;
                    Vec::from_iter(committees.map(|number| create_link_delays(workload, number)))
                }),
            ),
            threshold: usize::from(workload.consortium.aggregators) / 2 + 1,
        };
        let lost_queries: Vec<LostQuery> = (queries.par_iter())
            .filter_map(|&(query, record, cause)| tracer.explain_loss(query, record, cause?))
            .collect();
        let samples: Vec<Sample> = (queries.par_iter())
            .filter(|query| is_in_sample(query.0, period))
            .filter_map(|&(query, record, _)| {
                Some(Sample {
                    query,
                    record,
                    segments: tracer.follow_query(query, record)?,
                })
            })
            .collect();
        let groups = group_samples(&samples, workload);
        let limits = draw_limits(&tracer, &samples, workload);
        let machines = index.list_machines();
        let list_names = |is_listed: fn(&super::TracedNode) -> bool| {
            (trace
                .nodes
                .iter()
                .filter(|node| is_listed(node))
                .map(|node| node.name.clone()))
            .collect()
        };
        let create_row = |segment: Segment| {
            let get_mean = |paths: &mut dyn Iterator<Item = &Segments>| {
                compute_mean(paths.filter_map(|path| Some(path.get_value(segment)?.0)))
            };
            SegmentRow {
                name: segment.into(),
                limit: get_mean(&mut limits.iter()),
                means: (groups.iter())
                    .map(|(_, group)| get_mean(&mut group.iter().map(|sample| &sample.segments)))
                    .collect(),
                machines: compare_machines(index, &samples, segment),
            }
        };
        Self {
            queries: queries.len(),
            untraced_nodes: list_names(|node| node.recording.is_none()),
            truncated_nodes: list_names(|node| {
                node.recording
                    .iter()
                    .any(|recording| recording.events.full_at.is_some())
            }),
            segments: Segment::iter().map(create_row).collect(),
            groups: (groups.iter())
                .map(|(name, group)| (name.clone(), group.len()))
                .collect(),
            last_steps: group_losses(&lost_queries, workload),
            incomplete_causes: group_incomplete_verdicts(&tracer, &samples),
            aggregators: index.list_aggregators(&lost_queries, &machines),
            messages: index
                .list_messages(interval.end_us - interval.start_us, queries.len() as u64),
            machines,
            lost_queries,
        }
    }
}

/// The typical queries are the verdicts from the 45th to the 55th percentile.
fn group_samples<'a>(
    samples: &'a [Sample<'a>],
    workload: &Workload,
) -> Vec<(String, Vec<&'a Sample<'a>>)> {
    let select_samples = |is_selected: &dyn Fn(&QueryRecord) -> bool, [low, high]: [usize; 2]| {
        let mut group = Vec::from_iter(samples.iter().filter(|sample| is_selected(sample.record)));
        group.sort_by_key(|sample| sample.record.latency_us);
        group[group.len() * low / 100..(group.len() * high).div_ceil(100)].to_vec()
    };
    let is_verdict = |record: &QueryRecord| matches!(record.outcome, Outcome::Verdict { .. });
    let mut groups = vec![
        ("typical".to_owned(), select_samples(&is_verdict, [45, 55])),
        (
            "slowest 1%".to_owned(),
            select_samples(&is_verdict, [99, 100]),
        ),
        (
            "incomplete".to_owned(),
            select_samples(&is_incomplete, [0, 100]),
        ),
        (
            "lost".to_owned(),
            select_samples(&|record| LossCause::from_record(record).is_some(), [0, 100]),
        ),
    ];
    for name in workload.variants.keys() {
        let is_selected = |record: &QueryRecord| {
            is_verdict(record) && find_variant(workload, record.arrival.time_us) == Some(name)
        };
        groups.push((
            format!("typical: {name}"),
            select_samples(&is_selected, [45, 55]),
        ));
    }
    groups
}

fn draw_limits(tracer: &Tracer, samples: &[Sample], workload: &Workload) -> Vec<Segments> {
    let is_traced = |&node: &usize| tracer.index.nodes[node].recording.is_some();
    let members = 0..workload.consortium.members;
    let responders = Vec::from_iter(
        members.filter_map(|member| tracer.iter_member_nodes(member).find(is_traced)),
    );
    let draws = samples
        .par_iter()
        .step_by(samples.len().div_ceil(LIMIT_DRAW_COUNT).max(1));
    draws
        .filter_map(|sample| {
            let [gateway, coordinator] = [Segment::Evaluation, Segment::Collection]
                .map(|segment| sample.segments.get_value(segment));
            tracer.draw_limit(
                [gateway?.1, coordinator?.1],
                &responders,
                &workload.scoring,
                sample.query,
            )
        })
        .collect()
}

fn compare_machines(
    index: &TraceIndex,
    samples: &[Sample],
    segment: Segment,
) -> Option<[(String, f64); 3]> {
    let mut values = BTreeMap::<&str, Vec<f64>>::new();
    for (value, node) in samples
        .iter()
        .filter_map(|sample| sample.segments.get_value(segment))
    {
        values
            .entry(index.get_machine_name(node))
            .or_default()
            .push(value);
    }
    values.retain(|_, values| values.len() >= MIN_MACHINE_SAMPLES);
    let means = (values.into_iter())
        .filter_map(|(name, values)| Some((name.to_owned(), compute_mean(values.into_iter())?)));
    select_ranks(means.collect(), |machine| machine.1)
}

fn group_losses(losses: &[LostQuery], workload: &Workload) -> Vec<LossRow> {
    let mut groups = BTreeMap::<&'static str, Vec<&LostQuery>>::new();
    losses
        .iter()
        .for_each(|loss| groups.entry(loss.last_step).or_default().push(loss));
    let count_queries = |group: &[&LostQuery], name: &str| {
        (group
            .iter()
            .filter(|loss| find_variant(workload, loss.time_us) == Some(name)))
        .count()
    };
    let mut rows = Vec::from_iter(groups.into_iter().map(|(last_step, group)| {
        LossRow {
            last_step,
            queries: group.len(),
            queries_by_variant: (workload.variants.keys())
                .map(|name| (name.clone(), count_queries(&group, name)))
                .collect(),
            step_times_ms: std::array::from_fn(|step| {
                compute_mean(group.iter().filter_map(|loss| loss.step_times_ms[step]))
            }),
            coordinators: list_most_frequent(
                group.iter().filter_map(|loss| loss.coordinator.as_deref()),
            ),
            gateways: list_most_frequent(group.iter().map(|loss| loss.gateway.as_str())),
        }
    }));
    rows.sort_by_key(|row| Reverse(row.queries));
    rows
}

fn group_incomplete_verdicts(tracer: &Tracer, samples: &[Sample]) -> Vec<IncompleteRow> {
    let mut groups = BTreeMap::<String, (HashSet<u64>, Vec<String>)>::new();
    let incomplete = Vec::from_iter(samples.iter().filter(|sample| is_incomplete(sample.record)));
    for sample in &incomplete {
        let coordinator = sample
            .segments
            .get_value(Segment::Collection)
            .map(|(_, node)| node);
        let attempt =
            coordinator.and_then(|node| tracer.index.events[node].attempts.get(&sample.query));
        let closing = attempt.and_then(|attempt| tracer.index.get_closing(attempt));
        let absences = closing.map_or(&[][..], |(_, closing)| &closing.absent_members);
        if absences.is_empty() {
            groups
                .entry("unknown".to_owned())
                .or_default()
                .0
                .insert(sample.query);
        }
        for &(member, absence) in absences {
            let (queries, members) = groups.entry(describe_absence(absence)).or_default();
            queries.insert(sample.query);
            members.push(format!("m{:02}", member.0));
        }
    }
    let mut rows =
        Vec::from_iter(
            groups
                .into_iter()
                .map(|(cause, (queries, members))| IncompleteRow {
                    cause,
                    percent: 100.0 * queries.len() as f64 / incomplete.len() as f64,
                    members: list_most_frequent(members.iter().map(String::as_str)),
                }),
        );
    rows.sort_by(|left, right| right.percent.total_cmp(&left.percent));
    rows
}
