//! Selects one revision of each report and outcome among the files of a restore.
//!
//! Revisions rise only within one history. After a loss, a later file can have a lower or equal one,
//! which is either left from before the loss or a new write. A new write replaces the lost revisions.

use foldhash::HashMap;
use nilhaven_api::{FIRST_REVISION, ReportRequest, StatisticsRow};
use serde::Serialize;

use crate::backup_file::Entry;

/// A hash of a report ID or a query ID.
type Key = [u8; 16];

#[derive(Clone, Copy, PartialEq, Eq)]
struct Version {
    revision: u64,
    content_hash: u64,
}

impl Version {
    fn new(revision: u64, content: &impl Serialize) -> Self {
        let bytes = serde_json::to_vec(content).expect("API types are serializable");
        let hash = blake3::hash(&bytes);
        let content_hash = u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]));
        Self {
            revision,
            content_hash,
        }
    }
}

/// The distinct versions of one key so far. The last one is selected.
#[derive(Default)]
struct Versions(Vec<Version>);

impl Versions {
    fn add_version(&mut self, version: Version) {
        let known_index = self.0.iter().position(|known| *known == version);
        // The files need not have the original save, so an unknown one is new only beside another.
        let is_new_write = known_index.is_none()
            && (version.revision > FIRST_REVISION
                || self.0.iter().any(|known| known.revision == FIRST_REVISION));
        let is_higher = (self.0.last()).is_none_or(|last| version.revision > last.revision);
        if is_new_write || is_higher {
            known_index.map(|index| self.0.remove(index));
            self.0.push(version);
        } else if known_index.is_none() {
            self.0.insert(0, version);
        }
    }
}

fn compute_report_key(report: &ReportRequest) -> Key {
    let hash = blake3::hash(report.report_id.as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// It takes about 100 bytes for each report or outcome that was amended after the first file.
#[derive(Default)]
pub(crate) struct RevisionSelection {
    versions: HashMap<Key, Versions>,
    /// Whether the order of the files says nothing of the writes, so that the highest revision is selected.
    is_unordered: bool,
}

impl RevisionSelection {
    pub fn new(is_unordered: bool) -> Self {
        Self {
            versions: HashMap::default(),
            is_unordered,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.versions.is_empty()
    }

    /// Must get every entry of the files after the first, before any call of [`Self::add_entry`].
    pub fn track_amendments(&mut self, entry: &Entry) {
        visit_versions(entry, |key, revision, _| {
            if revision > FIRST_REVISION {
                self.versions.entry(key).or_default();
            }
        });
    }

    /// Must get every entry of all files, from the oldest.
    pub fn add_entry(&mut self, entry: &Entry) {
        visit_versions(entry, |key, _, compute_version| {
            if let Some(versions) = self.versions.get_mut(&key) {
                versions.add_version(compute_version());
            }
        });
    }

    pub fn is_report_selected(&self, report: &ReportRequest) -> bool {
        self.is_empty()
            || self.is_selected(compute_report_key(report), || {
                Version::new(report.revision, report)
            })
    }

    pub fn is_row_selected(&self, row: &StatisticsRow) -> bool {
        match row {
            StatisticsRow::Outcome(record) => self.is_selected(*record.query_id.as_bytes(), || {
                Version::new(record.revision, record)
            }),
            StatisticsRow::Counts { .. } => true,
        }
    }

    fn is_selected(&self, key: Key, compute_version: impl Fn() -> Version) -> bool {
        self.versions.get(&key).is_none_or(|Versions(known)| {
            let version = compute_version();
            match self.is_unordered {
                true => known.iter().all(|other| other.revision <= version.revision),
                false => known.last() == Some(&version),
            }
        })
    }
}

/// Calls `visit` with the key and the revision of each report or outcome of `entry`.
fn visit_versions(entry: &Entry, mut visit: impl FnMut(Key, u64, &dyn Fn() -> Version)) {
    match entry {
        Entry::Report(entry) => {
            let report = &entry.report;
            let compute_version = || Version::new(report.revision, report);
            visit(
                compute_report_key(report),
                report.revision,
                &compute_version,
            );
        }
        Entry::Statistics(restore) => {
            for row in &restore.rows {
                if let StatisticsRow::Outcome(record) = row {
                    let compute_version = || Version::new(record.revision, record);
                    visit(
                        *record.query_id.as_bytes(),
                        record.revision,
                        &compute_version,
                    );
                }
            }
        }
        Entry::Retracted(_) | Entry::Disputes(_) | Entry::Audit(_) | Entry::Blake3(_) => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_write_is_selected_and_a_revision_from_before_a_loss_is_not() {
        // Each version is its revision and a letter for its content.
        for (sequence, expected) in [
            ("1a 2b 3c", "3c"),
            ("1a 2b 3c 1a", "3c"),
            ("1a 2b 3c 2b", "3c"),
            ("3c 1a 1a", "3c"),
            ("1a 2b 3c 1a 2d", "2d"),
            ("1a 2b 2d", "2d"),
            ("1a 2b 1d", "1d"),
            ("1a 3c 2d 1a", "2d"),
            ("1a 3c 2d 3c", "3c"),
        ] {
            let parse_version = |text: &str| Version::new(text[..1].parse().unwrap(), &text);
            let mut versions = Versions::default();
            (sequence.split(' ')).for_each(|text| versions.add_version(parse_version(text)));
            assert!(
                versions.0.last() == Some(&parse_version(expected)),
                "{sequence}"
            );
        }
    }
}
