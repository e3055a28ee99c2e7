//! In-memory connections between simulated processes, with the transport's events and timeouts.
//!
//! As with TCP, a connection keeps its frames in order, holds them during a partition, and delivers them
//! if it outlasts that.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_transport::{Event, Handler};
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::links::IDLE_TIMEOUT;
use super::messages::Frame;
use crate::types::runtime::simulated::Process;
use crate::types::runtime::spawn;

const REDIAL_DELAY_MS: Range<u64> = 100..250;
const RETRANSMISSION_DELAY_MS: Range<u64> = 200..600;

/// The faults of one direction between two nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct LinkConditions {
    pub is_partitioned: bool,
    pub delay: Duration,
    pub max_jitter: Duration,
    /// For each frame, that of a retransmission and that of a loss, as in a full queue.
    pub loss_probability: f64,
}

/// The conditions by sender and receiver. Other links have the default.
pub(crate) type NetworkConditions = BTreeMap<(u8, u8), LinkConditions>;

/// A frame with the time of its arrival.
type Delivery = (Instant, Bytes);
type Connection = (
    mpsc::UnboundedSender<Delivery>,
    mpsc::UnboundedReceiver<Delivery>,
);
type Listener = (Process, mpsc::UnboundedSender<Connection>);

#[derive(Default)]
pub(crate) struct Network {
    pub conditions: watch::Sender<NetworkConditions>,
    /// By the numbers of the listening and the dialing node.
    listeners: Mutex<BTreeMap<(u8, u8), Listener>>,
    endpoints: Mutex<BTreeMap<u8, Arc<Notify>>>,
    /// Covers the time and the path of every frame, and the bytes of every request. A response may hold an index
    /// file, whose layout follows a hash table with a seed from memory addresses.
    traffic_hash: Mutex<blake3::Hasher>,
}

impl Network {
    /// Closes every connection of `node`, which drops the frames that are on their way to it.
    pub(crate) fn reset_connections(&self, node: u8) {
        if let Some(resets) = self.endpoints.lock().get(&node) {
            resets.notify_waiters();
        }
    }

    pub(crate) fn get_traffic_hash(&self) -> blake3::Hash {
        self.traffic_hash.lock().finalize()
    }

    fn get_conditions(&self, link: (u8, u8)) -> LinkConditions {
        (self.conditions.borrow().get(&link).copied()).unwrap_or_default()
    }

    async fn wait_until_open(&self, link: (u8, u8)) {
        let is_open = |conditions: &NetworkConditions| {
            (conditions.get(&link)).is_none_or(|link| !link.is_partitioned)
        };
        let _ = self.conditions.subscribe().wait_for(is_open).await;
    }

    async fn dial_peer(&self, local: u8, peer: u8) -> Connection {
        loop {
            let links = [(local, peer), (peer, local)].map(|link| self.get_conditions(link));
            sleep(links[0].delay + links[1].delay).await;
            let (outgoing, incoming) = (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            if links.iter().all(|link| !link.is_partitioned)
                && let Some((process, listener)) = self.listeners.lock().get(&(peer, local))
                && !process.is_paused()
                && listener.send((incoming.0, outgoing.1)).is_ok()
            {
                return (outgoing.0, incoming.1);
            }
            sleep(Duration::from_millis(rand::random_range(REDIAL_DELAY_MS))).await;
        }
    }
}

/// One process's connections.
pub(crate) struct SimulatedEndpoint {
    network: Arc<Network>,
    local: u8,
    senders: Mutex<BTreeMap<u8, mpsc::UnboundedSender<Delivery>>>,
    resets: Arc<Notify>,
}

impl SimulatedEndpoint {
    /// Starts its tasks in the current process. The node with the higher number dials.
    pub(crate) fn start(
        network: Arc<Network>,
        (member, local): (MemberId, u8),
        peers: &BTreeSet<u8>,
        handler: Arc<dyn Handler>,
    ) -> Arc<Self> {
        let endpoint = Arc::new(Self {
            network: network.clone(),
            local,
            senders: Mutex::default(),
            resets: Arc::default(),
        });
        (network.endpoints.lock()).insert(local, endpoint.resets.clone());
        for &peer in peers {
            let (listener, accepted) = mpsc::unbounded_channel();
            let process = Process::find_current().expect("the caller runs in a simulation");
            (network.listeners.lock()).insert((local, peer), (process, listener));
            let (endpoint, handler) = (endpoint.clone(), handler.clone());
            spawn(async move { endpoint.run_link((member, peer), accepted, &*handler).await });
        }
        endpoint
    }

    /// Returns false if `peer` is not connected.
    pub(crate) fn send(&self, peer: u8, frame: Bytes) -> bool {
        let Some(sender) = self.senders.lock().get(&peer).cloned() else {
            return false;
        };
        let time_ms = crate::types::clock::get_boot_time_ms();
        tracing::trace!(
            time_ms,
            peer,
            frame = hex::encode(&frame),
            "sending a frame"
        );
        let is_request = matches!(postcard::from_bytes(&frame), Ok(Frame::Request { .. }));
        (self.network.traffic_hash.lock())
            .update(&time_ms.to_le_bytes())
            .update(&[self.local, peer])
            .update(if is_request { &frame } else { &[] });
        let link = self.network.get_conditions((self.local, peer));
        let mut delay = link.delay + link.max_jitter.mul_f64(rand::random());
        if rand::random_bool(link.loss_probability) {
            delay += Duration::from_millis(rand::random_range(RETRANSMISSION_DELAY_MS));
        }
        if !rand::random_bool(link.loss_probability) {
            let _ = sender.send((Instant::now() + delay, frame));
        }
        true
    }

    async fn run_link(
        &self,
        (member, peer): (MemberId, u8),
        mut accepted: mpsc::UnboundedReceiver<Connection>,
        handler: &dyn Handler,
    ) {
        let (peer_id, mut replacement) = (NodeId::Member { member, node: peer }, None);
        loop {
            let (sender, mut deliveries) = match replacement.take() {
                Some(connection) => connection,
                None if self.local > peer => self.network.dial_peer(self.local, peer).await,
                None => match accepted.recv().await {
                    Some(connection) => connection,
                    None => return,
                },
            };
            self.senders.lock().insert(peer, sender);
            handler.handle_event(Event::Connected(peer_id));
            let receive_frames = async {
                while let Ok(Some(frame)) =
                    timeout(IDLE_TIMEOUT, self.receive_frame(peer, &mut deliveries)).await
                {
                    handler.handle_event(Event::Frame(peer_id, frame));
                }
            };
            tokio::select! {
                () = receive_frames => {}
                () = self.resets.notified() => {}
                Some(connection) = accepted.recv() => replacement = Some(connection),
            }
            self.senders.lock().remove(&peer);
            handler.handle_event(Event::Disconnected(peer_id));
        }
    }

    /// Returns `None` once the peer has closed the connection, and that has crossed the link.
    async fn receive_frame(
        &self,
        peer: u8,
        deliveries: &mut mpsc::UnboundedReceiver<Delivery>,
    ) -> Option<Bytes> {
        let delivery = deliveries.recv().await;
        if let Some((arrives_at, _)) = delivery {
            sleep_until(arrives_at).await;
        }
        self.network.wait_until_open((peer, self.local)).await;
        delivery.map(|(_, frame)| frame)
    }

    /// Ends the connections of a process that has been killed, as its kernel would.
    pub(crate) fn close_connections(&self) {
        self.senders.lock().clear();
    }
}
