//! Models the recall and the leakage of a report filed during an outage (`journal/fresh-lane.md`).
//!
//! A running member files the report. Another member queries its identifier during the outage and
//! after it, and knows the members in every sum. Levels do not change after the report.

mod common;

use common::{MEMBER_COUNT, draw_responses, shuffle_members};
use nilhaven_privacy_model::{QuerierView, create_consortium, list_contributors};
use nilhaven_protocol::cohort_rule::{list_neighbours, select_usable_responses};
use nilhaven_protocol::consortium::Consortium;
use rand::SeedableRng as _;
use rand::rngs::StdRng;

const REPORT_COUNT: usize = 3_000;
const QUERIES_PER_PHASE: usize = 100;

/// Whose outage opens a member's fresh lane.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Policy {
    Nobody,
    Mates,
    /// Any neighbour's, and the coordinator uses every response.
    NeighboursUnfiltered,
    /// The production policy.
    Neighbours,
}

/// Returns the recall during the outage, and whether the reporter and another member were isolated.
fn watch_report(
    consortium: &Consortium,
    policy: Policy,
    down_count: usize,
    rng: &mut StdRng,
) -> [f64; 3] {
    let members = shuffle_members(rng);
    let (querier, reporter, down) = (members[0], members[1], &members[2..2 + down_count]);
    let cohort_indices = &consortium.cohort_indices;
    let is_lane_open = list_neighbours(consortium, reporter).any(|neighbour| {
        down.contains(&neighbour)
            && match policy {
                Policy::Nobody => false,
                Policy::Mates => cohort_indices[neighbour] == cohort_indices[reporter],
                Policy::NeighboursUnfiltered | Policy::Neighbours => true,
            }
    });
    let mut view = QuerierView::new(MEMBER_COUNT, querier);
    let mut visible_count = 0;
    for (down, is_outage) in [(down, true), (&[], false)] {
        for _ in 0..QUERIES_PER_PHASE {
            let mut answered = draw_responses(down, rng);
            if policy == Policy::Neighbours {
                answered =
                    select_usable_responses(consortium, &answered, |member| down.contains(&member));
            }
            let is_fresh = |member| is_outage && is_lane_open && member == reporter;
            let sum =
                list_contributors(consortium, &answered, querier, is_fresh).unwrap_or_default();
            visible_count += usize::from(is_outage && sum.contains(&reporter));
            view.add_sum(&sum);
        }
    }
    let isolated = view.list_isolated();
    [
        visible_count as f64 / QUERIES_PER_PHASE as f64,
        isolated.contains(&reporter).into(),
        isolated.iter().any(|&member| member != reporter).into(),
    ]
}

fn main() {
    println!(
        "| down | cohort_size | lane opened by | recall | reporter isolated | another isolated |"
    );
    for down_count in [2, 10] {
        for (cohort_size, policy) in [
            (1, Policy::Nobody),
            (2, Policy::Nobody),
            (2, Policy::Mates),
            (2, Policy::NeighboursUnfiltered),
            (2, Policy::Neighbours),
            (3, Policy::Nobody),
            (3, Policy::Neighbours),
        ] {
            let consortium = create_consortium(MEMBER_COUNT as u16, cohort_size, 1);
            let rng = &mut StdRng::seed_from_u64(1);
            let results: Vec<[f64; 3]> = (0..REPORT_COUNT)
                .map(|_| watch_report(&consortium, policy, down_count, rng))
                .collect();
            print!("| {down_count} | {cohort_size} | {policy:?} ");
            for column in 0..3 {
                let total: f64 = results.iter().map(|result| result[column]).sum();
                print!("| {:.1}% ", 100.0 * total / REPORT_COUNT as f64);
            }
            println!("|");
        }
    }
}
