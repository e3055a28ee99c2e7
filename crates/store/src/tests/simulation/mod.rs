//! Seeded faults under concurrent clients, in virtual time (journal/design/store-simulation.md).
//!
//! `NILHAVEN_STORE_SEEDS` selects a seed or a range, such as `7` or `100-999`. With one seed, `RUST_LOG` shows its steps.

mod aggregators;
mod checker;
mod clients;
mod faults;
mod member;
mod run;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};

use self::run::{Summary, run_seed};
use crate::types::runtime::simulated::run_simulation;

const SEEDS_VARIABLE: &str = "NILHAVEN_STORE_SEEDS";
const DEFAULT_SEEDS: RangeInclusive<u64> = 1..=24;
const SUMMARY_PREFIX: &str = "summary: ";

fn read_number(text: &str) -> u64 {
    (text.parse()).unwrap_or_else(|_| panic!("the setting {text:?} is no number"))
}

/// Runs `seed` in a new OS process, in which it replays exactly. An error has the panic's message.
fn run_in_child_process(seed: u64) -> Result<Summary, String> {
    let test_name = "tests::simulation::group_keeps_its_promises_under_seeded_faults";
    let output = Command::new(std::env::current_exe().unwrap())
        .args(["--exact", test_name, "--nocapture"])
        .env(SEEDS_VARIABLE, seed.to_string())
        .env("RUST_BACKTRACE", "0")
        .env_remove("RUST_LOG")
        .output()
        .unwrap();
    let text = String::from_utf8_lossy(&output.stderr);
    match text
        .lines()
        .find_map(|line| line.strip_prefix(SUMMARY_PREFIX))
    {
        Some(summary) if output.status.success() => Ok(serde_json::from_str(summary).unwrap()),
        _ => Err(format!(
            "{SEEDS_VARIABLE}={seed} fails with {}: {}",
            output.status,
            text.trim()
        )),
    }
}

/// Runs `NILHAVEN_STORE_JOBS` seeds at a time, by default 2. Returns the sum of their event counts.
fn run_seeds(seeds: RangeInclusive<u64>) -> BTreeMap<String, u64> {
    let job_count = std::env::var("NILHAVEN_STORE_JOBS").map_or(2, |text| read_number(&text));
    let next_seed = AtomicU64::new(*seeds.start());
    let run_job = || {
        let job_seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        let results = job_seeds
            .take_while(|seed| seeds.contains(seed))
            .map(run_in_child_process);
        Vec::from_iter(results.map(|result| result.inspect_err(|error| eprintln!("{error}"))))
    };
    let results: Vec<_> = std::thread::scope(|scope| {
        let jobs = Vec::from_iter((0..job_count).map(|_| scope.spawn(run_job)));
        (jobs.into_iter().flat_map(|job| job.join().unwrap())).collect()
    });
    let mut totals = BTreeMap::new();
    for summary in results.iter().flatten() {
        let virtual_time = ("virtual_s".to_owned(), summary.virtual_s);
        for (name, count) in summary
            .event_counts
            .clone()
            .into_iter()
            .chain([virtual_time])
        {
            *totals.entry(name).or_default() += count;
        }
    }
    eprintln!("{totals:?}");
    let failure_count = results.iter().filter(|result| result.is_err()).count();
    assert_eq!(failure_count, 0, "some of the seeds {seeds:?} fail");
    totals
}

#[test]
fn group_keeps_its_promises_under_seeded_faults() {
    let Ok(text) = std::env::var(SEEDS_VARIABLE) else {
        let totals = run_seeds(DEFAULT_SEEDS);
        let requests = clients::REQUEST_WEIGHTS.map(|(kind, _)| format!("{kind:?}"));
        let faults = faults::FAULT_WEIGHTS.map(|(kind, _)| format!("{kind:?}"));
        let effects = [
            "EqualReplica",
            "FaultInRecovery",
            "ReplacedOldDisk",
            "Snapshot",
        ]
        .map(String::from);
        for name in requests.iter().chain(&faults).chain(&effects) {
            assert!(
                totals.contains_key(name),
                "no default seed has the event {name}"
            );
        }
        return;
    };
    match text.split_once('-') {
        Some((first, last)) => _ = run_seeds(read_number(first)..=read_number(last)),
        None => {
            let summary = run_simulation(read_number(&text), run_seed);
            eprintln!(
                "{SUMMARY_PREFIX}{}",
                serde_json::to_string(&summary).unwrap()
            );
        }
    }
}

#[test]
fn seed_replays_every_frame() {
    let seed = *DEFAULT_SEEDS.start();
    assert_eq!(
        run_in_child_process(seed).unwrap(),
        run_in_child_process(seed).unwrap()
    );
}
