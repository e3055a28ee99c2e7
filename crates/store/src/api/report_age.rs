//! Applies a manifest's maximum report age to the saved reports.

use tokio::time::Instant;

use crate::api::store::Store;
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::replication::writer::wait_for_publication;
use crate::state::expiry::report_age::MaxReportAge;
use crate::state::operations::Operation;
use crate::types::error::{StoreError, Unavailability};

impl Store {
    /// Returns whether this replica still has to apply `target` to some reports.
    pub fn is_report_age_pending(&self, target: MaxReportAge) -> bool {
        (self.inner.node.get_replica())
            .is_ok_and(|replica| replica.get_age_limit().is_outdated(target))
    }

    /// On the leader, makes every report expire by `target`. Another leader continues after a failure.
    pub async fn apply_report_age(&self, target: MaxReportAge) -> Result<(), StoreError> {
        let applied = self.run_on_store_thread(move |node| async move {
            let replica = node.get_replica()?;
            tokio::select! {
                result = sweep_reports(&node, &replica, target) => result?,
                cause = publish_repeatedly(&node) => return Err(cause),
            }
            wait_for_publication(&node).await
        });
        Ok(applied.await?)
    }
}

async fn sweep_reports(
    node: &Node,
    replica: &Replica,
    target: MaxReportAge,
) -> Result<(), Unavailability> {
    while replica.get_age_limit().is_outdated(target) {
        let started_at = Instant::now();
        (replica.commit_operation(node, Operation::ApplyReportAge(target))).await?;
        // Leaves half of the state machine's time to other writes.
        tokio::time::sleep(started_at.elapsed()).await;
    }
    Ok(())
}

/// Has the sweep's entries pass the write gate without waiting for each, so that the member withdraws its
/// cover if its tables fall behind.
async fn publish_repeatedly(node: &Node) -> Unavailability {
    loop {
        if let Err(cause) = wait_for_publication(node).await {
            return cause;
        }
    }
}
