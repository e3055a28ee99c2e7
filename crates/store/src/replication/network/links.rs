//! Requests and responses over the transport's frames.
//!
//! Each ends with a check value of the sender's fingerprint key. A sibling with another one is ignored,
//! since its query IDs, tags and backups would differ from the member's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_transport::{Endpoint, EndpointConfig, Event, Handler, Trust};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::Instant;

use super::messages::{Frame, PROTOCOL, Reply, Request};
use super::routes::Routes;
use crate::storage::snapshot::compute_key_check;
use crate::types::codec::{decode, encode};
use crate::types::config::StoreConfig;
use crate::types::error::{StoreError, Unavailability};

const MAX_QUEUED_REQUESTS: usize = 256;
const MAX_QUEUED_FRAMES: usize = 1024;
const PING_INTERVAL: Duration = Duration::from_secs(1);
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(7);

/// A request that awaits [`Links::send_reply`].
pub(crate) struct IncomingRequest {
    pub sender: u8,
    pub call_id: u64,
    pub request: Request,
}

/// A call that awaits its response.
struct Caller {
    /// The sibling that took the request.
    hop: u8,
    reply: oneshot::Sender<Reply>,
}

/// Sorts incoming frames into responses to pending calls, new requests, and frames to send on.
pub(crate) struct Router {
    member: MemberId,
    local: u8,
    peers: BTreeSet<u8>,
    key_check: [u8; 8],
    /// The siblings whose last frame had another `key_check`.
    foreign_peers: Mutex<BTreeSet<u8>>,
    started_at: Instant,
    routes: Mutex<Routes>,
    link_changes: Notify,
    pending_calls: Mutex<BTreeMap<(u8, u64), Caller>>,
    requests: mpsc::Sender<IncomingRequest>,
    /// Pongs and forwarded frames, each with its receiver.
    outgoing_frames: mpsc::Sender<(u8, Frame)>,
}

impl Router {
    fn read_clock_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }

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
            let _ = caller.reply.send(reply);
        }
    }

    /// Applies `change`, and fails the calls whose path it ends.
    fn change_routes(&self, change: impl FnOnce(&mut Routes)) {
        let mut routes = self.routes.lock();
        change(&mut routes);
        self.pending_calls.lock().retain(|&(callee, _), caller| {
            callee == self.local || routes.has_path(callee, caller.hop)
        });
    }

    /// Ends the use of the link to `peer`, until it connects again.
    fn exclude_foreign_peer(&self, peer: u8) {
        self.change_routes(|routes| routes.remove_link(peer));
        if self.foreign_peers.lock().insert(peer) {
            tracing::error!(peer, "ignoring a sibling that has another fingerprint key");
            // It may have got no frame yet, and must notice the difference too.
            drop((self.outgoing_frames).try_send((peer, Frame::Pong { sent_at_ms: 0 })));
        }
    }

    /// When a queue is full, the frame is dropped. Its caller times out and retries.
    fn handle_frame(&self, peer: u8, frame: &[u8], is_forwarded: bool) {
        let queue_frame = |receiver, frame| drop(self.outgoing_frames.try_send((receiver, frame)));
        match decode(frame) {
            Ok(Frame::Request { call_id, request }) => {
                drop(self.requests.try_send(IncomingRequest {
                    sender: peer,
                    call_id,
                    request,
                }))
            }
            Ok(Frame::Response { call_id, reply }) => self.complete_call(peer, call_id, reply),
            Ok(_) if is_forwarded => {}
            Ok(Frame::Ping {
                sent_at_ms,
                round_trips_ms,
            }) => {
                self.change_routes(|routes| routes.observe_ping(peer, round_trips_ms));
                queue_frame(peer, Frame::Pong { sent_at_ms });
            }
            Ok(Frame::Pong { sent_at_ms }) => {
                (self.routes.lock()).observe_pong(peer, sent_at_ms, self.read_clock_ms());
            }
            Ok(Frame::Forward { target, frame }) => {
                let origin = peer;
                queue_frame(target, Frame::Forwarded { origin, frame });
            }
            Ok(Frame::Forwarded { origin, frame }) => {
                if self.peers.contains(&origin) {
                    self.handle_frame(origin, &frame, true);
                }
            }
            Err(error) => tracing::warn!(peer, %error, "dropping a malformed store frame"),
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
                self.foreign_peers.lock().remove(&peer);
                self.change_routes(|routes| routes.add_link(peer));
            }
            Event::Disconnected(_) => self.change_routes(|routes| routes.remove_link(peer)),
            Event::Frame(_, frame) => match frame.strip_suffix(&self.key_check) {
                Some(frame) => return self.handle_frame(peer, frame, false),
                None => self.exclude_foreign_peer(peer),
            },
        }
        self.link_changes.notify_one();
    }
}

/// Removes a call from `pending_calls` when its caller finishes or is cancelled.
struct PendingCall<'a>(&'a Router, (u8, u64));

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.0.pending_calls.lock().remove(&self.1);
    }
}

/// What carries the frames.
pub(crate) enum Transport {
    Tls(Endpoint),
    #[cfg(test)]
    Simulated(Arc<super::simulated::SimulatedEndpoint>),
}

impl Transport {
    /// Listens, and dials the peers with lower numbers.
    pub(crate) fn start_tls(config: StoreConfig, router: Arc<Router>) -> Result<Self, StoreError> {
        let (member, local) = (router.member, router.local);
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
        let endpoint = Endpoint::start(endpoint_config, router)?;
        endpoint.set_idle_timeout(IDLE_TIMEOUT);
        let lower_peers = config.peers.into_iter().filter(|&(node, _)| node < local);
        endpoint.set_dial_targets(
            lower_peers
                .map(|(node, address)| (NodeId::Member { member, node }, address))
                .collect(),
        );
        Ok(Self::Tls(endpoint))
    }

    #[cfg(test)]
    pub(crate) fn start_simulated(
        network: Arc<super::simulated::Network>,
        router: Arc<Router>,
    ) -> Self {
        let (local, peers) = ((router.member, router.local), router.peers.clone());
        Self::Simulated(super::simulated::SimulatedEndpoint::start(
            network, local, &peers, router,
        ))
    }
}

/// This node's links to the other nodes of its member.
pub(crate) struct Links {
    local: u8,
    pub transport: Transport,
    router: Arc<Router>,
    next_call_id: AtomicU64,
    outgoing_frames: tokio::sync::Mutex<mpsc::Receiver<(u8, Frame)>>,
}

impl Links {
    pub(crate) fn start(
        config: StoreConfig,
        (member, local): (MemberId, u8),
        start_transport: impl FnOnce(StoreConfig, Arc<Router>) -> Result<Transport, StoreError>,
    ) -> Result<(Self, mpsc::Receiver<IncomingRequest>), StoreError> {
        let (requests, receiver) = mpsc::channel(MAX_QUEUED_REQUESTS);
        let (frame_sender, outgoing_frames) = mpsc::channel(MAX_QUEUED_FRAMES);
        let peers = config
            .peers
            .iter()
            .map(|&(node, _)| node)
            .filter(|&node| node != local)
            .collect();
        let router = Arc::new(Router {
            member,
            local,
            peers,
            key_check: compute_key_check(&config.storage_keys.derive_search_key()).to_le_bytes(),
            foreign_peers: Mutex::default(),
            started_at: Instant::now(),
            routes: Mutex::default(),
            link_changes: Notify::new(),
            pending_calls: Mutex::default(),
            requests,
            outgoing_frames: frame_sender,
        });
        let transport = start_transport(config, router.clone())?;
        // A random start keeps a response to a previous process from matching a call of this one.
        let next_call_id = AtomicU64::new(rand::random());
        Ok((
            Self {
                local,
                transport,
                router,
                next_call_id,
                outgoing_frames: outgoing_frames.into(),
            },
            receiver,
        ))
    }

    pub(crate) fn get_endpoint(&self) -> &Endpoint {
        match &self.transport {
            Transport::Tls(endpoint) => endpoint,
            #[cfg(test)]
            Transport::Simulated(_) => panic!("a simulated node has no TLS endpoint"),
        }
    }

    pub(crate) fn set_trust(&self, trust: Trust) {
        self.get_endpoint()
            .set_trust(self.router.restrict_trust(trust));
    }

    /// Returns the siblings that this node reaches, directly or through another one.
    pub(crate) fn list_connected_peers(&self) -> BTreeSet<u8> {
        self.router.routes.lock().list_reachable(&self.router.peers)
    }

    pub(crate) fn list_foreign_peers(&self) -> BTreeSet<u8> {
        self.router.foreign_peers.lock().clone()
    }

    /// Sends `request` to `node`, which may be the local node, and waits for the response.
    pub(crate) async fn call<T: DeserializeOwned>(
        &self,
        node: u8,
        request: Request,
        timeout: Duration,
    ) -> Result<T, Unavailability> {
        let call_id = self.next_call_id.fetch_add(1, Ordering::Relaxed);
        let (sender, reply) = oneshot::channel();
        let hop = match node == self.local {
            true => node,
            false => self
                .find_next_hop(node)
                .ok_or(Unavailability::Disconnected)?,
        };
        let caller = Caller { hop, reply: sender };
        (self.router.pending_calls.lock()).insert((node, call_id), caller);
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
        } else if !self.send_through(hop, node, &Frame::Request { call_id, request }) {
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
        } else if let Some(hop) = self.find_next_hop(node) {
            self.send_through(hop, node, &Frame::Response { call_id, reply });
        }
    }

    /// Forwards frames, and pings every link periodically and whenever one connects or disconnects.
    pub(crate) async fn run_routing(&self) {
        let mut outgoing_frames = self.outgoing_frames.lock().await;
        let mut next_ping_at = Instant::now();
        loop {
            tokio::select! {
                Some((peer, frame)) = outgoing_frames.recv() => {
                    self.send_frame(peer, &frame);
                    continue;
                }
                () = self.router.link_changes.notified() => {}
                () = tokio::time::sleep_until(next_ping_at) => {}
            }
            next_ping_at = Instant::now() + PING_INTERVAL;
            let sent_at_ms = self.router.read_clock_ms();
            let round_trips_ms = self.router.routes.lock().start_pings(sent_at_ms);
            let peers = Vec::from_iter(round_trips_ms.keys().copied());
            let ping = Frame::Ping {
                sent_at_ms,
                round_trips_ms,
            };
            for peer in peers {
                self.send_frame(peer, &ping);
            }
        }
    }

    fn find_next_hop(&self, peer: u8) -> Option<u8> {
        (self.router.routes.lock()).find_next_hop(peer, self.router.read_clock_ms())
    }

    fn send_through(&self, hop: u8, target: u8, frame: &Frame) -> bool {
        if hop == target {
            return self.send_frame(target, frame);
        }
        let frame = encode(frame).into();
        self.send_frame(hop, &Frame::Forward { target, frame })
    }

    fn send_frame(&self, node: u8, frame: &Frame) -> bool {
        let mut bytes = encode(frame);
        bytes.extend_from_slice(&self.router.key_check);
        let member = self.router.member;
        match &self.transport {
            Transport::Tls(endpoint) => {
                endpoint.send(NodeId::Member { member, node }, bytes.into())
            }
            #[cfg(test)]
            Transport::Simulated(endpoint) => endpoint.send(node, bytes.into()),
        }
    }
}
