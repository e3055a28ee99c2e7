//! Five unsigned limbs in radix 2^52, multiplied with 52-bit integer instructions.

use super::Field;
use super::limbs::{get_bit_mask, get_modulus_limb, get_width, pack_canonical, unpack_limbs};
use crate::vector::IfmaWords;

/// A subtraction adds p shifted by this many bits, so that no limb becomes negative.
const SUBTRACTION_BIAS_SHIFT: usize = 10;

#[derive(Clone, Copy)]
pub struct IfmaField<W>([W; 5]);

impl<W: IfmaWords> IfmaField<W> {
    /// Folds the ten columns of a product into five, by 2^260 = 608. The last column needs no high
    /// product, because the last limb of a reduced element is about 2^47 at most.
    #[inline(always)]
    fn fold_columns(mut columns: [W; 10]) -> Self {
        let factor = W::splat(19 << 5);
        unroll!(index in 0..4 {
            columns[index + 6] = columns[index + 6].add(columns[index + 5].shr(52));
            let remainder = columns[index + 5].ignore_high_bits();
            columns[index] = columns[index].add_low_product(remainder, factor);
            columns[index + 1] = columns[index + 1].add_high_product(remainder, factor);
        });
        let last = columns[4].add_product(columns[9], factor);
        Self([columns[0], columns[1], columns[2], columns[3], last])
    }

    /// Adds each limb's carry to the next limb. Only the last limb's carry is also removed.
    #[inline(always)]
    fn add_carries(self) -> [W; 5] {
        let mut limbs = self.0;
        limbs[0] = limbs[0].add_product(limbs[4].shr(get_width::<5>(4)), W::splat(19));
        limbs[4] = limbs[4].and(W::splat(get_bit_mask::<5>(4)));
        unroll!(index in 0..4 {
            limbs[index + 1] = limbs[index + 1].add(limbs[index].shr(52));
        });
        limbs
    }
}

impl<W: IfmaWords> Field for IfmaField<W> {
    type Words = W;

    #[inline(always)]
    fn from_words(words: [W; 4]) -> Self {
        Self(unpack_limbs(words))
    }

    #[inline(always)]
    fn to_words(&self) -> [W; 4] {
        out_of_line!(Self, pack_canonical(self.0))
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        unroll!(index in 0..5 {
            limbs[index] = limbs[index].add(other.0[index]);
        });
        Self(limbs)
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Self {
        let mut limbs = self.0;
        unroll!(index in 0..5 {
            let bias = W::splat(get_modulus_limb::<5>(index) << SUBTRACTION_BIAS_SHIFT);
            limbs[index] = limbs[index].add(bias).sub(other.0[index]);
        });
        Self(limbs)
    }

    #[inline(always)]
    fn mul_unreduced(&self, other: &Self) -> Self {
        let mut columns = [W::splat(0); 10];
        unroll!(i in 0..5 { unroll!(j in 0..5 {
            columns[i + j] = columns[i + j].add_low_product(self.0[i], other.0[j]);
            columns[i + j + 1] = columns[i + j + 1].add_high_product(self.0[i], other.0[j]);
        })});
        Self::fold_columns(columns)
    }

    // Adds the terms that count twice, and then the rest.
    #[inline(always)]
    fn square_unreduced(&self) -> Self {
        let (limbs, mut columns) = (self.0, [W::splat(0); 10]);
        unroll!(i in 0..5 { unroll!(j in 0..i {
            columns[i + j] = columns[i + j].add_low_product(limbs[i], limbs[j]);
            columns[i + j + 1] = columns[i + j + 1].add_high_product(limbs[i], limbs[j]);
        })});
        unroll!(i in 0..5 {
            let (low, high) = (columns[2 * i], columns[2 * i + 1]);
            columns[2 * i] = low.add(low).add_low_product(limbs[i], limbs[i]);
            columns[2 * i + 1] = high.add(high).add_high_product(limbs[i], limbs[i]);
        });
        Self::fold_columns(columns)
    }

    #[inline(always)]
    fn reduce(self) -> Self {
        let mut limbs = self.add_carries();
        unroll!(index in 0..4 {
            limbs[index] = limbs[index].and(W::splat(get_bit_mask::<5>(index)));
        });
        Self(limbs)
    }

    #[inline(always)]
    fn reduce_to_factor(self) -> Self {
        let mut limbs = self.add_carries();
        unroll!(index in 0..4 {
            limbs[index] = limbs[index].ignore_high_bits();
        });
        Self(limbs)
    }

    #[inline(always)]
    fn select(&self, mask: W, other: &Self) -> Self {
        let mut limbs = self.0;
        unroll!(index in 0..5 {
            limbs[index] = limbs[index].select(mask, other.0[index]);
        });
        Self(limbs)
    }
}
