//! Keeps the node's last opening in each committee across restarts, so that it stays a witness of lost values.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nilhaven_config::OPENINGS_FILE_NAME;
use nilhaven_config::files::{Access, Document};
use nilhaven_protocol::member::{MemberNode, SavedOpening};
use serde::{Deserialize, Serialize};

use crate::clock::read_clocks;
use crate::driver::Driver;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The time after a write before the next check. Any opening shows that disks are empty, so only the first is urgent.
const SAVE_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct OpeningFile(BTreeMap<u8, SavedOpening>);

impl Document for OpeningFile {
    const KIND: &'static str = "openings";
    const ACCESS: Access = Access::Private;
}

fn get_file_path(manifest_directory: &Path) -> PathBuf {
    manifest_directory.join(OPENINGS_FILE_NAME)
}

/// An unreadable file counts as an empty one: every other member node is a witness too.
pub(super) fn load_openings(manifest_directory: &Path) -> BTreeMap<u8, SavedOpening> {
    let path = get_file_path(manifest_directory);
    match OpeningFile::read_from(&path) {
        Ok(file) => return file.0,
        Err(error) if path.exists() => {
            tracing::warn!(%error, "this node cannot show that the aggregators have lost earlier answers")
        }
        Err(_) => {}
    }
    BTreeMap::new()
}

/// Saves the openings whenever they have changed. Never returns.
pub(super) async fn save_openings(driver: Arc<Driver<MemberNode>>, manifest_directory: PathBuf) {
    let list_openings = || driver.lock_node().list_openings(read_clocks());
    // The times change with every reading of the committee's clock.
    let list_values = |openings: &BTreeMap<u8, SavedOpening>| {
        Vec::from_iter((openings.values()).map(|opening| (opening.query_id, opening.ballot)))
    };
    let mut saved_values = list_values(&load_openings(&manifest_directory));
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let (file, path) = (
            OpeningFile(list_openings()),
            get_file_path(&manifest_directory),
        );
        let values = list_values(&file.0);
        if values == saved_values {
            continue;
        }
        match tokio::task::spawn_blocking(move || file.write_to(&path)).await {
            Ok(Err(error)) => tracing::warn!(%error, "cannot save the last answered query IDs"),
            _ => saved_values = values,
        }
        tokio::time::sleep(SAVE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_protocol::query::QueryId;
    use nilhaven_protocol::value::Ballot;

    use super::*;

    #[test]
    fn opening_file_of_version_1_loads() {
        let directory = tempfile::tempdir().unwrap();
        let contents = r#"{"format": 1, "kind": "openings", "content": {"2": {
            "query_id": [7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7],
            "ballot": {"epoch": 1, "round": 2, "incarnation": 3}, "opened_at_ms": 4}}}"#;
        std::fs::write(get_file_path(directory.path()), contents).unwrap();
        let expected = SavedOpening {
            query_id: QueryId([7; 16]),
            ballot: Ballot {
                epoch: 1,
                round: 2,
                incarnation: 3,
            },
            opened_at_ms: 4,
        };
        assert_eq!(load_openings(directory.path()), [(2, expected)].into());
    }
}
