//! Finds the last step of each lost query, and why a verdict was incomplete.

use nilhaven_protocol::hop_trace::{Absence, CoverState};
use nilhaven_protocol::member::{Stage, TracedOutcome};
use nilhaven_protocol::message::Rejection;
use serde::Serialize;

use super::index::{Attempt, Stamp};
use super::path::Tracer;
use crate::{LossCause, QueryRecord};

/// A step that ends this long after a query's cut-off has used up a good part of its opening's margin.
const LATE_STEP_US: i64 = 5_000;

/// One query without a verdict in time.
#[derive(Clone, Debug, Serialize)]
pub struct LostQuery {
    /// When it was scheduled, since the start of warm-up.
    pub time_us: u64,
    /// What its client saw.
    pub cause: LossCause,
    /// What its gateway or its coordinator last did for it, or waited for.
    pub last_step: &'static str,
    /// The member node that served it.
    pub gateway: String,
    /// The aggregator node that proposed its value, or else the last to which it was submitted.
    pub coordinator: Option<String>,
    /// The times that [`STEP_NAMES`] names, as far as the query came.
    pub step_times_ms: [Option<f64>; STEP_NAMES.len()],
}

/// The first counts from the query's arrival, and the others from its cut-off.
pub(super) const STEP_NAMES: [&str; 6] = [
    "tokens",
    "submitted",
    "batched",
    "k members",
    "closed",
    "proposed",
];

impl Tracer<'_> {
    /// Combines what the gateway and the coordinator of `query` have recorded.
    pub fn explain_loss(
        &self,
        query: u64,
        record: &QueryRecord,
        cause: LossCause,
    ) -> Option<LostQuery> {
        let (index, view) = (self.index, self.find_gateways(query, record)?);
        let mut loss = LostQuery {
            time_us: record.arrival.time_us,
            cause,
            last_step: "",
            gateway: index.nodes[view.server.map_or(view.entry_node, |server| server.0)]
                .name
                .clone(),
            coordinator: None,
            step_times_ms: Default::default(),
        };
        let Some((_, served)) = view.server else {
            loss.last_step = match view.entry.map(|entry| entry.outcome) {
                Some(TracedOutcome::Verdict { .. }) => "verdict left its gateway, but arrived late",
                Some(TracedOutcome::Refused(Rejection::Overloaded)) => {
                    "refused by a sibling's admission"
                }
                Some(_) => "forwarded, and no outcome came back in time",
                None if index.events[view.entry_node].shed.contains(&query) => {
                    "refused by admission"
                }
                None if index.nodes[view.entry_node].recording.is_none() => {
                    "its first node has no trace"
                }
                None if matches!(cause, LossCause::LateVerdict | LossCause::GeneratorLag) => {
                    "verdict left its gateway, but arrived late"
                }
                None => "no step of its first node took it",
            };
            return Some(loss);
        };
        let attempt = self.find_attempt(served);
        let coordinator = attempt
            .map(|attempt| attempt.node)
            .or_else(|| index.find_node(served.coordinator?));
        loss.coordinator = coordinator.map(|node| index.nodes[node].name.clone());
        loss.step_times_ms[0] = served.evaluation_time.map(|time_us| time_us as f64 / 1e3);
        let delays_us = attempt
            .and_then(|attempt| self.list_step_delays_us(query, attempt))
            .unwrap_or_default();
        for (time_ms, delay_us) in loss.step_times_ms[1..].iter_mut().zip(delays_us) {
            *time_ms = delay_us.map(|delay_us| delay_us as f64 / 1e3);
        }
        loss.last_step = match (served.outcome, served.timed_out_in, attempt) {
            (TracedOutcome::Verdict { .. }, ..) => "verdict left its gateway, but arrived late",
            (_, Some(Stage::Blocked | Stage::Forwarded), _) => "gateway reached no committee",
            (_, Some(Stage::Evaluation), Some(_)) => {
                "waited for OPRF servers, though another request had submitted it"
            }
            (_, Some(Stage::Evaluation), None) => "waited for OPRF servers",
            (.., Some(attempt)) => {
                self.find_coordinator_step(attempt, delays_us, served.timed_out_in)
            }
            _ => match coordinator {
                Some(node) if index.nodes[node].recording.is_none() => {
                    "its coordinator has no trace"
                }
                Some(_) => "submission did not reach its coordinator",
                None if served.evaluation_time.is_some() => "refused by its gateway, with tokens",
                None => "refused by its gateway, without tokens",
            },
        };
        Some(loss)
    }

    /// Returns how long after its cut-off the query of `attempt` reached each of the coordinator's steps.
    fn list_step_delays_us(&self, query: u64, attempt: &Attempt) -> Option<[Option<i64>; 5]> {
        // A successor has the cut-off of the coordinator that got the submission.
        let mut attempts = [attempt].into_iter().chain(self.index.iter_attempts(query));
        let [submitted, cut_off] = attempts.find_map(|attempt| attempt.submission)?;
        let (closed, closing) = self.index.get_closing(attempt).unzip();
        let create_stamp = |time| self.index.create_stamp(attempt.node, time);
        let steps = [
            Some(submitted),
            closing.map(|closing| create_stamp(closing.created_at)),
            closing
                .and_then(|closing| closing.quorum_at)
                .map(create_stamp),
            closed,
            attempt.proposed,
        ];
        let measure_delay_us = |step: Option<Stamp>| {
            Some((self.clocks.measure_ms(cut_off, step?)? * 1e3).round() as i64)
        };
        Some(steps.map(measure_delay_us))
    }

    /// Names the first step of `attempt` that was late or did not happen.
    fn find_coordinator_step(
        &self,
        attempt: &Attempt,
        delays_us: [Option<i64>; 5],
        stage: Option<Stage>,
    ) -> &'static str {
        let [submitted, batched, quorum, closed, proposed] =
            delays_us.map(|delay_us| delay_us > Some(LATE_STEP_US));
        let closing = self.index.get_closing(attempt).map(|(_, closing)| closing);
        let [submitted_us, batched_us, ..] = delays_us;
        let is_takeover = attempt.submission.is_none()
            || batched_us.is_some_and(|time_us| Some(time_us) < submitted_us);
        match (closing, attempt.proposed) {
            (_, Some(_)) if is_takeover => "taken over by a successor, and proposed too late",
            (_, None) if is_takeover => "taken over by a successor, and never proposed",
            _ if submitted => "submission arrived after its cut-off",
            (None, None) if attempt.rejection.is_some() => "rejected by its coordinator",
            (None, None) => "never left its batch",
            _ if batched => "batch was built after the cut-off",
            (Some(closing), _) if quorum || closing.quorum_at.is_none() => {
                "batch waited for k members"
            }
            (Some(closing), None) if !closing.has_sums => {
                "batch had k members, but too few in whole cohorts"
            }
            _ if closed => "batch had k members, but closed late",
            (_, None) => "waited for promises, and was never proposed",
            _ if proposed => "waited for promises",
            _ if stage == Some(Stage::Opening) => {
                "proposed in time; fewer than t shares arrived in time"
            }
            _ => "proposed in time; no share arrived in time",
        }
    }
}

/// Says why a batch lacked a member.
pub(super) fn describe_absence(absence: Absence) -> String {
    let member = match absence.asked_node_count {
        0 => "member is unreachable",
        1 => "member is late at 1 node",
        _ => "member is late at several nodes",
    };
    let cover = match absence.cover {
        CoverState::NotStarted => "no cover was started",
        CoverState::AwaitsHolders => "its holders have not answered",
        CoverState::Unusable => "its cover was not decoded, or not usable",
    };
    format!("{member}; {cover}")
}
