//! Erasure and encryption in a group, checked by searching every byte of the data directories.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use nilhaven_crypto::Token;

use crate::engine::rewritable::FULL_DISK_FILE;
use crate::test_data::create_plaintext_keys;
use crate::tests::harness::*;
use crate::{RetractOutcome, SaveOutcome, StoredReport};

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
pub(super) fn find_files(path: &Path, patterns: &[Vec<u8>]) -> Vec<PathBuf> {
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
        assert_found_in(group, node, KEPT, &["records", "index"]);
    }
}

/// The values are stored in plaintext, so that a search finds whatever a key could decrypt.
async fn start_with_reports(mut group: Group) -> Group {
    group.storage_keys = (*create_plaintext_keys()).clone();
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

#[apply(simulated_test)]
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
    // Only the nodes that have received no snapshot have made a copy.
    assert_found_in(&group, 0, KEPT, &["records.1/"]);
    assert_found_in(&group, 2, KEPT, &["records/"]);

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

#[apply(simulated_test)]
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

#[apply(simulated_test)]
async fn status_names_the_full_disk_that_stops_a_compaction() {
    let mut group = Group::start(1).await;
    let marker = group.get_data_directory(0).join(FULL_DISK_FILE);
    fs::write(&marker, "").unwrap();
    let log_index = group.get_store(0).request_compaction().await.unwrap();
    let get_error = |group: &Group| group.get_store(0).get_status().storage_error;
    wait_until("the status has an error", || get_error(&group).is_some()).await;
    let error = get_error(&group).unwrap();
    assert!(
        error.contains("cannot compact its files (no storage space)"),
        "{error}"
    );

    fs::remove_file(marker).unwrap();
    group.kill_all();
    group.start_all().await;
    let is_compacted = || group.get_store(0).get_status().compacted_index >= log_index;
    wait_until("the node has compacted", is_compacted).await;
    assert_eq!(get_error(&group), None);
}

fn assert_encrypted(group: &Group) {
    for node in 0..group.size {
        let paths = find_traces(group, node, KEPT);
        assert!(paths.iter().all(|path| path.contains("index")), "{paths:?}");
    }
}

#[apply(simulated_test)]
async fn reports_stay_encrypted_through_a_rotation_and_a_snapshot() {
    let mut group = Group::new(3);
    group.options.request_timeout_ms = 30_000;
    group.start_all().await;
    let reports = Vec::from_iter((0..300).map(create_random_report));
    save_with_retries(group.get_store(0), reports.clone()).await;
    // This purges the log, so the empty node below needs a snapshot.
    let log_index = group.get_store(0).request_compaction().await.unwrap();
    for (_, store) in group.list_running() {
        let is_compacted = || store.get_status().compacted_index >= log_index;
        wait_until("the node has compacted", is_compacted).await;
    }
    assert_encrypted(&group);

    // Node 0 keeps the initial key.
    group.storage_keys.rotate_key(&mut rand::rng());
    let current_key = Some(group.storage_keys.get_current_id());
    for node in [1, 2] {
        group.kill_node(node);
        if node == 2 {
            group.erase_disk(node);
        }
        group.start_all().await;
        let is_rotated = || group.get_store(node).get_status().storage_key == current_key;
        wait_until("the node uses the new key", is_rotated).await;
    }
    assert_ne!(group.get_store(0).get_status().storage_key, current_key);
    assert_encrypted(&group);
    for (_, store) in group.list_running() {
        let records = store.export_reports(None, 1000).await.unwrap();
        assert_eq!(records.len(), reports.len());
        for report in records.iter().flat_map(|record| &record.report) {
            assert!(reports.contains(report));
        }
    }
}
