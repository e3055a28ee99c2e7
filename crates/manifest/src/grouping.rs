//! The cohorts of one version with their successors, and how the next version continues them.

use std::collections::BTreeMap;

use crate::{Manifest, MemberId, cohorts::assign_cohorts};

/// The fewest staged members that one version may activate. Each of two would subtract its own
/// level from the difference of two complete sums, and get the other's.
pub const MIN_ACTIVATED_MEMBERS: usize = 3;

/// What determines the units of every querier.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Grouping {
    /// See [`Manifest::cohorts`].
    pub cohorts: Vec<Vec<MemberId>>,
    /// See [`Manifest::cohort_successors`].
    pub successors: BTreeMap<usize, usize>,
}

impl Grouping {
    /// Returns the cohort that a querier's only mate counts with, if cohort `index` is a pair and not the only cohort.
    pub fn get_successor(&self, index: usize) -> Option<usize> {
        let next = (index + 1) % self.cohorts.len();
        let successor = self.successors.get(&index).copied().unwrap_or(next);
        (self.cohorts[index].len() == 2 && successor != index).then_some(successor)
    }

    /// Records `successor` for cohort `index`, unless it is the default or has no effect.
    fn set_successor(&mut self, index: usize, successor: usize) {
        if successor != index
            && self
                .get_successor(index)
                .is_some_and(|next| next != successor)
        {
            self.successors.insert(index, successor);
        }
    }

    fn find_cohort(&self, member: MemberId) -> Option<usize> {
        (self.cohorts.iter()).position(|cohort| cohort.contains(&member))
    }

    /// Partitions the counted members other than `querier` into the units that count in its sums whole or not at all.
    pub(crate) fn list_units(&self, querier: MemberId) -> Vec<Vec<MemberId>> {
        let mut units = self.cohorts.clone();
        if let Some(own) = self.find_cohort(querier) {
            units[own].retain(|&member| member != querier);
            if let Some(successor) = self.get_successor(own) {
                let successor = std::mem::take(&mut units[successor]);
                units[own].extend(successor);
            }
        }
        units.retain(|unit| !unit.is_empty());
        units
    }

    /// Returns how many members, whichever they are, may be absent while each of `queriers` still gets
    /// `min_responders` responders, or `None` if `min_responders` exceeds the member count.
    ///
    /// An absent member excludes its whole unit. A querier that is in a cohort counts by itself.
    pub fn count_tolerated_absences(
        &self,
        queriers: impl IntoIterator<Item = MemberId>,
        min_responders: u16,
    ) -> Option<usize> {
        let member_count: usize = self.cohorts.iter().map(Vec::len).sum();
        let spare_count = member_count.checked_sub(usize::from(min_responders))?;
        let count_for_querier = |querier| {
            let mut sizes = Vec::from_iter(self.list_units(querier).iter().map(Vec::len));
            sizes.extend(self.find_cohort(querier).map(|_| 1));
            // The worst case places each absence in the largest unit that is still counted.
            sizes.sort_unstable_by(|left, right| right.cmp(left));
            let mut excluded_count = 0;
            let affordable = sizes.iter().take_while(|&&size| {
                excluded_count += size;
                excluded_count <= spare_count
            });
            affordable.count()
        };
        queriers.into_iter().map(count_for_querier).min()
    }

    /// Returns the grouping of `members` that changes this one least. Those of them in `activated` form
    /// cohorts and successors among themselves if they are enough, and so change no existing unit.
    fn adapt_to(&self, members: &[MemberId], activated: &[MemberId], cohort_size: u16) -> Self {
        let size = usize::from(cohort_size);
        let is_separate = activated.len() >= size.max(MIN_ACTIVATED_MEMBERS)
            && members.len() - activated.len() >= size;
        let others = (members.iter().copied()).filter(|id| !is_separate || !activated.contains(id));
        let mut next = Self {
            cohorts: assign_cohorts(&self.cohorts, &Vec::from_iter(others), cohort_size),
            successors: BTreeMap::new(),
        };
        let existing_count = next.cohorts.len();
        if is_separate {
            (next.cohorts).extend(assign_cohorts(&[], activated, cohort_size));
            next.set_successor(next.cohorts.len() - 1, existing_count);
        } else if self.successors.is_empty() {
            // Chains without an activation have no recorded successors, as in formats 1 to 3.
            return next;
        }
        for index in 0..existing_count {
            let former_successor = (next.cohorts[index].iter())
                .find_map(|&member| self.get_successor(self.find_cohort(member)?));
            let kept = former_successor.and_then(|former| {
                (self.cohorts[former].iter())
                    .filter_map(|&member| next.find_cohort(member))
                    .find(|&successor| successor != index)
            });
            next.set_successor(index, kept.unwrap_or((index + 1) % existing_count));
        }
        next
    }
}

impl Manifest {
    /// Returns a copy of the cohorts and their successors.
    pub fn get_grouping(&self) -> Grouping {
        Grouping {
            cohorts: self.cohorts.clone(),
            successors: self.cohort_successors.clone(),
        }
    }

    /// Replaces the cohorts and their successors.
    pub fn set_grouping(&mut self, grouping: Grouping) {
        (self.cohorts, self.cohort_successors) = (grouping.cohorts, grouping.successors);
    }

    /// Lists the members that are staged in `earlier`, and count in this version.
    pub fn list_activated(&self, earlier: &Manifest) -> Vec<MemberId> {
        let was_staged = |&id: &MemberId| earlier.get_member(id).is_some_and(|old| old.is_staged);
        self.list_counted_ids().filter(was_staged).collect()
    }

    /// Returns the grouping that this version's members and `cohort_size` get after `source`.
    pub(crate) fn adapt_grouping(&self, source: &Manifest) -> Grouping {
        let members = Vec::from_iter(self.list_counted_ids());
        (source.get_grouping()).adapt_to(&members, &self.list_activated(source), self.cohort_size)
    }

    /// Returns the grouping that a revert to the `cohort_size` of `former` gives this version's members.
    pub(crate) fn restore_grouping(&self, former: &Manifest) -> Grouping {
        let members = Vec::from_iter(self.list_counted_ids());
        (former.get_grouping()).adapt_to(&members, &self.list_activated(former), former.cohort_size)
    }

    /// Updates the cohorts after a change of the members or of `cohort_size`. An activation needs
    /// [`Self::derive_grouping`] instead.
    pub fn reassign_cohorts(&mut self) {
        self.set_grouping(self.adapt_grouping(self));
    }

    /// See [`Grouping::count_tolerated_absences`]. The manifest must be valid.
    pub fn count_tolerated_absences(&self) -> usize {
        let queriers = self.members.iter().map(|entry| entry.id);
        (self
            .get_grouping()
            .count_tolerated_absences(queriers, self.min_responders))
        .unwrap_or(0)
    }
}
