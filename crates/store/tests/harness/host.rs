//! A host whose services a test can replace.

use std::sync::Arc;

use futures::future::BoxFuture;
use nilhaven_store::{FenceTag, Host, LogPosition, TraceRequest, Witness};
use nilhaven_time::TimeReading;
use parking_lot::RwLock;
use tokio::sync::watch;

type TimeSource = Arc<dyn Fn() -> TimeReading + Send + Sync>;
type RelayCheck = Arc<dyn Fn() -> bool + Send + Sync>;
type WriteGate = Arc<dyn Fn(LogPosition, bool) -> BoxFuture<'static, bool> + Send + Sync>;
type FenceWriter = Arc<dyn Fn(&[FenceTag]) -> bool + Send + Sync>;

/// At first it reaches the relays, passes every write, and has no fence.
pub struct TestHost {
    witness: watch::Sender<Option<Witness>>,
    time_source: RwLock<TimeSource>,
    relay_check: RwLock<RelayCheck>,
    write_gate: RwLock<WriteGate>,
    fence_writer: RwLock<Option<FenceWriter>>,
}

impl TestHost {
    pub fn new(witness: watch::Sender<Option<Witness>>, time_source: TimeSource) -> Self {
        Self {
            witness,
            time_source: RwLock::new(time_source),
            relay_check: RwLock::new(Arc::new(|| true)),
            write_gate: RwLock::new(Arc::new(|_, _| Box::pin(std::future::ready(true)))),
            fence_writer: RwLock::default(),
        }
    }

    pub fn set_time_source(&self, source: TimeSource) {
        *self.time_source.write() = source;
    }

    pub fn set_relay_check(&self, check: RelayCheck) {
        *self.relay_check.write() = check;
    }

    pub fn set_write_gate(&self, gate: WriteGate) {
        *self.write_gate.write() = gate;
    }

    pub fn set_fence_writer(&self, writer: FenceWriter) {
        *self.fence_writer.write() = Some(writer);
    }
}

impl Host for TestHost {
    fn read_time(&self) -> TimeReading {
        self.time_source.read()()
    }

    fn encode_clock(&self) -> Vec<u8> {
        Vec::new()
    }

    fn has_relay_majority(&self) -> bool {
        self.relay_check.read()()
    }

    fn wait_for_publication(
        &self,
        position: LogPosition,
        is_import: bool,
    ) -> BoxFuture<'static, bool> {
        self.write_gate.read()(position, is_import)
    }

    fn read_witness(&self) -> BoxFuture<'static, Witness> {
        let mut receiver = self.witness.subscribe();
        Box::pin(async move { receiver.wait_for(Option::is_some).await.unwrap().unwrap() })
    }

    fn has_fence(&self) -> bool {
        self.fence_writer.read().is_some()
    }

    fn store_fence_tags(&self, tags: &[FenceTag]) -> bool {
        (self.fence_writer.read().as_ref()).is_some_and(|write| write(tags))
    }

    fn find_traces(&self, _: TraceRequest) -> Vec<u8> {
        Vec::new()
    }
}
