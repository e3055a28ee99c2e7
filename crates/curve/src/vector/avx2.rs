//! Four lanes with AVX2 and FMA.

use std::arch::asm;
use std::arch::x86_64::*;
use std::mem::{MaybeUninit, transmute};

use super::limb_products::CONSTANTS;
use super::{Floats, MAX_LANE_COUNT, Words};

#[inline]
#[target_feature(enable = "avx2")]
fn apply_barrier(mut value: __m256i) -> __m256i {
    // SAFETY: the template has no instruction.
    unsafe { asm!("/* {0} */", inout(ymm_reg) value, options(pure, nomem, nostack)) };
    value
}

static CONSTANT_VECTORS: [__m256d; CONSTANTS.len()] = {
    let (mut vectors, mut index) = ([[0.0; 4]; CONSTANTS.len()], 0);
    while index < CONSTANTS.len() {
        vectors[index] = [CONSTANTS[index]; 4];
        index += 1;
    }
    // SAFETY: a vector has the layout of four `f64`.
    unsafe { transmute(vectors) }
};

/// Runs the text of `limb_products.rs`, and returns the limbs. Its rounding sets the precision flag of
/// MXCSR, which rules out the option `preserves_flags`.
macro_rules! run_assembly {
    ($text:expr, $($operands:tt)*) => {{
        let (h0, h1, h2, h3, h4, h5);
        asm!(
            $text,
            constants = in(reg) &CONSTANT_VECTORS,
            h0 = out(ymm_reg) h0, h1 = out(ymm_reg) h1, h2 = out(ymm_reg) h2,
            h3 = out(ymm_reg) h3, h4 = out(ymm_reg) h4, h5 = out(ymm_reg) h5,
            l0 = out(ymm_reg) _, l1 = out(ymm_reg) _, l2 = out(ymm_reg) _,
            l3 = out(ymm_reg) _, l4 = out(ymm_reg) _, l5 = out(ymm_reg) _,
            a = out(ymm_reg) _, b = out(ymm_reg) _, c = out(ymm_reg) _, t = out(ymm_reg) _,
            $($operands)*
        );
        [h5, h0, h1, h2, h3, h4]
    }};
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn multiply_limbs(left: &[__m256d; 6], right: &[__m256d; 6]) -> [__m256d; 6] {
    let mut spill = MaybeUninit::<[__m256d; 6]>::uninit();
    // SAFETY: the instructions are enabled. They read only the arrays, and write only `spill` and
    // their output registers, which the interpreter in `bounds` checks.
    unsafe {
        run_assembly!(
            assemble_multiplication!(),
            left = in(reg) left,
            right = in(reg) right,
            spill = in(reg) spill.as_mut_ptr(),
            options(nostack),
        )
    }
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn square_limbs(limbs: &[__m256d; 6]) -> [__m256d; 6] {
    // SAFETY: as in `multiply_limbs`.
    unsafe {
        run_assembly!(
            assemble_squaring!(),
            left = in(reg) limbs,
            options(readonly, nostack),
        )
    }
}

#[inline]
#[target_feature(enable = "avx2,fma")]
fn square_and_double_limbs(limbs: &[__m256d; 6]) -> [__m256d; 6] {
    // SAFETY: as in `multiply_limbs`.
    unsafe {
        run_assembly!(
            assemble_squaring!(doubled),
            left = in(reg) limbs,
            options(readonly, nostack),
        )
    }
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
        fn mul_add(self, factor: Self, addend: Self) -> Self { _mm256_fmadd_pd(self, factor, addend) }
        fn select(self, mask: __m256i, other: Self) -> Self { _mm256_blendv_pd(self, other, Self::from_bits(mask)) }

        fn multiply_limbs(left: &[Self; 6], right: &[Self; 6]) -> [Self; 6] { multiply_limbs(left, right) }
        fn square_limbs(limbs: &[Self; 6]) -> [Self; 6] { square_limbs(limbs) }
        fn square_and_double_limbs(limbs: &[Self; 6]) -> [Self; 6] { square_and_double_limbs(limbs) }

        fn split_integer(self) -> (Self, Self) {
            let integer = _mm256_round_pd::<{ _MM_FROUND_TO_NEAREST_INT | _MM_FROUND_NO_EXC }>(self);
            (integer, self.sub(integer))
        }
    }
}
