//! The files of a data directory that are valid only until an earlier release has opened it.

use std::io;

use super::directory::{DataDirectory, create_private_directory, sync_path};

/// Earlier releases take it for a staging directory, and so delete it when they start.
pub(super) const RELEASE_DIRECTORY: &str = "incoming-release-1";
const EQUIVALENTS_MARKER: &str = "incoming-release-1/equivalents";

impl DataDirectory {
    pub(crate) fn has_equivalents_marker(&self) -> bool {
        self.path.join(EQUIVALENTS_MARKER).exists()
    }

    pub(crate) fn set_equivalents_marker(&self, is_present: bool) -> io::Result<()> {
        self.replace_release_file(EQUIVALENTS_MARKER, is_present.then_some(""))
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
    use std::fs;

    use super::*;

    #[test]
    fn release_files_of_version_1_survive_a_restart() {
        let root = tempfile::tempdir().unwrap();
        let parent = root.path().join("incoming-release-1");
        fs::create_dir(&parent).unwrap();
        fs::write(parent.join("equivalents"), "").unwrap();
        let directory = DataDirectory::open(root.path()).unwrap();
        assert!(directory.has_equivalents_marker());
    }
}
