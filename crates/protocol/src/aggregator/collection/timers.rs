//! Tells a batch which of its members to look at, so that a poll costs only what is due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::aggregator::responders::Deadline;
use crate::time::Micros;

/// At most one time for each member.
struct TimerHeap {
    /// By member index. `Micros::MAX` stands for no timer.
    times: Vec<Micros>,
    /// Also holds replaced times, but never as its first entry.
    entries: BinaryHeap<Reverse<(Micros, usize)>>,
}

impl TimerHeap {
    fn new(member_count: usize) -> Self {
        Self {
            times: vec![Micros::MAX; member_count],
            entries: BinaryHeap::with_capacity(member_count),
        }
    }

    fn set_time(&mut self, member_index: usize, time: Micros) {
        if std::mem::replace(&mut self.times[member_index], time) != time && time != Micros::MAX {
            self.entries.push(Reverse((time, member_index)));
        }
        while let Some(&Reverse((time, index))) = self.entries.peek()
            && self.times[index] != time
        {
            self.entries.pop();
        }
    }

    fn get_first_time(&self) -> Micros {
        self.entries.peek().map_or(Micros::MAX, |entry| entry.0.0)
    }

    /// Removes the timers up to `time`, and adds their members to `member_indices`.
    fn take_due(&mut self, time: Micros, member_indices: &mut Vec<usize>) {
        while let Some(&Reverse((first_time, index))) = self.entries.peek()
            && first_time <= time
        {
            member_indices.push(index);
            self.set_time(index, Micros::MAX);
        }
    }
}

/// A [`Deadline`] for each member. All share the response timeout, so its changes reorder none of them.
pub(super) struct MemberTimers {
    expected: TimerHeap,
    fixed: TimerHeap,
}

impl MemberTimers {
    pub fn new(member_count: usize) -> Self {
        Self {
            expected: TimerHeap::new(member_count),
            fixed: TimerHeap::new(member_count),
        }
    }

    /// Replaces the deadline of the member.
    pub fn set_deadline(&mut self, member_index: usize, deadline: Deadline) {
        self.expected.set_time(member_index, deadline.expected_at);
        self.fixed.set_time(member_index, deadline.fixed_at);
    }

    /// Returns when the first deadline passes, if `response_timeout` does not change.
    pub fn get_timeout(&self, response_timeout: Micros) -> Micros {
        let late_at = (self.expected.get_first_time()).saturating_add(response_timeout + 1);
        late_at.min(self.fixed.get_first_time())
    }

    /// Returns, in ascending order, the members whose deadlines have passed. Each needs a new deadline.
    pub fn take_due(&mut self, response_timeout: Micros, now: Micros) -> Vec<usize> {
        let mut member_indices = Vec::new();
        if let Some(time) = now.checked_sub(response_timeout + 1) {
            self.expected.take_due(time, &mut member_indices);
        }
        self.fixed.take_due(now, &mut member_indices);
        member_indices.sort_unstable();
        member_indices.dedup();
        member_indices
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_current_deadline_of_a_member_is_due_under_the_current_response_timeout() {
        let mut timers = MemberTimers::new(4);
        for member_index in 0..4 {
            timers.set_deadline(
                member_index,
                Deadline {
                    expected_at: 10,
                    fixed_at: 50,
                },
            );
        }
        timers.set_deadline(0, Deadline::NEVER);
        timers.set_deadline(1, Deadline::at(30));
        assert_eq!(
            [5, 100].map(|timeout| timers.get_timeout(timeout)),
            [16, 30]
        );
        assert!(timers.take_due(5, 15).is_empty());
        assert_eq!(timers.take_due(100, 30), [1]);
        assert_eq!(timers.take_due(5, 50), [2, 3]);
        assert_eq!(timers.get_timeout(5), Micros::MAX);
    }
}
