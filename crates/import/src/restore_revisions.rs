//! Selects one revision of each report and outcome among the files of a restore.
//!
//! Revisions rise only within one history. After a loss, a later file can have a lower or equal one,
//! which is either left from before the loss or a new write. A new write replaces the lost revisions.
//! If the files cannot show that it amends the same report, the replaced revision is a conflict.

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

/// What a restore does with one line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Selection {
    Selected,
    /// A later write has replaced it.
    Replaced,
    /// It is left out for a later line that may be older, or of another report with its ID.
    Conflict,
}

#[derive(Default)]
struct Versions {
    /// The distinct versions of one key so far. The last one is selected.
    known: Vec<Version>,
    conflicts: Vec<Version>,
}

impl Versions {
    fn add_version(&mut self, version: Version) {
        let known_index = self.known.iter().position(|known| *known == version);
        let has_rival = (self.known.iter()).any(|known| known.revision == version.revision);
        // The files need not have the original save, so an unknown one is new only beside another.
        let may_be_new = known_index.is_none() && (version.revision > FIRST_REVISION || has_rival);
        let selected = self.known.last().copied();
        let replaced = selected.filter(|selected| version.revision <= selected.revision);
        if may_be_new || replaced.is_none() {
            // Without a rival, it may come from a backup or a disk that is older than the files.
            if version.revision == FIRST_REVISION || !has_rival {
                self.conflicts.extend(replaced);
            }
            known_index.map(|index| self.known.remove(index));
            self.known.push(version);
            self.conflicts.retain(|conflict| *conflict != version);
        } else if known_index.is_none() {
            self.known.insert(0, version);
        }
    }

    fn classify_version(&self, version: Version) -> Selection {
        if self.known.last() == Some(&version) {
            Selection::Selected
        } else if self.conflicts.contains(&version) {
            Selection::Conflict
        } else {
            Selection::Replaced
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

    pub fn classify_report(&self, report: &ReportRequest) -> Selection {
        if self.is_empty() {
            return Selection::Selected;
        }
        self.classify_line(compute_report_key(report), || {
            Version::new(report.revision, report)
        })
    }

    pub fn classify_row(&self, row: &StatisticsRow) -> Selection {
        match row {
            StatisticsRow::Outcome(record) => self
                .classify_line(*record.query_id.as_bytes(), || {
                    Version::new(record.revision, record)
                }),
            StatisticsRow::Counts { .. } => Selection::Selected,
        }
    }

    fn classify_line(&self, key: Key, compute_version: impl Fn() -> Version) -> Selection {
        let Some(versions) = self.versions.get(&key) else {
            return Selection::Selected;
        };
        let version = compute_version();
        if !self.is_unordered {
            versions.classify_version(version)
        } else if (versions.known.iter()).all(|other| other.revision <= version.revision) {
            Selection::Selected
        } else {
            Selection::Replaced
        }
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
        Entry::Retracted(_)
        | Entry::Purged(_)
        | Entry::Disputes(_)
        | Entry::Audit(_)
        | Entry::Blake3(_) => {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn last_write_is_selected_and_a_revision_from_before_a_loss_is_not() {
        // Each version is its revision and a letter for its content.
        for (sequence, expected, expected_conflict) in [
            ("1a 2b 3c", "3c", None),
            ("1a 2b 3c 1a", "3c", None),
            ("1a 2b 3c 2b", "3c", None),
            ("3c 1a 1a", "3c", None),
            ("1a 2b 3c 1a 2d", "2d", None),
            ("1a 2b 2d", "2d", None),
            ("1a 2b 1d", "1d", Some("2b")),
            ("1a 2b 1d 2e", "2e", Some("2b")),
            ("3c 2b", "2b", Some("3c")),
            ("1a 3c 2d 1a", "2d", Some("3c")),
            ("1a 3c 2d 3c", "3c", None),
        ] {
            let parse_version = |text: &str| Version::new(text[..1].parse().unwrap(), &text);
            let mut versions = Versions::default();
            (sequence.split(' ')).for_each(|text| versions.add_version(parse_version(text)));
            let find_line = |selection| {
                (sequence.split(' '))
                    .find(|text| versions.classify_version(parse_version(text)) == selection)
            };
            assert_eq!(find_line(Selection::Selected), Some(expected), "{sequence}");
            assert_eq!(
                find_line(Selection::Conflict),
                expected_conflict,
                "{sequence}"
            );
        }
    }
}
