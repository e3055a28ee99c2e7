//! The store's interface to the publisher of standby tables.

use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use nilhaven_crypto::TokenHash;
use nilhaven_standby::{DAY_COUNT, DayLevels};

use crate::api::store::Store;
use crate::replication::recovery::history::confirm_history;
use crate::state::applied::State;
use crate::state::expiry::timeline::DAY_MS;
use crate::state::operations::Operation;
use crate::state::schema::Progress;
use crate::state::standby::shards::{
    BUCKET_COUNT, Build, BuildId, ShardLabel, convert_to_prefixes, is_valid_range,
};
use crate::types::error::{StoreError, Unavailability};
use crate::types::log_ids::LogPosition;

/// The time in which a running publisher rebuilds every shard.
const ROTATION_PERIOD_MS: i64 = 3_600_000;

/// The committed shards and the changes since their builds, at one log position.
pub struct Changes {
    /// The last applied entry.
    pub position: LogPosition,
    /// Tokens with a level above 0.
    pub token_count: u64,
    /// Ascending ranges that cover all buckets. A range without a label must be built.
    pub shards: Vec<(Range<u16>, Option<ShardLabel>)>,
    /// The ranges whose shards are valid, but hide staged reports that are being committed, or have missed a
    /// day's rotation and so lack coming days.
    pub outdated_shards: Vec<Range<u16>>,
    /// The days from the current one for which every shard has levels. Those of other days are arbitrary.
    pub unix_days: RangeInclusive<u32>,
    /// Whether the levels of coming days are still being computed. Each one would be a change to a shard that is built now.
    pub is_scheduling: bool,
    /// The maximum report age that applies to all reports. While some have a former one it is 0, which no manifest has.
    pub max_report_age_days: Option<u32>,
    /// Each token whose levels differ from its shard's, with the base levels and the current levels.
    /// `None` if a range has no label, or if there are more changes than the caller's limit.
    pub changes: Option<Vec<(TokenHash, DayLevels, DayLevels)>>,
}

/// The levels of a range of buckets at the position of [`Store::begin_shard`].
#[derive(Clone)]
pub struct ShardScan {
    /// The shard's buckets.
    pub buckets: Range<u16>,
    id: BuildId,
    state: Weak<State>,
}

impl ShardScan {
    /// Returns the levels of every live token, in no order, or `None` if the build has been cancelled. It blocks,
    /// and writes wait for it, so the thread must not have a lower priority than the store's.
    pub fn read_levels(&self) -> Option<Vec<(TokenHash, DayLevels)>> {
        self.state
            .upgrade()?
            .read_shard_levels(self.id, &self.buckets)
    }
}

impl Store {
    /// Returns the applied position if this node leads, and has applied an entry of its own and a scorer.
    pub fn get_leader_position(&self) -> Option<LogPosition> {
        let replica = self.inner.node.get_replica().ok()?;
        let position = replica.storage.machine.inspect_progress(|progress| {
            let is_own = progress.applied?.leader_id.node_id == replica.raft_id;
            (is_own && progress.scorer.is_some()).then(|| progress.get_position())
        });
        position.filter(|_| replica.raft.is_leader() && self.inner.node.can_give_levels())
    }

    /// Like [`Store::get_leader_position`], after a quorum has confirmed this node's leadership.
    pub async fn confirm_leadership(&self) -> Result<LogPosition, StoreError> {
        let replica = self.inner.node.get_replica()?;
        let confirm = async move { replica.get_read_index_as_leader(true).await };
        let confirmation = self.inner.runtime.spawn(confirm).await;
        confirmation.map_err(|_| Unavailability::Stopped)??;
        Ok(self.get_leader_position().ok_or(Unavailability::NoLeader)?)
    }

    /// Makes every later position greater than `position`, which is from a term that the group has
    /// lost. Fails if the group also lacks the newest witness.
    pub async fn advance_past(&self, position: LogPosition) -> Result<(), StoreError> {
        self.run_on_store_thread(|node| async move { confirm_history(&node).await })
            .await?;
        let operation = Operation::RaiseEpoch(position.epoch.saturating_add(1));
        self.commit_as_leader(operation).await.map(drop)
    }

    /// Fixes the levels of `buckets` on the current day and the following ones, for a new shard. Lookups and
    /// [`Store::read_changes`] are unaffected until [`Store::commit_shard`]. Uncommitted builds
    /// that overlap `buckets` are cancelled. Fails unless this node leads, and while
    /// [`Store::is_expiry_uncertain`] has been true for some seconds.
    ///
    /// # Panics
    /// If `buckets` is empty or ends after [`BUCKET_COUNT`].
    pub async fn begin_shard(&self, buckets: Range<u16>) -> Result<ShardScan, StoreError> {
        assert!(is_valid_range(&buckets), "invalid buckets {buckets:?}");
        if self.inner.node.expiry_check.is_failure_lasting() {
            return Err(StoreError::UnknownLevels);
        }
        let id = rand::random();
        self.commit_as_leader(Operation::BeginShard {
            id,
            buckets: buckets.clone(),
        })
        .await?;
        let current = self.inner.node.get_replica()?.storage.machine.get_current();
        let state = Arc::downgrade(&current.state);
        Ok(ShardScan { buckets, id, state })
    }

    /// Gives the buckets of `scan` its levels and `label`. Returns `false` if it has been cancelled.
    pub async fn commit_shard(
        &self,
        scan: &ShardScan,
        label: ShardLabel,
    ) -> Result<bool, StoreError> {
        self.commit_as_leader(Operation::CommitShard { id: scan.id, label })
            .await
    }

    /// Removes every label.
    pub async fn discard_shards(&self) -> Result<(), StoreError> {
        self.commit_as_leader(Operation::DiscardShards)
            .await
            .map(drop)
    }

    /// Returns how many levels differ from their shards' in this node's applied state, or 0 if
    /// the node has none. It never blocks.
    pub fn count_level_changes(&self) -> usize {
        self.inner.node.get_replica().map_or(0, |replica| {
            let state = replica.storage.machine.get_current().state;
            state.level_change_count.load(Ordering::Relaxed)
        })
    }

    /// Reads this node's applied state, without contacting another node. Fails while its
    /// levels are unknown, as during a mass expiry at another time than midnight, so that none is published.
    pub async fn read_changes(&self, limit: usize) -> Result<Changes, StoreError> {
        let current = self.inner.node.get_replica()?.storage.machine.get_current();
        if current.progress.get_usable_scorer().is_none()
            || current.progress.is_restore_unfinished()
            || current.state.has_expiry_backlog()
            || !(self.inner.node.expiry_check).has_required_age(&current.progress)
        {
            return Err(StoreError::UnknownLevels);
        }
        let reading = self.get_time();
        let unix_time_ms = (reading.expiry_ms).unwrap_or(reading.get_possible_times().earliest_ms);
        let read = move || current.state.read_changes(limit, unix_time_ms);
        let changes = self.inner.runtime.spawn_blocking(read).await;
        let mut changes = changes
            .map_err(|_| Unavailability::Stopped)?
            .ok_or(Unavailability::StorageFailure)?;
        if reading.must_pin_day() {
            changes.unix_days = *changes.unix_days.start()..=*changes.unix_days.start();
        }
        Ok(changes)
    }

    async fn commit_as_leader(&self, operation: Operation) -> Result<bool, StoreError> {
        let node = self.inner.node.clone();
        let commit = async move { node.get_replica()?.commit_operation(&node, operation).await };
        let result = self.inner.runtime.spawn(commit).await;
        Ok(result.map_err(|_| Unavailability::Stopped)??)
    }
}

/// Returns whether `build` is from before the day on which the last rotation would have started.
fn has_missed_rotation(build: &Build, progress: &Progress, unix_time_ms: i64) -> bool {
    let logged_day = i64::from(progress.unix_day);
    let rotation_day = unix_time_ms.saturating_sub(ROTATION_PERIOD_MS) / DAY_MS;
    i64::from(build.unix_day) < rotation_day.min(logged_day) && !is_scheduling(progress)
}

/// See [`Changes::is_scheduling`].
fn is_scheduling(progress: &Progress) -> bool {
    let last_day = i64::from(progress.unix_day) + DAY_COUNT as i64 - 1;
    !progress.has_scheduled_through(last_day * DAY_MS)
}

impl State {
    pub(crate) fn read_shard_levels(
        &self,
        id: BuildId,
        buckets: &Range<u16>,
    ) -> Option<Vec<(TokenHash, DayLevels)>> {
        let (scorer, unix_days, generation) = self.read_shards(|shards, progress| {
            Some((
                progress.scorer.clone()?,
                progress.unix_day..=shards.builds.get(&id)?.get_last_day(),
                shards.staging.get_visible_generation(Some(id)),
            ))
        })??;
        let mut levels = Vec::new();
        let timelines = self.timelines.copy_buckets(buckets.clone());
        let prefixes = convert_to_prefixes(buckets);
        self.index.scan_prefixes(prefixes, |hash, features| {
            if generation.filter_entry(Some(features)).is_none() {
                return;
            }
            let timeline = timelines.get(&hash).cloned().unwrap_or_default();
            levels.push((
                hash,
                timeline.compute_day_levels(&scorer, Some(features), unix_days.clone()),
            ));
        });
        // An open build tracks every token that has changed, even if its level has changed back.
        let changes =
            self.read_shards(|shards, _| Some(shards.builds.get(&id)?.changes.clone()))??;
        levels.retain(|(hash, _)| !changes.contains_key(hash));
        let base_levels = changes.into_iter().map(|(hash, (base, _))| (hash, base));
        levels.extend(base_levels.filter(|&(_, levels)| levels != DayLevels::default()));
        Some(levels)
    }

    pub(crate) fn read_changes(&self, limit: usize, unix_time_ms: i64) -> Option<Changes> {
        self.read_shards(|all_shards, progress| {
            let (mut shards, mut end) = (Vec::new(), 0);
            for (buckets, build) in all_shards.iter_committed() {
                shards.push((end..buckets.start, None));
                end = buckets.end;
                shards.push((buckets, build.label.clone()));
            }
            shards.push((end..BUCKET_COUNT, None));
            shards.retain(|(buckets, _)| !buckets.is_empty());

            let committed = all_shards
                .builds
                .values()
                .filter(|build| build.label.is_some());
            let change_count: usize = committed.clone().map(|build| build.changes.len()).sum();
            let last_day = committed.clone().map(Build::get_last_day).min();
            let changes = committed
                .flat_map(|build| &build.changes)
                .map(|(&hash, &(base_levels, levels))| (hash, base_levels, levels));
            let is_complete = shards.iter().all(|(_, label)| label.is_some());
            let is_outdated = |build: &&Build| {
                all_shards.staging.is_outdated(build.id)
                    || has_missed_rotation(build, progress, unix_time_ms)
            };
            Changes {
                max_report_age_days: progress.age_limit.get_applied_days().unwrap_or(Some(0)),
                position: progress.get_position(),
                is_scheduling: is_scheduling(progress),
                token_count: self.index.len() as u64,
                outdated_shards: (all_shards.builds.values())
                    .filter(is_outdated)
                    .flat_map(|build| build.ranges.clone())
                    .collect(),
                unix_days: progress.unix_day..=last_day.unwrap_or(progress.unix_day),
                changes: (is_complete && change_count <= limit).then(|| changes.collect()),
                shards,
            }
        })
    }
}
