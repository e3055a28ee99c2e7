//! A seeded model test of one member's store; see docs/testing.md.
//!
//! A run sends every kind of write and procedure to real processes and to a model of the manual, and
//! compares the reads and the levels after each step.

mod backups;
mod comparison;
mod completeness;
mod generator;
mod kinds;
mod losses;
mod member;
mod monitor;
mod procedures;
mod requests;
mod run;
mod state;
mod store;
mod tenants;
mod write;

const DEFAULT_SEEDS: &str = "1-4";
const SHARD_COUNT: u64 = 4;

/// Parses `MODEL_SEEDS`, such as `7` or `5-40`.
fn list_seeds() -> std::ops::RangeInclusive<u64> {
    let text = std::env::var("MODEL_SEEDS").unwrap_or(DEFAULT_SEEDS.to_owned());
    let (first, last) = text.split_once('-').unwrap_or((&text, &text));
    let parse_seed = |text: &str| text.parse().expect("MODEL_SEEDS is N or FIRST-LAST");
    parse_seed(first)..=parse_seed(last)
}

fn run_seeds(shard: u64) {
    for seed in list_seeds().filter(|seed| seed % SHARD_COUNT == shard) {
        run::Run::start(seed).run_rounds();
    }
}

#[test]
fn member_matches_the_model_in_shard_0() {
    run_seeds(0);
}

#[test]
fn member_matches_the_model_in_shard_1() {
    run_seeds(1);
}

#[test]
fn member_matches_the_model_in_shard_2() {
    run_seeds(2);
}

#[test]
fn member_matches_the_model_in_shard_3() {
    run_seeds(3);
}

#[test]
fn old_disks_have_each_kind_of_write_or_are_behind() {
    run::Run::start(*list_seeds().start()).roll_back_each_write();
}
