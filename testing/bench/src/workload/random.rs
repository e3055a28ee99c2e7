//! Random generators addressed by (seed, purpose, index), so that any item can be regenerated alone.

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::Distribution;
use rand_distr::weighted::WeightedAliasIndex;

/// A named algorithm, because the output of `SmallRng` differs between platforms.
pub(super) type Generator = Xoshiro256PlusPlus;

/// Separates the generators of one seed.
#[derive(Clone, Copy)]
pub(super) enum Purpose {
    Holders,
    IdentifierType,
    EventTargets,
    QueryArrivals,
    QueryContent,
    Reports,
    ExpiryTimes,
    ReportIds,
}

pub(super) fn create_generator(seed: u64, purpose: Purpose, index: u64) -> Generator {
    // `seed_from_u64` expands its argument with SplitMix64, so consecutive indexes give unrelated states.
    let base: u64 = Generator::seed_from_u64(seed ^ ((purpose as u64) << 56)).random();
    Generator::seed_from_u64(base.wrapping_add(index))
}

/// Draws from the uniform range `[low, high]` in milliseconds, and returns microseconds.
pub(super) fn draw_delay_us(generator: &mut Generator, [low, high]: [f64; 2]) -> u64 {
    (generator.random_range(low..=high) * 1e3) as u64
}

/// A Zipf distribution over a set of members, in which a lower member index has the larger weight.
#[derive(Clone, Debug)]
pub(super) struct MemberDistribution {
    members: Vec<u16>,
    weights: Vec<f64>,
    alias_table: WeightedAliasIndex<f64>,
}

impl MemberDistribution {
    /// Returns `None` if `members` is empty.
    pub(super) fn new(members: Vec<u16>, skew: f64) -> Option<Self> {
        let weights: Vec<f64> = members
            .iter()
            .map(|&member| f64::from(member + 1).powf(-skew))
            .collect();
        let alias_table = WeightedAliasIndex::new(weights.clone()).ok()?;
        Some(Self {
            members,
            weights,
            alias_table,
        })
    }

    pub(super) fn draw_member(&self, generator: &mut Generator) -> u16 {
        self.members[self.alias_table.sample(generator)]
    }

    /// Returns each member with its probability.
    pub(super) fn iter_shares(&self) -> impl Iterator<Item = (u16, f64)> {
        let total: f64 = self.weights.iter().sum();
        let shares = self.weights.iter().map(move |weight| weight / total);
        self.members.iter().copied().zip(shares)
    }
}
