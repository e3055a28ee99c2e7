//! The operations with which a member migrates its reports to a new normalization version.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use crate::error::{StoreError, Unavailability};
use crate::network::messages::Request;
use crate::node::Node;
use crate::raft_types::Operation;
use crate::report::StoredReport;
use crate::storage::schema::NORMALIZATION_KEY;
use crate::storage::state::State;
use crate::store::Store;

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

    /// On the leader, durably records that every report's tokens have normalization `version`.
    pub async fn set_normalization_version(&self, version: u16) -> Result<(), StoreError> {
        self.write_without_gate(vec![Operation::SetNormalizationVersion(version)])
            .await
    }

    /// On the leader, durably gives saved reports the identifiers and tokens of `reports`, matched
    /// by ID. A retracted or unknown ID is skipped. Repeating the call is safe.
    pub async fn retokenize_reports(&self, reports: &[StoredReport]) -> Result<(), StoreError> {
        (reports.iter().enumerate())
            .try_for_each(|(position, report)| report.validate(position))?;
        for chunk in reports.chunks(REPORTS_PER_ENTRY) {
            let operations = chunk.iter().cloned().map(Operation::Retokenize).collect();
            self.write_without_gate(operations).await?;
        }
        Ok(())
    }

    /// Makes [`Store::take_equivalents_scan_request`] return `true` on the leader.
    pub async fn request_equivalents_scan(&self) -> Result<(), StoreError> {
        let send_request = |node: Arc<Node>| async move {
            let timeout = node.get_request_timeout();
            let call = |leader| node.links.call(leader, Request::ScanEquivalents, timeout);
            node.get_replica()?.call_leader(call).await
        };
        Ok(self.run_on_store_thread(send_request).await?)
    }

    /// Returns whether a sibling has found a report that lacks a form since the previous call.
    pub fn take_equivalents_scan_request(&self) -> bool {
        (self.inner.node.is_equivalents_scan_requested).swap(false, Ordering::Relaxed)
    }

    /// Returns how long a write that has begun can take to reach the log.
    pub fn get_request_timeout(&self) -> Duration {
        self.inner.node.get_request_timeout()
    }

    /// Returns whether this node has seen that every report has all forms of its identifiers.
    pub async fn has_equivalents_marker(&self) -> bool {
        let directory = self.inner.node.directory.clone();
        let read = move || directory.has_equivalents_marker();
        (self.inner.runtime.spawn_blocking(read).await).unwrap_or(false)
    }

    /// Durably sets the result of [`Store::has_equivalents_marker`].
    pub async fn set_equivalents_marker(&self, is_present: bool) -> io::Result<()> {
        let directory = self.inner.node.directory.clone();
        let write = move || directory.set_equivalents_marker(is_present);
        self.inner.runtime.spawn_blocking(write).await?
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
