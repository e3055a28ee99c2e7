//! Measures how long a node's inputs wait, as when a hypervisor gives its cores or its network thread to other tenants.
//!
//! No request shows that time, because one that arrives in a pause is only read after it. A timer that was
//! set before the pause does, and so do the pings (journal/design/uplink-selection.md).

use crate::time::Micros;
use crate::timing::{MAX_SLACK, PING_INTERVAL};

/// The time between two samples of a node with queries or batches. An idle node takes one with each ping.
const SAMPLE_INTERVAL: Micros = MAX_SLACK;
/// The inverse of a new sample's weight.
const SMOOTHING_FACTOR: Micros = 64;
/// The same for pings, which are fewer.
const PING_SMOOTHING_FACTOR: Micros = 8;
/// A ping waits in both directions, and the mean of so few samples often exceeds the true one.
const PING_DELAY_DIVISOR: Micros = 3;

/// The mean time from an arbitrary moment until the node handles an input.
pub(super) struct InputWait {
    timer_delay: Micros,
    ping_delay: Micros,
    due_at: Micros,
    /// Until when samples have a timer of their own.
    active_until: Micros,
}

impl InputWait {
    pub fn new() -> Self {
        Self {
            timer_delay: 0,
            ping_delay: 0,
            due_at: Micros::MAX,
            active_until: 0,
        }
    }

    pub fn get_mean(&self) -> Micros {
        self.timer_delay.max(self.ping_delay / PING_DELAY_DIVISOR)
    }

    /// Takes the `delay` that the last pings of all links have had in common.
    pub fn observe_pings(&mut self, delay: Micros) {
        add_sample(&mut self.ping_delay, delay, PING_SMOOTHING_FACTOR);
    }

    /// Takes a query or a batch.
    pub fn observe_work(&mut self, now: Micros) {
        self.active_until = now + PING_INTERVAL;
        self.due_at = self.due_at.min(now + SAMPLE_INTERVAL);
    }

    /// Takes a step at `now`. A wait of up to `wake_interval` is intended, and counts as none.
    pub fn observe_step(&mut self, wake_interval: Micros, next_ping_at: Micros, now: Micros) {
        if let Some(wait) = now.checked_sub(self.due_at) {
            let sample = wait * Micros::from(wait > wake_interval);
            add_sample(&mut self.timer_delay, sample, SMOOTHING_FACTOR);
            self.due_at = now + SAMPLE_INTERVAL - wait % SAMPLE_INTERVAL;
        }
        if now >= self.active_until {
            self.due_at = next_ping_at;
        }
    }

    pub fn get_timeout(&self) -> Micros {
        self.due_at
    }
}

/// One long pause is no lasting slowness, so `sample` counts as at most [`MAX_SLACK`].
fn add_sample(mean: &mut Micros, sample: Micros, smoothing_factor: Micros) {
    *mean = ((smoothing_factor - 1) * *mean + sample.min(MAX_SLACK)) / smoothing_factor;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::{MILLISECOND, SECOND};

    /// Returns the mean of a busy node that is paused for the first `pause` of every `period`.
    fn measure_mean(pause: Micros, period: Micros) -> Micros {
        let (mut wait, mut now) = (InputWait::new(), 0);
        while now < 10 * SECOND {
            wait.observe_work(now);
            now = wait.get_timeout();
            now += pause.saturating_sub(now % period);
            wait.observe_step(MILLISECOND, Micros::MAX, now);
        }
        wait.get_mean()
    }

    #[test]
    fn the_mean_is_that_of_an_input_at_an_arbitrary_time() {
        assert_eq!(measure_mean(MILLISECOND, 7 * MILLISECOND), 0);
        // 12 ms of every 23, of which half remains.
        let mean = measure_mean(12 * MILLISECOND, 23 * MILLISECOND);
        assert!((2_900..3_800).contains(&mean), "mean = {mean}");
    }

    #[test]
    fn one_long_pause_adds_under_a_millisecond() {
        let mut wait = InputWait::new();
        wait.observe_work(0);
        wait.observe_step(0, SECOND, 300 * MILLISECOND);
        assert!((1..MILLISECOND).contains(&wait.get_mean()));
    }

    #[test]
    fn an_idle_node_wakes_only_for_its_pings() {
        let mut wait = InputWait::new();
        wait.observe_work(0);
        wait.observe_step(0, SECOND, SAMPLE_INTERVAL);
        assert_eq!(wait.get_timeout(), 2 * SAMPLE_INTERVAL);
        wait.observe_step(0, SECOND, PING_INTERVAL);
        assert_eq!(wait.get_timeout(), SECOND);
    }
}
