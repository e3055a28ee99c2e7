//! What saving, retracting, expiring and exporting do in a healthy group.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use nilhaven_api::Category;
use nilhaven_store::SaveOutcome::{Conflict, Created, Duplicate, Retracted};
use nilhaven_store::{
    Filler, ReportState, RetractOutcome, Store, StoreError, StoredReport, build_initial_state,
};

use super::harness::{
    Group, apply, create_report, create_reports, create_storage_keys, look_up, save_with_retries,
    set_clock, simulated_test,
};

#[apply(simulated_test)]
async fn retried_report_counts_once_and_other_content_conflicts() {
    let group = Group::start(3).await;
    let report = create_report("case-1", &[1, 2, 2]);
    assert_eq!(
        group
            .get_store(0)
            .save_reports(vec![report.clone(), report.clone()])
            .await
            .unwrap(),
        [Created, Duplicate]
    );

    let reordered = create_report("case-1", &[2, 1]);
    let mut changed = report.clone();
    changed.content.category = Category::Other;
    let extended = create_report("case-1", &[1, 2, 3]);
    assert_eq!(
        group
            .get_store(1)
            .save_reports(vec![reordered, changed, extended])
            .await
            .unwrap(),
        [Duplicate, Conflict, Conflict]
    );

    assert_eq!(
        group
            .get_store(2)
            .get_report("case-1")
            .await
            .unwrap()
            .unwrap()
            .report,
        Some(report)
    );
    assert_eq!(group.get_store(2).get_report("case-2").await.unwrap(), None);
    for (token_number, expected) in [(1, 1), (2, 1), (3, 0)] {
        group.wait_for_report_count(token_number, expected).await;
    }
}

#[apply(simulated_test)]
async fn retraction_restores_the_features_and_survives_a_late_retry() {
    let group = Group::start(3).await;
    let store = group.get_store(1);
    store
        .save_reports(vec![create_report("first", &[7])])
        .await
        .unwrap();
    group.wait_for_report_count(7, 1).await;
    let expected = look_up(store, 7);

    let mut second = create_report("second", &[7]);
    second.content.category = Category::CardFraud;
    second.content.amount_minor = Some(5_000);
    store.save_reports(vec![second.clone()]).await.unwrap();
    group.wait_for_report_count(7, 2).await;
    assert_eq!(
        store.retract_report("second").await.unwrap(),
        RetractOutcome::Retracted
    );
    assert_eq!(
        store.retract_report("second").await.unwrap(),
        RetractOutcome::AlreadyRetracted
    );
    assert_eq!(store.save_reports(vec![second]).await.unwrap(), [Retracted]);

    assert_eq!(
        store.retract_report("delayed").await.unwrap(),
        RetractOutcome::Unknown
    );
    assert_eq!(
        store
            .save_reports(vec![create_report("delayed", &[7])])
            .await
            .unwrap(),
        [Retracted]
    );
    assert_eq!(
        store.get_report("second").await.unwrap().unwrap().state,
        ReportState::Retracted
    );
    assert_eq!(look_up(store, 7), expected);
}

#[apply(simulated_test)]
async fn expiry_follows_the_clock_in_both_directions() {
    const NOW_MS: u64 = 1_800_000_000_000;
    const DAY_MS: u64 = 86_400_000;
    let group = Group::start(3).await;
    let time_ms = Arc::new(AtomicU64::new(NOW_MS));
    for (_, store) in group.list_running() {
        let time_ms = time_ms.clone();
        set_clock(
            store,
            Arc::new(move || Some(time_ms.load(Ordering::Relaxed))),
        );
    }
    let create_expiring = |report_id, expires_at_ms: u64| {
        let mut report = create_report(report_id, &[1]);
        report.content.expires_at_ms = Some(expires_at_ms as i64);
        report
    };
    let reports = vec![
        create_expiring("past", NOW_MS - DAY_MS),
        create_expiring("future", NOW_MS + DAY_MS),
        create_report("permanent", &[1]),
    ];
    group.get_store(0).save_reports(reports).await.unwrap();
    assert_eq!(
        group
            .get_store(0)
            .get_report("past")
            .await
            .unwrap()
            .unwrap()
            .state,
        ReportState::Expired
    );
    group.wait_for_report_count(1, 2).await;

    time_ms.store(NOW_MS + 2 * DAY_MS, Ordering::Relaxed);
    group.wait_for_report_count(1, 1).await;
    time_ms.store(NOW_MS, Ordering::Relaxed);
    group.wait_for_report_count(1, 2).await;
}

#[apply(simulated_test)]
async fn export_pages_through_imports_and_retractions() {
    let group = Group::start(3).await;
    let store = group.get_store(2);
    assert_eq!(
        store
            .import_reports(create_reports(0..5_000))
            .await
            .unwrap(),
        vec![Created; 5_000]
    );
    store.retract_report("report-17").await.unwrap();
    store.retract_report("never-saved").await.unwrap();

    let mut records = Vec::new();
    loop {
        let after = records
            .last()
            .map(|record: &nilhaven_store::ReportRecord| record.report_id.clone());
        let page = group.get_store(0).export_reports(after, 700).await.unwrap();
        if page.is_empty() {
            break;
        }
        records.extend(page);
    }
    assert_eq!(records.len(), 5_001);
    assert!(records.is_sorted_by(|left, right| left.report_id < right.report_id));
    let retracted = records
        .iter()
        .filter(|record| record.state == ReportState::Retracted);
    let retracted: Vec<_> = retracted
        .map(|record| (record.report_id.as_str(), record.report.is_some()))
        .collect();
    assert_eq!(retracted, [("never-saved", false), ("report-17", false)]);
}

#[apply(simulated_test)]
async fn invalid_report_fails_the_call_and_saves_nothing() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    let without_tokens = StoredReport {
        tokens: Vec::new(),
        ..create_report("bad", &[1])
    };
    for invalid in [
        create_report("", &[1]),
        create_report("x".repeat(70_000), &[1]),
        create_report("bad", &[]),
        without_tokens,
    ] {
        let result = store
            .save_reports(vec![create_report("valid", &[1]), invalid])
            .await;
        assert!(
            matches!(result, Err(StoreError::InvalidReport { position: 1, .. })),
            "{result:?}"
        );
    }
    assert_eq!(store.export_reports(None, 10).await.unwrap(), []);
}

#[apply(simulated_test)]
async fn initial_state_behaves_like_saved_reports_and_reaches_an_empty_replica() {
    let mut group = Group::new(3);
    let mut reports = create_reports(0..1_000);
    reports.push(create_report("overlap", &[5, 6]));
    let filler = Some(Filler {
        seed: 1,
        count: 10_000,
    });
    // Node 2 is built separately, as on another machine. Node 0 starts empty.
    build_initial_state(
        &[group.get_data_directory(1)],
        &create_storage_keys(),
        reports.clone(),
        filler,
    )
    .unwrap();
    build_initial_state(
        &[group.get_data_directory(2), group.get_data_directory(3)],
        &create_storage_keys(),
        reports.clone(),
        filler,
    )
    .unwrap();
    assert!(
        build_initial_state(
            &[group.get_data_directory(1)],
            &create_storage_keys(),
            reports,
            None
        )
        .is_err()
    );
    group.start_all().await;

    for (node, store) in group.list_running() {
        assert_eq!(store.get_status().token_count, 11_000);
        assert!(!group.get_data_directory(node).join("quarantine").exists());
        assert_eq!(look_up(store, 5).unwrap().unwrap().report_count(), 2);
    }
    let store = group.get_store(0);
    assert_eq!(
        save_with_retries(store, create_reports(999..1_001)).await,
        [Duplicate, Created]
    );
    store.retract_report("report-5").await.unwrap();
    group.wait_for_report_count(5, 1).await;
    group.wait_for_report_count(1_000, 1).await;
}

#[tokio::test]
async fn start_refuses_a_directory_in_use_or_of_another_format() {
    let mut group = Group::start(1).await;
    let error = Store::start(group.create_config(0)).err().unwrap();
    assert!(error.to_string().contains("in use"), "{error}");

    group.kill_all();
    std::fs::write(
        group.get_data_directory(0).join("FORMAT"),
        "nilhaven-store 99\n",
    )
    .unwrap();
    let error = Store::start(group.create_config(0)).err().unwrap();
    assert!(error.to_string().contains("nilhaven-store 99"), "{error}");
}

/// A transaction of this size looks up its report IDs and updates the index on other threads.
#[tokio::test]
async fn large_import_finds_stored_retracted_and_repeated_ids() {
    let group = Group::start(3).await;
    let store = group.get_store(0);
    store.import_reports(create_reports(0..300)).await.unwrap();
    store.retract_report("report-350").await.unwrap();
    let mut reports = create_reports(200..600);
    reports.extend([
        create_report("report-599", &[599]),
        create_report("report-598", &[1]),
    ]);
    let mut expected = [
        vec![Duplicate; 100],
        vec![Created; 300],
        vec![Duplicate, Conflict],
    ]
    .concat();
    expected[150] = Retracted;
    assert_eq!(store.import_reports(reports).await.unwrap(), expected);
    for (token_number, expected) in [(599, 1), (350, 0), (200, 1), (1, 1)] {
        group.wait_for_report_count(token_number, expected).await;
    }
}
