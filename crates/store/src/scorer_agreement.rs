//! Replicates the scorer with which a majority of the member's nodes is configured.
//!
//! The leader's own table would make levels change back and forth with leadership.

use std::time::Duration;

use futures::future::join_all;
use nilhaven_scoring::ScorerSettings;
use openraft::async_runtime::WatchReceiver;

use crate::error::Unavailability;
use crate::network::messages::Request;
use crate::node::Node;
use crate::raft_types::Operation;
use crate::replica::Replica;
use crate::storage::machine::AppliedState;
use crate::writer::withdraw_cover;

const POLL_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) async fn run_scorer_agreement(node: &Node, replica: &Replica) {
    tokio::join!(
        replicate_scorer(node, replica),
        raise_format_when_needed(node, replica)
    );
}

/// A node reads its configuration only when it starts, and every start changes the membership.
async fn replicate_scorer(node: &Node, replica: &Replica) {
    let mut server_metrics = replica.raft.server_metrics();
    loop {
        let is_settled = !replica.raft.is_leader() || update_scorer(node, replica).await.is_ok();
        tokio::select! {
            result = server_metrics.changed() => if result.is_err() { return },
            () = tokio::time::sleep(RETRY_INTERVAL), if !is_settled => {}
        }
    }
}

/// Fails if a later poll may give another result.
async fn update_scorer(node: &Node, replica: &Replica) -> Result<(), Unavailability> {
    let poll = |&peer| node.links.call(peer, Request::GetScorer, POLL_TIMEOUT);
    let replies: Vec<Result<ScorerSettings, _>> = join_all(node.group.iter().map(poll)).await;
    let configured = replies.iter().flatten();
    let majority = configured.clone().find(|&scorer| {
        configured.clone().filter(|&other| other == scorer).count() * 2 > node.group.len()
    });
    replica.get_read_index_as_leader(true).await?;
    let machine = &replica.storage.machine;
    let current = machine.inspect_progress(|progress| progress.scorer.clone());
    let configured = majority.or(current.as_ref()).unwrap_or(&node.scorer);
    let is_upgraded = node.links.are_all_peers_upgraded();
    let scorer = select_scorer(configured, current.as_ref(), is_upgraded);
    if Some(scorer) != current.as_ref() {
        // A switch to a service with a floor changes no level until its first sweep ends.
        let starts_switch =
            scorer.has_floor() && matches!(current, Some(ScorerSettings::BuiltIn(_)));
        if current.is_some() && !starts_switch {
            withdraw_cover(node).await?;
        }
        let operation = Operation::SetScorer(scorer.clone());
        replica.commit_operation(node, operation).await?;
        tracing::info!("replicated the member's scorer");
    }
    if configured.uses_service() && !scorer.has_floor() {
        return Err(Unavailability::Disconnected);
    }
    match majority {
        Some(_) => Ok(()),
        None => replies.into_iter().try_for_each(|reply| reply.map(drop)),
    }
}

/// Returns the scorer to replicate. A node of release 0.3.0 cannot decode one with a floor, and any
/// absent node may be one, so that needs `is_upgraded`.
fn select_scorer<'a>(
    configured: &'a ScorerSettings,
    current: Option<&'a ScorerSettings>,
    is_upgraded: bool,
) -> &'a ScorerSettings {
    match current {
        _ if !configured.uses_service() => configured,
        Some(current) if current.has_floor() || !is_upgraded => current,
        _ if is_upgraded => &ScorerSettings::ServiceWithFloor,
        _ => &ScorerSettings::Service,
    }
}

/// Once the state has a scorer with a floor, makes release 0.3.0 refuse the data directory, which it
/// would otherwise take for corrupt.
async fn raise_format_when_needed(node: &Node, replica: &Replica) {
    let has_floor = |current: &AppliedState| {
        (current.progress.scorer.as_ref()).is_some_and(ScorerSettings::has_floor)
    };
    replica.storage.machine.wait_for_state(has_floor).await;
    let directory = node.directory.clone();
    // The executor records a failure, after which the storage is opened again.
    let _ = (replica.storage.disk)
        .run(move || directory.raise_format())
        .await;
}

#[cfg(test)]
mod tests {
    use nilhaven_scoring::ScorerConfig;

    use super::*;

    #[test]
    fn floor_is_replicated_only_once_every_node_is_upgraded_and_is_never_removed() {
        use ScorerSettings::{Service, ServiceWithFloor};
        let built_in = ScorerSettings::new(&ScorerConfig::default()).unwrap();
        for (current, expected_before_upgrade) in [
            (None, &Service),
            (Some(&Service), &Service),
            (Some(&built_in), &built_in),
            (Some(&ServiceWithFloor), &ServiceWithFloor),
        ] {
            assert_eq!(
                select_scorer(&Service, current, false),
                expected_before_upgrade
            );
            assert_eq!(select_scorer(&Service, current, true), &ServiceWithFloor);
            assert_eq!(select_scorer(&built_in, current, false), &built_in);
        }
    }
}
