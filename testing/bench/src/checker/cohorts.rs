//! The cohort rule, which derives a query's counted set from the members that answered its batch.

pub(super) struct Cohorts<'a> {
    cohorts: &'a [Vec<u16>],
    cohort_of_member: Vec<usize>,
}

/// How a member takes part in a query's sums.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Participation {
    /// Its whole history counts.
    Counted,
    /// It answered but is not in the set, so only its fresh lane is added.
    LeftOut,
    Absent,
}

/// The responder set of one query.
pub(super) struct ResponderSet<'a> {
    cohorts: &'a Cohorts<'a>,
    /// In ascending order.
    pub(super) answered: &'a [u16],
    querier: u16,
    /// The cohorts whose members other than the querier count together: its own, and the next if it has only one mate.
    tied_cohorts: [usize; 2],
    are_tied_cohorts_counted: bool,
}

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

    pub(super) fn derive_set(&'a self, answered: &'a [u16], querier: u16) -> ResponderSet<'a> {
        let own = self.cohort_of_member[usize::from(querier)];
        let has_one_mate = self.cohorts[own].len() == 2;
        let tied_cohorts = [own, (own + usize::from(has_one_mate)) % self.cohorts.len()];
        let mut tied_members = tied_cohorts.iter().flat_map(|&index| &self.cohorts[index]);
        ResponderSet {
            cohorts: self,
            answered,
            querier,
            tied_cohorts,
            are_tied_cohorts_counted: tied_members
                .all(|member| *member == querier || answered.binary_search(member).is_ok()),
        }
    }

    pub(super) fn iter_mates(&self, member: u16) -> impl Iterator<Item = u16> {
        let cohort = &self.cohorts[self.cohort_of_member[usize::from(member)]];
        cohort.iter().copied().filter(move |&mate| mate != member)
    }

    /// Returns the members whose absence can leave `member` out: those of its own and both adjacent cohorts.
    pub(super) fn iter_neighbours(&self, member: u16) -> impl Iterator<Item = u16> {
        let (own, count) = (
            self.cohort_of_member[usize::from(member)],
            self.cohorts.len(),
        );
        [own + count - 1, own, own + 1]
            .into_iter()
            .flat_map(move |index| self.cohorts[index % count].iter().copied())
    }
}

impl ResponderSet<'_> {
    fn has_answered(&self, member: u16) -> bool {
        self.answered.binary_search(&member).is_ok()
    }

    fn is_whole(&self, cohort: usize) -> bool {
        self.cohorts.cohorts[cohort]
            .iter()
            .all(|&member| self.has_answered(member))
    }

    fn is_counted(&self, cohort: usize) -> bool {
        if self.tied_cohorts.contains(&cohort) {
            self.are_tied_cohorts_counted
        } else {
            self.is_whole(cohort)
        }
    }

    pub(super) fn count_responders(&self) -> usize {
        let cohorts = self.cohorts.cohorts.iter().enumerate();
        let member_count: usize = cohorts
            .filter(|(index, _)| self.is_counted(*index))
            .map(|(_, members)| members.len())
            .sum();
        member_count + usize::from(self.has_answered(self.querier))
            - usize::from(self.are_tied_cohorts_counted)
    }

    pub(super) fn get_participation(&self, member: u16) -> Participation {
        let is_counted = if member == self.querier {
            self.has_answered(member)
        } else {
            self.is_counted(self.cohorts.cohort_of_member[usize::from(member)])
        };
        if is_counted {
            Participation::Counted
        } else if self.has_answered(member) {
            Participation::LeftOut
        } else {
            Participation::Absent
        }
    }
}
