//! The manifests that a member's operator has approved on one node.

use std::collections::BTreeSet;
use std::path::Path;

use nilhaven_manifest::{MemberId, SignedManifest, Weakening, list_unapproved_versions};
use serde::{Deserialize, Serialize};

use crate::ConfigError;
use crate::files::{Access, Document, replace_file};

const FILE_NAME: &str = "approvals.json";
/// Further approvals, from a node directory that is generated elsewhere and copied in. Never written.
const PROVISIONED_FILE_NAME: &str = "approvals.provisioned.json";
/// An empty file that says that [`Approvals::migrate`] has run.
const MARKER_NAME: &str = "approvals-2";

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
        let mut approvals = Self::default();
        for path in [FILE_NAME, PROVISIONED_FILE_NAME].map(|name| manifest_directory.join(name)) {
            if path.exists() {
                approvals.0.extend(Self::read_from(&path)?.0);
            }
        }
        Ok(approvals)
    }

    /// Once for each directory, stores what release 0.4.0 or an earlier one took as approved: without
    /// a file the newest version, and otherwise the changes of holders that it did not ask about.
    pub fn migrate(
        manifest_directory: &Path,
        chain: &[SignedManifest],
        member: MemberId,
    ) -> Result<(), ConfigError> {
        let marker_path = manifest_directory.join(MARKER_NAME);
        if marker_path.exists() {
            return Ok(());
        }
        let mut approvals = Self::load(manifest_directory)?;
        if !manifest_directory.join(FILE_NAME).exists() {
            approvals
                .0
                .extend(chain.last().map(|newest| hex::encode(newest.hash())));
        }
        while let Some(hash) = approvals.find_unasked_version(chain, member) {
            approvals.insert_hash(hash);
        }
        approvals.save(manifest_directory)?;
        replace_file(&marker_path, b"", Access::Public)
    }

    /// Returns the hash of the first unapproved version that release 0.4.0 took as approved.
    fn find_unasked_version(&self, chain: &[SignedManifest], member: MemberId) -> Option<[u8; 32]> {
        let unapproved = self.list_unapproved(chain, member);
        let mut approved = chain.first()?.manifest();
        for signed in chain {
            let manifest = signed.manifest();
            let Some((_, weakenings)) = unapproved.iter().find(|entry| entry.0 == manifest.version)
            else {
                approved = manifest;
                continue;
            };
            if (weakenings.iter())
                .all(|weakening| matches!(weakening, Weakening::NewNamedHolder(_)))
                && !manifest.has_new_holder_in_release_0_4(approved, member)
            {
                return Some(signed.hash());
            }
        }
        None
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
