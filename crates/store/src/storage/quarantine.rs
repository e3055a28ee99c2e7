//! Sets aside a log and a state that the node cannot use, and decides when they may be deleted.
//!
//! The file `HISTORY` names the history that the directory was last verified to hold, and moves with
//! its log and state. A quarantine is redundant once the directory holds that history again. Any
//! other may have the only copy of a report, and only an operator deletes it.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use super::directory::{DataDirectory, STATE_PREFIX, sync_path};

const QUARANTINE: &str = "quarantine";
const DAMAGED_FILE: &str = "DAMAGED";
const HISTORY_FILE: &str = "HISTORY";
/// The history of a store without any report or retraction.
const EMPTY_HISTORY: &str = "nilhaven-history 1 empty\n";

fn read_history(directory: &Path) -> Option<String> {
    fs::read_to_string(directory.join(HISTORY_FILE)).ok()
}

/// Why a node's state is not part of its group's history.
pub(crate) enum Divergence {
    /// The state has no report or retraction.
    Empty,
    /// The state was behind, so it is an old copy if the group continues its history.
    Behind,
    /// The state may have writes that the group lacks.
    Unknown,
}

impl DataDirectory {
    /// Records that the directory holds history `number` of the log that the Raft ID `founder` began.
    pub(crate) fn record_history(&self, founder: u64, number: u64) -> io::Result<()> {
        let history = format!("nilhaven-history 1 {founder:016x} {number}\n");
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
            Divergence::Behind => Ok(()),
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
        }
        fs::create_dir_all(&quarantine)?;
        self.write_file(DAMAGED_FILE, "")?;
        if was_damaged {
            self.remove_file(HISTORY_FILE)?;
        }
        for prefix in ["log", STATE_PREFIX, HISTORY_FILE] {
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
            read_history(path)
                .is_some_and(|history| history == EMPTY_HISTORY || Some(history) == current)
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
