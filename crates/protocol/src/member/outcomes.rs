//! A gateway's recent outcomes at one coordinator, which show the faults that no status does.
//!
//! A coordinator can look healthy and still give this member no verdict: its near members may form no cohorts, or
//! its slow links may add up to more than the deadline (journal/design/routing-by-outcome.md).

use crate::time::{Micros, SECOND};

/// The excess of lost queries over verdicts from which a coordinator is avoided.
const FAILING_EXCESS: u8 = 3;
/// The highest excess, so that a few verdicts undo the losses of one pause.
const MAX_EXCESS: u8 = 2 * FAILING_EXCESS;
/// The first and the longest time between two trial queries at an avoided coordinator. Each trial may be lost.
const TRIAL_INTERVALS: [Micros; 2] = [2 * SECOND, 16 * SECOND];

#[derive(Default)]
pub(super) struct Outcomes {
    loss_excess: u8,
    /// The trials since `loss_excess` was last 0.
    trial_count: u32,
    /// When the next trial is due.
    avoided_until: Micros,
}

impl Outcomes {
    /// Returns whether queries should go to another coordinator.
    pub fn is_failing(&self, now: Micros) -> bool {
        now < self.avoided_until
    }

    /// Takes a submission, which is a trial if the coordinator has been failing.
    pub fn observe_submission(&mut self, now: Micros) {
        if self.loss_excess >= FAILING_EXCESS && !self.is_failing(now) {
            self.trial_count += 1;
            self.schedule_trial(now);
        }
    }

    /// Takes the end of a submitted query.
    pub fn observe_outcome(&mut self, has_verdict: bool, now: Micros) {
        if has_verdict {
            (self.loss_excess, self.avoided_until) = (self.loss_excess.saturating_sub(1), 0);
            if self.loss_excess == 0 {
                self.trial_count = 0;
            }
            return;
        }
        self.loss_excess = (self.loss_excess + 1).min(MAX_EXCESS);
        if self.loss_excess >= FAILING_EXCESS && !self.is_failing(now) {
            self.schedule_trial(now);
        }
    }

    fn schedule_trial(&mut self, now: Micros) {
        let [first, longest] = TRIAL_INTERVALS;
        let factor = Micros::saturating_pow(2, self.trial_count);
        self.avoided_until = now + first.saturating_mul(factor).min(longest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_outcomes(has_verdicts: impl IntoIterator<Item = bool>) -> Outcomes {
        let mut outcomes = Outcomes::default();
        for has_verdict in has_verdicts {
            outcomes.observe_outcome(has_verdict, 0);
        }
        outcomes
    }

    #[test]
    fn a_coordinator_fails_once_losses_exceed_verdicts_by_three() {
        assert!(!create_outcomes([false, false, true, true].repeat(100)).is_failing(0));
        assert!(!create_outcomes([false, false, true, false]).is_failing(0));
        assert!(create_outcomes([false, false, true, false, false]).is_failing(0));
    }

    #[test]
    fn a_failing_coordinator_gets_one_trial_in_each_growing_interval() {
        let mut outcomes = create_outcomes([false; 3]);
        let mut trial_times_s = Vec::new();
        for now in (0..50).map(|time_s| time_s * SECOND) {
            if !outcomes.is_failing(now) {
                outcomes.observe_submission(now);
                assert!(outcomes.is_failing(now));
                outcomes.observe_outcome(false, now);
                trial_times_s.push(now / SECOND);
            }
        }
        assert_eq!(trial_times_s, [2, 6, 14, 30, 46]);
    }

    #[test]
    fn four_verdicts_end_the_trials_after_any_number_of_losses() {
        let mut outcomes = create_outcomes([false; 1_000]);
        for _ in 0..4 {
            outcomes.observe_submission(0);
            outcomes.observe_outcome(true, 0);
        }
        outcomes.observe_submission(0);
        assert!(!outcomes.is_failing(0));
    }
}
