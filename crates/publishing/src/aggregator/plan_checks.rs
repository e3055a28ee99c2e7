//! Tells a starting member node when the cover plan includes it.

use nilhaven_manifest::MemberId;

use super::StandbyAggregator;
use crate::inventory::VersionList;
use crate::message::{MemberNodeId, RelayMessage};
use crate::payload::PayloadId;
use crate::timing::Micros;

impl StandbyAggregator {
    pub(super) fn check_plan(&mut self, node: MemberNodeId, now: Micros) {
        let Some(mut inventory) = self.inventories.get_inventory(node).cloned() else {
            return;
        };
        inventory.retain(|&owner, _| self.topology.get_kind(owner, node.member).is_some());
        let mut is_planned = true;
        for (owner, list) in inventory {
            // The node need not wait for the periodic choice.
            if let Some(choice) = self.choose_owner_version(owner, now)
                && (self.choices.get(&owner))
                    .is_none_or(|previous| previous.cover.holder_nodes != choice.cover.holder_nodes)
            {
                self.choices.insert(owner, choice);
                self.has_new_choices = true;
            }
            is_planned &=
                !self.is_version_missing(owner, &list, now) && !self.is_holder_omitted(owner, now);
        }
        (self.outbox).push_message(node, &RelayMessage::Planned(is_planned));
    }

    /// Returns whether the choice omits a node that lists an allowed version of `owner`. A version that the
    /// starting node has can win against one that it lacks, before another holder's inventory lists it.
    fn is_holder_omitted(&self, owner: MemberId, now: Micros) -> bool {
        let Some(choice) = self.choices.get(&owner) else {
            return false;
        };
        let is_allowed = |stamp| self.reads.get_lease_end(owner, stamp) > Some(now);
        let nodes = self.inventories.list_holder_nodes(owner, &self.topology);
        nodes.iter().any(|node| {
            node.versions.iter().any(|&(stamp, _)| is_allowed(stamp))
                && !node.has_version(PayloadId(choice.cover.version_id.0))
        })
    }

    /// Returns whether `list` lacks an obtainable version that this or one of the next choices can use.
    fn is_version_missing(&self, owner: MemberId, list: &VersionList, now: Micros) -> bool {
        let Some(choice) = self.choices.get(&owner) else {
            return false;
        };
        let mut versions = list.versions.iter();
        let Some(&(chosen, _)) = versions.find(|(_, id)| id.0 == choice.cover.version_id.0) else {
            return choice.holder_counts.get_count(list.kind) > 0 || self.is_publishing(owner, now);
        };
        // The versions up to the minimum may have been sent before the node connected.
        let minimum = self
            .minimums
            .get_minimum(owner)
            .map(|signed| signed.minimum);
        let last_sequence = minimum
            .filter(|minimum| minimum.stamp.session == chosen.session)
            .and_then(|minimum| minimum.version_sequence);
        let has_sequence = |sequence| {
            (list.versions.iter())
                .any(|(stamp, _)| (stamp.session, stamp.sequence) == (chosen.session, sequence))
        };
        !(chosen.sequence..=last_sequence.unwrap_or(0)).all(has_sequence)
    }
}
