//! Limits the number of open connections, and the memory of the headers and bodies that they buffer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use futures::future::{AbortHandle, Abortable};
use nilhaven_api::ProblemCode;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::client_certificates::ClientCertificate;
use crate::query_threads::QueryThreads;
use crate::response::Rejection;
use crate::socket_wait::ArrivalTime;

/// What each connection may buffer even if a shared budget is exhausted. It exceeds a usual query.
const RESERVED_BYTES_PER_CONNECTION: usize = 8 << 10;

/// The connections that hold buffers without a valid token are at most this fraction of the limit.
/// By default they are 1,024, of up to 50 KiB each.
const UNAUTHENTICATED_SHARE_DIVISOR: usize = 8;
/// Leaves room for health checks under a small limit.
const MIN_UNAUTHENTICATED_CONNECTIONS: usize = 16;

/// The most evicted connections whose permits are lent to new ones before they have closed. If each `accept` waited
/// for a task, a busy thread would take one connection in each step, and the others would wait for seconds.
const MAX_LENT_PERMITS: usize = 256;

/// A memory budget that all connections share.
#[derive(Clone, Copy)]
pub(crate) enum Budget {
    /// Unfinished bodies of queries, single reports and other small requests.
    SmallRequests,
    /// Unfinished bodies of batches and manifests.
    LargeRequests,
    /// Responses that clients without a token have not yet read.
    AnonymousResponses,
}

/// In the order of [`Budget`]. The second holds 64 batches and a manifest of the largest size.
const BUDGET_BYTES: [usize; 3] = [32 << 20, 272 << 20, 32 << 20];

/// The open connections of one server.
pub(crate) struct ConnectionTable {
    max_connections: u32,
    threads: Arc<QueryThreads>,
    permits: Arc<Semaphore>,
    /// The permits beyond `max_connections`, which the next connections to close do not return.
    lent_count: AtomicUsize,
    /// The tasks of the connections that have not yet sent a valid token, by sequence number.
    anonymous: Mutex<BTreeMap<u64, AbortHandle>>,
    /// Those of `anonymous` that hold buffers, and are waiting for their clients.
    buffering: Mutex<BTreeSet<u64>>,
    budgets: [Semaphore; 3],
    open_connections: metrics::Gauge,
}

impl ConnectionTable {
    pub(crate) fn new(max_connections: usize, threads: Arc<QueryThreads>) -> Self {
        let max_connections = u32::try_from(max_connections).unwrap_or(u32::MAX);
        Self {
            max_connections,
            threads,
            permits: Arc::new(Semaphore::new(max_connections as usize)),
            lent_count: AtomicUsize::new(0),
            anonymous: Mutex::default(),
            buffering: Mutex::default(),
            budgets: BUDGET_BYTES.map(Semaphore::new),
            open_connections: metrics::gauge!("nilhaven_http_connections"),
        }
    }

    /// Returns the permit for a new connection. If the table is full, closes the oldest connection
    /// that has not sent a valid token, or returns `None` if there is none.
    pub(crate) async fn acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        if self.permits.available_permits() == 0 {
            let (_, task) = self.anonymous.lock().pop_first()?;
            if self.lent_count.load(Relaxed) < MAX_LENT_PERMITS {
                self.lent_count.fetch_add(1, Relaxed);
                self.permits.add_permits(1);
            }
            task.abort();
        }
        self.permits.clone().acquire_owned().await.ok()
    }

    /// Spawns the task that `serve` returns. `sequence` must exceed that of earlier calls.
    pub(crate) fn spawn_connection<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        permit: OwnedSemaphorePermit,
        sequence: u64,
        serve: impl FnOnce(Arc<ConnectionState>) -> F + Send + 'static,
    ) {
        let state = Arc::new(ConnectionState {
            table: self.clone(),
            sequence,
            is_authenticated: AtomicBool::new(false),
            client_certificate: OnceLock::new(),
            arrival: Arc::default(),
            reserved_bytes: Semaphore::new(RESERVED_BYTES_PER_CONNECTION),
        });
        self.open_connections.increment(1);
        let entry = TableEntry {
            state: state.clone(),
            permit: Some(permit),
        };
        let (handle, registration) = AbortHandle::new_pair();
        self.anonymous.lock().insert(sequence, handle);
        self.threads.spawn_connection(Box::pin(async move {
            let _entry = entry;
            let _ = Abortable::new(serve(state), registration).await;
        }));
    }

    fn remove_anonymous(&self, sequence: u64) -> Option<AbortHandle> {
        let task = self.anonymous.lock().remove(&sequence);
        self.buffering.lock().remove(&sequence);
        task
    }

    pub(crate) async fn wait_until_empty(&self) {
        drop(self.permits.acquire_many(self.max_connections).await);
    }
}

/// Removes a connection from the table when its task ends or is aborted.
struct TableEntry {
    state: Arc<ConnectionState>,
    permit: Option<OwnedSemaphorePermit>,
}

impl Drop for TableEntry {
    fn drop(&mut self) {
        let table = &self.state.table;
        table.remove_anonymous(self.state.sequence);
        table.open_connections.decrement(1);
        let repayment =
            (table.lent_count).fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
        if let Some(permit) = self.permit.take_if(|_| repayment.is_ok()) {
            permit.forget();
        }
    }
}

/// The state that the requests of one connection share.
pub(crate) struct ConnectionState {
    table: Arc<ConnectionTable>,
    sequence: u64,
    is_authenticated: AtomicBool,
    pub client_certificate: OnceLock<ClientCertificate>,
    pub arrival: Arc<ArrivalTime>,
    reserved_bytes: Semaphore,
}

impl ConnectionState {
    pub(crate) fn is_authenticated(&self) -> bool {
        self.is_authenticated.load(Relaxed)
    }

    /// Records that the client sent a valid token, after which no new connection evicts this one.
    pub(crate) fn mark_authenticated(&self) {
        if !self.is_authenticated() {
            self.is_authenticated.store(true, Relaxed);
            self.table.remove_anonymous(self.sequence);
        }
    }

    /// Records that the connection holds buffers for its client. If too many do so without a valid
    /// token, closes the oldest.
    pub(crate) fn mark_buffering(&self) {
        if self.is_authenticated() {
            return;
        }
        let table = &self.table;
        let limit = (table.max_connections as usize / UNAUTHENTICATED_SHARE_DIVISOR)
            .max(MIN_UNAUTHENTICATED_CONNECTIONS);
        let oldest = {
            let anonymous = table.anonymous.lock();
            let mut buffering = table.buffering.lock();
            buffering.extend(
                anonymous
                    .contains_key(&self.sequence)
                    .then_some(self.sequence),
            );
            (buffering.len() > limit)
                .then(|| buffering.pop_first())
                .flatten()
        };
        if let Some(task) = oldest.and_then(|sequence| table.remove_anonymous(sequence)) {
            task.abort();
        }
    }
}

/// Bytes that count against a connection's reserve, and then against a budget, until dropped.
pub(crate) struct MemoryCharge {
    connection: Arc<ConnectionState>,
    budget: Budget,
    reserved_bytes: usize,
    shared_bytes: usize,
}

impl MemoryCharge {
    pub(crate) fn new(connection: Arc<ConnectionState>, budget: Budget) -> Self {
        Self {
            connection,
            budget,
            reserved_bytes: 0,
            shared_bytes: 0,
        }
    }

    pub(crate) fn add_bytes(&mut self, byte_count: usize) -> Result<(), Rejection> {
        let try_acquire = |semaphore: &Semaphore| {
            let permits = semaphore.try_acquire_many(u32::try_from(byte_count).unwrap_or(u32::MAX));
            permits.map(|permits| permits.forget()).is_ok()
        };
        if try_acquire(&self.connection.reserved_bytes) {
            self.reserved_bytes += byte_count;
        } else if try_acquire(&self.connection.table.budgets[self.budget as usize]) {
            self.shared_bytes += byte_count;
        } else {
            let limit = BUDGET_BYTES[self.budget as usize];
            let detail =
                format!("bodies in transit have reached the node's limit of {limit} bytes");
            return Err(Rejection::new(ProblemCode::Overloaded, detail));
        }
        Ok(())
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        self.connection
            .reserved_bytes
            .add_permits(self.reserved_bytes);
        self.connection.table.budgets[self.budget as usize].add_permits(self.shared_bytes);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt as _;

    use super::*;

    #[tokio::test]
    async fn an_eviction_does_not_delay_the_next_connection_and_the_limit_returns() {
        let table = Arc::new(ConnectionTable::new(
            4,
            QueryThreads::new(Default::default()),
        ));
        // No connection's task runs during this loop.
        for sequence in 0..100 {
            let permit = table.acquire_permit().now_or_never().flatten().unwrap();
            table.spawn_connection(permit, sequence, |_| std::future::pending());
        }
        while table.lent_count.load(Relaxed) > 0 {
            tokio::task::yield_now().await;
        }
        assert_eq!(table.anonymous.lock().len(), 4);
        assert_eq!(table.permits.available_permits(), 0);
    }
}
