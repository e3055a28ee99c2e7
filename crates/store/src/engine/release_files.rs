//! The marker by which release 0.5.0 recorded that every report has all forms of its devices.

use super::directory::DataDirectory;

/// Despite its prefix, it is not a staging directory.
pub(crate) const RELEASE_DIRECTORY: &str = "incoming-release-1";
const EQUIVALENTS_MARKER: &str = "incoming-release-1/equivalents";

impl DataDirectory {
    pub(crate) fn has_equivalents_marker(&self) -> bool {
        self.path.join(EQUIVALENTS_MARKER).exists()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::test_data::create_keys;

    #[test]
    fn release_files_of_version_1_survive_a_restart() {
        let root = tempfile::tempdir().unwrap();
        let parent = root.path().join("incoming-release-1");
        fs::create_dir(&parent).unwrap();
        fs::write(parent.join("equivalents"), "").unwrap();
        let directory = DataDirectory::open(root.path(), create_keys()).unwrap();
        assert!(directory.has_equivalents_marker());
    }
}
