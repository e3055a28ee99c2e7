//! Eight lanes with AVX-512 IFMA.

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute;

use super::{IfmaWords, MAX_LANE_COUNT, Words};

/// The truth table of `a ? b : c`.
const TERNARY_SELECT: i32 = 0xca;

#[inline]
#[target_feature(enable = "avx512f")]
fn apply_barrier(mut value: __m512i) -> __m512i {
    // SAFETY: the template has no instruction.
    unsafe {
        asm!("/* {0} */", inout(zmm_reg) value, options(pure, nomem, nostack, preserves_flags))
    };
    value
}

impl Words for __m512i {
    const LANE_COUNT: usize = 8;

    define_call!("avx512f,avx512dq,avx512ifma");

    define_intrinsic_methods! {
        fn splat(value: u64) -> Self { _mm512_set1_epi64(value as i64) }
        fn load(values: &[u64; MAX_LANE_COUNT]) -> Self { transmute::<[u64; 8], Self>(*values) }
        fn store(self) -> [u64; MAX_LANE_COUNT] { transmute::<Self, [u64; 8]>(self) }
        fn add(self, other: Self) -> Self { _mm512_add_epi64(self, other) }
        fn sub(self, other: Self) -> Self { _mm512_sub_epi64(self, other) }
        fn and(self, other: Self) -> Self { _mm512_and_si512(self, other) }
        fn or(self, other: Self) -> Self { _mm512_or_si512(self, other) }
        fn xor(self, other: Self) -> Self { _mm512_xor_si512(self, other) }
        fn shl(self, bit_count: usize) -> Self { _mm512_sllv_epi64(self, Self::splat(bit_count as u64)) }
        fn shr(self, bit_count: usize) -> Self { _mm512_srlv_epi64(self, Self::splat(bit_count as u64)) }

        fn compare_equal(self, other: Self) -> Self {
            apply_barrier(_mm512_movm_epi64(_mm512_cmpeq_epi64_mask(self, other)))
        }

        fn select(self, mask: Self, other: Self) -> Self {
            _mm512_ternarylogic_epi64::<TERNARY_SELECT>(mask, other, self)
        }

        fn look_up(table: &[u64; 16], index: Self) -> Self {
            let [lower, upper] = transmute::<[u64; 16], [Self; 2]>(*table);
            _mm512_permutex2var_epi64(lower, index, upper)
        }
    }
}

impl IfmaWords for __m512i {
    define_intrinsic_methods! {
        fn add_low_product(self, left: Self, right: Self) -> Self { _mm512_madd52lo_epu64(self, left, right) }
        fn add_high_product(self, left: Self, right: Self) -> Self { _mm512_madd52hi_epu64(self, left, right) }
    }
}
