//! The restores that have changed reports and have not ended. While there is one, the store gives no levels.

use std::collections::BTreeMap;

use nilhaven_api::BackupVersion;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Bounds the progress row, which every transaction writes.
const MAX_BACKUP_COUNT: usize = 64;
/// Stands for the restores beyond [`MAX_BACKUP_COUNT`], which only [`UnfinishedRestores::end_restores`] with `None` ends.
const OVERFLOW_ID: RestoreId = RestoreId {
    backup_hash: 0,
    version: u64::MAX,
};

/// A [`BackupVersion`] in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestoreId {
    backup_hash: u64,
    version: u64,
}

impl From<&BackupVersion> for RestoreId {
    fn from(backup: &BackupVersion) -> Self {
        Self {
            backup_hash: xxh3_64(backup.backup_id.as_bytes()),
            version: backup.version,
        }
    }
}

/// The highest version of each backup of which the store has a part.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnfinishedRestores(BTreeMap<u64, u64>);

impl UnfinishedRestores {
    pub(crate) fn count_restores(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn add_restore(&mut self, mut id: RestoreId) {
        if self.0.len() >= MAX_BACKUP_COUNT && !self.0.contains_key(&id.backup_hash) {
            id = OVERFLOW_ID;
        }
        let version = self.0.entry(id.backup_hash).or_default();
        *version = id.version.max(*version);
    }

    /// Ends the restores whose backups one of `completed_ids` contains, or all with `None`.
    pub(crate) fn end_restores(&mut self, completed_ids: Option<&[RestoreId]>) {
        self.0.retain(|&backup_hash, &mut version| {
            completed_ids.is_some_and(|ids| {
                !(ids.iter()).any(|id| id.backup_hash == backup_hash && id.version >= version)
            })
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_id(number: usize, version: u64) -> RestoreId {
        let backup_id = number.to_string();
        (&BackupVersion { backup_id, version }).into()
    }

    #[test]
    fn only_the_same_or_a_later_version_of_its_backup_ends_a_restore() {
        let mut restores = UnfinishedRestores::default();
        for (number, version) in [(1, 5), (1, 3), (2, 0)] {
            restores.add_restore(create_id(number, version));
        }
        for (number, version, expected_count) in [(3, 9, 2), (1, 4, 2), (1, 6, 1), (2, 0, 0)] {
            restores.end_restores(Some(&[create_id(number, version)]));
            assert_eq!(restores.count_restores(), expected_count);
        }
    }

    #[test]
    fn restores_beyond_the_limit_stay_unfinished() {
        let mut restores = UnfinishedRestores::default();
        let ids = Vec::from_iter((0..2 * MAX_BACKUP_COUNT).map(|number| create_id(number, 0)));
        ids.iter().for_each(|&id| restores.add_restore(id));
        assert_eq!(restores.count_restores(), MAX_BACKUP_COUNT + 1);
        restores.end_restores(Some(&ids[..MAX_BACKUP_COUNT]));
        assert_eq!(restores.count_restores(), 1);
        restores.end_restores(None);
        assert_eq!(restores.count_restores(), 0);
    }
}
