//! The sending side of `openraft`'s RPCs.

use std::sync::Arc;
use std::time::Duration;

use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;

use super::links::Links;
use super::messages::{AppendResponse, RaftMessage, Request};
use super::snapshot_sender::{OpenSnapshots, send_snapshot};
use crate::engine::write_monitor::MAX_EXPECTED_WRITE_DURATION;
use crate::replication::replica::MAX_ELECTION_DELAY_MS;
use crate::state::operations::Types;
use crate::storage::log::LogStore;
use crate::storage::snapshot::{Snapshot, SnapshotData};
use crate::types::error::Unavailability;
use crate::types::log_ids::{RaftId, Vote};

/// Pre-votes and handovers are soon outdated, and the next one waits for this one.
const CONTROL_TIMEOUT: Duration = Duration::from_secs(1);
/// A voter may first finish other syncs. No later request waits for a vote, so a long timeout delays nothing.
const VOTE_TIMEOUT: Duration = MAX_EXPECTED_WRITE_DURATION.saturating_mul(5);
/// Allows for a slow disk. It applies to heartbeats too, and the next waits for the last: a leader
/// that can send but not receive thus falls silent for long enough to be replaced.
pub(super) const REPLICATION_TIMEOUT: Duration = Duration::from_secs(3);
// A heartbeat and an append may each reset a follower's election timer once per timeout.
const _: () = assert!(REPLICATION_TIMEOUT.as_millis() as u64 > 2 * MAX_ELECTION_DELAY_MS);

/// Sends RPCs to `target`. As a factory, it copies itself for each new target.
#[derive(Clone)]
pub(crate) struct RaftClient {
    pub links: Arc<Links>,
    pub local: u8,
    pub log: LogStore,
    pub snapshots: Arc<OpenSnapshots>,
    pub target: RaftId,
}

impl RaftClient {
    pub(super) async fn call<T: DeserializeOwned>(
        &self,
        message: RaftMessage,
        timeout: Duration,
    ) -> Result<T, Unavailability> {
        let request = Request::Raft {
            target: self.target,
            message: Box::new(message),
        };
        self.links
            .call(self.target.get_node(), request, timeout)
            .await
    }
}

impl From<Unavailability> for RPCError<Types> {
    fn from(cause: Unavailability) -> Self {
        Self::Unreachable(Unreachable::new(&cause))
    }
}

impl RaftNetworkFactory<Types> for RaftClient {
    type Network = Self;

    async fn new_client(&mut self, target: RaftId, _: &EmptyNode) -> Self {
        Self {
            target,
            ..self.clone()
        }
    }
}

impl RaftNetworkV2<Types> for RaftClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        Ok(self
            .call::<AppendResponse>(RaftMessage::Append(request), REPLICATION_TIMEOUT)
            .await?
            .into())
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.call(RaftMessage::Vote(request), VOTE_TIMEOUT).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self
            .call(RaftMessage::PreVote(request), CONTROL_TIMEOUT)
            .await?)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self
            .call(RaftMessage::TransferLeader(request), CONTROL_TIMEOUT)
            .await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            result = send_snapshot(self, vote, snapshot) => result.map_err(|cause| Unreachable::new(&cause).into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::harness::{Group, apply, simulated_test, wait_until};
    use crate::types::log_ids::create_log_id;

    #[apply(simulated_test)]
    async fn vote_whose_sync_outlasts_the_replication_timeout_is_received() {
        let group = Group::start(1).await;
        let node = &group.get_store(0).inner.node;
        let voter = node.get_replica().unwrap();
        let log = voter.storage.log.clone();
        let mut client = RaftClient {
            links: node.links.clone(),
            local: node.number,
            log: log.clone(),
            snapshots: Arc::default(),
            target: voter.raft_id,
        };
        let (term, candidate) = (
            log.get_vote().unwrap().leader_id.term + 9,
            RaftId::new(1, 1),
        );
        let last_log_id = create_log_id(term - 1, candidate, 1 << 20);
        let request = VoteRequest {
            // A leader refuses any other candidate.
            leadership_transfer_from: log.get_vote(),
            ..VoteRequest::new(Vote::new(term, candidate), Some(last_log_id))
        };
        let stall_guard = voter.storage.disk.log_stall_lock.lock().await;
        let end_stall = async move {
            let vote_syncs = log.watch_vote_syncs();
            wait_until("the vote's sync starts", || vote_syncs.borrow().is_none()).await;
            tokio::time::sleep(REPLICATION_TIMEOUT + Duration::from_millis(300)).await;
            drop(stall_guard);
        };
        let vote = client.vote(request, RPCOption::new(Duration::ZERO));
        let (response, ()) = tokio::join!(vote, end_stall);
        assert!(response.unwrap().vote_granted);
    }
}
