//! Outlier detection: finds nodes that miss far more queries than the member's other nodes.
//!
//! A node that stalls again and again is healthy between its stalls, so its current health does not show it.

use std::time::Duration;

use tokio::time::Instant;

use super::{Disposition, QUERY_DEADLINE, health::Health};

const HALF_LIFE: Duration = Duration::from_secs(5);
/// Decays to 1 in 12 half-lives, so a node is an outlier for at most a minute after its last miss.
const MAX_SCORE: f32 = 4096.0;

/// Returns whether an attempt of a query that ended with `disposition` after `latency` counts against its node.
pub(super) fn is_miss(disposition: Disposition, latency: Duration) -> bool {
    matches!(
        disposition,
        Disposition::Provisional | Disposition::Misrouted
    ) || latency > QUERY_DEADLINE
}

/// An exponentially decaying count of events at one node.
pub(super) struct DecayingCount {
    value: f32,
    updated_at: Instant,
}

impl DecayingCount {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            value: 0.0,
            updated_at: now,
        }
    }

    pub(super) fn get_value(&self, now: Instant) -> f32 {
        let age = now.saturating_duration_since(self.updated_at);
        self.value * (-age.div_duration_f32(HALF_LIFE)).exp2()
    }

    pub(super) fn record_event(&mut self, now: Instant) {
        self.value = MAX_SCORE.min(self.get_value(now) + 1.0);
        self.updated_at = self.updated_at.max(now);
    }
}

/// A node, as a new call sees it.
pub(super) struct Candidate {
    pub(super) index: usize,
    pub(super) health: Health,
    pub(super) miss_score: f32,
    /// The decaying count of its `overloaded` refusals.
    pub(super) overload_score: f32,
}

/// Moves the outliers among the equally healthy `candidates` to the end, and returns the other candidates in their
/// original order. Those are never reduced below a majority of `node_count`, so that they can carry the load.
pub(super) fn exclude_outliers(
    mut candidates: &mut [Candidate],
    node_count: usize,
) -> &mut [Candidate] {
    // With the others' `overloaded` refusals in the baseline, an outlier returns if they cannot carry its load.
    let get_loss = |node: &Candidate| node.miss_score + node.overload_score;
    let total_loss: f32 = candidates.iter().map(get_loss).sum();
    let other_count = (candidates.len() - 1) as f32;
    while candidates.len() > node_count / 2 + 1 {
        let (position, worst) = (candidates.iter().enumerate())
            .max_by(|left, right| left.1.miss_score.total_cmp(&right.1.miss_score))
            .expect("the loop's condition excludes an empty slice");
        let baseline = (total_loss - get_loss(worst)) / other_count;
        if worst.miss_score < 1.0 + 2.0 * baseline {
            break;
        }
        candidates[position..].rotate_left(1);
        candidates.split_off_last_mut();
    }
    candidates
}
