//! The cohort rule: which of the live and covered members count in a query's sum.
//!
//! Each querier sees the other members as fixed *units* of at least two, which count whole or not
//! at all. A unit is a cohort, except near the querier. It knows its own level and so hides nobody:
//! it counts by itself, and its mates form a unit without it. A single mate joins its cohort's successor.
//! A staged member is in no cohort, so it never counts, and its units are the cohorts.
//!
//! Coordinators apply the rule to masked values and acceptors to mask shares, so the masks cancel
//! only for a set that obeys it. `journal/design/cohorts.md` compares other rules.

use std::ops::{Add, AddAssign, Sub};

use crate::consortium::Consortium;
use crate::member_set::MemberSet;
use crate::value::MemberCounts;

#[derive(Clone, Copy)]
struct CohortState {
    live_count: usize,
    /// The members that are neither live nor covered.
    missing_count: usize,
}

/// The members that are present in a batch, and the cohorts that they complete.
pub struct WholeCohorts<'a> {
    consortium: &'a Consortium,
    live: MemberSet,
    present: MemberSet,
    cohorts: Vec<CohortState>,
    /// The number of members in whole cohorts.
    member_count: usize,
    /// The live ones among them.
    live_count: usize,
}

/// One query's responder set: how it differs from the whole cohorts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResponderSet {
    querier_index: usize,
    /// The cohorts that make up the unit of the querier's mates.
    mate_cohorts: [Option<usize>; 2],
    is_mate_unit_whole: bool,
    /// The size of the set.
    pub counts: MemberCounts,
}

impl<'a> WholeCohorts<'a> {
    /// Finds the cohorts whose members are all in `live` or `covered`.
    pub fn new(
        consortium: &'a Consortium,
        live: &MemberSet,
        covered: impl IntoIterator<Item = usize>,
    ) -> Self {
        let mut present = live.clone();
        covered.into_iter().for_each(|index| present.insert(index));
        let (mut member_count, mut live_count) = (0, 0);
        let create_state = |cohort: &Vec<usize>| {
            let count_in = |set: &MemberSet| {
                cohort
                    .iter()
                    .filter(|&&member| set.contains(member))
                    .count()
            };
            let state = CohortState {
                live_count: count_in(live),
                missing_count: cohort.len() - count_in(&present),
            };
            if state.missing_count == 0 {
                member_count += cohort.len();
                live_count += state.live_count;
            }
            state
        };
        let cohorts = consortium.cohorts.iter().map(create_state).collect();
        Self {
            consortium,
            live: live.clone(),
            present,
            cohorts,
            member_count,
            live_count,
        }
    }

    /// Returns the responder set of a query by `querier_index`, or `None` if fewer than k of its
    /// members are live.
    pub fn select_set(&self, querier_index: usize) -> Option<ResponderSet> {
        let own = self.consortium.cohort_indices[querier_index];
        let mate_cohorts = [
            own,
            own.and_then(|own| self.consortium.cohort_successors[own]),
        ];
        let (mut member_count, mut live_count) = (self.member_count, self.live_count);
        let (mut unit_size, mut unit_live_count, mut missing_count) = (0, 0, 0);
        for cohort in mate_cohorts.into_iter().flatten() {
            let (size, state) = (self.consortium.cohorts[cohort].len(), self.cohorts[cohort]);
            unit_size += size;
            unit_live_count += state.live_count;
            missing_count += state.missing_count;
            if state.missing_count == 0 {
                member_count -= size;
                live_count -= state.live_count;
            }
        }
        let querier_count = usize::from(self.present.contains(querier_index));
        let is_mate_unit_whole = missing_count == 1 - querier_count;
        if is_mate_unit_whole {
            member_count += unit_size - missing_count;
            live_count += unit_live_count;
        } else if own.is_some() {
            member_count += querier_count;
            live_count += usize::from(self.live.contains(querier_index));
        }
        let min_responders = usize::from(self.consortium.manifest.min_responders);
        (live_count >= min_responders).then_some(ResponderSet {
            querier_index,
            mate_cohorts,
            is_mate_unit_whole,
            counts: MemberCounts {
                live: live_count as u16,
                counted: member_count as u16,
            },
        })
    }

    /// Adds each of `values` to the one of `sums` whose set has the present member `member_index`.
    pub fn add_member<T: AddAssign>(
        &self,
        member_index: usize,
        values: impl Iterator<Item = T>,
        sets: &[ResponderSet],
        sums: &mut [T],
    ) {
        let is_whole = self.is_in_whole_cohort(member_index);
        for ((sum, set), value) in sums.iter_mut().zip(sets).zip(values) {
            if is_whole
                != self
                    .list_differences(set)
                    .any(|index| index == member_index)
            {
                *sum += value;
            }
        }
    }

    /// Turns `sums` over the members of whole cohorts into sums over `sets`. `read_value` takes the index
    /// of a present member and a position in `sums`.
    pub fn apply_differences<T: Copy + Add<Output = T> + Sub<Output = T>>(
        &self,
        sets: &[ResponderSet],
        sums: &mut [T],
        mut read_value: impl FnMut(usize, usize) -> T,
    ) {
        if self.are_all_whole() {
            return;
        }
        for (position, (sum, set)) in sums.iter_mut().zip(sets).enumerate() {
            for member_index in self.list_differences(set) {
                let value = read_value(member_index, position);
                *sum = if self.is_in_whole_cohort(member_index) {
                    *sum - value
                } else {
                    *sum + value
                };
            }
        }
    }

    /// Returns whether all members of the cohort of `member_index` are present.
    pub fn is_in_whole_cohort(&self, member_index: usize) -> bool {
        self.consortium.cohort_indices[member_index]
            .is_some_and(|cohort| self.cohorts[cohort].missing_count == 0)
    }

    /// Returns whether every member that is not staged is present.
    pub(crate) fn are_all_whole(&self) -> bool {
        self.member_count == self.consortium.counted_member_count
    }

    /// Lists the members that are in `set` or in a whole cohort, but not in both. All of them are present.
    fn list_differences(&self, set: &ResponderSet) -> impl Iterator<Item = usize> {
        let cohorts = set.mate_cohorts.into_iter().flatten();
        let mates = cohorts.flat_map(|cohort| &self.consortium.cohorts[cohort]);
        mates.copied().filter(|&index| {
            let is_counted = self.present.contains(index)
                && (set.is_mate_unit_whole || set.querier_index == index);
            is_counted != self.is_in_whole_cohort(index)
        })
    }
}
