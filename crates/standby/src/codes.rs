//! The codes that tables store, and the field element that each one contributes to a sum.

use nilhaven_crypto::sharing::FieldElement;

/// The highest level: confirmed fraud.
pub const MAX_LEVEL: u8 = 4;

/// One (base level, level) for each distinct nonzero difference. A shard uses the first four.
#[rustfmt::skip]
const CHANGES: [(u8, u8); 14] = [
    (0, 1), (0, 2), (0, 3), (0, 4), (1, 0), (2, 0), (3, 0), (4, 0),
    (1, 2), (1, 3), (1, 4), (2, 1), (3, 1), (4, 1),
];

/// Returns a member's contribution for `level`, without branching on it: the level in the low 16
/// bits, and above them 1 if it is nonzero.
pub fn encode_level(level: u8) -> FieldElement {
    let level = u32::from(level.min(MAX_LEVEL));
    FieldElement::new(level | (level.min(1) << 16))
}

pub(crate) fn get_code_values() -> [FieldElement; 14] {
    CHANGES.map(|(base_level, level)| encode_level(level) - encode_level(base_level))
}

pub(crate) fn find_code(base_level: u8, level: u8) -> Option<usize> {
    let difference = encode_level(level) - encode_level(base_level);
    get_code_values()
        .iter()
        .position(|&value| value == difference)
}
