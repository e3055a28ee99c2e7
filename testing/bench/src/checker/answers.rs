//! Checks the responses to one query.

use std::collections::BTreeMap;
use std::fmt::Write;

use nilhaven_api::{Cover, Verdict};

use super::cohorts::{Cohorts, CountedSet};
use super::levels::{LevelModel, is_sum_possible};
use super::registers::Registers;
use super::{Findings, Rules, ViolationKind};
use crate::record::{
    DEADLINE_US, MemberCounts, Outcome, QueryRecord, Sums, get_probed_report, list_identifiers,
};
use crate::workload::{IdentifierKey, Interval, Namespace, Traffic};
use crate::{QueryIds, Value};

/// What one probe showed about its report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ProbeResult {
    pub(super) report_index: usize,
    pub(super) sent_us: u64,
    /// Upper bound on when the members scored it.
    pub(super) scored_us: u64,
    /// The report's member was counted, and the identifier was not flagged.
    pub(super) is_miss: bool,
}

/// Why an answer does not match a value.
struct Mismatch(ViolationKind, String);

pub(super) struct AnswerChecker<'a> {
    pub(super) traffic: &'a Traffic,
    pub(super) rules: &'a Rules,
    pub(super) query_ids: QueryIds,
    pub(super) clock_error_us: u64,
    pub(super) cohorts: Cohorts<'a>,
    pub(super) registers: Registers<'a>,
    pub(super) levels: LevelModel,
}

impl AnswerChecker<'_> {
    /// `responses` are all those to one query ID, earliest first.
    pub(super) fn check_query(&self, responses: &[QueryRecord], findings: &mut Findings) {
        let mut add_violation = |kind, cause: &str| {
            findings.add_violation(kind, || self.describe_query(cause, responses))
        };
        let key = responses[0].arrival.into();
        if let Some(cause) = self.registers.find_conflict(key) {
            add_violation(ViolationKind::TwoValuesChosen, cause);
        }
        let candidates = self.registers.find_candidates(key);
        if responses
            .iter()
            .any(|response| response.outcome == Outcome::Malformed)
        {
            add_violation(
                ViolationKind::MalformedAnswer,
                "a body is not an answer to this query",
            );
        }
        if responses
            .iter()
            .any(|response| response.outcome == Outcome::HttpError(409))
        {
            add_violation(
                ViolationKind::AnswersDiffer,
                "an identical request got query_id_conflict",
            );
        }
        let mut final_answers = responses
            .iter()
            .filter(|response| response.outcome.is_final());
        let Some(answer) = final_answers.next() else {
            return;
        };
        if final_answers.any(|other| {
            (other.body_checksum, &other.outcome) != (answer.body_checksum, &answer.outcome)
        }) {
            add_violation(
                ViolationKind::AnswersDiffer,
                "two final answers have different bodies",
            );
        }

        let mut identifiers = Vec::new();
        list_identifiers(self.traffic, answer.arrival, &mut identifiers);
        let mut result = Err(Mismatch(ViolationKind::UndecidedAnswer, String::new()));
        for candidate in &candidates {
            result = self
                .match_value(answer, &identifiers, candidate.value)
                .map(|()| candidate);
            if result.is_ok() {
                break;
            }
        }
        match result {
            Err(Mismatch(kind, cause)) if cause.is_empty() => {
                add_violation(kind, "no aggregator lists the query")
            }
            Err(Mismatch(kind, cause)) => add_violation(kind, &cause),
            Ok(candidate) => findings.unconfirmed_answers += u64::from(!candidate.is_chosen),
        }
        findings.checked_answers += 1;
        self.measure_answer(
            answer,
            &identifiers,
            candidates.first().map(|candidate| candidate.value),
            findings,
        );
    }

    /// Returns the set of `querier`'s query under `value`, or `None` if `value` is a refusal.
    fn derive_set(&self, value: &Value, querier: u16) -> Result<Option<CountedSet>, Mismatch> {
        let Value::Batch {
            answered, covered, ..
        } = value
        else {
            return Ok(None);
        };
        let reject = |cause| Mismatch(ViolationKind::InvalidDecision, cause);
        let has_valid_key_holder = |cover: &Cover| {
            let holders = self.rules.key_holders.get(usize::from(cover.owner));
            holders.is_some_and(|holders| holders.contains(&cover.key_holder))
        };
        if let Some(cover) = covered.iter().find(|cover| !has_valid_key_holder(cover)) {
            return Err(reject(format!(
                "{cover:?} names no key holder of the owner"
            )));
        }
        let set = self.cohorts.derive_set(answered, covered, querier);
        set.map(Some)
            .map_err(|member| reject(format!("member {member} is unknown or listed twice")))
    }

    fn match_value(
        &self,
        answer: &QueryRecord,
        identifiers: &[IdentifierKey],
        value: &Value,
    ) -> Result<(), Mismatch> {
        let reject = |kind, cause: String| Err(Mismatch(kind, cause));
        let k = self.rules.min_responders;
        let set = self.derive_set(value, answer.arrival.member)?;
        let responders = set.as_ref().map_or(0, CountedSet::count_responders);
        let Outcome::Verdict {
            verdict,
            counts,
            identifier_count,
            sums,
        } = &answer.outcome
        else {
            if responders >= k {
                return reject(
                    ViolationKind::UndecidedAnswer,
                    format!("a final refusal, but the set has {responders} live members"),
                );
            }
            return Ok(());
        };
        let (Some(set), Value::Batch { answered, .. }) = (set, value) else {
            return reject(
                ViolationKind::UndecidedAnswer,
                "a verdict, but the decision is a refusal".to_owned(),
            );
        };
        if responders.min(counts.responders) < k {
            return reject(
                ViolationKind::TooFewResponders,
                format!("the set has {responders} live members, and k is {k}"),
            );
        }
        let member_count = self.rules.scorers.len() as u16;
        let expected = MemberCounts::new(responders, k, set.count_members(), member_count);
        if *counts != expected {
            return reject(
                ViolationKind::WrongResponderCount,
                format!("expected {expected:?}"),
            );
        }
        if usize::from(*identifier_count) != identifiers.len() {
            return reject(
                ViolationKind::MalformedAnswer,
                format!("the query has {} identifiers", identifiers.len()),
            );
        }
        if *verdict
            != sums
                .iter()
                .map(|sums| sums.verdict)
                .max()
                .unwrap_or(Verdict::Clear)
        {
            return reject(
                ViolationKind::WrongVerdict,
                "the top-level verdict is not the worst one".to_owned(),
            );
        }
        let window = Interval {
            start_us: answer.arrival.time_us.saturating_sub(self.clock_error_us),
            end_us: answer.get_response_time_us() + self.clock_error_us,
        };
        let fresh_lane: &[u16] = if self.rules.has_fresh_lane {
            answered
        } else {
            &[]
        };
        for (index, &key) in identifiers.iter().enumerate() {
            let sums = sums.get(index).unwrap_or(&Sums::CLEAR);
            self.match_sums(key, sums, &set, fresh_lane, window)?;
        }
        Ok(())
    }

    /// The members in `fresh_lane` may add the level of a new report even if they are not in `set`.
    fn match_sums(
        &self,
        key: IdentifierKey,
        sums: &Sums,
        set: &CountedSet,
        fresh_lane: &[u16],
        window: Interval,
    ) -> Result<(), Mismatch> {
        let (kind, bounds) = match key.get_namespace() {
            Namespace::Population => (ViolationKind::WrongVerdict, BTreeMap::new()),
            Namespace::History => {
                let (history, mut holdings) = (&self.traffic.history, Vec::new());
                history.list_holdings(key.get_index(), &mut holdings);
                let bounds = holdings.into_iter().filter_map(|holding| {
                    let bounds =
                        (self.levels).bound_holding(history, key.get_index(), holding, window)?;
                    Some((holding.member, bounds))
                });
                (ViolationKind::WrongVerdict, bounds.collect())
            }
            Namespace::Reported | Namespace::Hot => {
                let bounds = self.levels.bound_reports(key, window);
                (ViolationKind::ReportMiscounted, bounds.collect())
            }
        };
        let is_new = kind == ViolationKind::ReportMiscounted;
        let mut ranges = self.levels.score_identifier(key, bounds);
        ranges.retain_mut(|(member, range)| {
            range.is_optional |= !set.contains(*member);
            set.contains(*member) || is_new && fresh_lane.contains(member)
        });
        let format_key = || format!("{:?} identifier {}", key.get_namespace(), key.get_index());
        if !is_sum_possible(&ranges, sums.score_sum, sums.flagged_by) {
            let cause = format!(
                "{} got {sums:?}; the possible (member, level) terms are {ranges:?}",
                format_key()
            );
            return Err(Mismatch(kind, cause));
        }
        if sums.verdict != self.rules.policy.classify(sums.score_sum, sums.flagged_by) {
            return Err(Mismatch(
                ViolationKind::WrongVerdict,
                format!("{} got {sums:?}, against the policy", format_key()),
            ));
        }
        Ok(())
    }

    /// Adds a verdict to the recall and visibility figures.
    fn measure_answer(
        &self,
        answer: &QueryRecord,
        identifiers: &[IdentifierKey],
        value: Option<&Value>,
        findings: &mut Findings,
    ) {
        let Outcome::Verdict { sums, .. } = &answer.outcome else {
            return;
        };
        let sent_us = answer.arrival.time_us;
        if let Some(report_index) = get_probed_report(answer.arrival) {
            let member = self.traffic.reports[report_index].member;
            let set = value.and_then(|value| self.derive_set(value, answer.arrival.member).ok()?);
            let is_counted = set.is_some_and(|set| set.contains(member));
            let scored_us = sent_us + u64::from(answer.latency_us.min(DEADLINE_US));
            findings.probes.push(ProbeResult {
                report_index,
                sent_us,
                scored_us,
                is_miss: is_counted && sums.is_empty(),
            });
        } else if answer.is_first
            && self
                .traffic
                .workload
                .get_measured_interval()
                .contains(sent_us)
        {
            let mut counts = super::RecallCounts::default();
            for (index, &key) in identifiers.iter().enumerate() {
                let is_flagged = match key.get_namespace() {
                    Namespace::History => true,
                    Namespace::Reported => self.levels.is_reported(key, sent_us),
                    Namespace::Population | Namespace::Hot => false,
                };
                counts.flagged += u64::from(is_flagged);
                counts.recalled += u64::from(
                    is_flagged && sums.get(index).is_some_and(|sums| sums.flagged_by > 0),
                );
            }
            findings.recall = findings.recall + counts;
            if let Some(index) = self.traffic.workload.find_variant_period(sent_us) {
                findings.add_period_recall(index, counts);
            }
        }
    }

    fn describe_query(&self, cause: &str, responses: &[QueryRecord]) -> String {
        let arrival = responses[0].arrival;
        let (query_id, time_s) = (
            self.query_ids.encode_id(arrival),
            arrival.time_us as f64 / 1e6,
        );
        let mut text = format!(
            "{cause}\n  query {query_id} of member {}, sent {time_s:.3} s after the start of warm-up",
            arrival.member
        );
        // Writing to a String cannot fail.
        if let Some(index) = get_probed_report(arrival) {
            let _ = write!(
                text,
                "\n  probe of report {index}: {:?}",
                self.traffic.reports[index]
            );
        }
        for response in responses {
            let _ = write!(
                text,
                "\n  response after {:.1} ms: {:?}",
                f64::from(response.latency_us) / 1e3,
                response.outcome
            );
        }
        for proposal in self.registers.iter_proposals(arrival.into()) {
            let (committee, ballot, acceptors) =
                (proposal.committee, proposal.ballot, proposal.acceptors);
            let kind = if proposal.is_copy { "copies" } else { "votes" };
            let _ = write!(
                text,
                "\n  committee {committee}, ballot {ballot:?}, {kind} {acceptors:#b}: {:?}",
                proposal.value
            );
        }
        text
    }
}
