//! The commits of staged reports that the leader makes by itself.

use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::replication::node::Node;
use crate::replication::recovery::history::HistoryRequirement::Current;
use crate::replication::replica::Replica;
use crate::replication::writer::commit_operations;
use crate::state::operations::Operation;
use crate::state::standby::staging::REBUILD_CHANGE_COUNT;
use crate::types::error::Unavailability;
use crate::types::runtime::spawn_blocking;

/// The level changes at which even a tokenized batch waits. The rest of the delta is for live writes.
pub(crate) const MAX_CHANGE_COUNT: usize = REBUILD_CHANGE_COUNT * 3 / 2;

/// Checks for an abandoned import within `staging_idle_timeout_ms`.
const IDLE_CHECK_COUNT: u32 = 10;

/// Commits everything that precedes it.
pub(crate) const COMMIT_ALL: Operation = Operation::CommitStaged {
    log_index: u64::MAX,
};

/// Has the shards rebuilt, and returns true, if the scoring service's levels for a backlog could overflow the delta.
/// An import leaves such a backlog, because it is faster than the service.
pub(crate) async fn request_rebuild_for_scoring(
    node: &Node,
    replica: &Replica,
) -> Result<bool, Unavailability> {
    let current = replica.storage.machine.get_current();
    let may_overflow = current.state.level_change_count.load(Ordering::Relaxed)
        >= REBUILD_CHANGE_COUNT
        && current.progress.service.unscored_count
            > (MAX_CHANGE_COUNT - REBUILD_CHANGE_COUNT) as u64;
    if may_overflow {
        replica.commit_operation(node, COMMIT_ALL).await?;
    }
    Ok(may_overflow)
}

/// On the leader, commits an abandoned import, whose reports would otherwise be listed and never count.
pub(crate) async fn commit_abandoned_imports(node: &Node, replica: &Replica) {
    let idle_timeout = Duration::from_millis(node.options.staging_idle_timeout_ms);
    let (mut previous_index, mut changed_at) = (None, Instant::now());
    loop {
        sleep(idle_timeout / IDLE_CHECK_COUNT).await;
        if !replica.raft.is_leader() {
            continue;
        }
        let state = replica.storage.machine.get_current().state;
        let read_index =
            move || state.read_shards(|shards, _| shards.staging.get_hidden_index())?;
        let index = spawn_blocking(read_index).await.ok().flatten();
        if index != previous_index {
            (previous_index, changed_at) = (index, Instant::now());
        } else if index.is_some() && changed_at.elapsed() >= idle_timeout {
            // After a failure, the next check repeats it. If no holder is reachable, the withdrawal
            // that the barrier causes lets the commit finish.
            let _ = commit_operations(node, vec![COMMIT_ALL, Operation::Barrier], Current).await;
        }
    }
}
