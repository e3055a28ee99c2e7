//! What a store gets from outside its group: the time, the witness, the fence and the publication of shards.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use nilhaven_time::{TimeRange, TimeReading};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::api::store::Inner;
use crate::tests::harness::{Machines, TestMachines};
use crate::{FenceTag, Host, LogPosition, Store, TraceRequest, Witness};

pub const DAY_MS: i64 = 86_400_000;
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const FENCE_READ_INTERVAL: Duration = Duration::from_millis(500);
const SHARD_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub fn read_true_unix_ms() -> i64 {
    TestMachines::read_unix_ms() as i64
}

/// What a majority of the aggregators has stored. It is never lost.
#[derive(Default)]
pub struct Aggregators {
    position: LogPosition,
    witness: Witness,
    tags: BTreeSet<FenceTag>,
}

/// The faults of one machine outside its store.
#[derive(Clone, Copy, Default)]
pub struct HostFaults {
    pub clock_offset_ms: i64,
    pub is_time_unknown: bool,
    pub is_cut_from_aggregators: bool,
}

#[derive(Clone)]
pub struct SimulatedHost {
    store: Weak<Inner>,
    aggregators: Arc<Mutex<Aggregators>>,
    faults: Arc<Mutex<HostFaults>>,
}

impl SimulatedHost {
    /// Becomes the host of `store`, and returns the tasks that its process must run.
    pub fn connect(
        store: &Store,
        aggregators: Arc<Mutex<Aggregators>>,
        faults: Arc<Mutex<HostFaults>>,
    ) -> BoxFuture<'static, ()> {
        let host = Self {
            store: Arc::downgrade(&store.inner),
            aggregators,
            faults,
        };
        store.enable_fence([0; 32]);
        store.set_host(Arc::new(host.clone()));
        let store = store.clone();
        Box::pin(async move { _ = tokio::join!(host.read_fence(&store), build_shards(&store)) })
    }

    async fn wait_for_round_trip(&self) {
        loop {
            sleep(POLL_INTERVAL).await;
            if self.has_relay_majority() {
                return;
            }
        }
    }

    async fn read_fence(&self, store: &Store) {
        loop {
            let started_at = Instant::now();
            self.wait_for_round_trip().await;
            let tags = self.aggregators.lock().tags.clone();
            store.set_fence_tags(tags);
            store.record_fence_read(|| started_at.elapsed());
            sleep(FENCE_READ_INTERVAL).await;
        }
    }

    /// Stores a witness of `position`. Like the relays, it refuses a leader that a later one has followed.
    async fn publish_witness(self, position: LogPosition) -> Option<()> {
        let store = Store {
            inner: self.store.upgrade()?,
        };
        loop {
            let (current, witness) = (store.get_leader_position()?, store.get_leader_witness());
            self.wait_for_round_trip().await;
            let stored = self.aggregators.lock().position;
            let get_term = |position: LogPosition| (position.epoch, position.term, position.leader);
            if get_term(current) < get_term(stored) {
                // Only a confirmed leader can know that the group has lost the later term.
                let confirmed = store.confirm_leadership().await.ok()?;
                if get_term(confirmed) < get_term(stored) {
                    store.advance_past(stored).await.ok()?;
                }
            } else if let Some(witness) = witness
                && witness.leader == current.leader as u32
                && witness.index >= position.index
            {
                let mut aggregators = self.aggregators.lock();
                if current >= stored {
                    (aggregators.position, aggregators.witness) = (current, witness);
                    return Some(());
                }
            }
        }
    }
}

/// As leader, builds each shard that is missing or hides staged reports.
async fn build_shards(store: &Store) {
    let build_first_shard = async || {
        store.get_leader_position()?;
        let changes = store.read_changes(0).await.ok()?;
        let missing = (changes.shards.into_iter()).filter(|(_, label)| label.is_none());
        let mut ranges = missing
            .map(|(range, _)| range)
            .chain(changes.outdated_shards);
        let scan = store.begin_shard(ranges.next()?).await.ok()?;
        sleep(POLL_INTERVAL).await;
        store.commit_shard(&scan, vec![1]).await.ok()
    };
    loop {
        build_first_shard().await;
        sleep(SHARD_CHECK_INTERVAL).await;
    }
}

impl Host for SimulatedHost {
    fn read_time(&self) -> TimeReading {
        let (faults, unix_ms) = (*self.faults.lock(), read_true_unix_ms());
        match faults.is_time_unknown {
            true => TimeReading {
                doubt: Some(TimeRange::between(unix_ms - DAY_MS, unix_ms + DAY_MS)),
                ..TimeReading::default()
            },
            false => TimeReading::from_exact_time(unix_ms + faults.clock_offset_ms),
        }
    }

    fn has_relay_majority(&self) -> bool {
        !self.faults.lock().is_cut_from_aggregators
    }

    fn wait_for_publication(&self, position: LogPosition, _: bool) -> BoxFuture<'static, bool> {
        (self.clone().publish_witness(position))
            .map(|result| result.is_some())
            .boxed()
    }

    fn read_witness(&self) -> BoxFuture<'static, Witness> {
        let host = self.clone();
        Box::pin(async move {
            host.wait_for_round_trip().await;
            host.aggregators.lock().witness
        })
    }

    fn store_fence_tags(&self, tags: &[FenceTag]) -> bool {
        let stored = &mut self.aggregators.lock().tags;
        stored.extend(tags.iter().filter(|_| self.has_relay_majority()));
        tags.iter().all(|tag| stored.contains(tag))
    }

    fn encode_clock(&self) -> Vec<u8> {
        Vec::new()
    }

    fn find_traces(&self, _: TraceRequest) -> Vec<u8> {
        Vec::new()
    }
}
