//! The proposals that the aggregators accepted, collected from `GET /v1/decisions`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::convert::Infallible;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use http::Method;
use nilhaven_api::{Cover, DecisionRecord};
use nilhaven_decisions::format::StoredProposal;
use nilhaven_decisions::{DiskOptions, DiskStore};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::client::{HttpVersion, NodeClient, REQUEST_TIMEOUT, Request};
use crate::record::QueryKey;
use crate::workload::{Interval, Target, Workload, convert_to_us};
use crate::{BenchError, LoadRecord, NodeEndpoint, QueryIds, RunClock};

/// The span of query timestamps in one request. It bounds the size of a response.
const SLICE_US: u64 = 1_000_000;
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
/// How long after a run an aggregator may stay unreachable.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Collecting decisions costs the aggregators CPU time, so a run of up to this length collects them afterwards,
/// unless they could expire first.
const MAX_DEFERRED_COLLECTION_S: f64 = 300.0;

/// What a proposal asks the acceptors to decide.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Value {
    /// Too few members answered.
    Refusal,
    /// The sums of one batch.
    Batch {
        /// A checksum of the manifest version and the batch digest.
        digest: u64,
        /// The live members, in ascending order.
        answered: Box<[u16]>,
        /// The covered members, in ascending order.
        covered: Box<[Cover]>,
    },
}

/// One value under one ballot, for some queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The committee's index.
    pub committee: u8,
    /// Epoch, round and coordinator incarnation.
    pub ballot: [u64; 3],
    /// The value.
    pub value: Value,
    /// Bit `i` is set if aggregator `i` listed the proposal.
    pub acceptors: u16,
    /// The queries of this run that it decides.
    pub queries: Box<[QueryKey]>,
    /// Whether `acceptors` have only copied the proposal in a recovery, and so have not voted for it.
    pub is_copy: bool,
}

/// Returns the age at which a query's decision is collected during a run: after its last attempt can have been
/// decided, unless it would expire first.
fn get_collection_lag_us(workload: &Workload) -> u64 {
    let last_attempt_s =
        workload.queries.retry_after_ms[1] / 1e3 + 2.0 * REQUEST_TIMEOUT.as_secs_f64();
    convert_to_us(last_attempt_s.min(f64::from(workload.consortium.retention_s) / 2.0))
}

/// Gathers the proposals of one run from all aggregator nodes. Identical lines are stored once.
pub(crate) struct DecisionCollector {
    query_ids: QueryIds,
    nodes: Vec<NodeCursor>,
    /// By committee and hash of the line. Resizing a hash table would stall the monitor in a long run.
    proposals: Mutex<BTreeMap<(u8, [u8; blake3::OUT_LEN]), Proposal>>,
}

struct NodeCursor {
    target: Target,
    client: NodeClient,
    /// The node's decisions on earlier queries have been collected.
    collected_until_us: Mutex<u64>,
}

impl DecisionCollector {
    pub(crate) fn new(
        aggregators: &[NodeEndpoint],
        query_ids: QueryIds,
    ) -> Result<Self, BenchError> {
        let mut nodes = Vec::new();
        for endpoint in aggregators {
            let client = NodeClient::new(endpoint, HttpVersion::Http2)?;
            nodes.push(NodeCursor {
                target: endpoint.target,
                client,
                collected_until_us: Mutex::new(0),
            });
        }
        Ok(Self {
            query_ids,
            nodes,
            proposals: Mutex::default(),
        })
    }

    /// Collects decisions as they age, if the run is long or an aggregator `may_lose_disk` unseen. It never returns.
    pub(crate) async fn collect_during_run(
        &self,
        clock: RunClock,
        workload: &Workload,
        may_lose_disk: bool,
    ) -> Infallible {
        let retention_s = f64::from(workload.consortium.retention_s);
        let max_length_s = MAX_DEFERRED_COLLECTION_S.min(retention_s - MAX_DEFERRED_COLLECTION_S);
        if !may_lose_disk && workload.warmup_s + workload.duration_s <= max_length_s {
            return std::future::pending().await;
        }
        let lag_us = get_collection_lag_us(workload);
        let follow_node = async |node: &NodeCursor| {
            loop {
                let until_us = clock.get_time_us().saturating_sub(lag_us) / SLICE_US * SLICE_US;
                // An unreachable node is expected during a fault. Its cursor stays, and a later round catches up.
                let _ = self.advance_cursor(node, until_us).await;
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        futures::future::join_all(self.nodes.iter().map(follow_node)).await;
        std::future::pending().await
    }

    /// Collects the decision log in `data_directory`, which a fault has taken from `target`. A recovery restores
    /// only copies, so no other record of its votes remains.
    pub(crate) fn collect_replaced_disk(
        &self,
        target: Target,
        data_directory: &Path,
    ) -> io::Result<()> {
        let Target::Aggregator {
            aggregator,
            committee,
        } = target
        else {
            return Ok(());
        };
        let store = DiskStore::open(
            data_directory.join("decisions"),
            DiskOptions::default(),
            drop,
        )?;
        let from_ms = self.query_ids.convert_to_unix_ms(0);
        store
            .create_reader()
            .read_range(from_ms..u64::MAX)
            .try_for_each(|stored| {
                let line = serde_json::to_vec(&create_record(stored?))?;
                self.insert_lines(aggregator, committee, &line)
            })
    }

    /// Collects the rest of the decisions on the queries of `load`, and returns all proposals. A node that stays unreachable
    /// is left out with a warning: a chosen value is on a majority, so the others still list it.
    pub(crate) async fn collect_remaining(&self, load: &LoadRecord) -> Vec<Proposal> {
        let until_us = load
            .queries
            .iter()
            .map(|record| record.arrival.time_us + 1)
            .max()
            .unwrap_or(0);
        let deadline = Instant::now() + RECOVERY_TIMEOUT;
        let drain_node = async |node: &NodeCursor| {
            while let Err(error) = self
                .advance_cursor(node, until_us.next_multiple_of(SLICE_US))
                .await
            {
                if Instant::now() > deadline {
                    return tracing::warn!(node = ?node.target, %error, "cannot collect decisions");
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        futures::future::join_all(self.nodes.iter().map(drain_node)).await;
        std::mem::take(&mut *self.proposals.lock())
            .into_values()
            .filter(|proposal| !proposal.queries.is_empty())
            .collect()
    }

    async fn advance_cursor(&self, node: &NodeCursor, until_us: u64) -> io::Result<()> {
        let cursor_us = *node.collected_until_us.lock();
        for start_us in (cursor_us..until_us).step_by(SLICE_US as usize) {
            self.fetch_slice(
                node,
                Interval {
                    start_us,
                    end_us: start_us + SLICE_US,
                },
            )
            .await?;
            *node.collected_until_us.lock() = start_us + SLICE_US;
        }
        Ok(())
    }

    async fn fetch_slice(&self, node: &NodeCursor, slice: Interval) -> io::Result<()> {
        let Target::Aggregator {
            aggregator,
            committee,
        } = node.target
        else {
            return Ok(());
        };
        let [from_ms, to_ms] = [slice.start_us, slice.end_us]
            .map(|time_us| self.query_ids.convert_to_unix_ms(time_us));
        let request = Request::new(
            Method::GET,
            format!("/v1/decisions?from_ms={from_ms}&to_ms={to_ms}"),
            "",
        );
        let body = node.client.fetch_body(&request, FETCH_TIMEOUT).await?;
        self.insert_lines(aggregator, committee, &body)
    }

    /// Adds the lines of an export's `body`.
    fn insert_lines(&self, aggregator: u8, committee: u8, body: &[u8]) -> io::Result<()> {
        let mut proposals = self.proposals.lock();
        for line in body
            .split(|&byte| byte == b'\n')
            .filter(|line| !line.is_empty())
        {
            let proposal = match proposals.entry((committee, blake3::hash(line).into())) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    entry.insert(self.convert_record(serde_json::from_slice(line)?, committee))
                }
            };
            proposal.acceptors |= 1 << aggregator;
        }
        Ok(())
    }

    fn convert_record(&self, mut record: DecisionRecord, committee: u8) -> Proposal {
        record.answered.sort_unstable();
        record.covered.sort_unstable();
        let value = record.digest.map_or(Value::Refusal, |digest| {
            let hash = blake3::Hasher::new()
                .update(&record.manifest_version.to_le_bytes())
                .update(digest.as_bytes())
                .finalize();
            let digest =
                u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
            Value::Batch {
                digest,
                answered: record.answered.into(),
                covered: record.covered.into(),
            }
        });
        let queries = record
            .queries
            .iter()
            .filter_map(|&(member, id)| self.query_ids.decode_id(member, id))
            .collect();
        Proposal {
            committee,
            ballot: record.ballot,
            value,
            acceptors: 0,
            queries,
            is_copy: record.copied,
        }
    }
}

/// Returns the line that an export has for `stored`. In a generated cluster, a member's index is its ID.
fn create_record(StoredProposal { proposal, is_copy }: StoredProposal) -> DecisionRecord {
    let (ballot, scoring) = (proposal.ballot, &proposal.basis.scoring);
    let answered = scoring.iter().flat_map(|scoring| scoring.answered.iter());
    let covers = scoring.iter().flat_map(|scoring| &scoring.covers);
    let keys = proposal.entries.iter().map(|entry| entry.key);
    DecisionRecord {
        ballot: [ballot.epoch.into(), ballot.round, ballot.incarnation],
        manifest_version: proposal.basis.manifest_version,
        digest: scoring
            .as_ref()
            .map(|scoring| blake3::Hash::from(scoring.digest).to_string()),
        answered: answered.map(|index| index as u16).collect(),
        covered: covers
            .map(|cover| Cover {
                owner: cover.owner_index,
                key_holder: cover.key_holder_index,
            })
            .collect(),
        queries: keys
            .map(|key| (key.member.0, uuid::Uuid::from_bytes(key.query_id.0)))
            .collect(),
        copied: is_copy,
    }
}
