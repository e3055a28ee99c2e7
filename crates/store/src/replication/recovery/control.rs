//! The steps of a group recovery that a node's supervisor takes for the coordinator.

use tokio::sync::oneshot;

use crate::types::generation_record::PreparedGeneration;
use crate::types::log_ids::{LogId, RaftId};
use crate::types::recovery_rules::FrozenReport;

/// A step of group recovery, with the channel for its response.
pub(crate) enum Control {
    Freeze(oneshot::Sender<FrozenReport>),
    Reserve {
        raft_id: RaftId,
        generation: u32,
        log_ids: Vec<LogId>,
        done: oneshot::Sender<Vec<LogId>>,
    },
    Prepare {
        raft_id: RaftId,
        prepared: PreparedGeneration,
        done: oneshot::Sender<()>,
    },
    Resume {
        raft_id: RaftId,
        founder: RaftId,
        done: oneshot::Sender<()>,
    },
}
