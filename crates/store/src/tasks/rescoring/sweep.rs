//! Sweeps, which score every identifier in the order of the search hashes.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::operations::Operation;
use crate::state::reports::retokenization::UNKNOWN_TIME_MS;
use crate::state::scoring::job::Job;
use crate::storage::machine::AppliedState;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The default time between sweeps is 1 ms per identifier, within these limits.
const MIN_SWEEP_INTERVAL_MS: u64 = 60_000;
const MAX_SWEEP_INTERVAL_MS: u64 = 86_400_000;
/// After a retokenization or a restore, the time between sweeps starts at this value and doubles,
/// because a service that polls may learn the new tokens at any later time.
const FIRST_REPEAT_INTERVAL_MS: u64 = 5_000;
/// A sweep reads no further while this many of its jobs are unfinished.
const MAX_UNFINISHED_JOBS: usize = 4096;

/// The leader's position in a running sweep. The log has only the hash up to which it is complete.
pub(super) struct Sweep {
    pub request_index: u64,
    /// `None` once every hash has been read.
    next_hash: Option<u64>,
    /// The unfinished jobs of each range of hashes that has been read, by its last hash.
    ranges: BTreeMap<u64, HashMap<u64, Job>>,
}

impl Sweep {
    pub(super) fn new(request_index: u64, next_hash: u64) -> Self {
        Self {
            request_index,
            next_hash: Some(next_hash),
            ranges: BTreeMap::new(),
        }
    }

    /// Returns the hash from which to read further jobs.
    pub(super) fn get_next_hash(&self) -> Option<u64> {
        let job_count: usize = self.ranges.values().map(HashMap::len).sum();
        self.next_hash.filter(|_| job_count < MAX_UNFINISHED_JOBS)
    }

    pub(super) fn add_range(&mut self, jobs: &[Job], last_hash: u64) {
        self.next_hash = last_hash.checked_add(1);
        (self.ranges).insert(last_hash, jobs.iter().map(|job| (job.hash, *job)).collect());
    }

    /// Returns the job of `hash` if the sweep still needs it, because its answer was read at
    /// `read_index`, before the request.
    pub(super) fn handle_committed_answer(&mut self, hash: u64, read_index: u64) -> Option<Job> {
        let (_, jobs) = self.ranges.range_mut(hash..).next()?;
        if read_index >= self.request_index {
            jobs.remove(&hash);
            if jobs.is_empty() {
                jobs.shrink_to_fit();
            }
        }
        jobs.get(&hash).copied()
    }

    /// Returns the hash up to which every job is finished, if that has advanced.
    pub(super) fn get_swept_hash(&self) -> Option<u64> {
        let finished = self.ranges.iter().take_while(|(_, jobs)| jobs.is_empty());
        finished.last().map(|(&last_hash, _)| last_hash)
    }

    pub(super) fn handle_committed_position(&mut self, swept_hash: u64) {
        self.ranges.retain(|&last_hash, _| last_hash > swept_hash);
    }
}

pub(super) async fn run_periodic_sweeps(node: &Node, replica: &Replica) {
    loop {
        if is_sweep_due(node, replica).await {
            // A failure is retried on the next pass.
            let _ = replica
                .commit_operation(node, Operation::StartPeriodicSweep)
                .await;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn is_sweep_due(node: &Node, replica: &Replica) -> bool {
    let AppliedState { state, progress } = replica.storage.machine.get_current();
    if !progress.uses_service() || progress.service.sweep.is_some() || !node.is_up_to_date() {
        return false;
    }
    let mut interval_ms =
        match (node.scoring_service.as_ref()).and_then(|service| service.sweep_interval_s) {
            Some(interval_s) => u64::from(interval_s) * 1000,
            None => (state.index.len() as u64).clamp(MIN_SWEEP_INTERVAL_MS, MAX_SWEEP_INTERVAL_MS),
        };
    let requested_at_ms = progress.service.requested_at_ms;
    let read = move || state.read_retokenization_time();
    let retokenized_at_ms = replica.storage.disk.run(read).await.ok().flatten();
    // The sweep gives the retokenization a time, from which the further ones follow.
    if retokenized_at_ms == Some(UNKNOWN_TIME_MS) {
        return node.get_unix_time_ms().is_some();
    }
    if let Some(start_ms) = retokenized_at_ms.max(progress.queue.restored_at_ms) {
        let age_ms = requested_at_ms.saturating_sub(start_ms).max(0) as u64;
        interval_ms = interval_ms.min(age_ms.max(FIRST_REPEAT_INTERVAL_MS));
    }
    // The absolute difference keeps a clock that was set back from suspending sweeps.
    (node.get_unix_time_ms())
        .is_some_and(|time_ms| time_ms.abs_diff(requested_at_ms) >= interval_ms)
}
