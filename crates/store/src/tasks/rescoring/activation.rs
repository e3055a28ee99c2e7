//! Makes pending levels count in lookups, once no standby answer can have the levels that they replace.

use std::time::Duration;

use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::operations::Operation;
use crate::types::error::{HistoryError, Unavailability};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

pub(super) async fn run_activation(node: &Node, replica: &Replica) {
    let machine = &replica.storage.machine;
    loop {
        machine
            .wait_for_state(|current| current.progress.needs_activation())
            .await;
        if activate_levels(node, replica).await.is_err() {
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }
}

async fn activate_levels(node: &Node, replica: &Replica) -> Result<(), Unavailability> {
    let (position, rescored_index) = (replica.storage.machine)
        .inspect_progress(|progress| (progress.get_position(), progress.service.rescored_index));
    // Until it has applied an entry of its own, a leader may lack some of its predecessor's levels.
    if position.leader != u64::from(replica.raft_id) {
        return Err(Unavailability::NoLeader);
    }
    match node.history.get_result() {
        Ok(()) => node.wait_for_gate(position, false).await?,
        // Such a store publishes nothing, and answers no lookup.
        Err(HistoryError::Behind) => {}
        Err(_) => return Err(Unavailability::UnverifiedHistory),
    }
    let operation = Operation::ActivateLevels {
        log_index: position.index,
        rescored_index,
    };
    replica.commit_operation(node, operation).await.map(drop)
}
