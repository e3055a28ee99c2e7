//! Keeps what the node knows of the decision logs across restarts, so that it still notices a loss of values.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nilhaven_config::OPENINGS_FILE_NAME;
use nilhaven_config::files::{Access, Document};
use nilhaven_protocol::member::{LOG_RECORD_INTERVAL, LogRecord, LogRefusal, MemberNode};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::Notify;

use super::agreed_clock::has_run_since_boot;
use crate::clock::read_monotonic;
use crate::driver::Driver;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// An empty file, which needs no data block on a full volume. See [`LogRecord::mark_unbounded`].
const UNSAVED_FILE_NAME: &str = "openings.unsaved";

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct LogRecordFile(LogRecord);

impl Document for LogRecordFile {
    const KIND: &'static str = "openings-3";
    const ACCESS: Access = Access::Private;
}

/// The file of release 0.6.0, in which a loss expires IDs without a lookup.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Version2File(Value);

impl Document for Version2File {
    const KIND: &'static str = "openings-2";
    const ACCESS: Access = Access::Private;
}

impl Version2File {
    fn convert_record(mut self) -> Option<LogRecord> {
        for log in self.0.get_mut("committees")?.as_object_mut()?.values_mut() {
            let log = log.as_object_mut()?;
            let suspects = json!([[{"VotedBefore": 0}, log.remove("lost")?]]);
            log.insert("suspects".to_owned(), suspects);
            if let Some(age) = log.remove("undated_loss_age")?.as_u64() {
                let restart_id = log.get("continuity")?.get("anchor")?;
                let loss = json!({"restart_id": restart_id, "age": age, "end_epoch": 0});
                log.insert("undated".to_owned(), json!({"loss": loss}));
            }
        }
        serde_json::from_value(self.0).ok()
    }
}

/// The file of release 0.5.0, with the last opening in each committee.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct OpeningFile(BTreeMap<u8, serde_json::Value>);

impl Document for OpeningFile {
    const KIND: &'static str = "openings";
    const ACCESS: Access = Access::Private;
}

/// Gives `node` the saved record, and marks the file as that of a running process, which a crash leaves behind.
pub(super) fn restore_log_record(
    node: &mut MemberNode,
    manifest_directory: &Path,
    aggregator_count: u8,
    node_count: usize,
) {
    let mut record = load_log_record(manifest_directory, aggregator_count);
    if !matches!(
        manifest_directory.join(UNSAVED_FILE_NAME).try_exists(),
        Ok(false)
    ) {
        record.mark_unbounded();
    }
    if !has_run_since_boot(manifest_directory) {
        record.mark_time_gap();
    }
    let has_record = record != LogRecord::default();
    node.restore_log_record(record, node_count);
    if has_record {
        write_log_record(node.create_log_record(read_monotonic()), manifest_directory);
    }
}

/// An unreadable file counts as an empty one: aggregators relay the losses that other nodes find.
fn load_log_record(manifest_directory: &Path, aggregator_count: u8) -> LogRecord {
    let path = manifest_directory.join(OPENINGS_FILE_NAME);
    let error = match LogRecordFile::read_from(&path) {
        Ok(file) => return file.0,
        Err(error) => error,
    };
    if let Some(record) =
        (Version2File::read_from(&path).ok()).and_then(Version2File::convert_record)
    {
        return record;
    }
    if let Ok(file) = OpeningFile::read_from(&path) {
        return LogRecord::from_used_committees(file.0.into_keys(), aggregator_count);
    }
    if path.exists() {
        tracing::warn!(%error, "this node cannot tell whether the aggregators have lost earlier answers")
    }
    LogRecord::default()
}

/// Saves the record at each `urgent_change`, and new positions every [`LOG_RECORD_INTERVAL`]. Never returns.
pub(super) async fn save_log_record(
    driver: Arc<Driver<MemberNode>>,
    manifest_directory: PathBuf,
    urgent_change: Arc<Notify>,
) {
    let (mut saved, mut delay) = (LogRecord::default(), POLL_INTERVAL);
    // Whether the node has been bound by a saved record since before the next one is created.
    let mut is_bounded = false;
    loop {
        let timeout = std::mem::replace(&mut delay, POLL_INTERVAL);
        let _ = tokio::time::timeout(timeout, urgent_change.notified()).await;
        let record = driver.lock_node().create_log_record(read_monotonic());
        if is_bounded && record.has_same_logs(&saved) {
            continue;
        }
        delay = Duration::from_micros(LOG_RECORD_INTERVAL);
        let (written, directory) = (record.clone(), manifest_directory.clone());
        let save = move || save_or_mark_record(written, &directory, is_bounded);
        match tokio::task::spawn_blocking(save).await {
            Ok(SaveResult::Saved) => {
                driver.update_node(|node| node.handle_saved_log_record(&record));
                (saved, is_bounded) = (record, true);
            }
            Ok(SaveResult::MarkedUnbounded) => {
                driver.update_node(|node| node.handle_unbounded_log_record());
                is_bounded = false;
            }
            Ok(SaveResult::Failed) | Err(_) => {}
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum SaveResult {
    Saved,
    /// The earlier record remains, and [`UNSAVED_FILE_NAME`] is synced.
    MarkedUnbounded,
    Failed,
}

/// Saves `record`, or else creates [`UNSAVED_FILE_NAME`]. A save removes that file if `covers_all_ids` is set, which
/// means that the node has submitted no ID beyond the bounds in `record`.
pub(super) fn save_or_mark_record(
    record: LogRecord,
    manifest_directory: &Path,
    covers_all_ids: bool,
) -> SaveResult {
    let path = manifest_directory.join(UNSAVED_FILE_NAME);
    if write_log_record(record, manifest_directory) {
        if covers_all_ids {
            // A file that remains only makes more IDs suspect after a power cut.
            let _ = std::fs::remove_file(path);
        }
        return SaveResult::Saved;
    }
    let result = File::create(&path)
        .and_then(|file| file.sync_all())
        .and_then(|()| File::open(manifest_directory)?.sync_all());
    match result {
        Ok(()) => SaveResult::MarkedUnbounded,
        Err(error) => {
            tracing::error!(%error, path = %path.display(), "cannot create the file, so new queries will need a sibling");
            SaveResult::Failed
        }
    }
}

/// Returns whether `record` is synced.
fn write_log_record(record: LogRecord, manifest_directory: &Path) -> bool {
    let result = LogRecordFile(record).write_to(&manifest_directory.join(OPENINGS_FILE_NAME));
    if let Err(error) = &result {
        tracing::warn!(%error, "cannot save the positions of the decision logs");
    }
    result.is_ok()
}

/// Why a node with [`MemberNode::awaits_time_confirmation`] is not ready.
pub(super) const UNCONFIRMED_TIME_REASON: &str = "most aggregators of a committee have started with empty or old disks, \
    and this machine has rebooted, so only the wall clocks show which query IDs may have lost their answers: \
    check that the clocks are not behind, and run `nilhaven confirm-time`";

/// Returns the cause of `refusal`.
pub(super) fn describe_refusal(refusal: LogRefusal) -> String {
    let time = i64::try_from(refusal.end_ms)
        .ok()
        .and_then(|end_ms| jiff::Timestamp::from_millisecond(end_ms).ok());
    let cause = match refusal.has_loss {
        true => "most aggregators of a committee have started with empty or old disks",
        false => "a node of this member cannot verify the last restart of a committee",
    };
    format!(
        "{cause}: query IDs before {} may have lost their answers, so its new queries are refused until then",
        time.unwrap_or(jiff::Timestamp::MAX)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_contents(contents: &str) -> LogRecord {
        let directory = tempfile::tempdir().unwrap();
        std::fs::write(directory.path().join(OPENINGS_FILE_NAME), contents).unwrap();
        load_log_record(directory.path(), 3)
    }

    #[test]
    fn failed_save_leaves_the_unsaved_file_until_a_record_covers_all_ids() {
        let directory = tempfile::tempdir().unwrap();
        let [record_path, unsaved_path] =
            [OPENINGS_FILE_NAME, UNSAVED_FILE_NAME].map(|name| directory.path().join(name));
        let save_record = |covers_all_ids| {
            save_or_mark_record(LogRecord::default(), directory.path(), covers_all_ids)
        };
        std::fs::create_dir(&record_path).unwrap();
        assert_eq!(save_record(true), SaveResult::MarkedUnbounded);
        std::fs::remove_dir(&record_path).unwrap();
        assert_eq!(save_record(false), SaveResult::Saved);
        assert!(unsaved_path.exists());
        assert_eq!(save_record(true), SaveResult::Saved);
        assert!(!unsaved_path.exists());
        std::fs::create_dir(&unsaved_path).unwrap();
        std::fs::remove_file(&record_path).unwrap();
        std::fs::create_dir(&record_path).unwrap();
        assert_eq!(save_record(true), SaveResult::Failed);
    }

    #[test]
    fn opening_file_of_version_1_loads() {
        let contents = r#"{"format": 1, "kind": "openings", "content": {"2": {
            "query_id": [7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7],
            "ballot": {"epoch": 1, "round": 2, "incarnation": 3}, "opened_at_ms": 4}}}"#;
        let expected = LogRecord::from_used_committees([2].into_iter(), 3);
        assert_eq!(load_contents(contents), expected);
    }

    #[test]
    fn opening_file_of_version_2_loads() {
        let content = serde_json::json!({
            "committees": {"2": {
                "continuity": {
                    "runs": {"1": {
                        "id": 7,
                        "position": {"recovery_epoch": 1, "watermark_ms": 2, "vote_count": 3},
                        "is_rolled_back": false, "roster": 1,
                    }},
                    "retired_run_ids": [6],
                    "findings": [{
                        "id": {"epoch": 1, "run_id": 7},
                        "has_current_disks": true, "follows_anchor": true, "is_settled": true,
                    }],
                    "anchor": {"epoch": 1, "run_id": 7},
                    "truncated_before": null,
                },
                "lost": [{"start": 0, "end": 4}],
                "undated_loss_age": 9, "is_used": true,
            }},
            "used": [{"start": 0, "end": 5}],
        });
        let record = load_contents(&format!(
            r#"{{"format": 1, "kind": "openings-2", "content": {content}}}"#
        ));
        let converted = serde_json::to_value(&record).unwrap();
        let (log, expected) = (&converted["committees"]["2"], &content["committees"]["2"]);
        assert_eq!(
            log["suspects"],
            json!([[{"VotedBefore": 0}, expected["lost"]]])
        );
        assert_eq!(log["undated"]["loss"]["age"], 9);
        for pointer in [
            "/used",
            "/committees/2/is_used",
            "/committees/2/continuity/runs/1/position",
            "/committees/2/continuity/retired_run_ids",
            "/committees/2/continuity/anchor",
        ] {
            assert_eq!(converted.pointer(pointer), content.pointer(pointer));
        }
    }

    #[test]
    fn opening_file_of_version_3_loads() {
        let restart_id = json!({"epoch": 1, "run_id": 7});
        let content = json!({
            "committees": {"2": {
                "continuity": {
                    "runs": {"1": {
                        "id": 7,
                        "position": {"recovery_epoch": 1, "watermark_ms": 2, "vote_count": 3},
                        "is_rolled_back": false, "roster": 1, "is_outdated": true,
                    }},
                    "retired_run_ids": [6],
                    "findings": [{
                        "id": restart_id, "has_current_disks": true, "has_outdated_positions": true,
                        "has_ended_runs": true, "has_unknown_runs": false,
                        "follows_anchor": true, "is_settled": true,
                    }],
                    "anchor": restart_id, "truncated_before": null, "last_loss": restart_id,
                    "concurrent_restarts": [{"epoch": 2, "run_id": 8}],
                },
                "is_used": true,
                "suspects": [
                    [{"VotedBefore": 3}, [{"start": 0, "end": 4}]],
                    ["AnyValue", [{"start": 2, "end": 9}]],
                ],
                "undated": {
                    "loss": {"restart_id": restart_id, "age": 9, "end_epoch": 1},
                    "has_unsaved_positions": true, "has_missed_restarts": false,
                },
                "clock_dated_ids": {"end_ms": 8, "max_lead_ms": 4},
                "sibling_wait": {
                    "restart_ids": [restart_id], "has_unknown_runs": true,
                    "has_outdated_positions": true, "undated_age": 9,
                    "ids": [{"start": 2, "end": 9}], "clock_dated_ids": {"end_ms": 9, "max_lead_ms": 5},
                },
                "idle_aggregators": [1],
                "activation_count": 2,
                "unused_timestamps": {"0": {"start": 3, "end": 5}},
                "reports": {"relays": [1]},
                "has_time_gap": true,
            }},
            "used": [{"start": 0, "end": 5}],
            "process": {
                "unix_ms": 4, "lead_ms": 900, "is_final": true, "earlier_ids": [{"start": 1, "end": 2}],
                "is_unbounded": true,
            },
            "sibling_leads": {"1": 2000},
            "node_count": 3,
        });
        let record = load_contents(&format!(
            r#"{{"format": 1, "kind": "openings-3", "content": {content}}}"#
        ));
        assert_eq!(serde_json::to_value(record).unwrap(), content);
    }
}
