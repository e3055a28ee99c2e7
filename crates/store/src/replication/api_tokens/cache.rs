//! A node's copy of the token table, which stays readable while its storage is closed or stale.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use arc_swap::ArcSwap;
use nilhaven_api::TokenFreshness;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::inheritance::Inheritance;
use crate::replication::fence::Fence;
use crate::replication::fence::facts::Facts;
use crate::replication::lease::{LEASE_DURATION, read_current_state};
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::api_tokens::{SecretHash, TokenRecord, TokenTable};
use crate::types::clock::get_boot_time_ms;
use crate::types::error::Unavailability;
use crate::types::recovery_rules::get_required_copy_count;

const DEFAULT_TIMEOUT_MS: u64 = 3_600_000;
/// Bounds the heartbeat rounds that requests with unknown tokens can cause.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(10);

/// The response to `Request::ApiTokens`.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct KnownTokens {
    pub table: TokenTable,
    /// `None` until the node has read its disk or has a confirmation. Never `Current`, which
    /// depends on the lease.
    pub freshness: Option<TokenFreshness>,
}

/// Any thread may read it without a lock.
#[derive(Default)]
pub(crate) struct TokenCache {
    known: ArcSwap<KnownTokens>,
    /// See [`crate::StoreOptions::token_timeout_ms`].
    timeout_ms: u64,
    /// The boot time at which the last confirmation expires.
    confirmed_until_ms: AtomicU64,
    /// Whether a revocation can be acknowledged without this node.
    can_miss_revocation: bool,
    /// A further limit for such a node, while it has no lease of the fence.
    recently_confirmed_until_ms: AtomicU64,
    /// The same limit for [`TokenFreshness::Local`], for which unconfirmed siblings count too.
    recently_exchanged_until_ms: AtomicU64,
    /// The source of the fence's revocations. Its lock serializes the updates of `known`.
    facts: Mutex<Facts>,
    /// Notified when the table or `facts` has changed.
    pub(crate) tag_changes: Notify,
    /// Notified when the table has changed.
    pub(crate) changes: Notify,
    /// Whether the peers have had the time to correct the table from this node's disk.
    pub(crate) has_asked_peers: AtomicBool,
    /// When the last successful refresh started. It is locked during a refresh.
    refreshed_at: tokio::sync::Mutex<Option<Instant>>,
}

impl TokenCache {
    pub(crate) fn new(timeout_ms: Option<u64>, group_size: usize) -> Self {
        let default_timeout_ms = match can_miss_revocation(group_size) {
            true => DEFAULT_TIMEOUT_MS,
            false => u64::MAX,
        };
        Self {
            timeout_ms: timeout_ms.unwrap_or(default_timeout_ms),
            can_miss_revocation: can_miss_revocation(group_size),
            ..Self::default()
        }
    }

    pub(crate) fn find_record(
        &self,
        hash: &SecretHash,
        fence: &Fence,
    ) -> (Option<TokenRecord>, Option<TokenFreshness>) {
        // These are read first, so that `known` includes the tables that were merged before they were set.
        let has_asked_peers =
            self.has_asked_peers.load(Ordering::Acquire) && !self.is_isolated(fence);
        let max_freshness = match self.is_confirmed(fence) {
            true => TokenFreshness::Confirmed,
            false => TokenFreshness::Local,
        };
        let known = self.known.load();
        let freshness = (known.freshness.min(Some(max_freshness)))
            .filter(|&freshness| has_asked_peers || freshness > TokenFreshness::Local);
        (known.table.find_record(hash), freshness)
    }

    pub(crate) fn get_table(&self) -> TokenTable {
        self.known.load().table.clone()
    }

    pub(crate) fn is_confirmed(&self, fence: &Fence) -> bool {
        let now_ms = get_boot_time_ms();
        now_ms < self.confirmed_until_ms.load(Ordering::Acquire)
            && (!self.can_miss_revocation
                || now_ms < self.recently_confirmed_until_ms.load(Ordering::Acquire)
                || fence.has_lease())
    }

    /// Returns whether a revocation may have been acknowledged that no reachable node would show.
    pub(crate) fn is_isolated(&self, fence: &Fence) -> bool {
        self.can_miss_revocation
            && get_boot_time_ms() >= self.recently_exchanged_until_ms.load(Ordering::Acquire)
            && !fence.has_lease()
    }

    /// Applies the revocations in `facts` to the known tokens, and to those that are added later.
    pub(crate) fn set_facts(&self, new_facts: Facts) {
        let mut facts = self.facts.lock();
        *facts = new_facts;
        self.replace_known(KnownTokens::clone(&self.known.load()), &facts);
        self.tag_changes.notify_one();
    }

    fn replace_known(&self, mut known: KnownTokens, facts: &Facts) {
        known.table.revoke_matching(|hash| facts.is_revoked(hash));
        let known = Arc::new(known);
        if self.known.swap(known.clone()).table != known.table {
            self.changes.notify_one();
            self.tag_changes.notify_one();
        }
    }

    /// Dates a confirmation by its request, in boot time, because a pause can delay its response.
    pub(crate) fn record_confirmation_time(&self, requested_at_ms: u64) {
        let until_ms = requested_at_ms + LEASE_DURATION.as_millis() as u64;
        (self.recently_confirmed_until_ms).fetch_max(until_ms, Ordering::AcqRel);
        self.record_exchange_time(requested_at_ms);
    }

    /// Records that the tables of so many nodes are merged that one has each earlier revocation.
    pub(crate) fn record_exchange_time(&self, requested_at_ms: u64) {
        let until_ms = requested_at_ms + LEASE_DURATION.as_millis() as u64;
        (self.recently_exchanged_until_ms).fetch_max(until_ms, Ordering::AcqRel);
    }

    pub(crate) fn was_ever_confirmed(&self) -> bool {
        self.known.load().freshness == Some(TokenFreshness::Confirmed)
    }

    /// Adopts the table of a state that includes everything committed.
    pub(crate) fn confirm_table(&self, current: &TokenTable, inheritance: Inheritance) {
        self.update_table(current, Some(TokenFreshness::Confirmed), |table| {
            if inheritance == Inheritance::Refused {
                table.remove_unstored_tokens(current);
            }
            table.merge_table(current);
        });
    }

    pub(crate) fn merge_table(&self, other: &TokenTable, freshness: Option<TokenFreshness>) {
        self.update_table(other, freshness, |table| table.merge_table(other));
    }

    fn update_table(
        &self,
        source: &TokenTable,
        freshness: Option<TokenFreshness>,
        update: impl FnOnce(&mut TokenTable),
    ) {
        let facts = self.facts.lock();
        let known = self.known.load_full();
        if known.table != *source || known.freshness < freshness {
            let mut table = known.table.clone();
            update(&mut table);
            let freshness = known.freshness.max(freshness);
            self.replace_known(KnownTokens { table, freshness }, &facts);
        }
        if freshness == Some(TokenFreshness::Confirmed) {
            let until_ms = get_boot_time_ms().saturating_add(self.timeout_ms);
            self.confirmed_until_ms.store(until_ms, Ordering::Release);
        }
    }
}

/// A node that every revocation needs cannot miss an acknowledged one.
fn can_miss_revocation(group_size: usize) -> bool {
    get_required_copy_count(group_size) < group_size
}

/// Brings the cache up to date with every change committed before the call. Concurrent calls share
/// one request to the leader.
pub(crate) async fn refresh_tokens(node: &Node, timeout: Duration) -> Result<(), Unavailability> {
    let called_at = Instant::now();
    let deadline = called_at + timeout;
    let mut refreshed_at = tokio::time::timeout_at(deadline, node.api_tokens.refreshed_at.lock())
        .await
        .map_err(|_| Unavailability::Timeout)?;
    match *refreshed_at {
        Some(time) if time > called_at => return Ok(()),
        Some(time) => tokio::time::sleep_until(time + MIN_REFRESH_INTERVAL).await,
        None => {}
    }
    let started_at = Instant::now();
    let attempt =
        |replica: Arc<Replica>| async move { read_current_state(node, &replica, true).await };
    node.retry_until(deadline, attempt).await?;
    *refreshed_at = Some(started_at);
    Ok(())
}

/// Copies the stored table to the cache, at first and after each applied change.
pub(crate) async fn follow_stored_tokens(node: &Node, replica: &Replica) {
    let machine = &replica.storage.machine;
    loop {
        let table = machine.get_current().state.api_tokens.load_full();
        node.api_tokens
            .merge_table(&table, Some(TokenFreshness::Local));
        machine
            .wait_for_state(|current| !Arc::ptr_eq(&current.state.api_tokens.load(), &table))
            .await;
    }
}

/// Returns the response to `Request::ApiTokens`.
pub(crate) fn get_known_tokens(node: &Node) -> impl Serialize {
    KnownTokens::clone(&node.api_tokens.known.load())
}

#[cfg(test)]
mod tests {
    use nilhaven_api::{Caller, Credential, Scope, ScopeSet, TokenSecret};

    use super::*;
    use crate::tests::harness::{Group, apply, get_process, simulated_test, wait_until};

    #[apply(simulated_test)]
    async fn node_that_is_paused_across_a_revocation_refuses_the_token() {
        let group = Group::start(5).await;
        let leader = group.find_leader().await;
        let store = group.get_store((leader + 1) % 5);
        let holder = Caller {
            name: "operator".parse().unwrap(),
            scopes: ScopeSet::new(&[Scope::Admin]),
        };
        let secret = TokenSecret::generate();
        (store.create_api_token(holder, &secret, None).await)
            .unwrap()
            .unwrap();
        store.enable_fence([0; 32]);
        store.record_fence_read(|| Duration::ZERO);
        get_process(store).pause();
        wait_until("the lease has expired", || !store.is_ready()).await;
        let revocation = (group.get_store(leader)).revoke_api_token("config".parse().unwrap());
        revocation.await.unwrap().unwrap();
        tokio::time::sleep(LEASE_DURATION).await;

        // A request can be handled before the store's thread has resumed.
        let find_caller = |freshness| store.find_caller(Credential::Config, freshness);
        assert!(find_caller(TokenFreshness::Confirmed).await.is_err());
        get_process(store).resume();
        wait_until("the node has a lease", || store.is_ready()).await;
        assert!(store.has_confirmed_api_tokens());
        assert!(matches!(find_caller(TokenFreshness::Local).await, Ok(None)));
    }

    #[test]
    fn a_confirmation_expires_by_default_only_if_the_node_can_miss_a_revocation() {
        for (timeout_ms, group_size, expected_hours) in [
            (None, 3, None),
            (None, 4, Some(1)),
            (None, 5, Some(1)),
            (Some(7_200_000), 3, Some(2)),
        ] {
            let (cache, start_ms) = (TokenCache::new(timeout_ms, group_size), get_boot_time_ms());
            assert!(!cache.is_confirmed(&Fence::new(Default::default())));
            cache.confirm_table(&TokenTable::default(), Inheritance::Allowed);
            let until_ms = cache.confirmed_until_ms.load(Ordering::Acquire);
            let hours = (until_ms < u64::MAX).then(|| (until_ms - start_ms) / 3_600_000);
            assert_eq!(hours, expected_hours, "{timeout_ms:?} {group_size}");
        }
    }
}
