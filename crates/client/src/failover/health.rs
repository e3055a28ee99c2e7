//! The health of one node, from its responses and from readiness probes.
//!
//! A query takes over half of its deadline, so its own silence shows a paused node too late for a second attempt. A
//! running node answers a probe at once, and needs none while it answers other calls.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    task::JoinHandle,
    time::{Instant, sleep_until, timeout},
};

use super::{
    Disposition, Probe,
    outliers::{Candidate, DecayingCount},
};

/// Time between probes of a node that is not healthy.
const RECHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Time after which a probe is abandoned, so that the next one uses another connection.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

/// Calls try nodes in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Healthy,
    /// It responds, but late or with transient errors.
    Failing,
    /// It refuses connections, or has not answered a probe.
    Silent,
}

pub(super) struct MonitoredNode<N> {
    pub(super) client: N,
    probe_delay: Duration,
    state: Mutex<NodeState>,
    became_silent: Notify,
}

struct NodeState {
    health: Health,
    miss_score: DecayingCount,
    overload_score: DecayingCount,
    /// The last response, or the start of the current period with watched attempts if that is later.
    silent_since: Instant,
    watched_attempt_count: usize,
    /// The earliest time of the next probe while the node is not healthy.
    recheck_at: Instant,
    /// Set by each call while the node is not healthy, so that an idle client sends no probes.
    is_recheck_requested: bool,
    /// Round-trip times of the last two probes. Their minimum ignores one that spanned a pause.
    round_trips: [Duration; 2],
    prober: Option<JoinHandle<()>>,
}

/// While it exists, the node is probed whenever it has been silent for the probe delay.
pub(super) struct WatchGuard<'a>(&'a Mutex<NodeState>);

impl Drop for WatchGuard<'_> {
    fn drop(&mut self) {
        self.0.lock().watched_attempt_count -= 1;
    }
}

impl<N: Probe> MonitoredNode<N> {
    pub(super) fn new(client: N, probe_delay: Duration) -> Self {
        let now = Instant::now();
        Self {
            client,
            probe_delay,
            state: Mutex::new(NodeState {
                health: Health::Healthy,
                miss_score: DecayingCount::new(now),
                overload_score: DecayingCount::new(now),
                silent_since: now,
                watched_attempt_count: 0,
                recheck_at: now,
                is_recheck_requested: false,
                round_trips: [Duration::ZERO; 2],
                prober: None,
            }),
            became_silent: Notify::new(),
        }
    }

    pub(super) fn get_health(&self) -> Health {
        self.state.lock().health
    }

    /// Describes this node, number `index`, for a new call, and schedules a probe unless it is healthy.
    pub(super) fn check_health(self: &Arc<Self>, index: usize, now: Instant) -> Candidate {
        let mut state = self.state.lock();
        if state.health != Health::Healthy {
            state.is_recheck_requested = true;
            self.start_prober(&mut state);
        }
        Candidate {
            index,
            health: state.health,
            miss_score: state.miss_score.get_value(now),
            overload_score: state.overload_score.get_value(now),
        }
    }

    pub(super) fn watch_attempt(self: &Arc<Self>, now: Instant) -> WatchGuard<'_> {
        let mut state = self.state.lock();
        if state.watched_attempt_count == 0 {
            state.silent_since = now;
            self.start_prober(&mut state);
        }
        state.watched_attempt_count += 1;
        WatchGuard(&self.state)
    }

    pub(super) async fn wait_until_silent(&self) {
        let notified = self.became_silent.notified();
        if self.get_health() != Health::Silent {
            notified.await;
        }
    }

    pub(super) fn record_result(&self, disposition: Disposition, is_miss: bool, now: Instant) {
        let mut state = self.state.lock();
        if is_miss {
            state.miss_score.record_event(now);
        } else if disposition == Disposition::Overloaded {
            state.overload_score.record_event(now);
        }
        state.silent_since = now;
        let health = match disposition {
            // Avoiding an overloaded node would overload the others.
            Disposition::Final | Disposition::Overloaded => Health::Healthy,
            Disposition::Provisional | Disposition::Transient { .. } => Health::Failing,
            Disposition::NoResponse | Disposition::Misrouted => Health::Silent,
        };
        self.set_health(&mut state, health, now);
    }

    /// Records that an attempt has exceeded the hedge delay, and schedules a probe.
    pub(super) fn record_overdue_attempt(self: &Arc<Self>, now: Instant) {
        let mut state = self.state.lock();
        if state.health == Health::Healthy {
            self.set_health(&mut state, Health::Failing, now);
        }
        state.is_recheck_requested = true;
        self.start_prober(&mut state);
    }

    fn set_health(&self, state: &mut NodeState, health: Health, now: Instant) {
        let becomes_silent = health == Health::Silent && state.health != Health::Silent;
        if becomes_silent && state.watched_attempt_count > 0 {
            state.miss_score.record_event(now);
        }
        state.health = health;
        state.recheck_at = now + RECHECK_INTERVAL;
        if health == Health::Silent {
            self.became_silent.notify_waiters();
        }
    }

    fn start_prober(self: &Arc<Self>, state: &mut NodeState) {
        // A prober that is finished but still set has ended with its runtime.
        if state.prober.as_ref().is_none_or(JoinHandle::is_finished) {
            state.prober = Some(tokio::spawn(self.clone().run_prober()));
        }
    }

    async fn run_prober(self: Arc<Self>) {
        while let Some(probe_at) = self.schedule_probe() {
            let now = Instant::now();
            if probe_at <= now {
                self.send_probe(now).await;
            } else {
                sleep_until(probe_at.min(now + self.probe_delay)).await;
            }
        }
    }

    /// Returns the time of the next probe. If none is needed, unregisters the prober.
    fn schedule_probe(&self) -> Option<Instant> {
        let mut state = self.state.lock();
        if state.watched_attempt_count > 0 && state.health != Health::Silent {
            return Some(state.silent_since + self.probe_delay);
        }
        if state.is_recheck_requested && state.health != Health::Healthy {
            return Some(state.recheck_at);
        }
        state.prober = None;
        None
    }

    async fn send_probe(&self, start: Instant) {
        let round_trip = {
            let mut state = self.state.lock();
            state.is_recheck_requested = false;
            state.round_trips[0].min(state.round_trips[1])
        };
        let mut probe = Box::pin(self.client.probe_readiness(PROBE_TIMEOUT));
        let status = match timeout(self.probe_delay + 2 * round_trip, &mut probe).await {
            Ok(status) => status,
            Err(_) => {
                self.record_silence(start);
                probe.await
            }
        };
        let Some(status) = status else {
            return self.record_silence(start);
        };
        let now = Instant::now();
        let mut state = self.state.lock();
        state.silent_since = now;
        state.round_trips = [state.round_trips[1], now - start];
        // A proxy that does not forward the route answers with 4xx.
        let health = if status < 500 {
            Health::Healthy
        } else {
            Health::Failing
        };
        self.set_health(&mut state, health, now);
    }

    /// Marks the node as silent, unless it has responded to anything after `since`.
    fn record_silence(&self, since: Instant) {
        let mut state = self.state.lock();
        if state.silent_since <= since {
            self.set_health(&mut state, Health::Silent, Instant::now());
        }
    }
}
