//! A quick run of random schedules. `examples/simulate.rs` runs more.

use nilhaven_simulator::{Mode, Statistics, run_schedule};

fn run_seeds(mode: Mode, seed_count: u64) -> Statistics {
    let mut totals = Statistics::default();
    for seed in 0..seed_count {
        totals +=
            run_schedule(mode, seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    totals
}

#[test]
fn register_schedules_have_duels_bad_disks_and_handovers_but_no_violation() {
    let totals = run_seeds(Mode::Registers, 1500);
    assert!(totals.rival_count > 500, "{totals:?}");
    assert!(totals.bad_disk_count > 1500, "{totals:?}");
    assert!(totals.handover_count > 100, "{totals:?}");
}

#[test]
fn system_schedules_have_retries_and_bad_disks_but_no_violation() {
    let totals = run_seeds(Mode::System, 100);
    assert!(totals.outcome_count > 1000, "{totals:?}");
    assert!(totals.adoption_count > 200, "{totals:?}");
    assert!(totals.cover_count > 40, "{totals:?}");
    assert!(totals.refusal_count > 0, "{totals:?}");
    assert!(totals.takeover_count > 50, "{totals:?}");
    assert!(totals.bad_disk_count > 50, "{totals:?}");
}

#[test]
fn a_seed_determines_its_schedule() {
    for mode in [Mode::Registers, Mode::System] {
        for seed in 0..10 {
            assert_eq!(run_schedule(mode, seed), run_schedule(mode, seed));
        }
        assert_ne!(run_schedule(mode, 0), run_schedule(mode, 1));
    }
}
