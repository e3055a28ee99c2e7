//! A purge checks its precondition when it is applied.

use nilhaven_api::Decision;

use super::disputes::{Machine, NOW_MS};
use crate::replication::write_copies::select_copy_operations;
use crate::state::operations::{Operation, Outcome};
use crate::test_data::create_report;
use crate::types::report::{ReportState, RetractOutcome, StoredReport};

const PAST_MS: i64 = NOW_MS - 1000;
const SKIPPED: Outcome = Outcome::Applied(false);

fn create_revision(revision: u64, expires_at_ms: Option<i64>) -> StoredReport {
    let mut report = create_report("a", &[1, 2]);
    (report.content.revision, report.content.expires_at_ms) = (revision, expires_at_ms);
    report
}

fn create_purge(revision: u64, expires_at_ms: i64) -> Operation {
    Operation::Purge {
        report_id: "a".to_owned(),
        revision,
        expires_at_ms,
    }
}

#[tokio::test]
async fn purge_retracts_only_the_expired_revision_that_it_names() {
    let mut machine = Machine::new().await;
    assert_eq!(machine.apply_operation(create_purge(1, PAST_MS)), SKIPPED);
    machine.apply_operation(Operation::Save(create_revision(1, Some(PAST_MS))));
    assert_eq!(machine.read_report("a").0, ReportState::Expired);

    machine.apply_operation(Operation::Amend(create_revision(2, Some(NOW_MS + 1))));
    for purge in [create_purge(1, PAST_MS), create_purge(2, NOW_MS + 1)] {
        assert_eq!(machine.apply_operation(purge), SKIPPED);
    }
    assert_eq!(machine.read_report("a").0, ReportState::Live);

    machine.apply_operation(Operation::Amend(create_revision(3, Some(PAST_MS))));
    for purge in [create_purge(1, PAST_MS), create_purge(3, PAST_MS - 1)] {
        assert_eq!(machine.apply_operation(purge), SKIPPED);
    }
    for expected in [RetractOutcome::Retracted, RetractOutcome::AlreadyRetracted] {
        let outcome = machine.apply_operation(create_purge(3, PAST_MS));
        assert_eq!(outcome, Outcome::Retract(expected));
    }
}

#[tokio::test]
async fn purge_skips_a_suspended_report_until_the_dispute_is_decided() {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(1);
    machine.decide_dispute(id, Decision::Suspend, NOW_MS);
    machine.apply_operation(Operation::Amend(create_revision(5, Some(PAST_MS))));
    assert_eq!(machine.apply_operation(create_purge(5, PAST_MS)), SKIPPED);

    machine.decide_dispute(id, Decision::Uphold, NOW_MS);
    assert_eq!(
        machine.apply_operation(create_purge(5, PAST_MS)),
        Outcome::Retract(RetractOutcome::Retracted)
    );
}
#[tokio::test]
async fn write_copy_keeps_an_applied_purge_with_its_precondition() {
    let directory = tempfile::TempDir::new().unwrap();
    let storage = crate::storage::tests::open_storage(directory.path(), &Default::default()).await;
    let state = storage.unwrap().machine.get_current().state;
    let operations = [create_purge(1, PAST_MS), create_purge(2, PAST_MS)];
    let outcomes = [SKIPPED, Outcome::Retract(RetractOutcome::Retracted)];
    let copy = select_copy_operations(&state, (&operations, &outcomes), None).unwrap();
    assert!(matches!(copy[..], [Operation::Purge { revision: 2, .. }]));
}

#[tokio::test]
async fn restored_purge_spares_only_a_report_that_it_has_not_seen() {
    let mut source = Machine::new().await;
    source.apply_operation(Operation::Save(create_revision(2, Some(PAST_MS))));
    for _ in 0..2 {
        source.apply_operation(create_purge(2, PAST_MS));
    }
    let purge = source.list_records().remove(0).purge.unwrap();
    for (saved, is_spared) in [
        (None, false),
        (Some(create_revision(1, None)), false),
        (Some(create_revision(2, Some(PAST_MS))), false),
        (Some(create_revision(2, None)), true),
        (Some(create_revision(3, None)), true),
    ] {
        let mut machine = Machine::new().await;
        machine.apply_operations(Vec::from_iter(saved.map(Operation::Save)));
        let outcome = machine.apply_operation(Operation::RestorePurge(purge.clone()));
        assert_eq!(outcome == SKIPPED, is_spared);
        assert_eq!(machine.count_flags(), [u8::from(is_spared); 2]);
        assert_eq!(machine.list_records() != source.list_records(), is_spared);
    }

    let report_id = purge.report_id;
    source.apply_operation(Operation::Retract { report_id });
    assert_eq!(source.list_records()[0].purge, None);
}

#[tokio::test]
async fn purge_skips_every_report_until_a_restore_has_finished() {
    let mut machine = Machine::new().await;
    let backup = nilhaven_api::BackupVersion {
        backup_id: "backup".to_owned(),
        version: 0,
    };
    machine.apply_operation(Operation::RestorePart(
        create_revision(1, Some(PAST_MS)).into(),
        (&backup).into(),
    ));
    assert_eq!(machine.apply_operation(create_purge(1, PAST_MS)), SKIPPED);
    machine.apply_operation(Operation::FinishRestores(None));
    assert_ne!(machine.apply_operation(create_purge(1, PAST_MS)), SKIPPED);
}

/// The store has the tombstone from before its upgrade, and this release writes the backup.
#[tokio::test]
#[should_panic(expected = "the restored purge has erased the renewal")]
async fn known_issue_restored_purge_of_release_0_6_0_erases_a_renewed_report() {
    let (mut source, mut member) = (Machine::new().await, Machine::new().await);
    source.apply_operation(Operation::Save(create_revision(1, Some(PAST_MS))));
    // That release purged with this operation.
    let report_id = "a".to_owned();
    source.apply_operation(Operation::Retract { report_id });
    member.apply_operation(Operation::Save(create_revision(2, None)));
    member.restore_backup(&source.back_up_reports());
    assert!(
        member.count_flags() == [1, 1],
        "the restored purge has erased the renewal"
    );
}
