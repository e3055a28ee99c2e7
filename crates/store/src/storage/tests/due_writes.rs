//! Writes while the expiry cursor is still in a midnight's reports.

use nilhaven_api::Decision;

use super::disputes::{DAY_MS, Machine, NOW_MS};
use crate::state::expiry::cursor::MAX_REPORTS_PER_UPDATE;
use crate::state::operations::Operation;
use crate::test_data::create_report;

/// Returns a store with the reports `a` and `b`, whose cursor needs five more entries to pass midnight.
async fn create_backlog() -> (Machine, nilhaven_disputes::NoticeId) {
    let mut machine = Machine::new().await;
    let id = machine.receive_dispute(0);
    machine.apply_operation(Operation::StartLookAhead);
    let create_save = |number| {
        let mut report = create_report(&format!("midnight-{number}"), &[3]);
        report.content.expires_at_ms = Some(NOW_MS / DAY_MS * DAY_MS);
        Operation::Save(report)
    };
    machine.apply_operations((0..6 * MAX_REPORTS_PER_UPDATE).map(create_save).collect());
    assert!(!machine.get_state().has_expiry_backlog());
    (machine, id)
}

#[tokio::test]
async fn suspension_does_not_wait_for_the_cursor() {
    let (mut machine, id) = create_backlog().await;
    machine.decide_dispute(id, Decision::Suspend, NOW_MS);
    assert_eq!(machine.count_flags(), [0, 1]);
    assert!(!machine.get_state().has_expiry_backlog());
}

#[tokio::test]
async fn no_level_is_published_while_the_index_has_a_report_that_was_amended_to_have_expired() {
    let (mut machine, _) = create_backlog().await;
    let mut report = create_report("a", &[1, 2]);
    (report.content.revision, report.content.expires_at_ms) = (2, Some(NOW_MS));
    machine.apply_operation(Operation::Amend(report));
    assert_eq!(machine.count_flags(), [2, 1]);
    while machine.count_flags() != [1, 0] {
        assert!(machine.get_state().has_expiry_backlog());
        machine.apply_operations(Vec::new());
    }
    assert!(!machine.get_state().has_expiry_backlog());
}
