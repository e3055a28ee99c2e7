//! Four lanes with AVX2 and FMA.

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::transmute;

use super::{Floats, MAX_LANE_COUNT, Words};

#[inline]
#[target_feature(enable = "avx2")]
fn apply_barrier(mut value: __m256i) -> __m256i {
    // SAFETY: the template has no instruction.
    unsafe {
        asm!("/* {0} */", inout(ymm_reg) value, options(pure, nomem, nostack, preserves_flags))
    };
    value
}

// Blocks of `asm!` that are not `pure` stay in source order. Given intrinsics, the compiler computes
// all products of a multiplication before it adds any error, and spills each error to the stack.

#[inline]
#[target_feature(enable = "avx2")]
fn add_in_order(mut sum: __m256d, addend: __m256d) -> __m256d {
    // SAFETY: the instruction is enabled, and writes only its output register.
    unsafe {
        asm!("vaddpd {0}, {0}, {1}", inlateout(ymm_reg) sum, in(ymm_reg) addend, options(nomem, nostack));
    }
    sum
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_product_in_order(addend: __m256d, left: __m256d, right: __m256d) -> (__m256d, __m256d) {
    let (sum, error);
    // SAFETY: the instructions are enabled, and write only their output registers.
    unsafe {
        asm!(
            "vmovapd {sum}, {error}",
            "vfmadd231pd {sum}, {left}, {right}",
            "vsubpd {error}, {error}, {sum}",
            "vfmadd231pd {error}, {left}, {right}",
            sum = out(ymm_reg) sum,
            error = inout(ymm_reg) addend => error,
            left = in(ymm_reg) left,
            right = in(ymm_reg) right,
            options(nomem, nostack),
        );
    }
    (sum, error)
}

/// An FMA overwrites one of its inputs. Here that is a load of `right[INDEX]`, so no register is copied.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_indexed_product_in_order<const INDEX: usize>(
    addend: __m256d,
    left: __m256d,
    right: &[__m256d; 6],
) -> (__m256d, __m256d) {
    const { assert!(INDEX < 6) };
    let (sum, error);
    // SAFETY: the instructions are enabled, read only `right[INDEX]`, and write only their output
    // registers.
    unsafe {
        asm!(
            "vmovapd {sum}, [{right} + {offset}]",
            "vfmadd213pd {sum}, {left}, {error}",
            "vsubpd {error}, {error}, {sum}",
            "vfmadd231pd {error}, {left}, [{right} + {offset}]",
            sum = out(ymm_reg) sum,
            error = inout(ymm_reg) addend => error,
            left = in(ymm_reg) left,
            right = in(reg) right,
            offset = const INDEX * size_of::<__m256d>(),
            options(readonly, nostack),
        );
    }
    (sum, error)
}

impl Words for __m256i {
    const LANE_COUNT: usize = 4;

    define_call!("avx2,fma");

    define_intrinsic_methods! {
        fn splat(value: u64) -> Self { _mm256_set1_epi64x(value as i64) }
        fn load(values: &[u64; MAX_LANE_COUNT]) -> Self { _mm256_loadu_si256(values.as_ptr().cast()) }
        fn store(self) -> [u64; MAX_LANE_COUNT] { transmute::<[Self; 2], [u64; 8]>([self; 2]) }
        fn add(self, other: Self) -> Self { _mm256_add_epi64(self, other) }
        fn sub(self, other: Self) -> Self { _mm256_sub_epi64(self, other) }
        fn and(self, other: Self) -> Self { _mm256_and_si256(self, other) }
        fn or(self, other: Self) -> Self { _mm256_or_si256(self, other) }
        fn xor(self, other: Self) -> Self { _mm256_xor_si256(self, other) }
        fn shl(self, bit_count: usize) -> Self { _mm256_sllv_epi64(self, Self::splat(bit_count as u64)) }
        fn shr(self, bit_count: usize) -> Self { _mm256_srlv_epi64(self, Self::splat(bit_count as u64)) }
        fn compare_equal(self, other: Self) -> Self { apply_barrier(_mm256_cmpeq_epi64(self, other)) }

        fn select(self, mask: Self, other: Self) -> Self {
            _mm256_castsi256_pd(self).select(mask, _mm256_castsi256_pd(other)).to_bits()
        }

        fn look_up(table: &[u64; 16], index: Self) -> Self {
            // Bits 0 and 1 of `index` select within each quarter of the table. Bits 2 and 3 select
            // the quarter, through the sign bit, which is all that a blend reads.
            let half_indices = index.shl(1).or(index.shl(33)).or(Self::splat(1 << 32));
            let mut quarters = transmute::<[u64; 16], [Self; 4]>(*table);
            for quarter in &mut quarters {
                *quarter = _mm256_permutevar8x32_epi32(*quarter, half_indices);
            }
            let lower = quarters[0].select(index.shl(61), quarters[1]);
            let upper = quarters[2].select(index.shl(61), quarters[3]);
            lower.select(index.shl(60), upper)
        }
    }
}

impl Floats for __m256d {
    type Words = __m256i;

    define_intrinsic_methods! {
        fn splat(value: f64) -> Self { _mm256_set1_pd(value) }
        fn from_bits(bits: __m256i) -> Self { _mm256_castsi256_pd(bits) }
        fn to_bits(self) -> __m256i { _mm256_castpd_si256(self) }
        fn add(self, other: Self) -> Self { _mm256_add_pd(self, other) }
        fn sub(self, other: Self) -> Self { _mm256_sub_pd(self, other) }
        fn mul(self, other: Self) -> Self { _mm256_mul_pd(self, other) }
        fn mul_add(self, factor: Self, addend: Self) -> Self { _mm256_fmadd_pd(self, factor, addend) }
        fn select(self, mask: __m256i, other: Self) -> Self { _mm256_blendv_pd(self, other, Self::from_bits(mask)) }

        fn add_in_order(self, other: Self) -> Self { add_in_order(self, other) }

        fn split_integer(self) -> (Self, Self) {
            let integer = _mm256_round_pd::<{ _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC }>(self);
            (integer, self.sub(integer))
        }

        fn add_product_with_error(self, left: Self, right: Self) -> (Self, Self) {
            add_product_in_order(self, left, right)
        }

        fn add_indexed_product(self, left: Self, right: &[Self; 6], index: usize) -> (Self, Self) {
            match index {
                0 => add_indexed_product_in_order::<0>(self, left, right),
                1 => add_indexed_product_in_order::<1>(self, left, right),
                2 => add_indexed_product_in_order::<2>(self, left, right),
                3 => add_indexed_product_in_order::<3>(self, left, right),
                4 => add_indexed_product_in_order::<4>(self, left, right),
                5 => add_indexed_product_in_order::<5>(self, left, right),
                _ => unreachable!("index exceeds 5"),
            }
        }
    }
}
