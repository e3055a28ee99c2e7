//! The absences that the models share.

use nilhaven_protocol::member_set::MemberSet;
use rand::RngExt as _;
use rand::rngs::StdRng;
use rand::seq::SliceRandom as _;

pub const MEMBER_COUNT: usize = 40;
/// The probability that a running member misses a batch: `member_stall_fraction` in `peak.toml`.
const MISS_PROBABILITY: f64 = 0.02;

/// Returns all member indices in random order.
pub fn shuffle_members(rng: &mut StdRng) -> Vec<usize> {
    let mut members: Vec<usize> = (0..MEMBER_COUNT).collect();
    members.shuffle(rng);
    members
}

/// Draws the members that answer one batch while those in `down` are in an outage.
pub fn draw_responses(down: &[usize], rng: &mut StdRng) -> MemberSet {
    (0..MEMBER_COUNT)
        .filter(|member| !down.contains(member) && !rng.random_bool(MISS_PROBABILITY))
        .collect()
}
