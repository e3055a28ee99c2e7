//! The time base of a run, and query IDs that encode a position in its schedule.

use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::record::QueryKey;
use crate::workload::Arrival;

/// Monotonic time in microseconds since the start of warm-up.
#[derive(Clone, Copy, Debug)]
pub struct RunClock {
    start: Instant,
}

impl RunClock {
    /// Returns a clock that reads 0 until `delay` has passed, and the query IDs of a run that starts then.
    pub fn start_after(delay: Duration) -> (Self, QueryIds) {
        let start_unix_ms = get_unix_ms() + delay.as_millis() as u64;
        let query_ids = QueryIds {
            start_unix_ms,
            nonce: rand::random_range(0..1 << NONCE_BITS),
        };
        (Self::start_at(Instant::now() + delay), query_ids)
    }

    /// Returns a clock that reads 0 until `start`.
    pub fn start_at(start: Instant) -> Self {
        Self { start }
    }

    /// Returns the current time.
    pub fn get_time_us(self) -> u64 {
        self.start.elapsed().as_micros() as u64
    }

    /// Returns the instant at which the clock reads `time_us`.
    pub fn convert_to_instant(self, time_us: u64) -> Instant {
        self.start + Duration::from_micros(time_us)
    }

    /// Blocks the thread until the clock reads `time_us`.
    pub fn block_until(self, time_us: u64) {
        let deadline = self.convert_to_instant(time_us);
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
    }

    /// Returns once the clock reads `time_us`. A time in the past costs no timer.
    pub async fn sleep_until(self, time_us: u64) {
        let deadline = self.convert_to_instant(time_us);
        if deadline > Instant::now() {
            tokio::time::sleep_until(deadline.into()).await;
        }
    }
}

pub(crate) fn get_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH
        .elapsed()
        .map_or(0, |elapsed| elapsed.as_millis() as u64)
}

const NONCE_BITS: u32 = 30;
const TAIL_MASK: u64 = (1 << 62) - 1;
/// Odd, so that multiplication permutes the 62-bit values. It makes consecutive IDs look unrelated.
const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const INVERSE_MULTIPLIER: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(MULTIPLIER.wrapping_mul(INVERSE_MULTIPLIER) == 1);

/// Maps arrivals to UUIDv7 query IDs and back, so that joining answers with decisions needs no table of IDs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryIds {
    /// Wall-clock time at the start of warm-up.
    pub start_unix_ms: u64,
    /// Distinguishes runs on one cluster.
    pub nonce: u32,
}

impl QueryIds {
    /// Returns the ID of the query that `arrival` starts.
    pub fn encode_id(self, arrival: Arrival) -> Uuid {
        let head =
            self.convert_to_unix_ms(arrival.time_us) << 16 | 0x7000 | u64::from(arrival.stream);
        let tail =
            (u64::from(self.nonce) << 32 | u64::from(arrival.sequence)).wrapping_mul(MULTIPLIER);
        Uuid::from_u64_pair(head, 1 << 63 | tail & TAIL_MASK)
    }

    /// Returns the query that `member` sent under `id`, or `None` if the ID is not from this run.
    pub fn decode_id(self, member: u16, id: Uuid) -> Option<QueryKey> {
        let (head, tail) = id.as_u64_pair();
        let tail = tail.wrapping_mul(INVERSE_MULTIPLIER) & TAIL_MASK;
        (tail >> 32 == u64::from(self.nonce))
            .then(|| QueryKey::new(head as u16 & 0xfff, tail as u32, member))
    }

    /// Converts a run time to wall-clock time.
    pub fn convert_to_unix_ms(self, time_us: u64) -> u64 {
        self.start_unix_ms + time_us / 1000
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn query_id_is_a_uuid_v7_that_only_its_run_decodes() {
        let ids = QueryIds {
            start_unix_ms: 1_800_000_000_000,
            nonce: (1 << NONCE_BITS) - 1,
        };
        let arrival = Arrival {
            time_us: 2_500_999,
            sequence: u32::MAX,
            stream: 4095,
            member: 7,
        };
        let id = ids.encode_id(arrival);
        assert_eq!(
            (id.get_version_num(), id.get_variant()),
            (7, uuid::Variant::RFC4122)
        );
        assert_eq!(
            id.get_timestamp().unwrap().to_unix(),
            (1_800_000_002, 500_000_000)
        );
        assert_eq!(ids.decode_id(7, id), Some(QueryKey::from(arrival)));
        assert_eq!(QueryIds { nonce: 5, ..ids }.decode_id(7, id), None);
    }
}
