//! The production cohort rule, over every set of answering members of small consortia.

use nilhaven_privacy_model::{QuerierView, create_consortium, list_contributors};
use nilhaven_protocol::cohort_rule::WholeCohorts;
use nilhaven_protocol::consortium::Consortium;
use nilhaven_protocol::member_set::MemberSet;
use nilhaven_protocol::value::MemberCounts;

const MAX_MEMBER_COUNT: u16 = 11;

fn list_subsets(consortium: &Consortium) -> impl Iterator<Item = MemberSet> + use<> {
    let member_count = consortium.manifest.members.len();
    (0..1_u32 << member_count).map(move |bits| {
        (0..member_count)
            .filter(|index| bits >> index & 1 == 1)
            .collect()
    })
}

/// Returns the view of the first of `queriers`, when all of them share every possible sum. With
/// k = 1 that includes the sums of every larger k.
fn build_complete_view(consortium: &Consortium, queriers: &[usize]) -> QuerierView {
    let mut view = QuerierView::new(consortium.manifest.members.len(), queriers[0]);
    for &querier in queriers {
        view.add_sum(&[querier]);
        for answered in list_subsets(consortium) {
            let members = list_contributors(consortium, &answered, &[], querier);
            view.add_sum(&members.unwrap_or_default());
        }
    }
    view
}

#[test]
fn no_querier_isolates_or_identifies_a_member_with_cohorts_of_two_or_more() {
    for member_count in 3..=MAX_MEMBER_COUNT {
        for cohort_size in 2..=member_count.min(4) {
            let consortium = create_consortium(member_count, cohort_size, 1);
            for querier in 0..member_count.into() {
                let view = build_complete_view(&consortium, &[querier]);
                let case = format!("{member_count} members, size {cohort_size}, querier {querier}");
                assert!(view.get_rank() >= consortium.cohorts.len().max(2), "{case}");
                assert_eq!(view.list_isolated(), [0_usize; 0], "{case}");
                assert_eq!(view.list_identifiable(), [0_usize; 0], "{case}");
            }
        }
    }
}

#[test]
fn cohort_size_one_or_two_members_isolate_everybody() {
    let view = build_complete_view(&create_consortium(5, 1, 4), &[2]);
    assert_eq!(view.list_isolated(), [0, 1, 3, 4]);
    let view = build_complete_view(&create_consortium(2, 2, 1), &[0]);
    assert_eq!(view.list_isolated(), [1]);
}

#[test]
fn two_colluding_members_need_cohorts_of_four() {
    for (cohort_size, is_resistant) in [(2, false), (3, false), (4, true)] {
        let consortium = create_consortium(9, cohort_size, 1);
        let mut pairs = (0..9).flat_map(|first| (0..first).map(move |second| [first, second]));
        let learns_nothing =
            |pair: [usize; 2]| build_complete_view(&consortium, &pair).list_isolated() == [pair[1]];
        assert_eq!(
            pairs.all(learns_nothing),
            is_resistant,
            "size {cohort_size}"
        );
    }
}

/// The sums with covered members are thus among those that the tests above give to a querier.
#[test]
fn covered_members_count_like_live_ones_except_towards_k() {
    const MIN_RESPONDERS: u16 = 2;
    for (member_count, cohort_size) in [(2, 2), (3, 2), (4, 2), (7, 2), (8, 2), (8, 3), (5, 1)] {
        let consortium = create_consortium(member_count, cohort_size, MIN_RESPONDERS);
        for present in list_subsets(&consortium) {
            let is_subset = |live: &MemberSet| live.iter().all(|member| present.contains(member));
            for live in list_subsets(&consortium).filter(is_subset) {
                let covered =
                    Vec::from_iter(present.iter().filter(|&member| !live.contains(member)));
                let count_members = |members: &Vec<usize>| MemberCounts {
                    live: members
                        .iter()
                        .filter(|&&member| live.contains(member))
                        .count() as u16,
                    counted: members.len() as u16,
                };
                let cohorts = WholeCohorts::new(&consortium, &live, covered.iter().copied());
                for querier in 0..member_count.into() {
                    let expected = list_contributors(&consortium, &present, &[], querier)
                        .filter(|members| count_members(members).live >= MIN_RESPONDERS);
                    assert_eq!(
                        list_contributors(&consortium, &live, &covered, querier),
                        expected
                    );
                    assert_eq!(
                        cohorts.select_set(querier).map(|set| set.counts),
                        expected.as_ref().map(count_members)
                    );
                }
            }
        }
    }
}
