//! Runs the recordings of the hop trace that an operator or the benchmark requests.

mod machine;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nilhaven_api::TraceRequest;
use nilhaven_http::TraceError;
use nilhaven_protocol::hop_trace::{self, EVENT_MARGIN, Recording};
use nilhaven_protocol::time::{MILLISECOND, Micros};
use parking_lot::Mutex;
use tokio::task::JoinHandle;

use self::machine::MachineCounters;
use crate::clock::{convert_to_instant, get_boot_origin, read_monotonic};

/// How long a finished recording stays in memory.
const RETENTION: Duration = Duration::from_secs(3600);

/// A node's latest recording.
pub struct Tracer {
    /// Only a test cluster's node reports on other processes.
    is_test_cluster: bool,
    task: Mutex<Option<JoinHandle<()>>>,
    finished: Arc<Mutex<Option<Bytes>>>,
}

impl Tracer {
    pub fn new(is_test_cluster: bool) -> Self {
        Self {
            is_test_cluster,
            task: Mutex::default(),
            finished: Arc::default(),
        }
    }

    /// Replaces any earlier recording. The new one runs on the current runtime.
    pub fn start_recording(&self, mut request: TraceRequest) {
        request.include_machine &= self.is_test_cluster;
        let start = read_monotonic() + Micros::from(request.delay_ms) * MILLISECOND;
        let (mut task, finished) = (self.task.lock(), Arc::clone(&self.finished));
        let earlier = task.take().inspect(JoinHandle::abort);
        finished.lock().take();
        *task = Some(tokio::spawn(async move {
            if let Some(earlier) = earlier {
                drop(earlier.await);
            }
            finished.lock().take();
            hop_trace::stop_recording();
            let recording = record_interval(request, start).await.encode();
            *finished.lock() = Some(recording.into());
            tokio::time::sleep(RETENTION).await;
            finished.lock().take();
        }));
    }

    /// Returns the encoded recording.
    pub fn get_recording(&self) -> Result<Bytes, TraceError> {
        let has_task = (self.task.lock().as_ref()).is_some_and(|task| !task.is_finished());
        let error = if has_task {
            TraceError::InProgress
        } else {
            TraceError::Missing
        };
        self.finished.lock().clone().ok_or(error)
    }
}

async fn record_interval(request: TraceRequest, start: Micros) -> Recording {
    let sleep_until = |time| tokio::time::sleep_until(convert_to_instant(time));
    let read_machine = async || {
        let task = (request.include_machine)
            .then(|| tokio::task::spawn_blocking(MachineCounters::read))?;
        let result = task.await.ok()?;
        result
            .inspect_err(|error| tracing::warn!(%error, "cannot read the machine's counters"))
            .ok()
    };
    sleep_until(start.saturating_sub(EVENT_MARGIN)).await;
    hop_trace::start_recording(request.sample_period, read_monotonic);
    sleep_until(start).await;
    hop_trace::take_message_counts();
    let started_at = read_monotonic();
    let first_counters = read_machine().await;
    let end = start + Micros::from(request.duration_ms) * MILLISECOND;
    sleep_until(end).await;
    let (messages, duration) = (
        hop_trace::take_message_counts(),
        read_monotonic() - started_at,
    );
    let last_counters = read_machine().await;
    sleep_until(end + EVENT_MARGIN).await;
    Recording {
        clock_origin: get_boot_origin(),
        started_at,
        duration,
        events: hop_trace::stop_recording(),
        messages,
        machine: (last_counters.zip(first_counters))
            .map(|(last, first)| last.subtract_counters(&first)),
    }
}
