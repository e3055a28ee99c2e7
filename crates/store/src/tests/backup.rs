//! The audit entries, checksums and canonical forms that a backup reads and restores.

use nilhaven_api::PaymentOutcome::{Fraud, Legitimate};
use nilhaven_api::{
    AuditAction, AuditEntry, AuditEvent, AuditQuery, Identifier, IdentifierType, Rules,
};
use nilhaven_api::{OutcomeRecord, StatisticsRow, Verdict};
use nilhaven_store::{AuditKey, SaveOutcome, Store};

use super::harness::{
    Group, apply, create_report, create_token, save_with_retries, simulated_test,
};

async fn record_entry(store: &Store, caller: &str) {
    let event = AuditEvent {
        allows_unverified: false,
        caller: caller.to_owned(),
        action: AuditAction::Save,
        detail: None,
        reason: None,
        report_count: 1,
        report_ids: vec!["case-1".to_owned()],
    };
    let key = AuditKey::derive(&[0; 32]);
    store.record_audit_event(event, &key).await.unwrap();
}

async fn read_entries(store: &Store) -> Vec<AuditEntry> {
    let key = AuditKey::derive(&[0; 32]);
    let page = store.read_audit_page(AuditQuery::default(), &key).await;
    page.unwrap().entries
}

#[apply(simulated_test)]
async fn audit_entry_is_restored_once_through_any_number_of_logs() {
    let groups = [
        Group::start(1).await,
        Group::start(1).await,
        Group::start(1).await,
    ];
    let [first, second, third] = groups.each_ref().map(|group| group.get_store(0));
    for (store, caller) in [(first, "a"), (first, "b"), (second, "c"), (third, "d")] {
        record_entry(store, caller).await;
    }
    let original = read_entries(first).await;
    assert!(
        !second
            .covers_audit_entry(original[1].get_position())
            .await
            .unwrap()
    );
    for (source, destination) in [
        (first, first),
        (first, second),
        (first, third),
        (second, third),
        (second, third),
    ] {
        let entries = read_entries(source).await;
        let head = entries.last().unwrap().get_position();
        destination.restore_audit_entries(entries).await.unwrap();
        assert!(destination.covers_audit_entry(head).await.unwrap());
    }
    assert_eq!(read_entries(first).await, original);
    let entries = read_entries(third).await;
    assert!(
        entries
            .iter()
            .map(|entry| &entry.caller)
            .eq(["d", "a", "b", "c"])
    );
    for pair in entries.windows(2) {
        pair[1].verify_after(pair[0].get_position()).unwrap();
    }
    let (restored, original) = (&entries[2], &original[1]);
    assert_eq!(
        (restored.time, &restored.report_tags, restored.restored_from),
        (
            original.time,
            &original.report_tags,
            Some(original.get_position())
        )
    );
}

#[apply(simulated_test)]
async fn original_save_of_an_amended_report_is_a_duplicate_after_a_restore() {
    let groups = [Group::start(1).await, Group::start(1).await];
    let [source, destination] = groups.each_ref().map(|group| group.get_store(0));
    let [original, mut amended, other] = [1, 2, 3].map(|number| create_report("case-1", &[number]));
    amended.content.revision = 2;
    save_with_retries(source, vec![original.clone()]).await;
    source.amend_report(amended.clone()).await.unwrap();
    let provenance = source
        .get_report("case-1")
        .await
        .unwrap()
        .unwrap()
        .provenance;
    let restored = nilhaven_store::RestoredReport {
        report: amended,
        provenance,
    };
    destination.restore_reports(vec![restored]).await.unwrap();
    let outcomes = save_with_retries(destination, vec![original, other]).await;
    assert_eq!(outcomes, [SaveOutcome::Duplicate, SaveOutcome::Conflict]);
}

#[apply(simulated_test)]
async fn details_have_the_token_of_a_canonical_form_that_an_upgrade_has_added() {
    let group = Group::start(1).await;
    let device = Identifier::new(IdentifierType::Device, "00008030-001A2B3C4D5E0001");
    let canonical = nilhaven_api::normalize_identifier(&device, 0, Rules::Stored).unwrap();
    let mut bytes = canonical.as_bytes().to_vec();
    bytes.truncate(bytes.len() - canonical.value().len());
    bytes.extend(device.value.as_bytes());
    let reported = postcard::from_bytes_exact(&postcard::to_vec(&bytes).unwrap()).unwrap();
    let mut report = create_report("case-1", &[1, 2]);
    report.content.identifiers = vec![reported, canonical.clone()];
    save_with_retries(group.get_store(0), vec![report]).await;
    let details = group
        .get_store(0)
        .read_canonical_forms(vec!["case-1".to_owned()])
        .await;
    assert_eq!(details.unwrap()[0], [(canonical, create_token(2))]);
}

#[apply(simulated_test)]
async fn restored_outcome_conflicts_only_with_the_same_revision() {
    let group = Group::start(1).await;
    let create_row = |(outcome, revision)| {
        StatisticsRow::Outcome(OutcomeRecord {
            query_id: "01900000-0000-7000-8000-000000000001".parse().unwrap(),
            verdict: Verdict::Suspicious,
            outcome,
            amount_minor: None,
            currency: None,
            revision,
        })
    };
    let rows = [(Fraud, 2), (Legitimate, 1), (Legitimate, 2)].map(create_row);
    let outcomes = group
        .get_store(0)
        .save_statistics_rows(rows.into(), true)
        .await;
    use SaveOutcome::{Conflict, Created, Duplicate};
    assert_eq!(outcomes.unwrap(), [Created, Duplicate, Conflict]);
}
