//! Settings that trade latency, CPU time and memory against each other. None affects safety.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The `[tuning]` table of a node's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The mean time that a query waits to share packets and batches while processors are plentiful.
    pub batching_ms: u32,
    /// The most that load may raise that time to.
    pub max_batching_ms: u32,
    /// The queueing in a query's first round trip above which gateways refuse part of their queries as `overloaded`.
    pub queue_target_ms: u32,
    /// The most queries that one coordinator works on at a time.
    pub coordinator_query_limit: u32,
    /// The most identifiers whose tokens one gateway caches.
    pub token_cache_capacity: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            batching_ms: 4,
            max_batching_ms: 40,
            queue_target_ms: 6,
            coordinator_query_limit: 16_384,
            token_cache_capacity: 65_536,
        }
    }
}

/// A `[tuning]` value is out of range.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("tuning.{key} is {value}, expected {} to {}", range.start(), range.end())]
pub struct TuningError {
    key: &'static str,
    value: u32,
    range: RangeInclusive<u32>,
}

impl Tuning {
    /// Checks every value's range.
    pub fn validate(&self) -> Result<(), TuningError> {
        let query_limit = self.coordinator_query_limit;
        let cache_capacity = self.token_cache_capacity;
        let mut values = [
            ("max_batching_ms", self.max_batching_ms, 0..=100),
            ("batching_ms", self.batching_ms, 0..=self.max_batching_ms),
            ("queue_target_ms", self.queue_target_ms, 1..=200),
            ("coordinator_query_limit", query_limit, 2..=1 << 20),
            ("token_cache_capacity", cache_capacity, 0..=1 << 26),
        ]
        .into_iter();
        match values.find(|(_, value, range)| !range.contains(value)) {
            Some((key, value, range)) => Err(TuningError { key, value, range }),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_out_of_range_is_named_with_its_range() {
        assert_eq!(Tuning::default().validate(), Ok(()));
        let tuning = Tuning {
            queue_target_ms: 0,
            ..Tuning::default()
        };
        let error = tuning.validate().unwrap_err().to_string();
        assert_eq!(error, "tuning.queue_target_ms is 0, expected 1 to 200");
    }
}
