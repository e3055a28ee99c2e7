//! Spreads tokens and revocations between a member's nodes, and into a replicated table that lacks them.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, future};
use nilhaven_api::{TokenFreshness, TokenName};
use tokio::time::{Instant, sleep};

use crate::replication::api_tokens::cache::KnownTokens;
use crate::replication::api_tokens::inheritance::Inheritance;
use crate::replication::lease::read_current_state;
use crate::replication::network::messages::Request;
use crate::replication::node::Node;
use crate::replication::recovery::history::HistoryRequirement;
use crate::replication::replica::Replica;
use crate::replication::writer::{commit_operations, wait_for_publication};
use crate::state::api_tokens::TokenTable;
use crate::state::operations::Operation;
use crate::types::clock::get_boot_time_ms;
use crate::types::error::Unavailability;
use crate::types::recovery_rules::get_required_copy_count;

/// How often a node without a lease fetches its peers' tables.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(1);
/// The same until its table is first confirmed, during which it refuses queries.
const STARTUP_EXCHANGE_INTERVAL: Duration = Duration::from_millis(50);
/// The same while a committed revocation is being applied.
const REVOCATION_EXCHANGE_INTERVAL: Duration = Duration::from_millis(10);
const EXCHANGE_TIMEOUT: Duration = Duration::from_millis(500);
/// How long a starting node waits for missing peers before it uses its own table for diagnosis.
const MISSING_PEER_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a revocation waits for the aggregators to have its tag and its witness. It is below the
/// clients' hedge delay of 2 s, because the hedge of a token that revokes itself gets 401.
const AGGREGATOR_TIMEOUT: Duration = Duration::from_millis(1_500);
/// Tokens whose changes share a log entry. That is at most 200 KB.
const MAX_TOKENS_PER_ENTRY: usize = 1000;

/// Merges the tables of the connected peers into the cache, and returns their responses.
async fn fetch_peer_tables(node: &Node) -> Vec<KnownTokens> {
    let peers = node.links.list_connected_peers().into_iter();
    peers
        .map(|peer| {
            node.links
                .call::<KnownTokens>(peer, Request::ApiTokens, EXCHANGE_TIMEOUT)
        })
        .collect::<FuturesUnordered<_>>()
        .filter_map(|response| future::ready(response.ok()))
        .inspect(|known| node.api_tokens.merge_table(&known.table, None))
        .collect()
        .await
}

/// Without a lease, merges the peers' tables, so that the node learns of revocations without a
/// leader. With one, commits what the replicated table lacks.
pub(crate) async fn exchange_tokens(node: &Node) {
    let (cache, started_at) = (&node.api_tokens, Instant::now());
    // Any set of this many nodes includes one that holds each acknowledged revocation. Only confirmed
    // nodes count: any other may have started from an old or empty disk.
    let quorum_size = node.group.len() + 1 - get_required_copy_count(node.group.len());
    loop {
        match node.lease.read_state(|state| state.api_tokens.load_full()) {
            Ok(stored)
                if TokenTable::clone(&stored)
                    .apply_table(&cache.get_table())
                    .is_empty() => {}
            Ok(_) => {
                if let Err(cause) = reconcile_tokens(node, &TokenTable::default()).await {
                    tracing::debug!(%cause, "cannot replicate the API tokens that this node knows");
                }
            }
            Err(_) => {
                let requested_at_ms = get_boot_time_ms();
                let responses = fetch_peer_tables(node).await;
                let confirmed = Some(TokenFreshness::Confirmed);
                let is_confirmed = |known: &&KnownTokens| known.freshness == confirmed;
                if responses.iter().filter(is_confirmed).count() >= quorum_size {
                    cache.merge_table(&TokenTable::default(), confirmed);
                    cache.record_confirmation_time(requested_at_ms);
                }
                if responses.len() + 1 >= quorum_size {
                    cache.record_exchange_time(requested_at_ms);
                }
                if responses.len() + 1 == node.group.len()
                    || started_at.elapsed() > MISSING_PEER_TIMEOUT
                {
                    cache.has_asked_peers.store(true, Ordering::Release);
                }
            }
        }
        sleep(if cache.was_ever_confirmed() {
            EXCHANGE_INTERVAL
        } else {
            STARTUP_EXCHANGE_INTERVAL
        })
        .await;
    }
}

/// Commits the tokens and revocations of the cache and of `restored` that the replicated table
/// lacks. Returns the resulting table, which includes every change acknowledged before the call.
pub(crate) async fn reconcile_tokens(
    node: &Node,
    restored: &TokenTable,
) -> Result<TokenTable, Unavailability> {
    let deadline = Instant::now() + node.get_request_timeout();
    let attempt = |replica: Arc<Replica>| async move {
        read_current_state(node, &replica, true).await?;
        Ok(Inheritance::read(node, &replica))
    };
    let (stored, inheritance) = node.retry_until(deadline, attempt).await?;
    let plan_changes = || {
        let (mut source, mut table) = (node.api_tokens.get_table(), TokenTable::clone(&stored));
        if inheritance != Inheritance::Allowed
            && source.remove_unstored_tokens(&stored)
            && inheritance == Inheritance::Undecided
        {
            return Err(Unavailability::UnverifiedHistory);
        }
        source.merge_table(restored);
        let groups = table.apply_table(&source);
        Ok((table, groups))
    };
    let (table, groups) = plan_changes()?;
    if groups.is_empty() {
        return Ok(table);
    }
    // A peer may know that one of the tokens is revoked.
    fetch_peer_tables(node).await;
    let (table, groups) = plan_changes()?;
    for chunk in groups.chunks(MAX_TOKENS_PER_ENTRY) {
        let operations = chunk
            .iter()
            .flatten()
            .copied()
            .map(Operation::ChangeApiToken);
        commit_operations(node, operations.collect(), HistoryRequirement::Any).await?;
    }
    let token_count = groups.len();
    tracing::info!(
        token_count,
        "replicated the API tokens and revocations that the store lacked"
    );
    node.api_tokens.merge_table(&table, None);
    Ok(table)
}

/// Commits the tokens and revocations of this node and of its connected peers.
pub(crate) async fn commit_known_tokens(node: &Node) -> Result<(), Unavailability> {
    fetch_peer_tables(node).await;
    reconcile_tokens(node, &TokenTable::default())
        .await
        .map(drop)
}

/// Waits until the committed revocation of `name` is in effect on as many nodes as have logged it.
/// A follower that has only logged it would not apply it without a leader.
///
/// Returns whether the fence has stored its tag, so that no node can miss it and no older disk undo it.
pub(crate) async fn wait_for_revocation(
    node: &Node,
    name: TokenName,
) -> Result<bool, Unavailability> {
    let deadline = Instant::now() + node.get_request_timeout();
    while count_revoking_nodes(node, name).await < get_required_copy_count(node.group.len()) {
        if Instant::now() >= deadline {
            return Err(Unavailability::Timeout);
        }
        sleep(REVOCATION_EXCHANGE_INTERVAL).await;
    }
    let wait_for_tag = async {
        while !store_revocation_tags(node, name) {
            sleep(REVOCATION_EXCHANGE_INTERVAL).await;
        }
    };
    // The witness shows a group on older volumes that it is behind.
    let stored = future::join(wait_for_tag, wait_for_publication(node));
    let _ = tokio::time::timeout(AGGREGATOR_TIMEOUT, stored).await;
    Ok(store_revocation_tags(node, name))
}

/// Returns the number of nodes that have applied the revocation of `name`, or 0 if this node has not.
async fn count_revoking_nodes(node: &Node, name: TokenName) -> usize {
    let responses = fetch_peer_tables(node).await;
    let peers = (responses.iter()).filter(|known| known.table.is_revoked(name));
    match node.api_tokens.get_table().is_revoked(name) {
        true => peers.count() + 1,
        false => 0,
    }
}

/// Returns whether the fence has stored the revocation of `name`.
fn store_revocation_tags(node: &Node, name: TokenName) -> bool {
    let (fence, table) = (&node.history.fence, node.api_tokens.get_table());
    let tags: Vec<_> = (table.list_revoked())
        .filter(|&(_, other)| other == name)
        .map(|(hash, _)| fence.facts.borrow().compute_revocation_tag(hash))
        .collect();
    fence.store_tags(&tags)
}
