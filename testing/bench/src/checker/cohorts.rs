//! The cohort rule, which derives a query's counted set from the live and the covered members of its batch.

use nilhaven_api::Cover;
use smallvec::{SmallVec, smallvec};

pub(super) struct Cohorts<'a> {
    cohorts: &'a [Vec<u16>],
    cohort_of_member: Vec<usize>,
}

/// How a member takes part in a query's sums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Participation {
    Live,
    Covered,
    Uncounted,
}

/// The members whose levels are in the sums of one query.
pub(super) struct CountedSet(SmallVec<[Participation; 256]>);

impl<'a> Cohorts<'a> {
    pub(super) fn new(cohorts: &'a [Vec<u16>]) -> Self {
        let mut cohort_of_member = vec![0; cohorts.iter().map(Vec::len).sum()];
        for (index, cohort) in cohorts.iter().enumerate() {
            for &member in cohort {
                cohort_of_member[usize::from(member)] = index;
            }
        }
        Self {
            cohorts,
            cohort_of_member,
        }
    }

    /// Fails with a member that is unknown, or that `answered` and `covered` list more than once.
    pub(super) fn derive_set(
        &self,
        answered: &[u16],
        covered: &[Cover],
        querier: u16,
    ) -> Result<CountedSet, u16> {
        let mut set = CountedSet(smallvec![Participation::Uncounted; self.cohort_of_member.len()]);
        for &member in answered {
            set.add_member(member, Participation::Live)?;
        }
        for cover in covered {
            set.add_member(cover.owner, Participation::Covered)?;
        }
        // The querier knows its own level, so a single mate counts only together with the next cohort.
        let own = self.cohort_of_member[usize::from(querier)];
        let tied = (own + usize::from(self.cohorts[own].len() == 2)) % self.cohorts.len();
        let tied_members = self.cohorts[own].iter().chain(&self.cohorts[tied]);
        set.remove_unless_whole(tied_members.filter(|&&member| member != querier));
        for (index, cohort) in self.cohorts.iter().enumerate() {
            if index != own && index != tied {
                set.remove_unless_whole(cohort.iter());
            }
        }
        Ok(set)
    }
}

impl CountedSet {
    fn add_member(&mut self, member: u16, participation: Participation) -> Result<(), u16> {
        let entry = self.0.get_mut(usize::from(member));
        let entry = entry.filter(|entry| **entry == Participation::Uncounted);
        *entry.ok_or(member)? = participation;
        Ok(())
    }

    fn remove_unless_whole<'a>(&mut self, group: impl Iterator<Item = &'a u16> + Clone) {
        if !group.clone().all(|&member| self.contains(member)) {
            group.for_each(|&member| self.0[usize::from(member)] = Participation::Uncounted);
        }
    }

    fn count_entries(&self, expected: Participation) -> u16 {
        self.0.iter().filter(|&&entry| entry == expected).count() as u16
    }

    pub(super) fn contains(&self, member: u16) -> bool {
        self.0[usize::from(member)] != Participation::Uncounted
    }

    pub(super) fn count_responders(&self) -> u16 {
        self.count_entries(Participation::Live)
    }

    pub(super) fn count_members(&self) -> u16 {
        self.0.len() as u16 - self.count_entries(Participation::Uncounted)
    }
}
