//! Fetches and installs the snapshot that a leader names; see [`crate::replication::network::snapshot_sender`].
//!
//! One chunk is in flight at a time, so heartbeats on the same link never wait behind more than that.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::links::Links;
use super::messages::Request;
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::storage::snapshot::{Chunk, Cursor, Snapshot, SnapshotData, SnapshotOffer};
use crate::types::error::Unavailability;
use crate::types::log_ids::{LogId, Vote};
use crate::types::runtime::{Spawner, block_on, spawn_thread};

const BUFFERED_CHUNK_COUNT: usize = 4;
pub(super) const CHUNK_TIMEOUT: Duration = Duration::from_secs(20);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The leader gets a response at least this often, and then asks again.
const POLL_DURATION: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct TransferStatus {
    pub applied: Option<LogId>,
    /// That of the transfer which is in progress or can be resumed.
    pub offer: Option<SnapshotOffer>,
    /// The time since that has started in this run, or has received a chunk.
    pub idle_ms: u64,
}

/// Dropping it stops the transfer, and keeps its files.
struct Transfer {
    offer: SnapshotOffer,
    last_chunk_at: watch::Receiver<Instant>,
    /// Returns whether the state is complete.
    writer: JoinHandle<io::Result<bool>>,
}

impl Transfer {
    fn start(node: &Node, offer: SnapshotOffer) -> Self {
        tracing::info!(source = offer.source, "receiving a snapshot of the reports");
        let (progress, last_chunk_at) = watch::channel(Instant::now());
        let (directory, links, runtime) = (
            node.directory.clone(),
            node.links.clone(),
            Spawner::get_current(),
        );
        let (received_offer, source) = (offer.clone(), (offer.source, offer.transfer_id));
        let start_fetching = move |cursor| {
            let (sender, mut chunks) = mpsc::channel(BUFFERED_CHUNK_COUNT);
            runtime.spawn(async move {
                tokio::select! {
                    () = fetch_chunks(&links, source, cursor, sender, &progress) => {}
                    () = progress.closed() => {}
                }
            });
            std::iter::from_fn(move || block_on(chunks.recv()))
        };
        Self {
            offer,
            last_chunk_at,
            writer: spawn_thread(move || directory.receive_state(&received_offer, start_fetching)),
        }
    }
}

/// Returns at the end of the stream, or once the source no longer has it.
async fn fetch_chunks(
    links: &Arc<Links>,
    (source, transfer_id): (u8, u64),
    first_cursor: Cursor,
    chunks: mpsc::Sender<Chunk>,
    progress: &watch::Sender<Instant>,
) {
    let mut next_cursor = Some(first_cursor);
    while let Some(cursor) = next_cursor.clone() {
        let request = Request::ReadSnapshot {
            transfer_id,
            cursor: cursor.clone(),
        };
        match links
            .call::<Option<Chunk>>(source, request, CHUNK_TIMEOUT)
            .await
        {
            Ok(Some(chunk)) => {
                next_cursor = cursor.advance(&chunk);
                if chunks.send(chunk).await.is_err() {
                    return;
                }
                progress.send_replace(Instant::now());
            }
            Ok(None) => return,
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

/// The lock is held during an installation too, so that the leader then starts no other transfer.
#[derive(Default)]
pub(crate) struct SnapshotReceiver(Mutex<Option<Transfer>>);

impl SnapshotReceiver {
    pub(crate) async fn get_status(
        &self,
        node: &Node,
        replica: &Replica,
    ) -> Result<TransferStatus, Unavailability> {
        let (offer, idle_duration) = match &*self.0.lock().await {
            Some(transfer) => (
                Some(transfer.offer.clone()),
                transfer.last_chunk_at.borrow().elapsed(),
            ),
            None => {
                let directory = node.directory.clone();
                let find_offer = move || Ok(directory.find_partial_offer());
                (replica.storage.disk.run(find_offer).await?, Duration::ZERO)
            }
        };
        Ok(TransferStatus {
            applied: (replica.storage.machine).inspect_progress(|progress| progress.applied),
            offer,
            idle_ms: idle_duration.as_millis() as u64,
        })
    }

    /// Continues with `offer` for [`POLL_DURATION`], and installs its state if that is complete by then.
    /// Returns this node's vote after an installation, or if it exceeds `vote`.
    pub(crate) async fn fetch_snapshot(
        &self,
        (node, replica): (&Node, &Replica),
        vote: Vote,
        offer: SnapshotOffer,
    ) -> Result<Option<Vote>, Unavailability> {
        let mut current = self.0.lock().await;
        if let Some(higher_vote) = replica.storage.log.get_vote().filter(|&own| own > vote) {
            return Ok(Some(higher_vote));
        }
        current.take_if(|transfer| transfer.offer != offer);
        let transfer = current.get_or_insert_with(|| Transfer::start(node, offer.clone()));
        let Ok(result) = timeout(POLL_DURATION, &mut transfer.writer).await else {
            return Ok(None);
        };
        *current = None;
        let directory = node.directory.clone();
        let take_state = move || match result?? {
            true => directory.take_received_state(),
            false => (directory.delete_partial_state())
                .and(Err(io::Error::other("its source no longer has it"))),
        };
        // Raft would discard the state. It stays on disk for the next leader.
        if let Some(higher_vote) = replica.storage.log.get_vote().filter(|&own| own > vote) {
            return Ok(Some(higher_vote));
        }
        let result = spawn_thread(take_state)
            .await
            .map_err(io::Error::from)
            .flatten();
        let incoming =
            result.inspect_err(|error| tracing::warn!(%error, "cannot receive the snapshot"))?;
        metrics::counter!("nilhaven_store_snapshots_received_total").increment(1);
        let snapshot = Snapshot {
            meta: offer.meta,
            snapshot: SnapshotData::Received(incoming),
        };
        let response = replica.raft.install_full_snapshot(vote, snapshot).await;
        Ok(Some(response.map_err(|_| Unavailability::Recovering)?.vote))
    }

    /// Stops any transfer and deletes its files. The node must have caught up.
    pub(crate) async fn discard_transfer(&self, node: &Node) -> io::Result<()> {
        let mut current = self.0.lock().await;
        *current = None;
        let directory = node.directory.clone();
        spawn_thread(move || directory.delete_partial_state()).await?
    }
}
