//! Compares rules for the responder set by responders, recall and leakage
//! (`journal/design/cohorts.md`).

mod common;

use common::{MEMBER_COUNT, draw_responses, shuffle_members};
use nilhaven_privacy_model::{QuerierView, create_consortium, list_contributors};
use nilhaven_protocol::consortium::Consortium;
use nilhaven_protocol::member_set::MemberSet;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;
use rand::{RngExt as _, SeedableRng as _};

const COST_SAMPLE_COUNT: usize = 50_000;
const WATCHER_COUNT: usize = 200;
const QUERIES_PER_WATCHER: usize = 300;

enum Rule {
    Production(Box<Consortium>),
    /// Whole pairs, with the querier's pair and the next both in or both out.
    TiedPairs,
    /// Whole pairs, with no exception for the querier.
    PlainPairs,
    /// Pairs that are drawn again for each batch, from the members that answered.
    RandomPairs,
    /// As many even as odd members, apart from the querier; the surplus is dropped at random.
    BalancedHalves,
}

impl Rule {
    fn select_members(&self, answered: &MemberSet, querier: usize, rng: &mut StdRng) -> Vec<usize> {
        let has_mate = |member: &usize| answered.contains(*member) && answered.contains(member ^ 1);
        let mut others: Vec<usize> = answered
            .iter()
            .filter(|&member| member != querier)
            .collect();
        others.shuffle(rng);
        let own = answered.iter().filter(|&member| member == querier);
        match self {
            Self::Production(consortium) => {
                list_contributors(consortium, answered, &[], querier).unwrap_or_default()
            }
            Self::TiedPairs => {
                let tied = [querier, (querier + 2) % MEMBER_COUNT];
                let is_tied = |member: usize| tied.iter().any(|other| other / 2 == member / 2);
                let paired = answered.iter().filter(has_mate);
                paired
                    .filter(|&member| !is_tied(member) || tied.iter().all(has_mate))
                    .collect()
            }
            Self::PlainPairs => answered.iter().filter(has_mate).collect(),
            Self::RandomPairs => others
                .split_off(others.len() % 2)
                .into_iter()
                .chain(own)
                .collect(),
            Self::BalancedHalves => {
                let (even, odd): (Vec<usize>, Vec<usize>) =
                    others.iter().partition(|&member| member % 2 == 0);
                even.into_iter()
                    .zip(odd)
                    .flat_map(<[usize; 2]>::from)
                    .chain(own)
                    .collect()
            }
        }
    }
}

/// Returns the mean responder count, and the recall of a report that another, running member holds.
fn measure_cost(rule: &Rule, down_count: usize, rng: &mut StdRng) -> (f64, f64) {
    let (mut responder_count, mut other_count) = (0, 0);
    for _ in 0..COST_SAMPLE_COUNT {
        let members = shuffle_members(rng);
        let answered = draw_responses(&members[1..=down_count], rng);
        let counted = rule.select_members(&answered, members[0], rng);
        responder_count += counted.len();
        other_count += counted.len() - usize::from(counted.contains(&members[0]));
    }
    let running_count = COST_SAMPLE_COUNT * (MEMBER_COUNT - 1 - down_count);
    (
        responder_count as f64 / COST_SAMPLE_COUNT as f64,
        other_count as f64 / running_count as f64,
    )
}

/// Returns the mean numbers of isolated and of identifiable members while nobody is in an outage.
fn measure_leakage(rule: &Rule, rng: &mut StdRng) -> (f64, f64) {
    let (mut isolated_count, mut identifiable_count) = (0, 0);
    for _ in 0..WATCHER_COUNT {
        let querier = rng.random_range(0..MEMBER_COUNT);
        let mut view = QuerierView::new(MEMBER_COUNT, querier);
        for _ in 0..QUERIES_PER_WATCHER {
            view.add_sum(&rule.select_members(&draw_responses(&[], rng), querier, rng));
        }
        isolated_count += view.list_isolated().len();
        identifiable_count += view.list_identifiable().len();
    }
    let compute_mean = |count: usize| count as f64 / WATCHER_COUNT as f64;
    (
        compute_mean(isolated_count),
        compute_mean(identifiable_count),
    )
}

fn main() {
    let rng = &mut StdRng::seed_from_u64(1);
    let create_rule =
        |size| Rule::Production(create_consortium(MEMBER_COUNT as u16, size, 1).into());
    println!("| rule | 0 down | 2 down | 10 down | isolated | identifiable |");
    for (name, rule) in [
        ("cohort_size 1", create_rule(1)),
        ("cohort_size 2", create_rule(2)),
        ("cohort_size 3", create_rule(3)),
        ("tied pairs", Rule::TiedPairs),
        ("plain pairs", Rule::PlainPairs),
        ("random pairs", Rule::RandomPairs),
        ("balanced halves", Rule::BalancedHalves),
    ] {
        print!("| {name} ");
        for down_count in [0, 2, 10] {
            let (responders, recall) = measure_cost(&rule, down_count, rng);
            print!("| {responders:.2} ({:.1}%) ", 100.0 * recall);
        }
        let (isolated, identifiable) = measure_leakage(&rule, rng);
        println!("| {isolated:.2} | {identifiable:.2} |");
    }
}
