//! Sets aside a log and a state that the node cannot use, and decides when they may be deleted.
//!
//! The file `HISTORY` names the history that the directory was last verified to hold, and moves with
//! its log and state. A quarantine is redundant once the directory holds that history again. Any
//! other may have the only copy of a write, and only an operator deletes it.

use std::path::{Path, PathBuf};
use std::{fs, io};

use openraft::{EntryPayload, LogIdOptionExt, RaftLogReader};

use super::Storage;
use crate::engine::directory::{DataDirectory, STATE_PREFIX, sync_path};
use crate::state::applied::RECORDS;
use crate::state::operations::Operation;
use crate::state::write_policy::ChangedRows;
use crate::types::log_ids::HistoryIdentity;

/// The [keys](crate::state::schema) of reports, the audit log, own and matched disputes, and statistics.
const CONTENT_PREFIXES: [&[u8]; 6] = [b"r", b"j", b"wo", b"wi", b"wm", b"z"];
const QUARANTINE: &str = "quarantine";
const DAMAGED_FILE: &str = "DAMAGED";
const HISTORY_FILE: &str = "HISTORY";
/// The history of a store without any content of the member's.
const EMPTY_HISTORY: &str = "nilhaven-history 1 empty\n";

/// Follows the history of a state that was behind. Such a state makes no quarantine redundant.
const BEHIND_SUFFIX: &str = "behind\n";

fn format_history(founder: u64, number: u64) -> String {
    format!("nilhaven-history 1 {founder:016x} {number}\n")
}

/// Returns whether `quarantine` has no log and no state, as after an interruption.
fn is_vacant(quarantine: &Path) -> bool {
    fs::read_dir(quarantine).is_ok_and(|mut entries| {
        entries.all(|entry| entry.is_ok_and(|entry| entry.file_name() == HISTORY_FILE))
    })
}

fn read_history(directory: &Path) -> Option<String> {
    fs::read_to_string(directory.join(HISTORY_FILE)).ok()
}

/// Why a node's state is not part of its group's history.
pub(crate) enum Divergence {
    /// Neither the state nor the log has content of the member's.
    Empty,
    /// The state was behind, so it is an old copy if the group continues this history.
    Behind(HistoryIdentity),
    /// The state may have writes that the group lacks.
    Unknown,
}

impl Storage {
    /// Returns whether the state, or the log after it, has a report, a retraction, a dispute, an audit
    /// entry or statistics.
    pub(crate) async fn has_content(&self) -> io::Result<bool> {
        let (current, mut log) = (self.machine.get_current(), self.log.clone());
        let first_index = current.progress.applied.next_index();
        let is_content = |operation: &Operation| {
            !matches!(
                operation.get_policy().changed_rows,
                ChangedRows::Nothing | ChangedRows::ApiTokens | ChangedRows::ServiceLevels
            )
        };
        for entry in log.try_get_log_entries(first_index..).await? {
            if let EntryPayload::Normal(command) = entry.payload
                && (command.is_unloaded || command.operations.iter().any(is_content))
            {
                return Ok(true);
            }
        }
        let has_rows = move || {
            let version = current.state.database.get_version()?;
            let has_prefix = |prefix: &&[u8]| {
                let mut end = prefix.to_vec();
                end[prefix.len() - 1] += 1;
                (version.keyspaces[RECORDS]
                    .range(prefix.to_vec()..end)
                    .next())
                .is_some()
            };
            Ok(CONTENT_PREFIXES.iter().any(has_prefix))
        };
        self.disk.run(has_rows).await
    }
}

impl DataDirectory {
    /// Records that the directory holds history `number` of the log that the Raft ID `founder` began.
    pub(crate) fn record_history(&self, founder: u64, number: u64) -> io::Result<()> {
        let history = format_history(founder, number);
        if read_history(&self.path).as_ref() != Some(&history) {
            self.write_file(HISTORY_FILE, &history)?;
        }
        Ok(())
    }

    /// Prepares the quarantine of a readable state that is not part of the group's history.
    pub(crate) fn record_divergence(&self, divergence: Divergence) -> io::Result<()> {
        self.clear_damage()?;
        match divergence {
            Divergence::Empty => self.write_file(HISTORY_FILE, EMPTY_HISTORY),
            // An earlier quarantine may have taken the file.
            Divergence::Behind(identity) => {
                let history = format_history(identity.founder, identity.number);
                self.write_file(HISTORY_FILE, &(history + BEHIND_SUFFIX))
            }
            Divergence::Unknown => self.remove_file(HISTORY_FILE),
        }
    }

    /// Moves the log and the state to `quarantine/`, so that the node starts as if its disk were
    /// empty. What it fetches before it has caught up once is only a copy, and is not kept.
    pub(crate) fn quarantine(&self) -> io::Result<()> {
        let quarantine = self.path.join(QUARANTINE);
        let was_damaged = self.path.join(DAMAGED_FILE).try_exists()?;
        if !was_damaged {
            self.delete_redundant_quarantines()?;
            if quarantine.try_exists()? {
                let mut paths =
                    (1..).map(|number| self.path.join(format!("{QUARANTINE}-{number}")));
                let unused = paths.find(|path| !path.exists());
                fs::rename(&quarantine, unused.expect("the numbers are endless"))?;
            }
            fs::create_dir(&quarantine)?;
            // The copy precedes `DAMAGED`, after which the file may describe a fetched state instead.
            if let Some(history) = read_history(&self.path) {
                fs::write(quarantine.join(HISTORY_FILE), history)?;
                sync_path(&quarantine.join(HISTORY_FILE))?;
                sync_path(&quarantine)?;
            }
        }
        fs::create_dir_all(&quarantine)?;
        self.write_file(DAMAGED_FILE, "")?;
        self.remove_file(HISTORY_FILE)?;
        for prefix in ["log", STATE_PREFIX] {
            for (_, path) in self.list_entries(prefix)? {
                let destination = quarantine.join(path.file_name().unwrap_or_default());
                if destination.try_exists()? {
                    fs::remove_dir_all(path)?
                } else {
                    fs::rename(path, destination)?
                }
            }
        }
        sync_path(&quarantine)?;
        sync_path(&self.path)
    }

    /// Returns the redundant quarantines, and the others.
    fn list_quarantines(&self) -> io::Result<(Vec<PathBuf>, Vec<PathBuf>)> {
        let current = read_history(&self.path);
        let entries = self.list_entries(QUARANTINE)?.into_iter();
        Ok(entries.map(|(_, path)| path).partition(|path| {
            let is_redundant = |history: String| {
                history == EMPTY_HISTORY
                    || Some(history.trim_end_matches(BEHIND_SUFFIX)) == current.as_deref()
            };
            read_history(path).is_some_and(is_redundant) || is_vacant(path)
        }))
    }

    pub(crate) fn list_kept_quarantines(&self) -> io::Result<Vec<PathBuf>> {
        Ok(self.list_quarantines()?.1)
    }

    pub(crate) fn delete_redundant_quarantines(&self) -> io::Result<()> {
        for path in self.list_quarantines()?.0 {
            // `HISTORY` goes last, so that an interrupted deletion is resumed.
            for entry in fs::read_dir(&path)? {
                let entry = entry?;
                if entry.file_type()?.is_dir() {
                    fs::remove_dir_all(entry.path())?;
                }
            }
            fs::remove_dir_all(path)?;
            sync_path(&self.path)?;
        }
        Ok(())
    }

    /// A directory that cannot be read counts as damaged.
    pub(crate) fn is_damaged(&self) -> bool {
        self.path.join(DAMAGED_FILE).try_exists().unwrap_or(true)
    }

    pub(crate) fn clear_damage(&self) -> io::Result<()> {
        self.remove_file(DAMAGED_FILE)
    }

    pub(super) fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.path.join(name);
        if path.try_exists()? {
            fs::remove_file(path)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::*;
    use crate::engine::directory::sync_faults::SYNC_BUDGET;
    use crate::test_data::{create_entry, create_keys, create_report};

    /// Returns a directory with a log and a state of the history (7, 0).
    fn create_directory() -> (DataDirectory, TempDir) {
        let parent = TempDir::new().unwrap();
        let directory = DataDirectory::open(parent.path(), create_keys()).unwrap();
        add_store(&directory);
        directory.record_history(7, 0).unwrap();
        (directory, parent)
    }

    fn add_store(directory: &DataDirectory) {
        for name in ["log", "state-0"] {
            fs::create_dir(directory.path.join(name)).unwrap();
        }
    }

    #[test]
    fn interrupted_quarantine_is_deleted_once_its_history_is_back() {
        for step_count in 0.. {
            let (directory, _parent) = create_directory();
            SYNC_BUDGET.set(Some(step_count));
            let result = directory.quarantine();
            SYNC_BUDGET.set(None);
            directory.quarantine().unwrap();
            assert_eq!(directory.list_kept_quarantines().unwrap().len(), 1);
            directory.record_history(7, 0).unwrap();
            directory.delete_redundant_quarantines().unwrap();
            let remaining = directory.list_entries(QUARANTINE).unwrap();
            assert_eq!(remaining, [], "after {step_count} syncs");
            if result.is_ok() {
                break;
            }
        }
    }

    #[test]
    fn quarantine_without_a_log_and_a_state_is_not_kept() {
        let (directory, _parent) = create_directory();
        fs::create_dir(directory.path.join(QUARANTINE)).unwrap();
        assert!(directory.list_kept_quarantines().unwrap().is_empty());
    }

    #[tokio::test]
    async fn unapplied_entry_is_content_only_if_it_changes_content() {
        let (parent, options) = (TempDir::new().unwrap(), Default::default());
        let directory = DataDirectory::open(parent.path(), create_keys()).unwrap();
        let storage = Storage::open(directory.into(), &options, Default::default()).await;
        let mut storage = storage.unwrap();
        let save = Operation::Save(create_report("case-1", &[1]));
        let steps = [(Operation::DiscardShards, false), (save, true)];
        for (log_index, (operation, expected)) in (0..).zip(steps) {
            let entry = create_entry(log_index, None, vec![operation]);
            storage.log.append_and_sync(entry).await.unwrap();
            assert_eq!(storage.has_content().await.unwrap(), expected);
        }
    }

    #[test]
    fn state_that_was_behind_makes_no_quarantine_redundant() {
        let (directory, _parent) = create_directory();
        directory.quarantine().unwrap();
        add_store(&directory);
        let identity = HistoryIdentity {
            founder: 7,
            number: 0,
            generation_founder: 8,
        };
        (directory.record_divergence(Divergence::Behind(identity))).unwrap();
        directory.quarantine().unwrap();
        for (number, expected_count) in [(1, 2), (0, 0)] {
            directory.record_history(7, number).unwrap();
            let kept = directory.list_kept_quarantines().unwrap();
            assert_eq!(kept.len(), expected_count);
        }
    }
}
