//! Loads on several committees.

use nilhaven_manifest::{Manifest, RoutingEntry};

use super::Load;
use super::geography::{UNITED_STATES, UNITED_STATES_REGIONS};
use crate::RoundTrips;

/// A regional committee on a matrix of sites, where member i is at site i modulo their number.
#[derive(Clone, Debug)]
pub struct Region {
    /// The indices of the sites whose members query through the committee.
    pub member_sites: Vec<usize>,
    /// The index of each aggregator's site.
    pub aggregator_sites: Vec<usize>,
}

/// The committees of a load. The default is one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Committees {
    /// The number of committees after the first.
    pub added_count: u8,
    /// Whether members get homes for their rates, instead of a hash of each query ID.
    pub has_homes: bool,
}

impl Load {
    /// Routes all IDs to all committees, and assigns the homes.
    pub(super) fn assign_committees(&self, manifest: &mut Manifest) {
        manifest.routing = vec![RoutingEntry {
            from_ms: 0,
            committee_count: 1 + self.committees.added_count,
        }];
        if !self.committees.has_homes {
            return;
        }
        for (rank, entry) in (1u16..).zip(&mut manifest.members) {
            let volume = 1e12 * f64::from(rank).powf(-self.member_skew);
            entry.declaration.identifiers_per_day = Some(volume as u64);
        }
        if let RoundTrips::Regions(sites, regions) = self.delays.round_trips {
            for (committee, region) in (0..).zip(regions) {
                let name = format!("region-{committee}");
                for (index, entry) in manifest.members.iter_mut().enumerate() {
                    if region.member_sites.contains(&(index % sites.len())) {
                        entry.declaration.region = Some(name.clone());
                    }
                }
                manifest.committee_regions.insert(committee, name);
            }
        }
        manifest.assign_homes(None, true);
    }

    fn with_committees(mut self, committee_count: u8, has_homes: bool) -> Self {
        self.committees = Committees {
            added_count: committee_count - 1,
            has_homes,
        };
        self
    }
}

/// Lists the loads with several committees. `national` is one committee's part of four, and `us` has one committee.
pub(super) fn list_committee_loads(national: &Load, us: &Load) -> [(&'static str, Load); 5] {
    let mut whole = national.clone();
    (whole.warm_up.iter_mut().chain([&mut whole.measured])).for_each(|phase| phase.rate *= 4.0);
    let mut regional = us.clone().with_committees(2, true);
    regional.delays.round_trips = RoundTrips::Regions(&UNITED_STATES, &UNITED_STATES_REGIONS);
    [
        ("4-hashed", whole.clone().with_committees(4, false)),
        ("4-homes", whole.with_committees(4, true)),
        ("2-hashed-us", us.clone().with_committees(2, false)),
        ("2-homes-us", us.clone().with_committees(2, true)),
        ("2-regions-us", regional),
    ]
}
