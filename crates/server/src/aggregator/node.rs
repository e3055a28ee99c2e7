//! Routes an aggregator node's frames and timers to its state machines.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use crate::clock::{convert_to_instant, read_clocks, read_monotonic};
use crate::{Manifests, Network, claim_data_directory, set_query_rate};
use nilhaven_config::AggregatorConfig;
use nilhaven_manifest::{AggregatorSecrets, Manifest, NodeId};
use nilhaven_protocol::aggregator::{Coordinator, Position};
use nilhaven_protocol::member::AggregatorNode;
use nilhaven_protocol::message::{
    CoordinatorMessage, MemberMessage, Message, Outbox, OutgoingFrame,
};
use nilhaven_protocol::tuning::Tuning;
use nilhaven_transport::Event;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::aggregator::acceptor_thread::AcceptorThread;
use crate::aggregator::oprf_server::OprfServer;

/// A running aggregator node.
pub struct Node {
    pub position: Position,
    pub network: Network,
    pub manifests: Arc<Manifests<AggregatorSecrets>>,
    pub coordinator: Mutex<Coordinator>,
    pub acceptor: AcceptorThread,
    pub oprf_server: OprfServer,
    /// [`Coordinator::get_queue_time`] at the last tick.
    pub queue_time: AtomicU32,
    /// [`Coordinator::get_write_interval_ms`] at the last tick.
    write_interval_ms: AtomicU64,
    /// Notified when the coordinator needs its next tick sooner than it last said.
    tick_rescheduled: Notify,
}

impl Node {
    /// Opens the node's links and starts its tasks on the current runtime.
    pub fn start(config: &AggregatorConfig, tuning: Tuning) -> anyhow::Result<Arc<Self>> {
        let identity = config.load_identity()?;
        let (aggregator, encryption_key) = (config.aggregator, identity.encryption_key);
        let manifests = Manifests::load(&config.manifest_dir, move |manifest: &Manifest| {
            Ok(Some(
                manifest.open_aggregator_secrets(aggregator, &encryption_key)?,
            ))
        })?;
        let versions = manifests.get_versions();
        let manifest = &versions.get_newest().manifest;
        anyhow::ensure!(
            config.committee < manifest.committee_count(),
            "committee is {}, but manifest version {} has only {} committees",
            config.committee,
            manifest.version,
            manifest.committee_count()
        );
        claim_data_directory(&config.data_dir, config.node_id(), manifest)?;
        let position = Position {
            aggregator,
            committee: config.committee,
            aggregator_count: manifest.aggregator_count(),
        };
        let (acceptor, acceptor_inputs) = AcceptorThread::new();
        let coordinator = Coordinator::new(
            position,
            tuning,
            versions.clone(),
            rand::random(),
            read_monotonic(),
        );
        let node = Arc::new(Self {
            position,
            network: Network::new(config.node_id(), config.injection.as_ref())?,
            manifests,
            coordinator: Mutex::new(coordinator),
            acceptor,
            write_interval_ms: AtomicU64::new(0),
            oprf_server: OprfServer::new(identity.key_share, aggregator, versions.clone()),
            queue_time: AtomicU32::new(0),
            tick_rescheduled: Notify::new(),
        });

        let handler = Arc::clone(&node);
        node.network
            .start(identity.tls, Some(config.listen), move |event| {
                handler.handle_event(event)
            })?;
        let follower = Arc::clone(&node);
        node.manifests.follow_versions(move |versions| {
            follower
                .network
                .apply_manifest(&versions.get_newest().manifest);
            follower.oprf_server.set_versions(versions.clone());
            follower.coordinator.lock().set_versions(versions);
        });
        AcceptorThread::spawn(
            Arc::clone(&node),
            config.data_dir.join("decisions"),
            acceptor_inputs,
        )?;
        tokio::spawn(Arc::clone(&node).run_ticks());
        Ok(node)
    }

    fn handle_event(self: &Arc<Self>, event: Event) {
        match event {
            Event::Connected(peer) => tracing::debug!(%peer, "connected"),
            Event::Disconnected(peer) => {
                tracing::debug!(%peer, "disconnected");
                self.coordinator
                    .lock()
                    .handle_disconnect(peer, read_monotonic());
            }
            Event::Frame(sender, frame) => self.handle_frame(sender, &frame),
        }
    }

    fn handle_frame(self: &Arc<Self>, sender: NodeId, frame: &[u8]) {
        let Some(message) = self.network.decode_frame(sender, frame) else {
            return;
        };
        match (message, sender) {
            (Message::Member(MemberMessage::Evaluate(request)), NodeId::Member { member, .. }) => {
                self.handle_evaluate(member, sender, request);
            }
            (Message::Member(message), NodeId::Member { member, node }) => {
                if let MemberMessage::Ping(ping) = &message {
                    self.manifests
                        .observe_version(&self.network, sender, ping.manifest_version);
                }
                self.update_coordinator(|coordinator, outbox| {
                    coordinator.handle_member_message(member, node, message, read_clocks(), outbox);
                });
            }
            (Message::Coordinator(message), NodeId::Aggregator { aggregator, .. }) => {
                if let CoordinatorMessage::Heartbeat(heartbeat) = &message {
                    self.manifests.observe_version(
                        &self.network,
                        sender,
                        heartbeat.manifest_version,
                    );
                }
                self.update_coordinator(|coordinator, outbox| {
                    coordinator.handle_peer_message(aggregator, message, read_monotonic(), outbox);
                });
            }
            (
                Message::Acceptor(message),
                NodeId::Aggregator {
                    aggregator,
                    committee,
                },
            ) => {
                self.update_coordinator(|coordinator, _| {
                    coordinator.observe_acceptor_message(aggregator, &message, read_monotonic())
                });
                self.acceptor.push_message(
                    AggregatorNode {
                        committee,
                        aggregator,
                    },
                    message,
                );
            }
            (Message::Manifest(message), _) => {
                self.manifests
                    .handle_message(&self.network, sender, message)
            }
            _ => unreachable!("decoding checks the sender's role"),
        }
    }

    fn update_coordinator(self: &Arc<Self>, update: impl FnOnce(&mut Coordinator, &mut Outbox)) {
        let mut outbox = Outbox::default();
        {
            let mut coordinator = self.coordinator.lock();
            let next_tick = coordinator.get_next_tick();
            update(&mut coordinator, &mut outbox);
            if coordinator.get_next_tick() < next_tick {
                self.tick_rescheduled.notify_one();
            }
        }
        self.dispatch_frames(outbox);
    }

    /// Sends the frames of `outbox`, and handles those addressed to this node.
    pub fn dispatch_frames(self: &Arc<Self>, outbox: Outbox) {
        for frame in outbox.frames {
            if frame.destination == self.network.local {
                self.handle_frame(frame.destination, &frame.bytes);
            } else {
                self.send_frame(frame);
            }
        }
    }

    /// Sends `frame` to another node, or drops it if the link is down or full.
    pub fn send_frame(&self, frame: OutgoingFrame) {
        let interval_ms = frame.urgency.get_interval_count() * self.write_interval_ms.load(Relaxed);
        self.network
            .get_endpoint()
            .send_paced(frame.destination, frame.bytes, interval_ms);
    }

    async fn run_ticks(self: Arc<Self>) {
        loop {
            self.update_coordinator(|coordinator, outbox| {
                coordinator.handle_tick(read_clocks(), outbox);
                self.queue_time.store(coordinator.get_queue_time(), Relaxed);
                set_query_rate(coordinator.get_query_rate());
                self.write_interval_ms
                    .store(coordinator.get_write_interval_ms(), Relaxed);
            });
            let next_tick = convert_to_instant(self.coordinator.lock().get_next_tick());
            // Either end of the wait leads to a tick.
            let _ = tokio::time::timeout_at(next_tick, self.tick_rescheduled.notified()).await;
        }
    }
}
