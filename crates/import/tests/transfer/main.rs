//! Import, backup and restore against an in-memory member.

mod backup_contents;
mod backup_encryption;
mod backup_levels;
mod differential_backups;
mod followed_backups;
mod former_readings;
mod merged_backups;
mod remapped_columns;
mod reruns;
mod round_trips;
mod staging;

use std::{collections::BTreeMap, fs, os::unix::fs::PermissionsExt, path::Path, sync::Arc};

use axum::{
    Json, Router,
    extract::{Path as UrlPath, State},
    http::{StatusCode, Uri},
    response::{IntoResponse, Response},
    routing::{delete, get, post},
};
use nilhaven_api::*;
use nilhaven_client::{Client, ClientConfig};
use nilhaven_import::*;
use parking_lot::Mutex;
use tempfile::TempDir;

const BACKUP: &str = include_str!("../data/backup-v1.jsonl");

#[derive(Default)]
struct Member {
    /// `None` is a retracted ID.
    reports: BTreeMap<String, Option<ReportRequest>>,
    received_count: usize,
    staging: staging::Staging,
    /// The token names of each restore request, and the number of report IDs at that time.
    token_restores: Vec<(Vec<String>, usize)>,
    /// A batch with this ID gets a permanent error.
    failing_id: Option<String>,
    /// A batch with one of these IDs is invalid, as under the rules of another release.
    invalid_ids: Vec<&'static str>,
    /// The next batch with this ID finds the store empty, with another `store_number`.
    replacing_id: Option<String>,
    /// Whether the replacement is behind.
    is_replacement_behind: bool,
    store_number: u32,
    /// Like `store_number`, it is part of the history ID.
    accepted_loss_count: u32,
    refuses_acceptance: bool,
    /// Whether an acceptance starts the new history, and then fails.
    fails_after_acceptance: bool,
    /// Whether reading a report is forbidden, as with a `submit` token.
    forbids_reads: bool,
    is_behind: bool,
    is_restore_unfinished: bool,
    /// Whether a restore of audit entries waits for `POST /v1/restore-completions`.
    defers_audit_restore: bool,
    /// `is_behind` at each restore of audit entries.
    behind_states_at_audit_restores: Vec<bool>,
    /// Whether `GET /v1/tokens` lists `config` as revoked.
    is_config_revoked: bool,
    /// Whether `GET /v1/report-changes` gets `approval_required`.
    lacks_approval: bool,
    /// The first identifier of each report of each batch.
    sent_devices: Vec<String>,
    /// Each restore of disputes waits at it.
    dispute_barrier: Option<Arc<tokio::sync::Barrier>>,
    /// The bytes of the fingerprint key.
    key_byte: u8,
    service_levels: Vec<nilhaven_api::ServiceLevel>,
    contents: backup_contents::Contents,
    has_no_import_quota: bool,
    remaining_import_identifiers: Option<u64>,
    /// Each report that was saved at any time.
    saved_versions: Vec<ReportRequest>,
}

type SharedMember = Arc<Mutex<Member>>;

async fn save_batch(
    State(member): State<SharedMember>,
    Json(batch): Json<ReportBatchRequest>,
) -> Response {
    assert_eq!(batch.allowance, Allowance::Import);
    assert!(batch.reports.len() <= limits::MAX_BATCH_REPORTS);
    let identifiers = batch.reports.iter().flat_map(|report| &report.identifiers);
    if identifiers.count() > limits::MAX_BATCH_IDENTIFIERS {
        return StatusCode::UNPROCESSABLE_ENTITY.into_response();
    }
    let mut member = member.lock();
    member.is_restore_unfinished |= batch.partial.is_some();
    let first_identifiers = batch
        .reports
        .iter()
        .filter_map(|report| report.identifiers.first());
    (member.sent_devices).extend(first_identifiers.map(|identifier| identifier.value.clone()));
    if batch
        .reports
        .iter()
        .any(|report| Some(&report.report_id) == member.failing_id.as_ref())
    {
        return StatusCode::FORBIDDEN.into_response();
    }
    let is_invalid = |report: &ReportRequest| member.invalid_ids.contains(&&*report.report_id);
    if let Some(index) = batch.reports.iter().position(is_invalid) {
        let problem = Problem {
            field: Some(format!("reports[{index}].identifiers[0].value")),
            ..Problem::new(ProblemCode::InvalidIdentifier, "")
        };
        return (StatusCode::UNPROCESSABLE_ENTITY, Json(problem)).into_response();
    }
    let has_id = |id: &mut String| batch.reports.iter().any(|report| report.report_id == *id);
    if member.replacing_id.take_if(has_id).is_some() {
        member.reports.clear();
        member.store_number += 1;
        member.is_behind = member.is_replacement_behind;
    }
    member.received_count += batch.reports.len();
    let mut proofs = batch.token_proofs.iter();
    let save_report = |report: ReportRequest| {
        let (_, provenance) = Provenance::split_token_proof(proofs.next().map_or("", |text| text));
        let is_other_report = |saved: &ReportRequest| {
            let checksum = || saved.validate().unwrap().compute_checksum(true);
            saved.revision == FIRST_REVISION
                && (provenance.original_checksum).is_some_and(|original| original != checksum())
        };
        let report_id = report.report_id.clone();
        let outcome = match member.reports.get(&report_id) {
            Some(Some(saved)) if *saved == report => ReportOutcome::Duplicate,
            Some(Some(saved)) if saved.revision >= report.revision || is_other_report(saved) => {
                ReportOutcome::Conflict
            }
            Some(None) => ReportOutcome::Retracted,
            _ => {
                member.saved_versions.push(report.clone());
                member.reports.insert(report_id.clone(), Some(report));
                ReportOutcome::Created
            }
        };
        ReportReceipt { report_id, outcome }
    };
    let results = batch.reports.into_iter().map(save_report).collect();
    Json(ReportBatchResponse { results }).into_response()
}

async fn get_report(
    State(member): State<SharedMember>,
    UrlPath(report_id): UrlPath<String>,
) -> Result<Json<ReportRecord>, (StatusCode, Json<Problem>)> {
    let member = member.lock();
    let (status, code) = match member.reports.get(&report_id).cloned() {
        _ if member.forbids_reads => (StatusCode::FORBIDDEN, ProblemCode::Forbidden),
        Some(Some(report)) => {
            return Ok(Json(ReportRecord {
                report,
                state: ReportState::Live,
                tokens: Vec::new(),
                service_levels: Vec::new(),
                suspended_identifiers: Vec::new(),
            }));
        }
        Some(None) => (StatusCode::GONE, ProblemCode::ReportRetracted),
        None => (StatusCode::NOT_FOUND, ProblemCode::ReportNotFound),
    };
    Err((status, Json(Problem::new(code, ""))))
}

async fn get_report_state(
    State(member): State<SharedMember>,
    uri: Uri,
) -> Json<ReportStateResponse> {
    let mut parameters = uri.query().unwrap().split('&');
    let report_id = parameters.find_map(|text| text.strip_prefix("report_id="));
    let state = (member.lock().reports.get(report_id.unwrap())).map(|report| match report {
        Some(_) => ReportState::Live,
        None => ReportState::Retracted,
    });
    Json(ReportStateResponse { state })
}

async fn retract_report(
    State(member): State<SharedMember>,
    UrlPath(report_id): UrlPath<String>,
) -> Json<ReportReceipt> {
    member.lock().reports.insert(report_id.clone(), None);
    Json(ReportReceipt {
        report_id,
        outcome: ReportOutcome::Retracted,
    })
}

async fn restore_retractions(
    State(member): State<SharedMember>,
    Json(restore): Json<nilhaven_api::RetractionRestore>,
) -> Json<nilhaven_api::RetractionRestoreReceipt> {
    let retracted = (restore.report_ids.len() + restore.purges.len()) as u64;
    let purged_ids = restore.purges.into_iter().map(|purge| purge.report_id);
    let tombstones = (restore.report_ids.into_iter().chain(purged_ids)).map(|id| (id, None));
    member.lock().reports.extend(tombstones);
    Json(nilhaven_api::RetractionRestoreReceipt {
        retracted,
        conflicts: Vec::new(),
    })
}

async fn restore_tokens(
    State(member): State<SharedMember>,
    Json(backup): Json<TokenBackup>,
) -> Json<TokenRestoreReceipt> {
    let mut member = member.lock();
    let names = backup.tokens.into_iter().map(|token| token.name).collect();
    let report_count = member.reports.len();
    member.token_restores.push((names, report_count));
    Json(TokenRestoreReceipt::default())
}

async fn list_tokens(State(member): State<SharedMember>) -> Json<TokenList> {
    let tokens = vec![TokenInfo {
        name: CONFIG_TOKEN_NAME.to_owned(),
        scopes: vec![Scope::Admin],
        revoked: member.lock().is_config_revoked,
        expires_at: None,
    }];
    Json(TokenList { tokens })
}

async fn get_status(State(member): State<SharedMember>) -> Json<Status> {
    let (member, mut status) = (member.lock(), Status::default());
    let id = Some(member.store_number.to_string());
    status.node.import_per_s = Some(if member.has_no_import_quota {
        0
    } else {
        1_000_000
    });
    status.node.remaining_import_identifiers = member.remaining_import_identifiers;
    status.node.token_proof_key = Some(member.key_byte.to_string());
    status.node.store = Some(StoreState {
        history: Some(match member.is_behind {
            true => HistoryState::Behind,
            false => HistoryState::Current,
        }),
        history_id: (!member.is_behind)
            .then(|| (member.store_number + (member.accepted_loss_count << 16)).to_string()),
        generation_id: id,
        leader: Some(0),
        ..StoreState::default()
    });
    Json(status)
}

async fn accept_loss(
    State(member): State<SharedMember>,
    Json(request): Json<LossAcceptanceRequest>,
) -> Result<Json<LossAcceptanceReceipt>, StatusCode> {
    let mut member = member.lock();
    if member.refuses_acceptance {
        return Err(StatusCode::FORBIDDEN);
    }
    let new_history =
        (request.generation_id).is_none_or(|id| id == member.store_number.to_string());
    member.accepted_loss_count += u32::from(member.is_behind && new_history);
    member.is_behind &= !new_history;
    if member.fails_after_acceptance {
        return Err(StatusCode::FORBIDDEN);
    }
    Ok(Json(LossAcceptanceReceipt { new_history }))
}

async fn finish_restore(State(member): State<SharedMember>) -> Json<RestoreCompletionReceipt> {
    let mut member = member.lock();
    (member.is_restore_unfinished, member.defers_audit_restore) = (false, false);
    Json(RestoreCompletionReceipt {
        unfinished_count: 0,
    })
}

/// Returns pages of 700 IDs, or a permanent error if the store is behind.
async fn list_reports(
    State(member): State<SharedMember>,
    uri: Uri,
) -> Result<Json<ReportPage>, StatusCode> {
    if member.lock().is_behind {
        return Err(StatusCode::FORBIDDEN);
    }
    let after = uri
        .query()
        .unwrap()
        .split_once("after=")
        .map_or("", |(_, after)| after);
    let mut page = ReportPage {
        reports: Vec::new(),
        retracted_ids: Vec::new(),
        purges: Vec::new(),
        next_after: None,
        token_proofs: Vec::new(),
        rebuild_details: Vec::new(),
    };
    let reports = member.lock().reports.clone().into_iter();
    for (report_id, report) in reports.filter(|(id, _)| id.as_str() > after).take(700) {
        page.next_after = Some(report_id.clone());
        match report {
            Some(report) => page.reports.push(ReportRecord {
                report,
                state: ReportState::Live,
                tokens: Vec::new(),
                service_levels: Vec::new(),
                suspended_identifiers: Vec::new(),
            }),
            None => page.retracted_ids.push(report_id),
        }
    }
    let create_proof = |record: &ReportRecord| "00".repeat(28 * record.report.identifiers.len());
    page.token_proofs = page.reports.iter().map(create_proof).collect();
    if page.reports.len() + page.retracted_ids.len() < 700 {
        page.next_after = None;
    }
    Ok(Json(page))
}

async fn start_member() -> (Client, SharedMember) {
    let member = SharedMember::default();
    let tokens = TokenBackup {
        owner: String::new(),
        tokens: Vec::new(),
        history: 0,
    };
    let router = Router::new()
        .route("/v1/status", get(get_status))
        .route("/v1/backup-keys", post(backup_encryption::get_backup_key))
        .merge(backup_contents::create_router())
        .route("/v1/loss-acceptances", post(accept_loss))
        .route("/v1/restore-completions", post(finish_restore))
        .route("/v1/report-changes", get(followed_backups::list_changes))
        .route("/v1/report-state", get(get_report_state))
        .route("/v1/reports", get(list_reports))
        .route(
            "/v1/service-level-restores",
            post(backup_levels::restore_service_levels),
        )
        .route("/v1/retraction-restores", post(restore_retractions))
        .route("/v1/reports/batch", post(save_batch))
        .route("/v1/staged-batches", post(staging::stage_batch))
        .route("/v1/staged-batches/commit", post(staging::commit_batches))
        .route(
            "/v1/reports/{report_id}",
            delete(retract_report).get(get_report),
        )
        .route("/v1/tokens", get(list_tokens))
        .route("/v1/token-backup", post(restore_tokens).get(Json(tokens)))
        .with_state(member.clone());
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    (
        Client::new(ClientConfig::new([url], "token")).unwrap(),
        member,
    )
}

/// Writes 2,500 rows, of which those on lines 2 and 2,402 are invalid.
fn create_job(directory: &TempDir) -> ImportJob {
    let create_row = |index| match index % 2400 {
        0 => format!("r{index},=1+1;@SUM(A1),nonsense,2024-01-05\n"),
        _ => format!("r{index},d-{index},other,2024-01-05\n"),
    };
    let path = directory.path().join("history.csv");
    let rows: String = (0..2500).map(create_row).collect();
    fs::write(
        &path,
        format!("report_id,device,category,confirmed_at\n{rows}"),
    )
    .unwrap();
    ImportJob {
        concurrency: 1,
        ..ImportJob::new(&path, "m00".to_owned())
    }
}

async fn run_job(client: &Client, job: &ImportJob) -> Result<ImportSummary, ImportError> {
    let reader = ReportReader::open(&job.input_path, ReadOptions::default())?;
    import_file(client, reader, job, |_, _, _| {}).await
}

/// Runs `job` until its third batch fails.
async fn interrupt_job(client: &Client, member: &SharedMember, job: &ImportJob) {
    member.lock().failing_id = Some("r2499".to_owned());
    run_job(client, job).await.unwrap_err();
    let mut member = member.lock();
    (member.failing_id, member.received_count) = (None, 0);
}

#[tokio::test]
async fn an_interrupted_import_resumes_and_lists_each_rejected_row_once() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let job = create_job(&directory);
    interrupt_job(&client, &member, &job).await;
    // A killed process can leave rows that the checkpoint does not cover.
    let partial = fs::read_to_string(&job.rejected_path).unwrap() + "2402,partial";
    fs::write(&job.rejected_path, partial).unwrap();

    let summary = run_job(&client, &job).await.unwrap();
    assert_eq!(summary.resumed_after_line, Some(2001));
    assert_eq!(
        (summary.rows, summary.reports.created, summary.rejected_rows),
        (2500, 2498, 2)
    );
    assert_eq!(member.lock().received_count, 499);
    assert!(!job.checkpoint_path.exists());

    let rejected = fs::read_to_string(&job.rejected_path).unwrap();
    let lines: Vec<&str> = rejected.lines().collect();
    assert_eq!(lines.len(), 3);
    assert_eq!(
        lines[0],
        "\u{feff}line,cause,report_id,device,category,confirmed_at"
    );
    assert!(
        lines[1].starts_with("2,\"category: unknown category"),
        "{rejected}"
    );
    assert!(
        lines[2].ends_with(",r2400,'=1+1;'@SUM(A1),nonsense,2024-01-05"),
        "{rejected}"
    );
    assert_eq!(
        fs::metadata(&job.rejected_path)
            .unwrap()
            .permissions()
            .mode()
            & 0o777,
        0o600
    );

    // The corrected file of rejected rows is a valid input, and its escapes are removed.
    fs::write(&job.input_path, rejected.replace("nonsense", "other")).unwrap();
    assert_eq!(run_job(&client, &job).await.unwrap().reports.created, 2);
    assert_eq!(
        member.lock().reports["r0"].as_ref().unwrap().identifiers[0].value,
        "=1+1;@SUM(A1)"
    );
    assert!(!job.rejected_path.exists());
}

#[tokio::test]
async fn a_checkpoint_is_ignored_after_any_change() {
    let changes: [fn(&mut ImportJob); 5] = [
        |job| {
            fs::write(
                &job.checkpoint_path,
                include_str!("../data/checkpoint-v1.json"),
            )
            .unwrap()
        },
        |job| job.destination = "m01".to_owned(),
        |job| fs::write(&job.checkpoint_path, "{\"version\":").unwrap(),
        |job| fs::remove_file(&job.rejected_path).unwrap(),
        |job| {
            let edited = fs::read_to_string(&job.input_path)
                .unwrap()
                .replace("r7,", "s7,");
            fs::write(&job.input_path, edited).unwrap();
        },
    ];
    for apply_change in changes {
        let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
        let mut job = create_job(&directory);
        interrupt_job(&client, &member, &job).await;
        apply_change(&mut job);
        let summary = run_job(&client, &job).await.unwrap();
        assert_eq!(
            (summary.resumed_after_line, summary.rejected_rows),
            (None, 2)
        );
        assert_eq!(member.lock().received_count, 2498);
    }
}

#[tokio::test]
async fn a_rerun_reports_duplicates_retractions_and_conflicts() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let job = create_job(&directory);
    run_job(&client, &job).await.unwrap();
    member.lock().reports.insert("r1".to_owned(), None);
    let edited = fs::read_to_string(&job.input_path)
        .unwrap()
        .replace("d-2,other", "d-2,first_party");
    fs::write(&job.input_path, edited).unwrap();

    let summary = run_job(&client, &job).await.unwrap();
    assert_eq!(
        summary.reports,
        OutcomeCounts {
            created: 0,
            duplicates: 2496,
            retracted: 1,
            conflicts: 1
        }
    );
    let conflict = summary.first_rejections[1].to_string();
    assert!(conflict.starts_with("line 4: report_id: a report with this ID and other content"));
}

#[tokio::test]
async fn skip_invalid_drops_and_lists_only_the_invalid_cells() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let job = create_job(&directory);
    let content = "report_id,email,ip,category,confirmed_at\n\
        wide,a@example.com,100.64.0.1,other,2024-01-05\n\
        long,b@example.com,,other,2024-01-05\n\
        long,,10.0.0.1,other,2024-01-05\n\
        unusable,,10.0.0.2,other,2024-01-05\n\
        undated,c@example.com,,other,yesterday\n";
    fs::write(&job.input_path, content).unwrap();
    let options = ReadOptions {
        skip_invalid: true,
        ..ReadOptions::default()
    };
    let reader = ReportReader::open(&job.input_path, options).unwrap();
    let summary = import_file(&client, reader, &job, |_, _, _| {})
        .await
        .unwrap();

    assert_eq!(
        (
            summary.identifiers,
            summary.dropped_cells,
            summary.rejected_rows
        ),
        (2, 2, 2)
    );
    assert!(
        summary.first_rejections[0]
            .to_string()
            .starts_with("line 5: ip: ")
    );
    assert!(member.lock().reports.keys().eq(["long", "wide"]));
    let dropped = fs::read_to_string(&job.dropped_path).unwrap();
    let lines: Vec<&str> = dropped.lines().collect();
    assert_eq!(lines.len(), 3);
    assert!(
        lines[1].starts_with("2,\"ip: ") && lines[1].ends_with(",wide,100.64.0.1"),
        "{dropped}"
    );
    assert!(
        lines[2].starts_with("4,\"ip: ") && lines[2].ends_with(",long,10.0.0.1"),
        "{dropped}"
    );
}

#[tokio::test]
async fn a_row_that_was_saved_without_its_java_address_counts_once() {
    let (client, member) = start_member().await;
    let directory = TempDir::new().unwrap();
    let job = ImportJob::new(&directory.path().join("rows.csv"), "m00".to_owned());
    let import_rows = async |rows: &[(&str, &str)]| {
        let format_row = |(device, ip): &(&str, &str)| format!("{device},{ip},other,2024-01-05\n");
        let rows: String = rows.iter().map(format_row).collect();
        let text = format!("device,ip,category,confirmed_at\n{rows}");
        fs::write(&job.input_path, text).unwrap();
        let options = ReadOptions {
            skip_invalid: true,
            ..ReadOptions::default()
        };
        let reader = ReportReader::open(&job.input_path, options).unwrap();
        let summary = import_file(&client, reader, &job, |_, _, _| {}).await;
        summary.unwrap()
    };
    // With `--skip-invalid`, release 0.3.0 saved the first two rows below as if they had no address.
    import_rows(&[("d-1", "")]).await;
    let retracted_id = member.lock().reports.keys().next().unwrap().clone();
    client.retract_report(&retracted_id).await.unwrap();
    import_rows(&[("d-2", "")]).await;
    let rows = [
        ("d-1", "/198.51.100.1"),
        ("d-2", "host.example/198.51.100.2"),
        ("d-3", "/198.51.100.3"),
    ];
    let first = import_rows(&rows).await;
    assert_eq!((first.reports.created, first.rejected_rows), (1, 2));
    // The remedy that the cause names.
    import_rows(&[("", "198.51.100.2")]).await;
    // This separate report does not change how the third row was saved.
    import_rows(&[("d-3", "")]).await;
    let second = import_rows(&rows).await;

    let member = member.lock();
    let identifiers = (member.reports.values().flatten()).flat_map(|report| &report.identifiers);
    let mut values = Vec::from_iter(identifiers.map(|identifier| &*identifier.value));
    values.sort_unstable();
    assert_eq!(
        values,
        ["198.51.100.2", "198.51.100.3", "d-2", "d-3", "d-3"]
    );
    assert_eq!((second.reports.duplicates, second.rejected_rows), (1, 2));
}

#[tokio::test]
async fn the_input_is_never_overwritten() {
    let (directory, (client, _member)) = (TempDir::new().unwrap(), start_member().await);
    let mut job = create_job(&directory);
    job.rejected_path = directory.path().join(".").join("history.csv");
    assert!(matches!(
        run_job(&client, &job).await,
        Err(ImportError::PathsNotDistinct)
    ));
    assert!(job.input_path.exists());
}

#[tokio::test]
async fn the_version_1_backup_restores() {
    let (client, member) = start_member().await;
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/backup-v1.jsonl");
    let summary = restore_backup(&client, &path, None, 2, |_, _| {})
        .await
        .unwrap();
    assert_eq!((summary.reports.created, summary.retractions), (4, 2));
    let member = member.lock();
    assert_eq!(member.reports["case-1003"], None);
    let expected = include_str!("../data/reports.jsonl")
        .lines()
        .next()
        .unwrap();
    assert_eq!(
        member.reports["case-1001"],
        serde_json::from_str(expected).unwrap()
    );
}

#[tokio::test]
async fn the_version_2_backup_restores_named_tokens_first_and_config_last() {
    let (client, member) = start_member().await;
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/backup-v2.jsonl");
    restore_backup(&client, &path, None, 2, |_, _| {})
        .await
        .unwrap();
    let member = member.lock();
    let requests = member.token_restores.iter();
    let requests: Vec<_> = requests
        .map(|(names, count)| format!("{} after {count}", names.join(",")))
        .collect();
    assert_eq!(requests, ["operator after 0", "config,operator after 6"]);
}

#[tokio::test]
async fn a_restore_that_advises_an_acceptance_has_revoked_config() {
    let (client, member) = start_member().await;
    *member.lock() = Member {
        is_behind: true,
        refuses_acceptance: true,
        ..Member::default()
    };
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/backup-v2.jsonl");
    let result = restore_backup(&client, &path, None, 2, |_, _| {}).await;
    assert!(matches!(result, Err(ImportError::LossNotAccepted { .. })));
    let (names, _) = member.lock().token_restores.pop().unwrap();
    assert_eq!(names, ["config", "operator"]);
}

#[tokio::test]
async fn a_damaged_backup_restores_nothing() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let path = directory.path().join("backup");
    let (without_checksum, _) = BACKUP.trim_end().rsplit_once('\n').unwrap();
    for (content, expected) in [
        (
            BACKUP.replace("125050", "125051"),
            "checksum does not match",
        ),
        (without_checksum.to_owned(), "incomplete"),
        (
            format!("{}\n", BACKUP.lines().next().unwrap()),
            "incomplete",
        ),
        (
            BACKUP.replace("\"version\":1", "\"version\":5"),
            "format version 5",
        ),
        (
            BACKUP.replace("\"version\":1", "\"version\":2"),
            "line 2: expected the API tokens",
        ),
        (
            include_str!("../data/backup-v2.jsonl").replace("true", "false"),
            "checksum does not match",
        ),
        (
            include_str!("../data/reports.jsonl").to_owned(),
            "not a Nilhaven backup",
        ),
    ] {
        fs::write(&path, content).unwrap();
        let error = restore_backup(&client, &path, None, 2, |_, _| {})
            .await
            .unwrap_err()
            .to_string();
        assert!(error.contains(expected), "{error}");
        assert!(member.lock().reports.is_empty());
    }
}

#[tokio::test]
async fn a_failed_backup_keeps_the_previous_file() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    member.lock().is_behind = true;
    let path = directory.path().join("backup");
    fs::write(&path, BACKUP).unwrap();
    let result = create_backup(&client, &path, BackupEncryption::StorageKey, |_| {}).await;
    assert!(matches!(result, Err(ImportError::Client(_))), "{result:?}");
    assert_eq!(fs::read_to_string(&path).unwrap(), BACKUP);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[tokio::test]
async fn an_import_starts_over_after_the_store_was_replaced() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let job = create_job(&directory);
    interrupt_job(&client, &member, &job).await;
    member.lock().replacing_id = Some("r2499".to_owned());
    let result = run_job(&client, &job).await;
    assert!(
        matches!(result, Err(ImportError::StoreReplaced)),
        "{result:?}"
    );

    interrupt_job(&client, &member, &job).await;
    member.lock().reports.clear();
    member.lock().store_number += 1;
    let summary = run_job(&client, &job).await.unwrap();
    assert_eq!(summary.resumed_after_line, None);
    assert_eq!(member.lock().reports.len(), 2498);
}

/// Imports 2,498 reports, retracts `r5`, and returns the path of their backup.
async fn create_backup_file(directory: &TempDir, client: &Client) -> std::path::PathBuf {
    run_job(client, &create_job(directory)).await.unwrap();
    client.retract_report("r5").await.unwrap();
    let path = directory.path().join("reports.backup");
    create_backup(client, &path, BackupEncryption::StorageKey, |_| {})
        .await
        .unwrap();
    path
}

#[tokio::test]
async fn a_restore_starts_over_in_a_replaced_store_and_accepts_no_later_loss() {
    for (was_behind, is_replacement_behind) in
        [(true, true), (true, false), (false, false), (false, true)]
    {
        let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
        let path = create_backup_file(&directory, &client).await;
        *member.lock() = Member {
            is_behind: was_behind,
            is_replacement_behind,
            replacing_id: Some("r999".to_owned()),
            ..Member::default()
        };
        let result = restore_backup(&client, &path, None, 1, |_, _| {}).await;
        let member = member.lock();
        if is_replacement_behind && !was_behind {
            assert!(matches!(result, Err(ImportError::StoreReplaced)) && member.is_behind);
        } else {
            assert_eq!(result.unwrap().new_history, is_replacement_behind);
            assert_eq!((member.reports.len(), member.is_behind), (2498, false));
        }
    }
}

#[tokio::test]
async fn a_backup_is_not_replaced_by_one_that_lacks_a_report_or_a_retraction() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let path = create_backup_file(&directory, &client).await;
    client.retract_report("r6").await.unwrap();
    create_backup(&client, &path, BackupEncryption::StorageKey, |_| {})
        .await
        .unwrap();
    let (contents, reports) = (fs::read(&path).unwrap(), member.lock().reports.clone());
    let live_report = reports["r7"].clone();
    for (changed_id, record) in [
        ("r1", None),
        ("r999", None),
        ("r5", None),
        ("r6", Some(live_report)),
    ] {
        let mut changed = reports.clone();
        changed.remove(changed_id);
        changed.extend(record.map(|record| {
            let rename = |report| ReportRequest {
                report_id: changed_id.to_owned(),
                ..report
            };
            (changed_id.to_owned(), record.map(rename))
        }));
        member.lock().reports = changed;
        match create_backup(&client, &path, BackupEncryption::StorageKey, |_| {}).await {
            Err(ImportError::BackupHasMissingReport { report_id, .. }) => {
                assert_eq!(report_id, changed_id)
            }
            result => panic!("{changed_id}: {result:?}"),
        }
        assert!(fs::read(&path).unwrap() == contents);
    }
}

#[tokio::test]
async fn a_restore_advises_an_acceptance_only_for_a_store_with_every_report() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let path = create_backup_file(&directory, &client).await;
    *member.lock() = Member {
        is_behind: true,
        is_replacement_behind: true,
        refuses_acceptance: true,
        replacing_id: Some("r999".to_owned()),
        ..Member::default()
    };
    let error = restore_backup(&client, &path, None, 1, |_, _| {})
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("accept-loss --generation-id 1`"),
        "{error}"
    );
    assert_eq!(member.lock().reports.len(), 2498);
}

#[tokio::test]
async fn an_export_fails_if_the_history_changes_between_its_pages() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    run_job(&client, &create_job(&directory)).await.unwrap();
    let replace_store = |_| member.lock().store_number += 1;
    let result = export_reports(&client, Format::Csv, &mut Vec::new(), replace_store).await;
    assert!(
        matches!(result, Err(ImportError::StoreReplaced)),
        "{result:?}"
    );
}
