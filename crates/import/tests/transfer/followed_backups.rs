//! `follow_backup` at a member that has lost reports.

use serde_json::json;

use super::round_trips::create_report;
use super::*;

/// The log of each store has one position, and no changes.
pub async fn list_changes(State(member): State<SharedMember>, uri: Uri) -> Response {
    if member.lock().lacks_approval {
        let problem = Problem::new(ProblemCode::ApprovalRequired, "");
        return (StatusCode::FORBIDDEN, Json(problem)).into_response();
    }
    let position = format!("store-{}", member.lock().store_number);
    Json(json!({
        "contiguous": uri.query().unwrap_or_default().contains(&position),
        "position": position, "has_more": false, "tokens_changed": false,
        "disputes": [], "statistics": [],
        "page": {"reports": [], "retracted_ids": [], "next_after": null},
    }))
    .into_response()
}

/// Gives the member a new store that has only `report_id`.
fn replace_store(member: &SharedMember, report_id: &str) {
    let report = create_report(report_id, IdentifierType::Device, "d-1");
    let mut member = member.lock();
    member.store_number += 1;
    member.reports = [(report_id.to_owned(), Some(report))].into();
}

async fn follow_until_current(
    client: &Client,
    directory: &Path,
    encryption: BackupEncryption,
) -> Result<(), ImportError> {
    let is_current = tokio::sync::Notify::new();
    let follower = follow_backup(client, directory, encryption, |event| {
        if matches!(event, FollowEvent::Current) {
            is_current.notify_one();
        }
    });
    tokio::select! {
        result = follower => result.map(drop),
        () = is_current.notified() => Ok(()),
    }
}

#[tokio::test]
async fn follower_continues_after_the_loss_of_a_report_of_its_first_file() {
    for encryption in [BackupEncryption::StorageKey, BackupEncryption::Plaintext] {
        let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
        for report_id in ["before-the-loss", "after-the-loss"] {
            replace_store(&member, report_id);
            let result = follow_until_current(&client, directory.path(), encryption).await;
            result.unwrap();
        }
        member.lock().reports.clear();
        let result = restore_backup(&client, directory.path(), None, 1, |_, _| {}).await;
        result.unwrap();
        let report_ids = Vec::from_iter(member.lock().reports.keys().cloned());
        assert_eq!(report_ids, ["after-the-loss", "before-the-loss"]);
    }
}

#[tokio::test]
async fn follower_refuses_the_directory_of_another_member() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let follow = || follow_until_current(&client, directory.path(), BackupEncryption::Plaintext);
    replace_store(&member, "foreign");
    follow().await.unwrap();
    let path = directory.path().join("00000001.backup");
    let text = fs::read_to_string(&path).unwrap();
    let (lines, _checksum) = text.split_once(r#"{"blake3""#).unwrap();
    let lines = lines.replacen(r#""owner":"""#, r#""owner":"other""#, 1);
    let checksum = json!({"blake3": blake3::hash(lines.as_bytes()).to_string()});
    fs::write(&path, format!("{lines}{checksum}\n")).unwrap();

    replace_store(&member, "own");
    let result = follow().await;
    assert!(
        matches!(result, Err(ImportError::BackupHasMissingReport { .. })),
        "{result:?}"
    );
}

#[tokio::test]
async fn follower_ends_for_a_missing_approval_only_at_a_current_store() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    *member.lock() = Member {
        is_behind: true,
        lacks_approval: true,
        ..Member::default()
    };
    let mut was_current = false;
    let on_event = |event: FollowEvent| {
        let member = &mut *member.lock();
        match event {
            // The nodes return on their real disks, which have the approval.
            FollowEvent::Retrying(_) if member.is_behind => {
                (member.is_behind, member.lacks_approval) = (false, false);
            }
            FollowEvent::Current => (was_current, member.lacks_approval) = (true, true),
            _ => {}
        }
    };
    let encryption = BackupEncryption::Plaintext;
    let Err(error) = follow_backup(&client, directory.path(), encryption, on_event).await;
    assert!(was_current, "the follower has ended on the empty store");
    assert!(error.to_string().contains("approval_required"), "{error}");
}
