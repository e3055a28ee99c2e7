//! The periods in which a workload's variants take turns.

use super::{Interval, Workload, convert_to_us};
use crate::record::DEADLINE_US;

/// The part of the measured interval in which all nodes have one variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VariantPeriod<'a> {
    /// The variant's name.
    pub name: &'a str,
    /// From this switch to the next.
    pub interval: Interval,
    /// When the queries are scheduled that count: after the nodes have settled, and early enough to end before
    /// the next switch.
    pub counted: Interval,
}

impl Workload {
    /// Returns period `index` of the measured interval, unless too little of it is left to count a query.
    pub fn get_variant_period(&self, index: usize) -> Option<VariantPeriod<'_>> {
        let name = (self.variants.keys()).nth(index.checked_rem(self.variants.len())?)?;
        let measured = self.get_measured_interval();
        let length_us = convert_to_us(self.variant_period_s);
        let start_us = measured.start_us + index as u64 * length_us;
        let end_us = measured.end_us.min(start_us + length_us);
        let counted = Interval {
            start_us: start_us + convert_to_us(self.variant_settle_s),
            end_us: end_us.saturating_sub(DEADLINE_US.into()),
        };
        (counted.start_us < counted.end_us).then_some(VariantPeriod {
            name,
            interval: Interval { start_us, end_us },
            counted,
        })
    }

    /// Returns all periods, in order.
    pub fn iter_variant_periods(&self) -> impl Iterator<Item = VariantPeriod<'_>> {
        (0..).map_while(|index| self.get_variant_period(index))
    }

    /// Returns the index of the period that counts a query scheduled at `time_us`.
    pub fn find_variant_period(&self, time_us: u64) -> Option<usize> {
        let offset_us = time_us.checked_sub(self.get_measured_interval().start_us)?;
        let index = (offset_us / convert_to_us(self.variant_period_s)) as usize;
        let period = self.get_variant_period(index)?;
        period.counted.contains(time_us).then_some(index)
    }
}
