//! What a running acceptor remembers of the restarts in its history. Recoveries pass it on, and no disk holds the ages.

use std::collections::BTreeMap;

use crate::decision_store::LogMetadata;
use crate::log_history::{LogHistory, MAX_RESTARTS, RestartAge, RestartId};
use crate::time::Micros;

/// Each entry with the local time at which it had its age.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct RestartAges(BTreeMap<RestartId, (RestartAge, Micros)>);

impl RestartAges {
    /// Returns the ages of the restarts in `metadata`, which was read from the disk at `now`.
    pub fn from_metadata(metadata: &LogMetadata, now: Micros) -> Self {
        let mut ages = Self::default();
        for restart in metadata.history.list_restarts() {
            let has_markers = metadata.attested_restarts.contains(&restart.id);
            ages.insert_restart(restart.id, has_markers, now);
        }
        ages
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
