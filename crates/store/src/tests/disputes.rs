//! The search for a dispute's reports, and decisions of several steps.

use std::sync::Arc;

use nilhaven_api::Decision;
use nilhaven_crypto::sealing::SealingKey;
use nilhaven_disputes::{NoticeId, Offer};
use nilhaven_identifier::{IdentifierType, Rules};
use nilhaven_manifest::MemberId;
use nilhaven_store::{
    AcknowledgedBallots, DisputeOutcome, DisputedReports, Receipt, Store, StoreError, StoredReport,
};

use super::harness::*;

const NOW_MS: i64 = 1_800_000_000_000;

async fn start_group() -> Group {
    let mut group = Group::new(1);
    group.options.request_timeout_ms = 30_000;
    group.start_all().await;
    super::clock_errors::set_time(group.get_store(0), NOW_MS);
    group
}

async fn receive_dispute(store: &Store, token_number: u64) -> NoticeId {
    save_receipt(store, token_number, true).await
}

async fn save_receipt(store: &Store, token_number: u64, is_flagged: bool) -> NoticeId {
    let (token, key) = (
        create_token(token_number),
        SealingKey::generate(&mut rand::rng()),
    );
    let opened_at_s = (NOW_MS / 1000) as u32;
    let offer = Offer::new(
        MemberId(0),
        &token,
        (1, &key),
        opened_at_s,
        60,
        &mut rand::rng(),
    );
    let receipt = Receipt {
        notice: offer.notice,
        received_at_ms: NOW_MS,
        is_flagged,
        may_vote: true,
        ballot: None,
    };
    store.save_receipts(vec![(receipt, token)]).await.unwrap();
    offer.notice.compute_id()
}

async fn read_listed_reports(store: &Store, id: NoticeId) -> Option<DisputedReports> {
    let disputes = store.list_matched_disputes(None, 10, false).await.unwrap();
    let dispute = disputes
        .into_iter()
        .find(|dispute| dispute.compute_id() == id)?;
    Some(store.read_disputed_reports(dispute).await.unwrap())
}

#[apply(simulated_test)]
async fn decision_reaches_every_report_and_a_second_dispute_finds_the_suspended_ones() {
    let group = start_group().await;
    let store = group.get_store(0);
    let reports = (0..2100).map(|number| create_report(format!("case-{number}"), &[1, number + 2]));
    save_with_retries(store, reports.collect()).await;
    let first = receive_dispute(store, 1).await;
    while store.resolve_disputes().await.unwrap() {}
    let outcome = store.decide_dispute(first, Decision::Suspend).await;
    assert_eq!(outcome.unwrap(), DisputeOutcome::Decided);
    assert_eq!(look_up(store, 1), Some(None));
    assert!(look_up(store, 2).unwrap().is_some());
    let flags = store.find_suspended_flags(vec![create_token(1), create_token(2)]);
    assert_eq!(flags.await.unwrap(), [true, false]);

    let second = receive_dispute(store, 1).await;
    assert!(!store.resolve_disputes().await.unwrap());
    assert_eq!(
        read_listed_reports(store, second)
            .await
            .unwrap()
            .report_count,
        2100
    );
    store
        .decide_dispute(second, Decision::Retract)
        .await
        .unwrap();
    assert_eq!(store.get_status().live_report_count, 0);
}

#[apply(simulated_test)]
async fn search_outlasts_a_restart_and_includes_a_report_behind_its_position() {
    let mut group = start_group().await;
    save_with_retries(group.get_store(0), vec![create_report("z", &[1])]).await;
    let id = receive_dispute(group.get_store(0), 1).await;
    // This step only finds the report that has the identifier.
    assert!(group.get_store(0).resolve_disputes().await.unwrap());
    assert_eq!(read_listed_reports(group.get_store(0), id).await, None);
    group.kill_all();
    group.start_all().await;
    let store = group.get_store(0);
    save_with_retries(store, vec![create_report("a", &[1])]).await;
    assert!(
        !store.resolve_disputes().await.unwrap(),
        "the scan has started again"
    );
    assert_eq!(
        read_listed_reports(store, id).await.unwrap().report_ids,
        ["a", "z"]
    );
}

#[apply(simulated_test)]
async fn dispute_is_listed_although_its_report_is_retracted_during_the_search() {
    let group = start_group().await;
    let store = group.get_store(0);
    save_with_retries(store, vec![create_report("a", &[1])]).await;
    let id = receive_dispute(store, 1).await;
    store.resolve_disputes().await.unwrap();
    store.retract_report("a").await.unwrap();
    let result = store.decide_dispute(id, Decision::Suspend).await;
    assert!(
        matches!(result, Err(StoreError::UnfinishedDisputeSearch)),
        "{result:?}"
    );
    while store.resolve_disputes().await.unwrap() {}
    assert_eq!(
        read_listed_reports(store, id).await,
        Some(DisputedReports::default())
    );
}

#[apply(simulated_test)]
async fn restored_dispute_finds_a_report_that_is_not_live() {
    let (source, restored) = (start_group().await, start_group().await);
    let (source, store) = (source.get_store(0), restored.get_store(0));
    let id = receive_dispute(source, 1).await;
    while source.resolve_disputes().await.unwrap() {}
    let mut report = create_report("expired", &[1]);
    report.content.expires_at_ms = Some(NOW_MS - 3_600_000);
    save_with_retries(store, vec![report]).await;
    wait_until("the expiry", || look_up(store, 1) == Some(None)).await;
    let (page, _) = source.back_up_disputes(Vec::new()).await.unwrap().unwrap();
    store.restore_disputes(&page).await.unwrap();
    while store.resolve_disputes().await.unwrap() {}
    let reports = read_listed_reports(store, id).await.unwrap();
    assert_eq!(reports.report_ids, ["expired"]);
}

#[apply(simulated_test)]
async fn ballot_of_a_failed_write_is_returned_only_after_the_write_gate_has_passed_it() {
    let group = start_group().await;
    let store = group.get_store(0);
    let id = receive_dispute(store, 1).await;
    let set_gate = |is_open| {
        get_host(store).set_write_gate(Arc::new(move |_, _| Box::pin(std::future::ready(is_open))));
    };
    let mut acknowledged = AcknowledgedBallots::default();
    let mut freeze_ballot = async || {
        let receipts = store.freeze_ballots(vec![id], NOW_MS + 61_000, &mut acknowledged);
        Ok::<_, StoreError>(receipts.await?.remove(0).unwrap().ballot)
    };
    set_gate(false);
    assert!(freeze_ballot().await.is_err());
    let receipt = store.get_receipts(vec![id]).await.unwrap().remove(0);
    let stored_ballot = receipt.unwrap().ballot;
    assert!(stored_ballot.is_some());
    let result = freeze_ballot().await;
    assert!(result.is_err(), "a ballot without a witness is returned");

    set_gate(true);
    assert_eq!(freeze_ballot().await.unwrap(), stored_ballot);
    set_gate(false);
    assert_eq!(freeze_ballot().await.unwrap(), stored_ballot);
}

#[apply(simulated_test)]
async fn dispute_from_before_a_loss_awaits_its_reports_although_the_time_lags() {
    let mut member = super::history::Member::start(1).await;
    save_with_retries(member.group.get_store(0), create_reports(0..1)).await;
    member.publish_witness().await;
    member.replace_disks(false);
    (member.wait_for_error(nilhaven_store::HistoryError::Behind)).await;
    let (store, lagging_ms) = (member.group.get_store(0), NOW_MS - 7_200_000);
    super::clock_errors::set_time_in_doubt(store, Some(lagging_ms), lagging_ms..=NOW_MS);
    assert!(store.accept_loss(None).await.unwrap());
    super::harness::wait_until("the store is current", || store.check_history().is_ok()).await;
    let id = save_receipt(store, 0, false).await;
    let (notices, _) = store.list_redelivered_notices(None).await.unwrap();
    assert!(notices.iter().map(|notice| notice.compute_id()).eq([id]));
}

/// Returns a report on one LEI as normalization version 3 saved it, with token 1, and as version 4 does, with token 2.
fn create_lei_reports(report_id: &str) -> [StoredReport; 2] {
    let former = Rules::Version1.normalize(IdentifierType::Lei, "506700GE1G2932005400", None);
    let former = former.unwrap();
    let current = former.resolve_alias().unwrap();
    [(former, 1), (current, 2)].map(|(identifier, token_number)| {
        let mut report = create_report(report_id, &[token_number]);
        report.content.identifiers = vec![identifier];
        report
    })
}

/// Saves the reports `a` and `b` with token 1, and returns a dispute that suspends both.
async fn suspend_former_token(store: &Store) -> NoticeId {
    let reports = ["a", "b"].map(|report_id| create_lei_reports(report_id)[0].clone());
    save_with_retries(store, reports.into()).await;
    let id = receive_dispute(store, 1).await;
    while store.resolve_disputes().await.unwrap() {}
    store.decide_dispute(id, Decision::Suspend).await.unwrap();
    id
}

#[apply(simulated_test)]
async fn disputes_and_suspensions_follow_a_retokenization() {
    let group = start_group().await;
    let store = group.get_store(0);
    let suspending_id = suspend_former_token(store).await;
    let undecided_id = receive_dispute(store, 1).await;
    while store.resolve_disputes().await.unwrap() {}
    let (former_page, _) = store.back_up_disputes(Vec::new()).await.unwrap().unwrap();
    for report_id in ["a", "b", "b"] {
        let migrated = &create_lei_reports(report_id)[1..];
        store.retokenize_reports(migrated).await.unwrap();
        assert_eq!(look_up(store, 2), Some(None));
    }
    // An earlier backup does not move the disputes back.
    store.restore_disputes(&former_page).await.unwrap();
    while store.resolve_disputes().await.unwrap() {}
    assert_eq!([look_up(store, 1), look_up(store, 2)], [Some(None); 2]);
    for id in [suspending_id, undecided_id] {
        let reports = read_listed_reports(store, id).await.unwrap();
        assert_eq!(reports.report_ids, ["a", "b"]);
        assert_eq!(reports.suspended_count, 2);
    }
    (store.decide_dispute(suspending_id, Decision::Uphold).await).unwrap();
    assert!(look_up(store, 2).unwrap().is_some());
    (store.decide_dispute(undecided_id, Decision::Retract).await).unwrap();
    assert_eq!(store.get_status().live_report_count, 0);
    assert_eq!([look_up(store, 1), look_up(store, 2)], [Some(None); 2]);
}

#[apply(simulated_test)]
#[should_panic(expected = "the restored report flags")]
async fn known_issue_backup_from_before_a_retokenization_loses_its_suspension() {
    let (source, restored) = (start_group().await, start_group().await);
    let (source, store) = (source.get_store(0), restored.get_store(0));
    suspend_former_token(source).await;
    let (page, _) = source.back_up_disputes(Vec::new()).await.unwrap().unwrap();
    // `restore` sends the current form of each identifier.
    save_with_retries(store, create_lei_reports("a")[1..].to_vec()).await;
    store.restore_disputes(&page).await.unwrap();
    while store.resolve_disputes().await.unwrap() {}
    assert_eq!(look_up(store, 2), Some(None), "the restored report flags");
}
