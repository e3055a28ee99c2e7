//! Batches this node's writes and sends them to the leader.
//!
//! Live writes and imports have separate queues, and each keeps few batches in flight. A live
//! write therefore waits behind a bounded amount of import work, however large the import is.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::error::Unavailability;
use crate::import_volume::ImportVolume;
use crate::network::messages::Request;
use crate::node::{GATE_TIMEOUT, Node};
use crate::raft_types::{LogPosition, Operation, Outcome};
use crate::recovery::history::{HistoryError, HistoryRequirement};
use crate::replica::Replica;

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
        tokio::spawn(run_batcher(node, receiver, is_import));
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
        for late in writes.extract_if(.., |write| write.deadline < earliest_deadline) {
            let _ = late.caller.send(Err(Unavailability::Timeout));
        }
        if writes.is_empty() {
            continue;
        }
        let operations = writes.iter().flat_map(|write| &write.operations);
        let is_import = is_import && import_volume.add_batch(operations, Instant::now());
        let node = node.clone();
        tokio::spawn(async move { write_batch(&node, writes, permit, is_import).await });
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
    let response = commit_operations(
        node,
        operations.clone(),
        HistoryRequirement::Current,
        deadline,
    )
    .await;
    drop(in_flight);
    let mut result = match response {
        Ok((position, outcomes)) => pass_gate(node, position, is_import)
            .await
            .map(|()| outcomes.into_iter()),
        Err(cause) => Err(cause),
    };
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

/// Has the leader write `operations` as one log entry, retrying across leader changes until
/// `deadline`. Returns the entry's position and an outcome for each operation.
///
/// Every write of a client passes here. It succeeds only if the entry is in the history of one run
/// of this node, and that history meets `requirement`.
pub(crate) async fn commit_operations(
    node: &Node,
    operations: Arc<Vec<Operation>>,
    requirement: HistoryRequirement,
    deadline: Instant,
) -> Result<(LogPosition, Vec<Outcome>), Unavailability> {
    let attempt = |replica: Arc<Replica>| {
        let request = Request::Write(operations.clone());
        async move {
            requirement.check_run(node, &replica)?;
            let expected_leader = replica.get_leader_id().map(u64::from);
            let (position, outcomes): (LogPosition, Vec<Outcome>) = replica
                .call_leader(|leader| node.links.call(leader, request, node.get_request_timeout()))
                .await?;
            // The leader's node may have restarted, and lead another history under another ID.
            (Some(position.leader) == expected_leader)
                .then_some((position, outcomes))
                .ok_or(Unavailability::NoLeader)
        }
    };
    let (position, outcomes) = node.retry_until(deadline, attempt).await?;
    if outcomes.len() != operations.len() {
        return Err(Unavailability::InvalidMessage);
    }
    Ok((position, outcomes))
}

/// Writes an operation that changes no level. It bypasses the queues and the write gate, so it
/// waits neither for reports nor for other members.
pub(crate) async fn commit_ungated_operation(
    node: &Node,
    operation: Operation,
    requirement: HistoryRequirement,
) -> Result<Outcome, Unavailability> {
    let deadline = Instant::now() + node.get_request_timeout();
    let (_, outcomes) =
        commit_operations(node, Arc::new(vec![operation]), requirement, deadline).await?;
    Ok(outcomes[0])
}

/// Waits until the aggregators have a witness of every committed entry, and no standby answer can
/// omit one, by writing an entry without effect.
pub(crate) async fn wait_for_publication(node: &Node) -> Result<(), Unavailability> {
    commit_gated_operation(node, Operation::RaiseEpoch(0), false).await
}

/// Discards the shards, and waits until the aggregators know that the member is withdrawn. It precedes
/// a change of every level, which a crash would otherwise hide from the member's cover.
pub(crate) async fn withdraw_cover(node: &Node) -> Result<(), Unavailability> {
    // A store that is behind cannot publish, and answers no lookup.
    if node.wait_for_history_check().await == Err(HistoryError::Behind) {
        return Ok(());
    }
    // For an import, the publisher withdraws at once, and delays its rebuild.
    commit_gated_operation(node, Operation::DiscardShards, true).await
}

async fn commit_gated_operation(
    node: &Node,
    operation: Operation,
    is_import: bool,
) -> Result<(), Unavailability> {
    let deadline = Instant::now() + node.get_request_timeout();
    let (operations, requirement) = (Arc::new(vec![operation]), HistoryRequirement::Current);
    let (position, _) = commit_operations(node, operations, requirement, deadline).await?;
    pass_gate(node, position, is_import).await
}

/// Waits until the current leader has `position` in its history, and its write gate passes it.
pub(crate) async fn pass_gate(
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
