//! Gets levels from the member's scoring service (journal/design/scoring-queue.md).
//!
//! The leader takes due rows from the replicated queue, and all identifiers in a sweep. It calls any
//! node's instance of the service, and commits the answers. A new level goes to the standby tables
//! first, and counts in lookups once the write gate has passed it.

mod activation;
mod confirmations;
pub(crate) mod dispatcher;
mod driver;
mod sweep;

use openraft::async_runtime::WatchReceiver;

use self::activation::run_activation;
use self::driver::Driver;
use self::sweep::run_periodic_sweeps;
use crate::replication::node::Node;
use crate::replication::replica::Replica;

/// Runs the leader's tasks, anew in each term: another leader may have committed newer answers.
pub(crate) async fn run_rescoring(node: &Node, replica: &Replica) {
    let mut metrics = replica.raft.server_metrics();
    loop {
        let (vote, leader) = {
            let current = metrics.borrow_watched();
            (current.vote, current.current_leader)
        };
        let run_tasks = async {
            tokio::join!(
                Driver::new(node, replica).run_calls(),
                run_periodic_sweeps(node, replica),
                run_activation(node, replica)
            )
        };
        let wait_for_change = async {
            while metrics.changed().await.is_ok() {
                let current = metrics.borrow_watched();
                if (current.vote, current.current_leader) != (vote, leader) {
                    return true;
                }
            }
            false
        };
        tokio::select! {
            biased;
            is_running = wait_for_change => if !is_running { return },
            _ = run_tasks, if leader == Some(replica.raft_id) => {}
        }
    }
}
