//! The synthetic history: which members hold which identifier, as a pure function of the seed and its index.

use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::HistorySpec;
use super::random::{Generator, MemberDistribution, Purpose, create_generator};

/// The largest history without `lifetime_days` in which every identifier is tokenized.
pub const MAX_TOKENIZED_PAIRS: u64 = 50_000_000;
/// How many pairs of a larger history are tokenized. Queries name only those; the rest are random tokens.
const TOKENIZED_PAIRS_WITH_FILLER: u64 = 5_000_000;
const MAX_HOLDERS: u16 = 10;
const MAX_REPORTS_PER_HOLDING: u8 = 12;
/// Probability that a holding has one more report.
const REPEAT_PROBABILITY: f64 = 0.2;

const CATEGORY_COUNT: u16 = 7;
const AGES_DAYS: [u16; 8] = [1, 5, 15, 45, 120, 300, 700, 1500];
const AMOUNTS_MINOR: [Option<u64>; 6] = [
    None,
    Some(4_999),
    Some(38_000),
    Some(250_000),
    Some(1_900_000),
    Some(14_000_000),
];

/// The fields of a report that a scorer reads. There are few distinct profiles, so that a loader can put many
/// identifiers into one stored report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReportProfile(u16);

impl ReportProfile {
    /// Number of distinct profiles.
    pub const COUNT: u16 = CATEGORY_COUNT * (AGES_DAYS.len() * AMOUNTS_MINOR.len()) as u16;

    /// Returns the profile at `index`, modulo [`Self::COUNT`].
    pub fn new(index: u16) -> Self {
        Self(index % Self::COUNT)
    }

    pub(super) fn draw(generator: &mut Generator) -> Self {
        Self(generator.random_range(0..Self::COUNT))
    }

    /// Returns a number below [`Self::COUNT`] that identifies the profile.
    pub fn get_index(self) -> u16 {
        self.0
    }

    /// Returns the index of the fraud category, 0 to 6.
    pub fn get_category_index(self) -> u8 {
        (self.0 % CATEGORY_COUNT) as u8
    }

    /// Returns the confirmation time, for a run whose reference date is `reference_unix_day`.
    pub fn get_confirmed_unix_s(self, reference_unix_day: u32) -> i64 {
        let age_days = AGES_DAYS[usize::from(self.0 / CATEGORY_COUNT) % AGES_DAYS.len()];
        (i64::from(reference_unix_day) - i64::from(age_days)) * 86_400
    }

    /// Returns the amount in minor currency units.
    pub fn get_amount_minor(self) -> Option<u64> {
        AMOUNTS_MINOR[usize::from(self.0 / CATEGORY_COUNT) / AGES_DAYS.len()]
    }
}

/// One member's reports on one history identifier.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Holding {
    /// The member's index.
    pub member: u16,
    first_profile: ReportProfile,
    report_count: u8,
}

impl Holding {
    /// Returns the profile of each report. They are distinct.
    pub fn iter_profiles(self) -> impl Iterator<Item = ReportProfile> {
        // Coprime to `ReportProfile::COUNT`, and changes the category, the age and the amount.
        const STRIDE: u16 = 65;
        (0..u16::from(self.report_count))
            .map(move |index| ReportProfile::new(self.first_profile.0 + index * STRIDE))
    }
}

/// The flagged identifiers of all members before a run.
#[derive(Clone, Debug)]
pub struct History {
    pub(super) seed: u64,
    pub(super) lifetime_days: Option<u16>,
    member_count: u16,
    overlap: f64,
    holders: MemberDistribution,
    identifier_count: u64,
    filler_count: u64,
}

impl History {
    /// Creates the history of `member_count` members. Panics if `member_count` is 0.
    pub fn new(seed: u64, member_count: u16, spec: &HistorySpec) -> Self {
        let tokenized_pairs =
            if spec.identifiers > MAX_TOKENIZED_PAIRS && spec.lifetime_days.is_none() {
                TOKENIZED_PAIRS_WITH_FILLER
            } else {
                spec.identifiers
            };
        let overlap = if member_count > 1 { spec.overlap } else { 0.0 };
        let mean_shared_holders = f64::from(2 + MAX_HOLDERS.min(member_count)) / 2.0;
        let mean_holders = 1.0 - overlap + overlap * mean_shared_holders;
        Self {
            seed,
            lifetime_days: spec.lifetime_days,
            member_count,
            overlap,
            holders: MemberDistribution::new((0..member_count).collect(), spec.member_skew)
                .expect("member_count is positive"),
            identifier_count: (tokenized_pairs as f64 / mean_holders).ceil() as u64,
            filler_count: spec.identifiers - tokenized_pairs,
        }
    }

    /// Returns the number of identifiers in [`Namespace::History`](super::Namespace::History).
    pub fn get_identifier_count(&self) -> u64 {
        self.identifier_count
    }

    /// Returns the number of random tokens in each member's store, by member index.
    pub fn get_filler_counts(&self) -> Vec<u64> {
        let shares = self.holders.iter_shares();
        shares
            .map(|(_, share)| (share * self.filler_count as f64).round() as u64)
            .collect()
    }

    /// Overwrites `holdings` with those of the identifier at `index`. Their members are distinct.
    pub fn list_holdings(&self, index: u64, holdings: &mut Vec<Holding>) {
        holdings.clear();
        let mut generator = create_generator(self.seed, Purpose::Holders, index);
        let holder_count = if generator.random_bool(self.overlap) {
            generator.random_range(2..=MAX_HOLDERS.min(self.member_count))
        } else {
            1
        };
        for _ in 0..holder_count {
            let mut member = self.holders.draw_member(&mut generator);
            // Linear probing terminates under any skew, which redrawing would not do in practice.
            while holdings.iter().any(|holding| holding.member == member) {
                member = (member + 1) % self.member_count;
            }
            let mut report_count = 1;
            while report_count < MAX_REPORTS_PER_HOLDING
                && generator.random_bool(REPEAT_PROBABILITY)
            {
                report_count += 1;
            }
            let first_profile = ReportProfile::draw(&mut generator);
            holdings.push(Holding {
                member,
                first_profile,
                report_count,
            });
        }
    }
}
