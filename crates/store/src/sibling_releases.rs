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

pub(crate) struct SiblingReleases(Mutex<UpgradeStates>);

impl SiblingReleases {
    pub(crate) fn load(directory: &DataDirectory) -> Self {
        Self(Mutex::new(directory.read_upgrade_states()))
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

/// Records each new connection in the data directory, and asks the connected siblings about unknown ones.
pub(crate) async fn track_sibling_releases(node: &Node) {
    let mut saved_states = UpgradeStates::new();
    loop {
        let states = refresh_upgrade_states(node);
        let has_unknown_sibling = (node.group.iter()).any(|peer| !states.contains_key(peer));
        let fetch = async {
            if has_unknown_sibling {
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
            () = tokio::time::sleep(RETRY_INTERVAL), if has_unknown_sibling || states != saved_states => {}
        }
    }
}

/// The local node's own observation takes precedence over a response.
async fn fetch_upgrade_states(node: &Node) {
    let send_request =
        |peer| (node.links).call::<UpgradeStates>(peer, Request::UpgradeStates, RETRY_INTERVAL);
    let mut responses = (node.links.list_connected_peers().into_iter())
        .filter(|&peer| node.links.has_protocol_4(peer))
        .map(send_request)
        .collect::<FuturesUnordered<_>>();
    while let Some(response) = responses.next().await {
        for (peer, is_upgraded) in response.unwrap_or_default() {
            if is_upgraded {
                node.sibling_releases.0.lock().entry(peer).or_insert(true);
            }
        }
    }
}
