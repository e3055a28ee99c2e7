//! Tells each holder node which of its versions no coordinator may ask for.
//!
//! The versions of an owner that publishes displace each other within seconds, so only those of an absent or
//! withdrawn owner are listed.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;

use super::StandbyAggregator;
use crate::message::{MemberNodeId, RelayMessage, VersionSet};
use crate::minimum::Stamp;
use crate::timing::{Micros, STATUS_INTERVAL};

/// The last list that each node was sent, unless it was empty, with the time.
pub(super) type SentLists = BTreeMap<MemberNodeId, (VersionSet, Micros)>;

impl StandbyAggregator {
    fn is_outdated(&self, owner: MemberId, version: Stamp, now: Micros) -> bool {
        (self.minimums.is_withdrawn(owner) || !self.is_publishing(owner, now))
            && self
                .minimums
                .get_minimum(owner)
                .is_some_and(|signed| !signed.minimum.allows_version(version))
            && self
                .reads
                .get_lease_end(owner, version)
                .is_none_or(|lease_end| now >= lease_end)
    }

    /// Sends each of `nodes` its list, if that has changed or would soon expire there.
    pub(super) fn send_outdated_versions(&mut self, nodes: Vec<MemberNodeId>, now: Micros) {
        if !self.is_relay() {
            return;
        }
        for node in nodes {
            let versions: VersionSet = (self.inventories.list_versions(node))
                .filter(|&(owner, stamp, _)| self.is_outdated(owner, stamp, now))
                .map(|(owner, _, id)| (owner, id))
                .collect();
            let is_known = match self.outdated_lists.get(&node) {
                Some((sent, sent_at)) => *sent == versions && now < sent_at + STATUS_INTERVAL,
                None => versions.is_empty(),
            };
            if is_known {
                continue;
            }
            if versions.is_empty() {
                self.outdated_lists.remove(&node);
            } else {
                self.outdated_lists.insert(node, (versions.clone(), now));
            }
            self.outbox
                .push_message(node, &RelayMessage::OutdatedVersions(versions));
        }
    }

    /// Updates the lists that name `owner`, before any coordinator can have read its new minimum here.
    pub(super) fn release_allowed_versions(&mut self, owner: MemberId, now: Micros) {
        let nodes = (self.outdated_lists.iter())
            .filter(|(_, (versions, _))| versions.iter().any(|version| version.0 == owner))
            .map(|(&node, _)| node);
        self.send_outdated_versions(nodes.collect(), now);
    }
}
