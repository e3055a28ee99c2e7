//! The levels that a member can have given an identifier at some time.
//!
//! A recent write may or may not be visible yet, so the result is a range. Every built-in scorer is monotonic in
//! the set of reports: the reports that must be visible give the lower bound, and those that may be, the upper.

use std::collections::{BTreeMap, HashMap};

use nilhaven_identifier::{NormalizedIdentifier, normalize};
use nilhaven_index::Features;
use nilhaven_scoring::{BuiltInScorer, convert_to_unix_day};

use super::Rules;
use crate::record::{ReportRecord, VISIBILITY_LIMIT_US};
use crate::workload::{History, Holding, IdentifierKey, Interval, ReportProfile, Traffic};
use crate::{BenchError, QueryIds};

/// How long after the run a level may be dated: retries, probes and the tolerated clock skew.
const DATE_MARGIN_MS: u64 = 60_000;
/// How long before the run a level may be dated. It has the date of its shard, which is rebuilt about once an hour.
const MAX_SHARD_AGE_MS: u64 = 2 * 3_600_000;
/// The tolerated difference between the wall clocks of a member and of the run.
const EXPIRY_CLOCK_ERROR_MS: u64 = 1000;
/// The time of an event that did not happen. Adding a delay to it does not overflow.
const NEVER_US: u64 = u64::MAX / 2;

/// A member's possible contribution: a level in `min..=max`, or also 0 if `is_optional`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct LevelRange {
    pub(super) min: u8,
    pub(super) max: u8,
    pub(super) is_optional: bool,
}

/// A non-empty set of one member's reports on one identifier.
#[derive(Clone, Copy)]
struct ReportSet {
    features: Features,
    min_single_level: u8,
}

/// One member's reports on one identifier that must be visible, and those that may be.
#[derive(Clone, Copy)]
pub(super) struct ReportBounds {
    certain: Option<ReportSet>,
    possible: ReportSet,
}

fn merge_sets(left: Option<ReportSet>, right: ReportSet) -> ReportSet {
    left.map_or(right, |left| ReportSet {
        features: left.features.merge(right.features),
        min_single_level: left.min_single_level.min(right.min_single_level),
    })
}

/// Reports sorted by a time. After `accumulate`, each entry holds the union of the reports up to it.
#[derive(Default)]
struct CumulativeSets(Vec<(u64, ReportSet)>);

impl CumulativeSets {
    fn accumulate(&mut self) {
        self.0.sort_by_key(|entry| entry.0);
        for index in 1..self.0.len() {
            self.0[index].1 = merge_sets(Some(self.0[index - 1].1), self.0[index].1);
        }
    }

    fn get_union_until(&self, time_us: u64) -> Option<ReportSet> {
        self.0[..self.0.partition_point(|entry| entry.0 <= time_us)]
            .last()
            .map(|entry| entry.1)
    }
}

struct RetractedReport {
    report: ReportSet,
    /// From the send time until the retraction must be visible.
    may_count: Interval,
    /// From when the report must be visible until the retraction was sent.
    must_count: Interval,
}

/// One member's reports on one identifier.
#[derive(Default)]
struct ReportTimeline {
    by_send_time: CumulativeSets,
    by_visibility_deadline: CumulativeSets,
    retracted: Vec<RetractedReport>,
    first_acknowledged_us: Option<u64>,
}

pub(super) struct LevelModel {
    scorers: Vec<BuiltInScorer>,
    reference_unix_day: u32,
    query_ids: QueryIds,
    /// The first and the last possible date of a level. A level never rises with the date.
    days: [u32; 2],
    timelines: HashMap<IdentifierKey, BTreeMap<u16, ReportTimeline>>,
    imports: HashMap<NormalizedIdentifier, Vec<(u16, ReportSet)>>,
}

impl LevelModel {
    pub(super) fn new(
        traffic: &Traffic,
        rules: &Rules,
        query_ids: QueryIds,
        records: &[ReportRecord],
    ) -> Result<Self, BenchError> {
        let end_unix_ms =
            query_ids.convert_to_unix_ms(traffic.workload.get_measured_interval().end_us);
        let mut model = Self {
            scorers: rules
                .scorers
                .iter()
                .map(BuiltInScorer::new)
                .collect::<Result<_, _>>()?,
            reference_unix_day: rules.reference_unix_day,
            query_ids,
            days: [
                query_ids.start_unix_ms.saturating_sub(MAX_SHARD_AGE_MS),
                end_unix_ms + DATE_MARGIN_MS,
            ]
            .map(convert_to_unix_day),
            timelines: HashMap::new(),
            imports: HashMap::new(),
        };
        for (member, report) in &rules.imported_reports {
            let features = Features::from_report(
                report.category.to_index(),
                report.confirmed_at_ms / 1000,
                report.amount_minor,
            );
            let entry = (*member, model.create_set_from_features(*member, features));
            for identifier in report.identifiers.iter().cloned() {
                model.imports.entry(identifier).or_default().push(entry);
            }
        }
        for record in records {
            model.add_report(traffic, record);
        }
        for timeline in model.timelines.values_mut().flat_map(BTreeMap::values_mut) {
            timeline.by_send_time.accumulate();
            timeline.by_visibility_deadline.accumulate();
        }
        Ok(model)
    }

    fn add_report(&mut self, traffic: &Traffic, record: &ReportRecord) {
        let planned = &traffic.reports[record.index as usize];
        let acknowledged_us = record.acknowledged_us.unwrap_or(NEVER_US);
        let report = self.create_report_set(planned.member, planned.profile);
        let timeline = self
            .timelines
            .entry(planned.identifier)
            .or_default()
            .entry(planned.member)
            .or_default();
        let deadline_us = acknowledged_us + VISIBILITY_LIMIT_US;
        if let Some(retraction_sent_us) = record.retraction_sent_us {
            let retracted_us = record.retraction_acknowledged_us.unwrap_or(NEVER_US);
            timeline.retracted.push(RetractedReport {
                report,
                may_count: Interval {
                    start_us: planned.time_us,
                    end_us: retracted_us + VISIBILITY_LIMIT_US,
                },
                must_count: Interval {
                    start_us: deadline_us,
                    end_us: retraction_sent_us,
                },
            });
        } else {
            timeline.by_send_time.0.push((planned.time_us, report));
            timeline
                .by_visibility_deadline
                .0
                .push((deadline_us, report));
            timeline.first_acknowledged_us = timeline
                .first_acknowledged_us
                .into_iter()
                .chain(record.acknowledged_us)
                .min();
        }
    }

    fn create_report_set(&self, member: u16, profile: ReportProfile) -> ReportSet {
        let confirmed_unix_s = profile.get_confirmed_unix_s(self.reference_unix_day);
        let features = Features::from_report(
            profile.get_category_index(),
            confirmed_unix_s,
            profile.get_amount_minor(),
        );
        self.create_set_from_features(member, features)
    }

    fn create_set_from_features(&self, member: u16, features: Features) -> ReportSet {
        ReportSet {
            features,
            min_single_level: self.score_features(member, features)[0],
        }
    }

    /// Returns the lowest and the highest level over the dates of the run.
    fn score_features(&self, member: u16, features: Features) -> [u8; 2] {
        [self.days[1], self.days[0]].map(|day| {
            self.scorers[usize::from(member)]
                .score(&features, day)
                .value()
        })
    }

    /// Returns `None` if no report of `holding`, on the identifier at `index`, can count in `window`.
    pub(super) fn bound_holding(
        &self,
        history: &History,
        index: u64,
        holding: Holding,
        window: Interval,
    ) -> Option<ReportBounds> {
        let merge_unexpired = |unix_ms: u64| {
            let profiles = holding.iter_profiles().filter(|&profile| {
                (history.get_expiry_ms(holding.member, index, profile, self.reference_unix_day))
                    .is_none_or(|expiry_ms| expiry_ms > unix_ms as i64)
            });
            let sets = profiles.map(|profile| self.create_report_set(holding.member, profile));
            sets.reduce(|left, right| merge_sets(Some(left), right))
        };
        let [start_ms, end_ms] = [window.start_us, window.end_us]
            .map(|time_us| self.query_ids.convert_to_unix_ms(time_us));
        let certain = merge_unexpired(end_ms + EXPIRY_CLOCK_ERROR_MS);
        let possible =
            merge_unexpired(start_ms - VISIBILITY_LIMIT_US / 1000 - EXPIRY_CLOCK_ERROR_MS)?;
        Some(ReportBounds { certain, possible })
    }

    /// Returns whether a report on `key` that is never retracted was acknowledged by `time_us`.
    pub(super) fn is_reported(&self, key: IdentifierKey, time_us: u64) -> bool {
        let mut timelines = self
            .timelines
            .get(&key)
            .into_iter()
            .flat_map(BTreeMap::values);
        timelines.any(|timeline| {
            timeline
                .first_acknowledged_us
                .is_some_and(|first_us| first_us <= time_us)
        })
    }

    /// Returns the members that may have flagged `key` when they scored it at some time in `window`.
    pub(super) fn bound_reports(
        &self,
        key: IdentifierKey,
        window: Interval,
    ) -> impl Iterator<Item = (u16, ReportBounds)> {
        let timelines = self.timelines.get(&key).into_iter().flatten();
        timelines.filter_map(move |(&member, timeline)| {
            Some((member, Self::bound_timeline(timeline, window)?))
        })
    }

    fn bound_timeline(timeline: &ReportTimeline, window: Interval) -> Option<ReportBounds> {
        let mut certain = timeline
            .by_visibility_deadline
            .get_union_until(window.start_us);
        let mut possible = timeline.by_send_time.get_union_until(window.end_us);
        for retracted in &timeline.retracted {
            if retracted.must_count.contains(window.start_us)
                && retracted.must_count.contains(window.end_us)
            {
                certain = Some(merge_sets(certain, retracted.report));
            }
            if retracted.may_count.overlaps(window) {
                possible = Some(merge_sets(possible, retracted.report));
            }
        }
        possible.map(|possible| ReportBounds { certain, possible })
    }

    /// Returns each member's levels for `key`, from its reports in `bounds` and its imported ones.
    pub(super) fn score_identifier(
        &self,
        key: IdentifierKey,
        mut bounds: BTreeMap<u16, ReportBounds>,
    ) -> Vec<(u16, LevelRange)> {
        for &(member, report) in self.find_imports(key).into_iter().flatten() {
            let earlier = bounds.get(&member);
            let certain = Some(merge_sets(
                earlier.and_then(|earlier| earlier.certain),
                report,
            ));
            let possible = merge_sets(earlier.map(|earlier| earlier.possible), report);
            bounds.insert(member, ReportBounds { certain, possible });
        }
        (bounds.into_iter())
            .map(|(member, bounds)| (member, self.score_sets(member, bounds)))
            .collect()
    }

    fn find_imports(&self, key: IdentifierKey) -> Option<&Vec<(u16, ReportSet)>> {
        if self.imports.is_empty() {
            return None;
        }
        let mut value = String::new();
        key.write_value(&mut value);
        let identifier = normalize(key.get_type(), &value, None);
        (self.imports).get(&identifier.expect("a synthetic identifier is valid"))
    }

    fn score_sets(
        &self,
        member: u16,
        ReportBounds { certain, possible }: ReportBounds,
    ) -> LevelRange {
        LevelRange {
            min: certain.map_or(possible.min_single_level, |set| {
                self.score_features(member, set.features)[0]
            }),
            max: self.score_features(member, possible.features)[1],
            is_optional: certain.is_none(),
        }
    }
}

/// Returns whether `flagged_by` of the members in `ranges`, including every one that is not optional, can have
/// levels that add up to `score_sum`.
pub(super) fn is_sum_possible(
    ranges: &[(u16, LevelRange)],
    score_sum: u32,
    flagged_by: u32,
) -> bool {
    let required_count = ranges
        .iter()
        .filter(|(_, range)| !range.is_optional)
        .count();
    if !(required_count..=ranges.len()).contains(&(flagged_by as usize)) {
        return false;
    }
    let sum_extreme = |get_level: fn(&LevelRange) -> i32| {
        let mut levels: Vec<(bool, i32)> = ranges
            .iter()
            .map(|(_, range)| (range.is_optional, get_level(range)))
            .collect();
        levels.sort_unstable();
        levels[..flagged_by as usize]
            .iter()
            .map(|(_, level)| level.unsigned_abs())
            .sum::<u32>()
    };
    (sum_extreme(|range| range.min.into())..=sum_extreme(|range| -i32::from(range.max)))
        .contains(&score_sum)
}
