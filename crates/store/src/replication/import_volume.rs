//! Tells a bulk import, for which the owner withdraws its standby cover, from occasional writes.
//!
//! Occasional ones wait for the next version like live writes, so that they never uncover the member.

use tokio::time::Instant;

use crate::state::operations::Operation;

/// A burst of this many identifiers fits in the smallest delta, and a batch of `nilhaven import` exceeds it.
const BURST_IDENTIFIERS: f64 = 256.0;
/// Below the rate of a client that sends small batches one after another, which should not wait.
const IDENTIFIERS_PER_S: f64 = 8.0;

/// A leaky bucket of imported identifiers.
pub(crate) struct ImportVolume {
    identifier_count: f64,
    updated_at: Instant,
}

impl ImportVolume {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            identifier_count: 0.0,
            updated_at: now,
        }
    }

    /// Adds one batch of the import queue, and returns whether it is part of a bulk import. A purge
    /// never is, because its reports have expired and so change no level.
    pub(crate) fn add_batch<'a>(
        &mut self,
        operations: impl Iterator<Item = &'a Operation>,
        now: Instant,
    ) -> bool {
        let counts = operations.map(|operation| match operation {
            Operation::Save(report) => report.tokens.len(),
            Operation::Restore(restored) | Operation::RestorePart(restored, _) => {
                restored.report.tokens.len()
            }
            _ => 0,
        });
        let added_count = counts.sum::<usize>() as f64;
        let drained_count = (now - self.updated_at).as_secs_f64() * IDENTIFIERS_PER_S;
        let count = (self.identifier_count - drained_count).max(0.0) + added_count;
        (self.identifier_count, self.updated_at) = (count.min(BURST_IDENTIFIERS), now);
        added_count > 0.0 && count > BURST_IDENTIFIERS
    }
}
