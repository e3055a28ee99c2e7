//! The wire format between store nodes. [`PROTOCOL`] carries its version.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, TransferLeaderRequest,
    VoteRequest,
};
use serde::{Deserialize, Serialize};

use crate::replication::host::TraceRequest;
use crate::state::operations::{Operation, Types};
use crate::storage::snapshot::{Cursor, SnapshotOffer};
use crate::storage::write_copies::WriteCopy;
use crate::types::error::Unavailability;
use crate::types::generation_record::PreparedGeneration;
use crate::types::log_ids::{LogId, LogPosition, RaftId, Vote};

/// The ALPN name of the store's links.
pub(crate) const PROTOCOL: &str = "nilhaven-store/7";

/// The encoded response to a [`Request`], whose type depends on the request.
pub(crate) type Reply = Result<Bytes, Unavailability>;

#[derive(Serialize, Deserialize)]
pub(crate) enum Frame {
    /// Measures a link, keeps it from timing out, and lists the sender's links.
    Ping {
        sent_at_ms: u64,
        round_trips_ms: BTreeMap<u8, u64>,
    },
    Request {
        call_id: u64,
        request: Request,
    },
    Response {
        call_id: u64,
        reply: Reply,
    },
    Pong {
        sent_at_ms: u64,
    },
    /// Asks the receiver to pass an encoded request or response over its own link to `target`.
    Forward {
        target: u8,
        frame: Bytes,
    },
    /// What `origin` has asked the sender to forward.
    Forwarded {
        origin: u8,
        frame: Bytes,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// A message for one run of Raft. Any other run on that node refuses it.
    Raft {
        target: RaftId,
        message: Box<RaftMessage>,
    },
    /// Asks the leader to write. The response is a `(LogPosition, Vec<Outcome>)`.
    Write(Arc<Vec<Operation>>),
    /// Asks the leader for a `LogId` at or after everything that it has committed.
    /// If not urgent, it waits for the next heartbeat round.
    ReadIndex { is_urgent: bool },
    /// Asks the leader to admit the sender. The response is a `JoinOutcome`.
    Join {
        raft_id: RaftId,
        applied: Option<LogId>,
    },
    /// The response is a `NodeReport`.
    Probe,
    /// Stops Raft on the receiver. The response is a `FrozenReport`.
    Freeze,
    /// Makes a frozen node sync the generation as its vote, and the first voters.
    Prepare {
        raft_id: RaftId,
        prepared: PreparedGeneration,
    },
    /// Ends the freeze. `founder` starts the prepared generation. The response comes once Raft runs.
    Resume { raft_id: RaftId, founder: RaftId },
    /// The response is the `ScorerSettings` in the receiver's configuration.
    GetScorer,
    /// Asks the leader to respond once its write gate passes `position`.
    AwaitGate {
        position: LogPosition,
        is_import: bool,
    },
    /// Asks for the API tokens and revocations that the receiver knows of.
    ApiTokens,
    /// The response is an `Option<Vec<u8>>` from the receiver's host.
    QueryTraces(TraceRequest),
    /// The response is an `Option<Vec<u8>>` from the receiver's host.
    Clock,
    /// The response is the receiver's `Fitness`.
    Fitness,
    /// Asks the receiver to call its instance of the scoring service. The response is a `ServiceResult`.
    CallService(Box<crate::replication::scoring_service::ServiceCall>),
    /// The response is the receiver's `LinkReport`.
    LinkReport,
    /// The response is whether the receiver has the equivalents marker of release 0.5.0.
    EquivalentsMarker,
    /// Reads the snapshot that the receiver has offered to the sender. The response is an `Option<Chunk>`.
    ReadSnapshot { transfer_id: u64, cursor: Cursor },
    /// Asks a node that is behind to commit some of its write copies. The response is whether it had any.
    ReplayCopies,
    /// The response is whether the receiver has applied this entry.
    HasApplied(LogId),
    /// Makes a frozen node sync the number `generation`. The response lists those of `log_ids` that its log has.
    Reserve {
        raft_id: RaftId,
        generation: u32,
        log_ids: Vec<LogId>,
    },
    /// The response is the `Duration` of the receiver's recent slow sync, or else zero.
    SyncDuration,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum RaftMessage {
    Append(AppendEntriesRequest<Types>),
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// The response is the receiver's `TransferStatus`.
    GetTransfer,
    /// Asks the receiver to fetch and install `offer`. The response is an `Option<Vote>`.
    FetchSnapshot {
        vote: Vote,
        offer: SnapshotOffer,
    },
    /// Asks a node that is catching up to sync a committed write.
    KeepCopy(WriteCopy),
}

/// The wire form of [`AppendResult`], which has none of its own.
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendResponse {
    Accepted(Option<LogId>),
    Conflict {
        log_id: LogId,
        hint: Option<Vec<LogId>>,
    },
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for AppendResponse {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Accepted(log_id),
            Err(AppendError::Conflict { log_id, hint }) => Self::Conflict {
                log_id,
                hint: hint.map(|hint| hint.log_ids),
            },
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendResponse> for AppendResult<Types> {
    fn from(response: AppendResponse) -> Self {
        match response {
            AppendResponse::Accepted(log_id) => Ok(log_id),
            AppendResponse::Conflict { log_id, hint } => Err(AppendError::Conflict {
                log_id,
                hint: hint.map(ConflictHint::new),
            }),
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}
