//! The manifests that a member's operator has approved on one node.

use std::collections::BTreeSet;
use std::path::Path;

use nilhaven_manifest::{MemberId, SignedManifest, Weakening, list_unapproved_versions};
use serde::{Deserialize, Serialize};

use crate::ConfigError;
use crate::files::{Access, Document};

const FILE_NAME: &str = "approvals.json";

/// The hashes of the approved manifests, in hexadecimal. They need not be installed yet.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Approvals(BTreeSet<String>);

impl Document for Approvals {
    const KIND: &'static str = "manifest_approvals";
    const ACCESS: Access = Access::Public;
}

impl Approvals {
    /// Approves the manifest with `hash`.
    pub fn insert_hash(&mut self, hash: [u8; 32]) {
        self.0.insert(hex::encode(hash));
    }

    /// Reads the approvals in a node's manifest directory. Without a file, nothing is approved.
    pub fn load(manifest_directory: &Path) -> Result<Self, ConfigError> {
        let path = manifest_directory.join(FILE_NAME);
        match path.exists() {
            true => Self::read_from(&path),
            false => Ok(Self::default()),
        }
    }

    /// Stores the approvals durably in a node's manifest directory.
    pub fn save(&self, manifest_directory: &Path) -> Result<(), ConfigError> {
        self.write_to(&manifest_directory.join(FILE_NAME))
    }

    /// Lists the versions of `chain` that `member` must still approve, with their weakenings.
    pub fn list_unapproved(
        &self,
        chain: &[SignedManifest],
        member: MemberId,
    ) -> Vec<(u32, Vec<Weakening>)> {
        let manifests: Vec<_> = chain.iter().map(SignedManifest::manifest).collect();
        let is_approved = |index: usize| self.0.contains(&hex::encode(chain[index].hash()));
        list_unapproved_versions(&manifests, member, is_approved)
    }
}
