//! How the limit on queries in flight follows the capacity during an overload.

use super::queue_delay::CoreUse;
use super::{RATE_NOISE, SURGE_FACTOR, UPDATE_INTERVAL, push_sample};
use crate::time::{MILLISECOND, Micros, convert_to_seconds};
use crate::timing::{GATEWAY_TIMEOUT, QUERY_DEADLINE, QUERY_LIFETIME, STALL_TIMEOUT, TokenBucket};

/// The queries that a gateway admits at once in any case. They keep its measurements current.
const MIN_SIZE: f64 = 4.0;
/// How long a queue outlasts its cause. A window that has not been needed for this long ends.
const DRAIN_TIME: Micros = QUERY_DEADLINE * 5 / 4;
/// The decrease of the delay within three updates which shows that the queue drains.
const MIN_DRAINED_DELAY: Micros = 5 * MILLISECOND;

/// The fraction by which an update shrinks the window for each unit of load above 1.
const SHRINKAGE_GAIN: f64 = 0.03;
/// The largest such fraction.
const MAX_SHRINKAGE: f64 = 0.15;
/// The queries that an update adds below a load of 1. Small windows thus catch up with large ones.
const ADDITIVE_GROWTH: f64 = 0.05;
/// The fraction of its recent peak to which a window returns quickly. It shrinks too far while a long queue drains.
const RECOVERY_FRACTION: f64 = 0.7;
/// The fraction by which an update grows the window for each fraction of that size that it lacks.
const RECOVERY_GAIN: f64 = 0.25;
/// The factor by which a window must have grown for a new queue to mark its peak.
const MIN_PEAK_GROWTH: f64 = 1.3;
/// The fraction of the former peak that it must also have reached. Below that, the first queue is still draining.
const MIN_PEAK_FRACTION: f64 = 0.5;
/// The factor by which the offered rate falls when a burst ends, and not by chance.
const BURST_FACTOR: f64 = 3.0;
/// The load from which a new queue marks the peak at any size.
const RELAPSE_LOAD: f64 = 4.0;
/// The multiple of the offered rate that a window must hold so that it refuses nothing by chance.
const SPARE_FACTOR: f64 = 1.2;
/// The fraction of the offered rate that a window must admit to get that size at once.
const MIN_ADMITTED_FRACTION: f64 = 0.9;
/// The load below which there is no queue, or next to no slow query.
const IDLE_LOAD: f64 = 0.2;
/// The fraction of the peak that an update keeps. That halves it in 1.7 s.
const PEAK_DECAY: f64 = 0.99;
/// The fraction of its size at which a window must have changed the delay, if a queue is its cause.
const EFFECTIVE_FRACTION: f64 = 0.7;

/// Returns the fraction by which an update grows the window at a load of 0. Shared cores go from hardly any delay to no
/// verdict within a few percent of the rate, and a FIFO queue grows gradually.
fn get_growth_gain(core_use: CoreUse) -> f64 {
    match core_use {
        CoreUse::Low => 0.02,
        CoreUse::High => 0.01,
        CoreUse::Saturated => 0.005,
    }
}

/// What a gateway has measured by an update.
pub(super) struct Feedback {
    pub delay: Micros,
    /// Above 1, the window is too large.
    pub load: f64,
    pub core_use: CoreUse,
    /// The admitted and the refused queries per second.
    pub offered_rate: f64,
    /// The queries per second that are no surge.
    pub usual_rate: f64,
    /// The highest rate for which the window may grow.
    pub max_rate: f64,
    /// A query's time without queues.
    pub path_time: Micros,
    /// Whether the window has refused a query since the last update, or must do so at once.
    pub is_binding: bool,
}

/// A window's state when it last was not binding, had a load of at most 1, or saw its delay change.
struct Reference {
    size: f64,
    delay: Micros,
    taken_at: Micros,
}

pub(super) struct Window {
    pub size: f64,
    /// Spreads the window over a query's time. Queries that time out together would otherwise be replaced together, and
    /// queue behind each other again. It would also refuse the backlog of a pause, so it starts once the window is binding.
    pub pacer: Option<TokenBucket>,
    peak_size: f64,
    /// The least size since the peak.
    lowest_size: f64,
    /// The highest offered rate and the highest usual rate since the start, or since the last burst was forgotten.
    max_offered_rate: f64,
    max_usual_rate: f64,
    /// For how long the load has exceeded 1 at the usual rate since that burst.
    drain_time: Micros,
    /// The last update with a refusal or a load above 1.
    needed_at: Micros,
    /// The delays of the last updates, oldest first.
    recent_delays: [Micros; 3],
    reference: Reference,
}

impl Window {
    /// Creates a window that holds `rate` queries per second even if they all time out. It returns quickly towards
    /// `peak_rate`, until that has caused a queue again.
    pub fn new(rate: f64, peak_rate: f64, now: Micros) -> Self {
        let [size, peak_size] = [rate, peak_rate]
            .map(|rate| (rate * convert_to_seconds(GATEWAY_TIMEOUT)).max(MIN_SIZE));
        Self {
            size,
            pacer: None,
            peak_size,
            lowest_size: size,
            max_offered_rate: 0.0,
            max_usual_rate: 0.0,
            drain_time: 0,
            needed_at: now,
            recent_delays: [0; 3],
            reference: Reference {
                size,
                delay: 0,
                taken_at: now,
            },
        }
    }

    pub fn is_binding(&self) -> bool {
        self.pacer.is_some()
    }

    pub fn is_expired(&self, now: Micros) -> bool {
        now >= self.needed_at + DRAIN_TIME
    }

    /// Returns whether the delay has stayed the same while the window shrank, as that of a slow link does.
    pub fn is_ineffective(&self, now: Micros) -> bool {
        let reference = &self.reference;
        // Requests expire, so a longer delay is constant in a full queue too.
        (1..STALL_TIMEOUT).contains(&reference.delay)
            && now >= reference.taken_at + DRAIN_TIME
            && self.size <= (EFFECTIVE_FRACTION * reference.size).max(MIN_SIZE)
    }

    /// Returns the least size. Once a burst has ended, the usual queries are admitted even while its queue drains.
    fn update_min_size(&mut self, feedback: &Feedback) -> f64 {
        // The burst's queries have expired, so the queue is that of the current rate.
        if self.drain_time > QUERY_LIFETIME {
            (self.max_offered_rate, self.max_usual_rate, self.drain_time) = (0.0, 0.0, 0);
        }
        self.max_offered_rate = self.max_offered_rate.max(feedback.offered_rate);
        self.max_usual_rate = self.max_usual_rate.max(feedback.usual_rate);
        let offered_rate = feedback.offered_rate;
        // A node that has become the uplink node meanwhile sees a smaller decrease.
        let has_burst_ended = BURST_FACTOR * offered_rate < self.max_offered_rate
            || SURGE_FACTOR * (offered_rate + 2.0 * RATE_NOISE) < self.max_offered_rate;
        let is_usual = has_burst_ended && offered_rate < self.max_usual_rate;
        self.drain_time += UPDATE_INTERVAL * Micros::from(is_usual && feedback.load > 1.0);
        let mut min_rate = self.max_usual_rate * f64::from(is_usual);
        let is_idle = feedback.load < IDLE_LOAD && feedback.core_use == CoreUse::Low;
        // The rest of the queries add little load once most are admitted.
        let admits_most = MIN_ADMITTED_FRACTION * SURGE_FACTOR * offered_rate < feedback.max_rate;
        let is_nearly_usual = offered_rate < BURST_FACTOR * self.max_usual_rate;
        if (admits_most && (is_idle || (has_burst_ended && feedback.load < 1.0)))
            || (has_burst_ended && is_idle && is_nearly_usual)
        {
            min_rate = min_rate.max(SPARE_FACTOR * offered_rate);
        }
        (min_rate * convert_to_seconds(GATEWAY_TIMEOUT)).max(MIN_SIZE)
    }

    pub fn adjust_size(&mut self, feedback: &Feedback, now: Micros) {
        let path_seconds = convert_to_seconds(feedback.path_time.max(UPDATE_INTERVAL));
        let headroom = 1.0 - feedback.load;
        let is_draining = feedback.delay + MIN_DRAINED_DELAY <= self.recent_delays[0];
        push_sample(&mut self.recent_delays, feedback.delay);
        let change = if headroom < 0.0 {
            (SHRINKAGE_GAIN * headroom).max(-MAX_SHRINKAGE) * f64::from(!is_draining)
        } else if self.size < feedback.max_rate * convert_to_seconds(GATEWAY_TIMEOUT) {
            let shortfall = (1.0 - self.size / (RECOVERY_FRACTION * self.peak_size)).max(0.0);
            (get_growth_gain(feedback.core_use) + RECOVERY_GAIN * shortfall) * headroom
                + ADDITIVE_GROWTH / self.size
        } else {
            0.0
        };
        self.size = (self.size * (1.0 + change)).max(self.update_min_size(feedback));
        self.peak_size = self.size.max(PEAK_DECAY * self.peak_size);
        self.lowest_size = self.lowest_size.min(self.size);
        let has_recovered = self.size > MIN_PEAK_GROWTH * self.lowest_size
            && (self.size > MIN_PEAK_FRACTION * self.peak_size || feedback.load > RELAPSE_LOAD);
        if headroom < 0.0 && has_recovered {
            (self.peak_size, self.lowest_size) = (self.size, self.size);
        }

        let similar_delays = self.reference.delay * 2 / 3..=self.reference.delay * 3 / 2;
        if headroom >= 0.0 || !self.is_binding() || !similar_delays.contains(&feedback.delay) {
            self.reference = Reference {
                size: self.size,
                delay: feedback.delay,
                taken_at: now,
            };
        }
        if feedback.is_binding || headroom < 0.0 {
            self.needed_at = now;
        }
        if feedback.is_binding || self.is_binding() {
            let pace = self.size / path_seconds;
            let burst = MIN_SIZE + pace * convert_to_seconds(UPDATE_INTERVAL);
            let pacer = self.pacer.get_or_insert(TokenBucket::new(pace, burst));
            pacer.set_limits(pace, burst);
        }
    }
}
