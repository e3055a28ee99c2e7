//! The changes that a backup follows.

use std::collections::BTreeSet;

use nilhaven_api::{OutcomeRecord, PaymentOutcome, StatisticsRow, Verdict};

use super::harness::{Group, apply, create_reports, save_with_retries, simulated_test, wait_until};

#[apply(simulated_test)]
async fn pages_from_any_node_have_every_change_until_the_log_is_purged() {
    let group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..10)).await;
    let start = group.get_store(0).read_change_page(None).await.unwrap();
    assert!(!start.is_contiguous && start.records.is_empty());
    save_with_retries(group.get_store(0), create_reports(10..10_000)).await;
    group.get_store(1).retract_report("report-3").await.unwrap();

    let (mut position, mut report_ids) = (start.position, BTreeSet::new());
    for node in (0..3).cycle() {
        let changes = group
            .get_store(node)
            .read_change_page(Some(position))
            .await
            .unwrap();
        assert!(changes.is_contiguous && changes.records.len() < 9990);
        report_ids.extend(changes.records.into_iter().map(|record| record.report_id));
        position = changes.position;
        if !changes.has_more {
            break;
        }
    }
    let expected = (10..10_000)
        .chain([3])
        .map(|number| format!("report-{number}"));
    assert_eq!(report_ids, BTreeSet::from_iter(expected));

    let store = group.get_store(0);
    let mut foreign = position;
    foreign.leader += 1;
    assert!(
        !store
            .read_change_page(Some(foreign))
            .await
            .unwrap()
            .is_contiguous
    );
    let log_index = store.request_compaction().await.unwrap();
    wait_until("the log is purged", || {
        store.get_status().compacted_index >= log_index
    })
    .await;
    assert!(
        !store
            .read_change_page(Some(start.position))
            .await
            .unwrap()
            .is_contiguous
    );
}

#[apply(simulated_test)]
async fn page_has_changed_outcomes_and_no_repeated_save() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    save_with_retries(store, create_reports(0..10)).await;
    let start = store.read_change_page(None).await.unwrap().position;
    store.stage_reports(create_reports(0..11)).await.unwrap();
    let row = StatisticsRow::Outcome(OutcomeRecord {
        query_id: "01900000-0000-7000-8000-000000000001".parse().unwrap(),
        verdict: Verdict::Suspicious,
        outcome: PaymentOutcome::Fraud,
        amount_minor: None,
        currency: None,
        revision: 1,
    });
    store
        .save_statistics_rows(vec![row.clone()], false)
        .await
        .unwrap();
    let changes = store.read_change_page(Some(start)).await.unwrap();
    let report_ids = changes.records.iter().map(|record| &record.report_id);
    assert_eq!(Vec::from_iter(report_ids), ["report-10"]);
    assert_eq!(changes.statistics_rows, [row]);
}
