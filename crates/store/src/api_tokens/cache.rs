//! A node's copy of the token table, which stays readable while its storage is closed or stale.

use std::sync::Arc;
use std::time::Duration;

use arc_swap::ArcSwap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nilhaven_api::TokenFreshness;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::table::{SecretHash, TokenRecord, TokenTable};
use crate::error::Unavailability;
use crate::lease::read_current_state;
use crate::network::messages::Request;
use crate::node::Node;
use crate::replica::Replica;

/// How often a node without a lease fetches its peers' tables.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// The same until its table is first confirmed, during which it refuses queries.
const STARTUP_EXCHANGE_INTERVAL: Duration = Duration::from_millis(50);
const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(500);
/// Bounds the heartbeat rounds that requests with unknown tokens can cause.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(10);

/// The response to `Request::ApiTokens`.
#[derive(Clone, Default, Serialize, Deserialize)]
struct KnownTokens {
    table: TokenTable,
    /// `None` until the node has read its disk or has a confirmation. Never `Current`, which
    /// depends on the lease.
    freshness: Option<TokenFreshness>,
}

/// Any thread may read it without a lock. Only the store's thread writes it.
#[derive(Default)]
pub(crate) struct TokenCache {
    known: ArcSwap<KnownTokens>,
    /// When the last successful refresh started. It is locked during a refresh.
    refreshed_at: tokio::sync::Mutex<Option<Instant>>,
}

impl TokenCache {
    pub(super) fn find_record(
        &self,
        hash: &SecretHash,
    ) -> (Option<TokenRecord>, Option<TokenFreshness>) {
        let known = self.known.load();
        (known.table.find_record(hash), known.freshness)
    }

    pub(super) fn is_confirmed(&self) -> bool {
        self.known.load().freshness == Some(TokenFreshness::Confirmed)
    }

    /// Adopts the table of a state that includes everything committed.
    pub(crate) fn confirm_table(&self, current: &TokenTable) {
        self.update_table(current, Some(TokenFreshness::Confirmed), |table| {
            table.remove_abandoned_tokens(current);
            table.merge_table(current);
        });
    }

    fn merge_table(&self, other: &TokenTable, freshness: Option<TokenFreshness>) {
        self.update_table(other, freshness, |table| table.merge_table(other));
    }

    fn update_table(
        &self,
        source: &TokenTable,
        freshness: Option<TokenFreshness>,
        update: impl FnOnce(&mut TokenTable),
    ) {
        let known = self.known.load_full();
        if known.table != *source || known.freshness < freshness {
            let mut table = known.table.clone();
            update(&mut table);
            let freshness = known.freshness.max(freshness);
            self.known.store(Arc::new(KnownTokens { table, freshness }));
        }
    }
}

/// Brings the cache up to date with every change committed before the call. Concurrent calls share
/// one request to the leader.
pub(super) async fn refresh_tokens(node: &Node, timeout: Duration) -> Result<(), Unavailability> {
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

/// While the node has no lease, merges its peers' tables, so that it learns of revocations without
/// a leader. One confirmed peer confirms the result, and so do the disks of a majority.
pub(crate) async fn exchange_tokens(node: &Node) {
    let cache = &node.api_tokens;
    let confirmed = Some(TokenFreshness::Confirmed);
    loop {
        if !node.has_lease() {
            let mut disk_count = usize::from(cache.known.load().freshness.is_some());
            let peers = node.links.list_connected_peers().into_iter();
            let mut calls: FuturesUnordered<_> = peers
                .map(|peer| {
                    node.links
                        .call::<KnownTokens>(peer, Request::ApiTokens, EXCHANGE_TIMEOUT)
                })
                .collect();
            let mut has_confirmed_peer = false;
            while let Some(response) = calls.next().await {
                let KnownTokens { table, freshness } = response.unwrap_or_default();
                cache.merge_table(&table, None);
                disk_count += usize::from(freshness.is_some());
                has_confirmed_peer |= freshness == confirmed;
            }
            if has_confirmed_peer || disk_count > node.group.len() / 2 {
                cache.merge_table(&cache.known.load_full().table, confirmed);
            }
        }
        tokio::time::sleep(if cache.is_confirmed() {
            EXCHANGE_INTERVAL
        } else {
            STARTUP_EXCHANGE_INTERVAL
        })
        .await;
    }
}

/// Returns the response to `Request::ApiTokens`.
pub(crate) fn get_known_tokens(node: &Node) -> impl Serialize {
    node.api_tokens.known.load_full()
}
