//! One row of the replicated scoring queue: when an identifier is scored next, and whose answers count.
//!
//! This module has no I/O. Every replica applies the same transitions, with the time of the log entry.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::job::Job;

/// Attempt 0 follows a change of the reports, and attempt `n` is due 2<sup>n - 1</sup> s after that.
/// A service that polls for its cases does not know a report at the first attempts.
const LAST_ATTEMPT: u8 = 17;
/// The rows are indexed by lane and due time. Attempt 0 has one lane for each [`Priority`].
pub(crate) const LIVE_LANE: u8 = 0;
/// Each later attempt has the lane of its number.
pub(crate) const REPEAT_LANES: RangeInclusive<u8> = 1..=LAST_ATTEMPT;
const FAILING_LANE: u8 = LAST_ATTEMPT + 1;
/// The first has the failing rows with [`Priority::Live`].
pub(crate) const FAILING_LANES: RangeInclusive<u8> = FAILING_LANE..=FAILING_LANE + 1;
pub(crate) const BACKLOG_LANES: RangeInclusive<u8> = FAILING_LANE + 2..=FAILING_LANE + 3;
pub(crate) const LANE_COUNT: usize = *BACKLOG_LANES.end() as usize + 1;
/// The first and the longest delay after an identifier has failed.
const RETRY_DELAYS_MS: (i64, i64) = (1_000, 60_000);
/// The same after a timeout or a lost connection, which may have cost the service a thread or a restart.
const COSTLY_RETRY_DELAYS_MS: (i64, i64) = (30_000, 600_000);
/// A live change keeps its priority through this many failures, which take at least ten minutes.
const MAX_LIVE_FAILURES: u8 = 15;
/// The time that every instance gets to learn a case that one of them knows.
const HOLD_DURATION_MS: i64 = 600_000;

/// The first field is the whole row of data directory versions 2 and 3.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct QueueRow {
    /// Log index of the last change of the identifier's reports. It voids answers to earlier reads.
    pub change_index: u64,
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    schedule: Schedule,
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    priority: Priority,
    /// The further nodes whose instances have given the level of the hold, and so know its case.
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    confirming_nodes: Vec<u8>,
}

/// The order in which changed identifiers get their first call, by the cause of the change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Priority {
    /// A write in a small log entry.
    #[default]
    Live,
    /// A write in a large log entry.
    Batch,
    /// An import, an expiry, a changed maximum age or a retokenization.
    Background,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Schedule {
    /// 0 if the time of the change is unknown.
    due_ms: u64,
    attempt: u8,
    /// Consecutive calls that have failed for this identifier alone.
    failure_count: u8,
    has_answer: bool,
    hold: Option<Hold>,
}

/// Protects a new level from the instances that have not polled its case yet.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Hold {
    /// The node whose instance last gave the current level.
    node: u8,
    /// Bit `n` is set if the current level has replaced level `n`.
    replaced_mask: u8,
    /// Whether a report was added, after which such an instance may give any lower level.
    has_added_report: bool,
    /// Whether a report was removed since the last answer, so that any new level may be right.
    is_suspended: bool,
    log_index: u64,
    ends_at_ms: i64,
}

/// A level from one node's instance of the service.
#[derive(Clone, Copy)]
pub(crate) struct Proposal {
    pub node: u8,
    pub level: u8,
    /// The service's last level, if the index has it.
    pub previous_level: Option<u8>,
    pub log_index: u64,
    /// Log index of the last rescoring that was requested before the call, or 0.
    pub rescoring_index: u64,
    /// True in a log entry of release 0.6.0.
    pub has_legacy_rules: bool,
}

/// Returns the time between `attempt` and the one before it.
fn compute_delay_ms(attempt: u8) -> i64 {
    1_000 << attempt.saturating_sub(2)
}

/// Returns whether a row of `lane` is due. So is one that a clock far ahead has scheduled.
pub(crate) fn is_due(lane: u8, due_ms: u64, now_ms: i64) -> bool {
    let remaining_ms = i128::from(due_ms) - i128::from(now_ms);
    let max_remaining_ms = compute_delay_ms(lane % FAILING_LANE) + 2 * HOLD_DURATION_MS;
    lane == LIVE_LANE
        || BACKLOG_LANES.contains(&lane)
        || !(1..=max_remaining_ms.into()).contains(&remaining_ms)
}

impl QueueRow {
    /// Returns the row of an identifier that is not in the queue, and so has no attempt left.
    pub(crate) fn create_finished() -> Self {
        let mut row = Self::default();
        row.schedule.attempt = LAST_ATTEMPT + 1;
        row
    }

    pub(crate) fn is_finished(&self) -> bool {
        self.schedule.attempt > LAST_ATTEMPT && !self.is_failing() && self.schedule.hold.is_none()
    }

    pub(crate) fn is_unscored(&self) -> bool {
        self.schedule.attempt == 0
    }

    pub(crate) fn is_failing(&self) -> bool {
        self.schedule.failure_count > 0
    }

    pub(crate) fn to_job(&self, hash: u64) -> Job {
        Job {
            hash,
            // Its instance may change the level in any way.
            preferred_node: self.schedule.hold.as_ref().map(|hold| hold.node),
            failure_count: self.schedule.failure_count,
            is_live: self.get_lane() == LIVE_LANE,
        }
    }

    pub(crate) fn get_lane(&self) -> u8 {
        match (self.schedule.attempt, self.priority) {
            (_, Priority::Live) if self.is_failing() => *FAILING_LANES.start(),
            _ if self.is_failing() => *FAILING_LANES.end(),
            (0, Priority::Live) => LIVE_LANE,
            (0, Priority::Batch) => *BACKLOG_LANES.start(),
            (0, Priority::Background) => *BACKLOG_LANES.end(),
            (attempt, _) => attempt.min(LAST_ATTEMPT),
        }
    }

    pub(crate) fn get_due_ms(&self) -> u64 {
        self.schedule.due_ms
    }

    /// Handles a report that starts or stops counting.
    pub(crate) fn handle_change(
        &mut self,
        log_index: u64,
        is_added: bool,
        priority: Priority,
        now_ms: i64,
    ) {
        self.change_index = log_index;
        self.priority = match self.is_unscored() && !self.is_failing() {
            true => self.priority.min(priority),
            false => priority,
        };
        let schedule = &mut self.schedule;
        (schedule.attempt, schedule.failure_count) = (0, 0);
        schedule.set_due_time(now_ms);
        if let Some(hold) = &mut schedule.hold {
            hold.has_added_report |= is_added;
            hold.is_suspended |= !is_added;
        }
    }

    /// Returns whether `proposal` becomes the level. [`Self::handle_answer`] must follow.
    pub(crate) fn accept_level(&mut self, proposal: Proposal, now_ms: i64) -> bool {
        let Proposal { node, level, .. } = proposal;
        let schedule = &mut self.schedule;
        schedule.end_hold_if_due(now_ms);
        (schedule.hold).take_if(|hold| hold.log_index < proposal.rescoring_index);
        // The index stores level 1 like no level once another report has been added.
        // A new report's first answer may also come from a case that other instances lack.
        let is_held = schedule.has_answer || (!proposal.has_legacy_rules && schedule.attempt == 0);
        let Some(previous_level) = proposal.previous_level.or(is_held.then_some(1)) else {
            return true;
        };
        let (mut replaced_mask, mut has_added_report) =
            (1 << previous_level, schedule.attempt == 0);
        if let Some(hold) = &mut schedule.hold {
            let may_be_outdated = hold.replaced_mask & 1 << level != 0
                || (hold.has_added_report && level < previous_level);
            let knows_case = hold.node == node || self.confirming_nodes.contains(&node);
            if !knows_case && may_be_outdated && !hold.is_suspended {
                return false;
            }
            if !proposal.has_legacy_rules
                && !self.confirming_nodes.contains(&hold.node)
                && hold.node != node
            {
                self.confirming_nodes.push(hold.node);
            }
            (hold.node, hold.is_suspended) = (node, false);
            replaced_mask |= hold.replaced_mask;
            has_added_report |= hold.has_added_report;
        }
        if level != previous_level {
            self.confirming_nodes.clear();
            schedule.hold = Some(Hold {
                node,
                replaced_mask: replaced_mask & !(1 << level),
                has_added_report,
                is_suspended: false,
                log_index: proposal.log_index,
                ends_at_ms: now_ms.saturating_add(HOLD_DURATION_MS),
            });
        }
        true
    }

    /// Exempts `node`, whose instance has given the current level too, from the hold.
    pub(crate) fn handle_confirmation(&mut self, node: u8) {
        if self.schedule.hold.is_some() && !self.confirming_nodes.contains(&node) {
            self.confirming_nodes.push(node);
        }
    }

    /// Schedules the next attempt. The answer in a sweep uses none up unless it is due.
    pub(crate) fn handle_answer(&mut self, now_ms: i64) {
        let was_due = self.is_failing() || is_due(self.get_lane(), self.get_due_ms(), now_ms);
        let schedule = &mut self.schedule;
        schedule.end_hold_if_due(now_ms);
        if was_due {
            // The attempts that have passed are skipped, so an import's rows do not fill the first lanes.
            let lateness_ms = (now_ms.max(0) as u64).saturating_sub(schedule.due_ms);
            let has_passed = |attempt| {
                schedule.due_ms > 0 && 2 * compute_delay_ms(attempt) as u64 <= lateness_ms
            };
            let mut attempts = schedule.attempt + 1..=LAST_ATTEMPT;
            let attempt = attempts.find(|&attempt| !has_passed(attempt));
            schedule.attempt = attempt.unwrap_or(LAST_ATTEMPT + 1);
            schedule.set_due_time(now_ms.saturating_add(compute_delay_ms(schedule.attempt)));
        }
        (schedule.failure_count, schedule.has_answer) = (0, true);
        if let Some(hold) = &schedule.hold {
            schedule.due_ms = schedule.due_ms.min(hold.ends_at_ms.max(0) as u64);
        }
    }

    /// Handles a call that has failed for this identifier alone, while the service scored another.
    pub(crate) fn handle_failure(&mut self, is_costly: bool, now_ms: i64) {
        let schedule = &mut self.schedule;
        let (first_ms, max_ms) = match is_costly {
            true => COSTLY_RETRY_DELAYS_MS,
            false => RETRY_DELAYS_MS,
        };
        let delay_ms = max_ms.min(first_ms << schedule.failure_count.min(16));
        schedule.failure_count = schedule.failure_count.saturating_add(1);
        schedule.set_due_time(now_ms.saturating_add(delay_ms));
        if schedule.attempt > LAST_ATTEMPT || schedule.failure_count > MAX_LIVE_FAILURES {
            self.priority = Priority::Background;
        }
    }
}

impl Schedule {
    fn set_due_time(&mut self, unix_ms: i64) {
        self.due_ms = unix_ms.max(0) as u64;
    }

    /// A hold also ends if a clock far ahead has started it.
    fn end_hold_if_due(&mut self, now_ms: i64) {
        self.hold.take_if(|hold| {
            !(1..=2 * HOLD_DURATION_MS).contains(&hold.ends_at_ms.saturating_sub(now_ms))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: i64 = 1_800_000_000_000;

    /// A row with the level that the index would store.
    struct Identifier {
        row: QueueRow,
        level: Option<u8>,
        log_index: u64,
        rescoring_index: u64,
        now_ms: i64,
    }

    impl Identifier {
        fn new() -> Self {
            let mut row = QueueRow::create_finished();
            row.handle_change(1, true, Priority::Live, START_MS);
            Self {
                row,
                level: None,
                log_index: 1,
                rescoring_index: 0,
                now_ms: START_MS,
            }
        }

        /// Returns one whose level node 0 has raised from 2 to 4.
        fn create_polled() -> Self {
            let mut identifier = Self::new();
            identifier.propose_level(0, 2);
            identifier.now_ms += HOLD_DURATION_MS;
            identifier.propose_level(0, 4);
            identifier
        }

        /// Returns the resulting level.
        fn propose_level(&mut self, node: u8, level: u8) -> u8 {
            self.log_index += 2;
            let proposal = Proposal {
                node,
                level,
                previous_level: self.level,
                log_index: self.log_index,
                rescoring_index: self.rescoring_index,
                has_legacy_rules: false,
            };
            if self.row.accept_level(proposal, self.now_ms) {
                self.level = Some(level);
            }
            self.row.handle_answer(self.now_ms);
            self.level.unwrap()
        }

        /// Answers each attempt when it is due, and returns their times in seconds.
        fn run_attempts(&mut self, node: u8, level: u8) -> Vec<i64> {
            let mut times_s = Vec::new();
            while !self.row.is_finished() {
                self.now_ms = self.now_ms.max(self.row.get_due_ms() as i64);
                times_s.push((self.now_ms - START_MS) / 1000);
                self.propose_level(node, level);
            }
            times_s
        }
    }

    #[test]
    fn attempts_are_due_at_doubling_delays_and_those_that_have_passed_are_skipped() {
        let mut expected = Vec::from_iter([0].into_iter().chain((0..17).map(|power| 1 << power)));
        assert_eq!(Identifier::new().run_attempts(0, 1), expected);
        // A higher level has a hold, at whose end an attempt is early.
        expected = vec![0, 1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 600];
        expected.extend([1_624, 3_672, 7_768, 15_960, 32_344, 65_112]);
        assert_eq!(Identifier::new().run_attempts(0, 2), expected);
        let mut late = Identifier::new();
        late.now_ms += 200_000;
        assert_eq!(late.run_attempts(0, 1)[..3], [200, 328, 584]);
    }

    #[test]
    fn row_of_an_earlier_format_is_unscored_and_gets_every_attempt() {
        let mut identifier = Identifier::new();
        identifier.row = crate::types::codec::decode(&crate::types::codec::encode(&7_u64)).unwrap();
        assert!(identifier.row.is_unscored() && identifier.row.change_index == 7);
        assert_eq!(identifier.run_attempts(0, 2)[..3], [0, 1, 2]);
    }

    #[test]
    fn row_that_a_clock_far_ahead_has_scheduled_is_due() {
        let tomorrow_ms = START_MS as u64 + 86_400_000;
        assert!((0..LANE_COUNT as u8).all(|lane| is_due(lane, tomorrow_ms, START_MS)));
        assert!(!(1..=*FAILING_LANES.end()).any(|lane| is_due(
            lane,
            START_MS as u64 + 1_000,
            START_MS
        )));
    }

    #[test]
    fn only_the_instance_that_has_given_a_level_restores_the_replaced_one() {
        let mut identifier = Identifier::create_polled();
        assert_eq!(identifier.propose_level(1, 2), 4);
        assert_eq!(identifier.propose_level(0, 2), 2);

        let mut identifier = Identifier::create_polled();
        identifier.propose_level(1, 4);
        assert_eq!(identifier.row.to_job(0).preferred_node, Some(1));
        assert_eq!(identifier.propose_level(1, 2), 2);
    }

    #[test]
    fn first_answer_is_held_against_lower_levels_only() {
        let mut identifier = Identifier::new();
        identifier.propose_level(0, 3);
        assert_eq!(
            [1, 2, 4].map(|level| identifier.propose_level(1, level)),
            [3, 3, 4]
        );
    }

    #[test]
    fn confirmation_exempts_its_instance_until_the_level_changes() {
        let mut identifier = Identifier::create_polled();
        (1..=2).for_each(|node| identifier.row.handle_confirmation(node));
        assert_eq!(identifier.propose_level(3, 2), 4);
        assert_eq!(identifier.propose_level(1, 2), 2);
        assert_eq!(identifier.propose_level(2, 4), 2);
    }

    #[test]
    fn change_has_the_lane_of_its_highest_priority_also_while_it_fails() {
        let mut row = QueueRow::create_finished();
        for (priority, expected) in [
            (
                Priority::Background,
                [*BACKLOG_LANES.end(), *FAILING_LANES.end()],
            ),
            (
                Priority::Batch,
                [*BACKLOG_LANES.start(), *FAILING_LANES.end()],
            ),
            (Priority::Live, [LIVE_LANE, *FAILING_LANES.start()]),
            (Priority::Background, [LIVE_LANE, *FAILING_LANES.start()]),
        ] {
            row.handle_change(1, true, priority, START_MS);
            let mut failing = row.clone();
            failing.handle_failure(false, START_MS);
            assert_eq!([row.get_lane(), failing.get_lane()], expected);
        }
        (0..=MAX_LIVE_FAILURES).for_each(|_| row.handle_failure(false, START_MS));
        assert_eq!(row.get_lane(), *FAILING_LANES.end());
    }

    #[test]
    fn added_report_extends_the_hold_to_every_lower_level_and_a_removed_one_suspends_it() {
        assert_eq!(Identifier::create_polled().propose_level(1, 3), 3);
        for (is_added, expected) in [(true, 4), (false, 2)] {
            let mut identifier = Identifier::create_polled();
            identifier
                .row
                .handle_change(9, is_added, Priority::Live, START_MS);
            identifier.propose_level(1, 3);
            assert_eq!(identifier.propose_level(1, 2), expected);
        }
    }

    #[test]
    fn hold_resumes_once_its_instance_has_scored_the_remaining_reports() {
        let mut identifier = Identifier::create_polled();
        identifier
            .row
            .handle_change(9, false, Priority::Live, START_MS);
        identifier.propose_level(0, 4);
        assert_eq!(identifier.propose_level(1, 2), 4);
    }

    #[test]
    fn rescoring_ends_only_the_holds_that_precede_it() {
        let mut identifier = Identifier::create_polled();
        identifier.rescoring_index = identifier.log_index - 1;
        assert_eq!(identifier.propose_level(1, 2), 4);
        identifier.rescoring_index = identifier.log_index + 1;
        assert_eq!(identifier.propose_level(1, 2), 2);
    }

    #[test]
    fn level_from_a_sweep_is_held_and_another_instance_replaces_it_when_the_hold_ends() {
        let mut identifier = Identifier::new();
        (identifier.row, identifier.level) = (QueueRow::create_finished(), Some(2));
        assert_eq!(identifier.propose_level(0, 4), 4);
        assert_eq!(identifier.propose_level(1, 2), 4);
        assert_eq!(identifier.run_attempts(1, 2), [600, 1200]);
        assert_eq!(identifier.level, Some(2));
    }

    #[test]
    fn failures_double_the_delay_and_a_change_of_the_reports_ends_it() {
        for (is_costly, expected) in [
            (false, [1, 2, 4, 8, 16, 32, 60]),
            (true, [30, 60, 120, 240, 480, 600, 600]),
        ] {
            let mut row = QueueRow::create_finished();
            let delays_s = expected.map(|_| {
                row.handle_failure(is_costly, 0);
                row.get_due_ms() / 1000
            });
            assert_eq!(delays_s, expected);
            row.handle_change(9, true, Priority::Live, 0);
            assert_eq!(row.get_lane(), 0);
        }
    }
}
