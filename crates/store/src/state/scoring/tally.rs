//! The histograms from which a token's features are derived.
//!
//! [`Features`] keeps maxima, which cannot be undone when a report is retracted or expires. A tally
//! can. Its size depends on the number of distinct values, not on the number of reports, so the
//! 10,000th report on a token costs the same as the second. A token with one report needs no stored
//! tally, because its features say everything.

use nilhaven_index::{CATEGORY_COUNT, Features, MAX_REPORT_COUNT};
use serde::{Deserialize, Serialize};

/// Pairs of a value and its number of reports, in ascending order of value.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Histogram(Vec<(u32, u32)>);

impl Histogram {
    fn add_values(&mut self, value: u32, count: u32) {
        match self.0.binary_search_by_key(&value, |&(value, _)| value) {
            Ok(position) => self.0[position].1 += count,
            Err(position) => self.0.insert(position, (value, count)),
        }
    }

    /// Removes `removed_count` reports with `value`.
    fn remove_values(&mut self, value: u32, removed_count: u32) -> Option<()> {
        let position = self
            .0
            .binary_search_by_key(&value, |&(value, _)| value)
            .ok()?;
        let (_, count) = self.0.get_mut(position)?;
        *count = count.checked_sub(removed_count)?;
        if *count == 0 {
            self.0.remove(position);
        }
        Some(())
    }

    fn list_attributes(
        &self,
        create_attribute: fn(u32) -> Attribute,
    ) -> impl Iterator<Item = (Attribute, u32)> {
        (self.0.iter()).map(move |&(value, count)| (create_attribute(value), count))
    }

    fn count_reports(&self) -> u32 {
        self.0.iter().map(|(_, count)| count).sum()
    }

    fn get_maximum(&self) -> Option<u32> {
        self.0.last().map(|&(value, _)| value)
    }
}

/// One of the values by which a [`Tally`] counts reports. Its encoding is part of the disk format.
#[derive(Clone, Copy, Serialize)]
pub(crate) enum Attribute {
    Category(u8),
    AmountDigits(u32),
    ConfirmedDay(u32),
    OwnLevel(u32),
}

/// The live reports on one token.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Tally {
    category_counts: [u32; CATEGORY_COUNT],
    amount_digits: Histogram,
    confirmed_days: Histogram,
    /// The reports with their own level, which are in no other field.
    #[serde(deserialize_with = "crate::types::codec::deserialize_appended")]
    own_levels: Histogram,
}

impl Tally {
    /// Creates the tally of a token that has one report.
    pub(crate) fn from_features(report: &Features) -> Self {
        let mut tally = Self::default();
        tally.add_report(report);
        tally
    }

    pub(crate) fn add_report(&mut self, report: &Features) {
        self.add_reports(report, 1);
    }

    /// Adds `count` equal reports.
    pub(crate) fn add_reports(&mut self, report: &Features, count: u32) {
        if report.own_level() > 0 {
            return self.own_levels.add_values(report.own_level().into(), count);
        }
        self.category_counts[get_category_index(report)] += count;
        (self.amount_digits).add_values(report.amount_digits().into(), count);
        (self.confirmed_days).add_values(report.confirmed_unix_day().into(), count);
    }

    /// Returns `None` if the tally cannot have contained `report`.
    pub(crate) fn remove_report(&mut self, report: &Features) -> Option<()> {
        self.remove_reports(report, 1)
    }

    /// Returns `None` if the tally cannot have contained `count` reports that equal `report`.
    pub(crate) fn remove_reports(&mut self, report: &Features, count: u32) -> Option<()> {
        if report.own_level() > 0 {
            return self.remove_attribute(Attribute::OwnLevel(report.own_level().into()), count);
        }
        self.remove_attribute(Attribute::Category(get_category_index(report) as u8), count)?;
        self.remove_attribute(
            Attribute::AmountDigits(report.amount_digits().into()),
            count,
        )?;
        self.remove_attribute(
            Attribute::ConfirmedDay(report.confirmed_unix_day().into()),
            count,
        )
    }

    /// Returns `None` if the tally cannot have contained the reports of `other`.
    pub(crate) fn remove_tally(&mut self, other: &Self) -> Option<()> {
        (other.list_attributes())
            .try_for_each(|(attribute, count)| self.remove_attribute(attribute, count))
    }

    fn remove_attribute(&mut self, attribute: Attribute, count: u32) -> Option<()> {
        match attribute {
            Attribute::Category(index) => {
                let category_count = &mut self.category_counts[usize::from(index)];
                *category_count = category_count.checked_sub(count)?;
                Some(())
            }
            Attribute::AmountDigits(digits) => self.amount_digits.remove_values(digits, count),
            Attribute::ConfirmedDay(day) => self.confirmed_days.remove_values(day, count),
            Attribute::OwnLevel(level) => self.own_levels.remove_values(level, count),
        }
    }

    /// Lists each attribute that a report has, with the number of such reports.
    pub(crate) fn list_attributes(&self) -> impl Iterator<Item = (Attribute, u32)> {
        let categories = (0..).map(Attribute::Category).zip(self.category_counts);
        (categories.filter(|&(_, count)| count > 0))
            .chain(self.amount_digits.list_attributes(Attribute::AmountDigits))
            .chain(self.confirmed_days.list_attributes(Attribute::ConfirmedDay))
            .chain(self.own_levels.list_attributes(Attribute::OwnLevel))
    }

    pub(crate) fn needs_storage(&self) -> bool {
        self.count_scored_reports() + self.own_levels.count_reports() > 1
    }

    /// Returns `None` if no report is left.
    pub(crate) fn to_features(&self) -> Option<Features> {
        let own_level = self.own_levels.get_maximum();
        let own = own_level.map(|level| Features::from_own_level(level as u8));
        own.into_iter()
            .chain(self.summarize_scored_reports())
            .reduce(Features::merge)
    }

    fn summarize_scored_reports(&self) -> Option<Features> {
        let category_mask = self
            .category_counts
            .iter()
            .rev()
            .fold(0, |mask, &count| mask << 1 | u8::from(count > 0));
        Some(Features::from_parts(
            self.count_scored_reports().min(MAX_REPORT_COUNT.into()) as u8,
            category_mask,
            self.amount_digits.get_maximum()? as u8,
            self.confirmed_days.get_maximum()? as u16,
        ))
    }

    fn count_scored_reports(&self) -> u32 {
        self.category_counts.iter().sum()
    }
}

fn get_category_index(report: &Features) -> usize {
    (report.category_mask().trailing_zeros() as usize).min(CATEGORY_COUNT - 1)
}
