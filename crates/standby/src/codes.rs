//! The codes that tables store, and the field element that each one contributes to a sum.
//!
//! A code's value is affine in its bits, so the word encoding needs one field element per bit
//! instead of one slot per code.

use nilhaven_crypto::sharing::FieldElement;

use crate::DAY_COUNT;

/// The highest level: confirmed fraud.
pub const MAX_LEVEL: u8 = 4;

/// What every nonzero level adds to a sum, besides the level itself.
const FLAG: u32 = 1 << 16;
pub(crate) const MAX_CODE_BITS: usize = 4;
/// What each set bit adds to a code's value. In a delta, the two high bits select one of the ranges
/// `-FLAG - 4..=-FLAG - 1`, `-3..=0`, `0..=3` and `FLAG + 1..=FLAG + 4`.
pub(crate) const BIT_WEIGHTS: [FieldElement; MAX_CODE_BITS] = [
    FieldElement::new(1),
    FieldElement::new(2),
    FieldElement::new(FLAG + 1),
    FieldElement::new(FLAG + 4),
];

/// What each set bit adds to the flagger count in a code's value.
const FLAG_WEIGHTS: [FieldElement; MAX_CODE_BITS] = [
    FieldElement::ZERO,
    FieldElement::ZERO,
    FieldElement::ONE,
    FieldElement::ONE,
];

/// The linear function of a code that words compute.
#[derive(Clone, Copy)]
pub(crate) struct Factors {
    /// Multiplies the code's value.
    pub value: FieldElement,
    /// Multiplies the flagger count in that value: -1, 0 or 1.
    pub flag: FieldElement,
}

impl From<FieldElement> for Factors {
    fn from(value: FieldElement) -> Self {
        Self {
            value,
            flag: FieldElement::ZERO,
        }
    }
}

impl Factors {
    /// Returns what each set bit of a code adds to the function. A delta's code 0 has the negated
    /// weight of the last bit, and a shard's has 0.
    #[inline]
    pub fn compute_bit_weights(self) -> [FieldElement; MAX_CODE_BITS] {
        std::array::from_fn(|bit| {
            let multiply = |left: FieldElement, right: FieldElement| {
                u64::from(left.value()) * u64::from(right.value())
            };
            FieldElement::from_u64(
                multiply(self.value, BIT_WEIGHTS[bit]) + multiply(self.flag, FLAG_WEIGHTS[bit]),
            )
        })
    }
}

/// Returns a member's contribution for `level`, without branching on it: the level in the low 16
/// bits, and above them 1 if it is nonzero.
pub fn encode_level(level: u8) -> FieldElement {
    let level = u32::from(level.min(MAX_LEVEL));
    FieldElement::new(level + level.min(1) * FLAG)
}

/// One of the two tables that a token is looked up in.
#[derive(Clone, Copy)]
pub(crate) enum Layer {
    /// A code is a level.
    Shard,
    /// A code is the difference of two encoded levels.
    Delta,
}

impl Layer {
    pub const ALL: [Self; 2] = [Self::Shard, Self::Delta];

    pub const fn get_code_bits(self) -> usize {
        match self {
            Self::Shard => 3,
            Self::Delta => MAX_CODE_BITS,
        }
    }

    /// A cell has one code for each day. The remaining bits, 36 in a shard and 40 in a delta, tell a
    /// hit from a miss.
    pub const fn get_cell_bytes(self) -> usize {
        match self {
            Self::Shard => 6,
            Self::Delta => 7,
        }
    }

    /// Removes the codes of all columns but `column` from one holder's share of a cell.
    #[inline]
    pub fn select_code(self, share: u64, column: usize) -> u64 {
        let code_bits = self.get_code_bits();
        let cell = share & ((1 << (8 * self.get_cell_bytes())) - 1);
        let fingerprint = cell >> (DAY_COUNT * code_bits);
        fingerprint << code_bits | self.truncate_code(cell >> (column * code_bits))
    }

    /// Returns the low bits of `bits` that a code of this layer consists of.
    #[inline]
    pub fn truncate_code(self, bits: u64) -> u64 {
        bits & ((1 << self.get_code_bits()) - 1)
    }

    #[inline]
    pub fn compute_value(self, code: u64) -> FieldElement {
        let offset = match self {
            Self::Shard => FieldElement::ZERO,
            Self::Delta => -encode_level(MAX_LEVEL),
        };
        offset + sum_selected(&BIT_WEIGHTS, code)
    }

    /// Returns the code of a change, or `None` if this layer has no code for it.
    pub fn find_code(self, base_level: u8, level: u8) -> Option<u64> {
        let difference = encode_level(level) - encode_level(base_level);
        (0..1 << self.get_code_bits()).find(|&code| self.compute_value(code) == difference)
    }
}

/// Returns the sum of the `terms` whose bit in `selection` is set, without branching on it.
#[inline]
pub(crate) fn sum_selected(terms: &[FieldElement; MAX_CODE_BITS], selection: u64) -> FieldElement {
    FieldElement::from_u64(sum_selected_integers(
        terms.map(|term| term.value().into()),
        selection,
    ))
}

/// Returns `minuend` minus the `terms` whose bit in `selection` is set, with one reduction and no branch.
/// All must be below 2^35.
#[inline(always)]
pub(crate) fn subtract_selected(
    minuend: u64,
    terms: [u64; MAX_CODE_BITS],
    selection: u64,
) -> FieldElement {
    const BIAS: u64 = (FieldElement::MODULUS as u64) << 7;
    FieldElement::from_u64(minuend + BIAS - sum_selected_integers(terms, selection))
}

#[inline(always)]
fn sum_selected_integers(terms: [u64; MAX_CODE_BITS], selection: u64) -> u64 {
    (0..)
        .zip(terms)
        .map(|(bit, term)| term * (selection >> bit & 1))
        .sum()
}

/// Returns an integer below 2^34 that is congruent to `value`.
#[inline(always)]
pub(crate) fn reduce_partially(value: u64) -> u64 {
    (value & u64::from(FieldElement::MODULUS)) + (value >> 31)
}
