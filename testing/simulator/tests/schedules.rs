//! A quick run of random schedules. `examples/simulate.rs` runs more.

use nilhaven_simulator::{
    DisasterCounts, Mode, Statistics, Violation, run_audit_schedule, run_disaster_schedule,
    run_home_disaster_schedule, run_home_schedule, run_marker_schedule, run_member_outage_schedule,
    run_schedule,
};

fn run_seeds(
    seed_count: u64,
    run_seed: impl Fn(u64) -> Result<Statistics, Violation>,
) -> Statistics {
    let mut totals = Statistics::default();
    for seed in 0..seed_count {
        totals += run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    }
    totals
}

#[test]
fn register_schedules_have_duels_bad_disks_and_handovers_but_no_violation() {
    let totals = run_seeds(1500, |seed| run_schedule(Mode::Registers, seed));
    assert!(totals.rival_count > 500, "{totals:?}");
    assert!(totals.bad_disk_count > 1500, "{totals:?}");
    assert!(totals.handover_count > 100, "{totals:?}");
}

#[test]
fn home_schedules_hand_values_over_without_a_violation() {
    let totals = run_seeds(500, |seed| run_home_schedule(Mode::Registers, seed));
    assert!(totals.handover_count > 200, "{totals:?}");
    let totals = run_seeds(40, |seed| run_home_schedule(Mode::System, seed));
    assert!(totals.handover_count > 20, "{totals:?}");
    assert!(totals.outcome_count > 300, "{totals:?}");
}

#[test]
fn marker_schedules_interrupt_recoveries_but_need_no_operator() {
    let totals = run_seeds(300, run_marker_schedule);
    assert!(totals.recovery_count > 3000, "{totals:?}");
    assert!(totals.bad_disk_count > 300, "{totals:?}");
}

#[test]
fn system_schedules_have_retries_and_bad_disks_but_no_violation() {
    let totals = run_seeds(100, |seed| run_schedule(Mode::System, seed));
    assert!(totals.outcome_count > 1000, "{totals:?}");
    assert!(totals.adoption_count > 200, "{totals:?}");
    assert!(totals.cover_count > 40, "{totals:?}");
    assert!(totals.takeover_count > 50, "{totals:?}");
    assert!(totals.bad_disk_count > 50, "{totals:?}");
}

#[test]
fn member_outage_schedules_have_final_refusals_but_no_violation() {
    let totals = run_seeds(100, run_member_outage_schedule);
    assert!(totals.refusal_count > 0, "{totals:?}");
}

#[test]
fn audit_schedules_accuse_no_honest_member() {
    let totals = run_seeds(40, run_audit_schedule);
    assert!(totals.audit_reply_count > 200, "{totals:?}");
}

#[test]
fn disaster_schedules_expire_ids_but_change_no_answer() {
    check_disasters(run_disaster_schedule);
}

#[test]
fn disasters_change_no_answer_of_members_with_homes() {
    check_disasters(run_home_disaster_schedule);
}

fn check_disasters(run_seed: fn(u64) -> Result<DisasterCounts, Violation>) {
    let (mut repeated_count, mut expired_count) = (0, 0);
    for seed in 0..12 {
        let counts = run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        repeated_count += counts.repeated_count;
        expired_count += counts.expired_count;
    }
    assert!(
        repeated_count > 100 && expired_count > 100,
        "{repeated_count} and {expired_count}"
    );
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
