//! Audit entries, approvals and own disputes across failures, old disks and accepted losses.

use std::sync::Arc;
use std::time::Duration;

use nilhaven_api::{
    Approval, ApprovalAction, ApprovalOutcome, ApprovalRequest, AuditAction, AuditEntry,
    AuditEvent, AuditQuery,
};
use nilhaven_crypto::sealing::SealingKey;
use nilhaven_disputes::Offer;
use nilhaven_manifest::MemberId;
use nilhaven_store::{
    AuditKey, HistoryError, OwnDispute, Store, StoreError, Unavailability, Witness,
};

use super::api_tokens::publish_witnesses_at_gate;
use super::harness::{Group, apply, create_token, get_host, simulated_test, wait_until};
use super::history::Member;

const FUTURE_S: i64 = 4_000_000_000;

pub async fn record_event(store: &Store, action: AuditAction) -> Result<(), StoreError> {
    let event = AuditEvent {
        allows_unverified: false,
        caller: "analyst".to_owned(),
        action,
        detail: None,
        reason: None,
        report_count: 0,
        report_ids: Vec::new(),
    };
    (store.record_audit_event(event, &AuditKey::derive(&[0; 32]))).await
}

pub async fn list_entries(store: &Store) -> Vec<AuditEntry> {
    let key = AuditKey::derive(&[0; 32]);
    let page = store.read_audit_page(AuditQuery::default(), &key).await;
    page.unwrap().entries
}

async fn set_approval(
    store: &Store,
    action: ApprovalAction,
    expires_at_s: i64,
) -> Result<ApprovalOutcome, StoreError> {
    let grant = ApprovalRequest {
        caller: "exporter".to_owned(),
        action,
        token_name: None,
        expires_at: jiff::Timestamp::from_second(expires_at_s).unwrap(),
    };
    let approver = "approver".to_owned();
    store.set_approval(Approval { grant, approver }).await
}

async fn list_approved_actions(store: &Store) -> Vec<ApprovalAction> {
    let approvals = store.list_approvals().await.unwrap().verified.into_iter();
    approvals.map(|approval| approval.grant.action).collect()
}

#[apply(simulated_test)]
async fn entry_of_a_write_needs_three_copies_and_that_of_a_read_a_majority() {
    let mut group = Group::start(3).await;
    let leader = group.find_leader().await;
    group.kill_node((leader + 1) % 3);
    let store = group.get_store(leader);
    record_event(store, AuditAction::Read).await.unwrap();
    assert!(record_event(store, AuditAction::Retract).await.is_err());
}

#[apply(simulated_test)]
async fn restore_can_be_abandoned_while_one_of_three_nodes_is_down() {
    let mut member = Member::start(3).await;
    let leader = member.group.find_leader().await;
    let backup = nilhaven_api::BackupVersion {
        backup_id: "backup".to_owned(),
        version: 0,
    };
    let reports = super::harness::create_reports(10..11)
        .into_iter()
        .map(Into::into)
        .collect();
    (member
        .group
        .get_store(leader)
        .restore_part(reports, &backup)
        .await)
        .unwrap();
    member.group.kill_node((leader + 1) % 3);
    let store = member.group.get_store(leader);
    assert!(store.is_restore_unfinished());
    record_event(store, AuditAction::AcceptLoss).await.unwrap();
    assert!(!store.accept_loss(None).await.unwrap());
    assert!(!store.is_restore_unfinished());
}

#[apply(simulated_test)]
async fn store_that_is_behind_records_only_what_a_restore_needs() {
    let mut member = Member::start(1).await;
    member.replace_disks(true);
    member.wait_for_error(HistoryError::Behind).await;
    let store = member.group.get_store(0);
    for action in [AuditAction::Search, AuditAction::FlagDetails] {
        let result = record_event(store, action).await;
        assert!(matches!(
            result,
            Err(StoreError::History(HistoryError::Behind))
        ));
    }
    record_event(store, AuditAction::Restore).await.unwrap();
    assert_eq!(list_entries(store).await.len(), 1);
}

#[apply(simulated_test)]
async fn old_disks_without_a_witness_record_no_search_and_no_write() {
    use AuditAction::{FlagDetails, Retract, Search};
    let mut member = Member::start(1).await;
    member.group.witness.send_replace(None);
    member.replace_disks(true);
    member.wait_for_error(HistoryError::NoWitness).await;
    let store = member.group.get_store(0);
    for action in [Search, FlagDetails, Retract] {
        let result = record_event(store, action).await;
        let is_refused = matches!(result, Err(StoreError::History(HistoryError::NoWitness)));
        assert!(is_refused, "{action:?}: {result:?}");
    }
    // An unverified export needs no aggregator.
    record_event(store, AuditAction::Export).await.unwrap();
    assert_eq!(list_entries(store).await.len(), 1);
}

#[apply(simulated_test)]
async fn repeated_grant_does_not_undo_its_withdrawal() {
    use ApprovalOutcome::{Applied, Replaced};
    let group = Group::start(1).await;
    let store = group.get_store(0);
    let steps = [
        (FUTURE_S, Applied, 1),
        (FUTURE_S, Applied, 1),
        (FUTURE_S + 1, Applied, 1),
        (0, Applied, 0),
        (FUTURE_S, Replaced, 0),
        (FUTURE_S + 1, Replaced, 0),
        (0, Applied, 0),
        (FUTURE_S + 2, Applied, 1),
    ];
    for (expires_at_s, expected, expected_count) in steps {
        let outcome = set_approval(store, ApprovalAction::Export, expires_at_s).await;
        let count = list_approved_actions(store).await.len();
        assert_eq!((outcome.unwrap(), count), (expected, expected_count));
    }
}

#[apply(simulated_test)]
async fn withdrawal_is_acknowledged_only_with_a_witness() {
    let group = Group::start(1).await;
    let store = group.get_store(0);
    get_host(store).set_write_gate(Arc::new(|_, _| Box::pin(std::future::ready(false))));
    let result = set_approval(store, ApprovalAction::Export, 0).await;
    let is_unpublished = matches!(
        result,
        Err(StoreError::Unavailable(Unavailability::Unpublished))
    );
    assert!(is_unpublished, "{result:?}");
}

#[apply(simulated_test)]
async fn own_dispute_is_acknowledged_only_with_a_witness() {
    let group = Group::start(1).await;
    let (store, token, rng) = (group.get_store(0), create_token(1), &mut rand::rng());
    let version = (1, &SealingKey::generate(rng));
    let dispute = OwnDispute {
        dispute_id: "complaint-1".to_owned(),
        token,
        offer: Offer::new(MemberId(0), &token, version, 1_800_000_000, 60, rng),
        count: None,
    };
    publish_witnesses_at_gate(&group);
    store.open_dispute(dispute).await.unwrap();
    assert_ne!(*group.witness.borrow(), Some(Witness::default()));
}

#[apply(simulated_test)]
async fn old_disks_revive_no_approval_before_or_after_an_accepted_loss() {
    use ApprovalAction::{AcceptLoss, Export, Purge};
    let mut member = Member::start(1).await;
    (set_approval(member.group.get_store(0), Export, FUTURE_S).await).unwrap();
    member.group.kill_all();
    member.group.save_disk(0);
    member.group.start_all().await;
    let store = member.group.get_store(0);
    assert_eq!(list_approved_actions(store).await, [Export]);
    set_approval(store, Export, 0).await.unwrap();
    member.publish_witness().await;

    member.replace_disks(true);
    member.wait_for_error(HistoryError::Behind).await;
    let store = member.group.get_store(0);
    assert_eq!(list_approved_actions(store).await, []);
    assert_eq!(store.list_approvals().await.unwrap().unverified, []);
    let result = set_approval(store, Purge, 0).await;
    assert!(
        matches!(result, Err(StoreError::ProvisionalWithdrawal)),
        "{result:?}"
    );
    set_approval(store, AcceptLoss, FUTURE_S).await.unwrap();
    assert_eq!(list_approved_actions(store).await, [AcceptLoss]);
    assert!(store.accept_loss(None).await.unwrap());
    wait_until("the store is current", || store.check_history().is_ok()).await;
    assert_eq!(list_approved_actions(store).await, [AcceptLoss]);
}

#[apply(simulated_test)]
async fn inherited_approval_is_unverified_without_the_aggregators() {
    let mut member = Member::start(1).await;
    (set_approval(member.group.get_store(0), ApprovalAction::Export, FUTURE_S).await).unwrap();
    member.group.kill_all();
    member.group.start_all().await;
    let store = member.group.get_store(0);
    store.enable_fence([0; 32]);
    let approvals = store.list_approvals().await.unwrap();
    assert_eq!(
        (approvals.verified.len(), approvals.unverified.len()),
        (0, 1)
    );
}

#[apply(simulated_test)]
async fn read_without_a_lease_of_the_fence_is_unverified() {
    let member = Member::start(1).await;
    let store = member.group.get_store(0);
    store.enable_fence([0; 32]);
    let result = store.check_history_for_read().await;
    let is_unverified = matches!(
        result,
        Err(StoreError::History(HistoryError::UnverifiedRead))
    );
    assert!(is_unverified, "{result:?}");
    store.check_history_for_unverified_read().await.unwrap();
    let renew_lease = async {
        loop {
            store.record_fence_read(|| Duration::ZERO);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        () = renew_lease => {}
        result = store.check_history_for_read() => result.unwrap(),
    }
}

#[apply(simulated_test)]
#[should_panic(expected = "a current store lacks the entry")]
async fn known_issue_old_disks_lack_the_entry_of_a_read_and_are_not_behind() {
    let mut member = Member::start(1).await;
    member.group.kill_all();
    member.group.save_disk(0);
    member.group.start_all().await;
    publish_witnesses_at_gate(&member.group);
    record_event(member.group.get_store(0), AuditAction::Read)
        .await
        .unwrap();
    member.replace_disks(true);
    let store = member.group.get_store(0);
    let is_behind = || store.check_history() == Err(HistoryError::Behind);
    wait_until("the history is checked", || is_behind() || store.is_ready()).await;
    assert!(
        is_behind() || !list_entries(store).await.is_empty(),
        "a current store lacks the entry"
    );
}

/// See journal/bugs/grant-at-old-store-is-lost.md.
#[apply(simulated_test)]
#[should_panic(expected = "the acknowledged grant is lost")]
async fn known_issue_grant_at_a_store_that_is_behind_is_lost_when_the_real_disk_returns() {
    let mut member = Member::start(1).await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    let store = member.group.get_store(0);
    record_event(store, AuditAction::Approve).await.unwrap();
    let outcome = set_approval(store, ApprovalAction::Export, FUTURE_S).await;
    assert_eq!(outcome.unwrap(), ApprovalOutcome::Applied);

    member.return_real_disk(0);
    member.group.wait_until_ready().await;
    let store = member.group.get_store(0);
    let approval_count = list_approved_actions(store).await.len();
    let entry_count = list_entries(store).await.len();
    assert_eq!(
        (approval_count, entry_count),
        (1, 1),
        "the acknowledged grant is lost"
    );
}

#[apply(simulated_test)]
async fn entry_is_not_backdated_while_the_time_is_in_doubt() {
    const NOW_MS: i64 = 1_900_000_000_000;
    const LAGGING_MS: i64 = NOW_MS - 7_200_000;
    let group = Group::start(1).await;
    let store = group.get_store(0);
    for (latest_ms, expected_minute) in [(NOW_MS, Some(NOW_MS / 60_000)), (i64::MAX, None)] {
        super::clock_errors::set_time_in_doubt(store, Some(LAGGING_MS), LAGGING_MS..=latest_ms);
        record_event(store, AuditAction::Read).await.unwrap();
        let time = list_entries(store).await.pop().unwrap().time;
        assert_eq!(time.map(|time| time.as_second() / 60), expected_minute);
    }
}

#[apply(simulated_test)]
async fn entry_is_not_backdated_before_a_confirmation_reaches_the_leader() {
    const NOW_MS: i64 = 1_900_000_000_000;
    const LAGGING_MS: i64 = NOW_MS - 7_200_000;
    let group = Group::start(3).await;
    let leader = group.find_leader().await;
    for (_, store) in group.list_running() {
        super::clock_errors::set_time_in_doubt(store, Some(LAGGING_MS), LAGGING_MS..=NOW_MS);
    }
    let follower = group.get_store((leader + 1) % 3);
    super::clock_errors::set_time(follower, NOW_MS);
    record_event(follower, AuditAction::Read).await.unwrap();
    let time = list_entries(follower).await.pop().unwrap().time;
    assert_eq!(time.map(|time| time.as_millisecond()), Some(NOW_MS));
}

#[apply(simulated_test)]
async fn withdrawal_at_a_store_that_is_behind_is_provisional_although_the_time_lags() {
    let mut member = Member::start(1).await;
    (set_approval(member.group.get_store(0), ApprovalAction::Export, FUTURE_S).await).unwrap();
    member.publish_witness().await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    let store = member.group.get_store(0);
    super::clock_errors::set_time_in_doubt(store, Some(0), 0..=7_200_000);
    let result = set_approval(store, ApprovalAction::Export, 7_200).await;
    assert!(
        matches!(result, Err(StoreError::ProvisionalWithdrawal)),
        "{result:?}"
    );
}
