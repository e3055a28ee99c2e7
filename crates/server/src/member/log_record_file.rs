//! Keeps what the node knows of the decision logs across restarts, so that it still notices a loss of values.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nilhaven_config::OPENINGS_FILE_NAME;
use nilhaven_config::files::{Access, Document};
use nilhaven_protocol::member::{LOG_RECORD_INTERVAL, LogRecord, MemberNode};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use crate::clock::read_monotonic;
use crate::driver::Driver;

const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct LogRecordFile(LogRecord);

impl Document for LogRecordFile {
    const KIND: &'static str = "openings-2";
    const ACCESS: Access = Access::Private;
}

/// The file of release 0.5.0, with the last opening in each committee.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct OpeningFile(BTreeMap<u8, serde_json::Value>);

impl Document for OpeningFile {
    const KIND: &'static str = "openings";
    const ACCESS: Access = Access::Private;
}

/// An unreadable file counts as an empty one: aggregators relay the losses that other nodes find.
pub(super) fn load_log_record(manifest_directory: &Path, aggregator_count: u8) -> LogRecord {
    let path = manifest_directory.join(OPENINGS_FILE_NAME);
    let error = match LogRecordFile::read_from(&path) {
        Ok(file) => return file.0,
        Err(error) => error,
    };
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
    loop {
        let timeout = std::mem::replace(&mut delay, POLL_INTERVAL);
        let _ = tokio::time::timeout(timeout, urgent_change.notified()).await;
        let record = driver.lock_node().create_log_record(read_monotonic());
        if record.has_same_logs(&saved) {
            continue;
        }
        delay = Duration::from_micros(LOG_RECORD_INTERVAL);
        let (written, directory) = (record.clone(), manifest_directory.clone());
        if let Ok(true) =
            tokio::task::spawn_blocking(move || write_log_record(written, &directory)).await
        {
            saved = record;
        }
    }
}

/// Returns whether `record` is synced.
pub(super) fn write_log_record(record: LogRecord, manifest_directory: &Path) -> bool {
    let result = LogRecordFile(record).write_to(&manifest_directory.join(OPENINGS_FILE_NAME));
    if let Err(error) = &result {
        tracing::warn!(%error, "cannot save the positions of the decision logs");
    }
    result.is_ok()
}

/// Returns the cause of the refusals that last until `end_ms`.
pub(super) fn describe_lost_values(end_ms: u64) -> String {
    let time = i64::try_from(end_ms)
        .ok()
        .and_then(|end_ms| jiff::Timestamp::from_millisecond(end_ms).ok());
    format!(
        "most aggregators of a committee have started with empty or old disks: query IDs before {} \
         may have lost their answers, so its queries are refused until then",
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
                "undated_loss_age": null, "is_used": true,
            }},
            "used": [{"start": 0, "end": 5}],
        });
        let record = load_contents(&format!(
            r#"{{"format": 1, "kind": "openings-2", "content": {content}}}"#
        ));
        assert_eq!(serde_json::to_value(record).unwrap(), content);
    }
}
