//! Disk writes that fail. The file size limit applies to the whole process, so this test is alone
//! in its binary.

#[allow(dead_code)]
mod harness;

use harness::{Group, create_reports, look_up, save_with_retries, wait_until};
use nilhaven_store::Store;
use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

#[tokio::test]
async fn failed_disk_write_is_never_acknowledged_and_the_group_recovers() {
    const BATCH_SIZE: u64 = 100;
    // With a handler installed, a write past the limit fails instead of ending the process.
    let _handler = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    let mut group = Group::start(3).await;
    save_with_retries(group.get_store(0), create_reports(0..BATCH_SIZE)).await;

    let original_limit = getrlimit(Resource::Fsize);
    setrlimit(
        Resource::Fsize,
        Rlimit {
            current: Some(200_000),
            ..original_limit
        },
    )
    .unwrap();
    let mut saved_count = BATCH_SIZE;
    while saved_count < 100_000
        && group
            .get_store(0)
            .save_reports(create_reports(saved_count..saved_count + BATCH_SIZE))
            .await
            .is_ok()
    {
        saved_count += BATCH_SIZE;
    }
    let has_storage_error =
        |(_, store): (usize, &Store)| store.get_status().storage_error.is_some();
    wait_until("a status names the failure", || {
        group.list_running().any(has_storage_error)
    })
    .await;
    setrlimit(Resource::Fsize, original_limit).unwrap();
    assert!(saved_count < 100_000, "no write failed");

    // The nodes recover by themselves, and the result is on disk.
    save_with_retries(
        group.get_store(1),
        create_reports(saved_count..saved_count + 1),
    )
    .await;
    assert!(!group.list_running().any(has_storage_error));
    group.kill_all();
    group.start_all().await;
    for (node, store) in group.list_running() {
        assert!((0..=saved_count).all(|number| {
            look_up(store, number)
                .unwrap()
                .is_some_and(|features| features.report_count() == 1)
        }));
        assert!(!group.get_data_directory(node).join("quarantine").exists());
    }
}
