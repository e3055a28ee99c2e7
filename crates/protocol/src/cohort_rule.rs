//! The cohort rule: which of the members that answered count in a query's sum.
//!
//! Each querier sees the other members as fixed *units* of at least two, which count whole or not
//! at all. A unit is a cohort, except near the querier. It knows its own level and so hides nobody:
//! it counts by itself, and its mates form a unit without it. A single mate joins the next cohort.
//!
//! A counted member adds its history lane. A member that answered and is not counted adds its fresh
//! lane. Coordinators apply the rule to masked values and acceptors to mask shares, so the masks
//! cancel only for a set that obeys it. `journal/cohorts.md` compares other rules.

use nilhaven_crypto::sharing::{FieldElement, Lanes};

use crate::consortium::Consortium;
use crate::member_set::MemberSet;

/// The index in [`Lanes`] of the level over a member's whole history.
pub const HISTORY_LANE: usize = 0;
/// The index in [`Lanes`] of the level of tokens reported during a neighbour's outage.
pub const FRESH_LANE: usize = 1;

/// The members that answered a batch, and the cohorts that they complete.
pub struct WholeCohorts<'a> {
    consortium: &'a Consortium,
    answered: MemberSet,
    /// The number of each cohort's members that did not answer.
    missing_counts: Vec<usize>,
    /// The number of members in whole cohorts.
    member_count: usize,
}

/// One query's responder set: how it differs from the whole cohorts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResponderSet {
    querier_index: usize,
    /// The cohorts that make up the unit of the querier's mates. The two may be equal.
    mate_cohorts: [usize; 2],
    is_mate_unit_whole: bool,
    /// The number of counted members.
    pub responder_count: usize,
}

impl<'a> WholeCohorts<'a> {
    /// Finds the cohorts that lie within `answered`.
    pub fn new(consortium: &'a Consortium, answered: &MemberSet) -> Self {
        let cohorts = consortium.cohorts.iter();
        let is_missing = |member: &&usize| !answered.contains(**member);
        let missing_counts: Vec<usize> = cohorts
            .clone()
            .map(|cohort| cohort.iter().filter(is_missing).count())
            .collect();
        let member_count = cohorts
            .zip(&missing_counts)
            .map(|(cohort, &missing_count)| if missing_count == 0 { cohort.len() } else { 0 })
            .sum();
        Self {
            consortium,
            answered: answered.clone(),
            missing_counts,
            member_count,
        }
    }

    /// Returns the responder set of a query by `querier_index`, or `None` if it is smaller than k.
    pub fn select_set(&self, querier_index: usize) -> Option<ResponderSet> {
        let cohorts = &self.consortium.cohorts;
        let own = self.consortium.cohort_indices[querier_index];
        let joined = get_joined_cohort(self.consortium, own);
        let (mut size, mut missing_count, mut responder_count) = (0, 0, self.member_count);
        for cohort in std::iter::once(own).chain(joined) {
            size += cohorts[cohort].len();
            missing_count += self.missing_counts[cohort];
            if self.missing_counts[cohort] == 0 {
                responder_count -= cohorts[cohort].len();
            }
        }
        let querier_count = usize::from(self.answered.contains(querier_index));
        let is_mate_unit_whole = missing_count == 1 - querier_count;
        responder_count += querier_count + if is_mate_unit_whole { size - 1 } else { 0 };
        let min_responders = usize::from(self.consortium.manifest.min_responders);
        (responder_count >= min_responders).then_some(ResponderSet {
            querier_index,
            mate_cohorts: [own, joined.unwrap_or(own)],
            is_mate_unit_whole,
            responder_count,
        })
    }

    /// Adds to each of `sums` the lane of `values` that the corresponding one of `sets` takes from
    /// the answered member `member_index`.
    pub fn add_member(
        &self,
        member_index: usize,
        values: impl Iterator<Item = Lanes>,
        sets: &[ResponderSet],
        sums: &mut [FieldElement],
    ) {
        let cohort = self.consortium.cohort_indices[member_index];
        let is_whole = self.missing_counts[cohort] == 0;
        for ((sum, set), lanes) in sums.iter_mut().zip(sets).zip(values) {
            let is_counted = if set.mate_cohorts.contains(&cohort) {
                set.is_mate_unit_whole || set.querier_index == member_index
            } else {
                is_whole
            };
            *sum += lanes[if is_counted { HISTORY_LANE } else { FRESH_LANE }];
        }
    }
}

/// Returns the cohort that a single mate joins in queries from cohort `own`.
fn get_joined_cohort(consortium: &Consortium, own: usize) -> Option<usize> {
    let next = (own + 1) % consortium.cohorts.len();
    (consortium.cohorts[own].len() == 2 && next != own).then_some(next)
}

/// Returns the other members whose absence can leave `member_index` out of some query's set.
pub fn list_neighbours(
    consortium: &Consortium,
    member_index: usize,
) -> impl Iterator<Item = usize> + '_ {
    let cohorts = &consortium.cohorts;
    let own = consortium.cohort_indices[member_index];
    let previous = (own + cohorts.len() - 1) % cohorts.len();
    let neighbour_cohorts = [
        Some(own),
        get_joined_cohort(consortium, own),
        get_joined_cohort(consortium, previous).map(|_| previous),
    ];
    neighbour_cohorts
        .into_iter()
        .flatten()
        .flat_map(|cohort| cohorts[cohort].iter().copied())
        .filter(move |&neighbour| neighbour != member_index)
}

/// Returns the members of `responded` whose responses a coordinator may use.
///
/// It drops a member whose mate has only missed this batch, if another cohort's outage has opened
/// its fresh lane. Adding that lane would let every querier subtract it from the cohort's sum and
/// obtain the mate's level (`journal/fresh-lane.md`).
pub fn select_usable_responses(
    consortium: &Consortium,
    responded: &MemberSet,
    is_in_outage: impl Fn(usize) -> bool,
) -> MemberSet {
    let is_usable = |&member_index: &usize| {
        let cohort = &consortium.cohorts[consortium.cohort_indices[member_index]];
        let mut missing_mates = cohort.iter().filter(|&&mate| !responded.contains(mate));
        missing_mates.clone().next().is_none()
            || missing_mates.any(|&mate| is_in_outage(mate))
            || !list_neighbours(consortium, member_index).any(&is_in_outage)
    };
    responded.iter().filter(is_usable).collect()
}
