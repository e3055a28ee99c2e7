//! Requests and responses over the transport's frames.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_transport::{Endpoint, EndpointConfig, Event, Handler, Trust};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};

use super::messages::{Frame, PROTOCOL, Reply, Request};
use crate::codec::{decode, encode};
use crate::config::StoreConfig;
use crate::error::{StoreError, Unavailability};

const MAX_QUEUED_REQUESTS: usize = 256;
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(3);
const IDLE_TIMEOUT: Duration = Duration::from_secs(7);

/// A request that awaits [`Links::send_reply`].
pub(crate) struct IncomingRequest {
    pub sender: u8,
    pub call_id: u64,
    pub request: Request,
}

/// Sorts incoming frames into responses to pending calls and new requests.
struct Router {
    member: MemberId,
    peers: BTreeSet<u8>,
    connected: Mutex<BTreeSet<u8>>,
    pending_calls: Mutex<HashMap<(u8, u64), oneshot::Sender<Reply>>>,
    requests: mpsc::Sender<IncomingRequest>,
}

impl Router {
    fn find_peer(&self, node_id: NodeId) -> Option<u8> {
        match node_id {
            NodeId::Member { member, node }
                if member == self.member && self.peers.contains(&node) =>
            {
                Some(node)
            }
            _ => None,
        }
    }

    /// Refuses every node but the configured peers in the handshake.
    fn restrict_trust(&self, trust: Trust) -> Trust {
        let member = self.member;
        let peers = self
            .peers
            .iter()
            .map(|&node| NodeId::Member { member, node });
        let peers: BTreeSet<NodeId> = peers.collect();
        trust.with_role_filter(move |node_id| peers.contains(&node_id))
    }

    fn complete_call(&self, peer: u8, call_id: u64, reply: Reply) {
        if let Some(caller) = self.pending_calls.lock().remove(&(peer, call_id)) {
            // The caller may have timed out.
            let _ = caller.send(reply);
        }
    }
}

impl Handler for Router {
    fn handle_event(&self, event: Event) {
        let (Event::Connected(node_id) | Event::Disconnected(node_id) | Event::Frame(node_id, _)) =
            &event;
        let Some(peer) = self.find_peer(*node_id) else {
            return;
        };
        match event {
            Event::Connected(_) => {
                self.connected.lock().insert(peer);
            }
            Event::Disconnected(_) => {
                self.connected.lock().remove(&peer);
                self.pending_calls
                    .lock()
                    .retain(|&(callee, _), _| callee != peer);
            }
            Event::Frame(_, frame) => match decode(&frame) {
                Ok(Frame::KeepAlive) => {}
                // When the queue is full, the caller times out and retries.
                Ok(Frame::Request { call_id, request }) => {
                    drop(self.requests.try_send(IncomingRequest {
                        sender: peer,
                        call_id,
                        request,
                    }))
                }
                Ok(Frame::Response { call_id, reply }) => self.complete_call(peer, call_id, reply),
                Err(error) => tracing::warn!(peer, %error, "dropping a malformed store frame"),
            },
        }
    }
}

/// Removes a call from `pending_calls` when its caller finishes or is cancelled.
struct PendingCall<'a>(&'a Router, (u8, u64));

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.0.pending_calls.lock().remove(&self.1);
    }
}

/// This node's links to the other nodes of its member.
pub(crate) struct Links {
    local: u8,
    pub endpoint: Endpoint,
    router: Arc<Router>,
    next_call_id: AtomicU64,
}

impl Links {
    /// Listens, and dials the peers with lower numbers.
    pub(crate) fn start(
        config: StoreConfig,
        member: MemberId,
        local: u8,
    ) -> Result<(Self, mpsc::Receiver<IncomingRequest>), StoreError> {
        let (requests, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let peers = config
            .peers
            .iter()
            .map(|&(node, _)| node)
            .filter(|&node| node != local)
            .collect();
        let router = Arc::new(Router {
            member,
            peers,
            connected: Mutex::default(),
            pending_calls: Mutex::default(),
            requests,
        });
        let endpoint_config = EndpointConfig {
            local: config.local,
            certificate_chain: config.certificate_chain,
            private_key: config.private_key,
            listen: Some(config.listen),
            protocol: PROTOCOL,
            secondary_protocol: config.secondary_protocol,
            trust: router.restrict_trust(config.trust),
            faults: config.faults,
        };
        let endpoint = Endpoint::start(endpoint_config, router.clone())?;
        endpoint.set_idle_timeout(IDLE_TIMEOUT);
        let lower_peers = config.peers.into_iter().filter(|&(node, _)| node < local);
        endpoint.set_dial_targets(
            lower_peers
                .map(|(node, address)| (NodeId::Member { member, node }, address))
                .collect(),
        );
        // A random start keeps a response to a previous process from matching a call of this one.
        let next_call_id = AtomicU64::new(rand::random());
        Ok((
            Self {
                local,
                endpoint,
                router,
                next_call_id,
            },
            receiver,
        ))
    }

    pub(crate) fn set_trust(&self, trust: Trust) {
        self.endpoint.set_trust(self.router.restrict_trust(trust));
    }

    pub(crate) fn list_connected_peers(&self) -> BTreeSet<u8> {
        self.router.connected.lock().clone()
    }

    /// Sends `request` to `node`, which may be the local node, and waits for the response.
    pub(crate) async fn call<T: DeserializeOwned>(
        &self,
        node: u8,
        request: Request,
        timeout: Duration,
    ) -> Result<T, Unavailability> {
        let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let (caller, reply) = oneshot::channel();
        self.router
            .pending_calls
            .lock()
            .insert((node, call_id), caller);
        let _pending = PendingCall(&self.router, (node, call_id));
        if node == self.local {
            let incoming = IncomingRequest {
                sender: node,
                call_id,
                request,
            };
            self.router
                .requests
                .try_send(incoming)
                .map_err(|_| Unavailability::Overloaded)?;
        } else if !self.send_frame(node, &Frame::Request { call_id, request }) {
            return Err(Unavailability::Disconnected);
        }
        let reply = tokio::time::timeout(timeout, reply)
            .await
            .map_err(|_| Unavailability::Timeout)?;
        decode(&reply.map_err(|_| Unavailability::Disconnected)??)
            .map_err(|_| Unavailability::InvalidMessage)
    }

    pub(crate) fn send_reply(&self, node: u8, call_id: u64, reply: Reply) {
        if node == self.local {
            self.router.complete_call(node, call_id, reply);
        } else {
            self.send_frame(node, &Frame::Response { call_id, reply });
        }
    }

    pub(crate) async fn run_keep_alive(&self) {
        loop {
            for peer in self.list_connected_peers() {
                self.send_frame(peer, &Frame::KeepAlive);
            }
            tokio::time::sleep(KEEP_ALIVE_INTERVAL).await;
        }
    }

    fn send_frame(&self, node: u8, frame: &Frame) -> bool {
        self.endpoint.send(
            NodeId::Member {
                member: self.router.member,
                node,
            },
            encode(frame).into(),
        )
    }
}
