//! Messages between a member node and an aggregator node.

use std::sync::Arc;

use nilhaven_crypto::MAX_AGGREGATORS;
use nilhaven_crypto::oprf::Element;
use nilhaven_crypto::sealing::SealedToken;
use nilhaven_crypto::sharing::Contribution;
use serde::{Deserialize, Serialize};

use super::{BatchReply, BatchRequest, MessageError, packed, require};
use crate::fence::{FenceReply, FenceRequest, FenceTag, MAX_FENCE_TAGS};
use crate::log_history::{LogHistory, MAX_RESTARTS, RestartAge, RunPosition};
use crate::query::{Fingerprint, MAX_IDENTIFIERS, PerIdentifier, QueryId};
use crate::suspect_ids::SuspectIds;
use crate::time::{Micros, Now};
use crate::timing::Schedule;
use crate::value::{Ballot, MemberCounts};

/// The most blinded elements in one OPRF request.
pub const MAX_ELEMENTS: usize = 512;
/// The most elements in a request that merges concurrent queries.
pub const MAX_MERGED_ELEMENTS: usize = 64;

/// The most successors of a query.
pub const MAX_SUCCESSORS: usize = 2;

/// The aggregator numbers that take a query over if its coordinator fails, in order.
pub type Successors = smallvec::SmallVec<[u8; MAX_SUCCESSORS]>;

/// For each acceptor, how many milliseconds its shares may wait for another frame to their gateway.
pub type ShareSlacks = [u8; MAX_AGGREGATORS as usize];

/// A bitmap of the nodes of one member, or of the aggregators of one committee.
pub type NodeBits = u16;

/// Iterates over the node numbers in `bits`.
pub fn list_nodes(bits: NodeBits) -> impl Iterator<Item = u8> + Clone {
    (0..NodeBits::BITS as u8).filter(move |node| bits & (1 << node) != 0)
}

/// From a member node to an aggregator node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum MemberMessage {
    /// Asks for a [`Status`].
    Ping(Ping),
    /// Hop 1.
    Evaluate(Evaluate),
    /// Hop 3.
    Submit(Submit),
    /// Hop 5.
    BatchReply {
        /// See [`super::Batch::batch_id`].
        batch_id: u64,
        /// One part of the answer.
        reply: BatchReply,
    },
    /// A query that the receiver coordinated has opened to an impossible or tampered sum. It starts audits.
    InvalidSum,
    /// Writes and reads the member's fence.
    Fence(FenceRequest),
    /// The Unix time in milliseconds that the sender's member has observed. `None` asks for
    /// [`AggregatorMessage::MembersTime`].
    ObservedTime(Option<u64>),
    /// The time that the sender allows for hops 6 and 7 beyond their links, if it is from its own recent queries.
    /// It accompanies each ping in a large consortium.
    OpeningMargin(Option<u16>),
    /// From a node without an observed time: its first reading of the wall clocks, advanced to the present.
    ProvisionalTime(u64),
}

/// From an aggregator node to a member node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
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
        /// The sender's state, just before the receiver picks a coordinator.
        health: HealthReport,
    },
    /// Hop 4.
    Batch(BatchRequest),
    /// Hop 7.
    Shares(QueryShares),
    /// The coordinator will not work on the query.
    Rejected {
        /// The query.
        query_id: QueryId,
        /// The cause.
        rejection: Rejection,
    },
    /// The sender's acceptor has no vote that answers the [`Submit::lookup_epoch`] of this query.
    NoVote(QueryId),
    /// Answers [`MemberMessage::Fence`].
    Fence(FenceReply),
    /// The median of the members' [`MemberMessage::ObservedTime`], or else of their provisional times, if any.
    MembersTime(Option<u64>),
    /// Answers [`MemberMessage::OpeningMargin`] with the members' median, if several have reported one.
    OpeningMargin(Option<u16>),
    /// Answers a [`MemberMessage::ObservedTime`] with the latest time that most of the manifest's members have observed.
    MajorityTime(u64),
    /// The query has missed the sender's slot, and a peer coordinates it instead.
    Transferred {
        /// The query.
        query_id: QueryId,
        /// The peer's aggregator number.
        coordinator: u8,
    },
}

/// The part of a [`Status`] that changes within milliseconds. OPRF replies and batches carry it, so that gateways
/// follow it without further packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    /// See [`Status::suspected`].
    pub suspected: NodeBits,
    /// See [`Status::queue_time`].
    pub queue_time: u32,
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
    /// Fewer than k members answered, although a majority of aggregators may still reach k.
    #[error("too few members answered")]
    TooFewResponders,
    /// The query has [`Submit::is_retry_only`], and its ID has no value.
    #[error("the query ID has no answer")]
    NotDecided,
}

/// A member node's heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ping {
    /// The sender's monotonic clock.
    pub sent_at: Micros,
    /// This link's last round-trip time.
    pub round_trip: Option<u32>,
    /// The same without queues; 0 if it is unknown.
    pub min_round_trip: u32,
    /// The sender's newest manifest version.
    pub manifest_version: u32,
    /// Whether the sender can score batches.
    pub is_responder_ready: bool,
    /// Whether the sender takes itself for its member's uplink node, which should get the batches.
    pub is_uplink: bool,
    /// The last run of the receiver's acceptor whose history the sender has checked. `None` while a loss is undated.
    pub known_run_id: Option<u32>,
    /// The query IDs whose values the sender has found that this committee may have lost.
    pub suspect_ids: SuspectIds,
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
    /// Whether the sender can count fewer members than most of its peers can.
    pub reaches_fewer_members: bool,
    /// The aggregators that are silent, or say that they are cut off. It may name the sender.
    pub suspected: NodeBits,
    /// The sender's round-trip time to each aggregator of its committee.
    pub peer_round_trips: Vec<Option<u32>>,
    /// The round trip, without queues, within which nearly all members are from the sender.
    pub member_round_trip: u32,
    /// How long the sender expects to wait until k members count.
    pub quorum_scoring_time: u32,
    /// The mean of the [waits](crate::timing::WAITS_PER_ROUND_TRIP) of a round trip through the sender.
    pub queue_time: u32,
    /// The time between two OPRF requests of a busy gateway without a slot, which grows while the sender's cores are scarce.
    pub tick_interval: u16,
    /// The committee's slots on the sender's clock, if queries are to wait for them.
    pub schedule: Option<Schedule>,
    /// The receiver's use of its OPRF budgets, if this answers a ping.
    pub budget_use: Option<BudgetPercents>,
    /// The sender's decision log, once its acceptor has recovered.
    pub log: Option<LogStatus>,
    /// The [`Ping::suspect_ids`] of the receiver's own member, and the losses that any two members share.
    pub suspect_ids: SuspectIds,
}

/// What a member node needs to know of an acceptor's decision log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogStatus {
    /// How far the log is synced.
    pub synced: RunPosition,
    /// The time since the run's recovery.
    pub run_age: Micros,
    /// Whether every member and linked node has checked this run, so that [`Status::suspect_ids`] has their reports.
    pub has_all_reports: bool,
    /// Whether at least k members have.
    pub has_min_reports: bool,
    /// The history at the end of that recovery, unless the receiver knows the run.
    pub history: Option<Arc<LogHistory>>,
    /// The known ages of the restarts in `history`.
    pub restart_ages: Vec<RestartAge>,
}

/// How many percent of its OPRF budgets a member has used at one aggregator node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BudgetPercents {
    /// The budget for queries and live reports.
    pub daily: u8,
    /// The total budget for imports.
    pub import: u8,
}

/// The quota that pays for an OPRF request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Allowance {
    /// Queries and live reports.
    Live,
    /// Bulk imports, which yield to live traffic.
    Import,
    /// Background queries, which are shed before live traffic.
    Background,
}

/// Asks for a partial OPRF evaluation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Evaluate {
    /// Chosen by the gateway.
    pub request_id: u64,
    /// The roster whose key share is to be used. Evaluations of different rosters do not combine.
    pub roster: u32,
    /// The quota to charge.
    pub allowance: Allowance,
    /// Whether the request yields to those of queries, as imports and batches of reports do.
    pub is_bulk: bool,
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
    /// Whether only an earlier value of the query ID may be opened. Members never score such a query.
    pub is_retry_only: bool,
    /// The epoch of a [`Lookup::VotedBefore`](crate::suspect_ids::Lookup::VotedBefore), which needs no ballot.
    pub lookup_epoch: Option<u32>,
    /// Whether the coordinator rejects the query instead of proposing sums that omit a member. A value
    /// that the ID already has is opened all the same.
    pub requires_complete: bool,
    /// The slot for which the query waits, on the receiver's monotonic clock.
    pub batch_at: Option<Micros>,
    /// Whether the query is charged to the background quota, and shed before live ones. Batches do not show it.
    pub is_background: bool,
    /// The last moment that leaves time for hops 6 and 7, on the receiver's monotonic clock.
    pub cut_off: Micros,
    /// When the gateway stops waiting, on the receiver's monotonic clock.
    pub expires_at: Micros,
    /// The query's earlier coordinators. The receiver overrides their ballots if it suspects one too.
    pub failed_coordinators: NodeBits,
    /// Who gets a copy from the receiver.
    pub successors: Successors,
    /// The slack that a farther acceptor leaves to each of the others.
    pub share_slacks: ShareSlacks,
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
    pub counts: Option<MemberCounts>,
    /// See [`super::Accept::proposed_at_ms`]. The gateway learns from it how long hops 6 and 7 take.
    pub proposed_at_ms: u16,
    /// A Shamir share of each identifier's sum; empty in a refusal.
    #[serde(with = "packed::contributions")]
    pub shares: PerIdentifier<Contribution>,
    /// False for a value that an earlier release stored. Its flags open to 0, and it may be unauthenticated.
    pub has_flags: bool,
    /// See [`crate::value::Scoring::is_time_lagging`].
    pub is_time_lagging: bool,
    /// The acceptor's position after its vote.
    pub synced: RunPosition,
}

impl Submit {
    /// Makes `first_coordinator` a successor in place of `coordinator`, to which it transfers the query.
    pub(crate) fn replace_successor(&mut self, coordinator: u8, first_coordinator: u8) {
        if let Some(successor) = self
            .successors
            .iter_mut()
            .find(|node| **node == coordinator)
        {
            *successor = first_coordinator;
        }
    }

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

pub(super) fn validate_schedule(schedule: Option<Schedule>) -> Result<(), MessageError> {
    require(
        schedule.is_none_or(|schedule| schedule.is_valid()),
        "a schedule needs slots of at most 50 ms, and a phase within its period",
    )
}

fn validate_tags(tags: &[FenceTag]) -> Result<(), MessageError> {
    require(
        tags.len() <= MAX_FENCE_TAGS,
        "a fence has more than 4,608 tags",
    )
}

impl MemberMessage {
    pub(super) fn validate(&self) -> Result<(), MessageError> {
        match self {
            Self::Evaluate(request) => require(
                (1..=MAX_ELEMENTS).contains(&request.elements.len()),
                "an OPRF request needs 1 to 512 elements",
            ),
            Self::Fence(request) => validate_tags(&request.new_tags),
            Self::Submit(submit) => submit.validate(),
            Self::Ping(_)
            | Self::BatchReply { .. }
            | Self::InvalidSum
            | Self::ObservedTime(_)
            | Self::ProvisionalTime(_)
            | Self::OpeningMargin(_) => Ok(()),
        }
    }
}

impl AggregatorMessage {
    pub(super) fn validate(&self) -> Result<(), MessageError> {
        match self {
            Self::Status(status) => {
                let history = status.log.as_ref().and_then(|log| log.history.as_deref());
                require(
                    history.is_none_or(LogHistory::is_valid)
                        && (status.log.iter()).all(|log| log.restart_ages.len() <= MAX_RESTARTS),
                    "a status has over 64 restarts, or one with invalid sources",
                )?;
                validate_schedule(status.schedule)?;
                require(
                    status.peer_round_trips.len() <= MAX_AGGREGATORS.into(),
                    "a status has more than 9 round trips",
                )
            }
            Self::Shares(query) => require(
                query.shares.len() <= MAX_IDENTIFIERS,
                "a query has more than 8 shares",
            ),
            Self::Fence(reply) => validate_tags(reply.tags.as_deref().unwrap_or_default()),
            Self::Batch(request) => request.validate(),
            Self::Transferred { coordinator, .. } => require(
                *coordinator < MAX_AGGREGATORS,
                "a transfer names a coordinator above aggregator 8",
            ),
            Self::Evaluated { .. }
            | Self::Rejected { .. }
            | Self::NoVote(_)
            | Self::MembersTime(_)
            | Self::MajorityTime(_)
            | Self::OpeningMargin(_) => Ok(()),
        }
    }
}
