//! Replicates the scorer with which a majority of the member's nodes is configured.
//!
//! The leader's own table would make levels change back and forth with leadership.

use std::time::Duration;

use futures::future::join_all;
use nilhaven_scoring::ScorerSettings;
use openraft::async_runtime::WatchReceiver;

use crate::replication::network::messages::Request;
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::replication::writer::withdraw_cover;
use crate::state::operations::Operation;
use crate::types::error::Unavailability;

const POLL_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// A node reads its configuration only when it starts, and every start changes the membership.
pub(crate) async fn run_scorer_agreement(node: &Node, replica: &Replica) {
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
    let scorer = match &current {
        _ if !configured.uses_service() => configured,
        Some(current) if current.has_floor() => current,
        _ => &ScorerSettings::ServiceWithFloor,
    };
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
    match majority {
        Some(_) => Ok(()),
        None => replies.into_iter().try_for_each(|reply| reply.map(drop)),
    }
}
