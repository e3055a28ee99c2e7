//! Five unsigned limbs in radix 2^51, multiplied with 52-bit integer instructions.

use super::Field;
use super::limbs::{get_bit_mask, get_modulus_limb, pack_canonical, unpack_limbs};
use crate::vector::IfmaWords;

/// A subtraction adds p shifted by this many bits, so that no limb becomes negative.
const SUBTRACTION_BIAS_SHIFT: usize = 10;

#[derive(Clone, Copy)]
pub struct IfmaField<W>([W; 5]);

impl<W: IfmaWords> IfmaField<W> {
    /// Folds the ten columns of a product into five, by 2^255 = 19.
    #[inline(always)]
    fn fold_columns(columns: [W; 10]) -> Self {
        let mut limbs = [W::splat(0); 5];
        unroll!(index in 0..5 {
            limbs[index] = columns[index].add(columns[index + 5].multiply_by_19());
        });
        Self(limbs)
    }
}

#[inline(always)]
fn double_columns<W: IfmaWords>(columns: &mut [W; 10]) {
    for column in columns {
        *column = column.add(*column);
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

    // The high half of a product starts at bit 52, so it counts twice in the next column.
    #[inline(always)]
    fn mul_unreduced(&self, other: &Self) -> Self {
        let mut columns = [W::splat(0); 10];
        unroll!(i in 0..5 { unroll!(j in 0..5 {
            columns[i + j + 1] = columns[i + j + 1].add_high_product(self.0[i], other.0[j]);
        })});
        double_columns(&mut columns);
        unroll!(i in 0..5 { unroll!(j in 0..5 {
            columns[i + j] = columns[i + j].add_low_product(self.0[i], other.0[j]);
        })});
        Self::fold_columns(columns)
    }

    // Adds the terms that count four times, then those that count twice, then the rest.
    #[inline(always)]
    fn square_unreduced(&self) -> Self {
        let (limbs, mut columns) = (self.0, [W::splat(0); 10]);
        unroll!(i in 0..5 { unroll!(j in 0..i {
            columns[i + j + 1] = columns[i + j + 1].add_high_product(limbs[i], limbs[j]);
        })});
        double_columns(&mut columns);
        unroll!(i in 0..5 {
            columns[2 * i + 1] = columns[2 * i + 1].add_high_product(limbs[i], limbs[i]);
            unroll!(j in 0..i {
                columns[i + j] = columns[i + j].add_low_product(limbs[i], limbs[j]);
            });
        });
        double_columns(&mut columns);
        unroll!(i in 0..5 {
            columns[2 * i] = columns[2 * i].add_low_product(limbs[i], limbs[i]);
        });
        Self::fold_columns(columns)
    }

    #[inline(always)]
    fn reduce(self) -> Self {
        let mut limbs = self.0;
        unroll!(index in 0..5 {
            let remainder = self.0[index].and(W::splat(get_bit_mask::<5>(index)));
            let carry = self.0[(index + 4) % 5].shr(51);
            limbs[index] = match index {
                0 => remainder.add_low_product(carry, W::splat(19)),
                _ => remainder.add(carry),
            };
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
