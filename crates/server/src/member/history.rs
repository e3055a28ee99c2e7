//! Keeps clients away from a store whose disks are all empty or old.

use std::path::Path;
use std::time::Duration;

use nilhaven_api::{HistoryState, StoreState};
use nilhaven_config::{ManifestDirectory, read_manifest};
use nilhaven_http::{ReportError, Unavailable};
use nilhaven_manifest::MemberId;
use nilhaven_protocol::fence::FenceEvent;
use nilhaven_store::{HistoryError, StoreError};

use super::node::Node;
use crate::clock::read_monotonic;

/// Returns whether release 0.2.0 can have published a manifest that lists `member`. It is the last
/// release whose consortia have normalization version 1, and has only format 1.
pub fn may_have_run_release_0_2_0(manifest_dir: &Path, member: MemberId) -> anyhow::Result<bool> {
    let directory = ManifestDirectory::open(manifest_dir)?;
    for version in 1..=directory.find_latest_version()? {
        let signed = read_manifest(&directory.get_file_path(version))?;
        let manifest = signed.manifest();
        if manifest.normalization_version != 1 || manifest.get_format() != 1 {
            break;
        }
        if manifest.get_member(member).is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

impl Node {
    /// Passes what the query links have read of the fence to the store.
    pub fn handle_fence_event(&self, event: FenceEvent) {
        match event {
            FenceEvent::TagsChanged(tags) => self.store.set_fence_tags(tags),
            FenceEvent::ReadCompleted(started_at) => self.store.record_fence_read(|| {
                Duration::from_micros(read_monotonic().saturating_sub(started_at))
            }),
        }
    }

    /// Returns a status with only the fields that describe the history.
    pub fn get_history_status(&self) -> StoreState {
        let (result, identity) = self.store.identify_history();
        StoreState {
            history: Some(match result {
                Ok(()) => HistoryState::Current,
                Err(HistoryError::NoWitness | HistoryError::Unconfirmed) => {
                    HistoryState::Unverified
                }
                Err(_) => HistoryState::Behind,
            }),
            history_id: (result.ok().and(identity))
                .map(|identity| format!("{:016x}-{}", identity.founder, identity.number)),
            generation_id: identity.map(|identity| format!("{:016x}", identity.generation_founder)),
            ..StoreState::default()
        }
    }

    /// Accepts the loss, unless the store has another ID than `generation_id`.
    pub async fn accept_loss_in(&self, generation_id: Option<&str>) -> Result<bool, StoreError> {
        match generation_id
            .map(|id| u64::from_str_radix(id, 16))
            .transpose()
        {
            Ok(founder) => self.store.accept_loss(founder).await,
            Err(_) => Ok(false),
        }
    }

    /// Returns the cause and the remedy if the history keeps this node from becoming ready.
    pub fn describe_history_fault(&self) -> Option<String> {
        let error = self.store.check_history().err()?;
        (error != HistoryError::Unconfirmed).then(|| error.to_string())
    }

    /// Refuses a write that the store would refuse, before it uses any quota.
    pub async fn check_history_for_write(&self, is_restore: bool) -> Result<(), ReportError> {
        match self.store.wait_for_history_check().await {
            Ok(()) => Ok(()),
            Err(HistoryError::Behind) if is_restore => Ok(()),
            Err(error) => Err(ReportError::NotSaved(error.to_string())),
        }
    }

    /// Refuses a read that may lack acknowledged writes. With `allows_unverified`, it refuses only a
    /// store that is behind, or empty and unverified.
    pub async fn check_history_for_read(&self, allows_unverified: bool) -> Result<(), Unavailable> {
        let result = match allows_unverified {
            true => self.store.check_history_for_unverified_read().await,
            false => self.store.check_history_for_read().await,
        };
        result.map_err(|error| Unavailable(error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn member_that_joined_with_a_manifest_of_release_0_2_0_may_have_run_it() {
        let temporary_directory = tempfile::tempdir().unwrap();
        let path = temporary_directory.path();
        let directory = ManifestDirectory::open(path).unwrap();
        let genesis = include_str!("../../../manifest/tests/fixtures/v1-genesis.json");
        let mut signed: Value = serde_json::from_str(genesis).unwrap();
        for (normalization_version, expected) in [(1, true), (2, false)] {
            signed["manifest"]["normalization_version"] = normalization_version.into();
            for (version, member_id) in [(1, 89), (2, 90)] {
                signed["manifest"]["version"] = version.into();
                let members = signed["manifest"]["members"].as_array_mut().unwrap();
                members.last_mut().unwrap()["id"] = member_id.into();
                std::fs::write(directory.get_file_path(version), signed.to_string()).unwrap();
            }
            let results =
                [0, 90, 91].map(|id| may_have_run_release_0_2_0(path, MemberId(id)).unwrap());
            assert_eq!(results, [expected, expected, false]);
        }
    }
}
