//! The files of a data directory that are valid only until an earlier release has opened it.

use std::{fs, io};

use super::directory::{DataDirectory, create_private_directory, sync_path};
use crate::sibling_releases::SavedUpgradeStates;

/// Earlier releases take it for a staging directory, and so delete it when they start.
pub(super) const RELEASE_DIRECTORY: &str = "incoming-release-1";
const EQUIVALENTS_MARKER: &str = "incoming-release-1/equivalents";
/// Each line has a node number and `true`, `false` or `unknown`.
const UPGRADE_STATES_FILE: &str = "incoming-release-1/siblings";

impl DataDirectory {
    pub(crate) fn has_equivalents_marker(&self) -> bool {
        self.path.join(EQUIVALENTS_MARKER).exists()
    }

    pub(crate) fn set_equivalents_marker(&self, is_present: bool) -> io::Result<()> {
        self.replace_release_file(EQUIVALENTS_MARKER, is_present.then_some(""))
    }

    /// Omits the nodes without a line. An unreadable state is unknown.
    pub(crate) fn read_upgrade_states(&self) -> SavedUpgradeStates {
        let text = fs::read_to_string(self.path.join(UPGRADE_STATES_FILE)).unwrap_or_default();
        let parse_line = |line: &str| {
            let (node, is_upgraded) = line.split_once(' ')?;
            Some((node.parse().ok()?, is_upgraded.parse().ok()))
        };
        text.lines().filter_map(parse_line).collect()
    }

    pub(crate) fn write_upgrade_states(&self, states: &SavedUpgradeStates) -> io::Result<()> {
        if self.read_upgrade_states() == *states {
            return Ok(());
        }
        let lines = (states.iter()).map(|(node, state)| match state {
            Some(is_upgraded) => format!("{node} {is_upgraded}\n"),
            None => format!("{node} unknown\n"),
        });
        self.replace_release_file(UPGRADE_STATES_FILE, Some(&String::from_iter(lines)))
    }

    fn replace_release_file(&self, name: &str, contents: Option<&str>) -> io::Result<()> {
        let parent = self.path.join(RELEASE_DIRECTORY);
        create_private_directory(&parent)?;
        match contents {
            Some(contents) => self.write_file(name, contents)?,
            None => self.remove_file(name)?,
        }
        sync_path(&parent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn release_files_of_version_1_survive_a_restart() {
        let root = tempfile::tempdir().unwrap();
        let parent = root.path().join("incoming-release-1");
        fs::create_dir(&parent).unwrap();
        fs::write(parent.join("equivalents"), "").unwrap();
        fs::write(parent.join("siblings"), "0 true\n1 unknown\n2 false\n3 tr").unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        assert!(directory.has_equivalents_marker());
        let expected =
            SavedUpgradeStates::from([(0, Some(true)), (1, None), (2, Some(false)), (3, None)]);
        assert_eq!(directory.read_upgrade_states(), expected);
    }
}
