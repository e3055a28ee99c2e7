//! Assigns homes so that the committees have equal declared loads, and no member dominates one.
//! Nodes never repeat this computation: the manifest holds its result.

use std::cmp::Reverse;

use crate::homes::{MAX_HOME_LENGTH, list_bits};
use crate::{Home, HomeAssignment, MIN_HOME_MEMBERS, Manifest, MemberEntry};

/// A member is spread until it has at most this share of an even committee's load, or is in every committee.
const MAX_MEMBER_SHARE: f64 = 0.25;

impl Manifest {
    /// Gives a home to each member that joins after `previous`, which is `None` for a genesis, and moves load to
    /// added committees. Without `uses_lists`, only members of a region get an assignment, and the others keep theirs.
    ///
    /// The draft must be valid, and may add one routing entry at most.
    pub fn assign_homes(&mut self, previous: Option<&Manifest>, uses_lists: bool) {
        let unassigned = self.homes.clone();
        let mut regions = Vec::from_iter(self.committee_regions.values().cloned().map(Some));
        regions.extend(uses_lists.then_some(None));
        regions.sort_unstable();
        regions.dedup();
        for min_length in (0..=MAX_HOME_LENGTH.ilog2()).map(|exponent| 1 << exponent) {
            self.homes.clone_from(&unassigned);
            for region in &regions {
                self.assign_region(region.as_deref(), previous, min_length);
            }
            if self.find_small_committee(previous).is_none() {
                return;
            }
        }
    }

    /// Assigns the members that share the committees of `region`, each to at least `min_length` of them.
    fn assign_region(
        &mut self,
        region: Option<&str>,
        previous: Option<&Manifest>,
        min_length: usize,
    ) {
        let pool = self.find_region_committees(region, self.count_routed_committees());
        let pool_size = pool.count_ones() as usize;
        let former_count = previous.map_or(0, Manifest::count_routed_committees);
        let added = pool & u64::MAX.unbounded_shl(former_count.into());
        let mut members = Vec::from_iter(
            (self.members.iter()).filter(|entry| self.find_served_region(entry) == region),
        );
        let get_former_home = |entry: &MemberEntry| {
            let known = previous.filter(|previous| previous.get_member(entry.id).is_some());
            known.map(|known| known.get_home(entry.id, u64::MAX))
        };
        // A hash spreads a member over all common committees, and no list can take over from it.
        let is_hashed = |entry: &&MemberEntry| {
            get_former_home(entry).is_none_or(|home| matches!(home, Home::Hashed(_)))
        };
        let has_fixed_hash = |entry: &&MemberEntry| {
            get_former_home(entry).is_some_and(|home| home.to_list().is_none())
        };
        if pool == 0
            || (region.is_none()
                && members.iter().all(is_hashed)
                && (pool_size == 1 || members.iter().any(has_fixed_hash)))
        {
            return;
        }
        // Newcomers are last unless all members may move, since they fill what the others leave.
        members.sort_by_key(|entry| {
            let is_last = added == 0 && get_former_home(entry).is_none();
            (is_last, Reverse(entry.declaration.get_daily_volume()))
        });
        let get_volume = |entry: &MemberEntry| entry.declaration.get_daily_volume().max(1) as f64;
        let total_volume: f64 = members.iter().map(|entry| get_volume(entry)).sum();
        let max_volume = MAX_MEMBER_SHARE * total_volume / pool_size as f64;
        let open = self.find_open_committees(pool, previous);
        let mut loads = [0.0; u64::BITS as usize];
        let mut assignments = Vec::new();
        for entry in members {
            let (former, volume) = (get_former_home(entry), get_volume(entry));
            let length = ((volume / max_volume).ceil() as usize).max(min_length);
            let candidates = match former {
                None => vec![open; length.min(open.count_ones() as usize)],
                Some(home) => list_candidates(home, pool, added, length),
            };
            if let Some(home) = former.filter(|_| candidates.is_empty()) {
                for committee in home.list_committees() {
                    loads[usize::from(committee)] += volume * home.get_share(committee);
                }
                continue;
            }
            let committees = select_committees(&candidates, volume, &mut loads);
            let is_unchanged = former.is_some_and(|home| {
                matches!(home, Home::Listed(old) if committees.chunks(old.len()).all(|part| part == old))
            });
            // A newcomer's home starts as early as its committees do.
            let routing_entry = match former {
                None => (self.routing.iter())
                    .find(|entry| committees.iter().all(|&each| each < entry.committee_count)),
                Some(_) => self.routing.last(),
            };
            if let Some(routing_entry) = routing_entry.filter(|_| !is_unchanged) {
                let from_ms = routing_entry.from_ms;
                let home = HomeAssignment {
                    from_ms,
                    committees,
                };
                assignments.push((entry.id, home));
            }
        }
        for (member, home) in assignments {
            self.homes.entry(member).or_default().push(home);
        }
    }

    /// Returns the committees of `pool` that take newcomers: those in which the remaining members of `previous`
    /// hide one well enough, or else best, and the added ones.
    fn find_open_committees(&self, pool: u64, previous: Option<&Manifest>) -> u64 {
        let count_members = |committee: u8| {
            let Some(previous) =
                previous.filter(|known| committee < known.count_routed_committees())
            else {
                return usize::MAX;
            };
            let remaining =
                (previous.members.iter()).filter(|old| self.get_member(old.id).is_some());
            let homes = remaining.map(|old| previous.get_home(old.id, u64::MAX));
            1 + homes.filter(|home| home.get_share(committee) > 0.0).count()
        };
        let max_count = list_bits(pool).map(count_members).max().unwrap_or_default();
        list_bits(pool)
            .filter(|&committee| count_members(committee) >= MIN_HOME_MEMBERS.min(max_count))
            .fold(0, |bits, committee| bits | 1 << committee)
    }

    /// Returns the region that `entry` has declared, if that has a committee.
    fn find_served_region<'a>(&self, entry: &'a MemberEntry) -> Option<&'a str> {
        let region = entry.declaration.region.as_ref()?;
        (self.committee_regions.values().any(|each| each == region)).then_some(region)
    }
}

/// Returns, for each entry of the list that follows `former`, the bit set of the committees that it may have.
/// The list has at least `length` entries if `pool` has as many. It is empty if the member must keep its home.
fn list_candidates(former: Home, pool: u64, added: u64, length: usize) -> Vec<u64> {
    let is_in_pool = former.get_bits() & !pool == 0;
    match former.to_list() {
        _ if added == 0 => Vec::new(),
        _ if !is_in_pool => vec![added; length.min(added.count_ones() as usize)],
        None => Vec::new(),
        Some(list) => {
            let max_repeats = (added.count_ones() as usize + 1).min(MAX_HOME_LENGTH / list.len());
            let repeated = list.repeat(length.div_ceil(list.len()).min(max_repeats));
            Vec::from_iter(repeated.into_iter().map(|own| added | 1 << own))
        }
    }
}

/// Divides `volume` among one committee of each set of `candidates`, and adds it to `loads`. It prefers
/// a committee that it has selected least often, and then the least loaded.
fn select_committees(candidates: &[u64], volume: f64, loads: &mut [f64]) -> Vec<u8> {
    let mut selected: Vec<u8> = Vec::new();
    for &bits in candidates {
        let rank = |&committee: &u8| {
            let count = selected.iter().filter(|&&each| each == committee).count();
            // The order of the bits of positive floats is that of their values.
            (count, loads[usize::from(committee)].to_bits())
        };
        let committee = list_bits(bits).min_by_key(rank).unwrap_or_default();
        loads[usize::from(committee)] += volume / candidates.len() as f64;
        selected.push(committee);
    }
    selected
}
