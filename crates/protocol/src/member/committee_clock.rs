//! The wall clock of a majority of aggregator organizations.

use super::links::{Link, list_organization_maxima};
use crate::time::{MILLISECOND, Micros, Now, select_median_clock};

/// The median of the aggregators' wall clocks, as of `computed_at`.
#[derive(Clone, Copy, Default)]
pub(super) struct CommitteeClock {
    computed_at: Micros,
    unix_ms: Option<u64>,
}

impl CommitteeClock {
    pub fn new(links: &[Link], threshold: usize, now: Micros) -> Self {
        let readings = list_organization_maxima(links.iter().filter_map(|link| {
            let (status, heard_at) = link.get_status(now)?;
            let age_ms = now.saturating_sub(heard_at) / MILLISECOND;
            Some((link, status.now.unix_ms.saturating_add(age_ms)))
        }));
        Self {
            computed_at: now,
            unix_ms: select_median_clock(readings.into_iter(), threshold),
        }
    }

    /// Returns whether a majority is heard.
    pub fn is_known(&self) -> bool {
        self.unix_ms.is_some()
    }

    /// Returns the committee's time, or the local clock's while no majority is heard.
    pub fn get_unix_ms(&self, now: Now) -> u64 {
        let age_ms = now.monotonic.saturating_sub(self.computed_at) / MILLISECOND;
        self.unix_ms
            .map_or(now.unix_ms, |unix_ms| unix_ms.saturating_add(age_ms))
    }
}
