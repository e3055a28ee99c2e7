//! Backup version 3, which adds own levels, revisions and the levels of a scoring service.

use nilhaven_api::{ServiceLevelReceipt, ServiceLevelRestore};

use super::*;

pub async fn restore_service_levels(
    State(member): State<SharedMember>,
    Json(restore): Json<ServiceLevelRestore>,
) -> Json<ServiceLevelReceipt> {
    let mut member = member.lock();
    assert!((restore.levels.iter()).all(|level| member.reports.contains_key(&level.report_id)));
    member.service_levels.extend(restore.levels);
    Json(ServiceLevelReceipt { restored: true })
}

#[tokio::test]
async fn the_version_3_backup_restores_levels_and_revisions() {
    let (client, member) = start_member().await;
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/backup-v3.jsonl");
    restore_backup(&client, &path, None, 2, |_, _| {})
        .await
        .unwrap();
    let member = member.lock();
    let report = member.reports["case-1"].as_ref().unwrap();
    assert_eq!((report.level, report.revision), (Some(3), 7));
    assert_eq!(report.identifiers[1].role, nilhaven_api::Role::Victim);
    let levels = member.service_levels.iter();
    let levels = levels.map(|entry| (&*entry.report_id, &*entry.identifier.value, entry.level));
    assert_eq!(Vec::from_iter(levels), [("case-2", "d-3", 4)]);
}
