//! How the limit on queries in flight follows the capacity during an overload.

use crate::time::{Micros, SECOND};
use crate::timing::{QUERY_DEADLINE, TokenBucket};

/// The queries that a gateway admits at once in any case. They keep its measurements current.
pub(super) const MIN_WINDOW: f64 = 4.0;
/// How long a queue outlasts its cause, be that a pause or the queries from before the window.
pub(super) const DRAIN_TIME: Micros = QUERY_DEADLINE * 5 / 4;
/// How long after its last refusal a gateway drops its window.
const WINDOW_LIFETIME: Micros = SECOND / 2;

/// The fraction by which an update grows a window that is smaller than one that has worked.
const MAX_GROWTH: f64 = 0.12;
/// The least growth of a larger window that is full and below the target delay.
const MIN_PROBE_GROWTH: f64 = 0.002;
/// The same on contended cores, once no query has timed out for a deadline. The long intervals there are a standing
/// delay that no window removes, so the delay says little about the spare capacity.
const CONTENDED_PROBE_GROWTH: f64 = 0.015;
/// The most such growth. Some queues give no warning before they are saturated.
const MAX_PROBE_GROWTH: f64 = 0.05;
/// The fraction by which an update shrinks the window for each target of delay beyond the first.
const DELAY_GAIN: f64 = 0.02;
/// The fraction of queries that must time out for a delay to shrink the window.
const MIN_TIMEOUT_FRACTION: f64 = 0.005;
/// The fraction by which an update shrinks the window if every query times out.
const TIMEOUT_GAIN: f64 = 0.1;
/// The shrinkage in one update which shows that the window has reached the capacity.
const SLOW_START_SHRINKAGE: f64 = 0.02;
/// The most that an update shrinks the window. That halves it in the time that the effect takes to show.
const MAX_SHRINKAGE: f64 = 0.05;

/// What a gateway has measured since the last update.
pub(super) struct Feedback {
    /// The standing delay over its target.
    pub load: f64,
    pub timeout_fraction: f64,
    /// The size that would just have sufficed for the admitted queries.
    pub used_size: f64,
    /// A size that suffices for the rate that was served before the overload.
    pub usual_size: f64,
    pub has_refused: bool,
    pub has_contended_cores: bool,
}

pub(super) struct Window {
    pub size: f64,
    /// Spreads the window over a query's time. Queries that time out together would otherwise be replaced
    /// together, and queue behind each other again.
    pub pacer: TokenBucket,
    pub expires_at: Micros,
    started_at: Micros,
    /// When the window or its pacer was last used up.
    full_at: Micros,
    /// The last update with timeouts.
    timed_out_at: Micros,
    /// Whether the window has yet to reach the capacity.
    is_in_slow_start: bool,
}

impl Window {
    pub fn new(size: f64, now: Micros) -> Self {
        Self {
            size: size.max(MIN_WINDOW),
            pacer: TokenBucket::new(0.0, MIN_WINDOW),
            expires_at: now + WINDOW_LIFETIME,
            started_at: now,
            full_at: now,
            timed_out_at: now,
            is_in_slow_start: true,
        }
    }

    /// Returns whether the queries from before the window may still be queued.
    pub fn is_draining(&self, now: Micros) -> bool {
        now < self.started_at + DRAIN_TIME
    }

    pub fn adjust_size(&mut self, feedback: &Feedback, now: Micros) {
        if feedback.has_refused {
            self.expires_at = now + WINDOW_LIFETIME;
        }
        if feedback.used_size + 1.0 >= self.size {
            self.full_at = now;
        }
        let headroom = 1.0 - feedback.load;
        let has_timeouts = feedback.timeout_fraction > MIN_TIMEOUT_FRACTION;
        let mut change = if headroom < 0.0 {
            // Noisy machines add a delay that no window removes, and that is harmless while queries finish in time.
            DELAY_GAIN * headroom * f64::from(has_timeouts)
        } else if self.size < feedback.usual_size {
            MAX_GROWTH
        } else if now >= self.full_at + QUERY_DEADLINE / 2 {
            // A window with vacancies could not stop a queue from growing.
            0.0
        } else {
            // Hedges add work once queries are late, so a small excess over the capacity loses most of them.
            let exponent = if self.is_in_slow_start { 1 } else { 4 };
            (MAX_GROWTH * headroom.powi(exponent)).clamp(MIN_PROBE_GROWTH, MAX_PROBE_GROWTH)
        };
        // A delay without timeouts must not hold a window that has never reached the capacity at its first size.
        if self.is_in_slow_start && feedback.has_refused && !has_timeouts {
            change = change.max(MAX_PROBE_GROWTH);
        }
        if has_timeouts {
            self.timed_out_at = now;
        } else if feedback.has_contended_cores
            && feedback.has_refused
            && now >= self.timed_out_at + QUERY_DEADLINE
        {
            change = change.max(CONTENDED_PROBE_GROWTH);
        }
        if headroom < 0.5 {
            change -= TIMEOUT_GAIN * feedback.timeout_fraction;
        }
        let change = change.max(if self.is_draining(now) {
            0.0
        } else {
            -MAX_SHRINKAGE
        });
        self.is_in_slow_start &= change > -SLOW_START_SHRINKAGE;
        self.size = (self.size * (1.0 + change)).max(MIN_WINDOW);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns by how much a full window above the target delay grows in the second after an overload.
    fn measure_growth(has_contended_cores: bool, timeout_fraction: f64) -> f64 {
        let mut window = Window::new(100.0, 0);
        let mut feedback = Feedback {
            load: 1.1,
            timeout_fraction: 0.5,
            used_size: f64::MAX,
            usual_size: 0.0,
            has_refused: true,
            has_contended_cores,
        };
        window.adjust_size(&feedback, SECOND);
        let initial_size = window.size;
        feedback.timeout_fraction = timeout_fraction;
        for index in 1..=40 {
            window.adjust_size(&feedback, SECOND + index * SECOND / 40);
        }
        window.size / initial_size
    }

    #[test]
    fn a_window_on_contended_cores_grows_despite_its_delay_unless_queries_time_out() {
        assert!(measure_growth(true, 0.0) > 1.5);
        assert!(measure_growth(true, 0.01) < 1.0);
        assert_eq!(measure_growth(false, 0.0), 1.0);
    }
}
