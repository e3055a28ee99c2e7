//! Messages between aggregator nodes. Only those of a handover cross between committees.

use std::sync::Arc;

use nilhaven_manifest::{MAX_MEMBER_NODES, MemberId};
use serde::{Deserialize, Serialize};

use super::{
    AuditRequest, AuditShares, MAX_BATCH_TOKENS, MessageError, NodeBits, ShareSlacks, Submit,
    require,
};
use crate::decision_store::{BucketDigest, LogMetadata};
use crate::log_history::{LogPosition, MAX_RESTARTS, Restart, RestartAge};
use crate::query::{MAX_IDENTIFIERS, QueryKey};
use crate::time::{Micros, Now};
use crate::timing::Schedule;
use crate::value::{Accepted, Ballot, Basis, Entry, Proposal};

/// The most keys that a coordinator puts into one [`Prepare`]. Its promise may hold a value of up to
/// 13 KiB for each, and must fit a frame of 16 MiB.
pub const MAX_PREPARE_KEYS: usize = 1_024;
/// The most queries that a coordinator puts into one [`Handoff`].
pub const MAX_HANDOFF_QUERIES: usize = 1_024;

const _: () = assert!(MAX_PREPARE_KEYS <= MAX_BATCH_TOKENS);

/// To a coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum CoordinatorMessage {
    /// Shows that the sender runs.
    Heartbeat(Heartbeat),
    /// Paxos phase 1b.
    Promise(Promise),
    /// Copies of newly admitted queries, for their successor.
    Handoff(Handoff),
    /// Starts the sender's audit of one batch.
    AuditRequest(AuditRequest),
    /// Answers the receiver's audit.
    AuditShares(AuditShares),
    /// Queries that have missed the sender's slot, for the receiver to coordinate in its own.
    Transfer(Handoff),
}

/// To an acceptor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum AcceptorMessage {
    /// Paxos phase 1a.
    Prepare(Prepare),
    /// Paxos phase 2a; hop 6.
    Accept(Arc<Accept>),
    /// One round of the sender's recovery.
    RecoveryRequest {
        /// Random for each request, so that no earlier reply can answer it.
        request_id: u64,
        /// See [`AcceptorMessage::is_from_older_roster`].
        roster: u32,
        /// What the sender asks.
        request: RecoveryRequest,
    },
    /// Answers a round of the receiver's recovery.
    RecoveryReply {
        /// The ID of the request.
        request_id: u64,
        /// The random number of the sender's acceptor, which changes whenever it reopens its disk.
        incarnation: u64,
        /// The answer.
        reply: RecoveryReply,
    },
    /// Asks for the shares of an earlier vote, and changes nothing.
    Lookup(VoteLookup),
    /// The sender proposes nothing for these registers in any ballot up to this one, so no other coordinator needs to wait for it.
    Release(Ballot, Vec<QueryKey>),
}

/// Asks every acceptor to send a gateway the shares of its vote on one register, or [`super::AggregatorMessage::NoVote`].
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteLookup {
    /// See [`AcceptorMessage::is_from_older_roster`].
    pub roster: u32,
    /// The register.
    pub key: QueryKey,
    /// The gateway's number within its member.
    pub node: u8,
    /// Only a vote in a lower epoch counts.
    pub end_epoch: u32,
    /// Takes the role of [`Accept::zero_seed`].
    pub seed: [u8; 32],
    /// See [`Accept::proposed_at_ms`].
    pub sent_at_ms: u16,
}

impl VoteLookup {
    /// Returns the ballot and the zero seed of the shares of a vote in `ballot`.
    ///
    /// Two acceptors get the same ones exactly if they have voted in one ballot. Their shares therefore open only
    /// a chosen value, and never combine with those of another lookup.
    pub fn derive_ballot(&self, ballot: Ballot) -> (Ballot, [u8; 32]) {
        let mut output = blake3::Hasher::new_keyed(&self.seed)
            .update(b"nilhaven lookup 1")
            .update(&ballot.epoch.to_le_bytes())
            .update(&ballot.round.to_le_bytes())
            .update(&ballot.incarnation.to_le_bytes())
            .finalize_xof();
        let (mut zero_seed, mut incarnation) = ([0; 32], [0; 8]);
        output.fill(&mut zero_seed);
        output.fill(&mut incarnation);
        let incarnation = u64::from_le_bytes(incarnation);
        (
            Ballot {
                incarnation,
                ..ballot
            },
            zero_seed,
        )
    }
}

impl std::fmt::Debug for VoteLookup {
    /// Omits `seed`.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("VoteLookup")
            .field("key", &self.key)
            .field("node", &self.node)
            .field("end_epoch", &self.end_epoch)
            .finish_non_exhaustive()
    }
}

/// An aggregator node's state, as its peers need it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's clocks.
    pub now: Now,
    /// The receiver's monotonic time in its last heartbeat, plus the time that the sender held it.
    pub echo: Option<Micros>,
    /// The sender's newest manifest version.
    pub manifest_version: u32,
    /// Whether the sender's acceptor votes.
    pub is_voting: bool,
    /// Whether the sender is cut off from a quorum or from many members, and so cannot finish its queries.
    pub is_isolated: bool,
    /// Whether the sender has seen no recent query, and so sends fewer heartbeats.
    pub is_idle: bool,
    /// The highest epoch that the sender knows to be synced on a quorum.
    pub usable_epoch: u32,
    /// How many members the sender reaches.
    pub reach: Reach,
    /// The members that have just stopped answering the sender's batches.
    pub stalled_members: Vec<MemberId>,
    /// The member nodes whose answers to the sender are overdue.
    pub overdue_nodes: Vec<(MemberId, u8)>,
    /// How long hops 3 to 6 take through the sender, with its queues. `None` if it should get no queries.
    pub decision_time: Option<u32>,
    /// See [`super::Status::schedule`].
    pub schedule: Option<Schedule>,
}

/// How many members an aggregator node reaches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    /// The members with a near node that is ready, and up to k with any other connected node.
    pub linked_count: u16,
    /// Those among them that answer batches as promptly as the others.
    pub responsive_count: u16,
    /// The members with a near node that is ready, or whose holders can answer for them.
    pub countable_count: u16,
}

/// Queries that the receiver takes over if the sender fails.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handoff {
    /// The sender's monotonic clock, which the times of `queries` refer to.
    pub sent_at: Micros,
    /// The queries that name the receiver as a successor.
    pub queries: Vec<MemberQuery>,
}

/// A query with its gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberQuery {
    /// The querying member.
    pub member: MemberId,
    /// The gateway's number within its member.
    pub node: u8,
    /// What the gateway has sent.
    pub submit: Submit,
}

impl MemberQuery {
    /// Returns the query's register.
    pub fn get_key(&self) -> QueryKey {
        QueryKey {
            query_id: self.submit.query_id,
            member: self.member,
        }
    }
}

/// Asks for promises on several registers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prepare {
    /// See [`AcceptorMessage::is_from_older_roster`].
    pub roster: u32,
    /// Used by this one message.
    pub ballot: Ballot,
    /// How the prepare treats other coordinators.
    pub kind: PrepareKind,
    /// The registers.
    pub keys: Vec<QueryKey>,
    /// How many of the last `keys` are those of background queries, which peers debit to another quota.
    pub background_count: u16,
}

/// How a [`Prepare`] treats other coordinators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PrepareKind {
    /// Yields to another coordinator's recent promise.
    Ordinary,
    /// Overrides such a promise.
    Preempting,
    /// Only looks for an existing value.
    RetryOnly,
    /// Like `Preempting`, but `Ordinary` at a node that still hears each of these suspected coordinators.
    Takeover(NodeBits),
}

/// Promises every key of a [`Prepare`] with no value accepted, apart from the exceptions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    /// The ballot of the prepare.
    pub ballot: Ballot,
    /// Indices into [`Prepare::keys`], ascending, with what holds for them instead.
    pub exceptions: Vec<(u32, PromiseException)>,
}

/// A register's answer to a prepare, other than an empty promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PromiseException {
    /// Promised; this value was accepted earlier.
    Accepted(Accepted),
    /// Not promised, because of this ballot: a higher one, or one whose query is still in flight.
    /// Also the answer for a key that belongs to another committee.
    Blocked(Ballot),
    /// Not promised: the query ID is below the watermark.
    Expired,
}

/// Asks for votes on a proposal, and says where the shares go.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accept {
    /// See [`AcceptorMessage::is_from_older_roster`].
    pub roster: u32,
    /// The values.
    pub proposal: Proposal,
    /// For each entry, the nodes of its member that wait for shares.
    pub gateways: Vec<NodeBits>,
    /// For each entry, how long its shares may wait.
    pub share_slacks: Vec<ShareSlacks>,
    /// Seeds the sharing of zero that keeps this ballot's shares from combining with another's.
    /// It never reaches a gateway or a disk.
    pub zero_seed: [u8; 32],
    /// The sender's monotonic clock in milliseconds, modulo 2^16.
    pub proposed_at_ms: u16,
}

impl std::fmt::Debug for Accept {
    /// Omits `zero_seed`.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter
            .debug_struct("Accept")
            .field("roster", &self.roster)
            .field("proposal", &self.proposal)
            .field("gateways", &self.gateways)
            .field("share_slacks", &self.share_slacks)
            .field("proposed_at_ms", &self.proposed_at_ms)
            .finish_non_exhaustive()
    }
}

/// The epoch that a recovery introduces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochClaim {
    /// The new epoch.
    pub epoch: u32,
    /// The confirmed epoch of the requester's marker, if that attests its disk. The recovery is then recorded in round 3.
    pub marker_epoch: Option<u32>,
}

/// A step of recovery, in the order of sending.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryRequest {
    /// Round 1, and a voting acceptor's check before it enters a new epoch.
    ReadEpoch,
    /// Round 2: sync this epoch, and the restart if there is no voting quorum.
    /// [`RecoveryReply::Epoch`] refuses one in which another process of the sender's node may act.
    SyncEpoch(EpochClaim, Option<Restart>),
    /// Round 3: show that the acceptor has not restarted since every acceptor finished round 2,
    /// and sync the record of the recovery in this epoch. It is refused like round 2.
    Confirm(u32),
    /// Round 4: send accepted values. Another committee gets only those whose keys have moved.
    ReadValues {
        /// The buckets to read, ascending.
        buckets: Vec<u64>,
        /// Skip keys below this one, which earlier pages held.
        from: Option<QueryKey>,
    },
    /// Round 4, after all values.
    ReadWatermark,
    /// Before round 2: discard the marker and stop voting, if these recoveries supersede them. The sender's
    /// view of the receiver may be older than that node's own last recovery.
    RevokeMarker(RecoveryEpochs),
    /// After round 3 and after the last round, to the nodes that were no source: write this epoch if voting.
    AnnounceEpoch(u32),
    /// Round 4: reject epochs below this one, then list the first page of bucket digests.
    Fence(u32),
    /// Lists that page without a fence. It replaces rounds 2 and 3 in a handover.
    ListBuckets,
    /// Lists the page that starts at this bucket, after a [`RecoveryReply::PartialBuckets`].
    ListBucketsFrom(u64),
}

/// Why an acceptor that does not vote is known to hold the disk with which it last voted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Attestation {
    /// Its marker matches the disk. The node may have voted on another machine since.
    Marker,
    /// Its operator says so.
    Operator,
}

/// For each aggregator, at least the epoch of its last recovery that an acceptor knows of.
pub type RecoveryEpochs = [u32; nilhaven_crypto::MAX_AGGREGATORS as usize];

/// An acceptor's answer to the first round of a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceState {
    /// The acceptor's highest epoch.
    pub epoch: u32,
    /// Whether the acceptor has finished its own recovery.
    pub is_voting: bool,
    /// Whether the acceptor's store has been through a whole recovery, in this run or an earlier one.
    pub has_recovered: bool,
    /// The acceptor's newest manifest version, which is on its disk.
    pub manifest_version: u32,
    /// With it, an acceptor that does not vote can still be one of a quorum of sources.
    pub attestation: Option<Attestation>,
    /// The highest epoch up to which this marker or voting acceptor is known to be its node's latest.
    /// The disk's epoch may be higher, as after an unfinished recovery.
    pub confirmed_epoch: u32,
    /// A marker or a voting acceptor is superseded if its confirmed epoch is below that acceptor's entry here.
    pub recovery_epochs: RecoveryEpochs,
    /// See [`RestartSource::position`](crate::log_history::RestartSource::position).
    pub position: Option<LogPosition>,
}

/// The answer to a [`RecoveryRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoveryReply {
    /// The acceptor's highest epoch, and whether it can serve as a source.
    Epoch(SourceState),
    /// The epoch is on disk.
    Synced,
    /// The acceptor still runs.
    Confirmed,
    /// The acceptor's buckets, or their last page. After a fence, lower epochs are rejected from now on.
    Buckets(Vec<BucketDigest>),
    /// One page of values.
    Values {
        /// The values.
        proposals: Vec<Proposal>,
        /// The key at which the next page starts, if requested values remain.
        resume_from: Option<QueryKey>,
    },
    /// The acceptor's watermark, in Unix milliseconds, its metadata, and the ages of the restarts in that.
    Watermark(u64, LogMetadata, Vec<RestartAge>),
    /// A page of the acceptor's buckets that is not the last.
    PartialBuckets(Vec<BucketDigest>),
}

fn validate_value(basis: &Basis, entries: &[Entry]) -> Result<(), MessageError> {
    let identifier_counts = match &basis.scoring {
        None => 0..=0,
        Some(scoring) => {
            require(
                scoring.answered.iter().count() == scoring.nonces.len(),
                "a value needs one nonce for each member that answered",
            )?;
            let mut owners = scoring
                .covers
                .iter()
                .map(|cover| usize::from(cover.owner_index));
            require(
                owners.clone().is_sorted_by(|left, right| left < right)
                    && !owners.any(|owner| scoring.answered.contains(owner)),
                "a value must not count a member twice",
            )?;
            1..=MAX_IDENTIFIERS
        }
    };
    let element_count = basis
        .scoring
        .as_ref()
        .map_or(1, |scoring| scoring.format.count_elements());
    let mut lengths = entries.iter().map(|entry| entry.masked_sums.len());
    require(
        lengths.all(|length| {
            length.is_multiple_of(element_count)
                && identifier_counts.contains(&(length / element_count))
        }),
        "a value needs 1 to 8 sums, and a refusal none",
    )
}

fn validate_proposal(proposal: &Proposal) -> Result<(), MessageError> {
    let mut keys = foldhash::HashSet::default();
    require(
        proposal.entries.iter().all(|entry| keys.insert(entry.key)),
        "a proposal's keys must be distinct",
    )?;
    validate_value(&proposal.basis, &proposal.entries)
}

impl CoordinatorMessage {
    pub(super) fn validate(&self) -> Result<(), MessageError> {
        let promise = match self {
            Self::Heartbeat(heartbeat) => return super::validate_schedule(heartbeat.schedule),
            Self::AuditShares(_) => return Ok(()),
            Self::AuditRequest(request) => return request.validate(),
            Self::Promise(promise) => promise,
            Self::Handoff(handoff) | Self::Transfer(handoff) => {
                require(!handoff.queries.is_empty(), "a handoff needs a query")?;
                return handoff.queries.iter().try_for_each(|query| {
                    require(
                        query.node < MAX_MEMBER_NODES,
                        "a handoff names a gateway above node 15",
                    )?;
                    query.submit.validate()
                });
            }
        };
        for (_, exception) in &promise.exceptions {
            if let PromiseException::Accepted(accepted) = exception {
                validate_value(&accepted.basis, std::slice::from_ref(&accepted.entry))?;
            }
        }
        require(
            promise
                .exceptions
                .is_sorted_by(|left, right| left.0 < right.0),
            "a promise's exceptions must be strictly ascending",
        )
    }
}

impl AcceptorMessage {
    /// Returns whether this is a request from a node whose newest manifest has a roster below
    /// `local_roster`. That node may still count a replaced aggregator, so its quorums need not
    /// intersect those that include the replacement.
    pub fn is_from_older_roster(&self, local_roster: u32) -> bool {
        match self {
            Self::Prepare(Prepare { roster, .. })
            | Self::Lookup(VoteLookup { roster, .. })
            | Self::RecoveryRequest { roster, .. } => *roster < local_roster,
            Self::Accept(accept) => accept.roster < local_roster,
            Self::RecoveryReply { .. } | Self::Release(..) => false,
        }
    }

    /// Returns whether a node of committee `sender` may send the message to one of committee
    /// `receiver`. A newer committee may read from an older one, and change nothing there.
    pub(super) fn is_permitted(&self, sender: u8, receiver: u8) -> bool {
        match self {
            Self::Prepare(_)
            | Self::Accept(_)
            | Self::Lookup(_)
            | Self::Release(..)
            | Self::RecoveryRequest {
                request:
                    RecoveryRequest::SyncEpoch(..)
                    | RecoveryRequest::Confirm(_)
                    | RecoveryRequest::Fence(_)
                    | RecoveryRequest::RevokeMarker(_)
                    | RecoveryRequest::AnnounceEpoch(_),
                ..
            } => sender == receiver,
            Self::RecoveryRequest { .. } => sender >= receiver,
            Self::RecoveryReply { .. } => sender <= receiver,
        }
    }

    pub(super) fn validate(&self) -> Result<(), MessageError> {
        match self {
            Self::Accept(accept) => {
                require(
                    [accept.gateways.len(), accept.share_slacks.len()]
                        == [accept.proposal.entries.len(); 2],
                    "an accept needs the gateways and share slacks of each entry",
                )?;
                require(
                    accept.proposal.entries.len() <= MAX_BATCH_TOKENS,
                    "an accept has more than 2048 entries",
                )?;
                validate_proposal(&accept.proposal)
            }
            Self::RecoveryRequest {
                request: RecoveryRequest::ReadValues { buckets, .. },
                ..
            } => require(
                buckets.is_sorted_by(|left, right| left < right),
                "a request's buckets must be strictly ascending",
            ),
            Self::RecoveryReply {
                reply: RecoveryReply::Values { proposals, .. },
                ..
            } => proposals.iter().try_for_each(validate_proposal),
            Self::RecoveryRequest {
                request: RecoveryRequest::SyncEpoch(claim, Some(restart)),
                ..
            } => require(
                restart.id.epoch == claim.epoch && restart.is_valid(),
                "a restart needs the epoch of its request, and distinct sources",
            ),
            Self::RecoveryReply {
                reply: RecoveryReply::Watermark(_, metadata, ages),
                ..
            } => require(
                metadata.history.is_valid() && ages.len() <= MAX_RESTARTS,
                "a log has over 64 restarts, or one with invalid sources",
            ),
            Self::Lookup(lookup) => require(
                lookup.node < MAX_MEMBER_NODES,
                "a lookup names a gateway above node 15",
            ),
            Self::Release(_, keys) => require(
                keys.len() <= MAX_PREPARE_KEYS,
                "a release has more than 1024 keys",
            ),
            _ => Ok(()),
        }
    }
}
