//! Packs a level and its flag into one field element, so that one sum adds both.

use nilhaven_crypto::sharing::FieldElement;
pub use nilhaven_standby::encode_level;
use serde::{Deserialize, Serialize};

/// The highest level: confirmed fraud.
pub const MAX_LEVEL: u8 = 4;

/// The bits that hold the sum of levels: room for 16,383 members.
const SCORE_BITS: u32 = 16;

/// The opened sum for one identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// The sum of the levels.
    pub score_sum: u32,
    /// The number of levels above 0.
    pub flagged_by: u32,
}

impl Tally {
    /// Unpacks `sum`, or returns `None` if `member_count` valid contributions cannot add up to it.
    pub fn decode(sum: FieldElement, member_count: usize) -> Option<Self> {
        let score_sum = sum.value() & ((1 << SCORE_BITS) - 1);
        let flagged_by = sum.value() >> SCORE_BITS;
        let is_possible = flagged_by as usize <= member_count
            && (flagged_by..=flagged_by * u32::from(MAX_LEVEL)).contains(&score_sum);
        is_possible.then_some(Self {
            score_sum,
            flagged_by,
        })
    }
}
