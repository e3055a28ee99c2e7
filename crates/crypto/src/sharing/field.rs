//! Branch-free arithmetic modulo the Mersenne prime 2^31 - 1.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul, Neg, Sub, SubAssign};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use zerocopy::little_endian::U32;
use zerocopy::{Immutable, IntoBytes};

/// An integer modulo [`FieldElement::MODULUS`], serialized as 4 little-endian bytes.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, IntoBytes, Immutable)]
#[repr(transparent)]
pub struct FieldElement(U32);

impl FieldElement {
    /// The prime 2^31 - 1.
    pub const MODULUS: u32 = (1 << 31) - 1;
    /// The additive identity.
    pub const ZERO: Self = Self(U32::new(0));
    /// The multiplicative identity.
    pub const ONE: Self = Self(U32::new(1));

    /// Reduces `value` modulo the prime.
    #[inline]
    pub const fn new(value: u32) -> Self {
        Self::reduce_once((value & Self::MODULUS) + (value >> 31))
    }

    /// Returns the representative in `0..MODULUS`.
    #[inline]
    pub const fn value(self) -> u32 {
        self.0.get()
    }

    /// Encodes the element as 4 little-endian bytes.
    #[inline]
    pub const fn to_bytes(self) -> [u8; 4] {
        self.0.to_bytes()
    }

    /// Decodes 4 little-endian bytes, or returns `None` if they are not below the modulus.
    #[inline]
    pub const fn from_bytes(bytes: [u8; 4]) -> Option<Self> {
        let value = u32::from_le_bytes(bytes);
        if value < Self::MODULUS {
            Some(Self(U32::new(value)))
        } else {
            None
        }
    }

    /// Reduces a 64-bit integer. A uniform input gives an output within 2^-33 of uniform.
    #[inline]
    pub const fn from_u64(value: u64) -> Self {
        let modulus = Self::MODULUS as u64;
        let folded = (value & modulus) + (value >> 31);
        Self::reduce_once(((folded & modulus) + (folded >> 31)) as u32)
    }

    /// Maps a uniform 64-bit integer to a nearly uniform nonzero element, which its high bits determine.
    #[inline]
    pub(super) const fn from_u64_nonzero(value: u64) -> Self {
        Self::new(((value as u128 * (Self::MODULUS - 1) as u128) >> 64) as u32 + 1)
    }

    /// Returns an integer below 2^34 that is congruent to `self * factor`. It uses 2^32 = 2 and
    /// only 32-bit multiplications, so loops over it are vectorized.
    #[inline(always)]
    pub(super) fn multiply_unreduced(self, factor: u64) -> u64 {
        let (low, high) = (factor & u64::from(u32::MAX), factor >> 32);
        let product = low * u64::from(self.value()) + high * u64::from((self + self).value());
        (product & u64::from(Self::MODULUS)) + (product >> 31)
    }

    /// Returns the inverse by Fermat's little theorem, and 0 for 0.
    pub(super) const fn invert(self) -> Self {
        let mut result = Self::ONE;
        let mut power = self;
        let mut exponent = Self::MODULUS - 2;
        while exponent > 0 {
            if exponent & 1 == 1 {
                result = result.multiply(power);
            }
            power = power.multiply(power);
            exponent >>= 1;
        }
        result
    }

    #[inline]
    const fn multiply(self, other: Self) -> Self {
        Self::from_u64(self.value() as u64 * other.value() as u64)
    }

    /// Reduces `value`, which is below twice the modulus.
    #[inline]
    const fn reduce_once(value: u32) -> Self {
        Self(U32::new((value + ((value + 1) >> 31)) & Self::MODULUS))
    }
}

impl Add for FieldElement {
    type Output = Self;
    #[inline]
    fn add(self, other: Self) -> Self {
        Self::reduce_once(self.value() + other.value())
    }
}

impl Sub for FieldElement {
    type Output = Self;
    #[inline]
    fn sub(self, other: Self) -> Self {
        Self::reduce_once(self.value() + (Self::MODULUS - other.value()))
    }
}

impl Neg for FieldElement {
    type Output = Self;
    #[inline]
    fn neg(self) -> Self {
        Self::ZERO - self
    }
}

impl Mul for FieldElement {
    type Output = Self;
    #[inline]
    fn mul(self, other: Self) -> Self {
        self.multiply(other)
    }
}

impl AddAssign for FieldElement {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for FieldElement {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for FieldElement {
    fn sum<I: Iterator<Item = Self>>(elements: I) -> Self {
        elements.fold(Self::ZERO, Add::add)
    }
}

impl fmt::Debug for FieldElement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("FieldElement(<redacted>)")
    }
}

impl Serialize for FieldElement {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.to_bytes().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for FieldElement {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(Deserialize::deserialize(deserializer)?)
            .ok_or_else(|| de::Error::custom("field element is not below 2^31 - 1"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unreduced_product_is_congruent_and_bounded_at_the_extremes() {
        let modulus = u128::from(FieldElement::MODULUS);
        for value in [0, 1, (1 << 30) - 1, 1 << 30, FieldElement::MODULUS - 1] {
            for factor in [0, 1, u64::from(u32::MAX), 1 << 32, u64::MAX] {
                let product = FieldElement::new(value).multiply_unreduced(factor);
                let expected = u128::from(value) * u128::from(factor) % modulus;
                assert_eq!(u128::from(product) % modulus, expected);
                assert!(product < 1 << 34);
            }
        }
    }
}
