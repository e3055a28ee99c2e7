//! One lane in a general-purpose register.

use std::hint::black_box;

use super::{MAX_LANE_COUNT, Words};

impl Words for u64 {
    const LANE_COUNT: usize = 1;

    #[inline(never)]
    fn call<T, R>(left: &T, right: &T, function: impl FnOnce(&T, &T) -> R) -> R {
        function(left, right)
    }

    fn splat(value: u64) -> Self {
        value
    }

    fn load(values: &[u64; MAX_LANE_COUNT]) -> Self {
        values[0]
    }

    fn store(self) -> [u64; MAX_LANE_COUNT] {
        [self; MAX_LANE_COUNT]
    }

    fn add(self, other: Self) -> Self {
        self.wrapping_add(other)
    }

    fn sub(self, other: Self) -> Self {
        self.wrapping_sub(other)
    }

    fn and(self, other: Self) -> Self {
        self & other
    }

    fn or(self, other: Self) -> Self {
        self | other
    }

    fn xor(self, other: Self) -> Self {
        self ^ other
    }

    fn shl(self, bit_count: usize) -> Self {
        self << bit_count
    }

    fn shr(self, bit_count: usize) -> Self {
        self >> bit_count
    }

    fn compare_equal(self, other: Self) -> Self {
        let difference = self ^ other;
        black_box(((difference | difference.wrapping_neg()) >> 63).wrapping_sub(1))
    }

    fn select(self, mask: Self, other: Self) -> Self {
        self ^ (mask & (self ^ other))
    }

    fn look_up(table: &[u64; 16], index: Self) -> Self {
        let mut entries = *table;
        for half_length in [8, 4, 2, 1] {
            let is_lower = (index & half_length as u64).compare_equal(0);
            for entry in 0..half_length {
                entries[entry] = entries[entry + half_length].select(is_lower, entries[entry]);
            }
        }
        entries[0]
    }
}
