//! Retries, hedging and node selection, over any HTTP implementation. [`crate::Client`] is built on it.

mod budget;
mod call;
mod health;
mod outliers;

use std::{
    sync::Arc,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use nilhaven_api::RefusalCause;
use parking_lot::Mutex;
use smallvec::SmallVec;
use tokio::time::Instant;

use self::budget::AttemptBudget;
pub use self::call::{CallOptions, Completion};
use self::health::MonitoredNode;
use self::outliers::exclude_outliers;

/// A running node answers a query within this time.
const QUERY_DEADLINE: Duration = Duration::from_millis(200);

/// A client for one node, as far as the pool itself uses it.
pub trait Probe: Send + Sync + 'static {
    /// Whether the client implements [`Self::reset_connections`]. Only then does a call send a second
    /// attempt to a node that has not answered the first.
    const CAN_RESET_CONNECTIONS: bool = false;

    /// Makes later attempts use new connections, because an attempt has had no response in time.
    fn reset_connections(&self) {}

    /// Returns the HTTP status of `GET /readyz`, or `None` without a response within `timeout`.
    fn probe_readiness(&self, timeout: Duration) -> impl Future<Output = Option<u16>> + Send;
}

/// What the result of an attempt means for its call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disposition {
    /// A success or a permanent error, which ends the call.
    Final,
    /// A provisional refusal with the cause `overloaded`.
    Overloaded,
    /// Any other provisional refusal.
    Provisional,
    /// An error response that may not recur.
    Transient {
        /// The `Retry-After` header, or zero.
        retry_after: Duration,
    },
    /// The node was not reached.
    NoResponse,
    /// Something other than a node answered, with a status that is not transient. It is retried like
    /// [`Self::NoResponse`], but ends the call once it is the latest result of every node.
    Misrouted,
}

impl Disposition {
    /// Classifies a refusal by its `final` and `cause` fields.
    pub fn for_refusal(is_final: bool, cause: RefusalCause) -> Self {
        match cause {
            _ if is_final => Self::Final,
            RefusalCause::Overloaded => Self::Overloaded,
            _ => Self::Provisional,
        }
    }
}

/// Returns whether a request that got HTTP `status` may succeed later or at another node.
pub fn is_transient_status(status: u16) -> bool {
    matches!(status, 408 | 429 | 500..)
}

/// One member's nodes and their health.
pub struct NodePool<N> {
    nodes: Vec<Arc<MonitoredNode<N>>>,
    budget: Mutex<AttemptBudget>,
    next_offset: AtomicUsize,
}

impl<N: Probe> NodePool<N> {
    /// See [`crate::ClientConfig::probe_delay`]. Panics if `clients` is empty.
    pub fn new(clients: Vec<N>, probe_delay: Duration) -> Self {
        let create_node = |client| Arc::new(MonitoredNode::new(client, probe_delay));
        Self {
            // Short-lived processes would otherwise all use the first node.
            next_offset: AtomicUsize::new(rand::random_range(0..clients.len())),
            nodes: clients.into_iter().map(create_node).collect(),
            budget: Mutex::new(AttemptBudget::new(Instant::now())),
        }
    }

    /// Returns the node indexes by health, with outliers last among the healthiest. The others of those start with
    /// `preferred_node`, or else rotate between calls.
    fn order_nodes(
        &self,
        preferred_node: Option<usize>,
        now: Instant,
    ) -> impl Iterator<Item = usize> {
        let mut nodes: SmallVec<[_; 8]> = (self.nodes.iter().enumerate())
            .map(|(index, node)| node.check_health(index, now))
            .collect();
        nodes.sort_unstable_by_key(|node| (node.health, node.index));
        let healthiest_count = nodes.partition_point(|node| node.health == nodes[0].health);
        let best = exclude_outliers(&mut nodes[..healthiest_count], self.nodes.len());
        let offset = (best.iter())
            .position(|node| Some(node.index) == preferred_node)
            .unwrap_or_else(|| self.next_offset.fetch_add(1, Ordering::Relaxed) % best.len());
        best.rotate_left(offset);
        nodes.into_iter().map(|node| node.index)
    }
}
