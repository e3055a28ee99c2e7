//! Each querier's sums over a whole history of stagings, activations and removals. Unknowns are
//! indexed by member ID.

use std::collections::BTreeSet;

use nilhaven_manifest::{Manifest, MemberId, list_weakenings};
use nilhaven_privacy_model::{QuerierView, create_consortium, list_contributors};
use nilhaven_protocol::consortium::Consortium;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

struct History(Vec<Consortium>);

impl History {
    fn new(member_count: u16, cohort_size: u16) -> Self {
        Self(vec![create_consortium(member_count, cohort_size, 1)])
    }

    fn get_latest(&self) -> &Manifest {
        &self.0[self.0.len() - 1].manifest
    }

    /// Appends a version, and checks that it needs nobody's approval.
    fn add_version(&mut self, edit: impl FnOnce(&mut Manifest)) {
        let mut chain = Vec::from_iter(self.0.iter().map(|version| &version.manifest));
        let mut draft = self.get_latest().draft_successor();
        edit(&mut draft);
        draft.set_grouping(draft.derive_grouping(&chain));
        chain.push(&draft);
        for entry in &draft.members {
            assert_eq!(list_weakenings(&chain, entry.id, |_| false), []);
        }
        self.0.push(Consortium::new(draft));
    }

    fn stage_member(&mut self) {
        self.add_version(|draft| {
            let template = &draft.members[0];
            draft.add_member(template.to_enrolment(&draft.consortium), template.quotas);
            draft.members.last_mut().unwrap().is_staged = true;
        });
    }

    fn list_staged(&self) -> Vec<MemberId> {
        let staged = (self.get_latest().members.iter()).filter(|entry| entry.is_staged);
        staged.map(|entry| entry.id).collect()
    }

    fn activate_members(&mut self, members: &[MemberId]) {
        self.add_version(|draft| {
            for entry in &mut draft.members {
                entry.is_staged &= !members.contains(&entry.id);
            }
        });
    }

    fn remove_members(&mut self, members: &[MemberId]) {
        self.add_version(|draft| draft.members.retain(|entry| !members.contains(&entry.id)));
    }

    /// Returns the view of `querier` from `first_index` on. The complete sum and those that lack one
    /// member span all sums of a version, since units count independently.
    fn build_view(&self, querier: MemberId, first_index: usize) -> QuerierView {
        let mut view = QuerierView::new(self.get_latest().next_member_id.into(), querier.0.into());
        for version in &self.0[first_index..] {
            let Some(querier_index) = version.get_member_index(querier) else {
                continue;
            };
            let members = &version.manifest.members;
            for absent_index in 0..=members.len() {
                // Staged members are included, as a faulty coordinator could do.
                let live = (0..members.len()).filter(|&index| index != absent_index);
                let indices = list_contributors(version, &live.collect(), &[], querier_index);
                let ids = (indices.into_iter().flatten()).map(|index| members[index].id.0.into());
                view.add_sum(&Vec::from_iter(ids));
            }
        }
        view
    }

    /// Lists the members that `list_members` finds in the view of any past or present member.
    fn list_exposed(&self, list_members: fn(&QuerierView) -> Vec<usize>) -> Vec<usize> {
        let queriers = (0..self.get_latest().next_member_id).map(MemberId);
        let exposed = queriers.flat_map(|querier| list_members(&self.build_view(querier, 0)));
        Vec::from_iter(BTreeSet::from_iter(exposed))
    }

    /// Stages, activates and drops newcomers at random. Returns the activated groups.
    fn grow_randomly(&mut self, step_count: usize, rng: &mut StdRng) -> Vec<Vec<MemberId>> {
        let min_count = usize::from(self.get_latest().cohort_size).max(3);
        let mut groups = Vec::new();
        for _ in 0..step_count {
            let staged = self.list_staged();
            match rng.random_range(0..8) {
                0..=2 if staged.len() >= min_count => {
                    let count = rng.random_range(min_count..=staged.len());
                    groups.push(Vec::from_iter(staged.sample(rng, count).copied()));
                    self.activate_members(&groups[groups.len() - 1]);
                }
                3 if !staged.is_empty() => self.remove_members(&[*staged.choose(rng).unwrap()]),
                _ => self.stage_member(),
            }
        }
        groups
    }
}

#[test]
fn no_history_of_staged_joins_makes_a_member_identifiable() {
    let (rng, mut group_sizes) = (&mut StdRng::seed_from_u64(1), BTreeSet::new());
    for (member_count, cohort_size) in [(3, 2), (4, 2), (6, 2), (7, 2), (7, 3), (8, 4)] {
        for _ in 0..6 {
            let mut history = History::new(member_count, cohort_size);
            group_sizes.extend(history.grow_randomly(24, rng).iter().map(Vec::len));
            let exposed = history.list_exposed(QuerierView::list_identifiable);
            assert_eq!(exposed, [0; 0], "{:?}", history.get_latest().get_grouping());
        }
    }
    assert!(
        group_sizes.is_superset(&[3, 4, 5].into()),
        "{group_sizes:?}"
    );
}

#[test]
fn an_activated_group_leaves_together_without_exposing_anybody() {
    let rng = &mut StdRng::seed_from_u64(2);
    for member_count in [4, 6, 7] {
        for _ in 0..6 {
            let mut history = History::new(member_count, 2);
            let mut groups = Vec::new();
            for _ in 0..3 {
                groups.extend(history.grow_randomly(10, rng));
                if !groups.is_empty() {
                    history.remove_members(&groups.remove(rng.random_range(0..groups.len())));
                }
            }
            let exposed = history.list_exposed(QuerierView::list_identifiable);
            assert_eq!(exposed, [0; 0], "{:?}", history.get_latest().get_grouping());
        }
    }
}

#[test]
fn an_activation_needs_three_members_and_the_recorded_successors() {
    let mut history = History::new(6, 2);
    (0..3).for_each(|_| history.stage_member());
    history.activate_members(&[6, 7].map(MemberId));
    let isolated = history.list_exposed(QuerierView::list_isolated);
    assert!(isolated.ends_with(&[6, 7]), "{isolated:?}");

    history.0.pop();
    history.activate_members(&[6, 7, 8].map(MemberId));
    let mut cyclic = history.0.pop().unwrap().manifest;
    cyclic.cohort_successors.clear();
    history.0.push(Consortium::new(cyclic));
    assert_eq!(history.list_exposed(QuerierView::list_isolated), [4, 5]);
}

#[test]
fn newcomers_without_reports_expose_only_the_others_of_their_activation() {
    let mut history = History::new(6, 2);
    (0..3).for_each(|_| history.stage_member());
    history.activate_members(&history.list_staged());
    for querier in (0..6).map(MemberId) {
        let mut view = history.build_view(querier, 0);
        view.add_sum(&[6]);
        assert_eq!(view.list_isolated(), [6]);
        view.add_sum(&[7]);
        assert_eq!(view.list_isolated(), [6, 7, 8]);
    }
}

#[test]
fn the_review_of_each_removal_in_a_history_names_the_members_that_it_exposes() {
    let rng = &mut StdRng::seed_from_u64(3);
    for _ in 0..12 {
        let mut history = History::new(8, 2);
        for _ in 0..3 {
            history.grow_randomly(8, rng);
            let counted = Vec::from_iter(history.get_latest().list_counted_ids());
            let leaver_count = rng.random_range(1..=2);
            history.remove_members(&Vec::from_iter(counted.sample(rng, leaver_count).copied()));

            let (previous_index, latest) = (history.0.len() - 2, history.get_latest());
            let isolated: BTreeSet<_> = (latest.members.iter())
                .flat_map(|entry| history.build_view(entry.id, previous_index).list_isolated())
                .map(|id| MemberId(id as u16))
                .collect();
            let previous = &history.0[previous_index].manifest;
            let named = latest.find_exposure(&[previous]).list_members();
            assert_eq!(named, isolated, "{:?}", latest.get_grouping());
        }
    }
}

#[test]
fn the_review_of_a_cohort_size_names_members_that_only_empty_newcomers_exposed_before() {
    let mut history = History::new(9, 2);
    for (added_count, removed_id, cohort_size) in
        [(1, None, 2), (3, Some(8), 2), (1, None, 2), (0, None, 3)]
    {
        history.add_version(|draft| {
            (draft.members).retain(|entry| Some(entry.id.0) != removed_id);
            for _ in 0..added_count {
                let template = &draft.members[0];
                draft.add_member(template.to_enrolment(&draft.consortium), template.quotas);
            }
            draft.cohort_size = cohort_size;
        });
    }
    let chain = Vec::from_iter(history.0.iter().map(|version| &version.manifest));
    let (latest, earlier) = chain.split_last().unwrap();
    let named = latest.find_exposure(earlier).list_members();
    let earlier_history = History(Vec::from_iter(
        (earlier.iter()).map(|&manifest| Consortium::new(manifest.clone())),
    ));
    let mut newly_isolated = BTreeSet::new();
    for querier in latest.members.iter().map(|entry| entry.id) {
        let known = earlier_history.build_view(querier, 0).list_isolated();
        let isolated = history.build_view(querier, 0).list_isolated().into_iter();
        newly_isolated.extend(isolated.filter(|id| !known.contains(id)));
    }
    assert!(newly_isolated.is_superset(&[6, 7, 8].into()));
    newly_isolated.retain(|&id| !named.contains(&MemberId(id as u16)));
    assert_eq!(newly_isolated, BTreeSet::new());
}

#[test]
fn the_reviews_of_a_history_name_exactly_the_members_that_it_exposes() {
    let rng = &mut StdRng::seed_from_u64(4);
    for step_count in [[0; 20], [8; 20]].concat() {
        let (mut history, mut named) = (History::new(12, 2), BTreeSet::new());
        for _ in 0..3 {
            history.grow_randomly(step_count, rng);
            let counted = Vec::from_iter(history.get_latest().list_counted_ids());
            history.remove_members(&Vec::from_iter(counted.sample(rng, 2).copied()));
        }
        let chain = Vec::from_iter(history.0.iter().map(|version| &version.manifest));
        for (index, manifest) in chain.iter().enumerate() {
            let exposed = manifest.find_exposure(&chain[..index]).list_members();
            named.extend(exposed.iter().map(|member| usize::from(member.0)));
        }
        assert_eq!(
            Vec::from_iter(named),
            history.list_exposed(QuerierView::list_isolated),
            "{:?}",
            Vec::from_iter(chain.iter().map(|manifest| &manifest.cohorts))
        );
    }
}
