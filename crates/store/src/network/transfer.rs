//! Streams a snapshot to a node that the log can no longer bring up to date.
//!
//! Each side does its disk work on a thread of its own. One chunk is in flight at a time, so
//! heartbeats on the same link never wait behind more than that.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::raft::SnapshotResponse;
use tempfile::TempDir;
use tokio::sync::{Mutex, mpsc};
use tokio::task::JoinHandle;
use tokio::time::Instant;

use super::messages::RaftMessage;
use super::raft_client::RaftClient;
use crate::error::Unavailability;
use crate::raft_types::{Types, Vote};
use crate::storage::directory::DataDirectory;
use crate::storage::snapshot::{Snapshot, SnapshotData, receive_state};

const BUFFERED_CHUNK_COUNT: usize = 2;
const CHUNK_TIMEOUT: Duration = Duration::from_secs(60);
/// Covers syncing and loading the largest index.
const INSTALL_TIMEOUT: Duration = Duration::from_secs(900);

pub(super) async fn send_snapshot(
    client: &RaftClient,
    vote: Vote,
    snapshot: Snapshot,
) -> Result<SnapshotResponse<Types>, Unavailability> {
    let SnapshotData::Local(source) = snapshot.snapshot else {
        return Err(Unavailability::InvalidMessage);
    };
    if !client
        .links
        .list_connected_peers()
        .contains(&client.target.get_node())
    {
        return Err(Unavailability::Disconnected);
    }
    let (sender, mut chunks) = mpsc::channel(BUFFERED_CHUNK_COUNT);
    let read_chunks = async {
        let read = move || {
            for chunk in source.encode_chunks()? {
                if sender.blocking_send(chunk?).is_err() {
                    break;
                }
            }
            Ok(())
        };
        Ok::<_, Unavailability>(client.disk.run(read).await?)
    };
    let transfer_id = rand::random();
    let send_chunks = async move {
        let mut sequence = 0;
        while let Some(chunk) = chunks.recv().await {
            client
                .call::<()>(
                    RaftMessage::SnapshotChunk {
                        transfer_id,
                        sequence,
                        chunk,
                    },
                    CHUNK_TIMEOUT,
                )
                .await?;
            sequence += 1;
        }
        Ok(())
    };
    tokio::try_join!(read_chunks, send_chunks)?;
    client
        .call(
            RaftMessage::InstallSnapshot {
                transfer_id,
                vote,
                meta: snapshot.meta,
            },
            INSTALL_TIMEOUT,
        )
        .await
}

struct Transfer {
    transfer_id: u64,
    next_sequence: u64,
    last_chunk_at: Instant,
    chunks: mpsc::Sender<Bytes>,
    writer: JoinHandle<io::Result<TempDir>>,
}

/// The receiving side. A new transfer replaces an unfinished one, whose files are then deleted.
#[derive(Default)]
pub(crate) struct SnapshotReceiver {
    transfer: Mutex<Option<Transfer>>,
}

impl SnapshotReceiver {
    pub(super) async fn receive_chunk(
        &self,
        directory: Arc<DataDirectory>,
        transfer_id: u64,
        sequence: u64,
        chunk: Bytes,
    ) -> Result<(), Unavailability> {
        let mut current = self.transfer.lock().await;
        if sequence == 0 {
            tracing::info!("receiving a snapshot of the reports");
            let (chunks, mut receiver) = mpsc::channel(BUFFERED_CHUNK_COUNT);
            let writer = tokio::task::spawn_blocking(move || {
                receive_state(&directory, std::iter::from_fn(|| receiver.blocking_recv()))
                    .inspect_err(|error| tracing::warn!(%error, "cannot store the snapshot"))
            });
            *current = Some(Transfer {
                transfer_id,
                next_sequence: 0,
                last_chunk_at: Instant::now(),
                chunks,
                writer,
            });
        }
        let transfer = current.as_mut().filter(|transfer| {
            (transfer.transfer_id, transfer.next_sequence) == (transfer_id, sequence)
        });
        let transfer = transfer.ok_or(Unavailability::InvalidMessage)?;
        transfer.next_sequence += 1;
        transfer.last_chunk_at = Instant::now();
        transfer
            .chunks
            .send(chunk)
            .await
            .map_err(|_| Unavailability::StorageFailure)
    }

    pub(super) async fn finish_transfer(
        &self,
        transfer_id: u64,
    ) -> Result<SnapshotData, Unavailability> {
        let transfer = self
            .transfer
            .lock()
            .await
            .take_if(|transfer| transfer.transfer_id == transfer_id);
        let Transfer { chunks, writer, .. } = transfer.ok_or(Unavailability::InvalidMessage)?;
        drop(chunks);
        let incoming = writer.await.map_err(|_| Unavailability::StorageFailure)??;
        metrics::counter!("nilhaven_store_snapshots_received_total").increment(1);
        Ok(SnapshotData::Received(incoming))
    }

    /// Frees the thread and the files of a transfer whose sender has gone.
    pub(crate) fn drop_abandoned_transfer(&self) {
        if let Ok(mut current) = self.transfer.try_lock() {
            current.take_if(|transfer| transfer.last_chunk_at.elapsed() > CHUNK_TIMEOUT);
        }
    }
}
