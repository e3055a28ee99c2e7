//! The audit log: how much each member asked of this node, and every manifest version.
//!
//! One JSON Lines file per UTC day. Records hold no identifier, token, query ID or score.

use std::io::{self, Write as _};
use std::path::{Path, PathBuf};
use std::time::Duration;

use jiff::Timestamp;
use nilhaven_config::files::create_private_directory;
use nilhaven_manifest::{Manifest, Policy};
use nilhaven_protocol::aggregator::{Resource, Usage};
use serde::Serialize;

use crate::aggregator::node::Node;

const FORMAT_VERSION: u32 = 1;
/// Holds the last manifest version that has a record. It is outside the log, whose files may be moved away.
const RECORDED_VERSION_FILE_NAME: &str = "audited-version-1";
const USAGE_INTERVAL: Duration = Duration::from_secs(10);
/// The most bytes of records kept in memory while the disk refuses them.
const MAX_UNWRITTEN_BYTES: usize = 16 << 20;

#[derive(Serialize)]
struct Record<'a> {
    format: u32,
    time: Timestamp,
    #[serde(flatten)]
    event: Event<'a>,
}

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Event<'a> {
    /// Written for each version, and for the newest again at each start.
    Manifest {
        version: u32,
        hash: String,
        member_count: usize,
        members_added: Vec<&'a str>,
        members_removed: Vec<&'a str>,
        min_responders: u16,
        policy: &'a Policy,
    },
    /// The usage since the previous record of this member and resource.
    Usage {
        member: &'a str,
        resource: Resource,
        #[serde(flatten)]
        usage: Usage,
    },
}

/// Collects records and appends them to the day's file.
pub struct AuditLog {
    directory: PathBuf,
    recorded_version_path: PathBuf,
    unwritten: Vec<u8>,
    /// The last manifest version in `unwritten`.
    unwritten_version: Option<u32>,
}

impl AuditLog {
    pub fn new(data_directory: &Path) -> Self {
        Self {
            directory: data_directory.join("audit"),
            recorded_version_path: data_directory.join(RECORDED_VERSION_FILE_NAME),
            unwritten: Vec::new(),
            unwritten_version: None,
        }
    }

    /// Returns the first version to record at a start. Versions may have been added while the node was stopped.
    fn find_first_version(&self, newest_version: u32) -> u32 {
        let text = std::fs::read_to_string(&self.recorded_version_path).unwrap_or_default();
        let recorded_version: u32 = text.trim_end().parse().unwrap_or(0);
        recorded_version.saturating_add(1).min(newest_version)
    }

    /// Writes records until `shutdown` ends, and once more then.
    pub async fn run(mut self, node: &Node, shutdown: impl Future<Output = ()>) {
        let mut shutdown = std::pin::pin!(shutdown);
        let newest_version = node.manifests.get_versions().get_newest().manifest.version;
        let mut next_version = self.find_first_version(newest_version);
        let mut changes = node.manifests.subscribe();
        let mut is_last = false;
        loop {
            let versions = changes.borrow_and_update().clone();
            while let Some(version) = versions.get(next_version) {
                let previous = versions.get(next_version - 1);
                let previous = previous.map(|previous| &previous.consortium.manifest);
                self.add_manifest(
                    &version.consortium.manifest,
                    &version.consortium.hash,
                    previous,
                );
                next_version += 1;
            }
            self.add_usage(node);
            self.flush().await;
            if is_last {
                return;
            }
            tokio::select! {
                () = &mut shutdown => is_last = true,
                _ = changes.changed() => {}
                () = tokio::time::sleep(USAGE_INTERVAL) => {}
            }
        }
    }

    fn add_record(&mut self, event: Event<'_>) {
        let record = Record {
            format: FORMAT_VERSION,
            time: Timestamp::now(),
            event,
        };
        serde_json::to_writer(&mut self.unwritten, &record).expect("a record is valid JSON");
        self.unwritten.push(b'\n');
    }

    fn add_manifest(&mut self, manifest: &Manifest, hash: &[u8; 32], previous: Option<&Manifest>) {
        fn list_missing<'a>(from: Option<&'a Manifest>, other: Option<&Manifest>) -> Vec<&'a str> {
            let members = from.into_iter().flat_map(|manifest| &manifest.members);
            members
                .filter(|member| {
                    other
                        .and_then(|other| other.get_member(member.id))
                        .is_none()
                })
                .map(|member| member.name.as_str())
                .collect()
        }
        self.unwritten_version = Some(manifest.version);
        self.add_record(Event::Manifest {
            version: manifest.version,
            hash: hex::encode(hash),
            member_count: manifest.list_counted_ids().count(),
            members_added: list_missing(Some(manifest), previous),
            members_removed: list_missing(previous, Some(manifest)),
            min_responders: manifest.min_responders,
            policy: &manifest.policy,
        });
    }

    fn add_usage(&mut self, node: &Node) {
        let all_usage = node.driver.lock_node().take_usage();
        let versions = node.manifests.get_versions();
        for (member_id, resource, usage) in all_usage {
            // A removed member's last usage is recorded after its removal.
            let member = (1..=versions.get_newest().manifest.version)
                .rev()
                .filter_map(|number| versions.get(number))
                .find_map(|version| version.consortium.manifest.get_member(member_id))
                .map(|member| member.name.clone());
            let member = member.unwrap_or_else(|| format!("#{}", member_id.0));
            metrics::counter!("nilhaven_quota_refusals_total", "member" => member.clone())
                .increment(usage.refused);
            self.add_record(Event::Usage {
                member: &member,
                resource,
                usage,
            });
        }
    }

    async fn flush(&mut self) {
        if self.unwritten.is_empty() {
            return;
        }
        let (directory, records) = (self.directory.clone(), self.unwritten.clone());
        let (version_path, version) = (self.recorded_version_path.clone(), self.unwritten_version);
        let write_records = move || {
            append_records(&directory, &records)?;
            // If this write is lost, the next start repeats records.
            if let Some(version) = version
                && let Err(error) = std::fs::write(&version_path, format!("{version}\n"))
            {
                tracing::warn!(%error, path = %version_path.display(), "cannot save the audit log's manifest version");
            }
            io::Result::Ok(())
        };
        let result = tokio::task::spawn_blocking(write_records).await;
        match result.unwrap_or_else(|error| Err(error.into())) {
            Ok(()) => self.clear_records(),
            Err(error) => {
                let is_dropped = self.unwritten.len() > MAX_UNWRITTEN_BYTES;
                tracing::error!(%error, is_dropped, "cannot write the audit log");
                if is_dropped {
                    self.clear_records();
                }
            }
        }
    }

    fn clear_records(&mut self) {
        self.unwritten.clear();
        self.unwritten_version = None;
    }
}

fn append_records(directory: &Path, records: &[u8]) -> io::Result<()> {
    create_private_directory(directory).map_err(io::Error::other)?;
    let path = directory.join(Timestamp::now().strftime("%Y-%m-%d.jsonl").to_string());
    let mut file = std::fs::File::options()
        .create(true)
        .append(true)
        .open(path)?;
    let length = file.metadata()?.len();
    // A failed write is undone, since the caller writes the same records again.
    file.write_all(records)
        .and_then(|()| file.sync_data())
        .inspect_err(|_| drop(file.set_len(length)))
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;
    use serde_json::Value;

    use super::*;

    /// Parses each line, and removes its `time` after checking that it is a timestamp.
    fn parse_records(text: &str) -> Vec<Value> {
        let parse_record = |line| {
            let mut record: Value = serde_json::from_str(line).unwrap();
            serde_json::from_value::<Timestamp>(record["time"].take()).unwrap();
            record
        };
        text.lines().map(parse_record).collect()
    }

    #[tokio::test]
    async fn start_records_every_version_after_the_last_recorded_one() {
        let directory = tempfile::tempdir().unwrap();
        let mut log = AuditLog::new(directory.path());
        assert_eq!(log.find_first_version(5), 1);
        let mut manifest = generate_consortium(2, 3, 2, 2, &mut rand::rng()).manifest;
        manifest.version = 2;
        log.add_manifest(&manifest, &[0; 32], None);
        log.flush().await;
        let text = std::fs::read_to_string(directory.path().join("audited-version-1"));
        assert_eq!(text.unwrap(), "2\n");
        let log = AuditLog::new(directory.path());
        assert_eq!([2, 5].map(|newest| log.find_first_version(newest)), [2, 3]);
    }

    #[tokio::test]
    async fn records_match_the_version_1_fixture() {
        let mut previous = generate_consortium(5, 3, 2, 2, &mut rand::rng()).manifest;
        let mut manifest = previous.clone();
        previous.members.remove(4);
        manifest.members.remove(0);
        manifest.version = 2;
        let directory = tempfile::tempdir().unwrap();
        let mut log = AuditLog::new(directory.path());
        log.add_manifest(&manifest, &[0xab; 32], Some(&previous));
        log.add_record(Event::Usage {
            member: "m01",
            resource: Resource::Oprf,
            usage: Usage {
                granted: 120,
                refused: 3,
            },
        });
        log.flush().await;

        let file = log.directory.read_dir().unwrap().next().unwrap().unwrap();
        assert_eq!(
            parse_records(&std::fs::read_to_string(file.path()).unwrap()),
            parse_records(include_str!("../../tests/fixtures/audit-v1.jsonl"))
        );
    }
}
