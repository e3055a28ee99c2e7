//! The field of integers modulo p = 2^255 - 19, with one element in each lane.

/// Repeats `$body` for each index below `$count`, at most 6, so that every index is a constant.
#[cfg(target_arch = "x86_64")]
macro_rules! unroll {
    ($index:ident in 0..$count:tt $body:block) => {
        unroll!(@repeat $index, $count, $body, 0 1 2 3 4 5)
    };
    (@repeat $index:ident, $count:tt, $body:block, $($value:literal)*) => {{$(
        let $index: usize = $value;
        if $index < $count $body
    )*}};
}

pub mod constants;
pub mod exponentiation;
#[cfg(target_arch = "x86_64")]
pub mod fma;
#[cfg(target_arch = "x86_64")]
pub mod ifma;
#[cfg(target_arch = "x86_64")]
mod limbs;
pub mod portable;
#[cfg(test)]
mod tests;

use crate::vector::{MAX_LANE_COUNT, Words};

/// A 256-bit integer, least significant word first.
pub type Integer = [u64; 4];

/// Field elements in a redundant representation. Every operation takes constant time.
///
/// A sum, a difference or an unreduced product must pass through [`reduce`](Self::reduce) before it
/// is a factor. The tests in `vector/bounds` prove that no formula overflows a limb.
pub trait Field: Copy {
    type Words: Words;

    /// Converts from an integer, ignoring its bit 255.
    fn from_words(words: [Self::Words; 4]) -> Self;
    /// Converts to the integer below p.
    fn to_words(&self) -> [Self::Words; 4];
    fn add(&self, other: &Self) -> Self;
    fn sub(&self, other: &Self) -> Self;
    fn mul_unreduced(&self, other: &Self) -> Self;
    fn square_unreduced(&self) -> Self;
    fn reduce(self) -> Self;
    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    fn select(&self, mask: Self::Words, other: &Self) -> Self;

    /// Like [`reduce`](Self::reduce) but faster. The result is valid only as a factor.
    #[inline(always)]
    fn reduce_to_factor(self) -> Self {
        self.reduce()
    }

    /// Returns twice the square, unreduced.
    #[inline(always)]
    fn square_and_double(&self) -> Self {
        let square = self.square_unreduced();
        square.add(&square)
    }

    /// Returns the reduced product. Inner loops inline [`mul_unreduced`](Self::mul_unreduced) instead.
    #[inline(always)]
    fn mul(&self, other: &Self) -> Self {
        Self::Words::call(
            self,
            other,
            #[inline(always)]
            |left, right| left.mul_unreduced(right).reduce(),
        )
    }

    #[inline(always)]
    fn square(&self) -> Self {
        Self::Words::call(
            self,
            self,
            #[inline(always)]
            |value, _| value.square_unreduced().reduce(),
        )
    }

    #[inline(always)]
    fn neg(&self) -> Self {
        Self::splat(constants::ZERO).sub(self).reduce()
    }

    /// Returns whichever of `self` and its negation is not negative.
    #[inline(always)]
    fn abs(&self) -> Self {
        self.select(self.is_negative(), &self.neg())
    }

    #[inline(always)]
    fn is_zero(&self) -> Self::Words {
        let [first, second, third, fourth] = self.to_words();
        let all_bits = first.or(second).or(third).or(fourth);
        all_bits.compare_equal(Words::splat(0))
    }

    #[inline(always)]
    fn is_equal(&self, other: &Self) -> Self::Words {
        self.sub(other).is_zero()
    }

    /// `IS_NEGATIVE` of RFC 9496: whether the integer below p is odd.
    #[inline(always)]
    fn is_negative(&self) -> Self::Words {
        let one = Words::splat(1);
        self.to_words()[0].and(one).compare_equal(one)
    }

    #[inline(always)]
    fn splat(value: Integer) -> Self {
        let mut words = [Words::splat(0); 4];
        for index in 0..4 {
            words[index] = Words::splat(value[index]);
        }
        Self::from_words(words)
    }

    /// Loads `get_integer` of each of `items` into a lane. Further lanes get `padding`.
    #[inline(always)]
    fn gather<T>(items: &[T], padding: Integer, get_integer: impl Fn(&T) -> Integer) -> Self {
        let mut rows = [[0; MAX_LANE_COUNT]; 4];
        for lane in 0..Self::Words::LANE_COUNT {
            let integer = items.get(lane).map_or(padding, &get_integer);
            for (row, word) in rows.iter_mut().zip(integer) {
                row[lane] = word;
            }
        }
        let mut words = [Words::splat(0); 4];
        for index in 0..4 {
            words[index] = Words::load(&rows[index]);
        }
        Self::from_words(words)
    }

    /// Returns each lane's integer below p.
    #[inline(always)]
    fn to_integers(&self) -> [Integer; MAX_LANE_COUNT] {
        let mut integers = [[0; 4]; MAX_LANE_COUNT];
        for (index, words) in self.to_words().iter().enumerate() {
            let row = words.store();
            for lane in 0..Self::Words::LANE_COUNT {
                integers[lane][index] = row[lane];
            }
        }
        integers
    }
}

pub fn decode_integer(bytes: &[u8; 32]) -> Integer {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

pub fn encode_integer(integer: &Integer) -> [u8; 32] {
    zerocopy::transmute!(integer.map(u64::to_le_bytes))
}
