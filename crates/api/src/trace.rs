//! `PUT /v1/trace`, which starts a recording of the hop trace.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};

use crate::FieldError;

/// The longest recording, and the longest time until it starts.
const MAX_TRACE_MS: u32 = 3_600_000;

/// Schedules a recording, which replaces any earlier one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TraceRequest {
    /// One in this many queries, batches and OPRF requests is followed through its hops.
    pub sample_period: NonZeroU32,
    /// How long the recording lasts.
    pub duration_ms: u32,
    /// The time until it starts.
    #[serde(default, deserialize_with = "crate::deserialize_or_default")]
    pub delay_ms: u32,
    /// Whether a node of a test cluster adds its machine's CPU times, packets and busiest threads.
    #[serde(default, deserialize_with = "crate::deserialize_or_default")]
    pub include_machine: bool,
}

impl TraceRequest {
    /// Checks both times.
    pub fn validate(&self) -> Result<(), FieldError> {
        let times = [
            ("duration_ms", self.duration_ms),
            ("delay_ms", self.delay_ms),
        ];
        match times
            .into_iter()
            .find(|&(_, time_ms)| time_ms > MAX_TRACE_MS)
        {
            Some((field, _)) => Err(FieldError::new(
                field,
                format!("expected at most {MAX_TRACE_MS}"),
            )),
            None => Ok(()),
        }
    }
}
