//! The disputes, outcomes and audit entries of a backup, and the limits of its restore.

use std::path::PathBuf;

use axum::extract::Query;

use super::differential_backups::create_differential;
use super::round_trips::create_report;
use super::*;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Contents {
    /// The ciphertext of each page, and the number of reports when it was first restored.
    pub disputes: BTreeMap<String, usize>,
    pub outcomes: BTreeMap<u128, OutcomeRecord>,
    pub audit_log: Vec<AuditEntry>,
    pub last_pruned: AuditPosition,
}

type Parameters = Query<BTreeMap<String, String>>;

async fn back_up_disputes(
    State(member): State<SharedMember>,
    Query(parameters): Parameters,
) -> Json<DisputeBackupPage> {
    let mut pages = member.lock().contents.disputes.clone().into_keys();
    let page = pages.find(|page| *page > parameters["after"]);
    Json(DisputeBackupPage {
        next_after: page.clone(),
        disputes: page.map(|ciphertext| EncryptedDisputes {
            key_id: String::new(),
            ciphertext,
        }),
    })
}

async fn restore_disputes(
    State(member): State<SharedMember>,
    Json(page): Json<EncryptedDisputes>,
) -> Json<DisputeRestoreReceipt> {
    let barrier = member.lock().dispute_barrier.clone();
    if let Some(barrier) = barrier {
        barrier.wait().await;
    }
    let mut member = member.lock();
    let (restored, report_count) = (member.key_byte == 0, member.reports.len());
    if restored {
        (member.contents.disputes.entry(page.ciphertext)).or_insert(report_count);
    }
    Json(DisputeRestoreReceipt { restored })
}

/// Returns pages of two rows.
async fn back_up_statistics(
    State(member): State<SharedMember>,
    Query(parameters): Parameters,
) -> Json<StatisticsPage> {
    let start = parameters["after"].parse().unwrap_or(0);
    let outcomes = member.lock().contents.outcomes.clone().into_values();
    let rows = Vec::from_iter(outcomes.skip(start).take(2).map(StatisticsRow::Outcome));
    let next_after = (rows.len() == 2).then(|| (start + 2).to_string());
    Json(StatisticsPage { rows, next_after })
}

async fn restore_statistics(
    State(member): State<SharedMember>,
    Json(restore): Json<StatisticsRestore>,
) -> Json<OutcomeBatchResponse> {
    let results = vec![ReportOutcome::Created; restore.rows.len()];
    let outcomes = &mut member.lock().contents.outcomes;
    for row in restore.rows {
        if let StatisticsRow::Outcome(record) | StatisticsRow::LaterOutcome { record, .. } = row {
            let key = record.query_id.as_u128();
            if (outcomes.get(&key)).is_none_or(|saved| saved.revision < record.revision) {
                outcomes.insert(key, record);
            }
        }
    }
    Json(OutcomeBatchResponse { results })
}

/// Returns pages of two entries.
async fn list_audit_entries(
    State(member): State<SharedMember>,
    Query(parameters): Parameters,
) -> Json<AuditPage> {
    let contents = &member.lock().contents;
    let log = &contents.audit_log;
    let after: usize = parameters["after"].parse().unwrap();
    Json(AuditPage {
        entries: log.iter().skip(after).take(2).cloned().collect(),
        next_after: (after.saturating_add(2) < log.len()).then(|| after as u64 + 2),
        pruned: contents.last_pruned,
        head: log.last().map(AuditEntry::get_position).unwrap_or_default(),
    })
}

async fn restore_audit_entries(
    State(member): State<SharedMember>,
    Json(mut restore): Json<AuditRestore>,
) -> Json<AuditRestoreReceipt> {
    while member.lock().defers_audit_restore {
        tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    }
    let member = &mut *member.lock();
    (member.behind_states_at_audit_restores).push(member.is_behind);
    let log = &mut member.contents.audit_log;
    restore.entries.retain(|entry| !log.contains(entry));
    log.extend(restore.entries);
    Json(AuditRestoreReceipt { restored: true })
}

async fn check_backup(
    State(member): State<SharedMember>,
    Json(check): Json<BackupCheck>,
) -> Json<BackupCheckReceipt> {
    let contents = &member.lock().contents;
    let present = match check {
        BackupCheck::Disputes(page) => contents.disputes.contains_key(&page.ciphertext),
        BackupCheck::AuditEntry(head) => {
            head.sequence == 0 || (contents.audit_log.iter()).any(|entry| entry.hash == head.hash)
        }
    };
    Json(BackupCheckReceipt { present })
}

pub fn create_router() -> Router<SharedMember> {
    Router::new()
        .route(
            "/v1/dispute-backup",
            get(back_up_disputes).post(restore_disputes),
        )
        .route(
            "/v1/statistics-backup",
            get(back_up_statistics).post(restore_statistics),
        )
        .route("/v1/audit", get(list_audit_entries))
        .route("/v1/audit-restores", post(restore_audit_entries))
        .route("/v1/backup-checks", post(check_backup))
}

pub fn create_outcome(number: u8, outcome: &str, revision: u64) -> OutcomeRecord {
    let record = serde_json::json!({
        "query_id": format!("01900000-0000-7000-8000-0000000000{number:02x}"),
        "verdict": "suspicious", "outcome": outcome, "revision": revision,
    });
    serde_json::from_value(record).unwrap()
}

impl Contents {
    fn add_outcome(&mut self, record: OutcomeRecord) {
        self.outcomes.insert(record.query_id.as_u128(), record);
    }

    fn add_audit_entry(&mut self, action: &str) {
        let previous = self
            .audit_log
            .last()
            .map(AuditEntry::get_position)
            .unwrap_or_default();
        let mut entry = AuditEntry {
            sequence: previous.sequence + 1,
            time: None,
            node: 0,
            caller: "analyst".to_owned(),
            action: action.to_owned(),
            detail: None,
            reason: None,
            report_count: 0,
            report_tags: String::new(),
            restored_from: None,
            previous_hash: previous.hash,
            hash: AuditHash::default(),
        };
        entry.hash = entry.compute_hash();
        self.audit_log.push(entry);
    }
}

/// Returns a member with an amended report, a dispute, five outcomes and five audit entries.
async fn start_filled_member() -> (Client, SharedMember) {
    let (client, shared) = start_member().await;
    let mut member = shared.lock();
    let report = ReportRequest {
        revision: 2,
        ..create_report("case-1", IdentifierType::Device, "d-1")
    };
    member.reports.insert("case-1".to_owned(), Some(report));
    member.contents.disputes.insert("0a".to_owned(), 0);
    for number in 1..=5 {
        member
            .contents
            .add_outcome(create_outcome(number, "fraud", 2));
        member.contents.add_audit_entry("save");
    }
    drop(member);
    (client, shared)
}

async fn write_file(client: &Client, directory: &TempDir, encryption: BackupEncryption) -> PathBuf {
    let path = directory.path().join("reports.backup");
    create_backup(client, &path, encryption, |_| {})
        .await
        .unwrap();
    path
}

/// `UPDATE_FIXTURES=1` rewrites the files. The dispute has arrived while the member had no report.
#[tokio::test]
async fn the_version_4_backup_restores_everything_and_disputes_first() {
    let (source, expected) = start_filled_member().await;
    for (name, encryption) in [
        ("backup-v4.jsonl", BackupEncryption::Plaintext),
        ("backup-v4.encrypted", BackupEncryption::StorageKey),
    ] {
        let fixture = Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("tests/data")
            .join(name);
        let directory = TempDir::new().unwrap();
        let written = write_file(&source, &directory, encryption).await;
        if std::env::var_os("UPDATE_FIXTURES").is_some() {
            fs::write(&fixture, fs::read(&written).unwrap()).unwrap();
        }
        for path in [fixture, written] {
            let (client, actual) = start_member().await;
            restore_backup(&client, &path, None, 2, |_, _| {})
                .await
                .unwrap();
            assert_eq!(actual.lock().reports, expected.lock().reports);
            assert_eq!(actual.lock().contents, expected.lock().contents);
        }
    }
}

#[tokio::test]
async fn a_current_member_counts_again_before_its_audit_log_is_restored() {
    let (directory, (source, expected)) = (TempDir::new().unwrap(), start_filled_member().await);
    let path = write_file(&source, &directory, BackupEncryption::Plaintext).await;
    let (client, member) = start_member().await;
    member.lock().defers_audit_restore = true;
    let restore = restore_backup(&client, &path, None, 2, |_, _| {});
    let result = tokio::time::timeout(std::time::Duration::from_secs(60), restore).await;
    (result.expect("the completion waits for the audit log")).unwrap();
    assert_eq!(member.lock().contents, expected.lock().contents);
}

#[tokio::test]
async fn a_member_that_is_behind_takes_saves_before_its_audit_log_unless_config_stays_valid() {
    let (directory, (source, expected)) = (TempDir::new().unwrap(), start_filled_member().await);
    let path = write_file(&source, &directory, BackupEncryption::Plaintext).await;
    let text = fs::read_to_string(&path).unwrap();
    let (lines, _checksum) = text.split_once(r#"{"blake3""#).unwrap();
    let (header, entries) = lines.split_once('\n').unwrap();
    let header = header.replace(r#""has_tokens":false"#, r#""has_tokens":true"#);
    for (revokes_config, is_config_revoked, fails_after_acceptance, expected_is_behind) in [
        (false, false, false, false),
        (false, false, true, false),
        (true, true, false, false),
        (true, false, false, true),
    ] {
        let token = serde_json::json!({
            "name": "config", "scopes": ["admin"], "revoked": revokes_config, "hash": "0".repeat(64),
        });
        let tokens = serde_json::json!({"api_tokens": {"owner": "", "tokens": [token]}});
        let lines = format!("{header}\n{tokens}\n{entries}");
        let checksum = serde_json::json!({"blake3": blake3::hash(lines.as_bytes()).to_string()});
        fs::write(&path, format!("{lines}{checksum}\n")).unwrap();
        let (client, member) = start_member().await;
        *member.lock() = Member {
            is_behind: true,
            is_config_revoked,
            fails_after_acceptance,
            ..Member::default()
        };
        let result = restore_backup(&client, &path, None, 2, |_, _| {}).await;
        assert_eq!(result.is_err(), fails_after_acceptance, "{result:?}");
        let member = member.lock();
        assert_eq!(member.behind_states_at_audit_restores, [expected_is_behind]);
        assert_eq!(member.contents, expected.lock().contents);
    }
}

#[tokio::test]
async fn a_differential_backup_has_only_new_outcomes_and_audit_entries() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_filled_member().await);
    let base = write_file(&client, &directory, BackupEncryption::StorageKey).await;
    member
        .lock()
        .contents
        .add_outcome(create_outcome(3, "legitimate", 3));
    member
        .lock()
        .contents
        .add_outcome(create_outcome(9, "fraud", 1));
    member.lock().contents.add_audit_entry("amend");
    let path = directory.path().join("daily.backup");
    let options = BackupOptions {
        encryption: BackupEncryption::Plaintext,
        base: Some(&base),
    };
    create_backup(&client, &path, options, |_| {})
        .await
        .unwrap();
    let text = fs::read_to_string(&path).unwrap();
    assert_eq!(
        ["query_id", "caller"].map(|field| text.matches(field).count()),
        [2, 1]
    );

    let expected = std::mem::take(&mut *member.lock()).contents;
    let source = BackupSource {
        base: Some(&base),
        ..BackupSource::from(&path)
    };
    restore_backup(&client, source, None, 2, |_, _| {})
        .await
        .unwrap();
    assert_eq!(member.lock().contents, expected);
}

#[tokio::test]
async fn a_backup_is_neither_replaced_nor_extended_after_the_loss_of_any_of_its_contents() {
    fn get_report(member: &mut Member) -> &mut ReportRequest {
        member.reports.get_mut("case-1").unwrap().as_mut().unwrap()
    }
    type Loss = fn(&mut Member);
    let losses: [(Loss, &str); 7] = [
        (|member| get_report(member).revision = 1, "revision 2"),
        (|member| get_report(member).level = Some(4), "revision 2"),
        (
            |member| drop(member.contents.outcomes.pop_first()),
            "the outcome",
        ),
        (
            |member| drop(member.contents.outcomes.pop_last()),
            "the outcome",
        ),
        (
            |member| member.contents.add_outcome(create_outcome(3, "fraud", 1)),
            "the outcome",
        ),
        (|member| member.contents.disputes.clear(), "a dispute"),
        (
            |member| drop(member.contents.audit_log.pop()),
            "entry 5 of the audit log",
        ),
    ];
    for (apply_loss, expected) in losses {
        let (directory, (client, member)) = (TempDir::new().unwrap(), start_filled_member().await);
        let path = write_file(&client, &directory, BackupEncryption::StorageKey).await;
        // A new history that has everything may replace it.
        member.lock().store_number += 1;
        write_file(&client, &directory, BackupEncryption::StorageKey).await;
        let contents = fs::read(&path).unwrap();
        member.lock().store_number += 1;
        apply_loss(&mut member.lock());
        for result in [
            create_backup(&client, &path, BackupEncryption::StorageKey, |_| {}).await,
            create_differential(&client, &directory.path().join("daily"), &path).await,
        ] {
            let error = result.unwrap_err().to_string();
            assert!(error.contains(&format!("lacks {expected}")), "{error}");
        }
        assert!(fs::read(&path).unwrap() == contents);
    }
}

#[tokio::test]
async fn a_backup_does_not_replace_the_file_of_a_run_that_overlapped_it() {
    let (directory, (client, _)) = (TempDir::new().unwrap(), start_filled_member().await);
    let path = directory.path().join("reports.backup");
    let finish_other_run = |_| fs::write(&path, BACKUP).unwrap();
    let result = create_backup(
        &client,
        &path,
        BackupEncryption::StorageKey,
        finish_other_run,
    )
    .await;
    assert!(
        matches!(result, Err(ImportError::DestinationChanged(_))),
        "{result:?}"
    );
    assert_eq!(fs::read_to_string(&path).unwrap(), BACKUP);
}

#[tokio::test]
async fn unreadable_disputes_fail_the_restore_unless_they_are_left_out() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_filled_member().await);
    let path = write_file(&client, &directory, BackupEncryption::Plaintext).await;
    *member.lock() = Member {
        key_byte: 1,
        is_behind: true,
        ..Member::default()
    };
    let result = restore_backup(&client, &path, None, 1, |_, _| {}).await;
    assert!(
        matches!(result, Err(ImportError::DisputesUnreadable)),
        "{result:?}"
    );
    assert!(member.lock().is_behind && member.lock().reports.is_empty());
    let source = BackupSource {
        omits_disputes: true,
        ..BackupSource::from(&path)
    };
    let summary = restore_backup(&client, source, None, 1, |_, _| {})
        .await
        .unwrap();
    assert!(summary.disputes_skipped && summary.reports.created == 1);
}

/// Gives `member` 3,000 reports on 1,000 devices, each with `victim_count` victims.
fn add_reports(member: &SharedMember, victim_count: usize) {
    for index in 0..3000 {
        let (report_id, device) = (format!("r{index:04}"), format!("d-{}", index % 1000));
        let mut report = create_report(&report_id, IdentifierType::Device, &device);
        report.identifiers.extend((0..victim_count).map(|victim| {
            Identifier::new(IdentifierType::Device, format!("v-{victim}")).with_role(Role::Victim)
        }));
        member.lock().reports.insert(report_id, Some(report));
    }
}

#[tokio::test]
async fn reports_with_many_victims_restore_without_an_import_quota() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    add_reports(&member, 9);
    let path = write_file(&client, &directory, BackupEncryption::StorageKey).await;
    let expected = std::mem::take(&mut member.lock().reports);
    member.lock().has_no_import_quota = true;
    restore_backup(&client, &path, None, 4, |_, _| {})
        .await
        .unwrap();
    assert!(member.lock().reports == expected);

    let path = write_file(&client, &directory, BackupEncryption::Plaintext).await;
    let result = restore_backup(&client, &path, None, 4, |_, _| {}).await;
    assert!(
        matches!(result, Err(ImportError::NoImportQuota)),
        "{result:?}"
    );
}

#[tokio::test]
async fn an_identifier_needs_budget_for_each_request_that_has_it() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    add_reports(&member, 0);
    let path = write_file(&client, &directory, BackupEncryption::Plaintext).await;
    for (remaining_count, expected_report_count) in [(2999, 0), (3000, 3000)] {
        *member.lock() = Member {
            remaining_import_identifiers: Some(remaining_count),
            ..Member::default()
        };
        let result = restore_backup(&client, &path, None, 4, |_, _| {}).await;
        assert_eq!(result.is_ok(), expected_report_count > 0, "{result:?}");
        assert_eq!(member.lock().reports.len(), expected_report_count);
    }
}

#[tokio::test]
async fn an_unconfirmed_acceptance_does_not_say_that_the_reports_wait_for_one() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_filled_member().await);
    let path = write_file(&client, &directory, BackupEncryption::StorageKey).await;
    *member.lock() = Member {
        is_behind: true,
        fails_after_acceptance: true,
        ..Member::default()
    };
    let result = restore_backup(&client, &path, None, 1, |_, _| {}).await;
    assert!(
        matches!(result, Err(ImportError::HistoryUnconfirmed { .. })),
        "{result:?}"
    );
}

/// See journal/bugs/restore-appends-pruned-audit-entries.md.
#[tokio::test]
#[should_panic(expected = "old disks get their pruned entries again")]
async fn known_issue_restore_onto_old_disks_appends_pruned_audit_entries() {
    let mut entry_counts = Vec::new();
    for is_behind in [false, true] {
        let (directory, (client, member)) = (TempDir::new().unwrap(), start_filled_member().await);
        let path = write_file(&client, &directory, BackupEncryption::Plaintext).await;
        {
            let member = &mut *member.lock();
            let log = std::mem::take(&mut member.contents.audit_log);
            member.contents.last_pruned = log.last().unwrap().get_position();
            member.is_behind = is_behind;
        }
        let result = restore_backup(&client, &path, None, 2, |_, _| {}).await;
        result.unwrap();
        entry_counts.push(member.lock().contents.audit_log.len());
    }
    assert_eq!(entry_counts[0], 0);
    assert_eq!(
        entry_counts[1], 0,
        "old disks get their pruned entries again"
    );
}
