//! The reports of a run, with their retries, retractions and probes.

use rand::RngExt;

use super::random::{Purpose, create_generator, draw_delay_us};
use super::{IdentifierKey, Namespace, ReportProfile, Retry, Stream, StreamKind, Workload};

/// Range of the time from a report's acknowledgement to its retraction.
const RETRACT_AFTER_MS: [f64; 2] = [500.0, 8000.0];
/// The most reports per second of one stream whose visibility is probed. It bounds the extra query load.
const MAX_PROBED_RATE: f64 = 200.0;

/// A report that a client sends during the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlannedReport {
    /// Scheduled send time, in microseconds since the start of warm-up.
    pub time_us: u64,
    /// The reporting member.
    pub member: u16,
    /// The node that the client tries first.
    pub node: u8,
    /// The reported identifier. It is never part of the history.
    pub identifier: IdentifierKey,
    /// Category, age and amount.
    pub profile: ReportProfile,
    /// The repetition, if there is one.
    pub retry: Option<Retry>,
    /// Time from the acknowledgement to the retraction, if there is one.
    pub retract_after_us: Option<u64>,
    /// Whether another member queries the identifier until the report counts. No earlier report names it.
    pub is_probed: bool,
}

pub(super) fn plan_reports(
    workload: &Workload,
    seed: u64,
    run_index: u32,
    streams: &[Stream],
) -> Vec<PlannedReport> {
    let mut arrivals = Vec::new();
    for (index, stream) in streams.iter().enumerate() {
        let times = stream.iter_times(create_generator(seed, Purpose::Reports, 1 + index as u64));
        arrivals.extend(times.map(|(time_us, member)| (time_us, member, stream)));
    }
    arrivals.sort_by_key(|&(time_us, ..)| time_us);

    let (spec, node_count) = (&workload.reports, workload.consortium.nodes_per_member);
    let mut generator = create_generator(seed, Purpose::Reports, 0);
    let mut identifier_count = 0;
    let plan_report = |(time_us, member, stream): (u64, u16, &Stream)| {
        let create_key =
            |index| IdentifierKey::new(Namespace::Reported, u64::from(run_index) << 32 | index);
        let (identifier, is_new) = match stream.kind {
            StreamKind::Hot(key) => (key, false),
            _ if identifier_count > 0 && generator.random_bool(workload.history.overlap) => (
                create_key(generator.random_range(0..identifier_count)),
                false,
            ),
            _ => {
                identifier_count += 1;
                (create_key(identifier_count - 1), true)
            }
        };
        let is_retracted =
            stream.kind == StreamKind::Base && generator.random_bool(spec.retract_fraction);
        PlannedReport {
            time_us,
            member,
            node: generator.random_range(0..node_count),
            identifier,
            profile: ReportProfile::draw(&mut generator),
            retry: Retry::draw(
                &mut generator,
                spec.retry_fraction,
                spec.retry_after_ms,
                node_count,
            ),
            retract_after_us: is_retracted.then(|| draw_delay_us(&mut generator, RETRACT_AFTER_MS)),
            is_probed: is_new && generator.random_bool((MAX_PROBED_RATE / stream.rate).min(1.0)),
        }
    };
    arrivals.into_iter().map(plan_report).collect()
}
