//! Stores manifest versions, and keeps those that the disk has refused until it takes them.

use std::collections::VecDeque;

use nilhaven_config::{ConfigError, ManifestDirectory};
use nilhaven_manifest::SignedManifest;

/// A manifest directory, followed by verified versions that are only in memory.
pub(crate) struct ManifestWriter {
    directory: ManifestDirectory,
    /// Oldest first.
    unsaved: VecDeque<SignedManifest>,
}

impl ManifestWriter {
    pub fn new(directory: ManifestDirectory) -> Self {
        Self {
            directory,
            unsaved: VecDeque::new(),
        }
    }

    /// Returns `true` if `signed` extends the chain, and `false` if it is already in it.
    pub fn verify_candidate(&self, signed: &SignedManifest) -> Result<bool, ConfigError> {
        let version = signed.manifest().version;
        let same_version = (self.unsaved.iter()).find(|other| other.manifest().version == version);
        match (same_version, self.unsaved.back()) {
            (Some(other), _) if other.hash() == signed.hash() => Ok(false),
            (Some(_), _) => Err(ConfigError::ConflictingManifest(version)),
            (None, Some(latest)) if version > latest.manifest().version => {
                (self.directory.verify_next(signed, Some(latest))).map(|()| true)
            }
            (None, _) => self.directory.verify_candidate(signed),
        }
    }

    /// Stores `signed`, for which [`Self::verify_candidate`] has returned `true`. If `may_defer`, a
    /// failed write leaves it to [`Self::save_versions`].
    pub fn add_version(
        &mut self,
        signed: &SignedManifest,
        may_defer: bool,
    ) -> Result<(), ConfigError> {
        self.unsaved.push_back(signed.clone());
        match self.save_versions() {
            Err(ConfigError::Io { .. }) if may_defer => Ok(()),
            Ok(()) => Ok(()),
            Err(error) => {
                self.unsaved.pop_back();
                Err(error)
            }
        }
    }

    /// Stores the deferred versions, in their order.
    pub fn save_versions(&mut self) -> Result<(), ConfigError> {
        while let Some(signed) = self.unsaved.front() {
            // A failed attempt may have left the file.
            self.directory.install(signed)?;
            self.unsaved.pop_front();
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;

    use super::*;

    #[test]
    fn chain_grows_in_memory_until_the_directory_is_writable() {
        let parent = tempfile::tempdir().unwrap();
        let [path, moved_path] = ["manifests", "moved"].map(|name| parent.path().join(name));
        let consortium = generate_consortium(4, 3, 2, 2, &mut rand::rng());
        let drafts = std::iter::successors(Some(consortium.manifest.clone()), |previous| {
            Some(previous.draft_successor())
        });
        let chain = Vec::from_iter(drafts.take(3).map(|draft| consortium.sign_manifest(draft)));
        let directory = ManifestDirectory::open(&path).unwrap();
        directory.install(&chain[0]).unwrap();
        let mut writer = ManifestWriter::new(directory.clone());
        assert!(writer.verify_candidate(&chain[1]).unwrap());

        std::fs::rename(&path, &moved_path).unwrap();
        assert!(writer.add_version(&chain[1], false).is_err());
        writer.add_version(&chain[1], true).unwrap();
        assert!(!writer.verify_candidate(&chain[1]).unwrap());
        let unsigned = SignedManifest::new(chain[2].manifest().clone());
        assert!(writer.verify_candidate(&unsigned).is_err());
        assert!(writer.verify_candidate(&chain[2]).unwrap());
        writer.add_version(&chain[2], true).unwrap();
        assert!(writer.save_versions().is_err());

        std::fs::rename(&moved_path, &path).unwrap();
        writer.save_versions().unwrap();
        assert_eq!(directory.load_latest().unwrap().hash(), chain[2].hash());
    }
}
