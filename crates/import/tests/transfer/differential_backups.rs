//! Backups of what differs from a full one.

use super::*;

pub async fn create_differential(
    client: &Client,
    path: &Path,
    base: &Path,
) -> Result<BackupSummary, ImportError> {
    let options = BackupOptions {
        encryption: BackupEncryption::StorageKey,
        base: Some(base),
    };
    create_backup(client, path, options, |_| {}).await
}

#[tokio::test]
async fn a_differential_backup_has_only_the_changes_and_restores_with_its_base() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let base = create_backup_file(&directory, &client).await;
    let path = directory.path().join("daily.backup");
    let summary = create_differential(&client, &path, &base).await.unwrap();
    assert_eq!(summary, BackupSummary::default());

    // The IDs are before, among and after those of the base.
    let template = member.lock().reports["r7"].clone().unwrap();
    for report_id in ["a", "r1500x", "z"].map(str::to_owned) {
        let report = ReportRequest {
            report_id: report_id.clone(),
            ..template.clone()
        };
        member.lock().reports.insert(report_id, Some(report));
    }
    client.retract_report("r2000").await.unwrap();
    let summary = create_differential(&client, &path, &base).await.unwrap();
    assert_eq!((summary.reports, summary.retractions), (3, 1));

    let reports = std::mem::take(&mut member.lock().reports);
    member.lock().is_behind = true;
    let source = BackupSource {
        path: &path,
        base: Some(&base),
        omits_disputes: false,
    };
    let summary = restore_backup(&client, source, None, 4, |_, _| {})
        .await
        .unwrap();
    assert!(summary.new_history && member.lock().reports == reports);
}

#[tokio::test]
async fn a_differential_backup_is_restored_only_with_its_own_base() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let base = create_backup_file(&directory, &client).await;
    let path = directory.path().join("daily.backup");
    create_differential(&client, &path, &base).await.unwrap();
    fs::remove_file(&base).unwrap();
    create_backup(&client, &base, BackupEncryption::StorageKey, |_| {})
        .await
        .unwrap();
    member.lock().reports.clear();
    for (base, expected) in [(None, "as --base"), (Some(&*base), "is not the base")] {
        let source = BackupSource {
            path: &path,
            base,
            omits_disputes: false,
        };
        let error = restore_backup(&client, source, None, 1, |_, _| {})
            .await
            .unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert!(member.lock().reports.is_empty());
    }
}

#[tokio::test]
async fn a_differential_backup_needs_an_intact_full_base_and_replaces_none() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let base = create_backup_file(&directory, &client).await;
    let [path, unwritten, truncated] =
        ["daily", "unwritten", "truncated"].map(|name| directory.path().join(name));
    create_differential(&client, &path, &base).await.unwrap();
    let contents = fs::read(&base).unwrap();
    fs::write(&truncated, &contents[..contents.len() - 1]).unwrap();
    for (path, base, expected) in [
        (&base, &base, "does not replace it"),
        (&unwritten, &path, "needs a full one"),
        (&unwritten, &truncated, "is damaged"),
    ] {
        let error = create_differential(&client, path, base).await.unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
    member.lock().reports.remove("r999");
    let result = create_differential(&client, &unwritten, &base).await;
    assert!(
        matches!(result, Err(ImportError::BackupHasMissingReport { .. })),
        "{result:?}"
    );
    assert!(!unwritten.exists() && fs::read(&base).unwrap() == contents);
}

#[tokio::test]
async fn a_full_backup_that_has_replaced_the_base_is_a_base_too() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let base = create_backup_file(&directory, &client).await;
    let set_revision = |report_id: &str, revision| {
        let reports = &mut member.lock().reports;
        reports
            .get_mut(report_id)
            .unwrap()
            .as_mut()
            .unwrap()
            .revision = revision;
    };
    let (path, earlier_reports) = (
        directory.path().join("daily"),
        member.lock().reports.clone(),
    );
    set_revision("r1", 3);
    set_revision("r2", 2);
    client.retract_report("r3").await.unwrap();
    create_differential(&client, &path, &base).await.unwrap();
    // The member loses those changes, makes others, and writes two full backups.
    member.lock().reports = earlier_reports;
    member.lock().store_number += 1;
    set_revision("r1", 2);
    set_revision("r2", 3);
    for _ in 0..2 {
        let result = create_backup(&client, &base, BackupEncryption::StorageKey, |_| {}).await;
        result.unwrap();
    }
    set_revision("r1", 3);
    client.retract_report("r3").await.unwrap();
    let expected = std::mem::take(&mut member.lock().reports);
    let source = BackupSource {
        base: Some(&base),
        ..BackupSource::from(&path)
    };
    let summary = restore_backup(&client, source, None, 4, |_, _| {}).await;
    assert_eq!(summary.unwrap().reports.conflicts, 0);
    assert!(member.lock().reports == expected);
}
