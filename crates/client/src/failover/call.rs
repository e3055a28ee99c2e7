//! The attempts of one call.

use std::time::Duration;

use futures::{FutureExt, Stream, StreamExt, future::join_all, stream::FuturesUnordered};
use smallvec::SmallVec;
use tokio::time::{Instant, sleep_until};

use super::{Disposition, NodePool, Probe, QUERY_DEADLINE, health::Health, outliers};
use crate::RetryPolicy;

const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// A denied hedge is tried again after this time at most, by when a probe has shown a silent node.
const MAX_DENIAL_DELAY: Duration = Duration::from_millis(500);
/// Longer timeouts and hedge delays are cut to this, so that adding them to an instant cannot overflow.
const MAX_DELAY: Duration = Duration::from_secs(365 * 86_400);
/// The latest time in a call until which a refusal waits. The margin is for the timer's resolution.
const MAX_REFUSAL_DELAY: Duration = QUERY_DEADLINE.saturating_sub(Duration::from_millis(2));

/// The parameters of one call.
#[derive(Clone, Copy, Debug)]
pub struct CallOptions {
    /// The timeout and the hedge delay.
    pub policy: RetryPolicy,
    /// Whether a silent node is probed, and hedged as soon as the probe fails, and whether misses count against a node.
    pub is_query: bool,
    /// Number of times that a provisional refusal is retried.
    pub provisional_retries: u32,
    /// The node to try first, unless it is an outlier or another is healthier.
    pub preferred_node: Option<usize>,
}

/// The end of a call.
pub struct Completion<T, S> {
    /// The final result, or else the most informative one, or `None` if no attempt ended before the timeout.
    pub result: Option<T>,
    /// The results of the attempts that are still in flight. Dropping the stream cancels them.
    pub remaining: S,
}

impl<N: Probe> NodePool<N> {
    /// Calls `send_attempt` with a node's index and client until a result is final or the timeout passes. At most one
    /// attempt per node is in flight, except for one repeat after every node has been tried.
    ///
    /// A provisional refusal that is not retried waits for the attempts in flight, until their nodes are silent or the
    /// query's deadline is due.
    pub async fn execute_call<'a, T, F: Future<Output = (T, Disposition)>>(
        &'a self,
        options: CallOptions,
        mut send_attempt: impl FnMut(usize, &'a N) -> F,
    ) -> Completion<T, impl Stream<Item = T> + Unpin> {
        let mut now = Instant::now();
        let deadline = now + options.policy.timeout.min(MAX_DELAY);
        let refusal_deadline = deadline.min(now + MAX_REFUSAL_DELAY);
        let mut call = Call::new(self, options, now);
        let mut attempts = FuturesUnordered::new();
        let mut best: Option<(T, Disposition)> = None;
        while now < deadline {
            if let Some(index) = call.start_attempt(now) {
                let node = &self.nodes[index];
                let guard = call.is_watched().then(|| node.watch_attempt(now));
                attempts.push(send_attempt(index, &node.client).map(move |result| {
                    drop(guard);
                    (index, now, result)
                }));
            }
            let wake_at = call
                .get_next_start()
                .map_or(deadline, |time| time.min(deadline));
            if attempts.is_empty() && wake_at == deadline {
                break;
            }
            let completed = tokio::select! {
                biased;
                Some(completed) = attempts.next() => Some(completed),
                () = call.wait_for_silence() => None,
                () = sleep_until(wake_at) => None,
            };
            now = Instant::now();
            if let Some(attempt) = completed {
                let (index, disposition) = call.record_result(attempt, &mut best, now);
                if !call.schedule_retry(index, disposition, now) {
                    break;
                }
            }
        }
        if let Some(index) = call.awaited_node.filter(|_| now >= deadline) {
            self.nodes[index].client.reset_connections();
        }
        while !attempts.is_empty()
            && matches!(
                best,
                Some((_, Disposition::Overloaded | Disposition::Provisional))
            )
        {
            let silences =
                (call.busy_nodes.iter()).map(|&index| self.nodes[index].wait_until_silent());
            let attempt = tokio::select! {
                biased;
                Some(completed) = attempts.next() => completed,
                _ = join_all(silences) => break,
                () = sleep_until(refusal_deadline) => break,
            };
            call.record_result(attempt, &mut best, Instant::now());
        }
        Completion {
            result: best.map(|(result, _)| result),
            remaining: attempts.map(|(_, _, (result, _))| result),
        }
    }
}

/// A refusal or a running node's problem document explains more than a stopped node's error.
fn rank_result(disposition: Disposition) -> u8 {
    match disposition {
        Disposition::NoResponse | Disposition::Misrouted => 0,
        Disposition::Transient { .. } => 1,
        Disposition::Overloaded | Disposition::Provisional => 2,
        Disposition::Final => 3,
    }
}

/// Decides which node gets the call's next attempt, and when.
struct Call<'a, N> {
    pool: &'a NodePool<N>,
    options: CallOptions,
    /// The nodes without an attempt in flight, in the order in which they are tried.
    idle_nodes: SmallVec<[IdleNode; 5]>,
    /// The node of each attempt in flight.
    busy_nodes: SmallVec<[usize; 2]>,
    /// The node of the newest attempt, while that is in flight. Another attempt is then a hedge.
    awaited_node: Option<usize>,
    hedge_at: Instant,
    /// Whether `hedge_at` was advanced because the awaited node failed a probe.
    is_early_hedge: bool,
    /// Whether that can still happen; once for each attempt.
    may_hedge_early: bool,
    /// Whether a node may still get a second attempt beside one in flight.
    may_repeat: bool,
    failure_count: usize,
    /// The nodes whose latest result is [`Disposition::Misrouted`].
    misrouted_nodes: SmallVec<[usize; 2]>,
}

struct IdleNode {
    index: usize,
    not_before: Instant,
    /// Whether the node has an attempt in flight, whose connection may be dead.
    is_repeat: bool,
}

impl<'a, N: Probe> Call<'a, N> {
    fn new(pool: &'a NodePool<N>, options: CallOptions, now: Instant) -> Self {
        pool.budget.lock().record_call(now);
        let indexes = pool.order_nodes(options.preferred_node, now);
        Self {
            pool,
            options,
            idle_nodes: indexes
                .map(|index| IdleNode {
                    index,
                    not_before: now,
                    is_repeat: false,
                })
                .collect(),
            busy_nodes: SmallVec::new(),
            awaited_node: None,
            hedge_at: now,
            is_early_hedge: false,
            may_hedge_early: false,
            may_repeat: N::CAN_RESET_CONNECTIONS,
            failure_count: 0,
            misrouted_nodes: SmallVec::new(),
        }
    }

    fn is_watched(&self) -> bool {
        self.options.is_query && self.pool.nodes.len() > 1
    }

    fn get_next_start(&self) -> Option<Instant> {
        let earliest = self.idle_nodes.iter().map(|node| node.not_before).min()?;
        Some(earliest.max(self.hedge_at))
    }

    /// Returns the node that gets an attempt now, if any.
    fn start_attempt(&mut self, now: Instant) -> Option<usize> {
        if now < self.hedge_at {
            return None;
        }
        let (health, position) = (self.idle_nodes.iter().enumerate())
            .filter(|(_, node)| node.not_before <= now)
            .map(|(position, node)| (self.pool.nodes[node.index].get_health(), position))
            .min()?;
        self.hedge_at = now + self.options.policy.hedge_delay.min(MAX_DELAY);
        if let Some(awaited_node) = self.awaited_node
            && !self.admit_hedge(awaited_node, health, now)
        {
            self.hedge_at = (self.hedge_at).clamp(now + INITIAL_BACKOFF, now + MAX_DENIAL_DELAY);
            return None;
        }
        self.may_hedge_early = self.is_watched();
        let IdleNode {
            index, is_repeat, ..
        } = self.idle_nodes.remove(position);
        if is_repeat {
            self.may_repeat = false;
            self.pool.nodes[index].client.reset_connections();
        } else if self.may_repeat && self.idle_nodes.is_empty() {
            self.idle_nodes.push(IdleNode {
                index,
                not_before: self.hedge_at,
                is_repeat: true,
            });
        }
        self.busy_nodes.push(index);
        self.awaited_node = Some(index);
        self.awaited_node
    }

    fn admit_hedge(&mut self, awaited_node: usize, target_health: Health, now: Instant) -> bool {
        let node = &self.pool.nodes[awaited_node];
        let is_early = std::mem::take(&mut self.is_early_hedge);
        if is_early && target_health == Health::Silent {
            return false;
        }
        if !is_early {
            node.client.reset_connections();
        }
        // A node that is still silent after the whole hedge delay is not working on the first attempt.
        if !is_early && node.get_health() == Health::Silent && target_health == Health::Healthy {
            return true;
        }
        node.record_overdue_attempt(now);
        self.pool.budget.lock().try_acquire_attempt(now)
    }

    /// Makes a hedge due when the awaited node fails a probe. Otherwise it never returns.
    async fn wait_for_silence(&mut self) {
        match self.awaited_node.filter(|_| self.may_hedge_early) {
            Some(index) => self.pool.nodes[index].wait_until_silent().await,
            None => std::future::pending().await,
        }
        (self.is_early_hedge, self.may_hedge_early) = (true, false);
        self.hedge_at = Instant::now();
    }

    /// Counts a completed attempt, keeps its result unless `best` is better, and returns its node and disposition.
    fn record_result<T>(
        &mut self,
        (index, started_at, (result, disposition)): (usize, Instant, (T, Disposition)),
        best: &mut Option<(T, Disposition)>,
        now: Instant,
    ) -> (usize, Disposition) {
        let rank = rank_result(disposition);
        if best.as_ref().is_none_or(|best| rank >= rank_result(best.1)) {
            *best = Some((result, disposition));
        }
        if let Some(position) = self.busy_nodes.iter().position(|&node| node == index) {
            self.busy_nodes.swap_remove(position);
        }
        let is_miss = self.options.is_query && outliers::is_miss(disposition, now - started_at);
        self.pool.nodes[index].record_result(disposition, is_miss, now);
        (index, disposition)
    }

    /// Handles the end of the attempt at node `index`. Returns false if no other attempt may start.
    fn schedule_retry(&mut self, index: usize, disposition: Disposition, now: Instant) -> bool {
        self.misrouted_nodes.retain(|node| *node != index);
        let retry_after = match disposition {
            Disposition::Final => return false,
            Disposition::Overloaded | Disposition::Provisional => {
                if self.options.provisional_retries == 0
                    || !self.pool.budget.lock().try_acquire_attempt(now)
                {
                    return false;
                }
                self.options.provisional_retries -= 1;
                Duration::ZERO
            }
            Disposition::Transient { retry_after } => retry_after,
            Disposition::NoResponse => Duration::ZERO,
            Disposition::Misrouted => {
                self.misrouted_nodes.push(index);
                if self.misrouted_nodes.len() == self.pool.nodes.len() {
                    return false;
                }
                Duration::ZERO
            }
        };
        let round = (self.failure_count / self.pool.nodes.len()) as u32;
        let backoff = MAX_BACKOFF.min(INITIAL_BACKOFF * 2_u32.saturating_pow(round));
        let not_before = now + retry_after + backoff.mul_f64(rand::random_range(0.5..1.0));
        self.idle_nodes.retain(|node| node.index != index);
        self.idle_nodes.push(IdleNode {
            index,
            not_before,
            is_repeat: false,
        });
        self.failure_count += 1;
        if self.awaited_node == Some(index) {
            (self.awaited_node, self.hedge_at, self.is_early_hedge) = (None, now, false);
        }
        true
    }
}
