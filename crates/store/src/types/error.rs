//! Errors of the store.

use std::io;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// Why a store operation failed. Every write is idempotent, so it may be retried after any error.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// The caller passed a report or report ID outside the limits. Nothing was saved.
    #[error("invalid report at position {position}: {cause}")]
    InvalidReport {
        /// Position of the report in the call.
        position: usize,
        /// The limit that the report breaks.
        cause: String,
    },
    /// The operation was not confirmed in time. A write may still take effect.
    #[error("the report store is unavailable: {0}")]
    Unavailable(#[from] Unavailability),
    /// The store's clock has no reading.
    #[error(
        "the time is unknown, so reports neither expire nor decay and cannot be purged: no majority of aggregators is reachable, or several clocks are wrong"
    )]
    UnknownTime,
    /// Only wall clocks say that the next report of a purge has expired.
    #[error(
        "the remaining reports have expired only by wall clocks, in a period that none of the member's nodes has observed, or `expired_before` is in the future and nobody has confirmed the time yet; if the clocks are right, run `nilhaven confirm-time` and purge again"
    )]
    UnprovenExpiry,
    /// The rest of the restore may renew an expired report, and no staged report can be published meanwhile.
    #[error(
        "no purge or import can complete until the restore has finished; if it has failed, repeat it or run `nilhaven accept-loss`"
    )]
    UnfinishedRestore,
    /// A rescoring was requested from a node whose scoring service is not the member's scorer.
    #[error(
        "the member does not use this node's scoring service yet: a majority of its nodes must be configured with one, and all of them must be running"
    )]
    UnusedService,
    /// This node's state gives no levels yet.
    #[error("the member's levels are not known yet")]
    UnknownLevels,
    /// The decision would miss reports.
    #[error(
        "the member is still searching its reports for the disputed identifier; repeat the request"
    )]
    UnfinishedDisputeSearch,
    /// A store that is behind has no levels to start a new history with.
    #[error(
        "the scoring service has not yet scored every identifier of the store, and the member's holders answer for it until then; check `store.scoring_error` in the status, and repeat the request"
    )]
    UnscoredRestore,
    /// The revocation is in effect, in a store that the real volumes may replace.
    #[error(
        "the token is revoked on the running nodes, but their data may be old, and the real volumes would undo that; repeat the request once `store.history` in the status is `current`"
    )]
    ProvisionalRevocation,
    /// The withdrawal of an approval is in effect, in a store that the real volumes may replace.
    #[error(
        "the approval is withdrawn on the running nodes, but their data may be old, and the real volumes would undo that; repeat the request once `store.history` in the status is `current`"
    )]
    ProvisionalWithdrawal,
    /// The delta has no room for more staged reports.
    #[error("staging waits for a rebuild of the standby shards")]
    StagingPaused,
    /// A position of a commit is not in the store's history.
    #[error("the store lacks some of the staged reports")]
    StagedBatchesLost,
    /// The revocation is in effect, except perhaps on a node that is cut off or on older disks.
    #[error(
        "the token is revoked on the reachable nodes, but another node of this member may still accept it, or older disks may revive it, because a majority of the aggregators in some committee has not stored the revocation; repeat the request once every committee is reachable"
    )]
    UnfencedRevocation,
    /// The new history has started, and nodes of the previous one may not know.
    #[error(
        "the new history has started, but former nodes of this member may still answer from their old reports, because a majority of the aggregators in some committee has not stored that; repeat the request once every committee is reachable"
    )]
    UnfencedHistory,
    /// The store may lack acknowledged writes.
    #[error(transparent)]
    History(#[from] HistoryError),
    /// `StoreConfig` is inconsistent.
    #[error("invalid store configuration: {0}")]
    InvalidConfig(String),
    /// The `[scorer]` table is invalid.
    #[error(transparent)]
    Scorer(#[from] nilhaven_scoring::ScorerConfigError),
    /// The data directory cannot be used.
    #[error("cannot use data directory {path}: {source}")]
    DataDirectory {
        /// The data directory.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// The store's listener could not be started.
    #[error("cannot start the store endpoint: {0}")]
    Transport(#[from] nilhaven_transport::StartError),
    /// The store's thread or runtime could not be created.
    #[error("cannot start the store thread: {0}")]
    Thread(#[source] io::Error),
}

/// A transient cause of failure, on this node or on the peer that it asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unavailability {
    /// The group has no reachable leader.
    #[error("the member's nodes have no reachable leader")]
    NoLeader,
    /// Too few machines can take a copy.
    #[error("fewer than {required} of the member's nodes hold a durable copy")]
    TooFewCopies {
        /// Number of copies that an acknowledgement needs.
        required: u8,
    },
    /// The node is opening its storage or taking part in a group recovery.
    #[error("the node is recovering")]
    Recovering,
    /// A bounded queue is full.
    #[error("a request queue is full")]
    Overloaded,
    /// The connection to the peer is down.
    #[error("the connection to a peer node is down")]
    Disconnected,
    /// The peer did not respond in time.
    #[error("the request timed out")]
    Timeout,
    /// A disk operation failed. The node's log has the cause.
    #[error("a disk operation failed")]
    StorageFailure,
    /// The peer sent a message that does not fit the protocol.
    #[error("a peer node sent an invalid message")]
    InvalidMessage,
    /// The store has been shut down.
    #[error("the store has been shut down")]
    Stopped,
    /// The write is durable, but standby answers might not include it yet.
    #[error("the write is saved, but a majority of aggregators has not confirmed its publication")]
    Unpublished,
    /// This node's history check does not permit the operation. It is never sent to a peer.
    #[error(
        "the node has not verified that its store has the member's acknowledged writes; `nilhaven status` gives the cause"
    )]
    UnverifiedHistory,
    /// The group is behind, and does not admit a node that an acknowledgement needs.
    #[error(
        "the report store is behind, and node {node} cannot join it because its data directory differs from the others'; `nilhaven status` at that node gives the remedy"
    )]
    MismatchedDisk {
        /// The number of that node.
        node: u8,
    },
    /// A token may have expired, at a time that the present may have. It is never sent to a peer.
    #[error(
        "the token may have expired, because this node's time is in doubt; use a token without `expires_at`, and see `nilhaven status`"
    )]
    UncertainTokenExpiry,
    /// The node cannot learn whether a token is revoked. It is never sent to a peer.
    #[error(
        "the token may have been revoked, because this node reaches neither enough of its siblings nor a majority of the aggregators; see /readyz, or use http.recovery_token"
    )]
    UnknownRevocations,
    /// The node's disk may precede a revocation. It is never sent to a peer.
    #[error(
        "the token may have been revoked, because the store's disks may be old and this node has reached no majority of the aggregators since the store's start; see /readyz, or use http.recovery_token"
    )]
    UnreadFence,
    /// The token may be one that the store has lost.
    #[error(
        "the token is unknown, but the store's disks may be empty or old; see /readyz, and if the store is behind, restore it with the token `config` or http.recovery_token"
    )]
    UnknownToken,
    /// Machines that have replaced this one may have revoked the token. It is never sent to a peer.
    #[error(
        "the token may have been revoked on other machines, because this node has reached no majority of the aggregators for 3 s; see /readyz, or set http.recovery_token, restart the node, and use that token with `unverified=true` or `--unverified`"
    )]
    NoFenceLease,
}

/// The node holds no freshness lease, so its index may lack acknowledged reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the node holds no freshness lease")]
pub struct Stale;

/// Why a node's store is not known to have every write that its member has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HistoryError {
    /// The witness has not been read.
    #[error(
        "the report store cannot rule out that its disks are empty or old until a majority of the \
         aggregators in committee 0 has answered; check the links to them, and that they are ready"
    )]
    NoWitness,
    /// The same, in a read of reports.
    #[error(
        "the result may be outdated, because the report store cannot rule out that its disks are \
         empty or old until a majority of the aggregators in committee 0 has answered; to read \
         what it has, pass the parameter `unverified=true`, or `--unverified` to `export` or `backup`"
    )]
    UnverifiedRead,
    /// The witness has not been compared with a state that a leader has confirmed.
    #[error("the report store has not confirmed that it is up to date")]
    Unconfirmed,
    /// The group lacks the witness.
    #[error(
        "the report store is behind: this member has had data that its \
         nodes lack, so their data directories are empty or old; restart the nodes on the real \
         directories, or if those are lost, run `nilhaven restore BACKUP`, or else \
         `nilhaven import --rebuild FILE` for each source file and then `nilhaven accept-loss`"
    )]
    Behind,
    /// The group lacks the witness, and has refused this node, which also lacks it.
    #[error(
        "the report store is behind, and this node's data directory differs from the other nodes' \
         without being current; restart the nodes on the real directories, or if those are lost, \
         stop this node, move its data directory aside, start it, and run `nilhaven restore BACKUP`; \
         keep that directory, which may have reports that the others lack: \"Differing old copies\" \
         in docs/operations.md says how to add them"
    )]
    Excluded,
    /// The group lacks the witness, and has refused this node, which has it.
    #[error(
        "the other nodes of the report store are behind, and this node's data directory is \
         current; it replaces theirs once every node is running"
    )]
    AwaitingNodes,
}
