//! The limit on a gateway's queries in flight. `journal/design/admission-window.md` has the
//! measurements behind it.

mod background;
#[cfg(test)]
mod tests;
mod window;

use std::sync::Arc;

use self::background::{BackgroundFeedback, BackgroundRate};
use self::window::{DRAIN_TIME, Feedback, MIN_WINDOW, Window};
use super::estimators::StandingDelay;
use super::{AdmissionFilter, MIN_MARGIN, QUERY_DEADLINE, STALL_TIMEOUT};
use crate::time::{MILLISECOND, Micros, SECOND, convert_to_seconds};
use crate::tuning::Tuning;

/// The most queries in flight without a window: 160,000 a second, which is several times what a node can serve.
const MAX_QUERY_COUNT: usize = 32_768;
/// How often the window changes.
const UPDATE_INTERVAL: Micros = QUERY_DEADLINE / 8;

/// How far the admitted rate must exceed the one that was just served to be a surge.
const SURGE_FACTOR: f64 = 1.5;
/// The queries per second by which it may exceed that by chance.
const RATE_NOISE: f64 = 60.0;
/// The fraction of queries that may time out without being evidence of an overload.
const MAX_TIMEOUT_FRACTION: f64 = 0.05;
/// The multiple of the target delay that few queries survive.
const FATAL_LOAD: f64 = 2.4;
/// A query's seven hops wait in queues at most this many times as long as its first two.
const MAX_DELAY_RATIO: Micros = 4;
/// The least standing delay of those two hops that shows a queue.
const MIN_QUEUE_DELAY: Micros = MIN_MARGIN / 4;

/// The fraction of the target delay from which no capacity is spare.
const SPARE_LOAD: f64 = 0.5;
/// For how long none is spare after that. Optional work would otherwise return as soon as its absence shows.
const SCARCITY_TIME: Micros = SECOND;

/// The part of a surge's rate that a new window leaves.
const INITIAL_FRACTION: f64 = 0.6;

/// Events per second, smoothed over about three updates.
#[derive(Default)]
struct Rate {
    /// The events since the last update.
    count: u32,
    per_second: f64,
}

impl Rate {
    fn update(&mut self, elapsed: Micros) {
        let rate = f64::from(std::mem::take(&mut self.count)) / convert_to_seconds(elapsed);
        self.per_second += (rate - self.per_second) / 3.0;
    }
}

/// Limits a gateway's queries in flight during an overload, wherever its queue is.
///
/// A gateway is *congested* while its standing delay is above the target, and either queries time out or their
/// rate surges. If that lasts, or the delay of a surge is fatal, it starts a *window*. A growing queue then slows
/// admissions by itself, and the window shrinks above the target delay and grows below it.
pub(crate) struct CongestionController {
    pub filter: Arc<AdmissionFilter>,
    /// See [`Pacing::has_contended_cores`](super::Pacing::has_contended_cores).
    pub has_contended_cores: bool,
    target: Micros,
    window: Option<Window>,
    background_rate: BackgroundRate,
    /// Of hops 1 and 2, with the gateway's own queues.
    evaluation_delay: StandingDelay,
    /// How long the newest query has waited for a step, if one has come since the last update. It shows a
    /// backlog long before the queries behind it have their tokens.
    step_wait: Micros,
    /// Of all seven hops.
    query_delay: StandingDelay,
    admissions: Rate,
    /// Those of them that siblings have forwarded.
    forwarded_admissions: Rate,
    timeouts: Rate,
    /// The admitted rate over about half a second without congestion.
    served_rate: f64,
    /// The most queries in flight since the last update.
    peak_count: usize,
    updated_at: Micros,
    /// The last update without congestion.
    uncongested_at: Micros,
    /// Until when no capacity is spare.
    scarce_until: Micros,
    /// The standing delay at the last update.
    delay: Micros,
    reply_margin: Micros,
    /// How long the inputs of the last two steps have waited for the thread.
    input_waits: [Micros; 2],
}

impl CongestionController {
    pub fn new(tuning: &Tuning) -> Self {
        Self {
            filter: Arc::new(AdmissionFilter::new(
                MAX_QUERY_COUNT as u32,
                background::INITIAL_RATE,
            )),
            target: Micros::from(tuning.max_standing_delay_ms) * MILLISECOND,
            window: None,
            has_contended_cores: false,
            background_rate: BackgroundRate::default(),
            evaluation_delay: StandingDelay::default(),
            step_wait: 0,
            query_delay: StandingDelay::default(),
            admissions: Rate::default(),
            forwarded_admissions: Rate::default(),
            timeouts: Rate::default(),
            served_rate: 0.0,
            peak_count: 0,
            updated_at: 0,
            uncongested_at: 0,
            scarce_until: 0,
            delay: 0,
            reply_margin: 0,
            input_waits: [0; 2],
        }
    }

    /// Returns the most queries in flight, during an overload.
    pub fn get_window(&self) -> Option<f64> {
        self.window.as_ref().map(|window| window.size)
    }

    /// See [`AdmissionFilter::has_spare_capacity`].
    pub fn has_spare_capacity(&self) -> bool {
        self.filter.has_spare_capacity()
    }

    /// Returns the standing delay at the last update.
    pub fn get_delay(&self) -> Micros {
        self.delay
    }

    /// Returns how much earlier than usual the gateway gives up on a query. In an overload, the request and
    /// its answer wait for the gateway's thread too, and no timer sees that.
    pub fn get_reply_margin(&self) -> Micros {
        // A request waits for one step, its timeout for another, and its answer for the end of that one.
        // The usual timeout allows for short steps, and one long step is only a pause.
        let wait = self.input_waits[0].min(self.input_waits[1]);
        let thread_margin = (3 * wait).saturating_sub(MIN_MARGIN);
        self.reply_margin.max(thread_margin.min(STALL_TIMEOUT))
    }

    /// Takes the longest that an input of a step has waited for the thread.
    pub fn observe_input_wait(&mut self, wait: Micros) {
        self.input_waits = [self.input_waits[1], wait];
    }

    /// Returns how many queries may join the `query_count` that are in flight.
    fn count_vacancies(&mut self, query_count: usize, now: Micros) -> u32 {
        let vacancy_count = MAX_QUERY_COUNT.saturating_sub(query_count) as u32;
        let Some(window) = &mut self.window else {
            return vacancy_count;
        };
        window.pacer.refill(now);
        let credit = (window.size - query_count as f64).min(window.pacer.get_balance());
        vacancy_count.min(credit.ceil() as u32)
    }

    /// Returns whether a query that arrived at `received_at` may join the `query_count` that are in flight.
    pub fn admit_query(&mut self, query_count: usize, received_at: Micros, now: Micros) -> bool {
        self.step_wait = now.saturating_sub(received_at);
        if self.count_vacancies(query_count, now) == 0 {
            self.filter.record_refusal();
            return false;
        }
        if let Some(window) = &mut self.window {
            window.pacer.spend(1.0);
        }
        self.admissions.count += 1;
        self.peak_count = self.peak_count.max(query_count + 1);
        true
    }

    /// Takes an admitted query that a sibling has forwarded.
    pub fn observe_forwarded_admission(&mut self) {
        self.forwarded_admissions.count += 1;
    }

    /// Tells the filter how many queries it may pass until the next step.
    pub fn update_filter(&mut self, query_count: usize, now: Micros) {
        let vacancy_count = self.count_vacancies(query_count, now);
        self.filter.set_credit(vacancy_count);
    }

    /// Takes the time by which a query's tokens have taken longer than their round trip.
    pub fn observe_evaluation(&mut self, delay: Micros, now: Micros) {
        self.evaluation_delay.add_sample(delay, now);
    }

    /// Takes the time by which a query's answer has taken longer than it would without queues.
    pub fn observe_answer(&mut self, delay: Micros, now: Micros) {
        self.query_delay.add_sample(delay, now);
    }

    /// Takes the end of a background query. `is_lost` says whether it was shed or has timed out.
    pub fn observe_background_outcome(&mut self, is_lost: bool) {
        self.background_rate.observe_outcome(is_lost);
    }

    /// Returns the identifiers per second that background queries may have, or `None` during an overload.
    pub fn get_background_rate(&self) -> Option<f64> {
        (self.window.is_none()).then_some(self.background_rate.per_second)
    }

    /// Takes a live query that cannot meet its deadline.
    pub fn observe_timeout(&mut self, now: Micros) {
        self.timeouts.count += 1;
        // Its real delay is unknown, and one that was submitted late would show none.
        self.query_delay.add_sample(3 * self.target, now);
    }

    /// Returns when the filter's credit may change without an input.
    pub fn get_timeout(&self) -> Micros {
        self.window.as_ref().map_or(Micros::MAX, |window| {
            let refill_time = window.pacer.get_refill_time().unwrap_or(Micros::MAX);
            refill_time.min(self.updated_at + UPDATE_INTERVAL)
        })
    }

    /// Starts, adjusts or ends the window, if that is due. `path_time` is a query's time without queues.
    pub fn update_window(&mut self, path_time: Micros, now: Micros) {
        let elapsed = now.saturating_sub(self.updated_at);
        if elapsed < UPDATE_INTERVAL {
            return;
        }
        self.updated_at = now;
        self.admissions.update(elapsed);
        self.forwarded_admissions.update(elapsed);
        self.timeouts.update(elapsed);
        let rate = self.admissions.per_second;
        let timeout_fraction = self.timeouts.per_second / rate.max(1.0);
        let has_timeouts = timeout_fraction > MAX_TIMEOUT_FRACTION;
        let usual_rate = SURGE_FACTOR * self.served_rate + RATE_NOISE;
        let is_surge = rate > usual_rate;

        let evaluation_delay =
            (self.evaluation_delay.get(now)).max(std::mem::take(&mut self.step_wait));
        let query_delay = self.query_delay.get(now).max(evaluation_delay);
        // Slow members and slow disks delay only the later hops, and refusing queries does not cure them.
        let queue_delay = query_delay.min(MAX_DELAY_RATIO * evaluation_delay);
        // Siblings' queries that leave the first two hops without any queue have only moved here from another node.
        let is_harmless = rate - self.forwarded_admissions.per_second <= usual_rate
            && self.evaluation_delay.is_measured(now)
            && evaluation_delay < MIN_QUEUE_DELAY;
        let is_overload_likely =
            has_timeouts && ((is_surge && !is_harmless) || self.window.is_some());
        self.delay = if is_overload_likely {
            query_delay
        } else {
            queue_delay
        };
        let load = self.delay as f64 / self.target as f64;
        let is_congested = load > 1.0 && (has_timeouts || is_surge);
        if !is_congested {
            self.uncongested_at = now;
        }

        let path_seconds = convert_to_seconds(path_time.max(UPDATE_INTERVAL));
        let feedback = Feedback {
            load,
            timeout_fraction,
            used_size: (std::mem::take(&mut self.peak_count) as f64).max(rate * path_seconds),
            usual_size: usual_rate * path_seconds,
            has_refused: self.filter.take_refusal(),
            has_contended_cores: self.has_contended_cores,
        };
        let is_fatal = is_surge && queue_delay as f64 > FATAL_LOAD * self.target as f64;
        if let Some(window) = &mut self.window {
            window.adjust_size(&feedback, now);
            // The capacity may have fallen.
            self.served_rate *= if is_congested { 0.99 } else { 1.0 };
        } else if is_fatal || (has_timeouts && now >= self.uncongested_at + DRAIN_TIME) {
            self.timeouts = Rate::default();
            let initial_rate = self.served_rate.clamp(INITIAL_FRACTION * rate, rate);
            // The window must hold that rate at the delay that it tolerates.
            let query_seconds = path_seconds + convert_to_seconds(self.target);
            self.window = Some(Window::new(initial_rate * query_seconds, now));
        } else {
            self.served_rate += (rate - self.served_rate) * if is_congested { 0.01 } else { 0.05 };
        }
        self.window.take_if(|window| now >= window.expires_at);
        if self.window.is_some() || load > SPARE_LOAD {
            self.scarce_until = now + SCARCITY_TIME;
        }
        self.filter.set_spare_capacity(now >= self.scarce_until);
        let background_feedback = BackgroundFeedback {
            has_queue: self.window.is_some() || load > SPARE_LOAD || has_timeouts,
            has_refused: self.filter.take_background_refusal(),
        };
        (self.background_rate).adjust_rate(&background_feedback, elapsed);
        self.filter.set_background_rate(self.get_background_rate());
        if let Some(window) = &mut self.window {
            let pace = window.size / path_seconds;
            let burst = MIN_WINDOW + pace * convert_to_seconds(UPDATE_INTERVAL / 2);
            window.pacer.set_limits(pace, burst);
        }
        self.reply_margin = match &self.window {
            // A longer margin would free the window sooner, just when its queue grows.
            Some(window) if !(is_congested && window.is_draining(now)) => MIN_MARGIN,
            _ if is_congested && (is_surge || self.window.is_some()) => {
                (evaluation_delay.max(self.delay * 2 / 5)).clamp(MIN_MARGIN, STALL_TIMEOUT)
            }
            _ => 0,
        };
    }
}
