//! Purges of expired reports.

use std::sync::Arc;

use nilhaven_store::{StoreError, Unavailability};

use super::harness::*;

#[apply(simulated_test)]
async fn purge_takes_only_reports_that_are_expired_and_before_the_limit() {
    let mut group = Group::new(1);
    group.options.request_timeout_ms = 30_000;
    group.start_all().await;
    let store = group.get_store(0);
    set_clock(store, Arc::new(|| Some(10_499_000)));
    let mut reports = create_reports(0..10_600);
    for (expires_at_ms, report) in (0..).step_by(1000).zip(&mut reports) {
        report.content.expires_at_ms = Some(expires_at_ms);
    }
    save_with_retries(store, reports).await;
    wait_until("the reports expire", || {
        store.get_status().live_report_count == 100
    })
    .await;

    assert_eq!(
        store.purge_reports(200_000, i64::MAX, None).await.unwrap(),
        (200, None)
    );
    let (count, after) = store.purge_reports(i64::MAX, i64::MAX, None).await.unwrap();
    assert_eq!((count, after.is_some()), (10_000, true));
    assert_eq!(
        store
            .purge_reports(i64::MAX, i64::MAX, after)
            .await
            .unwrap(),
        (300, None)
    );

    // The expiry cursor is at a deleted entry, and must still move in both directions.
    set_clock(store, Arc::new(|| Some(20_000_000)));
    wait_until("the rest expire", || {
        store.get_status().live_report_count == 0
    })
    .await;
    store.retract_report("report-10599").await.unwrap();
    set_clock(store, Arc::new(|| Some(0)));
    wait_until("the rest count again", || {
        store.get_status().live_report_count == 99
    })
    .await;
}

#[apply(simulated_test)]
async fn repeated_purge_is_acknowledged_only_with_a_witness_of_its_first_attempt() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    set_clock(store, Arc::new(|| Some(10_000)));
    let mut reports = create_reports(0..1);
    reports[0].content.expires_at_ms = Some(0);
    save_with_retries(store, reports).await;

    get_host(store).set_write_gate(Arc::new(|_, _| Box::pin(std::future::ready(false))));
    // The first attempt is committed, so the second finds nothing to purge.
    for _ in 0..2 {
        let result = store.purge_reports(i64::MAX, i64::MAX, None).await;
        let is_unpublished = matches!(
            result,
            Err(StoreError::Unavailable(Unavailability::Unpublished))
        );
        assert!(is_unpublished, "{result:?}");
    }
    get_host(store).set_write_gate(Arc::new(|_, _| Box::pin(std::future::ready(true))));
    let result = store.purge_reports(i64::MAX, i64::MAX, None).await;
    assert_eq!(result.unwrap(), (0, None));
}
