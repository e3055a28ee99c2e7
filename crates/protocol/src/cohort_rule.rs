//! The cohort rule: which of the members that answered count in a query's sum.
//!
//! A counted member adds its history lane. A member that answered and is not counted adds its fresh
//! lane. Coordinators apply the rule to masked values and acceptors to mask shares, so the masks
//! cancel only for a set that obeys it.

use nilhaven_crypto::sharing::{FieldElement, Lanes};

use crate::consortium::Consortium;
use crate::member_set::MemberSet;

/// The index in [`Lanes`] of the level over a member's whole history.
pub const HISTORY_LANE: usize = 0;
/// The index in [`Lanes`] of the level of tokens reported during a neighbour's outage.
pub const FRESH_LANE: usize = 1;

/// The cohorts whose members have all answered.
pub struct WholeCohorts<'a> {
    consortium: &'a Consortium,
    is_whole: Vec<bool>,
    member_count: usize,
}

/// One query's responder set: the whole cohorts, less at most one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResponderSet {
    dropped_cohort: Option<usize>,
    /// The number of counted members.
    pub responder_count: usize,
}

impl<'a> WholeCohorts<'a> {
    /// Finds the cohorts that lie within `answered`.
    pub fn new(consortium: &'a Consortium, answered: &MemberSet) -> Self {
        let cohorts = consortium.cohorts.iter();
        let is_whole: Vec<bool> = cohorts
            .clone()
            .map(|cohort| cohort.iter().all(|&member| answered.contains(member)))
            .collect();
        let member_count = cohorts
            .zip(&is_whole)
            .map(|(cohort, &is_whole)| if is_whole { cohort.len() } else { 0 })
            .sum();
        Self {
            consortium,
            is_whole,
            member_count,
        }
    }

    /// Returns the responder set of a query by `querier_index`, or `None` if it is smaller than k.
    ///
    /// A querier knows its own level, so a cohort of two would expose its mate. Such a cohort is
    /// tied to the next one: both count, or neither.
    pub fn select_set(&self, querier_index: usize) -> Option<ResponderSet> {
        let cohorts = &self.consortium.cohorts;
        let own = self.consortium.cohort_indices[querier_index];
        let next = (own + 1) % cohorts.len();
        let dropped_cohort = match (self.is_whole[own], self.is_whole[next]) {
            (true, false) if cohorts[own].len() == 2 => Some(own),
            (false, true) if cohorts[own].len() == 2 => Some(next),
            _ => None,
        };
        let responder_count =
            self.member_count - dropped_cohort.map_or(0, |cohort| cohorts[cohort].len());
        let min_responders = usize::from(self.consortium.manifest.min_responders);
        (responder_count >= min_responders).then_some(ResponderSet {
            dropped_cohort,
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
        let is_whole = self.is_whole[cohort];
        for ((sum, set), lanes) in sums.iter_mut().zip(sets).zip(values) {
            let is_counted = is_whole && set.dropped_cohort != Some(cohort);
            *sum += lanes[if is_counted { HISTORY_LANE } else { FRESH_LANE }];
        }
    }
}

/// Returns the other members whose absence can leave `member_index` out of some query's set.
pub fn list_neighbours(
    consortium: &Consortium,
    member_index: usize,
) -> impl Iterator<Item = usize> + '_ {
    let cohorts = &consortium.cohorts;
    let own = consortium.cohort_indices[member_index];
    let previous = (own + cohorts.len() - 1) % cohorts.len();
    let next = (own + 1) % cohorts.len();
    let tied_cohorts = [
        Some(own),
        (cohorts[own].len() == 2).then_some(next),
        (cohorts[previous].len() == 2).then_some(previous),
    ];
    tied_cohorts
        .into_iter()
        .flatten()
        .flat_map(|cohort| cohorts[cohort].iter().copied())
        .filter(move |&neighbour| neighbour != member_index)
}
