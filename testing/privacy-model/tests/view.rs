//! Hand-built linear systems.

use nilhaven_privacy_model::QuerierView;

fn build_view(sums: &[&[usize]]) -> QuerierView {
    let mut view = QuerierView::new(5, 0);
    sums.iter().for_each(|sum| view.add_sum(sum));
    view
}

#[test]
fn own_level_isolates_a_single_mate() {
    assert_eq!(build_view(&[&[0, 1, 2, 3], &[2, 3]]).list_isolated(), [1]);
}

#[test]
fn odd_cycle_isolates_members_that_no_difference_of_two_sums_does() {
    let view = build_view(&[&[1, 2], &[2, 3], &[1, 3]]);
    assert_eq!((view.get_rank(), view.list_isolated()), (4, vec![1, 2, 3]));
}

#[test]
fn even_cycle_isolates_nobody_but_identifies_a_lone_flagger() {
    let view = build_view(&[&[1, 2], &[2, 3], &[3, 4], &[1, 4]]);
    assert_eq!((view.get_rank(), view.list_isolated()), (4, vec![]));
    assert_eq!(view.list_identifiable(), [1, 2, 3, 4]);
}

#[test]
fn members_that_always_count_together_or_never_are_not_identifiable() {
    let view = build_view(&[&[0, 1, 2, 3], &[1, 2], &[0, 3]]);
    assert_eq!(view.list_identifiable(), [3]);
}
