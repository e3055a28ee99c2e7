//! Messages between a member node and an aggregator node.

use nilhaven_crypto::oprf::Element;
use nilhaven_crypto::sealing::SealedToken;
use nilhaven_crypto::sharing::{FieldElement, Lanes, Nonce};
use nilhaven_crypto::{Label, MAX_AGGREGATORS};
use serde::{Deserialize, Serialize};

use super::{MessageError, packed, require};
use crate::load::QueryRate;
use crate::query::{Fingerprint, MAX_IDENTIFIERS, PerIdentifier, QueryId};
use crate::time::{Micros, Now};
use crate::value::Ballot;

/// The most blinded elements in one OPRF request.
pub const MAX_ELEMENTS: usize = 512;
/// The most elements in a request that merges concurrent queries.
pub const MAX_MERGED_ELEMENTS: usize = 32;
/// The most tokens in one batch.
pub const MAX_BATCH_TOKENS: usize = 8_192;

/// The most successors of a query.
pub const MAX_SUCCESSORS: usize = 2;

/// The aggregator numbers that take a query over if its coordinator fails, in order.
pub type Successors = smallvec::SmallVec<[u8; MAX_SUCCESSORS]>;

/// A bitmap of the nodes of one member, or of the aggregators of one committee.
pub type NodeBits = u16;

/// Iterates over the node numbers in `bits`.
pub fn list_nodes(bits: NodeBits) -> impl Iterator<Item = u8> + Clone {
    (0..NodeBits::BITS as u8).filter(move |node| bits & (1 << node) != 0)
}

/// From a member node to an aggregator node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MemberMessage {
    /// Asks for a [`Status`].
    Ping(Ping),
    /// Hop 1.
    Evaluate(Evaluate),
    /// Hop 3.
    Submit(Submit),
    /// Hop 5.
    Scores(Scores),
    /// The node cannot score the batch. Another node of its member may.
    Decline {
        /// See [`Batch::batch_id`].
        batch_id: u64,
    },
}

/// From an aggregator node to a member node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AggregatorMessage {
    /// Answers a ping, or announces a change in the committee.
    Status(Status),
    /// Hop 2.
    Evaluated {
        /// See [`Evaluate::request_id`].
        request_id: u64,
        /// The partial evaluations, in request order.
        #[serde(with = "packed::result")]
        result: Result<Vec<Element>, Rejection>,
        /// See [`Status::queue_time`].
        queue_time: u32,
    },
    /// Hop 4.
    Batch(Batch),
    /// Hop 7.
    Shares(Vec<QueryShares>),
    /// The coordinator will not work on the query.
    Rejected {
        /// The query.
        query_id: QueryId,
        /// The cause.
        rejection: Rejection,
    },
}

/// Why an aggregator refuses a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Rejection {
    /// This aggregator cannot serve the request. Another may.
    #[error("no quorum of aggregators is reachable")]
    Unavailable,
    /// A queue is full.
    #[error("the exchange is overloaded")]
    Overloaded,
    /// The member has used up its quota in the manifest.
    #[error("the member's quota is exceeded")]
    QuotaExceeded,
    /// The query ID is older than an acceptor's watermark.
    #[error("the query ID is older than the retention period")]
    Expired,
}

/// A member node's heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ping {
    /// The sender's monotonic clock.
    pub sent_at: Micros,
    /// The sender's estimate of this link's round-trip time.
    pub round_trip: Option<u32>,
    /// The sender's newest manifest version.
    pub manifest_version: u32,
    /// Whether the sender can score batches.
    pub is_responder_ready: bool,
}

/// What a member node needs to know of an aggregator node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// [`Ping::sent_at`], if this answers a ping.
    pub echo: Option<Micros>,
    /// The sender's clocks.
    pub now: Now,
    /// The sender's newest manifest version.
    pub manifest_version: u32,
    /// Whether the sender's acceptor votes.
    pub is_voting: bool,
    /// Whether the sender hears a quorum of voting acceptors, and so can coordinate.
    pub is_coordinating: bool,
    /// The peers whose heartbeats the sender has stopped hearing.
    pub suspected: NodeBits,
    /// The sender's round-trip time to each aggregator of its committee.
    pub peer_round_trips: Vec<Option<u32>>,
    /// How long the sender expects to wait for a batch's responses.
    pub scoring_time: u32,
    /// How long the sender expects to wait until k members count.
    pub quorum_scoring_time: u32,
    /// How long work currently waits for one of the sender's threads.
    pub queue_time: u32,
    /// The recent query rate of the sender's committee; see [`QueryRate::round_for_members`].
    pub query_rate: QueryRate,
    /// How long the sender's disk has recently delayed its votes; 0 if it syncs within a tick.
    pub sync_time: u32,
    /// The age of the longest ongoing outage among the receiver's neighbours.
    pub neighbour_outage: Option<Micros>,
    /// Whether a neighbour has been absent since the sender started, so that its outage may be
    /// older than `neighbour_outage`.
    pub has_unseen_neighbour: bool,
}

/// The quota that pays for an OPRF request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Allowance {
    /// Queries and live reports.
    Live,
    /// Bulk imports, which yield to live traffic.
    Import,
}

/// Asks for a partial OPRF evaluation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evaluate {
    /// Chosen by the gateway.
    pub request_id: u64,
    /// The quota to charge.
    pub allowance: Allowance,
    /// When the gateway stops waiting, on the receiver's monotonic clock.
    pub expires_at: Micros,
    /// The blinded identifiers.
    #[serde(with = "packed")]
    pub elements: Vec<Element>,
}

/// Asks a coordinator to decide a query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Submit {
    /// The query ID, scoped to the sender's member.
    pub query_id: QueryId,
    /// The fingerprint of the request.
    pub fingerprint: Fingerprint,
    /// The manifest version whose key sealed the tokens.
    pub manifest_version: u32,
    /// One sealed token for each identifier.
    pub sealed_tokens: PerIdentifier<SealedToken>,
    /// The last moment that leaves time for hops 6 and 7, on the receiver's monotonic clock.
    pub cut_off: Micros,
    /// When the gateway stops waiting, on the receiver's monotonic clock.
    pub expires_at: Micros,
    /// The query's earlier coordinators. The receiver overrides their ballots if it suspects one too.
    pub failed_coordinators: NodeBits,
    /// Who gets a copy from the receiver.
    pub successors: Successors,
    /// The acceptors that are to send their shares promptly.
    pub share_senders: NodeBits,
}

/// The tokens of several queries, for a member to score.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Chosen by the coordinator.
    pub batch_id: u64,
    /// The manifest version whose keys and seeds apply.
    pub manifest_version: u32,
    /// The committee's clock when the batch was made.
    pub unix_ms: u64,
    /// Strictly ascending, which shuffles the tokens and gives no two of them the same mask.
    #[serde(with = "packed")]
    pub labels: Vec<Label>,
    /// The sealed token for each label.
    #[serde(with = "packed")]
    pub sealed_tokens: Vec<SealedToken>,
}

impl Batch {
    /// Computes the digest that keys the masks. Members that were sent different batches compute
    /// different digests, and their masks do not cancel.
    pub fn compute_digest(&self, manifest_hash: &[u8; 32]) -> [u8; 32] {
        let mut input = Vec::with_capacity(8 + 32 * self.labels.len());
        input.extend(self.unix_ms.to_le_bytes());
        for (label, sealed_token) in self.labels.iter().zip(&self.sealed_tokens) {
            input.extend_from_slice(&label.0);
            input.extend_from_slice(&sealed_token.0);
        }
        blake3::keyed_hash(manifest_hash, &input).into()
    }
}

/// A member's masked contributions to one batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scores {
    /// See [`Batch::batch_id`].
    pub batch_id: u64,
    /// Fresh for each response.
    pub nonce: Nonce,
    /// Both lanes for every token of the batch, in batch order.
    #[serde(with = "packed::lanes")]
    pub masked_values: Vec<Lanes>,
}

/// One acceptor's part of a query's answer, sent once the value is on its disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryShares {
    /// The query.
    pub query_id: QueryId,
    /// Shares combine only within one ballot.
    pub ballot: Ballot,
    /// The fingerprint of the request that the value answers.
    pub fingerprint: Fingerprint,
    /// The manifest version whose policy applies.
    pub manifest_version: u32,
    /// The size of the responder set, or `None` in a refusal.
    pub responder_count: Option<u16>,
    /// See [`super::Accept::proposed_at_ms`]. The gateway learns from it how long hops 6 and 7 take.
    pub proposed_at_ms: u16,
    /// A Shamir share of each identifier's sum; empty in a refusal.
    pub shares: PerIdentifier<FieldElement>,
}

impl Submit {
    pub(super) fn validate(&self) -> Result<(), MessageError> {
        require(
            self.successors.len() <= MAX_SUCCESSORS
                && self
                    .successors
                    .iter()
                    .all(|&successor| successor < MAX_AGGREGATORS),
            "a query needs at most 2 successors, each an aggregator number",
        )?;
        require(
            (1..=MAX_IDENTIFIERS).contains(&self.sealed_tokens.len()),
            "a query needs 1 to 8 sealed tokens",
        )
    }
}

impl MemberMessage {
    pub(super) fn validate(&self) -> Result<(), MessageError> {
        match self {
            Self::Evaluate(request) => require(
                (1..=MAX_ELEMENTS).contains(&request.elements.len()),
                "an OPRF request needs 1 to 512 elements",
            ),
            Self::Submit(submit) => submit.validate(),
            Self::Ping(_) | Self::Scores(_) | Self::Decline { .. } => Ok(()),
        }
    }
}

impl AggregatorMessage {
    pub(super) fn validate(&self) -> Result<(), MessageError> {
        match self {
            Self::Status(status) => require(
                status.peer_round_trips.len() <= MAX_AGGREGATORS.into(),
                "a status has more than 9 round trips",
            ),
            Self::Shares(all_shares) => require(
                all_shares
                    .iter()
                    .all(|query| query.shares.len() <= MAX_IDENTIFIERS),
                "a query has more than 8 shares",
            ),
            Self::Batch(batch) => {
                require(
                    batch.labels.len() == batch.sealed_tokens.len()
                        && batch.labels.len() <= MAX_BATCH_TOKENS,
                    "a batch needs one label for each of at most 8192 tokens",
                )?;
                require(
                    batch.labels.is_sorted_by(|left, right| left < right),
                    "a batch's labels must be strictly ascending",
                )
            }
            Self::Evaluated { .. } | Self::Rejected { .. } => Ok(()),
        }
    }
}
