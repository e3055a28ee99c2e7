//! Batches this node's writes and sends them to the leader.
//!
//! Live writes and imports have separate queues, and each keeps few batches in flight. A live
//! write therefore waits behind a bounded amount of import work, however large the import is.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::replication::import_volume::ImportVolume;
use crate::replication::network::messages::Request;
use crate::replication::node::{GATE_TIMEOUT, Node};
use crate::replication::recovery::history::HistoryRequirement;
use crate::replication::replica::Replica;
use crate::replication::write_timeout::{MAX_EXTENSION, wait_for_write_timeout};
use crate::state::operations::{Operation, Outcome};
use crate::state::write_policy::{Durability, get_durability};
use crate::types::error::{HistoryError, Unavailability};
use crate::types::log_ids::LogPosition;
use crate::types::runtime::spawn;

/// A batch is closed once it reaches this size, about 2,700 single-identifier reports.
pub(crate) const BATCH_BYTES: usize = 256 << 10;
/// One batch is applied while the next is replicated and a third is forwarded.
const MAX_BATCHES_IN_FLIGHT: usize = 3;
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// Parts of one large call that are queued at a time.
const MAX_QUEUED_PARTS_PER_CALL: usize = MAX_BATCHES_IN_FLIGHT + 1;

type WriteResult = Result<Vec<Outcome>, Unavailability>;

/// Part of one call, no larger than about one batch.
pub(crate) struct QueuedWrite {
    operations: Vec<Operation>,
    deadline: Instant,
    caller: oneshot::Sender<WriteResult>,
    /// One permit per estimated byte.
    reservation: OwnedSemaphorePermit,
}

pub(crate) struct WriteQueue {
    /// Bounded by `free_bytes`.
    sender: mpsc::UnboundedSender<QueuedWrite>,
    free_bytes: Arc<Semaphore>,
}

impl WriteQueue {
    /// Creates a queue and starts its task on the current runtime.
    pub(crate) fn start(node: Arc<Node>, is_import: bool) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        spawn(run_batcher(node, receiver, is_import));
        Self {
            sender,
            free_bytes: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
        }
    }

    /// Writes `operations` and returns their outcomes. Parts are pipelined, and may take effect in
    /// any order, unless `is_order_significant`.
    pub(crate) async fn write(
        &self,
        node: &Node,
        operations: impl Iterator<Item = Operation>,
        is_order_significant: bool,
    ) -> WriteResult {
        let max_queued_parts = if is_order_significant {
            1
        } else {
            MAX_QUEUED_PARTS_PER_CALL
        };
        let mut operations = operations.peekable();
        let (mut queued_parts, mut outcomes) = (FuturesOrdered::new(), Vec::new());
        loop {
            while queued_parts.len() < max_queued_parts && operations.peek().is_some() {
                queued_parts.push_back(self.queue_part(node, &mut operations)?);
            }
            match queued_parts.next().await {
                Some(result) => outcomes.extend(result.map_err(|_| Unavailability::Stopped)??),
                None => return Ok(outcomes),
            }
        }
    }

    fn queue_part(
        &self,
        node: &Node,
        remaining: &mut impl Iterator<Item = Operation>,
    ) -> Result<oneshot::Receiver<WriteResult>, Unavailability> {
        let (operations, byte_count) = take_batch(remaining);
        let reservation = self
            .free_bytes
            .clone()
            .try_acquire_many_owned(byte_count as u32)
            .map_err(|_| Unavailability::Overloaded)?;
        let (caller, result) = oneshot::channel();
        let write = QueuedWrite {
            operations,
            deadline: Instant::now() + node.get_request_timeout(),
            caller,
            reservation,
        };
        self.sender
            .send(write)
            .map_err(|_| Unavailability::Stopped)?;
        Ok(result)
    }
}

/// Takes the operations of about one batch, and returns them with their estimated size.
pub(crate) fn take_batch(
    remaining: &mut impl Iterator<Item = Operation>,
) -> (Vec<Operation>, usize) {
    let (mut operations, mut byte_count) = (Vec::new(), 0);
    while byte_count < BATCH_BYTES
        && let Some(operation) = remaining.next()
    {
        byte_count += operation.estimate_bytes();
        operations.push(operation);
    }
    (operations, byte_count)
}

async fn run_batcher(
    node: Arc<Node>,
    mut queue: mpsc::UnboundedReceiver<QueuedWrite>,
    is_import: bool,
) {
    let in_flight = Arc::new(Semaphore::new(MAX_BATCHES_IN_FLIGHT));
    let mut import_volume = ImportVolume::new(Instant::now());
    while let Ok(permit) = in_flight.clone().acquire_owned().await
        && let Some(first) = queue.recv().await
    {
        let mut byte_count = first.reservation.num_permits();
        let mut writes = vec![first];
        while byte_count < BATCH_BYTES
            && let Ok(write) = queue.try_recv()
        {
            byte_count += write.reservation.num_permits();
            writes.push(write);
        }
        // Under overload, a write that is about to time out would only waste the leader's time.
        let earliest_deadline = Instant::now() + node.get_request_timeout() / 3;
        let extension = node.timeout_extension.get_current() * 2 / 3;
        for late in writes.extract_if(.., |write| write.deadline + extension < earliest_deadline) {
            let _ = late.caller.send(Err(Unavailability::Timeout));
        }
        if writes.is_empty() {
            continue;
        }
        let operations = writes.iter().flat_map(|write| &write.operations);
        let is_import = is_import && import_volume.add_batch(operations, Instant::now());
        let node = node.clone();
        spawn(async move { write_batch(&node, writes, permit, is_import).await });
    }
}

/// Retries the batch across leader changes, until the earliest deadline of its writes.
async fn write_batch(
    node: &Node,
    mut writes: Vec<QueuedWrite>,
    in_flight: OwnedSemaphorePermit,
    is_import: bool,
) {
    let started_at = Instant::now();
    let operation_counts: Vec<_> = writes.iter().map(|write| write.operations.len()).collect();
    let operations = Arc::new(
        writes
            .iter_mut()
            .flat_map(|write| write.operations.drain(..))
            .collect::<Vec<_>>(),
    );
    let deadline = writes
        .iter()
        .map(|write| write.deadline)
        .min()
        .unwrap_or(started_at);
    let write = Write {
        deadline,
        is_import,
        in_flight: Some(in_flight),
        ..Write::new(node, operations.clone(), HistoryRequirement::Current)
    };
    let mut result = (commit_write(node, write).await).map(|(_, outcomes)| outcomes.into_iter());
    let outcome = if result.is_ok() {
        "acknowledged"
    } else {
        "failed"
    };
    metrics::counter!("nilhaven_store_operations_total", "outcome" => outcome)
        .increment(operations.len() as u64);
    metrics::histogram!("nilhaven_store_write_seconds").record(started_at.elapsed());
    for (write, operation_count) in writes.into_iter().zip(operation_counts) {
        let outcomes = result
            .as_mut()
            .map(|outcomes| outcomes.take(operation_count).collect())
            .map_err(|cause| *cause);
        // The caller may have gone.
        let _ = write.caller.send(outcomes);
    }
}

/// The arguments of [`commit_write`].
struct Write {
    operations: Arc<Vec<Operation>>,
    requirement: HistoryRequirement,
    /// The end of the retries across leader changes, unless the disks are slow. The write gate has its own timeout.
    deadline: Instant,
    is_import: bool,
    /// Released before the wait for the write gate.
    in_flight: Option<OwnedSemaphorePermit>,
}

impl Write {
    fn new(
        node: &Node,
        operations: impl Into<Arc<Vec<Operation>>>,
        requirement: HistoryRequirement,
    ) -> Self {
        Self {
            operations: operations.into(),
            requirement,
            deadline: Instant::now() + node.get_request_timeout(),
            is_import: false,
            in_flight: None,
        }
    }
}

/// Has the leader write the operations, and waits for the durability that [their policies](crate::state::write_policy)
/// state. Returns the position of the last log entry and an outcome for each operation.
///
/// Every write of a client passes here. It succeeds only if the entry is in the history of one run
/// of this node, and that history meets the requirement. A store that is not current publishes no
/// witness, so its writes get theirs later, as with [`crate::Store::accept_loss`].
async fn commit_write(
    node: &Node,
    write: Write,
) -> Result<(LogPosition, Vec<Outcome>), Unavailability> {
    let (operations, requirement) = (&write.operations, write.requirement);
    let attempt = |replica: Arc<Replica>| {
        let request = Request::Write(operations.clone());
        async move {
            let is_current = requirement.check_run(node, &replica)?.is_ok();
            let expected_leader = replica.get_leader_id().map(u64::from);
            let (position, outcomes): (LogPosition, Vec<Outcome>) = replica
                .call_leader(|leader| {
                    node.links
                        .call(leader, request, node.get_request_timeout() + MAX_EXTENSION)
                })
                .await?;
            // The leader's node may have restarted, and lead another history under another ID.
            (Some(position.leader) == expected_leader)
                .then_some((position, outcomes, is_current))
                .ok_or(Unavailability::NoLeader)
        }
    };
    let timeout = wait_for_write_timeout(node, write.deadline);
    let (position, outcomes, is_current) = node.retry_during(timeout, attempt).await?;
    if outcomes.len() != operations.len() {
        return Err(Unavailability::InvalidMessage);
    }
    drop(write.in_flight);
    if get_durability(operations) == Durability::Witnessed && is_current {
        pass_gate(node, position, write.is_import).await?;
    }
    Ok((position, outcomes))
}

/// Calls [`commit_write`] with `operations`, so that they wait behind no queued report.
pub(crate) async fn commit_operations(
    node: &Node,
    operations: Vec<Operation>,
    requirement: HistoryRequirement,
) -> Result<(LogPosition, Vec<Outcome>), Unavailability> {
    commit_write(node, Write::new(node, operations, requirement)).await
}

/// Like [`commit_operations`], for one operation.
pub(crate) async fn commit_operation(
    node: &Node,
    operation: Operation,
    requirement: HistoryRequirement,
) -> Result<Outcome, Unavailability> {
    let (_, outcomes) = commit_operations(node, vec![operation], requirement).await?;
    Ok(outcomes[0])
}

/// Waits until the aggregators have a witness of every committed entry, and no standby answer can omit one.
pub(crate) async fn wait_for_publication(node: &Node) -> Result<(), Unavailability> {
    let commit = commit_operation(node, Operation::Barrier, HistoryRequirement::Current);
    commit.await.map(drop)
}

/// Discards the shards, and waits until the aggregators know that the member is withdrawn. It precedes
/// a change of every level, which a crash would otherwise hide from the member's cover.
pub(crate) async fn withdraw_cover(node: &Node) -> Result<(), Unavailability> {
    // A store that is behind cannot publish, and answers no lookup.
    if node.wait_for_history_check().await == Err(HistoryError::Behind) {
        return Ok(());
    }
    let operations = vec![Operation::DiscardShards, Operation::Barrier];
    let write = Write {
        // For an import, the publisher withdraws at once, and delays its rebuild.
        is_import: true,
        ..Write::new(node, operations, HistoryRequirement::Current)
    };
    commit_write(node, write).await.map(drop)
}

/// Waits until the current leader has `position` in its history, and its write gate passes it.
async fn pass_gate(
    node: &Node,
    position: LogPosition,
    is_import: bool,
) -> Result<(), Unavailability> {
    let attempt = |replica: Arc<Replica>| async move {
        let request = Request::AwaitGate {
            position,
            is_import,
        };
        replica
            .call_leader(|leader| node.links.call(leader, request, GATE_TIMEOUT))
            .await
    };
    let result = node
        .retry_until(Instant::now() + GATE_TIMEOUT, attempt)
        .await;
    result.map_err(|_| Unavailability::Unpublished)
}
