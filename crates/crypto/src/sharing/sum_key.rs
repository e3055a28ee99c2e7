//! A one-time affine encoding of members' values, by which a gateway detects an altered sum.
//!
//! Few field elements are valid sums. Aggregators know neither coefficient, so whatever they add to an
//! encoded sum decodes to a random element. So does a sum under the key of another token.

use super::FieldElement;

/// The encoding of the values for one label and token.
#[derive(Clone, Copy, Debug)]
pub struct SumKey {
    /// Never 0.
    factor: FieldElement,
    /// Without it, a sum of 0 would be valid under every key.
    offset: FieldElement,
}

impl SumKey {
    /// The key that changes no value, and so authenticates nothing.
    pub const IDENTITY: Self = Self {
        factor: FieldElement::ONE,
        offset: FieldElement::ZERO,
    };

    /// Converts a pseudorandom `block`.
    pub(crate) fn from_block(block: [u8; 16]) -> Self {
        let bits = u128::from_le_bytes(block);
        let factor = (u128::from(bits as u64) * u128::from(FieldElement::MODULUS - 1)) >> 64;
        Self {
            factor: FieldElement::new(factor as u32 + 1),
            offset: FieldElement::from_u64((bits >> 64) as u64),
        }
    }

    /// Returns the factor. A covered member's value is multiplied by it, and has no offset.
    pub fn get_factor(self) -> FieldElement {
        self.factor
    }

    /// Encodes a live member's `value`.
    #[inline]
    pub fn encode_value(self, value: FieldElement) -> FieldElement {
        self.factor * value + self.offset
    }

    /// Decodes a `sum` over `live_count` live members and any number of covered ones.
    pub fn decode_sum(self, sum: FieldElement, live_count: u16) -> FieldElement {
        (sum - self.offset * FieldElement::new(live_count.into())) * self.factor.invert()
    }
}
