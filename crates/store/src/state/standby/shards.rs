//! The shards that the member has published, and the levels that have changed since each was built.
//!
//! A transaction updates [`Shards`] in memory and writes the same changes to rows, from which a
//! restart or a snapshot loads them.

use std::collections::BTreeMap;
use std::io;
use std::ops::{Range, RangeInclusive};

use foldhash::HashMap;
use nilhaven_crypto::TokenHash;
use nilhaven_index::Features;
use nilhaven_standby::{DAY_COUNT, DayLevels};
use serde::{Deserialize, Serialize};

use super::staging::{Staging, VisibleGeneration};
use crate::engine::database::convert_error;
use crate::state::applied::{RECORDS, State};
use crate::state::expiry::timeline::Timeline;
use crate::state::schema::{LEVEL_CHANGE_PREFIX, SHARD_PREFIX, STAGING_KEY};
use crate::state::transaction::Transaction;
use crate::types::codec::{create_corruption_error, decode, encode};

const BUCKET_BITS: u32 = 12;
/// Number of equal ranges of token hashes. A shard is a range of buckets.
pub const BUCKET_COUNT: u16 = 1 << BUCKET_BITS;
/// With more changes than this, as in an import, every shard is discarded and must be rebuilt.
pub(crate) const MAX_LEVEL_CHANGES: usize = 1 << 18;

/// The publisher's record of a shard, which the store does not interpret.
pub type ShardLabel = Vec<u8>;
/// The random ID of one build of a shard.
pub(crate) type BuildId = [u8; 8];

#[inline]
pub(crate) fn select_bucket(hash: TokenHash) -> u16 {
    (hash.to_parts().0 >> (64 - BUCKET_BITS)) as u16
}

pub(crate) fn is_valid_range(buckets: &Range<u16>) -> bool {
    buckets.start < buckets.end && buckets.end <= BUCKET_COUNT
}

/// Returns the first 32 bits of the hashes in `buckets`, a valid range.
pub(crate) fn convert_to_prefixes(buckets: &Range<u16>) -> RangeInclusive<u32> {
    let shift = |bucket: u16| u32::from(bucket) << (32 - BUCKET_BITS);
    shift(buckets.start)..=shift(buckets.end - 1) | u32::MAX >> BUCKET_BITS
}

/// The levels of a range of buckets, fixed at one log position.
#[derive(Serialize, Deserialize)]
pub(crate) struct Build {
    pub id: BuildId,
    /// The ranges of buckets that no later commit has taken over.
    pub ranges: Vec<Range<u16>>,
    /// The first of the [`DAY_COUNT`] days whose levels the build has.
    pub unix_day: u32,
    /// `None` until the build is committed.
    pub label: Option<ShardLabel>,
    /// The base levels and the current levels of each token that has changed.
    #[serde(skip)]
    pub changes: HashMap<TokenHash, (DayLevels, DayLevels)>,
}

impl Build {
    pub(crate) fn get_last_day(&self) -> u32 {
        self.unix_day.saturating_add(DAY_COUNT as u32 - 1)
    }
}

/// Each bucket is in at most one committed build and one open build.
#[derive(Default)]
pub(crate) struct Shards {
    pub builds: HashMap<BuildId, Build>,
    /// The end and the build of each range, by whether it is committed and by its start.
    ranges: BTreeMap<(bool, u16), (u16, BuildId)>,
    pub(crate) change_count: usize,
    pub staging: Staging,
}

impl Shards {
    pub(crate) fn load(state: &State) -> io::Result<Self> {
        let mut shards = Self {
            staging: state.read_value(STAGING_KEY)?.unwrap_or_default(),
            ..Self::default()
        };
        let version = state.database.get_version()?;
        for row in version.keyspaces[RECORDS].prefix([SHARD_PREFIX]) {
            let build: Build = decode(&row.value().map_err(convert_error)?)?;
            shards.builds.insert(build.id, build);
        }
        for row in version.keyspaces[RECORDS].prefix([LEVEL_CHANGE_PREFIX]) {
            let (key, value) = row.into_inner().map_err(convert_error)?;
            let (_, id, hash): (u8, BuildId, TokenHash) = decode(&key)?;
            let build = shards.builds.get_mut(&id);
            build
                .ok_or_else(|| create_corruption_error("a level change has no shard"))?
                .changes
                .insert(hash, decode_change(&value)?);
        }
        shards.index_builds();
        Ok(shards)
    }

    /// Returns the committed ranges in ascending order.
    pub(crate) fn iter_committed(&self) -> impl Iterator<Item = (Range<u16>, &Build)> {
        let ranges = self.ranges.range((true, 0)..);
        ranges.map(|(&(_, start), (end, id))| (start..*end, &self.builds[id]))
    }

    fn find_build(
        &mut self,
        bucket: u16,
        is_committed: bool,
    ) -> Option<(&mut Build, VisibleGeneration)> {
        let mut earlier = self
            .ranges
            .range((is_committed, 0)..=(is_committed, bucket));
        let (_, (_, id)) = earlier.next_back().filter(|(_, (end, _))| bucket < *end)?;
        Some((
            self.builds.get_mut(id)?,
            self.staging.get_visible_generation(Some(*id)),
        ))
    }

    fn index_builds(&mut self) {
        self.staging
            .retain_builds(|id| self.builds.contains_key(id));
        self.ranges.clear();
        self.change_count = 0;
        for build in self.builds.values() {
            self.change_count += build.changes.len();
            for range in &build.ranges {
                let key = (build.label.is_some(), range.start);
                self.ranges.insert(key, (range.end, build.id));
            }
        }
    }
}

fn decode_change(value: &[u8]) -> io::Result<(DayLevels, DayLevels)> {
    match *value {
        // Up to directory format 3, a build had one day.
        [base_level, level] => Ok((base_level.into(), level.into())),
        _ => decode(value),
    }
}

fn create_shard_key(id: BuildId) -> Vec<u8> {
    encode(&(SHARD_PREFIX, id))
}

fn create_change_key(id: BuildId, hash: TokenHash) -> Vec<u8> {
    encode(&(LEVEL_CHANGE_PREFIX, id, hash))
}

impl Transaction<'_> {
    /// Opens a build, and cancels the open builds that overlap it. A repeated call changes nothing.
    pub(crate) fn begin_shard(&mut self, id: BuildId, buckets: &Range<u16>) -> bool {
        if is_valid_range(buckets) && !self.shards.builds.contains_key(&id) {
            for build in self.take_overlapping(buckets, false) {
                self.remove_buckets(build, &(0..BUCKET_COUNT));
            }
            self.write_build(Build {
                id,
                ranges: vec![buckets.clone()],
                unix_day: self.progress.unix_day,
                label: None,
                changes: HashMap::default(),
            });
            self.finish_shard_update();
        }
        self.shards.builds.contains_key(&id)
    }

    /// Makes a build the committed one of its buckets. Returns `false` if it has been cancelled.
    pub(crate) fn commit_shard(&mut self, id: BuildId, label: &ShardLabel) -> bool {
        let Some(mut build) = self.shards.builds.remove(&id) else {
            return false;
        };
        for buckets in &build.ranges {
            for previous in self.take_overlapping(buckets, true) {
                self.remove_buckets(previous, buckets);
            }
        }
        let unchanged = build.changes.extract_if(|_, (base, level)| base == level);
        self.pending_rows
            .extend(unchanged.map(|(hash, _)| (create_change_key(id, hash), None)));
        build.label = Some(label.clone());
        self.write_build(build);
        self.finish_shard_update();
        true
    }

    pub(crate) fn discard_shards(&mut self) {
        for build in std::mem::take(&mut self.shards.builds).into_values() {
            self.remove_buckets(build, &(0..BUCKET_COUNT));
        }
        self.finish_shard_update();
    }

    /// Sets the current day. Changes are not tracked for past days, so the shards are discarded if the day
    /// moves back, as they are if one has no levels for it.
    pub(crate) fn set_day(&mut self, unix_day: u32) {
        let previous_day = std::mem::replace(&mut self.progress.unix_day, unix_day);
        if unix_day == previous_day {
            return;
        }
        self.are_rules_changed = true;
        let mut builds = self.shards.builds.values();
        if unix_day < previous_day || builds.any(|build| build.get_last_day() < unix_day) {
            self.discard_shards();
        }
    }

    /// Records a change of one token's index entry in the builds that contain the token.
    pub(crate) fn track_change(&mut self, hash: TokenHash, entries: [Option<Features>; 2]) {
        if !self.shards.builds.is_empty() {
            let timeline = self.get_timeline(hash);
            self.track_levels(hash, entries, [&timeline; 2]);
        }
    }

    /// `entries` and `timelines` are the token's previous and new ones.
    pub(crate) fn track_levels(
        &mut self,
        hash: TokenHash,
        entries: [Option<Features>; 2],
        timelines: [&Timeline; 2],
    ) {
        let Some(scorer) = &self.progress.scorer else {
            return;
        };
        for is_committed in [false, true] {
            let Some((build, generation)) =
                self.shards.find_build(select_bucket(hash), is_committed)
            else {
                continue;
            };
            let entries = entries.map(|entry| generation.filter_entry(entry));
            // As for every new token of a staged import.
            if entries == [None; 2] && timelines.iter().all(|timeline| timeline.is_empty()) {
                continue;
            }
            let unix_days = self.progress.unix_day..=build.get_last_day();
            let [previous_levels, levels] = [0, 1].map(|index| {
                timelines[index].compute_day_levels(scorer, entries[index], unix_days.clone())
            });
            // A concurrent scan can combine an earlier timeline with a later index entry. The result is
            // right only if nothing but the time has changed in between.
            let may_be_misread = !is_committed
                && !self.is_advancing_time
                && timelines.iter().any(|timeline| !timeline.is_empty());
            if previous_levels == levels && !may_be_misread {
                continue;
            }
            let tracked = build.changes.remove(&hash);
            let base_levels = tracked.map_or(previous_levels, |(base_levels, _)| {
                DayLevels::from_fn(unix_days, |unix_day| base_levels.get_level(unix_day))
            });
            // A concurrent scan of an open build may have read a level that has changed back since.
            let change = (base_levels != levels || !is_committed).then_some((base_levels, levels));
            build.changes.extend(change.map(|change| (hash, change)));
            self.pending_rows.insert(
                create_change_key(build.id, hash),
                change.as_ref().map(encode),
            );
            self.shards.change_count += usize::from(change.is_some());
            self.shards.change_count -= usize::from(tracked.is_some());
        }
        if self.shards.change_count > MAX_LEVEL_CHANGES {
            self.discard_shards();
        }
    }

    fn finish_shard_update(&mut self) {
        self.shards.index_builds();
        self.are_rules_changed = true;
    }

    fn take_overlapping(&mut self, buckets: &Range<u16>, is_committed: bool) -> Vec<Build> {
        let overlaps = |range: &Range<u16>| range.start < buckets.end && buckets.start < range.end;
        let taken = self.shards.builds.extract_if(|_, build| {
            build.label.is_some() == is_committed && build.ranges.iter().any(overlaps)
        });
        taken.map(|(_, build)| build).collect()
    }

    /// Stores `build` without `buckets`, or deletes it if none of its buckets remains.
    fn remove_buckets(&mut self, mut build: Build, buckets: &Range<u16>) {
        let removed = build
            .changes
            .extract_if(|hash, _| buckets.contains(&select_bucket(*hash)));
        self.pending_rows
            .extend(removed.map(|(hash, _)| (create_change_key(build.id, hash), None)));
        let split_range = |range: &Range<u16>| {
            [
                range.start..range.end.min(buckets.start),
                range.start.max(buckets.end)..range.end,
            ]
        };
        build.ranges = build.ranges.iter().flat_map(split_range).collect();
        build.ranges.retain(|range| !range.is_empty());
        if build.ranges.is_empty() {
            self.pending_rows.insert(create_shard_key(build.id), None);
        } else {
            self.write_build(build);
        }
    }

    fn write_build(&mut self, build: Build) {
        self.pending_rows
            .insert(create_shard_key(build.id), Some(encode(&build)));
        self.shards.builds.insert(build.id, build);
    }
}
