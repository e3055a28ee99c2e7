//! The choice of one owner's version.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;
use nilhaven_standby::{HolderKind, OwnerCover, VersionId};

use super::inventories::{HolderNode, count_holders, group_by_member};
use super::reads::Reads;
use crate::coverage::HolderCounts;
use crate::minimum::Minimum;
use crate::timing::{MINIMUM_LEASE, Micros};

/// A version with less of its lease left is chosen only if there is no other. This leaves time for
/// the inventories to list a newer one, and for the next choice to be late.
const MIN_REMAINING_LEASE: Micros = MINIMUM_LEASE / 2;

pub(super) struct Choice {
    pub cover: OwnerCover,
    /// If one kind is missing, the version is of use only to holders that are catching up.
    pub holder_counts: HolderCounts,
}

/// Chooses, among the allowed versions, the one that most holders have, and then the newest.
pub(super) fn choose_version(
    owner: MemberId,
    minimum: Option<&Minimum>,
    nodes: &[HolderNode],
    reads: &Reads,
    now: Micros,
) -> Option<Choice> {
    let mut nodes_by_version = BTreeMap::<_, Vec<HolderNode>>::new();
    for node in nodes {
        for version in node.versions {
            nodes_by_version.entry(version).or_default().push(*node);
        }
    }
    let candidates = nodes_by_version.iter().filter_map(|(version, nodes)| {
        let lease_end = reads.get_lease_end(owner, version.0)?;
        (now < lease_end).then(|| (version.1, nodes, count_holders(nodes), lease_end))
    });
    // Of equal candidates, `max_by_key` returns the last, which is the newest.
    let (id, nodes, holder_counts, valid_until) =
        candidates.max_by_key(|&(_, nodes, counts, lease_end)| {
            (
                counts.has_both_kinds(),
                lease_end.min(now + MIN_REMAINING_LEASE),
                counts.get_redundancy(),
                nodes.len(),
            )
        })?;
    let create_bitmap = |group: &[HolderNode]| {
        let bits = group.iter().map(|node| 1 << node.id.node);
        (group[0].id.member, bits.fold(0, |bitmap, bit| bitmap | bit))
    };
    Some(Choice {
        cover: OwnerCover {
            version_id: VersionId(id.0),
            holder_nodes: group_by_member(nodes).map(create_bitmap).collect(),
            key_holders: group_by_member(nodes)
                .filter(|group| group[0].kind == HolderKind::Key)
                .map(|group| group[0].id.member)
                .collect(),
            valid_until,
            min_responders: minimum.map_or(0, |minimum| minimum.min_responders),
            cohort_size: minimum.map_or(0, |minimum| minimum.cohort_size),
        },
        holder_counts,
    })
}
