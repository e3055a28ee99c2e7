//! What a majority of aggregator organizations says about the time and about outages.

use super::links::{Link, list_organization_maxima};
use crate::message::Status;
use crate::time::{LINK_TIMEOUT, MILLISECOND, Micros, Now, select_median_clock, select_smallest};

/// A summary of the statuses that were unexpired at `computed_at`.
#[derive(Clone, Copy, Default)]
pub(super) struct CommitteeView {
    computed_at: Micros,
    /// When the first of the statuses expires.
    pub expires_at: Micros,
    unix_ms: Option<u64>,
    neighbour_outage: Option<[Micros; 2]>,
}

impl CommitteeView {
    pub fn new(links: &[Link], threshold: usize, now: Micros) -> Self {
        let statuses = links
            .iter()
            .filter_map(|link| Some((link, link.get_status(now)?)));
        let read_organizations = |read: &dyn Fn(&Status, Micros) -> u64| {
            list_organization_maxima(statuses.clone().map(|(link, (status, heard_at))| {
                (link, read(status, now.saturating_sub(heard_at)))
            }))
        };
        let select_outage_bound = |is_upper: bool| {
            let outages = read_organizations(&|status, age| {
                if is_upper && status.has_unseen_neighbour {
                    return Micros::MAX;
                }
                status
                    .neighbour_outage
                    .map_or(0, |outage| outage.saturating_add(age))
            });
            let rank = (outages.len() + 1).checked_sub(threshold)?;
            select_smallest(outages.into_iter(), rank)
        };
        let clock_readings =
            read_organizations(&|status, age| status.now.unix_ms.saturating_add(age / MILLISECOND));
        let arrival_times = statuses.clone().map(|(_, (_, heard_at))| heard_at);
        Self {
            computed_at: now,
            expires_at: arrival_times.min().map_or(0, |time| time + LINK_TIMEOUT),
            unix_ms: select_median_clock(clock_readings.into_iter(), threshold),
            neighbour_outage: (select_outage_bound(false).zip(select_outage_bound(true)))
                .map(Into::into),
        }
    }

    /// Returns the median of the aggregators' wall clocks, or the local clock without a quorum.
    pub fn get_unix_ms(&self, now: Now) -> u64 {
        let age_ms = now.monotonic.saturating_sub(self.computed_at) / MILLISECOND;
        self.unix_ms
            .map_or(now.unix_ms, |unix_ms| unix_ms.saturating_add(age_ms))
    }

    /// Returns the bounds that a majority of organizations vouches for on the longest outage of a
    /// neighbour: 0 if there is none, and `None` if no majority is heard.
    pub fn get_neighbour_outage(&self, now: Micros) -> Option<[Micros; 2]> {
        let age = now.saturating_sub(self.computed_at);
        Some(self.neighbour_outage?.map(|outage| match outage {
            0 => 0,
            _ => outage.saturating_add(age),
        }))
    }
}
