//! Starts a member node, and routes its frames and timers.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use crate::clock::read_clocks;
use crate::{Manifests, Network, claim_data_directory, set_query_rate};
use nilhaven_config::MemberConfig;
use nilhaven_crypto::FingerprintKey;
use nilhaven_manifest::{Manifest, MemberId, MemberSecrets, NodeId};
use nilhaven_protocol::member::{AggregatorNode, Gateway};
use nilhaven_protocol::message::{AggregatorMessage, Message};
use nilhaven_protocol::time::{PING_INTERVAL, QUERY_DEADLINE};
use nilhaven_protocol::tuning::Tuning;
use nilhaven_scoring::Scorer;
use nilhaven_store::{Store, StoreConfig};
use nilhaven_transport::{Event, Trust};

use crate::member::admission::AdmissionControl;
use crate::member::exchange::Exchange;
use crate::member::fresh_start::FreshStartRecorder;
use crate::member::responder::Responder;
use crate::member::tokenizer::Tokenizer;

/// How often the store's readiness is checked and pings are considered.
const TICK_INTERVAL: Duration = Duration::from_micros(PING_INTERVAL / 2);

/// The longest that a starting node delays its HTTP server for its links and its store.
const START_TIMEOUT: Duration = Duration::from_secs(1);

/// A running member node.
pub struct Node {
    /// The member's name and the node's number, such as `m00-1`.
    pub name: String,
    pub member: MemberId,
    /// The number of the member's nodes.
    pub replica_count: usize,
    pub exchange: Arc<Exchange>,
    pub manifests: Arc<Manifests<MemberSecrets>>,
    pub tokenizer: Tokenizer,
    pub responder: Arc<Responder>,
    pub store: Store,
    pub admission: AdmissionControl,
    pub fingerprint_key: FingerprintKey,
    is_draining: AtomicBool,
}

impl Node {
    /// Opens the node's store and links, and starts its tasks on the current runtime.
    pub fn start(config: &MemberConfig, tuning: Tuning) -> anyhow::Result<Arc<Self>> {
        let identity = config.load_identity()?;
        let (member, encryption_key) = (config.member, identity.encryption_key);
        let manifests = Manifests::load(&config.manifest_dir, move |manifest: &Manifest| {
            anyhow::ensure!(
                manifest.normalization_version == nilhaven_identifier::NORMALIZATION_VERSION,
                "the manifest needs normalization version {}, but this binary implements version {}",
                manifest.normalization_version,
                nilhaven_identifier::NORMALIZATION_VERSION
            );
            let entry = manifest.get_member(member);
            Ok(entry
                .map(|_| manifest.open_member_secrets(member, &encryption_key))
                .transpose()?)
        })?;
        let versions = manifests.get_versions();
        let manifest = &versions.get_newest().manifest;
        claim_data_directory(&config.data_dir, config.node_id(), manifest)?;
        let network = Network::new(config.node_id(), config.injection.as_ref())?;
        let scoring_injection = config
            .injection
            .as_ref()
            .and_then(|injection| injection.scoring.clone());
        let scorer = Scorer::new(&config.scorer, scoring_injection)?;
        let store = Store::start(StoreConfig {
            local: config.node_id(),
            peers: config.store.list_peers(),
            listen: config.store.listen,
            data_directory: config.data_dir.clone(),
            certificate_chain: identity.tls.certificate_chain.clone(),
            private_key: identity.tls.private_key.clone_key(),
            trust: Trust::from_manifest(manifest),
            faults: network.faults.clone(),
            scorer: config.scorer.clone(),
            options: Default::default(),
        })?;
        let mut gateway = Gateway::new(member, versions.clone(), rand::random());
        gateway.set_tuning(&tuning);
        let exchange = Arc::new(Exchange::new(network, gateway));
        let organization = manifest.get_member(member).map_or("", |entry| &entry.name);
        let node = Arc::new(Self {
            name: format!("{organization}-{}", config.node),
            member,
            replica_count: config.store.peers.len(),
            tokenizer: Tokenizer::new(Arc::clone(&exchange), &manifest.oprf.public_keys, &tuning),
            responder: Responder::new(Arc::clone(&exchange), store.clone(), scorer),
            exchange,
            manifests,
            store,
            fingerprint_key: identity.fingerprint_key,
            admission: AdmissionControl::new(&tuning),
            is_draining: AtomicBool::new(false),
        });
        metrics::counter!(crate::member::query::INVALID_VALUE_METRIC).increment(0);

        let exchange = Arc::clone(&node.exchange);
        node.store.set_unix_clock(Arc::new(move || {
            Some(exchange.read_gateway(|gateway| gateway.get_committee_unix_ms(read_clocks())))
        }));
        let handler = Arc::clone(&node);
        node.exchange
            .network
            .start(identity.tls, None, move |event| handler.handle_event(event))?;
        let follower = Arc::clone(&node);
        node.manifests.follow_versions(move |versions| {
            let manifest = &versions.get_newest().manifest;
            follower.store.set_trust(Trust::from_manifest(manifest));
            follower.exchange.network.apply_manifest(manifest);
            follower
                .exchange
                .update_gateway(|gateway, _, _| gateway.set_versions(versions));
        });
        tokio::spawn(Arc::clone(&node).run_ticks());
        Ok(node)
    }

    fn handle_event(&self, event: Event) {
        let (Event::Connected(peer) | Event::Disconnected(peer) | Event::Frame(peer, _)) = event;
        let Some(aggregator) = AggregatorNode::from_node_id(peer) else {
            return;
        };
        match event {
            Event::Connected(_) => {
                tracing::info!(%peer, "connected");
                self.exchange.update_gateway(|gateway, now, outbox| {
                    gateway.handle_connect(aggregator, now, outbox)
                });
                self.tokenizer.client.handle_connect(aggregator);
            }
            Event::Disconnected(_) => {
                tracing::info!(%peer, "disconnected");
                self.tokenizer.client.handle_disconnect(aggregator);
                self.exchange.update_gateway(|gateway, now, outbox| {
                    gateway.handle_disconnect(aggregator, now, outbox)
                });
            }
            Event::Frame(_, frame) => match self.exchange.network.decode_frame(peer, &frame) {
                Some(Message::Aggregator(message)) => self.handle_message(aggregator, message),
                Some(Message::Manifest(message)) => {
                    self.manifests
                        .handle_message(&self.exchange.network, peer, message)
                }
                _ => {}
            },
        }
    }

    fn handle_message(&self, sender: AggregatorNode, message: AggregatorMessage) {
        match message {
            AggregatorMessage::Batch(batch) => {
                return self.responder.handle_batch(sender.into(), batch);
            }
            AggregatorMessage::Status(ref status) => {
                set_query_rate(status.query_rate);
                let peer = NodeId::from(sender);
                self.manifests.observe_version(
                    &self.exchange.network,
                    peer,
                    status.manifest_version,
                );
            }
            AggregatorMessage::Evaluated {
                request_id,
                result: Ok(ref elements),
                ..
            } => {
                self.tokenizer
                    .client
                    .check_canary(sender, request_id, elements);
            }
            _ => {}
        }
        self.exchange.update_gateway(|gateway, now, outbox| {
            gateway.handle_message(sender, message, now, outbox)
        });
    }

    fn handle_tick(&self) {
        let is_ready = self.store.is_ready() && !self.is_draining.load(Ordering::Relaxed);
        self.exchange
            .update_gateway(|gateway, now, outbox| gateway.handle_tick(is_ready, now, outbox));
        self.tokenizer.client.send_canaries();
    }

    async fn run_ticks(self: Arc<Self>) {
        let mut recorder = FreshStartRecorder::default();
        loop {
            self.handle_tick();
            recorder.record_change(&self.exchange, &self.store);
            tokio::time::sleep(TICK_INTERVAL).await;
        }
    }

    /// Waits up to [`START_TIMEOUT`] for the links and the store. Until the node listens, clients fail over to its
    /// siblings at once; a listening node would refuse queries without links, and be slow while it starts.
    pub async fn wait_for_start(&self) {
        let deadline = Instant::now() + START_TIMEOUT;
        let has_quorums = || {
            self.exchange
                .read_gateway(|gateway| gateway.has_quorums(read_clocks()))
        };
        while Instant::now() < deadline && !(has_quorums() && self.store.is_ready()) {
            tokio::time::sleep(START_TIMEOUT / 50).await;
        }
    }

    /// Tells coordinators to use the member's other nodes, and answers the batches still on their way.
    pub async fn drain(&self) {
        self.is_draining.store(true, Ordering::Relaxed);
        self.handle_tick();
        tokio::time::sleep(Duration::from_micros(QUERY_DEADLINE / 2)).await;
    }
}
