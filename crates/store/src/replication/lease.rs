//! The freshness lease, which bounds how stale a lookup can be.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use arc_swap::ArcSwapOption;
use tokio::time::Instant;

use crate::replication::api_tokens::inheritance::Inheritance;
use crate::replication::expiry_check::check_expiry;
use crate::replication::network::messages::Request;
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::applied::State;
use crate::types::clock::get_boot_time_ms;
use crate::types::error::{Stale, Unavailability};
use crate::types::log_ids::LogId;
use crate::types::runtime::spawn_blocking;

/// A lookup includes every write that was acknowledged at least this long before it.
pub const LEASE_DURATION: Duration = Duration::from_secs(3);
/// A follower renews on the first leader message after this time, so that the request shares a
/// wake-up and a packet with its response to that message.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(450);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_millis(900);
/// A younger lease can wait for the leader's periodic heartbeat round instead of causing one.
const URGENT_LEASE_AGE_MS: u64 = 1_100;
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
pub(crate) const READ_INDEX_TIMEOUT: Duration = Duration::from_secs(2);

/// `state` includes everything that was committed at `requested_at_ms`, in boot time.
struct Grant {
    state: Arc<State>,
    requested_at_ms: u64,
}

impl Grant {
    fn get_age_ms(&self) -> u64 {
        get_boot_time_ms().saturating_sub(self.requested_at_ms)
    }
}

#[derive(Default)]
pub(crate) struct Lease {
    grant: ArcSwapOption<Grant>,
}

impl Lease {
    /// Runs `read` on the state if the lease is valid.
    pub(crate) fn read_state<T>(&self, read: impl FnOnce(&State) -> T) -> Result<T, Stale> {
        match &*self.grant.load() {
            Some(grant) if grant.get_age_ms() < LEASE_DURATION.as_millis() as u64 => {
                Ok(read(&grant.state))
            }
            _ => Err(Stale),
        }
    }

    pub(crate) fn get_age_ms(&self) -> Option<u64> {
        self.grant.load().as_deref().map(Grant::get_age_ms)
    }

    pub(crate) fn revoke(&self) {
        if let Some(previous) = self.grant.swap(None) {
            drop_after_readers(previous);
        }
    }

    fn extend(&self, grant: Grant) {
        let state = Arc::as_ptr(&grant.state);
        let previous = self.grant.swap(Some(Arc::new(grant)));
        // After a snapshot, dropping the last reference closes and deletes the superseded state.
        if let Some(previous) = previous.filter(|previous| Arc::as_ptr(&previous.state) != state) {
            spawn_blocking(move || drop_after_readers(previous));
        }
    }
}

/// Outlives the lookups in progress, so that none of them closes a database.
fn drop_after_readers(grant: Arc<Grant>) {
    while Arc::strong_count(&grant) > 1 {
        std::thread::yield_now();
    }
}

/// Returns a state that includes everything committed before this call.
pub(crate) async fn read_current_state(
    node: &Node,
    replica: &Replica,
    is_urgent: bool,
) -> Result<Arc<State>, Unavailability> {
    let (request, requested_at_ms) = (Request::ReadIndex { is_urgent }, get_boot_time_ms());
    let read_index: LogId = replica
        .call_leader(|leader| node.links.call(leader, request, READ_INDEX_TIMEOUT))
        .await?;
    replica.record_leader_contact();
    let mut applied_leader = None;
    let applied = replica.storage.machine.wait_for_state(|current| {
        applied_leader = current.progress.applied.map(|log_id| log_id.leader_id);
        current.progress.applied >= Some(read_index)
    });
    let state = tokio::time::timeout(LEASE_DURATION, applied)
        .await
        .map_err(|_| Unavailability::Recovering)?;
    // A higher log ID of another leader proves nothing: the disk may be from another history.
    if applied_leader != Some(read_index.leader_id) {
        return Err(Unavailability::Recovering);
    }
    let (tokens, inheritance) = Inheritance::read(node, replica);
    node.api_tokens.confirm_table(&tokens, inheritance);
    node.api_tokens.record_confirmation_time(requested_at_ms);
    Ok(state)
}

pub(crate) async fn run_lease_renewal(node: &Node, replica: &Replica) {
    loop {
        let (requested_at, requested_at_ms) = (Instant::now(), get_boot_time_ms());
        let is_urgent = node
            .lease
            .get_age_ms()
            .is_none_or(|age_ms| age_ms > URGENT_LEASE_AGE_MS);
        let Ok(state) = read_current_state(node, replica, is_urgent).await else {
            node.renewal_failures.notify_one();
            tokio::time::sleep(RETRY_INTERVAL).await;
            continue;
        };
        node.directory.attestor.clear_wait();
        check_expiry(node, replica);
        (node.had_relay_majority).store(node.has_relay_majority(), Ordering::Release);
        node.lease.extend(Grant {
            state,
            requested_at_ms,
        });
        let next_occasion = async {
            while requested_at.elapsed() < MIN_RENEWAL_INTERVAL {
                replica.leader_messages.notified().await;
            }
        };
        let _ = tokio::time::timeout_at(requested_at + MAX_RENEWAL_INTERVAL, next_occasion).await;
    }
}
