//! An audit log that exceeds one page and one step of a pruning.

use nilhaven_api::{AuditPosition, AuditQuery};
use tempfile::TempDir;

use super::{apply_entries, open_storage};
use crate::state::applied::State;
use crate::state::audit::log::{AuditRecord, AuditRequest};
use crate::state::operations::Operation;
use crate::test_data::create_entry;
use crate::types::config::StoreOptions;

fn create_record(node: u8) -> AuditRecord {
    AuditRecord {
        node,
        caller: "analyst".into(),
        action: "read".into(),
        detail: None,
        reason: None,
        report_count: 0,
        report_tags: Vec::new(),
    }
}

/// Verifies the chain, and returns the position of the last pruned entry and of each later one.
fn verify_chain(state: &State) -> Vec<AuditPosition> {
    let (mut query, mut positions) = (AuditQuery::default(), Vec::new());
    loop {
        let page = state.read_audit_page(&query, None).unwrap();
        if positions.is_empty() {
            positions.push(page.pruned);
        }
        for entry in page.entries {
            entry.verify_after(positions[positions.len() - 1]).unwrap();
            positions.push(entry.get_position());
        }
        match page.next_after {
            Some(after) => query.after = after,
            None => return positions,
        }
    }
}

#[tokio::test]
async fn chain_stays_valid_across_pages_and_the_steps_of_a_pruning() {
    let directory = TempDir::new().unwrap();
    let mut storage = (open_storage(directory.path(), &StoreOptions::default()).await).unwrap();
    let record = create_record(0);
    let entry = create_entry(0, None, vec![Operation::Audit(record); 10_600]);
    apply_entries(&mut storage.machine, vec![entry])
        .await
        .unwrap();
    let positions = verify_chain(&storage.machine.get_current().state);
    assert_eq!(positions.len(), 10_601);

    for (log_index, expected_start) in [(1, 10_000), (2, 10_500), (3, 10_500)] {
        let entry = create_entry(
            log_index,
            None,
            vec![Operation::PruneAudit(positions[10_500])],
        );
        apply_entries(&mut storage.machine, vec![entry])
            .await
            .unwrap();
        assert_eq!(
            verify_chain(&storage.machine.get_current().state),
            positions[expected_start..]
        );
    }
}

#[tokio::test]
async fn repeated_request_adds_no_entry() {
    let directory = TempDir::new().unwrap();
    let mut storage = (open_storage(directory.path(), &StoreOptions::default()).await).unwrap();
    let requests = [
        (0, 7, 1),
        (0, 8, 2),
        (0, 7, 2),
        (1, 7, 3),
        (0, 7 + (1 << 16), 4),
    ];
    for (log_index, (node, request_id, expected_count)) in (0..).zip(requests) {
        let request = AuditRequest {
            request_id,
            precedes_write: false,
            unix_time_ms: None,
            record: create_record(node),
        };
        let operations = vec![Operation::AuditRequest(Box::new(request))];
        let entries = vec![create_entry(log_index, None, operations)];
        apply_entries(&mut storage.machine, entries).await.unwrap();
        let positions = verify_chain(&storage.machine.get_current().state);
        assert_eq!(positions.len() - 1, expected_count);
    }
}
