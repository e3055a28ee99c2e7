//! Tracks which siblings run release 0.5.0 or later, including those that are down.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;

use crate::network::messages::{PROTOCOL_4, Request};
use crate::node::Node;
use crate::storage::directory::DataDirectory;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// For each node number, whether its last known connection had [`PROTOCOL_4`].
pub(crate) type UpgradeStates = BTreeMap<u8, bool>;

/// Like [`UpgradeStates`], with `None` for each configured node whose release is unknown.
pub(crate) type SavedUpgradeStates = BTreeMap<u8, Option<bool>>;

pub(crate) struct SiblingReleases(Mutex<UpgradeStates>);

impl SiblingReleases {
    /// A node that was added to a fully upgraded `group` counts as upgraded until it connects.
    pub(crate) fn load(directory: &DataDirectory, group: impl Iterator<Item = u8>) -> Self {
        let mut states = directory.read_upgrade_states();
        if !states.is_empty() && states.values().all(|&state| state == Some(true)) {
            states.extend(group.map(|peer| (peer, Some(true))));
        }
        let known_states = (states.into_iter()).filter_map(|(peer, state)| Some((peer, state?)));
        Self(Mutex::new(known_states.collect()))
    }
}

/// Records the protocol of each current connection, and returns all known states.
pub(crate) fn refresh_upgrade_states(node: &Node) -> UpgradeStates {
    let mut states = node.sibling_releases.0.lock();
    states.insert(node.number, true);
    for &peer in &node.group {
        if let Some(protocol) = node.links.get_peer_protocol(peer) {
            states.insert(peer, protocol == PROTOCOL_4);
        }
    }
    states.clone()
}

/// A sibling whose release is unknown does not count as upgraded.
pub(crate) fn are_all_siblings_upgraded(node: &Node) -> bool {
    let states = refresh_upgrade_states(node);
    (node.group.iter()).all(|peer| states.get(peer) == Some(&true))
}

/// Records each new connection in the data directory, and asks the connected siblings about those that
/// do not count as upgraded.
pub(crate) async fn track_sibling_releases(node: &Node) {
    let mut saved_states = SavedUpgradeStates::new();
    loop {
        let known_states = refresh_upgrade_states(node);
        let states: SavedUpgradeStates = (node.group.iter())
            .map(|peer| (*peer, known_states.get(peer).copied()))
            .collect();
        let is_upgrade_pending = states.values().any(|&state| state != Some(true));
        let fetch = async {
            if is_upgrade_pending {
                fetch_upgrade_states(node).await;
            }
        };
        let save = async {
            let (directory, copy) = (node.directory.clone(), states.clone());
            let write = move || directory.write_upgrade_states(&copy);
            if states != saved_states
                && let Ok(Ok(())) = tokio::task::spawn_blocking(write).await
            {
                saved_states.clone_from(&states);
            }
        };
        tokio::join!(fetch, save);
        tokio::select! {
            () = node.links.wait_for_connection() => {}
            () = tokio::time::sleep(RETRY_INTERVAL), if is_upgrade_pending || states != saved_states => {}
        }
    }
}

/// The local node's own observation takes precedence over the responses, unless a majority of the
/// group contradicts it. A sibling cannot have served after a rollback without connecting to one of those.
async fn fetch_upgrade_states(node: &Node) {
    let send_request =
        |peer| (node.links).call::<UpgradeStates>(peer, Request::UpgradeStates, RETRY_INTERVAL);
    let mut responses = (node.links.list_connected_peers().into_iter())
        .filter(|&peer| node.links.has_protocol_4(peer))
        .map(send_request)
        .collect::<FuturesUnordered<_>>();
    let mut confirmation_counts = BTreeMap::<u8, usize>::new();
    while let Some(response) = responses.next().await {
        for (peer, is_upgraded) in response.unwrap_or_default() {
            if is_upgraded {
                let count = confirmation_counts.entry(peer).or_default();
                *count += 1;
                let has_majority = *count * 2 > node.group.len();
                *node.sibling_releases.0.lock().entry(peer).or_insert(true) |= has_majority;
            }
        }
    }
}
