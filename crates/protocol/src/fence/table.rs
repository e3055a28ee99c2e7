//! An acceptor's copy of every member's fence.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nilhaven_manifest::{MAX_MEMBERS, Manifest, MemberId};
use serde::{Deserialize, Serialize};

use super::{FenceTag, MAX_FENCE_TAGS, compute_digest};

/// Once the table has this many tags, a fence grows only to [`RESERVED_TAGS`].
const SHARED_TAGS: usize = 1 << 20;
const RESERVED_TAGS: usize = 512;
// A recovery sends the table in one frame of at most 16 MiB.
const _: () =
    assert!((SHARED_TAGS + MAX_MEMBERS * RESERVED_TAGS) * size_of::<FenceTag>() <= 12 << 20);

/// The tags of each member that has any. A clone shares them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FenceTable(Arc<BTreeMap<MemberId, BTreeSet<FenceTag>>>);

impl FenceTable {
    /// Adds `tags` to the fence of `member`, until that is full.
    pub fn insert_tags<'a>(
        &mut self,
        member: MemberId,
        tags: impl IntoIterator<Item = &'a FenceTag>,
    ) {
        let max_count = std::cell::OnceCell::new();
        for tag in tags {
            let max_count = *max_count.get_or_init(|| {
                match self.0.values().map(BTreeSet::len).sum::<usize>() < SHARED_TAGS {
                    true => MAX_FENCE_TAGS,
                    false => RESERVED_TAGS,
                }
            });
            let fence = self.0.get(&member);
            if fence.is_none_or(|fence| fence.len() < max_count && !fence.contains(tag)) {
                let fences = Arc::make_mut(&mut self.0);
                fences.entry(member).or_default().insert(*tag);
            }
        }
    }

    /// Adds the tags that `source` has for the members of `manifest`.
    pub fn merge(&mut self, source: &Self, manifest: &Manifest) {
        for member in &manifest.members {
            self.insert_tags(member.id, source.list_tags(member.id));
        }
    }

    fn list_tags(&self, member: MemberId) -> impl Iterator<Item = &FenceTag> {
        self.0.get(&member).into_iter().flatten()
    }

    /// Returns the digest of the fence of `member`, and its tags unless that is `known_digest`.
    pub(crate) fn read_fence(
        &self,
        member: MemberId,
        known_digest: Option<u64>,
    ) -> (u64, Option<Vec<FenceTag>>) {
        let digest = compute_digest(self.list_tags(member));
        let tags =
            (known_digest != Some(digest)).then(|| self.list_tags(member).copied().collect());
        (digest, tags)
    }
}
