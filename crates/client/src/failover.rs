//! Retries, hedging and node selection.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep_until};

use crate::{ClientError, NodeClient, RetryPolicy, request::Request};

/// Time for which a node that failed or was overtaken by a hedge is tried last.
const SUSPICION_PERIOD: Duration = Duration::from_secs(5);
const INITIAL_BACKOFF: Duration = Duration::from_millis(25);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// One member's nodes, and which of them failed lately.
pub(crate) struct NodePool {
    pub nodes: Vec<NodeClient>,
    suspected_until: Mutex<Vec<Instant>>,
    next_offset: AtomicUsize,
}

/// A node that has no attempt of the current call in flight.
struct IdleNode {
    index: usize,
    not_before: Instant,
    backoff: Duration,
}

impl NodePool {
    pub fn new(nodes: Vec<NodeClient>) -> Self {
        Self {
            suspected_until: Mutex::new(vec![Instant::now(); nodes.len()]),
            // Short-lived processes would otherwise all use the first node.
            next_offset: AtomicUsize::new(rand::random_range(0..nodes.len())),
            nodes,
        }
    }

    /// Sends `request` until a response is accepted, an error is permanent, or `policy.timeout`
    /// passes. At most one attempt per node is in flight.
    ///
    /// A response for which `is_final` is false is retried `provisional_retries` times, and is
    /// the result if no final one arrives.
    pub async fn execute<T: DeserializeOwned>(
        &self,
        request: &Request<'_>,
        policy: RetryPolicy,
        is_final: impl Fn(&T) -> bool,
        mut provisional_retries: u32,
    ) -> Result<T, ClientError> {
        let start = Instant::now();
        let deadline = start + policy.timeout;
        let mut idle_nodes = self.order_nodes(start);
        let mut attempts = FuturesUnordered::new();
        let mut hedge_at = start;
        let mut last_started = None;
        let mut result = Err(ClientError::Timeout {
            timeout: policy.timeout,
        });
        loop {
            let now = Instant::now();
            let next_start = idle_nodes.front().map(|node| node.not_before.max(hedge_at));
            let wake_at = next_start.unwrap_or(deadline).min(deadline);
            if now >= deadline || (attempts.is_empty() && wake_at == deadline) {
                return result;
            }
            if wake_at <= now
                && let Some(node) = idle_nodes.pop_front()
            {
                if let Some(unresponsive) = last_started.replace(node.index) {
                    self.suspect_node(unresponsive, now);
                }
                hedge_at = now + policy.hedge_delay;
                attempts.push(async move {
                    let client = &self.nodes[node.index];
                    let body = client.send_request(request).await;
                    (node, body.and_then(|body| client.parse_json::<T>(&body)))
                });
                continue;
            }
            let (node, outcome) = tokio::select! {
                biased;
                Some(completed) = attempts.next() => completed,
                () = sleep_until(wake_at) => continue,
            };

            let now = Instant::now();
            let mut retry_delay = node.backoff.mul_f64(rand::random_range(0.5..1.0));
            match outcome {
                Ok(response) if is_final(&response) || provisional_retries == 0 => {
                    return Ok(response);
                }
                Ok(response) => {
                    provisional_retries -= 1;
                    result = Ok(response);
                }
                Err(error) if error.is_transient() => {
                    if let ClientError::Problem {
                        retry_after: Some(delay),
                        ..
                    } = &error
                    {
                        retry_delay += *delay;
                    }
                    if is_more_informative(&error, &result) {
                        result = Err(error);
                    }
                }
                Err(error) => return Err(error),
            }
            self.suspect_node(node.index, now);
            hedge_at = now;
            let node = IdleNode {
                not_before: now + retry_delay,
                backoff: (node.backoff * 2).min(MAX_BACKOFF),
                ..node
            };
            let position = idle_nodes.partition_point(|other| other.not_before <= node.not_before);
            idle_nodes.insert(position, node);
        }
    }

    /// Returns the healthy nodes in round-robin order, then the suspected ones, oldest first.
    fn order_nodes(&self, now: Instant) -> VecDeque<IdleNode> {
        let suspected_until = self.suspected_until.lock();
        let mut indices: Vec<usize> = (0..self.nodes.len()).collect();
        indices.sort_by_key(|&index| suspected_until[index].max(now));
        let healthy_count = indices.partition_point(|&index| suspected_until[index] <= now);
        let offset = self.next_offset.fetch_add(1, Ordering::Relaxed);
        indices[..healthy_count].rotate_left(offset.checked_rem(healthy_count).unwrap_or(0));
        let create_idle_node = |index| IdleNode {
            index,
            not_before: now,
            backoff: INITIAL_BACKOFF,
        };
        indices.into_iter().map(create_idle_node).collect()
    }

    fn suspect_node(&self, index: usize, now: Instant) {
        self.suspected_until.lock()[index] = now + SUSPICION_PERIOD;
    }
}

/// A refusal or a running node's problem document explains more than a stopped node's error.
fn is_more_informative<T>(error: &ClientError, current: &Result<T, ClientError>) -> bool {
    match current {
        Ok(_) => false,
        Err(ClientError::Problem { .. }) => matches!(error, ClientError::Problem { .. }),
        Err(_) => true,
    }
}
