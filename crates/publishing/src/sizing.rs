//! Table capacities. They are coarse, so that sizes and traffic do not follow report activity.

use std::ops::Range;

use crate::store::BUCKET_COUNT;
use crate::timing::{Micros, SECOND};

/// At this capacity a shard of one bucket has 14 MB, which still fits in a frame.
const MAX_CAPACITY: u64 = 1 << 33;

/// The largest table of a shard. The rest of a frame is for the payload's header.
pub(crate) const MAX_SHARD_BYTES: usize = 15 << 20;

/// The parameters of an owner's tables. Only simulations and benchmarks change the defaults.
#[derive(Clone, Copy, Debug)]
pub struct Sizing {
    /// All owners with at most this many tokens have equal tables.
    pub min_capacity: u64,
    /// The largest share of the capacity that one shard takes.
    pub max_shard_capacity: u64,
    /// The smallest capacity of a delta; a power of two.
    pub min_delta_capacity: usize,
    /// With more changes than this, all shards are rebuilt; a power of two.
    pub max_delta_capacity: usize,
    /// The time in which every shard is rebuilt once.
    pub rotation_period: Micros,
}

impl Default for Sizing {
    fn default() -> Self {
        Self {
            min_capacity: 1 << 16,
            max_shard_capacity: 1 << 19,
            min_delta_capacity: 1 << 10,
            max_delta_capacity: 1 << 18,
            rotation_period: 3_600 * SECOND,
        }
    }
}

/// Rounds `count` up to a power of two, or to three quarters of one.
pub(crate) fn round_capacity(count: u64) -> u64 {
    let power = count.next_power_of_two();
    let three_quarters = power / 4 * 3;
    if count <= three_quarters {
        three_quarters
    } else {
        power
    }
}

/// The table sizes for one capacity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Layout {
    pub shard_count: u16,
    pub shard_capacity: usize,
    pub delta_capacity: usize,
}

impl Sizing {
    pub(crate) fn compute_layout(&self, token_count: u64) -> Layout {
        let capacity = round_capacity(token_count.clamp(self.min_capacity, MAX_CAPACITY));
        let shard_count = (capacity.div_ceil(self.max_shard_capacity))
            .next_power_of_two()
            .min(BUCKET_COUNT.into());
        let mean_size = capacity.div_ceil(shard_count);
        // For a given rate of changes, a delta proportional to the square root minimizes traffic.
        let delta_capacity = (2 * capacity.isqrt() as usize).next_power_of_two();
        Layout {
            shard_count: shard_count as u16,
            // Tokens are uniform, so the margin is six standard deviations.
            shard_capacity: (mean_size + 6 * mean_size.isqrt()) as usize,
            delta_capacity: delta_capacity.clamp(self.min_delta_capacity, self.max_delta_capacity),
        }
    }
}

impl Layout {
    /// Returns the buckets of the shard that contains `bucket`.
    pub fn get_shard_buckets(&self, bucket: u16) -> Range<u16> {
        let width = BUCKET_COUNT / self.shard_count;
        let start = bucket / width * width;
        start..start + width
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn layout_is_constant_between_capacity_steps() {
        let compute_layout = |token_count| Sizing::default().compute_layout(token_count);
        assert_eq!(compute_layout(0), compute_layout(65_536));
        assert_eq!(compute_layout(270_000_000), compute_layout(400_000_000));
        let layout = compute_layout(350_000_000);
        assert_eq!((layout.shard_count, layout.delta_capacity), (1024, 65_536));
    }

    #[test]
    fn largest_shard_fits_in_a_frame() {
        let layout = Sizing::default().compute_layout(u64::MAX);
        assert!(nilhaven_standby::compute_table_bytes(layout.shard_capacity) < MAX_SHARD_BYTES);
    }
}
