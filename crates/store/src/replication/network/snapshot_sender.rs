//! The leader's and the source's part in the transfer of a snapshot (journal/design/node-replacement.md).
//!
//! The receiver fetches the chunks from the *source*, the leader that has made the offer. A later leader
//! lets it finish that transfer, and then sends the entries that its own snapshot would have added.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use openraft::raft::{AppendEntriesRequest, SnapshotResponse};
use openraft::{LogIdOptionExt, RaftLogReader};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::messages::{AppendResponse, RaftMessage};
use super::raft_client::{REPLICATION_TIMEOUT, RaftClient};
use super::snapshot_receiver::{CHUNK_TIMEOUT, TransferStatus};
use crate::engine::executor::DiskExecutor;
use crate::state::operations::{Membership, Types};
use crate::storage::snapshot::{Chunk, Cursor, Snapshot, SnapshotData, SnapshotSource};
use crate::types::error::Unavailability;
use crate::types::log_ids::{LogId, Vote};
use crate::types::runtime::spawn_blocking;

/// A leader waits this long for a source that does not respond, before it makes its own offer.
const SOURCE_TIMEOUT_MS: u64 = 30_000;
/// An unread snapshot stays open for this long while its receiver is a learner, which covers a reboot.
const LEARNER_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// The same for a voter. An open snapshot delays the source's compactions.
const VOTER_IDLE_TIMEOUT: Duration = Duration::from_secs(10);

struct OpenSnapshot {
    transfer_id: u64,
    source: Arc<Mutex<SnapshotSource>>,
    read_at: Instant,
}

/// The snapshot that this run has offered to each node.
#[derive(Default)]
pub(crate) struct OpenSnapshots(Mutex<BTreeMap<u8, OpenSnapshot>>);

impl OpenSnapshots {
    fn insert(&self, receiver: u8, transfer_id: u64, source: SnapshotSource) {
        let snapshot = OpenSnapshot {
            transfer_id,
            source: Arc::new(Mutex::new(source)),
            read_at: Instant::now(),
        };
        self.0.lock().insert(receiver, snapshot);
    }

    /// Returns `None` if the snapshot or the chunk is no longer available.
    pub(crate) async fn read_chunk(
        &self,
        disk: &DiskExecutor,
        (receiver, transfer_id): (u8, u64),
        cursor: Cursor,
    ) -> Result<Option<Chunk>, Unavailability> {
        let source = match self.0.lock().get_mut(&receiver) {
            Some(snapshot) if snapshot.transfer_id == transfer_id => {
                snapshot.read_at = Instant::now();
                snapshot.source.clone()
            }
            _ => return Ok(None),
        };
        let read = move || {
            let chunk = source.lock().read_chunk(&cursor)?;
            // The next records are read while these are in transit. A retry needs the index's last chunk.
            let next_cursor = chunk.as_ref().and_then(|chunk| cursor.advance(chunk));
            if let (Cursor::Records { .. }, Some(next_cursor)) = (cursor, next_cursor) {
                spawn_blocking(move || source.lock().prefetch_chunk(next_cursor));
            }
            Ok(chunk)
        };
        Ok(disk.run(read).await?)
    }

    pub(crate) fn close_idle_snapshots(&self, membership: &Membership) {
        self.0.lock().retain(|&receiver, snapshot| {
            let is_learner =
                (membership.non_write_voter_ids()).any(|learner| learner.get_node() == receiver);
            let timeout = if is_learner {
                LEARNER_IDLE_TIMEOUT
            } else {
                VOTER_IDLE_TIMEOUT
            };
            snapshot.read_at.elapsed() < timeout
        });
    }
}

/// Returns once the target has everything up to `snapshot`, or a higher vote. After a timeout it asks again,
/// because a lost frame cannot be told from an installation, which can take minutes.
pub(super) async fn send_snapshot(
    client: &RaftClient,
    vote: Vote,
    Snapshot { meta, snapshot }: Snapshot,
) -> Result<SnapshotResponse<Types>, Unavailability> {
    let SnapshotData::Local(source) = snapshot else {
        return Err(Unavailability::InvalidMessage);
    };
    let (last_log_id, receiver) = (meta.last_log_id, client.target.get_node());
    let own_offer = source.create_offer(client.local, meta);
    let mut unoffered_source = Some(*source);
    loop {
        let status: TransferStatus =
            match client.call(RaftMessage::GetTransfer, CHUNK_TIMEOUT).await {
                Err(Unavailability::Timeout) => continue,
                result => result?,
            };
        if status.applied == last_log_id || client.log.can_continue_from(status.applied).await? {
            client.snapshots.0.lock().remove(&receiver);
            return send_entries(client, vote, status.applied.min(last_log_id), last_log_id).await;
        }
        let offer = match status.offer {
            Some(offer) if offer == own_offer => offer,
            Some(offer)
                if (offer.source == client.local || status.idle_ms < SOURCE_TIMEOUT_MS)
                    && client.log.can_continue_from(offer.meta.last_log_id).await? =>
            {
                offer
            }
            _ => {
                // Raft calls again with a new snapshot.
                let source = unoffered_source.take().ok_or(Unavailability::Recovering)?;
                client
                    .snapshots
                    .insert(receiver, own_offer.transfer_id, source);
                own_offer.clone()
            }
        };
        let message = RaftMessage::FetchSnapshot { vote, offer };
        let receiver_vote: Option<Vote> = match client.call(message, CHUNK_TIMEOUT).await {
            Err(Unavailability::Timeout) => None,
            result => result?,
        };
        if let Some(higher_vote) = receiver_vote.filter(|&other| other > vote) {
            return Ok(SnapshotResponse::new(higher_vote));
        }
    }
}

/// Sends the committed entries after `prev_log_id` up to `last_log_id`, in at least one request.
async fn send_entries(
    client: &RaftClient,
    vote: Vote,
    mut prev_log_id: Option<LogId>,
    last_log_id: Option<LogId>,
) -> Result<SnapshotResponse<Types>, Unavailability> {
    loop {
        let (start, end) = (prev_log_id.next_index(), last_log_id.next_index());
        let entries = client
            .log
            .clone()
            .limited_get_log_entries(start, end)
            .await?;
        if start < end
            && entries
                .first()
                .is_none_or(|entry| entry.log_id.index != start)
        {
            // The log has been purged meanwhile.
            return Err(Unavailability::Recovering);
        }
        let sent_log_id = entries.last().map(|entry| entry.log_id).or(prev_log_id);
        let request = AppendEntriesRequest {
            vote,
            prev_log_id,
            entries,
            leader_commit: sent_log_id,
        };
        match client
            .call(RaftMessage::Append(request), REPLICATION_TIMEOUT)
            .await?
        {
            AppendResponse::Accepted(_) if sent_log_id == last_log_id => {
                return Ok(SnapshotResponse::new(vote));
            }
            AppendResponse::Accepted(_) => prev_log_id = sent_log_id,
            AppendResponse::HigherVote(vote) => return Ok(SnapshotResponse::new(vote)),
            AppendResponse::Conflict { .. } => return Err(Unavailability::Recovering),
        }
    }
}

#[cfg(test)]
mod tests {
    use openraft::RaftSnapshotBuilder;

    use super::*;
    use crate::tests::harness::{
        Group, TestMachines, apply, create_reports, save_with_retries, simulated_test, wait_until,
    };

    const TRANSFER: (u8, u64) = (1, 7);

    async fn read_chunk(group: &Group, cursor: Cursor) -> Option<Chunk> {
        let replica = group.get_store(0).inner.node.get_replica().unwrap();
        let read = (replica.open_snapshots).read_chunk(&replica.storage.disk, TRANSFER, cursor);
        read.await.unwrap()
    }

    #[apply(simulated_test)]
    async fn transfer_continues_after_a_lost_response() {
        let mut group = Group::new(3);
        group.options.retained_log_bytes = 1_000;
        group.start_all().await;
        save_with_retries(group.get_store(0), create_reports(0..100)).await;
        // Maintenance purges the log once a second.
        tokio::time::sleep(Duration::from_secs(3)).await;
        let leader = group.find_leader().await;
        let receiver = (leader + 1) % 3;
        group.kill_node(receiver);
        group.erase_disk(receiver);
        group.start_node(receiver);
        group.set_link_delay(receiver, Duration::from_millis(50));
        let partial_path = group.get_data_directory(receiver).join("partial-state");
        wait_until("the transfer starts", || partial_path.exists()).await;

        let TestMachines::Simulated(machines) = &group.machines else {
            unreachable!("the test is simulated");
        };
        for loss_probability in [1.0, 0.0] {
            machines.network.conditions.send_modify(|conditions| {
                let link = conditions
                    .entry((receiver as u8, leader as u8))
                    .or_default();
                link.loss_probability = loss_probability;
            });
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
        group.wait_until_ready().await;
    }

    #[apply(simulated_test)]
    #[should_panic(expected = "the transfer starts over")]
    async fn known_issue_restarted_source_continues_a_transfer() {
        let mut group = Group::start(1).await;
        save_with_retries(group.get_store(0), create_reports(0..10)).await;
        let replica = group.get_store(0).inner.node.get_replica().unwrap();
        let snapshot = replica.storage.machine.clone().build_snapshot().await;
        let SnapshotData::Local(source) = snapshot.unwrap().snapshot else {
            panic!("the snapshot is not local");
        };
        (replica.open_snapshots).insert(TRANSFER.0, TRANSFER.1, *source);
        drop(replica);
        group.kill_all();
        group.start_all().await;
        let chunk = read_chunk(&group, Cursor::START).await;
        assert!(chunk.is_some(), "the transfer starts over");
    }
}
