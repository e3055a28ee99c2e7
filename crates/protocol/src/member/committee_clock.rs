//! The wall clock of a majority of aggregator organizations, and the time by which reports expire.

use nilhaven_time::select_agreed_time;
use smallvec::SmallVec;

use super::links::{Link, Links, list_organization_maxima};
use crate::time::{MILLISECOND, MedianClocks, Micros, Now, select_median_clock};

/// The median of the aggregators' wall clocks.
#[derive(Clone, Copy, Default)]
pub(super) struct CommitteeClock {
    /// The last median, and the local time of its computation. It outlasts the links, so that a wrong local
    /// wall clock does not take its place.
    reading: Option<(MedianClocks, Micros)>,
    is_known: bool,
}

impl CommitteeClock {
    pub fn update_reading(&mut self, links: &[Link], threshold: usize, now: Micros) {
        let readings = list_clock_readings(links.iter(), now);
        let medians = select_median_clock(readings.into_iter(), threshold);
        self.is_known = medians.is_some();
        self.reading = medians.map(|medians| (medians, now)).or(self.reading);
    }

    /// Returns whether a majority is heard.
    pub fn is_known(&self) -> bool {
        self.is_known
    }

    /// Returns whether a majority has been heard since the node's start.
    pub fn has_reading(&self) -> bool {
        self.reading.is_some()
    }

    /// Returns the time that coordinators put in batches, or the local clock's until a majority has been
    /// heard. Only availability may depend on it.
    pub fn get_unix_ms(&self, now: Now) -> u64 {
        self.get_medians(now).earliest_ms
    }

    /// Returns the time for clients' timestamps. The local clock decides between two medians.
    pub fn get_client_unix_ms(&self, now: Now) -> u64 {
        let medians = self.get_medians(now);
        now.unix_ms.clamp(medians.earliest_ms, medians.latest_ms)
    }

    fn get_medians(&self, now: Now) -> MedianClocks {
        self.reading
            .map_or(now.unix_ms.into(), |(medians, computed_at)| {
                let age_ms = now.monotonic.saturating_sub(computed_at) / MILLISECOND;
                MedianClocks {
                    earliest_ms: medians.earliest_ms.saturating_add(age_ms),
                    latest_ms: medians.latest_ms.saturating_add(age_ms),
                }
            })
    }
}

/// Returns the current wall-clock time of each organization that is heard.
fn list_clock_readings<'a>(
    links: impl Iterator<Item = &'a Link>,
    now: Micros,
) -> SmallVec<[u64; 8]> {
    list_organization_maxima(links.filter_map(|link| {
        let (status, _) = link.get_status(now)?;
        // Measured on the sender's clock, the age includes a wait in a paused node's socket.
        let age = link.convert_time(now).saturating_sub(status.now.monotonic);
        Some((link, status.now.unix_ms.saturating_add(age / MILLISECOND)))
    }))
}

impl Links {
    /// See [`super::MemberNode::list_aggregator_uptimes`].
    pub fn list_aggregator_uptimes(&self, now: Micros) -> Vec<(u8, Micros)> {
        let links = self.iter().filter(|link| link.node.committee == 0);
        links
            .filter(|link| link.get_live_status(now).is_some())
            .map(|link| (link.node.aggregator, link.convert_time(now)))
            .collect()
    }

    /// See [`super::MemberNode::get_agreed_unix_ms`].
    pub fn get_agreed_unix_ms(&self, now: Now) -> Option<u64> {
        let mut readings = list_clock_readings(self.iter(), now.monotonic);
        readings.sort_unstable();
        select_agreed_time(now.unix_ms, &readings, self.threshold)
    }
}
