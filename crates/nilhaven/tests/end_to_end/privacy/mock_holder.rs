//! A member node in the test process, which holds real tables and can answer from them incorrectly.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use nilhaven_config::MemberConfig;
use nilhaven_crypto::Token;
use nilhaven_crypto::sharing::{Contribution, FieldElement, Nonce, reconstruct_contribution};
use nilhaven_manifest::{MemberSecrets, NodeId};
use nilhaven_protocol::message::*;
use nilhaven_protocol::query::{Fingerprint, QueryId, QueryKey};
use nilhaven_protocol::timing::QUERY_DEADLINE;
use nilhaven_publishing::StandbyMember;
use nilhaven_standby::{HolderKind, Holdings};
use nilhaven_transport::Event;

use super::{create_standby_member, get_member_node, open_member_secrets};
use crate::harness::{DialingEndpoint, TestCluster};

const PING_INTERVAL: Duration = Duration::from_millis(20);
const COORDINATOR: NodeId = NodeId::Aggregator {
    aggregator: 0,
    committee: 0,
};

/// How the holder answers standby requests. Altered words are those of tokens that nobody has
/// reported, so they decode to level 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Correct,
    AlteredWords,
    NoReply,
    /// Answers a request for the hash with altered words, and one for the words with the correct hash.
    SwappedParts,
}

pub struct MockHolder<'a> {
    pub behaviour: Behaviour,
    /// Its own member's value for every token.
    pub value: FieldElement,
    /// The round trip in its pings. A coordinator asks the nearest holder for words, and the next for a hash.
    pub round_trip_us: u32,
    /// The number of standby requests that it has received for each part.
    pub request_counts: BTreeMap<Part, usize>,
    cluster: &'a TestCluster,
    config: MemberConfig,
    secrets: MemberSecrets,
    standby: StandbyMember,
    holdings: Holdings,
    query_link: DialingEndpoint,
    standby_link: DialingEndpoint,
    /// Each event with the protocol of its link.
    events: mpsc::Receiver<(&'static str, Event)>,
    started_at: Instant,
    next_ping_at: Instant,
    /// The coordinator's monotonic clock in its latest status.
    coordinator_time: u64,
    shares: Vec<(u8, QueryShares)>,
}

impl<'a> MockHolder<'a> {
    /// Replaces the only node of member `member_index`. Its own levels are 0 from then on.
    pub fn replace_node(cluster: &'a TestCluster, member_index: usize) -> Self {
        let node = get_member_node(cluster, member_index);
        cluster.processes.kill_node(&node.name).unwrap();
        let config = MemberConfig::load(&node.config).unwrap();
        let manifest = cluster.processes.get_prepared().manifest.manifest();
        let (sender, events) = mpsc::channel();
        let [query_link, standby_link] =
            [WIRE_PROTOCOL, nilhaven_publishing::WIRE_PROTOCOL].map(|protocol| {
                let sender = sender.clone();
                let handler = Arc::new(move |event| drop(sender.send((protocol, event))));
                let identity = config.load_identity().unwrap().tls;
                let targets = (0..).zip(&manifest.aggregators).map(|(aggregator, entry)| {
                    (
                        NodeId::Aggregator {
                            aggregator,
                            committee: 0,
                        },
                        entry.addresses[0].clone(),
                    )
                });
                DialingEndpoint::dial_all(
                    cluster,
                    config.node_id(),
                    identity,
                    protocol,
                    targets.collect(),
                    handler,
                )
            });
        Self {
            behaviour: Behaviour::Correct,
            value: FieldElement::ZERO,
            round_trip_us: 0,
            request_counts: BTreeMap::new(),
            cluster,
            config,
            secrets: open_member_secrets(cluster, member_index),
            standby: create_standby_member(cluster, member_index),
            holdings: Holdings::default(),
            query_link,
            standby_link,
            events,
            started_at: Instant::now(),
            next_ping_at: Instant::now(),
            coordinator_time: 0,
            shares: Vec::new(),
        }
    }

    /// Returns the sums of one query, or `None` if it gets none within twice its deadline.
    pub fn run_query(&mut self, tokens: &[Token]) -> Option<Vec<FieldElement>> {
        let start = Instant::now();
        // The coordinator's clock and this node's round trip must be current.
        while start.elapsed() < 2 * PING_INTERVAL {
            self.handle_next_event();
        }
        let manifest = self.cluster.processes.get_prepared().manifest.manifest();
        let (query_id, fingerprint) = (
            QueryId(uuid::Uuid::now_v7().into_bytes()),
            Fingerprint(rand::random()),
        );
        let key = QueryKey {
            query_id,
            member: self.config.member,
        };
        let labels = key.derive_labels(&fingerprint, manifest.version, tokens.len());
        let sum_keys = manifest.derive_sum_keys(&self.secrets.sealing_key, &labels, tokens);
        let seal_token = |(label, token)| self.secrets.sealing_key.seal(label, token);
        let submit = Submit {
            batch_at: None,
            query_id,
            fingerprint,
            manifest_version: manifest.version,
            sealed_tokens: labels.iter().zip(tokens).map(seal_token).collect(),
            is_retry_only: false,
            lookup_epoch: None,
            requires_complete: false,
            is_background: false,
            cut_off: self.coordinator_time + QUERY_DEADLINE / 2,
            expires_at: self.coordinator_time + QUERY_DEADLINE,
            failed_coordinators: 0,
            successors: Successors::new(),
            share_slacks: ShareSlacks::default(),
        };
        self.send_message(COORDINATOR, MemberMessage::Submit(submit));
        while start.elapsed() < Duration::from_micros(2 * QUERY_DEADLINE) {
            self.handle_next_event();
            self.shares.retain(|(_, vote)| vote.query_id == query_id);
            let ballot = self.shares.iter().map(|(_, vote)| vote.ballot).max();
            self.shares
                .retain(|(_, vote)| Some(vote.ballot) == ballot && vote.counts.is_some());
            if self.shares.len() >= manifest.threshold().into() {
                let live_count = self.shares[0].1.counts?.live;
                let open_sum = |index: usize| {
                    let points = self
                        .shares
                        .iter()
                        .map(|(aggregator, vote)| (*aggregator, vote.shares[index]));
                    sum_keys[index].decode_sum(reconstruct_contribution(points), live_count)
                };
                return Some((0..tokens.len()).map(open_sum).collect());
            }
        }
        None
    }

    /// Waits up to [`PING_INTERVAL`] for one event, and sends what is due.
    pub fn handle_next_event(&mut self) {
        let event = self.events.recv_timeout(self.next_ping_at - Instant::now());
        let now = self.started_at.elapsed().as_micros() as u64;
        match event {
            Ok((WIRE_PROTOCOL, Event::Frame(peer, frame))) => {
                for message in Message::decode_frame(peer, self.config.node_id(), &frame) {
                    self.handle_message(peer, message.unwrap());
                }
            }
            Ok((WIRE_PROTOCOL, _)) | Err(_) => {}
            Ok((_, Event::Frame(peer, frame))) => {
                self.standby.handle_frame(peer, &frame, now).unwrap()
            }
            Ok((_, Event::Connected(peer))) => self.standby.handle_connect(peer),
            Ok((_, Event::Disconnected(peer))) => self.standby.handle_disconnect(peer),
        }
        self.standby.handle_timeout(now);
        if let Some(holdings) = self.standby.poll_holdings() {
            self.holdings = holdings;
        }
        while let Some(transmit) = self.standby.poll_transmit() {
            self.standby_link
                .endpoint
                .send(transmit.destination, transmit.frame);
        }
        if Instant::now() >= self.next_ping_at {
            self.next_ping_at = Instant::now() + PING_INTERVAL;
            let ping = Ping {
                sent_at: now,
                round_trip: Some(self.round_trip_us),
                min_round_trip: self.round_trip_us,
                known_run_id: None,
                suspect_ids: Default::default(),
                manifest_version: self
                    .cluster
                    .processes
                    .get_prepared()
                    .manifest
                    .manifest()
                    .version,
                is_responder_ready: true,
                is_uplink: true,
            };
            for entry in &self.cluster.file.aggregators {
                self.send_message(entry.node.node_id, MemberMessage::Ping(ping.clone()));
            }
        }
    }

    fn send_message(&self, peer: NodeId, message: MemberMessage) {
        self.query_link
            .endpoint
            .send(peer, Message::from(message).encode().into());
    }

    fn handle_message(&mut self, peer: NodeId, message: Message) {
        let (Message::Aggregator(message), NodeId::Aggregator { aggregator, .. }) = (message, peer)
        else {
            return;
        };
        match message {
            AggregatorMessage::Status(status) if peer == COORDINATOR => {
                self.coordinator_time = status.now.monotonic
            }
            AggregatorMessage::Shares(vote) => self.shares.push((aggregator, vote)),
            AggregatorMessage::Batch(request) => {
                for reply in self.answer_batch(&request) {
                    let batch_id = request.batch.batch_id;
                    self.send_message(peer, MemberMessage::BatchReply { batch_id, reply });
                }
            }
            _ => {}
        }
    }

    fn answer_batch(&mut self, request: &BatchRequest) -> Vec<BatchReply> {
        let batch = &request.batch;
        let digest = batch.compute_digest(&self.cluster.processes.get_prepared().manifest.hash());
        let tokens = self
            .secrets
            .sealing_key
            .unseal_all(&batch.labels, &batch.sealed_tokens);
        let manifest = self.cluster.processes.get_prepared().manifest.manifest();
        let sum_keys = manifest.derive_sum_keys(&self.secrets.sealing_key, &batch.labels, &tokens);
        let mask_values = |digest, mut values: Vec<Contribution>| {
            let nonce = Nonce(rand::random());
            self.secrets
                .seeds
                .mask_contributions(&digest, nonce, &batch.labels, &mut values);
            MaskedValues {
                nonce,
                values,
                is_time_lagging: false,
            }
        };
        let mut replies = Vec::new();
        if request.needs_scores {
            replies.push(BatchReply::Scores(mask_values(
                digest,
                Vec::from_iter(
                    sum_keys
                        .iter()
                        .map(|key| key.encode_contribution(self.value, FieldElement::ZERO)),
                ),
            )));
        }
        for &StandbyRequest {
            owner,
            version_id,
            part,
        } in &request.standby_requests
        {
            *self.request_counts.entry(part).or_default() += 1;
            let (part, is_altered) = match (self.behaviour, part) {
                (Behaviour::NoReply, _) => continue,
                (Behaviour::Correct, _) => (part, false),
                (Behaviour::AlteredWords, _) => (part, true),
                (Behaviour::SwappedParts, Part::Hash) => (Part::Words, true),
                (Behaviour::SwappedParts, Part::Words) => (Part::Hash, false),
            };
            let reply = self.holdings.get(owner, version_id).map_or(
                StandbyReply::UnknownVersion,
                |version| {
                    let unreported = vec![Token([0; 16]); tokens.len()];
                    let tokens = if is_altered { &unreported } else { &tokens };
                    let encoded = version.encode_answer(&digest, batch.unix_ms, tokens, &sum_keys);
                    match part {
                        Part::Hash => StandbyReply::Hash(blake3::hash(&encoded.bytes).into()),
                        Part::Words => StandbyReply::Words(Words {
                            bytes: encoded.bytes,
                            negated_blinds: (version.kind() == HolderKind::Key).then(|| {
                                mask_values(
                                    derive_standby_digest(&digest, owner),
                                    encoded.negated_blinds,
                                )
                            }),
                        }),
                    }
                },
            );
            replies.push(BatchReply::Standby(owner, reply));
        }
        replies
    }
}
