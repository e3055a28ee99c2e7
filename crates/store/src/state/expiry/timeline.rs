//! How a token's index entry changes as its reports expire. With it, a level depends on the time, and
//! not on how far the expiry cursor has come. Nothing here performs I/O.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;
use itertools::Itertools;
use nilhaven_crypto::TokenHash;
use nilhaven_index::Features;
use nilhaven_scoring::ScorerSettings;
use nilhaven_standby::DayLevels;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::state::scoring::tally::Tally;
use crate::state::standby::shards::{BUCKET_COUNT, select_bucket};

pub(crate) const DAY_MS: i64 = 86_400_000;

/// In ascending order, each Unix time at which a token's summary changes, and the summary from then on.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Timeline(SmallVec<[(i64, Option<Features>); 1]>);

impl Timeline {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns `entry` without the reports that expire at or before `unix_time_ms`.
    #[inline]
    pub(crate) fn project_entry(
        &self,
        entry: Option<Features>,
        unix_time_ms: i64,
    ) -> Option<Features> {
        match self.0.iter().rfind(|(time_ms, _)| *time_ms <= unix_time_ms) {
            Some(&(_, remaining)) => Some(entry?.with_reports(remaining?)),
            None => entry,
        }
    }

    /// Returns the level of `entry` at the start of each of `unix_days`. A report that expires during a
    /// day thus counts on that day, until the expiry cursor removes it.
    #[inline]
    pub(crate) fn compute_day_levels(
        &self,
        scorer: &ScorerSettings,
        entry: Option<Features>,
        unix_days: RangeInclusive<u32>,
    ) -> DayLevels {
        DayLevels::from_fn(unix_days, |unix_day| {
            let entry = self.project_entry(entry, i64::from(unix_day) * DAY_MS);
            scorer.compute_level(entry, unix_day).value()
        })
    }
}

/// The scheduled reports of one token: their number by expiry time and packed features.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ScheduledReports(BTreeMap<(i64, u64), u32>);

impl ScheduledReports {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn count_groups(&self) -> usize {
        self.0.len()
    }

    /// Lists each expiry time and features with their number of reports.
    pub(crate) fn list_groups(&self) -> impl Iterator<Item = (i64, Features, u32)> {
        (self.0.iter()).filter_map(|(&(time_ms, bits), &count)| {
            Some((time_ms, Features::from_bits(bits)?, count))
        })
    }

    pub(crate) fn set_count(&mut self, expires_at_ms: i64, report: Features, count: u32) {
        self.0.insert((expires_at_ms, report.to_bits()), count);
    }

    pub(crate) fn add_report(&mut self, expires_at_ms: i64, report: Features) {
        *self.0.entry((expires_at_ms, report.to_bits())).or_default() += 1;
    }

    /// Returns `None` if no such report is scheduled.
    pub(crate) fn remove_report(&mut self, expires_at_ms: i64, report: Features) -> Option<()> {
        let key = (expires_at_ms, report.to_bits());
        let count = self.0.remove(&key)?;
        self.0.extend((count > 1).then(|| (key, count - 1)));
        Some(())
    }

    /// Returns `None` unless `tally`, of all live reports, contains the scheduled ones. The result is
    /// empty only if no report is scheduled.
    pub(crate) fn compute_timeline(&self, mut tally: Tally) -> Option<Timeline> {
        let mut steps = SmallVec::new();
        for (time_ms, reports) in &self.0.iter().chunk_by(|((time_ms, _), _)| *time_ms) {
            for (&(_, bits), &count) in reports {
                let report = Features::from_bits(bits)?;
                tally.remove_reports(&report, count)?;
            }
            let remaining = tally.to_features();
            if steps
                .last()
                .is_none_or(|&(_, previous)| previous != remaining)
            {
                steps.push((time_ms, remaining));
            }
        }
        Some(Timeline(steps))
    }
}

/// The timelines of all tokens with a scheduled report. One map for each bucket keeps every resize,
/// and so every wait of a lookup, short.
pub(crate) struct Timelines(Box<[RwLock<HashMap<TokenHash, Timeline>>]>);

impl Default for Timelines {
    fn default() -> Self {
        Self((0..BUCKET_COUNT).map(|_| RwLock::default()).collect())
    }
}

impl Timelines {
    pub(crate) fn get(&self, hash: TokenHash) -> Timeline {
        let timelines = self.0[usize::from(select_bucket(hash))].read();
        timelines.get(&hash).cloned().unwrap_or_default()
    }

    pub(crate) fn set(&self, hash: TokenHash, timeline: Timeline) {
        let mut timelines = self.0[usize::from(select_bucket(hash))].write();
        if !timeline.is_empty() {
            timelines.insert(hash, timeline);
        } else if timelines.remove(&hash).is_some() {
            let max_capacity = 4 * timelines.len();
            timelines.shrink_to(max_capacity);
        }
    }

    pub(crate) fn copy_buckets(&self, buckets: Range<u16>) -> HashMap<TokenHash, Timeline> {
        buckets
            .flat_map(|bucket| self.0[usize::from(bucket)].read().clone())
            .collect()
    }
}
