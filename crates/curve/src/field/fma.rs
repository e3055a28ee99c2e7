//! Six signed floating-point limbs in radix 2^42.5, multiplied exactly with fused multiply-add.
//!
//! A limb of w bits is stored divided by 2^w. A reduced limb is therefore a fraction of magnitude
//! about 1/2 at most, and a carry is a limb's nearest integer.
//!
//! A product of limbs has 85 bits, and an `f64` has 53. Each column of products is summed onto a
//! bias whose last mantissa bit is the unit of the next limb. The rounded sum is the column's high
//! part, and the rounding errors add up to its low part.

use super::Field;
use super::limbs::{get_modulus_limb, get_width, pack_canonical, unpack_limbs};
use crate::vector::{Floats, Words};

/// Conversion to unsigned limbs adds p shifted by this many bits.
const CONVERSION_BIAS_SHIFT: usize = 8;

#[derive(Clone, Copy)]
pub struct FmaField<V>([V; 6]);

/// Returns 2^w for limb `index`.
#[inline(always)]
const fn get_radix(index: usize) -> f64 {
    (1u64 << get_width::<6>(index)) as f64
}

/// Returns the middle of the range in which the last mantissa bit is the unit of limb `index`.
#[inline(always)]
const fn get_bias(index: usize) -> f64 {
    (3u64 << 51) as f64 / get_radix(index)
}

/// Returns the factor by which the product of limbs `i` and `j` exceeds the scale of its column.
#[inline(always)]
const fn get_radix_factor(i: usize, j: usize) -> u8 {
    if (i | j) & 1 == 0 { 2 } else { 1 }
}

#[inline(always)]
fn scale_limb<V: Floats>(limb: V, factor: u8) -> V {
    limb.mul(V::splat(factor.into()))
}

/// A sum of limb products.
#[derive(Clone, Copy)]
struct Column<V> {
    high: V,
    low: Option<V>,
}

impl<V: Floats> Column<V> {
    /// Creates the six columns. A column's bias is carried into the next, which starts that much
    /// lower. Only the last bias then has to be subtracted.
    #[inline(always)]
    fn create_all() -> [Self; 6] {
        let mut columns = [Self {
            high: V::splat(get_bias(1)),
            low: None,
        }; 6];
        unroll!(index in 0..5 {
            let carried_bias = get_bias(index + 1) / get_radix(index + 2);
            columns[index + 1].high = V::splat(get_bias(index + 2) - carried_bias);
        });
        columns
    }

    #[inline(always)]
    fn add_product(&mut self, left: V, right: V) {
        self.accumulate_result(self.high.add_product_with_error(left, right));
    }

    #[inline(always)]
    fn add_indexed_product(&mut self, left: V, right: &[V; 6], index: usize) {
        self.accumulate_result(self.high.add_indexed_product(left, right, index));
    }

    #[inline(always)]
    fn accumulate_result(&mut self, (sum, error): (V, V)) {
        self.high = sum;
        self.low = Some(match self.low {
            Some(low) => low.add_in_order(error),
            None => error,
        });
    }
}

impl<V: Floats> FmaField<V> {
    #[inline(always)]
    fn compute_product(&self, other: &Self) -> Self {
        let mut columns = Column::create_all();
        // The columns take 12 of the 16 registers, so the right factors stay in memory. Products above
        // 2^255 use `wrapped`, whose limb 0 is never read.
        let mut wrapped = [V::splat(19.0); 6];
        unroll!(j in 0..5 {
            wrapped[5 - j] = scale_limb(other.0[5 - j], 19);
        });
        unroll!(i in 0..6 { unroll!(j in 0..6 {
            let left = scale_limb(self.0[i], get_radix_factor(i, j));
            let right = if i + j < 6 { &other.0 } else { &wrapped };
            columns[(i + j) % 6].add_indexed_product(left, right, j);
        })});
        Self::from_columns(columns)
    }

    #[inline(always)]
    fn compute_square(&self) -> Self {
        let limbs = self.0;
        let mut columns = Column::create_all();
        unroll!(half in 0..2 { unroll!(i in 0..6 { unroll!(offset in 0..3 {
            let j = (3 * half + offset + 6 - i) % 6;
            if i <= j {
                // The factors are divided between the operands so that only eight multiples occur.
                let factor = get_radix_factor(i, j) * if i < j { 2 } else { 1 };
                let (left_factor, right_factor) = match (i + j < 6, factor) {
                    (true, _) => (factor, 1),
                    (false, 1) => (1, 19),
                    (false, _) => (factor / 2, 38),
                };
                let left = scale_limb(limbs[i], left_factor);
                let right = scale_limb(limbs[j], right_factor);
                let column = &mut columns[(i + j) % 6];
                match (left_factor, right_factor) {
                    (_, 1) => column.add_indexed_product(left, &self.0, j),
                    (1, _) => column.add_indexed_product(right, &self.0, i),
                    _ => column.add_product(left, right),
                }
            }
        })})});
        Self::from_columns(columns)
    }

    #[inline(always)]
    fn from_columns(mut columns: [Column<V>; 6]) -> Self {
        columns[5].high = columns[5]
            .high
            .mul_add(V::splat(19.0), V::splat(-19.0 * get_bias(0)));
        let mut limbs = [V::splat(0.0); 6];
        unroll!(index in 0..6 {
            let radix = V::splat(get_radix(index + 1));
            let low = columns[index].low.expect("every column has a product");
            limbs[index] = low.mul_add(radix, columns[(index + 5) % 6].high);
        });
        Self::carry_limbs(limbs)
    }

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
            |left, right| left.compute_product(right),
        )
    }

    #[inline(always)]
    fn square_unreduced(&self) -> Self {
        self.compute_square()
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
