//! The time that a write may take, which is longer while the disks that it needs are slow but working.

use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::engine::write_monitor::MAX_EXPECTED_WRITE_DURATION;
use crate::replication::network::messages::Request;
use crate::replication::node::Node;
use crate::types::error::Unavailability;
use crate::types::recovery_rules::get_required_copy_count;

/// A write waits for a free batch, for the sync in progress, and for its own.
const SYNCS_PER_WRITE: u32 = 3;
pub(crate) const MAX_EXTENSION: Duration =
    MAX_EXPECTED_WRITE_DURATION.saturating_mul(SYNCS_PER_WRITE);
/// The disks are probed this long before the request timeout, so that a probe delays no failure.
const PROBE_TIMEOUT: Duration = Duration::from_millis(300);

/// The result of the latest probe, and its time.
#[derive(Default)]
pub(crate) struct TimeoutExtension(Mutex<Option<(Duration, Instant)>>);

impl TimeoutExtension {
    /// While the disks are slow, some write probes them again within the extension.
    pub(crate) fn get_current(&self) -> Duration {
        let current =
            (self.0.lock()).filter(|(extension, probed_at)| probed_at.elapsed() < *extension);
        current.map_or(Duration::ZERO, |(extension, _)| extension)
    }
}

/// Returns the duration of a recent slow sync, or else zero. It fails while the disk is stalled.
pub(crate) fn get_sync_duration(node: &Node) -> Result<Duration, Unavailability> {
    let writes = &node.get_replica()?.storage.disk.writes;
    match writes.is_write_overdue() {
        true => Err(Unavailability::StorageFailure),
        false => Ok(writes.get_expected_duration()),
    }
}

/// Returns zero if too few disks work for an acknowledgement.
async fn probe_extension(node: &Node) -> Duration {
    let probe = |&peer| {
        node.links
            .call::<Duration>(peer, Request::SyncDuration, PROBE_TIMEOUT)
    };
    let replies = join_all(node.group.iter().map(probe)).await;
    let mut durations = Vec::from_iter(replies.into_iter().flatten());
    durations.sort_unstable();
    let slowest_needed = durations.get(get_required_copy_count(node.group.len()) - 1);
    slowest_needed.map_or(Duration::ZERO, |&duration| {
        duration.min(MAX_EXPECTED_WRITE_DURATION) * SYNCS_PER_WRITE
    })
}

/// Returns once `deadline` and its extension have passed.
pub(crate) async fn wait_for_write_timeout(node: &Node, deadline: Instant) {
    sleep_until(deadline - PROBE_TIMEOUT).await;
    let extension = probe_extension(node).await;
    *node.timeout_extension.0.lock() = Some((extension, Instant::now()));
    sleep_until(deadline + extension).await;
}

/// Returns `None` if `write` times out.
pub(crate) async fn run_with_write_timeout<T>(
    node: &Node,
    write: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        result = write => Some(result),
        () = wait_for_write_timeout(node, Instant::now() + node.get_request_timeout()) => None,
    }
}
