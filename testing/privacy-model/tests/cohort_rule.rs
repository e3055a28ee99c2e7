//! The production cohort rule, over every set of answering members of small consortia.

use nilhaven_privacy_model::{QuerierView, create_consortium, list_contributors};
use nilhaven_protocol::cohort_rule::{WholeCohorts, list_neighbours, select_usable_responses};
use nilhaven_protocol::consortium::Consortium;
use nilhaven_protocol::member_set::MemberSet;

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
            let members = list_contributors(consortium, &answered, querier, |_| false);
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

#[test]
fn stated_count_is_the_set_size_and_only_a_neighbour_leaves_a_member_out() {
    for (member_count, cohort_size) in [(2, 2), (3, 2), (4, 2), (7, 2), (8, 2), (8, 3), (5, 1)] {
        let consortium = create_consortium(member_count, cohort_size, 2);
        for answered in list_subsets(&consortium) {
            for querier in 0..member_count.into() {
                let Some(set) = WholeCohorts::new(&consortium, &answered).select_set(querier)
                else {
                    continue;
                };
                let counted =
                    list_contributors(&consortium, &answered, querier, |_| false).unwrap();
                assert!(set.responder_count == counted.len() && counted.len() >= 2);
                assert_eq!(counted.contains(&querier), answered.contains(querier));
                for left_out in answered.iter().filter(|member| !counted.contains(member)) {
                    let mut neighbours = list_neighbours(&consortium, left_out);
                    assert!(neighbours.any(|neighbour| !answered.contains(neighbour)));
                }
            }
        }
    }
}

#[test]
fn fresh_lane_opened_by_another_cohort_exposes_a_mate_unless_responses_are_filtered() {
    // Member 3 is in an outage, which opens the fresh lane of member 0. Member 6 watches.
    let consortium = create_consortium(10, 2, 1);
    for (is_filtered, expected) in [(false, &[0, 1][..]), (true, &[])] {
        let mut view = QuerierView::new(10, 6);
        for mut answered in list_subsets(&consortium).filter(|set| !set.contains(3)) {
            if is_filtered {
                answered = select_usable_responses(&consortium, &answered, |member| member == 3);
            }
            let members = list_contributors(&consortium, &answered, 6, |member| member == 0);
            view.add_sum(&members.unwrap_or_default());
        }
        assert_eq!(view.list_isolated(), expected);
    }
}

#[test]
fn filter_keeps_every_response_when_the_missing_members_are_all_in_an_outage_or_none_is() {
    let consortium = create_consortium(9, 2, 1);
    for responded in list_subsets(&consortium) {
        for is_outage in [false, true] {
            let is_in_outage = |member| is_outage && !responded.contains(member);
            let usable = select_usable_responses(&consortium, &responded, is_in_outage);
            assert_eq!(usable, responded);
        }
    }
}
