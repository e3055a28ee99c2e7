//! Erasure, checked by searching every byte of the data directories.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nilhaven_crypto::Token;
use nilhaven_store::{RetractOutcome, SaveOutcome, StoredReport};

use crate::harness::*;

/// The identifier is random text, which compression leaves as it is.
fn create_random_report(number: u64) -> StoredReport {
    let mut report = create_report(format!("report-{number}"), &[number]);
    let value = blake3::hash(&create_token(number).0).to_hex();
    let identifier =
        nilhaven_identifier::normalize(nilhaven_api::IdentifierType::Device, &value, None);
    report.content.identifiers = vec![identifier.unwrap()];
    report
}

/// Lists the files under `path` that hold any of `patterns`. A running node may delete files.
fn find_files(path: &Path, patterns: &[Vec<u8>]) -> Vec<PathBuf> {
    let result = if path.is_dir() {
        fs::read_dir(path).map(|entries| {
            entries
                .flat_map(|entry| find_files(&entry.unwrap().path(), patterns))
                .collect()
        })
    } else {
        fs::read(path).map(|bytes| {
            let is_found = |pattern: &Vec<u8>| memchr::memmem::find(&bytes, pattern).is_some();
            Vec::from_iter(patterns.iter().any(is_found).then(|| path.to_owned()))
        })
    };
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result.unwrap(),
    }
}

/// Returns the first 8 bytes of the key under which the index files hold `token`.
fn derive_index_key(token: Token) -> [u8; 8] {
    let mix_bits = |value: u64| {
        let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        value ^ (value >> 31)
    };
    let bits = u128::from_le_bytes(token.0);
    mix_bits((bits >> 64) as u64 ^ mix_bits(bits as u64))
        .rotate_left(32)
        .to_le_bytes()
}

/// Lists the files of `node` with a part of the identifier, token or index key of report `number`.
fn find_traces(group: &Group, node: usize, number: u64) -> Vec<String> {
    let report = create_random_report(number);
    let value = report.content.identifiers[0].value();
    let patterns = value
        .as_bytes()
        .chunks(16)
        .chain(report.tokens[0].0.chunks(8));
    let index_key = derive_index_key(report.tokens[0]);
    let patterns = patterns.chain([&index_key[..]]);
    let directory = group.get_data_directory(node);
    find_files(&directory, &patterns.map(Vec::from).collect::<Vec<_>>())
        .iter()
        .map(|path| path.strip_prefix(&directory).unwrap().display().to_string())
        .collect()
}

#[track_caller]
fn assert_found_in(group: &Group, node: usize, number: u64, directories: &[&str]) {
    let paths = find_traces(group, node, number);
    for directory in directories {
        assert!(
            paths.iter().any(|path| path.contains(directory)),
            "{directory} of node {node}: {paths:?}"
        );
    }
}

const ERASED: u64 = 1;
/// The positive control: the search must find it in the rewritten files.
const KEPT: u64 = 2;

async fn wait_for_erasure(group: &Group, log_index: u64) {
    for (node, store) in group.list_running() {
        wait_until("the node has compacted", || {
            store.get_status().compacted_index >= log_index
        })
        .await;
        assert_eq!(find_traces(group, node, ERASED), [""; 0], "node {node}");
        assert_found_in(group, node, KEPT, &["records.", "index"]);
    }
}

async fn start_with_reports(mut group: Group) -> Group {
    group.options.checkpoint_interval_changes = 1;
    // These tests do not retry, and must pass on a busy machine.
    group.options.request_timeout_ms = 30_000;
    group.start_all().await;
    save_with_retries(
        group.get_store(0),
        (0..300).map(create_random_report).collect(),
    )
    .await;
    for node in 0..group.size {
        let is_checkpointed = || {
            find_traces(&group, node, ERASED)
                .iter()
                .any(|path| path.contains("index"))
        };
        wait_until("the index has a checkpoint", is_checkpointed).await;
        assert_found_in(&group, node, ERASED, &["log", "records"]);
    }
    group
}

#[tokio::test]
async fn compaction_reaches_old_empty_and_quarantined_disks() {
    let mut group = start_with_reports(Group::new(5)).await;
    group.kill_node(3);
    group.save_disk(3);
    group.kill_node(4);
    fs::remove_file(group.get_data_directory(4).join("log/version")).unwrap();
    group.start_all().await;
    assert_found_in(&group, 4, ERASED, &["quarantine"]);

    group.get_store(0).retract_report("report-1").await.unwrap();
    let log_index = group.get_store(1).request_compaction().await.unwrap();
    wait_for_erasure(&group, log_index).await;

    group.kill_node(2);
    group.erase_disk(2);
    group.kill_node(3);
    group.restore_disk(3);
    assert_found_in(&group, 3, ERASED, &["log", "records", "index"]);
    group.start_all().await;
    wait_for_erasure(&group, log_index).await;

    group.kill_all();
    group.start_all().await;
    for (_, store) in group.list_running() {
        let records = store.export_reports(None, 1000).await.unwrap();
        assert_eq!(
            records.iter().flat_map(|record| &record.report).count(),
            299
        );
        assert_eq!(
            store.retract_report("report-1").await.unwrap(),
            RetractOutcome::AlreadyRetracted
        );
    }
}

#[tokio::test]
async fn compaction_starts_by_itself_and_again_after_a_late_retry() {
    let mut group = Group::new(3);
    group.options.compaction_delay_ms = 100;
    let group = start_with_reports(group).await;
    let store = group.get_store(0);
    store.retract_report("report-1").await.unwrap();
    wait_for_erasure(&group, 1).await;

    let first_index = store.get_status().compacted_index;
    let outcomes = save_with_retries(store, vec![create_random_report(ERASED)]).await;
    assert_eq!(outcomes, [SaveOutcome::Retracted]);
    wait_for_erasure(&group, first_index + 1).await;
}

#[tokio::test]
async fn purge_takes_only_reports_that_are_expired_and_before_the_limit() {
    let mut group = Group::new(1);
    group.options.request_timeout_ms = 30_000;
    group.start_all().await;
    let store = group.get_store(0);
    store.set_unix_clock(Arc::new(|| Some(10_499_000)));
    let mut reports = create_reports(0..10_600);
    for (expires_at_ms, report) in (0..).step_by(1000).zip(&mut reports) {
        report.content.expires_at_ms = Some(expires_at_ms);
    }
    save_with_retries(store, reports).await;
    wait_until("the reports expire", || {
        store.get_status().live_report_count == 100
    })
    .await;

    assert_eq!(
        store.purge_reports(200_000, i64::MAX, None).await.unwrap(),
        (200, None)
    );
    let (count, after) = store.purge_reports(i64::MAX, i64::MAX, None).await.unwrap();
    assert_eq!((count, after.is_some()), (10_000, true));
    assert_eq!(
        store
            .purge_reports(i64::MAX, i64::MAX, after)
            .await
            .unwrap(),
        (300, None)
    );

    // The expiry cursor is at a deleted entry, and must still move in both directions.
    store.set_unix_clock(Arc::new(|| Some(20_000_000)));
    wait_until("the rest expire", || {
        store.get_status().live_report_count == 0
    })
    .await;
    store.retract_report("report-10599").await.unwrap();
    store.set_unix_clock(Arc::new(|| Some(0)));
    wait_until("the rest count again", || {
        store.get_status().live_report_count == 99
    })
    .await;
}
