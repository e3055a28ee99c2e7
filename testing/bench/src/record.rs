//! What the clients sent and received. A request's content is not recorded: it follows from the schedule.

use nilhaven_api::{RefusalCause, Verdict};
use serde::{Deserialize, Serialize};

use crate::workload::{Arrival, IdentifierKey, Interval, Traffic};

/// The promised limit on a query's round trip.
pub const DEADLINE_US: u32 = 200_000;
/// The promised limit on the time from a write's acknowledgement to its effect on verdicts.
pub const VISIBILITY_LIMIT_US: u64 = 5_000_000;
/// The `stream` of a probe: a query for one report's identifier, outside the measured traffic.
pub const PROBE_STREAM: u16 = 0xfff;
/// A probe's `sequence` is the index of its report times this, plus its own index.
pub const MAX_PROBES_PER_REPORT: u32 = 64;

/// Identifies a query within a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct QueryKey(u64);

impl QueryKey {
    /// Packs a stream below 2^12, a sequence number and a member.
    pub fn new(stream: u16, sequence: u32, member: u16) -> Self {
        Self(u64::from(stream) << 48 | u64::from(sequence) << 16 | u64::from(member))
    }
}

impl From<Arrival> for QueryKey {
    fn from(arrival: Arrival) -> Self {
        Self::new(arrival.stream, arrival.sequence, arrival.member)
    }
}

/// Returns the index of the report that `arrival` probes, or `None` if it is an ordinary query.
pub(crate) fn get_probed_report(arrival: Arrival) -> Option<usize> {
    (arrival.stream == PROBE_STREAM).then_some((arrival.sequence / MAX_PROBES_PER_REPORT) as usize)
}

/// Overwrites `identifiers` with those of the query or probe that `arrival` starts.
pub(crate) fn list_identifiers(
    traffic: &Traffic,
    arrival: Arrival,
    identifiers: &mut Vec<IdentifierKey>,
) {
    identifiers.clear();
    match get_probed_report(arrival) {
        Some(index) => identifiers.push(traffic.reports[index].identifier),
        None => identifiers.extend(traffic.plan_query(arrival).get_identifiers()),
    }
}

/// One response to a query, or the lack of one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryRecord {
    /// The query's first attempt.
    pub arrival: Arrival,
    /// Whether this is the first response to the first attempt. Only that one is measured, and all are checked.
    pub is_first: bool,
    /// The node to which the client sent this attempt first.
    pub first_node: u8,
    /// Time from the arrival to the last byte of this response, or to the timeout.
    pub latency_us: u32,
    /// How long after its scheduled time the generator sent the request.
    pub lag_us: u32,
    /// CRC-32 of the response body.
    pub body_checksum: u32,
    /// The response.
    pub outcome: Outcome,
}

impl QueryRecord {
    /// Returns when the response was complete.
    pub fn get_response_time_us(&self) -> u64 {
        self.arrival.time_us + u64::from(self.latency_us)
    }
}

/// A parsed response to a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// Opened sums.
    Verdict {
        /// The top-level verdict.
        verdict: Verdict,
        /// The stated counts.
        counts: MemberCounts,
        /// Number of per-identifier results.
        identifier_count: u8,
        /// The per-identifier results; empty, and so not allocated, if all are [`Sums::CLEAR`].
        sums: Box<[Sums]>,
    },
    /// `not_enough_members`.
    Refusal {
        /// The `final` field.
        is_final: bool,
        /// The `cause` field.
        cause: RefusalCause,
    },
    /// An HTTP status other than 200.
    HttpError(u16),
    /// Status 200 with a body that is not an answer to this query.
    Malformed,
    /// Every connection failed, or the client timed out.
    NoResponse,
}

impl Outcome {
    /// Returns whether every retry must get the same answer.
    pub fn is_final(&self) -> bool {
        matches!(
            self,
            Self::Verdict { .. } | Self::Refusal { is_final: true, .. }
        )
    }
}

/// What a verdict states about the members in its sums.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberCounts {
    /// Live members in the sums.
    pub responders: u16,
    /// The threshold k.
    pub min_responders: u16,
    /// Live and covered members in the sums.
    pub members_counted: u16,
    /// Members in the manifest.
    pub member_count: u16,
    /// The `complete` field.
    pub is_complete: bool,
}

impl MemberCounts {
    /// Derives `is_complete` from the counts.
    pub fn new(
        responders: u16,
        min_responders: u16,
        members_counted: u16,
        member_count: u16,
    ) -> Self {
        Self {
            responders,
            min_responders,
            members_counted,
            member_count,
            is_complete: members_counted == member_count,
        }
    }
}

/// The result for one identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sums {
    /// The stated classification.
    pub verdict: Verdict,
    /// Sum of the levels.
    pub score_sum: u32,
    /// Number of levels above 0.
    pub flagged_by: u32,
}

impl Sums {
    /// The result for an identifier that no responder flagged.
    pub const CLEAR: Self = Self {
        verdict: Verdict::Clear,
        score_sum: 0,
        flagged_by: 0,
    };
}

/// The fate of one report. Times are in microseconds since the start of warm-up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportRecord {
    /// Index into [`Traffic::reports`].
    pub index: u32,
    /// The first response with status 200 or 201.
    pub acknowledged_us: Option<u64>,
    /// Number of responses with status 201.
    pub created_count: u8,
    /// A 4xx status that one of its requests got.
    pub rejection_status: Option<u16>,
    /// When the first request to retract it was sent.
    pub retraction_sent_us: Option<u64>,
    /// The first successful response to the retraction.
    pub retraction_acknowledged_us: Option<u64>,
    /// What its member returned after the run. `None` if it was never acknowledged.
    pub read_back: Option<ReadBack>,
}

/// The result of reading a report after the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadBack {
    /// It has the content that was sent, and counts.
    Live,
    /// It is retracted.
    Retracted,
    /// It has other content, or has expired.
    Altered,
    /// Status 404.
    Missing,
    /// No node of the member answered.
    Unreachable,
}

/// The output of one or more load generators.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadRecord {
    /// Every response to a query or probe, in no particular order.
    pub queries: Vec<QueryRecord>,
    /// Every report, in no particular order.
    pub reports: Vec<ReportRecord>,
    /// CPU time of the generator's threads in the measured interval.
    pub cpu_us: u64,
    /// Bound on the difference between the clocks of two generators.
    pub clock_error_us: u64,
}

impl LoadRecord {
    /// Returns the first responses to the queries that were scheduled in `interval`, without probes.
    pub(crate) fn iter_measured_queries(
        &self,
        interval: Interval,
    ) -> impl Iterator<Item = &QueryRecord> {
        self.queries.iter().filter(move |record| {
            record.is_first
                && record.arrival.stream != PROBE_STREAM
                && interval.contains(record.arrival.time_us)
        })
    }

    /// Adds the output of another generator of the same run.
    pub fn merge(&mut self, mut other: Self) {
        self.queries.append(&mut other.queries);
        self.reports.append(&mut other.reports);
        self.cpu_us += other.cpu_us;
        self.clock_error_us = self.clock_error_us.max(other.clock_error_us);
    }
}
