//! Settings that trade latency, CPU time and memory against each other. None affects safety.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The `[tuning]` table of a node's configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// The time between two batches of a busy coordinator. The intervals of steps and ticks are fractions of it.
    pub batch_interval_ms: u32,
    /// Ignored, since busy gateways have ticks at any rate. A configuration of release 0.6.0 may set it.
    pub min_tick_rate: u32,
    /// The queries per second from which a committee with 40 members sends one stream of batches. It falls with the
    /// cube of the members. Slots save an eighth of the CPU time, but add 5 to 15 ms and make more
    /// verdicts incomplete while cores are idle (journal/design/rotation.md).
    pub min_rotation_rate: u32,
    /// The standing delay of a query's seven hops above which, if queries time out, gateways refuse part of their queries as `overloaded`.
    pub max_standing_delay_ms: u32,
    /// The queries per second below which a member node passes its queries to its member's uplink node.
    pub max_forwarding_rate: u32,
    /// The most queries that one coordinator works on at a time.
    pub coordinator_query_limit: u32,
    /// The most identifiers whose tokens one gateway caches.
    pub token_cache_capacity: u32,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            batch_interval_ms: 8,
            min_tick_rate: 0,
            min_rotation_rate: 150_000,
            max_standing_delay_ms: 25,
            max_forwarding_rate: 1_000,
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
    /// The keys that a running node takes from a variant of the benchmark.
    pub const CHANGEABLE_KEYS: &[&str] = &[
        "batch_interval_ms",
        "min_rotation_rate",
        "max_forwarding_rate",
    ];

    /// Checks every value's range.
    pub fn validate(&self) -> Result<(), TuningError> {
        let query_limit = self.coordinator_query_limit;
        let cache_capacity = self.token_cache_capacity;
        let mut values = [
            ("batch_interval_ms", self.batch_interval_ms, 0..=50),
            (
                "max_standing_delay_ms",
                self.max_standing_delay_ms,
                1..=1_000,
            ),
            ("max_forwarding_rate", self.max_forwarding_rate, 0..=10_000),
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
            max_standing_delay_ms: 0,
            ..Tuning::default()
        };
        let error = tuning.validate().unwrap_err().to_string();
        assert_eq!(
            error,
            "tuning.max_standing_delay_ms is 0, expected 1 to 1000"
        );
    }
}
