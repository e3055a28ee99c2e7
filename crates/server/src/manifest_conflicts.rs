//! Finds the peers that hold another manifest under the number of a local one.
//!
//! Messages name a manifest by its number alone. Each node therefore sends its newest version's hash on a
//! new connection, and before it uses a new version. The node with the longer chain can compare.

use std::collections::BTreeMap;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::consortium::Versions;
use nilhaven_protocol::message::ManifestHash;

/// What a node knows of its own chain and of its connected peers' chains.
#[derive(Default)]
pub(crate) struct ManifestConflicts {
    local_hashes: BTreeMap<u32, [u8; 32]>,
    /// The last hash of each connected peer, if it has sent one.
    peer_hashes: BTreeMap<NodeId, Option<ManifestHash>>,
    /// The local hash of the version in which a peer differs. A running node's chain only grows, so this
    /// lasts as long as the connection.
    conflicts: BTreeMap<NodeId, ManifestHash>,
}

impl ManifestConflicts {
    /// Takes the local `versions`. Returns the peers that must be sent [`Self::get_newest_hash`].
    pub fn set_versions<S>(&mut self, versions: &Versions<S>) -> Vec<NodeId> {
        let numbers = 1..=versions.get_newest().manifest.version;
        let hashes =
            numbers.filter_map(|number| Some((number, versions.get(number)?.consortium.hash)));
        self.set_local_hashes(hashes.collect())
    }

    fn set_local_hashes(&mut self, hashes: BTreeMap<u32, [u8; 32]>) -> Vec<NodeId> {
        self.local_hashes = hashes;
        let peers = Vec::from_iter(self.peer_hashes.keys().copied());
        peers.iter().for_each(|&peer| self.compare_hashes(peer));
        peers
    }

    pub fn get_newest_hash(&self) -> Option<ManifestHash> {
        let (&version, &hash) = self.local_hashes.last_key_value()?;
        Some(ManifestHash { version, hash })
    }

    /// Takes a new connection to `peer`, or a `hash` from it.
    pub fn observe_peer(&mut self, peer: NodeId, hash: Option<ManifestHash>) {
        self.peer_hashes.insert(peer, hash);
        self.compare_hashes(peer);
    }

    pub fn remove_peer(&mut self, peer: NodeId) {
        self.peer_hashes.remove(&peer);
        self.conflicts.remove(&peer);
    }

    fn compare_hashes(&mut self, peer: NodeId) {
        if let Some(ManifestHash {
            version,
            hash: peer_hash,
        }) = self.peer_hashes[&peer]
            && let Some(&hash) = self.local_hashes.get(&version)
            && hash != peer_hash
            && !self.conflicts.contains_key(&peer)
        {
            tracing::error!(
                %peer,
                version,
                local_hash = hex::encode(hash),
                peer_hash = hex::encode(peer_hash),
                "ignoring a peer that holds another manifest of the same version"
            );
            self.conflicts.insert(peer, ManifestHash { version, hash });
        }
    }

    /// Returns the local hash of the version in which `peer` differs, if it does.
    pub fn get_conflict(&self, peer: NodeId) -> Option<ManifestHash> {
        self.conflicts.get(&peer).copied()
    }

    /// Describes the conflicts, if there are any.
    pub fn describe_conflicts(&self) -> Option<String> {
        let ManifestHash { version, hash } = self.conflicts.values().next()?;
        let peers = Vec::from_iter(self.conflicts.keys().map(NodeId::to_string));
        Some(format!(
            "manifest version {version} has the hash {} here, and these nodes hold another manifest: {}; \
             if this node's was withdrawn, delete it from manifest_dir and restart the node",
            hex::encode(hash),
            peers.join(", ")
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId::Aggregator {
        aggregator: 1,
        committee: 0,
    };

    fn create_hash(version: u32, byte: u8) -> Option<ManifestHash> {
        let hash = [byte; 32];
        Some(ManifestHash { version, hash })
    }

    #[test]
    fn conflict_in_an_earlier_version_lasts_until_the_peer_disconnects() {
        let mut conflicts = ManifestConflicts::default();
        conflicts.set_local_hashes([(1, [1; 32]), (2, [2; 32])].into());
        conflicts.observe_peer(PEER, create_hash(1, 1));
        assert_eq!(conflicts.get_conflict(PEER), None);
        conflicts.observe_peer(PEER, create_hash(1, 9));
        conflicts.observe_peer(PEER, create_hash(3, 9));
        assert_eq!(conflicts.get_conflict(PEER), create_hash(1, 1));
        conflicts.remove_peer(PEER);
        assert_eq!(conflicts.describe_conflicts(), None);
    }

    #[test]
    fn hash_of_a_newer_version_is_compared_when_that_number_is_installed() {
        let mut conflicts = ManifestConflicts::default();
        conflicts.set_local_hashes([(1, [1; 32])].into());
        conflicts.observe_peer(PEER, create_hash(2, 9));
        assert_eq!(conflicts.get_conflict(PEER), None);
        let peers = conflicts.set_local_hashes([(1, [1; 32]), (2, [2; 32])].into());
        assert_eq!(peers, [PEER]);
        assert_eq!(conflicts.get_conflict(PEER), create_hash(2, 2));
    }
}
