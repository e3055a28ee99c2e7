//! A one-time affine encoding of members' values, by which a gateway detects an altered sum.
//!
//! Few field elements are valid sums. Aggregators know no coefficient, so whatever they add to an
//! encoded sum decodes to a random element. So does a sum under the key of another token.

use super::{Contribution, FieldElement};

/// The encoding of the values for one label and token.
#[derive(Clone, Copy, Debug)]
pub struct SumKey {
    /// Never 0.
    factor: FieldElement,
    /// Without it, a sum of 0 would be valid under every key.
    offset: FieldElement,
    /// The weight of the flag in the tally. An altered flag thus alters the tally too.
    flag_factor: FieldElement,
}

impl SumKey {
    /// The key that changes no value, and so authenticates nothing. It only opens stored values.
    pub const IDENTITY: Self = Self {
        factor: FieldElement::ONE,
        offset: FieldElement::ZERO,
        flag_factor: FieldElement::ZERO,
    };

    /// Converts a pseudorandom `block`.
    pub(crate) fn from_block(block: [u8; 16]) -> Self {
        let bits = u128::from_le_bytes(block);
        Self {
            factor: FieldElement::from_u64_nonzero(bits as u64),
            offset: FieldElement::from_u64((bits >> 64) as u64),
            // Each factor stands for 2^33 consecutive integers, so their low 32 bits are independent of it.
            flag_factor: FieldElement::new(bits as u32),
        }
    }

    /// Returns the factor. A covered member's value is multiplied by it, and has no offset.
    pub fn get_factor(self) -> FieldElement {
        self.factor
    }

    /// Returns the factor with which a flag is added to the tally.
    pub fn get_flag_factor(self) -> FieldElement {
        self.flag_factor
    }

    /// Encodes a live member's `value` and `flag`.
    #[inline]
    pub fn encode_contribution(self, value: FieldElement, flag: FieldElement) -> Contribution {
        Contribution {
            tally: self.factor * value + self.offset + self.flag_factor * flag,
            flag,
        }
    }

    /// Returns the sum of the values in a `sum` over `live_count` live members and any number of covered ones.
    pub fn decode_sum(self, sum: Contribution, live_count: u16) -> FieldElement {
        let offsets = self.offset * FieldElement::new(live_count.into());
        (sum.tally - self.flag_factor * sum.flag - offsets) * self.factor.invert()
    }
}
