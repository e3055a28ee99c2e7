//! The operations with which a member migrates its reports to a new normalization version.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::api::store::Store;
use crate::replication::network::messages::Request;
use crate::state::applied::State;
use crate::state::disputes::rows::DisputeChange;
use crate::state::operations::Operation;
use crate::state::schema::NORMALIZATION_KEY;
use crate::types::error::{StoreError, Unavailability};
use crate::types::report::StoredReport;

/// Keeps a log entry of the largest reports near 1 MiB.
const REPORTS_PER_ENTRY: usize = 32;

impl Store {
    /// While levels are withheld, this node is not ready, answers no lookup and publishes nothing.
    /// Set it until [`Store::get_normalization_version`] has returned the current version.
    pub fn set_levels_withheld(&self, are_withheld: bool) {
        self.inner
            .node
            .are_levels_withheld
            .store(are_withheld, Ordering::Release);
    }

    /// Returns the last value of [`Store::set_levels_withheld`].
    pub fn are_levels_withheld(&self) -> bool {
        self.inner.node.are_levels_withheld.load(Ordering::Acquire)
    }

    /// Returns the normalization version of all tokens in the state that answers lookups. Just
    /// after a snapshot, that state is older than the one that other reads use.
    pub async fn get_normalization_version(&self) -> Result<u16, StoreError> {
        let node = self.inner.node.clone();
        let version = self.read_records(move |_| {
            let read_version = |state: &State| state.read_value(NORMALIZATION_KEY);
            node.lease.read_state(read_version).ok().transpose()
        });
        Ok(version
            .await?
            .ok_or(Unavailability::Recovering)?
            .unwrap_or(1))
    }

    /// On the leader, records that every report's tokens have normalization `version`. A majority
    /// suffices, because the loss of this entry only repeats the scan.
    pub async fn set_normalization_version(&self, version: u16) -> Result<(), StoreError> {
        let node = self.inner.node.clone();
        let replica = node.get_replica()?;
        let operation = Operation::SetNormalizationVersion(version);
        let commit = async move { replica.commit_operation(&node, operation).await };
        let result = self.inner.runtime.spawn(commit).await;
        result.map_err(|_| Unavailability::Stopped)??;
        Ok(())
    }

    /// On the leader, durably gives saved reports the identifiers and tokens of `reports`, matched
    /// by ID. Their disputes follow. A retracted or unknown ID is skipped. Repeating the call is safe.
    pub async fn retokenize_reports(&self, reports: &[StoredReport]) -> Result<(), StoreError> {
        (reports.iter().enumerate())
            .try_for_each(|(position, report)| report.validate(position))?;
        for chunk in reports.chunks(REPORTS_PER_ENTRY) {
            let migrated = chunk.to_vec();
            let read_disputes = move |state: &State| state.read_moved_disputes(&migrated);
            let disputes = self.read_records(read_disputes).await?;
            let mut operations = Vec::from_iter(chunk.iter().cloned().map(Operation::Retokenize));
            // In the same log entry, since the reports then no longer have the disputes' tokens.
            if !disputes.is_empty() {
                operations.push(Operation::Dispute(Box::new(DisputeChange::Merge(disputes))));
            }
            self.write_without_gate(operations).await?;
        }
        Ok(())
    }

    /// Returns whether, under release 0.5.0, every node has seen all reports with all forms of their
    /// devices. One node's marker does not show that: a node without one may have saved a single form.
    pub async fn has_all_equivalents_markers(&self) -> bool {
        let node = &self.inner.node;
        let timeout = node.get_request_timeout();
        let fetch_marker = |&peer| (node.links).call(peer, Request::EquivalentsMarker, timeout);
        let replies = futures::future::join_all(node.group.iter().map(fetch_marker)).await;
        replies.iter().all(|reply| matches!(reply, Ok(true)))
    }

    /// The write gate waits for a publication, which cannot happen while levels are withheld.
    async fn write_without_gate(&self, operations: Vec<Operation>) -> Result<(), StoreError> {
        let node = self.inner.node.clone();
        let replica = node.get_replica()?;
        let write = async move { replica.write_as_leader(&node, Arc::new(operations)).await };
        let result = self.inner.runtime.spawn(write).await;
        result.map_err(|_| Unavailability::Stopped)??;
        Ok(())
    }
}
