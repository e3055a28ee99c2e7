//! Selects one revision of each report and outcome among the files of a restore.
//!
//! Revisions rise only within one history. After a loss, a later file can have a lower or equal one,
//! which is either left from before the loss or a new write. A new write replaces the lost revisions.
//! A line's [`nilhaven_api::Provenance`] tells which it is. The files of release 0.6.0 have none:
//! if they cannot show that a line amends the same report, the one that is left out is a conflict.

use foldhash::HashMap;
use nilhaven_api::{
    FIRST_REVISION, Origin, OutcomeRecord, PurgeOrder, PurgedRevision, ReportWrite, StatisticsRow,
};
use serde::Serialize;

use crate::{backup_file::Entry, backup_levels::BackupReport, restore_entries::validate_report};

/// The first backup version whose lines have a provenance, and tell a purge from a retraction.
pub(crate) const PROVENANCE_VERSION: u32 = 4;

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

/// What one line says of a report or an outcome.
#[derive(Clone)]
struct Write {
    version: Version,
    /// `None` in a file of release 0.6.0.
    history: Option<u32>,
    origin: Origin,
    content_write: ReportWrite,
    /// Equal for lines that differ only in their revisions and levels. `None` for an outcome.
    content_checksum: Option<u32>,
    expires_at_ms: Option<i64>,
}

impl Write {
    fn is_erased_by(&self, purge: &PurgedRevision) -> bool {
        purge.compare_content(self.content_write, self.expires_at_ms) == PurgeOrder::Erased
    }

    fn from_report(entry: &BackupReport, has_history: bool) -> Self {
        let (report, provenance) = (&entry.report, entry.get_provenance());
        let valid = validate_report(report).ok();
        Self {
            version: Version::new(report.revision, report),
            history: has_history.then_some(provenance.history),
            origin: (valid.as_ref().map(|valid| provenance.get_origin(valid))).unwrap_or_default(),
            content_write: provenance.get_writes(report.revision).content,
            content_checksum: valid.map(|valid| valid.compute_checksum(false)),
            expires_at_ms: report.expires_at.map(|time| time.as_millisecond()),
        }
    }

    fn from_outcome((record, history): (&OutcomeRecord, u32), has_history: bool) -> Self {
        Self {
            version: Version::new(record.revision, record),
            history: has_history.then_some(history),
            origin: Origin::default(),
            content_write: ReportWrite {
                history,
                revision: record.revision,
            },
            content_checksum: None,
            expires_at_ms: None,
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
    /// `None` before the first line, and after a purge.
    selected: Option<Write>,
    /// A replaced line with later content than `selected`, or than what a purge has erased. The member merges them.
    latest_content: Option<Box<Write>>,
    /// The distinct versions of one key so far.
    known: Vec<Version>,
    conflicts: Vec<Version>,
    unmarked_retraction: Option<UnmarkedRetraction>,
}

/// What follows the last retraction in a file of release 0.6.0, which may have been a purge.
#[derive(Clone, Copy, PartialEq, Eq)]
enum UnmarkedRetraction {
    Final,
    /// A loss has undone it, and a later file has a new amendment.
    Amended,
}

impl Versions {
    fn add_write(&mut self, write: Write) {
        let version = write.version;
        let (is_selected, conflict) = match &self.selected {
            None => (true, None),
            Some(selected) if selected.version == version => {
                (write.history >= selected.history, None)
            }
            Some(selected) => self.compare_writes(selected, &write),
        };
        if !self.known.contains(&version) {
            self.known.push(version);
            if is_selected
                && version.revision > FIRST_REVISION
                && let Some(retraction) = &mut self.unmarked_retraction
            {
                *retraction = UnmarkedRetraction::Amended;
            }
        }
        self.conflicts.extend(conflict);
        let replaced = match is_selected {
            true => {
                self.conflicts.retain(|conflict| *conflict != version);
                self.selected.replace(write)
            }
            false => Some(write),
        };
        // The lines of release 0.6.0 have no order but that of their files.
        let replaced = replaced.filter(|write| write.history.is_some());
        let candidates = self.latest_content.take().map(|write| *write).into_iter();
        self.latest_content = (candidates.chain(replaced))
            .max_by_key(|write| write.content_write.get_sort_key())
            .filter(|write| {
                self.selected
                    .iter()
                    .all(|selected| write.content_write.is_later_than(selected.content_write))
            })
            .map(Box::new);
    }

    /// Returns whether `write` replaces `selected`, and the one that is left out if that is a conflict.
    fn compare_writes(&self, selected: &Write, write: &Write) -> (bool, Option<Version>) {
        let (revision, selected_revision) = (write.version.revision, selected.version.revision);
        let is_same_report = (selected.origin.matches(&write.origin))
            .map(|is_same| is_same || selected.content_checksum == write.content_checksum);
        let is_known = self.known.contains(&write.version);
        let is_rival = revision == FIRST_REVISION && selected_revision == FIRST_REVISION;
        if is_same_report == Some(false) || is_rival {
            let is_later = write.history > selected.history
                || (write.history == selected.history && !is_known);
            return match is_later {
                true => (true, Some(selected.version)),
                false => (false, Some(write.version)),
            };
        }
        if let Some((history, selected_history)) = write.history.zip(selected.history) {
            if revision > FIRST_REVISION {
                let is_later = (history, revision) >= (selected_history, selected_revision);
                return (is_later || selected_revision == FIRST_REVISION, None);
            }
            if is_same_report.is_some() {
                return (false, None);
            }
        }
        if revision > selected_revision {
            return (true, None);
        }
        let has_rival = (self.known.iter()).any(|known| known.revision == revision);
        // The files need not have the original save, so an unknown one is new only beside another.
        let may_be_new = !is_known && (revision > FIRST_REVISION || has_rival);
        // Without a rival, it may come from a backup or a disk that is older than the files.
        let is_conflict = may_be_new && (revision == FIRST_REVISION || !has_rival);
        // It may also be another report that has reused the ID.
        if !may_be_new && !is_known && selected.content_checksum != write.content_checksum {
            return (false, Some(write.version));
        }
        (may_be_new, is_conflict.then_some(selected.version))
    }

    /// Lets a later save of the report be selected, although its revision is lower.
    fn add_purge(&mut self, purge: &PurgedRevision) {
        self.selected.take_if(|write| write.is_erased_by(purge));
        (self.latest_content).take_if(|write| write.is_erased_by(purge));
    }

    fn classify_version(&self, version: Version) -> Selection {
        if (self.selected.as_ref()).is_some_and(|write| write.version == version) {
            Selection::Selected
        } else if self.conflicts.contains(&version) {
            Selection::Conflict
        } else if (self.latest_content.as_ref()).is_some_and(|write| write.version == version) {
            Selection::Selected
        } else {
            Selection::Replaced
        }
    }
}

fn compute_report_key(report_id: &str) -> Key {
    let hash = blake3::hash(report_id.as_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// It takes about 250 bytes for each report or outcome that was amended after the first file.
#[derive(Default)]
pub(crate) struct RevisionSelection {
    versions: HashMap<Key, Versions>,
    /// Whether the order of the files says nothing of the writes, so that only histories and revisions count.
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
        visit_writes(entry, |key, revision, _| {
            if revision > FIRST_REVISION {
                self.versions.entry(key).or_default();
            }
        });
    }

    /// Must get every entry of all files, from the oldest, with the format version of its file.
    pub fn add_entry(&mut self, entry: &Entry, backup_version: u32) {
        if let Entry::Purged(purge) = entry
            && let Some(versions) = self.versions.get_mut(&compute_report_key(&purge.report_id))
        {
            versions.add_purge(purge);
        }
        if let Entry::Retracted(report_id) = entry
            && let Some(versions) = self.versions.get_mut(&compute_report_key(report_id))
        {
            versions.unmarked_retraction =
                (backup_version < PROVENANCE_VERSION).then_some(UnmarkedRetraction::Final);
        }
        let has_history = backup_version >= PROVENANCE_VERSION || self.is_unordered;
        visit_writes(entry, |key, _, create_write| {
            if let Some(versions) = self.versions.get_mut(&key) {
                versions.add_write(create_write(has_history));
            }
        });
    }

    /// Returns whether the retractions of `report_id` in the files of release 0.6.0 may be purges that a renewal has followed.
    pub fn is_amended_after_retraction(&self, report_id: &str) -> bool {
        (self.versions.get(&compute_report_key(report_id))).is_some_and(|versions| {
            versions.unmarked_retraction == Some(UnmarkedRetraction::Amended)
        })
    }

    pub fn classify_report(&self, entry: &BackupReport) -> Selection {
        if self.is_empty() {
            return Selection::Selected;
        }
        let (report, key) = (&entry.report, compute_report_key(&entry.report.report_id));
        self.classify_line(key, || Version::new(report.revision, report))
    }

    pub fn classify_row(&self, row: &StatisticsRow) -> Selection {
        row.get_outcome()
            .map_or(Selection::Selected, |(record, _)| {
                self.classify_line(*record.query_id.as_bytes(), || {
                    Version::new(record.revision, record)
                })
            })
    }

    fn classify_line(&self, key: Key, compute_version: impl Fn() -> Version) -> Selection {
        let Some(versions) = self.versions.get(&key) else {
            return Selection::Selected;
        };
        let version = compute_version();
        let selected_revision = (versions.selected.as_ref()).map(|write| write.version.revision);
        match self.is_unordered && selected_revision == Some(version.revision) {
            // The member keeps the first, and names the other as a conflict.
            true => Selection::Selected,
            false => versions.classify_version(version),
        }
    }
}

/// Calls `visit` with the key and the revision of each report or outcome of `entry`, and with a
/// function that creates its write, with or without the history.
fn visit_writes(entry: &Entry, mut visit: impl FnMut(Key, u64, &dyn Fn(bool) -> Write)) {
    match entry {
        Entry::Report(entry) => visit(
            compute_report_key(&entry.report.report_id),
            entry.report.revision,
            &|has_history| Write::from_report(entry, has_history),
        ),
        Entry::Statistics(restore) => {
            for outcome @ (record, _) in restore.rows.iter().filter_map(StatisticsRow::get_outcome)
            {
                visit(
                    *record.query_id.as_bytes(),
                    record.revision,
                    &|has_history| Write::from_outcome(outcome, has_history),
                );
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
    use nilhaven_api::Provenance;

    use super::*;

    /// `text` is a revision, a letter for the content, and in backup version 4 a history and the letter of the origin.
    fn parse_write(text: &str) -> Write {
        let create_report = |revision, letter: &str| {
            let report = serde_json::json!({
                "report_id": "case", "category": "other", "confirmed_at": "2026-01-01T00:00:00Z",
                "identifiers": [{"type": "device", "value": format!("d-{letter}1")}], "revision": revision,
            });
            serde_json::from_value::<BackupReport>(report).unwrap()
        };
        let mut entry = create_report(text[..1].parse::<u64>().unwrap(), &text[1..2]);
        let provenance = Provenance {
            content_write: None,
            original_checksum: text.get(3..4).map(|letter| {
                let original = validate_report(&create_report(1, letter).report);
                original.unwrap().compute_checksum(true)
            }),
            history: text.get(2..3).map_or(0, |digit| digit.parse().unwrap()),
        };
        entry.token_proof = provenance.to_string();
        Write::from_report(&entry, text.len() > 2)
    }

    #[track_caller]
    fn assert_selection(sequence: &str, expected: &str, expected_conflict: Option<&str>) {
        let mut versions = Versions::default();
        (sequence.split(' ')).for_each(|text| versions.add_write(parse_write(text)));
        let find_line = |selection| {
            (sequence.split(' '))
                .find(|text| versions.classify_version(parse_write(text).version) == selection)
        };
        assert_eq!(find_line(Selection::Selected), Some(expected), "{sequence}");
        assert_eq!(
            find_line(Selection::Conflict),
            expected_conflict,
            "{sequence}"
        );
    }

    #[test]
    fn last_write_is_selected_and_a_revision_from_before_a_loss_is_not() {
        for (sequence, expected, expected_conflict) in [
            ("1a 2b 3c", "3c", None),
            ("1a 2b 3c 1a", "3c", None),
            ("1a 2b 3c 2b", "3c", None),
            ("3c 1a 1a", "3c", Some("1a")),
            ("3a 1a", "3a", None),
            ("1a 2b 3c 1a 2d", "2d", None),
            ("1a 2b 2d", "2d", None),
            ("1a 2b 1d", "1d", Some("2b")),
            ("1a 2b 1d 2e", "2e", Some("2b")),
            ("3c 2b", "2b", Some("3c")),
            ("1a 3c 2d 1a", "2d", Some("3c")),
            ("1a 3c 2d 3c", "3c", None),
        ] {
            assert_selection(sequence, expected, expected_conflict);
        }
    }

    #[test]
    fn provenance_decides_where_the_order_of_the_files_cannot() {
        for (sequence, expected, expected_conflict) in [
            // A backup that is older than the files was restored.
            ("3c0a 2b0a", "3c0a", None),
            ("3c0a 1a0", "3c0a", None),
            // The client saved the original again.
            ("3c0a 1a1", "3c0a", None),
            ("3c0a 2d1a", "2d1a", None),
            ("2d1a 3c0a", "2d1a", None),
            // A later history reused the ID.
            ("3c0a 1d1", "1d1", Some("3c0a")),
            ("1d1 3c0a", "1d1", Some("3c0a")),
            ("1a0 2e1d", "2e1d", Some("1a0")),
            // A rebuild from a source file saved the amended content.
            ("3c0a 1c0", "3c0a", None),
        ] {
            assert_selection(sequence, expected, expected_conflict);
        }
    }

    #[test]
    fn renewal_is_sent_although_a_later_level_change_was_purged() {
        let (renewal, mut level_change) = (parse_write("2b0a"), parse_write("3a1a"));
        level_change.content_write = parse_write("1a0").content_write;
        level_change.expires_at_ms = Some(0);
        let mut versions = Versions::default();
        versions.add_write(renewal.clone());
        versions.add_write(level_change.clone());
        versions.add_purge(&PurgedRevision {
            report_id: "case".to_owned(),
            revision: 1,
            expires_at_ms: 0,
            history: 1,
            content_history: 0,
        });
        let selections =
            [renewal, level_change].map(|write| versions.classify_version(write.version));
        assert_eq!(selections, [Selection::Selected, Selection::Replaced]);
    }

    #[test]
    fn save_after_a_lost_purge_is_selected() {
        let (mut versions, write) = (Versions::default(), parse_write("1a1"));
        versions.add_write(parse_write("2b0a"));
        versions.add_purge(&PurgedRevision {
            report_id: "case".to_owned(),
            revision: 3,
            expires_at_ms: 0,
            history: 0,
            content_history: 0,
        });
        versions.add_write(write.clone());
        assert_eq!(
            versions.classify_version(write.version),
            Selection::Selected
        );
    }
}
