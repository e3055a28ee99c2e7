//! The constant-size summary of all live reports on one token.

use std::fmt;
use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

/// Number of report categories that [`Features`] can represent.
pub const CATEGORY_COUNT: usize = 7;
/// Value at which [`Features::report_count`] saturates.
pub const MAX_REPORT_COUNT: u8 = 31;
/// Value at which [`Features::amount_digits`] saturates.
pub const MAX_AMOUNT_DIGITS: u8 = 15;

const SECONDS_PER_DAY: i64 = 86_400;
const CATEGORY_BITS: u8 = (1 << CATEGORY_COUNT) - 1;

// Bits 0-4: report count. 5-11: categories. 12-15: amount digits. 16-31: day.
// 32-47: staging generation. 54-56: own level. 57-59: live service level, if bit 60 is set.
// 61-63: service level.
const STAGING_SHIFT: u32 = 32;
const STAGING_BITS: u64 = (u16::MAX as u64) << STAGING_SHIFT;
const CATEGORY_SHIFT: u32 = 5;
const AMOUNT_SHIFT: u32 = 12;
const DAY_SHIFT: u32 = 16;
const OWN_LEVEL_SHIFT: u32 = 54;
const LIVE_LEVEL_SHIFT: u32 = 57;
const HAS_LIVE_LEVEL: u64 = 1 << 60;
const SERVICE_LEVEL_SHIFT: u32 = 61;
const REPORT_BITS: u64 = u32::MAX as u64;
const USED_BITS: u64 = REPORT_BITS | u64::MAX << OWN_LEVEL_SHIFT;

/// Summary of one or more reports, packed in 8 bytes. `Option<Features>` is 8 bytes too.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Features(NonZeroU64);

impl Features {
    /// Summarizes one report.
    ///
    /// `category_index` counts from `mule_account` (0) to `other` (6); a larger value means
    /// `other`. `confirmed_unix_s` is clamped to the years 1970 to 2149.
    pub fn from_report(
        category_index: u8,
        confirmed_unix_s: i64,
        amount_minor: Option<u64>,
    ) -> Self {
        let day = (confirmed_unix_s / SECONDS_PER_DAY).clamp(0, i64::from(u16::MAX)) as u16;
        let digits = amount_minor
            .and_then(u64::checked_ilog10)
            .map_or(0, |log| log as u8 + 1);
        let category_mask = 1 << category_index.min(CATEGORY_COUNT as u8 - 1);
        Self::from_parts(1, category_mask, digits, day)
    }

    /// Summarizes one report with its own `level`, from 1 to 4. It adds to no other feature.
    pub fn from_own_level(level: u8) -> Self {
        Self::from_bits(u64::from(level.clamp(1, 4)) << OWN_LEVEL_SHIFT)
            .expect("level is at least 1")
    }

    /// The highest own level of the reports, or 0 if none has one.
    pub fn own_level(self) -> u8 {
        (self.0.get() >> OWN_LEVEL_SHIFT) as u8 & 7
    }

    /// Summarizes the reports of both operands. Commutative and associative, but not idempotent:
    /// the report counts are added. The result has no service level.
    #[must_use]
    pub fn merge(self, other: Self) -> Self {
        let report_count = self.report_count() + other.report_count();
        let scored = Self::from_parts(
            report_count,
            self.category_mask() | other.category_mask(),
            self.amount_digits().max(other.amount_digits()),
            self.confirmed_unix_day().max(other.confirmed_unix_day()),
        );
        match self.own_level().max(other.own_level()) {
            level if report_count == 0 => Self::from_own_level(level),
            level => Self(scored.0 | u64::from(level) << OWN_LEVEL_SHIFT),
        }
    }

    /// Number of reports without their own level, saturating at [`MAX_REPORT_COUNT`].
    pub fn report_count(self) -> u8 {
        self.0.get() as u8 & MAX_REPORT_COUNT
    }

    /// Bit `i` is set if some report has `category_index` `i`.
    pub fn category_mask(self) -> u8 {
        (self.0.get() >> CATEGORY_SHIFT) as u8 & CATEGORY_BITS
    }

    /// Decimal digits of the largest `amount_minor`, or 0 if no report has a positive amount.
    pub fn amount_digits(self) -> u8 {
        (self.0.get() >> AMOUNT_SHIFT) as u8 & MAX_AMOUNT_DIGITS
    }

    /// Latest confirmation, in days since 1970-01-01 UTC.
    pub fn confirmed_unix_day(self) -> u16 {
        (self.0.get() >> DAY_SHIFT) as u16
    }

    /// Three bits that hold the scoring service's last answer. They are 0 until there is one.
    pub fn service_level(self) -> u8 {
        (self.0.get() >> SERVICE_LEVEL_SHIFT) as u8
    }

    /// Returns a copy whose [`Features::service_level`] is the low three bits of `level`.
    #[must_use]
    pub fn with_service_level(self, level: u8) -> Self {
        let bits = self.0.get() & !(u64::MAX << SERVICE_LEVEL_SHIFT)
            | u64::from(level) << SERVICE_LEVEL_SHIFT;
        Self::from_bits(bits).unwrap_or(self)
    }

    /// Clears bits 32 to 60, which were a save time or unused before format version 3.
    pub fn without_save_time(self) -> Option<Self> {
        Self::from_bits(self.0.get() & (REPORT_BITS | u64::MAX << SERVICE_LEVEL_SHIFT))
    }

    /// The import that has created the entry, or 0. The store hides an entry until its import is committed.
    pub fn staging_generation(self) -> u16 {
        (self.0.get() >> STAGING_SHIFT) as u16
    }

    /// Returns a copy whose [`Features::staging_generation`] is `generation`.
    #[must_use]
    pub fn with_staging_generation(self, generation: u16) -> Self {
        let bits = self.0.get() & !STAGING_BITS | u64::from(generation) << STAGING_SHIFT;
        Self::from_bits(bits).unwrap_or(self)
    }

    /// The [`Features::service_level`] that lookups use until the stored one is in the standby tables.
    pub fn live_service_level(self) -> Option<u8> {
        (self.0.get() & HAS_LIVE_LEVEL != 0).then_some((self.0.get() >> LIVE_LEVEL_SHIFT) as u8 & 7)
    }

    /// Returns a copy whose [`Features::live_service_level`] is the low three bits of `level`.
    #[must_use]
    pub fn with_live_service_level(self, level: Option<u8>) -> Self {
        let encode_level = |level: u8| HAS_LIVE_LEVEL | u64::from(level & 7) << LIVE_LEVEL_SHIFT;
        let bits = self.0.get() & !encode_level(7) | level.map_or(0, encode_level);
        Self::from_bits(bits).unwrap_or(self)
    }

    /// Returns `entry` with its live service level, if it has one, in place of the stored one. It does not branch.
    #[inline]
    pub fn select_live(entry: Option<Self>) -> Option<Self> {
        let bits = entry.map_or(0, Self::to_bits);
        let live_bits = bits & !(u64::MAX << SERVICE_LEVEL_SHIFT)
            | bits >> LIVE_LEVEL_SHIFT << SERVICE_LEVEL_SHIFT;
        Self::from_bits(std::hint::select_unpredictable(
            bits & HAS_LIVE_LEVEL != 0,
            live_bits,
            bits,
        ))
    }

    /// Returns a copy that summarizes the reports of `summary` instead, and keeps all other state.
    #[must_use]
    pub fn with_reports(self, summary: Self) -> Self {
        const SUMMARY_BITS: u64 = REPORT_BITS | 7 << OWN_LEVEL_SHIFT;
        Self::from_bits(self.0.get() & !SUMMARY_BITS | summary.0.get() & SUMMARY_BITS)
            .unwrap_or(summary)
    }

    /// Returns the packed form, which is never 0.
    pub fn to_bits(self) -> u64 {
        self.0.get()
    }

    /// Inverse of [`Features::to_bits`]; 0 gives `None`.
    pub fn from_bits(bits: u64) -> Option<Self> {
        NonZeroU64::new(bits & (USED_BITS | STAGING_BITS)).map(Self)
    }

    /// Inverse of the getters. `report_count` and `amount_digits` saturate, and a `report_count`
    /// of 0 means 1.
    pub fn from_parts(
        report_count: u8,
        category_mask: u8,
        amount_digits: u8,
        confirmed_unix_day: u16,
    ) -> Self {
        let bits = u64::from(report_count.clamp(1, MAX_REPORT_COUNT))
            | u64::from(category_mask & CATEGORY_BITS) << CATEGORY_SHIFT
            | u64::from(amount_digits.min(MAX_AMOUNT_DIGITS)) << AMOUNT_SHIFT
            | u64::from(confirmed_unix_day) << DAY_SHIFT;
        Self::from_bits(bits).expect("report_count is at least 1")
    }
}

impl fmt::Debug for Features {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Features(<redacted>)")
    }
}
