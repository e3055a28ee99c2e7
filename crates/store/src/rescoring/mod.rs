//! Gets levels from the member's scoring service (journal/design/scoring-queue.md).
//!
//! The leader takes due rows from the replicated queue, and all identifiers in a sweep. It calls any
//! node's instance of the service, and commits the answers. A new level goes to the standby tables
//! first, and counts in lookups once the write gate has passed it.

mod activation;
mod confirmations;
pub(crate) mod dispatcher;
mod driver;
pub(crate) mod instance;
pub(crate) mod queue_row;
mod sweep;

use openraft::async_runtime::WatchReceiver;

use self::activation::run_activation;
use self::driver::Driver;
use self::sweep::run_periodic_sweeps;
use crate::error::{StoreError, Unavailability};
use crate::node::Node;
use crate::raft_types::{Operation, Outcome};
use crate::replica::Replica;
use crate::storage::schema::{PROGRESS_KEY, Progress};
use crate::store::Store;

impl Store {
    /// Has the scoring service score every identifier again, with the durability of a save. That
    /// is complete once [`crate::StoreStatus::rescored_index`] reaches the result.
    pub async fn request_rescoring(&self) -> Result<u64, StoreError> {
        match self.write_operation(Operation::RequestSweep).await? {
            Outcome::RequestSweep { .. } if self.has_unused_service().await? => {
                Err(StoreError::UnusedService)
            }
            Outcome::RequestSweep { log_index } => Ok(log_index),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
    }

    /// Returns [`crate::StoreStatus::awaits_first_sweep`], without computing the rest of the status.
    pub fn awaits_first_sweep(&self) -> bool {
        (self.inner.node.get_replica()).is_ok_and(|replica| {
            (replica.storage.machine).inspect_progress(Progress::awaits_first_sweep)
        })
    }

    /// Returns whether this node has a scoring service, and the member's scorer is a built-in one.
    async fn has_unused_service(&self) -> Result<bool, StoreError> {
        if self.inner.node.scoring_service.is_none() {
            return Ok(false);
        }
        let progress = self.read_records(|state| state.read_value::<Progress>(PROGRESS_KEY));
        Ok(!progress
            .await?
            .is_some_and(|progress| progress.uses_service()))
    }
}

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
