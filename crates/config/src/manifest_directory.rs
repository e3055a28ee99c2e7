//! The durable manifest chain of a node or an organization.

use std::{
    fs,
    path::{Path, PathBuf},
};

use nilhaven_manifest::{MAX_MANIFEST_BYTES, ManifestError, SignedManifest};

use crate::{
    ConfigError,
    files::{Access, create_file, create_private_directory, read_file},
};

/// Parses a manifest or draft file without verifying it.
pub fn read_manifest(path: &Path) -> Result<SignedManifest, ConfigError> {
    SignedManifest::from_bytes(&read_file(path)?).map_err(|cause| ConfigError::Manifest {
        path: path.to_owned(),
        cause,
    })
}

/// A directory with one immutable file per manifest version, starting at `000001.json`.
///
/// The first file is the root of trust: every later one is verified against its predecessor.
#[derive(Clone, Debug)]
pub struct ManifestDirectory {
    path: PathBuf,
}

impl ManifestDirectory {
    /// Opens `path`, creating it if it is missing.
    pub fn open(path: &Path) -> Result<Self, ConfigError> {
        create_private_directory(path)?;
        Ok(Self {
            path: path.to_owned(),
        })
    }

    /// Returns the path of the file of `version`.
    pub fn get_file_path(&self, version: u32) -> PathBuf {
        self.path.join(format!("{version:06}.json"))
    }

    /// Returns the highest installed version, or 0 if there is none.
    pub fn find_latest_version(&self) -> Result<u32, ConfigError> {
        let mut latest_version = 0;
        for entry in fs::read_dir(&self.path).map_err(ConfigError::wrap_io("list", &self.path))? {
            let name = entry
                .map_err(ConfigError::wrap_io("list", &self.path))?
                .file_name();
            let stem = name.to_str().and_then(|name| name.strip_suffix(".json"));
            latest_version =
                latest_version.max(stem.and_then(|stem| stem.parse().ok()).unwrap_or(0));
        }
        Ok(latest_version)
    }

    /// Reads and verifies every version, oldest first. The result is never empty.
    pub fn load_chain(&self) -> Result<Vec<SignedManifest>, ConfigError> {
        let mut chain: Vec<SignedManifest> = Vec::new();
        for version in 1..=self.find_latest_version()? {
            let manifest = read_manifest(&self.get_file_path(version))?;
            self.verify_link(&manifest, chain.last())?;
            chain.push(manifest);
        }
        if chain.is_empty() {
            return Err(ConfigError::NoManifest(self.path.clone()));
        }
        Ok(chain)
    }

    /// Verifies the whole chain, and returns its highest version.
    pub fn load_latest(&self) -> Result<SignedManifest, ConfigError> {
        Ok(self.load_chain()?.pop().expect("a chain is never empty"))
    }

    /// Reads the highest version, which [`Self::install`] verified, without verifying it again.
    pub fn read_latest(&self) -> Result<Option<SignedManifest>, ConfigError> {
        match self.find_latest_version()? {
            0 => Ok(None),
            version => read_manifest(&self.get_file_path(version)).map(Some),
        }
    }

    /// Verifies that `manifest` extends the chain, and stores it durably before returning `true`.
    /// Returns `false` if it was installed before. An empty directory accepts any valid genesis.
    pub fn install(&self, manifest: &SignedManifest) -> Result<bool, ConfigError> {
        if !self.verify_candidate(manifest)? {
            return Ok(false);
        }
        self.store_verified(manifest).map(|()| true)
    }

    /// Durably stores `manifest`, for which [`Self::verify_candidate`] must have returned `true`.
    fn store_verified(&self, manifest: &SignedManifest) -> Result<(), ConfigError> {
        let path = self.get_file_path(manifest.manifest().version);
        create_file(&path, &manifest.to_bytes(), Access::Public)
    }

    /// Returns `true` if `manifest` extends the chain, and `false` if it is already in it.
    pub fn verify_candidate(&self, manifest: &SignedManifest) -> Result<bool, ConfigError> {
        let version = manifest.manifest().version;
        let path = self.get_file_path(version);
        if path.exists() {
            if read_manifest(&path)?.hash() != manifest.hash() {
                return Err(ConfigError::ConflictingManifest(version));
            }
            return Ok(false);
        }
        self.verify_next(manifest, self.read_latest()?.as_ref())?;
        Ok(true)
    }

    /// Verifies that `manifest` can be stored after `previous`, or as a genesis.
    pub fn verify_next(
        &self,
        manifest: &SignedManifest,
        previous: Option<&SignedManifest>,
    ) -> Result<(), ConfigError> {
        self.verify_link(manifest, previous)?;
        // The stored form is indented, so it can exceed a limit that the received form met.
        match manifest.to_bytes().len() {
            length if length > MAX_MANIFEST_BYTES => Err(ConfigError::Manifest {
                path: self.get_file_path(manifest.manifest().version),
                cause: ManifestError::TooLarge(length),
            }),
            _ => Ok(()),
        }
    }

    fn verify_link(
        &self,
        manifest: &SignedManifest,
        previous: Option<&SignedManifest>,
    ) -> Result<(), ConfigError> {
        let result = match previous {
            Some(previous) => manifest.verify_successor(previous),
            None => manifest.verify_genesis(),
        };
        result.map_err(|cause| ConfigError::Manifest {
            path: self.get_file_path(manifest.manifest().version),
            cause,
        })
    }
}
