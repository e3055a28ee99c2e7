//! Scatter-gather with a deadline quorum, for one query or for a batch.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nilhaven_api::{IdentifierResult, RefusalCause};
use nilhaven_config::MemberConfig;
use nilhaven_http::{QueryOutcome, ValidQuery};
use nilhaven_manifest::{Manifest, MemberId, NodeId, Policy};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout_at};
use tokio_rustls::TlsConnector;

use super::connection::Dialer;
use super::link::{Link, request_member_levels};
use super::responder::get_round_trip;
use crate::history::hash_identifier;
use crate::topology::{Mode, Topology};

/// The 200 ms deadline, less a margin for the HTTP exchange.
const CUT_OFF: Duration = Duration::from_millis(190);
/// Further queries are refused as `overloaded`. It allows 20,000 queries/s at one node.
const MAX_QUERIES_IN_FLIGHT: usize = 4096;
const HASH_LENGTH: usize = 16;

pub struct Gateway {
    /// Each member's replicas in order of preference. The node's own member is included.
    members: Vec<Vec<Arc<Link>>>,
    min_responders: u16,
    member_count: u16,
    policy: Policy,
    admission: Semaphore,
    /// `None` in unary mode.
    batch_queue: Option<mpsc::Sender<QueuedQuery>>,
    external_byte_count: Arc<AtomicU64>,
}

struct QueuedQuery {
    hashes: Vec<u8>,
    cut_off: Instant,
    reply: oneshot::Sender<QueryOutcome>,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    score_sum: u32,
    flagged_by: u32,
}

impl Gateway {
    pub fn start(
        config: &MemberConfig,
        topology: &Topology,
        manifest: &Manifest,
        connector: &TlsConnector,
    ) -> Arc<Self> {
        let external_byte_count = Arc::<AtomicU64>::default();
        let start_links = |(addresses, member): (&Vec<_>, MemberId)| {
            let hedge_timeout = get_round_trip(config, member)
                + Duration::from_millis(topology.options.hedge_margin_ms.into());
            let mut links: Vec<_> = addresses
                .iter()
                .zip(0..)
                .map(|(&address, node)| Dialer {
                    local_member: config.member,
                    remote: NodeId::Member { member, node },
                    address,
                    mode: topology.options.mode,
                    connector: connector.clone(),
                    byte_count: if member == config.member {
                        Arc::default()
                    } else {
                        external_byte_count.clone()
                    },
                })
                .map(|dialer| Link::start(dialer, hedge_timeout))
                .collect();
            // A fixed first choice keeps calls on few connections, where their writes can coalesce.
            links.rotate_left(config.node.into());
            links
        };
        let members = topology
            .addresses
            .iter()
            .zip((0..).map(MemberId))
            .map(start_links)
            .collect();
        let (sender, receiver) = mpsc::channel(MAX_QUERIES_IN_FLIGHT);
        let gateway = Arc::new(Self {
            members,
            min_responders: manifest.min_responders,
            member_count: manifest.members.len() as u16,
            policy: manifest.policy,
            admission: Semaphore::new(MAX_QUERIES_IN_FLIGHT),
            batch_queue: matches!(topology.options.mode, Mode::Batched { .. }).then_some(sender),
            external_byte_count,
        });
        if let Mode::Batched { batch_interval_ms } = topology.options.mode {
            tokio::spawn(
                gateway
                    .clone()
                    .dispatch_batches(receiver, Duration::from_millis(batch_interval_ms.into())),
            );
        }
        gateway
    }

    /// Returns whether every link is available, so that no handshake falls into a measurement.
    pub fn is_fully_connected(&self) -> bool {
        self.members
            .iter()
            .flatten()
            .all(|link| link.is_available())
    }

    pub fn get_external_byte_count(&self) -> u64 {
        self.external_byte_count.load(Relaxed)
    }

    pub async fn answer_query(&self, query: ValidQuery) -> QueryOutcome {
        let overloaded = || self.create_refusal(RefusalCause::Overloaded);
        let Ok(_permit) = self.admission.try_acquire() else {
            return overloaded();
        };
        let hashes: Vec<u8> = query
            .identifiers
            .iter()
            .flat_map(|identifier| hash_identifier(identifier).0)
            .collect();
        let cut_off = Instant::from_std(query.received_at) + CUT_OFF;
        let Some(queue) = &self.batch_queue else {
            let (responders, tallies) = self.gather_tallies(hashes.into(), cut_off).await;
            return self.create_outcome(responders, &tallies);
        };
        let (reply, outcome) = oneshot::channel();
        if queue
            .try_send(QueuedQuery {
                hashes,
                cut_off,
                reply,
            })
            .is_err()
        {
            return overloaded();
        }
        outcome
            .await
            .expect("every batch replies to all of its queries")
    }

    async fn dispatch_batches(
        self: Arc<Self>,
        mut queue: mpsc::Receiver<QueuedQuery>,
        interval: Duration,
    ) {
        let mut batch = Vec::new();
        while queue.recv_many(&mut batch, MAX_QUERIES_IN_FLIGHT).await > 0 {
            tokio::spawn(self.clone().answer_batch(std::mem::take(&mut batch)));
            sleep(interval).await;
        }
    }

    async fn answer_batch(self: Arc<Self>, batch: Vec<QueuedQuery>) {
        let hashes: Vec<u8> = batch
            .iter()
            .flat_map(|query| &query.hashes)
            .copied()
            .collect();
        let (responders, tallies) = self.gather_tallies(hashes.into(), batch[0].cut_off).await;
        let mut remaining = tallies.as_slice();
        for query in batch {
            let query_tallies;
            (query_tallies, remaining) = remaining.split_at(query.hashes.len() / HASH_LENGTH);
            // The HTTP client may have disconnected.
            let _ = query
                .reply
                .send(self.create_outcome(responders, query_tallies));
        }
    }

    /// Adds up responses until every expected member has responded or `cut_off` has passed.
    async fn gather_tallies(&self, hashes: Bytes, cut_off: Instant) -> (u16, Vec<Tally>) {
        let mut tallies = vec![Tally::default(); hashes.len() / HASH_LENGTH];
        let mut responders = 0;
        let mut responses: FuturesUnordered<_> = self
            .members
            .iter()
            .map(|replicas| request_member_levels(replicas, &hashes))
            .collect();
        let add_responses = async {
            while let Some(response) = responses.next().await {
                let Some(levels) = response.filter(|levels| levels.len() == tallies.len()) else {
                    continue;
                };
                responders += 1;
                for (tally, level) in tallies.iter_mut().zip(levels) {
                    tally.score_sum += u32::from(level);
                    tally.flagged_by += u32::from(level > 0);
                }
            }
        };
        // A timeout only ends the gathering; the responder count decides the outcome.
        let _ = timeout_at(cut_off, add_responses).await;
        (responders, tallies)
    }

    fn create_outcome(&self, responders: u16, tallies: &[Tally]) -> QueryOutcome {
        if responders < self.min_responders {
            return self.create_refusal(RefusalCause::TooFewResponders);
        }
        let identifiers = tallies
            .iter()
            .map(
                |&Tally {
                     score_sum,
                     flagged_by,
                 }| IdentifierResult {
                    verdict: self.policy.classify(score_sum, flagged_by),
                    score_sum,
                    flagged_by,
                    is_tampered: false,
                },
            )
            .collect();
        QueryOutcome::Verdict {
            may_include_expired: false,
            may_use_former_report_age: false,
            responders,
            members_counted: responders,
            member_count: self.member_count,
            min_responders: self.min_responders,
            identifiers,
        }
    }

    fn create_refusal(&self, cause: RefusalCause) -> QueryOutcome {
        QueryOutcome::Refusal {
            cause,
            is_final: cause == RefusalCause::TooFewResponders,
            min_responders: self.min_responders,
        }
    }
}
