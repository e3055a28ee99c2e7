//! Six signed floating-point limbs in radix 2^42.5, multiplied exactly with fused multiply-add.
//!
//! A limb of w bits is stored divided by 2^w. A reduced limb is therefore a fraction of magnitude
//! about 1/2 at most, and a carry is a limb's nearest integer.
//!
//! `vector/limb_products.rs` has the multiplication.

use super::Field;
use super::limbs::{get_modulus_limb, get_width, pack_canonical, unpack_limbs};
use crate::vector::{Floats, Words};

/// Conversion to unsigned limbs adds p shifted by this many bits.
const CONVERSION_BIAS_SHIFT: usize = 8;

#[derive(Clone, Copy)]
pub struct FmaField<V>([V; 6]);

/// Returns 2^w for limb `index`.
#[inline(always)]
pub const fn get_radix(index: usize) -> f64 {
    (1u64 << get_width::<6>(index)) as f64
}

/// Returns the middle of the range in which the last mantissa bit is the unit of limb `index`.
#[inline(always)]
pub const fn get_bias(index: usize) -> f64 {
    (3u64 << 51) as f64 / get_radix(index)
}

impl<V: Floats> FmaField<V> {
    #[inline(always)]
    fn carry_limbs(mut limbs: [V; 6]) -> Self {
        let mut carries = limbs;
        unroll!(index in 0..6 {
            (carries[(index + 1) % 6], limbs[index]) = limbs[index].split_integer();
        });
        unroll!(index in 0..6 {
            let unit = if index == 0 { 19.0 } else { 1.0 } / get_radix(index);
            limbs[index] = carries[index].mul_add(V::splat(unit), limbs[index]);
        });
        Self(limbs)
    }
}

impl<V: Floats> Field for FmaField<V> {
    type Words = V::Words;

    #[inline(always)]
    fn from_words(words: [V::Words; 4]) -> Self {
        let integers: [V::Words; 6] = unpack_limbs(words);
        let mut limbs = [V::splat(0.0); 6];
        unroll!(index in 0..6 {
            let bias = V::splat(get_bias(index));
            limbs[index] = V::from_bits(bias.to_bits().add(integers[index])).sub(bias);
        });
        Self::carry_limbs(limbs)
    }

    #[inline(always)]
    fn to_words(&self) -> [V::Words; 4] {
        out_of_line!(Self, {
            let mut integers = [V::Words::splat(0); 6];
            unroll!(index in 0..6 {
                let bias = V::splat(get_bias(index));
                let modulus = Words::splat(get_modulus_limb::<6>(index) << CONVERSION_BIAS_SHIFT);
                integers[index] = self.0[index].add(bias).to_bits().add(modulus).sub(bias.to_bits());
            });
            pack_canonical(integers)
        })
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        unroll!(index in 0..6 {
            limbs[index] = limbs[index].add(other.0[index]);
        });
        Self(limbs)
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        unroll!(index in 0..6 {
            limbs[index] = limbs[index].sub(other.0[index]);
        });
        Self(limbs)
    }

    #[inline(always)]
    fn mul_unreduced(&self, other: &Self) -> Self {
        V::Words::call(
            self,
            other,
            #[inline(always)]
            |left, right| Self(V::multiply_limbs(&left.0, &right.0)),
        )
    }

    #[inline(always)]
    fn square_unreduced(&self) -> Self {
        Self(V::square_limbs(&self.0))
    }

    /// Doubles before the carry, so that the result counts as one term of a factor.
    #[inline(always)]
    fn square_and_double(&self) -> Self {
        Self(V::square_and_double_limbs(&self.0))
    }

    /// Products are already carried, and factors can be short sums of them.
    #[inline(always)]
    fn reduce(self) -> Self {
        self
    }

    #[inline(always)]
    fn select(&self, mask: V::Words, other: &Self) -> Self {
        let mut limbs = self.0;
        unroll!(index in 0..6 {
            limbs[index] = limbs[index].select(mask, other.0[index]);
        });
        Self(limbs)
    }
}
