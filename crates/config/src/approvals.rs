//! The manifests that a member's operator has approved on one node.

use std::collections::BTreeSet;

use nilhaven_manifest::{MemberId, SignedManifest, Weakening};
use serde::{Deserialize, Serialize};

use crate::files::{Access, Document};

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

    /// Lists each version of `chain` that is not approved, and is weaker for `member` than the last
    /// version that is not listed. A version that reverts the change thus needs no approval.
    pub fn list_unapproved(
        &self,
        chain: &[SignedManifest],
        member: MemberId,
    ) -> Vec<(u32, Vec<Weakening>)> {
        let mut versions = chain
            .iter()
            .filter(|signed| signed.manifest().get_member(member).is_some());
        let mut unapproved = Vec::new();
        let Some(mut approved) = versions.next() else {
            return unapproved;
        };
        for signed in versions {
            let weakenings = signed
                .manifest()
                .list_weakenings(approved.manifest(), member);
            if weakenings.is_empty() || self.0.contains(&hex::encode(signed.hash())) {
                approved = signed;
            } else {
                unapproved.push((signed.manifest().version, weakenings));
            }
        }
        unapproved
    }
}
