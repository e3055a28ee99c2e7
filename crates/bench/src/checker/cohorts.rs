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
    /// Cohorts that are out whether or not they are whole, to hide the querier's only mate from it.
    excluded_cohorts: Option<[usize; 2]>,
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
        let mut set = ResponderSet {
            cohorts: self,
            answered,
            excluded_cohorts: None,
        };
        let own = self.cohort_of_member[usize::from(querier)];
        let next = (own + 1) % self.cohorts.len();
        if self.cohorts[own].len() == 2 && !(set.is_whole(own) && set.is_whole(next)) {
            set.excluded_cohorts = Some([own, next]);
        }
        set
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
        !self
            .excluded_cohorts
            .is_some_and(|excluded| excluded.contains(&cohort))
            && self.is_whole(cohort)
    }

    pub(super) fn count_responders(&self) -> usize {
        let cohorts = self.cohorts.cohorts.iter().enumerate();
        cohorts
            .filter(|(index, _)| self.is_counted(*index))
            .map(|(_, members)| members.len())
            .sum()
    }

    pub(super) fn get_participation(&self, member: u16) -> Participation {
        if self.is_counted(self.cohorts.cohort_of_member[usize::from(member)]) {
            Participation::Counted
        } else if self.has_answered(member) {
            Participation::LeftOut
        } else {
            Participation::Absent
        }
    }
}
