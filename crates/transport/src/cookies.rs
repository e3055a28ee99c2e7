//! Detects that this process was resumed from a memory snapshot, and has forgotten what it did afterwards.
//!
//! An endpoint sends numbered cookies among its frames, and a peer returns the last one when it connects again.
//! It also returns those of the node's earlier processes, since a snapshot can be resumed after a restart.
//! A resumed process cannot continue a TLS session that has advanced, so it meets that check before any frame of
//! a peer that heard it after the snapshot. See `journal/bugs/memory-snapshot.md`.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use foldhash::HashMap;
use nilhaven_manifest::NodeId;
use parking_lot::Mutex;

use crate::framing::{COOKIE_BYTES, Cookie, ReturnedCookies};

/// The least time between two cookies on a connection.
pub(crate) const COOKIE_INTERVAL: Duration = Duration::from_millis(100);
/// A cookie needs received data since the last one, so a resumed process sends fewer than this on a dead connection.
const MAX_RECENT_COOKIES: usize = 16;
/// The number, the process ID and the nonce, which the rest of a cookie authenticates.
const CONTENT_BYTES: usize = 16;
const PROCESS_ID_RANGE: Range<usize> = 8..12;

static ROLLBACK_HANDLER: OnceLock<fn(NodeId)> = OnceLock::new();

/// Sets what an endpoint calls when a peer proves that this process was rolled back. The endpoint has then shut
/// down, but only the end of the process stops its other state from being used. The first handler stays.
pub fn set_rollback_handler(handler: fn(NodeId)) {
    ROLLBACK_HANDLER.get_or_init(|| handler);
}

pub(crate) fn report_rollback(peer: NodeId) {
    if let Some(handler) = ROLLBACK_HANDLER.get() {
        handler(peer);
    }
}

#[derive(Clone, Default)]
struct PeerCookies {
    sent_count: u64,
    recently_sent: VecDeque<Cookie>,
    last_received: ReturnedCookies,
}

/// The cookies of one endpoint.
pub(crate) struct CookieJar {
    /// Random, so that no peer can forge a cookie, and those of earlier processes are not authentic.
    key: [u8; blake3::KEY_LEN],
    /// Random, so that a peer can tell the cookies of two processes apart.
    process_id: u32,
    peers: Mutex<HashMap<NodeId, PeerCookies>>,
}

impl CookieJar {
    pub(crate) fn new() -> Self {
        Self {
            key: rand::random(),
            process_id: rand::random(),
            peers: Mutex::default(),
        }
    }

    fn authenticate_content(&self, peer: NodeId, content: &[u8]) -> Cookie {
        let mut cookie = [0; COOKIE_BYTES];
        cookie[..CONTENT_BYTES].copy_from_slice(content);
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher.update(content).update(peer.to_string().as_bytes());
        hasher.finalize_xof().fill(&mut cookie[CONTENT_BYTES..]);
        cookie
    }

    pub(crate) fn create_cookie(&self, peer: NodeId) -> Cookie {
        // A snapshot would replay a random generator's output, but not the nanosecond of this call.
        let nonce = SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_nanos() as u32;
        let mut peers = self.peers.lock();
        let cookies = peers.entry(peer).or_default();
        let content = [
            cookies.sent_count,
            u64::from(self.process_id) << 32 | u64::from(nonce),
        ]
        .map(u64::to_be_bytes);
        let cookie = self.authenticate_content(peer, content.as_flattened());
        cookies.sent_count += 1;
        if cookies.recently_sent.len() == MAX_RECENT_COOKIES {
            cookies.recently_sent.pop_front();
        }
        cookies.recently_sent.push_back(cookie);
        cookie
    }

    pub(crate) fn store_received(&self, peer: NodeId, cookie: Cookie) {
        let mut peers = self.peers.lock();
        let received = &mut peers.entry(peer).or_default().last_received;
        let replaced_index = (received.iter())
            .position(|other| other[PROCESS_ID_RANGE] == cookie[PROCESS_ID_RANGE])
            .unwrap_or(received.len() - 1);
        received[..=replaced_index].rotate_right(1);
        received[0] = cookie;
    }

    pub(crate) fn get_received(&self, peer: NodeId) -> ReturnedCookies {
        let peers = self.peers.lock();
        (peers.get(&peer)).map_or_else(Default::default, |cookies| cookies.last_received)
    }

    /// Returns whether `cookie` is from this process, which does not remember having sent it to `peer`.
    pub(crate) fn proves_rollback(&self, peer: NodeId, cookie: &Cookie) -> bool {
        let expected = self.authenticate_content(peer, &cookie[..CONTENT_BYTES]);
        let number = u64::from_be_bytes(*cookie.first_chunk().expect("a cookie has 32 bytes"));
        let mut peers = self.peers.lock();
        let cookies = peers.entry(peer).or_default();
        // Hashes are compared in constant time.
        blake3::Hash::from(expected) == *cookie
            && number >= cookies.sent_count - cookies.recently_sent.len() as u64
            && !cookies.recently_sent.contains(cookie)
    }

    /// Forgets the sent cookies, as a snapshot from the endpoint's start would.
    pub(crate) fn forget_sent(&self) {
        for cookies in self.peers.lock().values_mut() {
            (cookies.sent_count, cookies.recently_sent) = Default::default();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: NodeId = NodeId::Aggregator {
        aggregator: 0,
        committee: 0,
    };

    #[test]
    fn any_cookie_from_after_a_snapshot_proves_its_resumption() {
        for (later_count, resumed_count) in [(1, 0), (1, 1), (1, 5), (100, 0), (100, 5)] {
            let original = CookieJar::new();
            (0..50).for_each(|_| _ = original.create_cookie(PEER));
            let resumed = CookieJar {
                key: original.key,
                process_id: original.process_id,
                peers: original.peers.lock().clone().into(),
            };
            let cookies = Vec::from_iter((0..later_count).map(|_| original.create_cookie(PEER)));
            (0..resumed_count).for_each(|_| _ = resumed.create_cookie(PEER));
            assert!(
                cookies
                    .iter()
                    .all(|cookie| resumed.proves_rollback(PEER, cookie))
            );
        }
    }

    #[test]
    fn peer_keeps_the_proof_across_restarts_of_the_node() {
        let (original, peer) = (CookieJar::new(), CookieJar::new());
        let restarted = [(); 3].map(|()| CookieJar::new());
        for jar in [&original].into_iter().chain(&restarted) {
            (0..50).for_each(|_| peer.store_received(PEER, jar.create_cookie(PEER)));
        }
        let is_rolled_back = |jar: &CookieJar| {
            (peer.get_received(PEER).iter()).any(|cookie| jar.proves_rollback(PEER, cookie))
        };
        assert!(!is_rolled_back(&original));
        original.forget_sent();
        assert!(is_rolled_back(&original));
        assert!(!restarted.iter().any(is_rolled_back));
    }

    #[test]
    fn replayed_altered_or_foreign_cookie_proves_nothing() {
        let (jar, restarted) = (CookieJar::new(), CookieJar::new());
        let other_peer = NodeId::Aggregator {
            aggregator: 1,
            committee: 0,
        };
        for cookie in Vec::from_iter((0..50).map(|_| jar.create_cookie(PEER))) {
            assert!(!jar.proves_rollback(PEER, &cookie));
            assert!(!jar.proves_rollback(other_peer, &cookie));
            assert!(!restarted.proves_rollback(PEER, &cookie));
            for index in 0..COOKIE_BYTES {
                let mut altered = cookie;
                altered[index] ^= 1;
                assert!(!jar.proves_rollback(PEER, &altered));
            }
        }
    }
}
