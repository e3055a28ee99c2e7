//! Measures a member node's links, answers and queries for its fault detector.
//!
//! The node knows of other members only how many its verdicts omit.

use std::sync::Arc;

use nilhaven_api::{Fault, FaultCause};
use nilhaven_protocol::member::{AggregatorAddress, QueryTrace, Stage, TracedOutcome};
use nilhaven_protocol::message::Allowance;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_protocol::timing::{MAX_MARGIN, STALL_TIMEOUT};
use parking_lot::Mutex;

use super::explanation::describe_timeout;
use super::node::Node;
use crate::clock::read_monotonic;
use crate::faults::{
    FaultDetector, MAX_ROUND_TRIP, SAMPLE_INTERVAL, describe_own_slow_links,
    describe_slow_aggregators, format_time,
};

/// The most that hops 6 and 7 may take beyond their links' delays.
pub const MAX_VOTE_TIME: Micros = 40 * MILLISECOND;

/// The events of one kind in one second.
struct Events<T> {
    count: u32,
    bad_count: u32,
    last_bad: Option<T>,
}

impl<T> Default for Events<T> {
    fn default() -> Self {
        Self {
            count: 0,
            bad_count: 0,
            last_bad: None,
        }
    }
}

impl<T: Copy> Events<T> {
    fn add_event(&mut self, bad_value: Option<T>) {
        self.count += 1;
        self.bad_count += u32::from(bad_value.is_some());
        self.last_bad = bad_value.or(self.last_bad);
    }

    /// Returns `None` without events, and else a description if at least half of them were bad.
    fn create_sample(&self, describe: impl FnOnce(T) -> String) -> Option<Option<String>> {
        let value = self.last_bad.filter(|_| 2 * self.bad_count >= self.count);
        (self.count > 0).then(|| value.map(describe))
    }
}

#[derive(Default)]
struct Measurements {
    answer_times: Events<Micros>,
    /// `None` stands for a query that timed out with a minority's shares.
    vote_times: Events<Option<Micros>>,
    timeouts: Events<Stage>,
    omitted_counts: Events<u16>,
    /// The allowance for whose budget the migration of reports has waited.
    stalled_allowance: Option<Allowance>,
}

/// A member node's measurements of the current second, and the faults that follow from earlier ones.
#[derive(Default)]
pub struct MemberFaults {
    measurements: Mutex<Measurements>,
    detector: Mutex<FaultDetector>,
}

impl MemberFaults {
    /// Records the `time` from the arrival of a batch to its reply.
    pub fn record_answer(&self, time: Micros) {
        self.measurements
            .lock()
            .answer_times
            .add_event((time > MAX_MARGIN).then_some(time));
    }

    /// Records that the migration of reports waits for the budget of `allowance`.
    pub fn record_migration_stall(&self, allowance: Allowance) {
        self.measurements.lock().stalled_allowance = Some(allowance);
    }

    pub fn record_trace(&self, trace: &QueryTrace) {
        // A client's short deadline is no fault.
        if trace.timed_out_in.is_some() && trace.total_time < STALL_TIMEOUT {
            return;
        }
        let mut measurements = self.measurements.lock();
        measurements.timeouts.add_event(trace.timed_out_in);
        if let Some(time) = trace.get_vote_time() {
            measurements
                .vote_times
                .add_event((time > MAX_VOTE_TIME).then_some(Some(time)));
        } else if trace.timed_out_in == Some(Stage::Opening) {
            measurements.vote_times.add_event(Some(None));
        }
        if let TracedOutcome::Verdict { omitted_count } = trace.outcome {
            measurements
                .omitted_counts
                .add_event((omitted_count > 0).then_some(omitted_count));
        }
    }

    pub fn list_faults(&self) -> Vec<Fault> {
        self.detector.lock().list_faults(read_monotonic())
    }
}

impl Node {
    /// Samples every condition for ever.
    pub async fn detect_faults(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let measurements = std::mem::take(&mut *self.faults.measurements.lock());
            let (own_links, aggregators) = self.describe_slow_links();
            // Each condition can produce those after it, which then count as good.
            let samples = [
                (FaultCause::OwnLinksSlow, Some(own_links)),
                (FaultCause::AggregatorsSlow, Some(aggregators)),
                (
                    FaultCause::OwnAnswersLate,
                    measurements
                        .answer_times
                        .create_sample(describe_late_answer),
                ),
                (
                    FaultCause::VotesSlow,
                    measurements.vote_times.create_sample(describe_slow_votes),
                ),
                (
                    FaultCause::QueriesTimingOut,
                    (measurements.timeouts).create_sample(|stage| {
                        format!("most queries time out: {}", describe_timeout(stage))
                    }),
                ),
                (
                    FaultCause::VerdictsIncomplete,
                    measurements.omitted_counts.create_sample(describe_omission),
                ),
            ];
            let (mut is_explained, now) = (false, read_monotonic());
            for (cause, sample) in samples {
                if sample.is_some() || is_explained {
                    let detail = sample.flatten().filter(|_| !is_explained);
                    is_explained |= detail.is_some();
                    self.faults
                        .detector
                        .lock()
                        .add_sample(cause, None, detail, now);
                }
            }
            let detail = measurements.stalled_allowance.map(describe_migration_stall);
            (self.faults.detector.lock()).add_sample(
                FaultCause::MigrationStalled,
                None,
                detail,
                now,
            );
            let link_faults = [
                self.store.take_link_faults(),
                self.driver.network.get_endpoint().take_link_faults(),
            ];
            (self.faults.detector.lock()).add_link_samples(&link_faults, now);
            let faults = self.faults.list_faults();
            self.queries
                .log
                .set_faults(faults.iter().map(|fault| fault.cause));
        }
    }

    /// Describes why a committee has no near majority: this node's own links, or else the aggregators'.
    fn describe_slow_links(&self) -> (Option<String>, Option<String>) {
        let (versions, now) = (self.manifests.get_versions(), read_monotonic());
        let manifest = &versions.get_newest().manifest;
        let threshold = manifest.aggregators.len() / 2 + 1;
        for committee in 0..manifest.committee_count() {
            let (mut links, mut near_peer_count) = (Vec::new(), 0);
            for aggregator in 0..manifest.aggregator_count() {
                let address = AggregatorAddress {
                    committee,
                    aggregator,
                };
                let health = self
                    .driver
                    .lock_node()
                    .get_link_health(address, now)
                    .unwrap_or_default();
                if let Some(round_trip) = health.round_trip {
                    links.push((
                        super::explanation::get_aggregator_name(manifest, address),
                        round_trip,
                    ));
                    near_peer_count += usize::from(
                        health
                            .peer_round_trip
                            .is_none_or(|time| time <= MAX_ROUND_TRIP),
                    );
                }
            }
            if let Some(detail) = describe_slow_aggregators(&links, threshold) {
                let shortest = links.iter().map(|link| link.1).min().unwrap_or_default();
                return match shortest > MAX_ROUND_TRIP && near_peer_count >= threshold {
                    true => (Some(describe_own_slow_links(shortest)), None),
                    false => (None, Some(detail)),
                };
            }
        }
        (None, None)
    }
}

fn describe_late_answer(time: Micros) -> String {
    format!(
        "this node answers late: a batch takes it {}, over the limit of {}, so verdicts use its holders or omit it; check its CPU and memory",
        format_time(time),
        format_time(MAX_MARGIN)
    )
}

pub fn describe_slow_votes(time: Option<Micros>) -> String {
    let amount = time.map_or("too long for the deadline".to_owned(), |time| {
        format!("{} beyond the links' delays", format_time(time))
    });
    format!(
        "the aggregators' votes take {amount}: their disk syncs are slow, or they lack CPU; tell their operators"
    )
}

fn describe_migration_stall(allowance: Allowance) -> String {
    let (cause, option) = match allowance {
        Allowance::Import => ("the import budget is spent", "--import-identifiers"),
        Allowance::Live | Allowance::Background => (
            "half of the daily OPRF budget is spent",
            "--identifiers-per-day",
        ),
    };
    format!(
        "the migration of saved reports has stalled, so verdicts can miss some forms of their identifiers: {cause}; raise it with `nilhaven org declare {option}` and a new manifest version"
    )
}

fn describe_omission(omitted_count: u16) -> String {
    format!(
        "verdicts are incomplete: they omit {omitted_count} of the manifest's members, because a member has not started, or is down or late without holders; an aggregator's operator can see which"
    )
}
