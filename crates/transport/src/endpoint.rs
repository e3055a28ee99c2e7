//! The public handle to a node's connections.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use foldhash::HashMap;
use jiff::{SignedDuration, Timestamp};
use nilhaven_manifest::NodeId;
use parking_lot::{Mutex, RwLock};
use rustls::ServerConfig;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, watch};
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;

use crate::capture::Direction;
use crate::certificates::TlsIdentity;
use crate::cookies::CookieJar;
use crate::counters::Counters;
use crate::error::{ConnectionError, StartError};
use crate::establish::{accept_connections, bind_listener, dial_repeatedly};
use crate::faults::Faults;
use crate::framing::MAX_FRAME_BYTES;
use crate::link::{Link, SendError};
use crate::link_faults::LinkFaults;
use crate::node_key::NodeKey;
use crate::poller::{Poller, WakeList};
use crate::signatures::NodeSigner;
use crate::tls::{PeerVerifier, configure_tls};
use crate::trust::{Organization, Trust};
use crate::wake_timer::{Tick, TickClock, WakeTimer};

/// A connection that receives nothing for this long is closed, at most a third of it later.
/// Users of an endpoint must send something in each direction at least once a second.
pub const DEFAULT_IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// A larger step of the proven time shows that earlier handshakes had too low a bound.
const MAX_PROVEN_TIME_STEP: SignedDuration = SignedDuration::from_mins(1);
const IDLE_CHECKS_PER_TIMEOUT: u32 = 3;

/// The settings of [`Endpoint::start`].
#[derive(Debug)]
pub struct EndpointConfig {
    /// This node. The certificate must name it.
    pub local: NodeId,
    /// This node's certificate.
    pub certificate_chain: Vec<CertificateDer<'static>>,
    /// The key of the certificate.
    pub private_key: PrivateKeyDer<'static>,
    /// Where to accept connections. With `None` the endpoint only dials.
    pub listen: Option<SocketAddr>,
    /// The ALPN protocol name, which includes the version of the frames' contents.
    pub protocol: &'static str,
    /// The protocol of the endpoint that will be passed to [`Endpoint::share_listener`].
    pub secondary_protocol: Option<&'static str>,
    /// The peers that may connect or be dialed.
    pub trust: Trust,
    /// Injected faults, for local clusters only.
    pub faults: Option<Faults>,
}

/// What happened on a connection. Per peer, events follow `(Connected Frame* Disconnected)*`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event<Payload = Bytes> {
    /// Both sides have authenticated each other, and `send` now accepts frames for the peer.
    Connected(NodeId),
    /// The connection ended, and frames queued for the peer were discarded.
    Disconnected(NodeId),
    /// The peer sent a frame.
    Frame(NodeId, Payload),
}

impl<Payload> Event<Payload> {
    /// Converts the payload of a frame.
    pub fn map_payload<T>(self, convert: impl FnOnce(Payload) -> T) -> Event<T> {
        match self {
            Self::Connected(peer) => Event::Connected(peer),
            Self::Disconnected(peer) => Event::Disconnected(peer),
            Self::Frame(peer, payload) => Event::Frame(peer, convert(payload)),
        }
    }
}

/// Receives an endpoint's events.
pub trait Handler: Send + Sync {
    /// Runs on the endpoint's task with no transport lock held, so it may call the endpoint.
    /// It must not block.
    fn handle_event(&self, event: Event);
}

impl<F: Fn(Event) + Send + Sync> Handler for F {
    fn handle_event(&self, event: Event) {
        self(event);
    }
}

/// TLS record bytes since the endpoint started, without handshakes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ByteCounts {
    /// Sent to other organizations.
    pub external_sent: u64,
    /// Received from other organizations.
    pub external_received: u64,
    /// Sent to this organization's other nodes.
    pub internal_sent: u64,
    /// Received from this organization's other nodes.
    pub internal_received: u64,
}

/// A node's connections for one protocol. Clones share them. It runs until [`Endpoint::shutdown`]
/// or the end of its runtime.
#[derive(Clone)]
pub struct Endpoint(Arc<Shared>);

pub(crate) struct Shared {
    pub(crate) local: NodeId,
    local_address: Option<SocketAddr>,
    pub(crate) protocol: &'static str,
    pub(crate) runtime: Handle,
    pub(crate) wake_list: Arc<WakeList>,
    key: Arc<NodeKey>,
    verifier: Arc<PeerVerifier>,
    pub(crate) server_config: Arc<ServerConfig>,
    pub(crate) connector: TlsConnector,
    pub(crate) secondary_protocol: Option<&'static str>,
    /// Gets the accepted connections that do not ask for `protocol`.
    pub(crate) secondary_endpoint: SetOnce<Arc<Shared>>,
    /// Locked before `links` where both are held.
    pub(crate) trust: Arc<RwLock<Trust>>,
    pub(crate) links: RwLock<HashMap<NodeId, Arc<Link>>>,
    pub(crate) is_shut_down: AtomicBool,
    pub(crate) faults: Option<Faults>,
    pub(crate) cookies: CookieJar,
    pub(crate) clock: TickClock,
    idle_timeout: watch::Sender<Duration>,
    /// Dropping a sender cancels the task that dials that target.
    dialers: Mutex<HashMap<(NodeId, String), watch::Sender<()>>>,
    pub(crate) dial_errors: Mutex<HashMap<NodeId, String>>,
    pub(crate) link_faults: Mutex<LinkFaults>,
    background_tasks: Mutex<JoinSet<()>>,
    external_counters: Counters,
    internal_counters: Counters,
}

impl Endpoint {
    /// Starts the endpoint on the current Tokio runtime. Its methods may be called from any thread.
    pub fn start(config: EndpointConfig, handler: Arc<dyn Handler>) -> Result<Self, StartError> {
        let (endpoint, poller) = Self::start_with_poller(config)?;
        tokio::spawn(poller.deliver_events(handler));
        Ok(endpoint)
    }

    /// Like [`Self::start`], but no task transfers frames. The caller does that
    /// with the [`Poller`], on the current runtime.
    pub fn start_with_poller(config: EndpointConfig) -> Result<(Self, Poller), StartError> {
        let local = config.local;
        let identity = TlsIdentity {
            certificate_chain: config.certificate_chain,
            private_key: config.private_key,
        };
        let key = Arc::new(NodeKey::new(local, identity)?);
        let trust = Arc::new(RwLock::new(config.trust));
        let verifier = Arc::new(PeerVerifier {
            trust: trust.clone(),
            proven_time: RwLock::new(Timestamp::MIN),
        });
        let (server_config, connector) =
            configure_tls(key.clone(), &[config.protocol], verifier.clone())?;
        let listener = config.listen.map(|address| {
            bind_listener(address).map_err(|cause| StartError::Listen { address, cause })
        });
        let listener = listener.transpose()?;
        let clock = TickClock::new();
        let timer = WakeTimer::new(clock).map_err(StartError::Timer)?;
        let shared = Arc::new(Shared {
            local,
            local_address: listener
                .as_ref()
                .and_then(|socket| socket.local_addr().ok()),
            protocol: config.protocol,
            runtime: Handle::current(),
            wake_list: Arc::default(),
            key,
            verifier,
            server_config,
            connector,
            secondary_protocol: config.secondary_protocol,
            secondary_endpoint: SetOnce::new(),
            trust,
            links: RwLock::default(),
            is_shut_down: AtomicBool::new(false),
            faults: config.faults,
            cookies: CookieJar::new(),
            clock,
            idle_timeout: watch::Sender::new(DEFAULT_IDLE_TIMEOUT),
            dialers: Mutex::default(),
            dial_errors: Mutex::default(),
            link_faults: Mutex::default(),
            background_tasks: Mutex::default(),
            external_counters: Counters::default(),
            internal_counters: Counters::default(),
        });
        {
            let mut tasks = shared.background_tasks.lock();
            tasks.spawn(shared.clone().close_idle_links());
            tasks.spawn(shared.clone().apply_faults());
            if let Some(listener) = listener {
                tasks.spawn(accept_connections(shared.clone(), listener));
            }
        }
        Ok((Self(shared.clone()), Poller::new(shared, timer)))
    }

    /// Makes this endpoint's listener pass connections that ask for another protocol to `secondary`,
    /// which may pass them on in the same way.
    ///
    /// Only the TLS ClientHello is read here. The handshake and all traffic use the runtime, trust
    /// and faults of `secondary`. Until this call, such connections wait.
    ///
    /// # Panics
    /// If that protocol is not [`EndpointConfig::secondary_protocol`], or on a second call.
    pub fn share_listener(&self, secondary: &Endpoint) {
        assert_eq!(self.0.secondary_protocol, Some(secondary.0.protocol));
        let result = self.0.secondary_endpoint.set(secondary.0.clone());
        assert!(result.is_ok(), "the listener is already shared");
    }

    /// Queues `frame` for `peer` without blocking. All frames queued before the endpoint's poller
    /// next runs leave in one system call.
    ///
    /// Returns false, and drops the frame, if the peer is not connected, the queue holds
    /// [`crate::MAX_QUEUED_BYTES`], or the frame exceeds [`MAX_FRAME_BYTES`].
    pub fn send(&self, peer: NodeId, frame: Bytes) -> bool {
        self.send_with_deadline(peer, frame, None)
    }

    /// Like [`Self::send`], but a congested link drops `frame` instead of writing it after `deadline`.
    /// See [`crate::MAX_EXPIRED_BYTES`]. Deadlines must not decrease from one frame to the next.
    pub fn send_with_deadline(
        &self,
        peer: NodeId,
        frame: Bytes,
        deadline: Option<Instant>,
    ) -> bool {
        let links = self.0.links.read();
        let Some(link) = links.get(&peer) else {
            return false;
        };
        let Some(delay) = self.0.prepare_frame(link, &frame) else {
            return false;
        };
        let result = self.0.queue_frame(link, frame, delay, deadline);
        if result == Some(true) {
            link.wake_poller();
        }
        result.is_some()
    }

    /// Replaces the set of peers to dial, each with its `host:port`. Unchanged targets keep their
    /// connections, and removed ones are disconnected. Only one side of a pair may dial.
    pub fn set_dial_targets(&self, targets: Vec<(NodeId, String)>) {
        let mut dialers = self.0.dialers.lock();
        dialers.retain(|target, _| targets.contains(target));
        for (peer, address) in targets {
            dialers.entry((peer, address.clone())).or_insert_with(|| {
                let (sender, cancellation) = watch::channel(());
                let dialer = dial_repeatedly(self.0.clone(), peer, address, cancellation);
                self.0.runtime.spawn(dialer);
                sender
            });
        }
    }

    /// Returns why the latest attempt to dial `peer` failed, or `None` if it succeeded or there was none.
    pub fn get_dial_error(&self, peer: NodeId) -> Option<String> {
        self.0.dial_errors.lock().get(&peer).cloned()
    }

    /// Replaces the trust, and closes the connections whose certificates it rejects.
    pub fn set_trust(&self, trust: Trust) {
        *self.0.trust.write() = trust;
        let trust = self.0.trust.read();
        for link in self.0.links.read().values() {
            if let Err(error) = trust.verify_certificate(&link.certificate) {
                link.close(error.into());
            }
        }
    }

    /// Uses `identity` for later handshakes and signatures. Open connections continue. Fails without a change.
    pub fn set_identity(&self, identity: TlsIdentity) -> Result<(), StartError> {
        self.0.key.set_identity(identity)
    }

    /// Returns the certificate of later handshakes.
    pub fn get_certificate(&self) -> CertificateDer<'static> {
        self.0.key.get_current().cert[0].clone()
    }

    /// Returns a signer that always has this endpoint's current certificate.
    pub fn create_signer(&self) -> NodeSigner {
        NodeSigner(self.0.key.clone())
    }

    /// Sets a time that has certainly passed. A handshake fails if the peer's certificate expired before it.
    /// The first call, and one after a gap, also closes the connections of such peers.
    pub fn set_proven_time(&self, time: Timestamp) {
        let previous = std::mem::replace(&mut *self.0.verifier.proven_time.write(), time);
        if time.duration_since(previous) > MAX_PROVEN_TIME_STEP {
            for link in self.0.links.read().values() {
                if let Err(error) = self.0.verifier.check_expiry(&link.certificate) {
                    link.close(error.into());
                }
            }
        }
    }

    /// Replaces [`DEFAULT_IDLE_TIMEOUT`].
    pub fn set_idle_timeout(&self, idle_timeout: Duration) {
        self.0.idle_timeout.send_replace(idle_timeout);
    }

    /// Closes the connection to `peer` and discards its queue. The dialing side reconnects.
    pub fn disconnect(&self, peer: NodeId) {
        self.0.close_link_if(peer, |_| true);
    }

    /// Stops listening and dialing, and closes all connections.
    pub fn shutdown(&self) {
        self.0.shutdown();
    }

    /// Returns the bound address, or `None` if the endpoint does not listen.
    pub fn local_address(&self) -> Option<SocketAddr> {
        self.0.local_address
    }

    /// Returns whether `send` can currently queue frames for `peer`.
    pub fn is_connected(&self, peer: NodeId) -> bool {
        let links = self.0.links.read();
        links.get(&peer).is_some_and(|link| link.is_open())
    }

    /// Returns the faults since the previous call.
    pub fn take_link_faults(&self) -> LinkFaults {
        std::mem::take(&mut self.0.link_faults.lock())
    }

    /// Returns the size of the send queue of `peer`, by which a bulk sender can limit its rate.
    pub fn get_queued_bytes(&self, peer: NodeId) -> usize {
        let links = self.0.links.read();
        links.get(&peer).map_or(0, |link| link.get_queued_bytes())
    }

    /// Returns the traffic so far.
    pub fn get_byte_counts(&self) -> ByteCounts {
        ByteCounts {
            external_sent: self.0.external_counters.bytes_sent.load(Relaxed),
            external_received: self.0.external_counters.bytes_received.load(Relaxed),
            internal_sent: self.0.internal_counters.bytes_sent.load(Relaxed),
            internal_received: self.0.internal_counters.bytes_received.load(Relaxed),
        }
    }
}

impl Shared {
    pub(crate) fn shutdown(&self) {
        self.is_shut_down.store(true, Relaxed);
        self.dialers.lock().clear();
        self.background_tasks.lock().abort_all();
        for link in self.links.read().values() {
            link.close(ConnectionError::ClosedLocally);
        }
        self.wake_list.wake_peer(self.local);
    }

    pub(crate) fn get_counters(&self, peer: NodeId) -> &Counters {
        if Organization::from(peer) == Organization::from(self.local) {
            &self.internal_counters
        } else {
            &self.external_counters
        }
    }

    /// Captures an outbound `frame` and returns its injected delay, or `None` if it is too large.
    pub(crate) fn prepare_frame(&self, link: &Link, frame: &[u8]) -> Option<Duration> {
        if frame.len() > MAX_FRAME_BYTES {
            tracing::error!(peer = %link.peer, frame_bytes = frame.len(), "dropped an oversized frame");
            return None;
        }
        Some(self.faults.as_ref().map_or(Duration::ZERO, |faults| {
            faults.capture_frame(Direction::Sent, link.peer, self.protocol, frame);
            link.outbound_delay.sample_delay() + faults.get_extra_delay()
        }))
    }

    /// Queues a prepared `frame`. Returns `None` if it is dropped, and otherwise whether the poller must
    /// attend to the link.
    pub(crate) fn queue_frame(
        &self,
        link: &Link,
        frame: Bytes,
        delay: Duration,
        deadline: Option<Instant>,
    ) -> Option<bool> {
        // An injected delay stands for time on the wire, not in this queue.
        let deadline = deadline.map(|deadline| deadline + delay);
        let result = link.queue_frame(frame, self.clock.compute_due_tick(delay), deadline);
        if let Err(SendError::QueueFull) = result {
            metrics::counter!("nilhaven_transport_dropped_frames_total").increment(1);
        }
        self.get_counters(link.peer)
            .frames_sent
            .fetch_add(result.is_ok().into(), Relaxed);
        result.ok()
    }

    pub(crate) fn compute_inbound_due_tick(&self, link: &Link) -> Tick {
        self.faults.as_ref().map_or(0, |faults| {
            let delay = link.inbound_delay.sample_delay() + faults.get_extra_delay();
            self.clock.compute_due_tick(delay)
        })
    }

    pub(crate) fn close_link_if(&self, peer: NodeId, should_close: impl Fn(&Link) -> bool) {
        if let Some(link) = self.links.read().get(&peer)
            && should_close(link)
        {
            link.close(ConnectionError::ClosedLocally);
        }
    }

    pub(crate) async fn wait_until_healed(&self, peer: Option<NodeId>) {
        if let Some(faults) = &self.faults {
            faults.wait_until_healed(peer).await;
        }
    }

    /// Counts checks instead of elapsed time, so a process that resumes from a pause reads its
    /// sockets before it considers any peer idle. Each check also updates the metrics.
    async fn close_idle_links(self: Arc<Self>) {
        let mut idle_timeout = self.idle_timeout.subscribe();
        loop {
            let period = *idle_timeout.borrow_and_update() / IDLE_CHECKS_PER_TIMEOUT;
            let has_changed = tokio::time::timeout(period, idle_timeout.changed()).await;
            if has_changed.is_ok() {
                continue;
            }
            self.external_counters.flush_metrics(self.protocol);
            self.internal_counters.flush_metrics(self.protocol);
            for link in self.links.read().values() {
                if link.count_idle_check() > IDLE_CHECKS_PER_TIMEOUT {
                    link.close(ConnectionError::Idle);
                }
            }
        }
    }

    /// Resumes the connections when a partition changes, and applies an injected rollback.
    async fn apply_faults(self: Arc<Self>) {
        let Some(faults) = &self.faults else {
            return;
        };

        let (mut changes, mut was_rolled_back) = (faults.subscribe_to_partitions(), false);
        loop {
            if faults.is_memory_rolled_back() && !std::mem::replace(&mut was_rolled_back, true) {
                (self.links.read().values())
                    .for_each(|link| link.close(ConnectionError::ClosedLocally));
                self.cookies.forget_sent();
            }
            self.links
                .read()
                .values()
                .for_each(|link| link.wake_poller());
            if changes.changed().await.is_err() {
                break;
            }
        }
    }
}
