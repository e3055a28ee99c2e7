//! The operations with which a member migrates its reports to a new normalization version.

use std::io;
use std::sync::atomic::Ordering;

use crate::error::StoreError;
use crate::raft_types::Operation;
use crate::report::StoredReport;
use crate::storage::schema::NORMALIZATION_KEY;
use crate::storage::state::State;
use crate::store::Store;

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
            node.lease
                .read_state(read_version)
                .map_err(io::Error::other)?
        });
        Ok(version.await?.unwrap_or(1))
    }

    /// Durably records that every report's tokens have normalization `version`.
    pub async fn set_normalization_version(&self, version: u16) -> Result<(), StoreError> {
        let operations = [Operation::SetNormalizationVersion(version)].into_iter();
        self.inner
            .imports
            .write(&self.inner.node, operations, false)
            .await?;
        Ok(())
    }

    /// Durably gives saved reports the identifiers and tokens of `reports`, matched by ID. A
    /// retracted or unknown ID is skipped. Repeating the call is safe.
    pub async fn retokenize_reports(&self, reports: Vec<StoredReport>) -> Result<(), StoreError> {
        (reports.iter().enumerate())
            .try_for_each(|(position, report)| report.validate(position))?;
        let operations = reports.into_iter().map(Operation::Retokenize);
        self.inner
            .imports
            .write(&self.inner.node, operations, false)
            .await?;
        Ok(())
    }
}
