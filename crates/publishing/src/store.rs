//! What a publisher asks of its member's report store.

use std::ops::{Range, RangeInclusive};

use nilhaven_standby::LevelChange;
use serde::{Deserialize, Serialize};

use crate::payload::PayloadId;
use crate::publisher::{BuiltShard, ShardBuild};

/// A token's bucket is the first 12 bits of its hash. A shard is a range of buckets.
pub const BUCKET_COUNT: u16 = 4096;

/// The publisher's record of a shard, which the store replicates. It contains the shard's key.
pub type ShardLabel = [u8; 48];

/// One node's period as the store's leader. A later one compares greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderTerm {
    /// See [`StoreRequest::AdvanceEpoch`].
    pub epoch: u64,
    /// The Raft term.
    pub number: u64,
    /// Orders the leaders of one Raft term.
    pub leader: u64,
}

/// A position in the store's log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LogPosition {
    /// The term of the leader that appended the entry.
    pub term: LeaderTerm,
    /// The entry's index.
    pub index: u64,
}

/// One consistent view of the store.
pub struct Changes {
    /// The last applied entry.
    pub position: LogPosition,
    /// The number of tokens in the store.
    pub token_count: u64,
    /// Consecutive ranges of all buckets, each with its committed label if it has one.
    pub shards: Vec<(Range<u16>, Option<ShardLabel>)>,
    /// The ranges whose shards stay usable, but must be rebuilt for the commit of an import, or for coming days.
    pub outdated_shards: Vec<Range<u16>>,
    /// The days from the store's current one for which every shard has levels.
    pub unix_days: RangeInclusive<u32>,
    /// Whether the levels of coming days are still being computed. Each one would be a change to a shard that is built now.
    pub is_scheduling: bool,
    /// The maximum report age that the store has applied to all reports. During a change it is 0, which no manifest has.
    pub max_report_age_days: Option<u32>,
    /// The tokens that changed since their shards' scans; `None` if they exceed the request's
    /// `limit` or a label is missing.
    pub changes: Option<Vec<LevelChange>>,
}

/// An operation for the driver. Each gets one [`StoreReply`], in any order, except that the driver
/// cancels those that are outstanding when the leader term changes.
pub enum StoreRequest {
    /// Read the [`Changes`].
    ReadChanges {
        /// The most changes to return.
        limit: usize,
    },
    /// Scan the build's buckets, and pass their levels to [`ShardBuild::build_shard`].
    BuildShard(Box<ShardBuild>),
    /// Make the scan of build `id` the base of its buckets.
    CommitShard {
        /// [`ShardBuild::id`].
        id: PayloadId,
        /// The label to record.
        label: ShardLabel,
    },
    /// Forget the scan of a build that will not be committed. There is no reply.
    DiscardShard(PayloadId),
    /// Remove all labels, because the member does not publish or must rebuild every shard. There is no reply.
    ClearLabels,
    /// A relay has a minimum, or holders have versions, of a higher session than this publisher's.
    /// If a quorum confirms that this node
    /// still leads, and the store has the relays' [`crate::Witness`], only a later term is lost:
    /// commit an epoch above the given term's, which starts a new leader term.
    AdvanceEpoch(LeaderTerm),
}

/// The result of the [`StoreRequest`] with the same name. `None` and `false` report a failure.
pub enum StoreReply {
    /// The view.
    ReadChanges(Option<Changes>),
    /// Replaces [`Self::ReadChanges`] while the store's scorer lacks an input, its expiry has a backlog, or it
    /// lacks a maximum report age that the manifest requires.
    UnknownLevels,
    /// Replaces [`Self::ReadChanges`] while the node cannot tell the UTC day, from which a version's days start.
    UnknownDay,
    /// The build's ID and result.
    BuildShard(PayloadId, Option<BuiltShard>),
    /// The build's ID, and whether it is committed.
    CommitShard(PayloadId, bool),
    /// The attempt has ended.
    AdvanceEpoch,
}
