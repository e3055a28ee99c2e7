//! Packs a level and its flag into one field element, so that one sum adds both.

use nilhaven_crypto::sharing::{Contribution, FieldElement, SumKey};
use nilhaven_manifest::{Manifest, Verdict};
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

/// Returns a live member's contribution, without branching on `level`. It has `flag` unless `level` is 0.
#[inline]
pub fn encode_contribution(level: u8, flag: FieldElement, sum_key: SumKey) -> Contribution {
    sum_key.encode_contribution(
        encode_level(level),
        flag * FieldElement::new(level.min(1).into()),
    )
}

/// Decodes and classifies the opened `sum` over `live_count` live members. Returns `None` if it is impossible.
///
/// A member can cancel the others' tally, but not their flags, which it cannot compute.
pub fn decide_verdict(
    sum: Contribution,
    sum_key: SumKey,
    live_count: u16,
    manifest: &Manifest,
) -> Option<(Tally, Verdict)> {
    let tally = Tally::decode(sum_key.decode_sum(sum, live_count), manifest.members.len())?;
    let verdict = match manifest.policy.classify(tally.score_sum, tally.flagged_by) {
        Verdict::Clear if sum.flag != FieldElement::ZERO => Verdict::Suspicious,
        verdict => verdict,
    };
    Some((tally, verdict))
}

impl Tally {
    /// Returns whether [`decide_verdict`] gave `verdict` because the flags contradict this tally.
    pub fn is_tampered(self, verdict: Verdict) -> bool {
        self.flagged_by == 0 && verdict != Verdict::Clear
    }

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
