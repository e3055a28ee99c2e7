//! Which quarantines a compaction deletes.

use std::fs;

use nilhaven_api::AuditAction;
use nilhaven_store::HistoryError;

use super::audit::record_event;
use super::harness::{Group, apply, simulated_test, wait_until};
use super::history::Member;

fn count_quarantines(member: &Member) -> usize {
    let entries = (0..member.group.size)
        .flat_map(|node| fs::read_dir(member.group.get_data_directory(node)).unwrap());
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    names.filter(|name| name.starts_with("quarantine")).count()
}

#[apply(simulated_test)]
async fn old_copy_without_its_history_file_is_deleted() {
    let mut member = Member::start(3).await;
    // An earlier quarantine has taken the file.
    let old_path = member.group.get_data_directory(0).with_extension("old");
    fs::remove_file(old_path.join("HISTORY")).unwrap();
    member.replace_disks(true);
    member.wait_for_error(HistoryError::Behind).await;
    member.return_real_disk(1);
    member.group.wait_until_ready().await;
    member.compact_stores().await;
    assert_eq!(count_quarantines(&member), 0);
}

#[apply(simulated_test)]
async fn real_disk_with_only_an_audit_log_is_kept() {
    let mut member = Member {
        group: Group::start(3).await,
    };
    (record_event(member.group.get_store(0), AuditAction::RecordOutcomes).await).unwrap();
    member.publish_witness().await;
    member.replace_disks(false);
    member.wait_for_error(HistoryError::Behind).await;
    assert!(member.group.get_store(0).accept_loss(None).await.unwrap());
    member.group.wait_until_ready().await;
    member.publish_witness().await;

    member.return_real_disk(2);
    wait_until("the disk is quarantined", || {
        count_quarantines(&member) == 1
    })
    .await;
    member.group.wait_until_ready().await;
    member.compact_stores().await;
    assert_eq!(member.group.get_store(2).list_kept_quarantines().len(), 1);
}
