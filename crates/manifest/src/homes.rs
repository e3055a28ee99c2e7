//! Which committees own a member's query IDs, and the rules that keep an ID from having two owners.
//! See `journal/design/home-committees.md`.

use serde::{Deserialize, Serialize};

use crate::{Manifest, ManifestError, MemberEntry, MemberId, SuccessionError, validate_name};

/// The fewest members that query through a committee when homes are assigned, unless the consortium has fewer.
pub const MIN_HOME_MEMBERS: usize = 5;
/// The most entries in [`HomeAssignment::committees`].
pub(crate) const MAX_HOME_LENGTH: usize = 64;

/// A member's committees for query IDs from a timestamp on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HomeAssignment {
    /// The `from_ms` of a routing entry.
    pub from_ms: u64,
    /// A hash of the ID, modulo the length, selects one of these. A committee that is repeated has a larger share.
    pub committees: Vec<u8>,
}

/// The committees that own a member's query IDs of some time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home<'a> {
    /// See [`HomeAssignment::committees`].
    Listed(&'a [u8]),
    /// Rendezvous hashing of each ID selects among the committees in this bit set. It is the home of a member without an assignment.
    Hashed(u64),
}

impl Home<'_> {
    /// Returns the bit set of the committees.
    pub fn get_bits(self) -> u64 {
        match self {
            Self::Listed(committees) => {
                (committees.iter()).fold(0, |bits, committee| bits | 1 << committee)
            }
            Self::Hashed(bits) => bits,
        }
    }

    /// Lists each committee once, in ascending order.
    pub fn list_committees(self) -> impl Iterator<Item = u8> + Clone + use<> {
        list_bits(self.get_bits())
    }

    /// Returns the fraction of the member's IDs that `committee` owns.
    pub fn get_share(self, committee: u8) -> f64 {
        let (count, total) = match self {
            Self::Listed(committees) => {
                let own = committees.iter().filter(|&&entry| entry == committee);
                (own.count(), committees.len())
            }
            Self::Hashed(bits) => ((bits >> committee & 1) as usize, bits.count_ones() as usize),
        };
        count as f64 / total as f64
    }

    /// Returns the list that gives each ID the same committee, if there is one.
    pub(crate) fn to_list(self) -> Option<Vec<u8>> {
        match self {
            Self::Listed(committees) => Some(committees.to_vec()),
            Self::Hashed(bits) => bits.is_power_of_two().then(|| list_bits(bits).collect()),
        }
    }
}

pub(crate) fn list_bits(bits: u64) -> impl Iterator<Item = u8> + Clone {
    (0..(u64::BITS - bits.leading_zeros()) as u8).filter(move |index| bits >> index & 1 == 1)
}

/// What the members declare to send through one committee.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CommitteeLoad {
    /// The number of members that query through it.
    pub member_count: usize,
    /// Its share of their declared identifiers per day.
    pub identifiers_per_day: f64,
    /// The largest part of that from one member.
    pub max_member_identifiers: f64,
}

impl Manifest {
    /// Returns the committees that own the query IDs of `member` with `timestamp_ms`. There is at least one.
    pub fn get_home(&self, member: MemberId, timestamp_ms: u64) -> Home<'_> {
        let assignments = self.homes.get(&member).into_iter().flatten();
        match assignments.rev().find(|home| home.from_ms <= timestamp_ms) {
            Some(home) => Home::Listed(&home.committees),
            None => self.get_hashed_home(timestamp_ms),
        }
    }

    /// Returns the committees that share the OPRF rate and the daily budget of `member` at `unix_ms`.
    /// A hashed home has an added committee from its routing entry's publication on.
    pub fn get_oprf_home(&self, member: MemberId, unix_ms: u64) -> Home<'_> {
        match self.get_home(member, unix_ms) {
            Home::Hashed(_) => self.get_hashed_home(u64::MAX),
            listed => listed,
        }
    }

    fn get_hashed_home(&self, timestamp_ms: u64) -> Home<'static> {
        let bits = self.find_region_committees(None, self.get_committee_count_at(timestamp_ms));
        // Without a common committee, only a newcomer's IDs from before its assignment have this home.
        Home::Hashed(bits.max(1))
    }

    /// Returns the bit set of the first `committee_count` committees that belong to `region`, or else to no region.
    pub(crate) fn find_region_committees(&self, region: Option<&str>, committee_count: u8) -> u64 {
        (0..committee_count)
            .filter(|committee| self.committee_regions.get(committee).map(String::as_str) == region)
            .fold(0, |bits, committee| {
                bits | 1u64.unbounded_shl(committee.into())
            })
    }

    /// Returns the load of each committee under the last routing entry.
    pub fn compute_committee_loads(&self) -> Vec<CommitteeLoad> {
        let mut loads = vec![CommitteeLoad::default(); self.count_routed_committees().into()];
        for entry in &self.members {
            let home = self.get_home(entry.id, u64::MAX);
            for committee in home.list_committees() {
                let volume =
                    home.get_share(committee) * entry.declaration.get_daily_volume() as f64;
                let load = &mut loads[usize::from(committee)];
                load.member_count += 1;
                load.identifiers_per_day += volume;
                load.max_member_identifiers = load.max_member_identifiers.max(volume);
            }
        }
        loads
    }

    /// Returns the fewest members that may share a committee.
    pub fn get_min_home_members(&self) -> usize {
        MIN_HOME_MEMBERS.min(self.members.len())
    }

    /// Returns a committee to which the version after `previous` assigns too few members, and their number.
    /// Removals alone never cause that.
    pub(crate) fn find_small_committee(&self, previous: Option<&Manifest>) -> Option<(u8, usize)> {
        let former_loads = previous.map_or(Vec::new(), Manifest::compute_committee_loads);
        let loads = self.compute_committee_loads();
        let mut counts = (0..).zip(loads.iter().map(|load| load.member_count));
        counts.find(|&(committee, count)| {
            let is_changed = match former_loads.get(usize::from(committee)) {
                // Committee 0 has work without queries, so a founding may leave it without members.
                None => count > 0 || committee > 0,
                Some(former) if former.member_count == 0 => count > 0,
                Some(former) => {
                    loads.len() > former_loads.len() && (1..former.member_count).contains(&count)
                }
            };
            is_changed && count < self.get_min_home_members()
        })
    }

    /// Checks the structure of the homes. The routing entries must be valid.
    pub(crate) fn validate_homes(&self) -> Result<(), ManifestError> {
        for (&committee, region) in &self.committee_regions {
            validate_name("region", region)?;
            require!(
                committee < self.count_routed_committees(),
                "committee_regions",
                "committee {committee} of region {region} is in no routing entry"
            );
        }
        for (member, assignments) in &self.homes {
            require!(
                member.0 < self.next_member_id
                    && !assignments.is_empty()
                    && assignments.is_sorted_by(|left, right| left.from_ms < right.from_ms),
                "homes",
                "member {member} must have joined, and have assignments in ascending order of from_ms"
            );
            for home in assignments {
                let entry = (self.routing.iter()).find(|entry| entry.from_ms == home.from_ms);
                let max_committee = home.committees.iter().max();
                require!(
                    home.committees.len() <= MAX_HOME_LENGTH
                        && (entry.zip(max_committee))
                            .is_some_and(|(entry, &max)| max < entry.committee_count),
                    "homes",
                    "member {member} must list 1 to {MAX_HOME_LENGTH} committees of a routing entry with from_ms {}",
                    home.from_ms
                );
            }
        }
        Ok(())
    }

    /// Checks what the version newly assigns after `previous`, which is `None` for a genesis. A later removal or
    /// declaration is never refused for these rules. The manifest must be valid.
    pub fn check_new_homes(&self, previous: Option<&Manifest>) -> Result<(), ManifestError> {
        for entry in &self.members {
            let known = previous.filter(|previous| previous.get_member(entry.id).is_some());
            let former_bits = known.map_or(0, |known| known.find_all_home_bits(entry));
            for committee in list_bits(self.find_all_home_bits(entry) & !former_bits) {
                let region = self.committee_regions.get(&committee);
                require!(
                    region.is_none() || region == entry.declaration.region.as_ref(),
                    "homes",
                    "{} would query through committee {committee}, and has not declared its region, {}",
                    entry.name,
                    region.map_or("", String::as_str)
                );
            }
        }
        let former_count = previous.map_or(0, Manifest::count_routed_committees);
        // A region can never be corrected, so a misspelled one would leave its committee unused.
        for (_, region) in self.committee_regions.range(former_count..) {
            require!(
                (self.members.iter())
                    .any(|entry| entry.declaration.region.as_ref() == Some(region)),
                "committee_regions",
                "region {region} has no member; each one runs `nilhaven org declare --region {region}`, and is in --update"
            );
        }
        match self.find_small_committee(previous) {
            None => Ok(()),
            Some((committee, count)) => Err(ManifestError::InvalidField {
                field: "homes",
                reason: format!(
                    "committee {committee} would serve {count} members; at least {} must share one, or its batches reveal who asks",
                    self.get_min_home_members()
                ),
            }),
        }
    }

    /// Returns the committees of all assignments of `entry`, and those of its last home.
    fn find_all_home_bits(&self, entry: &MemberEntry) -> u64 {
        let assignments = self.homes.get(&entry.id).into_iter().flatten();
        (assignments.map(|home| Home::Listed(&home.committees)))
            .chain([self.get_home(entry.id, u64::MAX)])
            .fold(0, |bits, home| bits | home.get_bits())
    }

    /// Checks that each ID of a present or former member of `previous` keeps its committee, or moves to one that
    /// its routing entry adds. Only such a committee takes the ID's value over before it votes.
    pub(crate) fn check_home_succession(&self, previous: &Manifest) -> Result<(), SuccessionError> {
        let former_count = previous.count_routed_committees();
        if !(self.committee_regions.range(..former_count)).eq(&previous.committee_regions) {
            return Err(SuccessionError::ImmutableField(
                "the region of a routed committee",
            ));
        }
        let new_entries = self.routing.iter().skip(previous.routing.len());
        let members = previous.homes.keys().chain(self.homes.keys());
        for &member in members.filter(|member| member.0 < previous.next_member_id) {
            let [new, old] = [self, previous]
                .map(|manifest| manifest.homes.get(&member).map_or(&[][..], Vec::as_slice));
            let is_safe_move = |home: &HomeAssignment| {
                let is_new_entry = (new_entries.clone()).any(|entry| entry.from_ms == home.from_ms);
                let before_ms = home.from_ms.saturating_sub(1);
                is_new_entry
                    && moves_only_to_added_committees(
                        self.get_home(member, before_ms),
                        &home.committees,
                        self.get_committee_count_at(before_ms),
                    )
            };
            if !(new.strip_prefix(old)).is_some_and(|added| added.iter().all(is_safe_move)) {
                return Err(SuccessionError::HomeRewritten(member));
            }
        }
        Ok(())
    }
}

/// Returns whether each hash has in `new` its committee in `old`, or one from `first_added` on.
fn moves_only_to_added_committees(old: Home, new: &[u8], first_added: u8) -> bool {
    let is_added = |committee: &u8| *committee >= first_added;
    let Some(old) = old.to_list() else {
        return new.iter().all(is_added);
    };
    let pairs = new.iter().cycle().zip(old.iter().cycle());
    (pairs.take(MAX_HOME_LENGTH * MAX_HOME_LENGTH)).all(|(new, old)| new == old || is_added(new))
}
