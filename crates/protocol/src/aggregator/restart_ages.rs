//! What a running acceptor remembers of the restarts in its history. Recoveries pass it on, and the marker keeps
//! the ages until the next reboot.

use std::collections::BTreeMap;

use crate::decision_store::{LogMetadata, MAX_SAVED_AGES};
use crate::log_history::{LogHistory, MAX_RESTARTS, RestartAge, RestartId};
use crate::time::Micros;

/// Each entry with the local time at which it had its age.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct RestartAges(BTreeMap<RestartId, (RestartAge, Micros)>);

impl RestartAges {
    /// Returns the ages of the restarts in `metadata`, which was read from the disk by `now`. `saved_ages` is a
    /// result of [`Self::list_saved_ages`], and counts only for the exact restarts that it was computed from.
    pub fn from_metadata(
        metadata: &LogMetadata,
        saved_ages: &[(u64, Micros)],
        now: Micros,
    ) -> Self {
        let mut ages = Self::default();
        for restart in metadata.history.list_restarts() {
            let has_markers = metadata.attested_restarts.contains(&restart.id);
            ages.insert_restart(restart.id, has_markers, now);
        }
        let ids = list_unattested_restarts(metadata);
        let prefixes = (2..=ids.len()).map(|count| &ids[..count]);
        for group in ids.chunks(1).chain(prefixes) {
            let key = hash_restart_ids(group);
            if let Some(&(_, age)) = saved_ages.iter().find(|saved| saved.0 == key) {
                for &id in group {
                    ages.merge_age(
                        RestartAge {
                            id,
                            age,
                            has_markers: false,
                        },
                        now,
                    );
                }
            }
        }
        ages
    }

    /// Returns at most [`MAX_SAVED_AGES`] keys and ages for the restarts without markers in `metadata`. The oldest
    /// restarts share one entry, with the lowest of their ages.
    pub fn list_saved_ages(&self, metadata: &LogMetadata, now: Micros) -> Vec<(u64, Micros)> {
        let ids = list_unattested_restarts(metadata);
        let (oldest, newest) = ids.split_at(ids.len().saturating_sub(MAX_SAVED_AGES - 1));
        let create_entry = |group: &[RestartId]| {
            let get_age = |&id| self.get_age(id, now).map_or(0, |known| known.age);
            Some((hash_restart_ids(group), group.iter().map(get_age).min()?))
        };
        Vec::from_iter(newest.chunks(1).chain([oldest]).filter_map(create_entry))
    }

    /// Adds a restart that has begun by `now`.
    pub fn insert_restart(&mut self, id: RestartId, has_markers: bool, now: Micros) {
        let age = 0;
        self.merge_age(
            RestartAge {
                id,
                age,
                has_markers,
            },
            now,
        );
    }

    /// Adds `other`. Every age is a lower bound, so the higher one counts.
    pub fn merge_age(&mut self, mut other: RestartAge, now: Micros) {
        if let Some(known) = self.get_age(other.id, now) {
            other.age = other.age.max(known.age);
            other.has_markers |= known.has_markers;
        }
        self.0.insert(other.id, (other, now));
        if self.0.len() > 2 * MAX_RESTARTS {
            self.0.pop_first();
        }
    }

    fn get_age(&self, id: RestartId, now: Micros) -> Option<RestartAge> {
        let &(entry, measured_at) = self.0.get(&id)?;
        let age = entry.age.saturating_add(now.saturating_sub(measured_at));
        Some(RestartAge { age, ..entry })
    }

    /// Returns the restarts in `history` that are known to have had markers.
    pub fn list_attested_restarts(&self, history: &LogHistory) -> Vec<RestartId> {
        let ids = history.list_restarts().iter().map(|restart| restart.id);
        Vec::from_iter(ids.filter(|id| self.0.get(id).is_some_and(|(age, _)| age.has_markers)))
    }

    /// Returns the known ages of the restarts in `history`.
    pub fn list_ages(&self, history: &LogHistory, now: Micros) -> Vec<RestartAge> {
        let restarts = history.list_restarts().iter();
        Vec::from_iter(restarts.filter_map(|restart| self.get_age(restart.id, now)))
    }
}

fn list_unattested_restarts(metadata: &LogMetadata) -> Vec<RestartId> {
    let ids = (metadata.history.list_restarts().iter()).map(|restart| restart.id);
    Vec::from_iter(ids.filter(|id| !metadata.attested_restarts.contains(id)))
}

fn hash_restart_ids(ids: &[RestartId]) -> u64 {
    let mut hasher = blake3::Hasher::new();
    for id in ids {
        hasher.update(&id.epoch.to_le_bytes());
        hasher.update(&id.run_id.to_le_bytes());
    }
    let hash = hasher.finalize();
    u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log_history::Restart;

    fn add_restart(metadata: &mut LogMetadata, epoch: u32, run_id: u32) -> RestartId {
        let id = RestartId { epoch, run_id };
        metadata.history.insert_restart(&Restart {
            id,
            sources: Vec::new(),
            is_complete: true,
        });
        id
    }

    #[test]
    fn saved_ages_apply_only_to_the_restarts_that_they_were_computed_from() {
        let (mut metadata, mut ages) = (LogMetadata::default(), RestartAges::default());
        for epoch in 1..=20 {
            ages.insert_restart(
                add_restart(&mut metadata, epoch, epoch),
                false,
                epoch.into(),
            );
        }
        let saved_ages = ages.list_saved_ages(&metadata, 100);
        assert_eq!(saved_ages.len(), MAX_SAVED_AGES);
        let load_ages = |metadata: &LogMetadata| {
            let loaded = RestartAges::from_metadata(metadata, &saved_ages, 0);
            Vec::from_iter(
                loaded
                    .list_ages(&metadata.history, 0)
                    .iter()
                    .map(|entry| entry.age),
            )
        };
        let newest_ages = Vec::from_iter((80..=90).rev());
        add_restart(&mut metadata, 21, 21);
        assert_eq!(
            load_ages(&metadata),
            [&[91; 9], &newest_ages[..], &[0]].concat()
        );
        // A restart on old disks can have a low epoch.
        add_restart(&mut metadata, 1, 99);
        assert_eq!(
            load_ages(&metadata),
            [&[0; 10], &newest_ages[..], &[0]].concat()
        );
    }
}
