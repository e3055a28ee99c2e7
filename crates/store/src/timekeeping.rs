//! The leader's steps that keep expiry and decay at the time of the store's clock, and each node's
//! check that they are.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use futures::future::try_join_all;
use nilhaven_api::TimeRange;
use nilhaven_scoring::ScorerSettings;
use parking_lot::{Mutex, RwLock};
use tokio::time::{Instant, sleep};

use crate::clock::get_boot_time_ms;
use crate::node::Node;
use crate::raft_types::Operation;
use crate::replica::Replica;
use crate::report::{ReportRecord, ReportState};
use crate::storage::schema::Progress;
use crate::storage::timeline::DAY_MS;
use crate::store::Store;

/// How far a batch's timestamp may be from the store's time, and still select the levels. Clocks that
/// differ by this much count as agreeing, and their holders must select the same day.
const MAX_BATCH_OFFSET_MS: u64 = 30_000;
/// How long after its expiry time a report may still count on a node that answers lookups.
const MAX_EXPIRY_LAG_MS: i64 = 5_000;
/// The same limit for a node that is to begin answering.
const MAX_INITIAL_EXPIRY_LAG_MS: i64 = 1_500;
/// How long expiry is uncertain before the shards are discarded. It covers the first moments after a
/// start, in which the time is unknown.
const DISCARD_DELAY_MS: u64 = 5_000;
/// Commands in flight while more reports are due than one command expires.
const MAX_PIPELINED_COMMANDS: usize = 16;
/// The same while lookups do not wait for those reports. Leases and saves do wait for the commands.
const MAX_BACKGROUND_COMMANDS: usize = 2;
const TIME_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Returns the Unix times in milliseconds that the present may have, or `None` if the store's
/// clock is beyond doubt.
pub type TimeRangeSource = Arc<dyn Fn() -> Option<RangeInclusive<i64>> + Send + Sync>;

/// Whether the states and levels of a node's reports are right at every time that the present may have.
#[derive(Default)]
pub(crate) struct ExpiryCheck {
    time_range_source: RwLock<Option<TimeRangeSource>>,
    /// How far the leader's clock may be behind this node's, although both are right.
    leader_offset_ms: AtomicU64,
    /// The argument of [`Store::require_report_age`].
    required_age_days: RwLock<Option<Option<u32>>>,
    /// Serializes the checks, so that none overwrites a result for a later requirement.
    update_lock: Mutex<()>,
    /// The boot time since which the check has failed, or 0.
    failing_since_ms: AtomicU64,
    /// The store's Unix time, or else the earliest possible one, minus the boot time. 0 before the first check.
    time_offset_ms: AtomicI64,
    /// The earliest and the latest possible Unix time, minus the boot time. `None` before the first reading.
    possible_offsets_ms: RwLock<Option<[i64; 2]>>,
    /// The same for the argument of [`Store::set_provisional_time_range`].
    provisional_offsets_ms: RwLock<Option<[i64; 2]>>,
}

impl ExpiryCheck {
    fn read_time_range(&self) -> Option<RangeInclusive<i64>> {
        let source = self.time_range_source.read().clone();
        source.and_then(|read| read())
    }

    /// Returns the store's time, or else the earliest possible one, without a lock.
    pub(crate) fn get_unix_ms(&self) -> u64 {
        get_boot_time_ms().saturating_add_signed(self.time_offset_ms.load(Ordering::Relaxed))
    }

    pub(crate) fn has_required_age(&self, progress: &Progress) -> bool {
        (self.required_age_days.read())
            .is_none_or(|days| progress.age_limit.get_applied_days() == Some(days))
    }

    pub(crate) fn is_failing(&self) -> bool {
        self.failing_since_ms.load(Ordering::Acquire) != 0
    }

    /// While this is true, the member must have no standby shards.
    pub(crate) fn is_failure_lasting(&self) -> bool {
        let since_ms = self.failing_since_ms.load(Ordering::Acquire);
        since_ms != 0 && get_boot_time_ms().saturating_sub(since_ms) >= DISCARD_DELAY_MS
    }

    /// Makes a current failure count as lasting.
    fn skip_discard_delay(&self) {
        let since_ms = get_boot_time_ms().saturating_sub(DISCARD_DELAY_MS).max(1);
        self.failing_since_ms.fetch_min(since_ms, Ordering::AcqRel);
    }
}

impl Store {
    /// Sets the source that says when the clock of [`Self::set_unix_clock`] is unknown or disputed.
    pub fn set_time_range_source(&self, source: TimeRangeSource) {
        *self.inner.node.expiry_check.time_range_source.write() = Some(source);
    }

    /// Sets how far another node's clock may be behind that of [`Self::set_unix_clock`] while the two
    /// agree. The leader expires reports by its own clock, so a follower allows for that much.
    pub fn set_leader_clock_offset(&self, offset_ms: u64) {
        let check = &self.inner.node.expiry_check;
        check.leader_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    /// Makes expiry uncertain while the maximum report age that applies to all reports is not `required_days`.
    /// `None` allows any maximum, and a sweep.
    pub fn require_report_age(&self, required_days: Option<Option<u32>>) {
        let node = &self.inner.node;
        let previous = std::mem::replace(
            &mut *node.expiry_check.required_age_days.write(),
            required_days,
        );
        if previous != required_days
            && let Ok(replica) = node.get_replica()
        {
            check_expiry(node, &replica);
        }
    }

    /// Returns whether this node is up to date, but its store has yet to apply [`Self::require_report_age`].
    pub fn awaits_report_age(&self) -> bool {
        let node = &self.inner.node;
        let lacks_age = |progress: &Progress| !node.expiry_check.has_required_age(progress);
        node.is_up_to_date()
            && (node.get_replica())
                .is_ok_and(|replica| replica.storage.machine.inspect_progress(lacks_age))
    }

    /// Returns whether this node is up to date, but [`Self::is_restore_unfinished`].
    pub fn awaits_restore(&self) -> bool {
        self.inner.node.is_up_to_date() && self.is_restore_unfinished()
    }

    /// Returns the time whose levels answer a batch with the timestamp `batch_unix_ms`. That is the
    /// timestamp, so that all members change their levels in the same batch, unless the store's time
    /// contradicts it. An unknown time counts as the earliest possible one, which hides no report.
    pub fn resolve_time(&self, batch_unix_ms: u64) -> u64 {
        select_batch_time(batch_unix_ms, self.inner.node.expiry_check.get_unix_ms())
    }

    /// Returns the range of [`Self::resolve_time`] over all times that the present may have.
    pub fn resolve_time_range(&self, batch_unix_ms: u64) -> RangeInclusive<u64> {
        let Some(offsets_ms) = *self.inner.node.expiry_check.possible_offsets_ms.read() else {
            return 0..=u64::MAX;
        };
        let boot_time_ms = get_boot_time_ms();
        let [earliest_ms, latest_ms] = offsets_ms.map(|offset_ms| {
            select_batch_time(batch_unix_ms, boot_time_ms.saturating_add_signed(offset_ms))
        });
        earliest_ms..=latest_ms
    }

    /// Replaces the result of [`Self::get_time_range`] while `range_ms` is set. No report's state or level depends on it.
    pub fn set_provisional_time_range(&self, range_ms: Option<RangeInclusive<u64>>) {
        let boot_time_ms = get_boot_time_ms();
        let compute_offset = |unix_ms: u64| unix_ms.wrapping_sub(boot_time_ms) as i64;
        *self.inner.node.expiry_check.provisional_offsets_ms.write() =
            range_ms.map(|range_ms| [*range_ms.start(), *range_ms.end()].map(compute_offset));
    }

    /// Returns the times by which credentials and approvals expire, as of the last reading of the time sources.
    pub fn get_time_range(&self) -> TimeRange {
        let check = &self.inner.node.expiry_check;
        let provisional_offsets_ms = *check.provisional_offsets_ms.read();
        convert_offsets(provisional_offsets_ms.or_else(|| *check.possible_offsets_ms.read()))
    }

    /// Returns the UTC day, or `None` while the times that the present may have span several.
    pub fn get_unix_day(&self) -> Option<u32> {
        let range = convert_offsets(*self.inner.node.expiry_check.possible_offsets_ms.read());
        let [first_day, last_day] =
            [range.earliest_ms, range.latest_ms].map(|time_ms| time_ms.div_euclid(DAY_MS));
        (u32::try_from(first_day).ok()).filter(|_| first_day == last_day)
    }

    /// Reads the time sources for [`Self::resolve_time`]. The store itself reads them only with each
    /// lease, and a holder also answers without one.
    pub fn refresh_time(&self) {
        refresh_time(&self.inner.node);
    }

    /// Returns whether an unscheduled report's expiry is overdue, or its state or level depends on a time that
    /// is in doubt, or on a maximum report age that the store has not applied. The node then is not ready and answers no lookup, and as leader builds no shard.
    pub fn is_expiry_uncertain(&self) -> bool {
        self.inner.node.expiry_check.is_failing()
    }

    /// Marks the `records` whose expiry is overdue as expired, since reads are also served before the
    /// leader has caught up. One whose expiry is in doubt keeps its state, after a wait for the time
    /// to become known, as it does just after a start. The caller's runtime needs a timer.
    pub async fn mark_overdue_records(&self, records: &mut [ReportRecord]) {
        let (node, check) = (&self.inner.node, &self.inner.node.expiry_check);
        let deadline = Instant::now() + node.get_request_timeout();
        let age_limit = node
            .get_replica()
            .map(|replica| replica.get_age_limit())
            .unwrap_or_default();
        let is_overdue = |record: &ReportRecord, time_ms: i64| {
            let expires_at_ms = (record.report.as_ref())
                .and_then(|report| age_limit.get_expiry_ms(&report.content));
            record.state == ReportState::Live
                && expires_at_ms
                    .is_some_and(|expiry_ms| expiry_ms <= time_ms - MAX_INITIAL_EXPIRY_LAG_MS)
        };
        let read_exact_time = || node.get_unix_time_ms().map(|time_ms| time_ms..=time_ms);
        while let Some(time_range) = check.read_time_range().or_else(read_exact_time) {
            for record in records
                .iter_mut()
                .filter(|record| is_overdue(record, *time_range.start()))
            {
                record.state = ReportState::Expired;
            }
            let is_in_doubt = records
                .iter()
                .any(|record| is_overdue(record, *time_range.end()));
            if !is_in_doubt || check.is_failure_lasting() || Instant::now() >= deadline {
                return;
            }
            sleep(TIME_POLL_INTERVAL).await;
        }
    }
}

fn convert_offsets(offsets_ms: Option<[i64; 2]>) -> TimeRange {
    offsets_ms.map_or(TimeRange::UNKNOWN, |offsets_ms| {
        let boot_time_ms = get_boot_time_ms();
        let [earliest_ms, latest_ms] =
            offsets_ms.map(|offset_ms| offset_ms.saturating_add_unsigned(boot_time_ms));
        TimeRange::between(earliest_ms, latest_ms)
    })
}

fn select_batch_time(batch_unix_ms: u64, own_ms: u64) -> u64 {
    match batch_unix_ms.abs_diff(own_ms) {
        ..=MAX_BATCH_OFFSET_MS => batch_unix_ms,
        _ => own_ms,
    }
}

/// Returns the readings of the [`TimeRangeSource`] and the store's clock, and caches them for lookups.
fn refresh_time(node: &Node) -> (Option<RangeInclusive<i64>>, Option<i64>) {
    let check = &node.expiry_check;
    let (time_range, time_ms) = (check.read_time_range(), node.get_unix_time_ms());
    let bounds_ms = (time_range.as_ref()).map(|range| [*range.start(), *range.end()]);
    if let Some(bounds_ms) = bounds_ms.or(time_ms.map(|time_ms| [time_ms; 2])) {
        let boot_time_ms = get_boot_time_ms();
        let compute_offset = |unix_ms: i64| unix_ms.saturating_sub_unsigned(boot_time_ms);
        let offset_ms = compute_offset(time_ms.unwrap_or(bounds_ms[0]));
        check.time_offset_ms.store(offset_ms, Ordering::Relaxed);
        *check.possible_offsets_ms.write() = Some(bounds_ms.map(compute_offset));
    }
    (time_range, time_ms)
}

/// Updates the node's [`ExpiryCheck`]. It runs before each lease, because a lookup cannot read the clock.
pub(crate) fn check_expiry(node: &Node, replica: &Replica) {
    let check = &node.expiry_check;
    let (time_range, time_ms) = refresh_time(node);
    let mut lag_ms = match node.is_ready() {
        true => MAX_EXPIRY_LAG_MS,
        false => MAX_INITIAL_EXPIRY_LAG_MS,
    };
    if !replica.raft.is_leader() {
        lag_ms += check.leader_offset_ms.load(Ordering::Relaxed) as i64;
    }
    let _guard = check.update_lock.lock();
    let is_certain = replica
        .storage
        .machine
        .inspect_progress(|progress| match time_range {
            _ if !check.has_required_age(progress) => false,
            Some(time_range) => is_valid_throughout(progress, time_range, lag_ms),
            None => time_ms.is_none_or(|time_ms| is_valid_at(progress, time_ms, lag_ms)),
        });
    if is_certain == check.is_failing() {
        let since_ms = if is_certain { 0 } else { get_boot_time_ms() };
        check.failing_since_ms.store(since_ms, Ordering::Release);
    }
}

fn has_decay(progress: &Progress) -> bool {
    progress.live_report_count > 0
        && (progress.scorer.as_ref()).is_some_and(ScorerSettings::depends_on_day)
}

/// Returns whether the state gives the levels of a time at most `lag_ms` before `time_ms`.
fn is_valid_at(progress: &Progress, time_ms: i64, lag_ms: i64) -> bool {
    let is_day_outdated =
        progress.is_day_outdated(time_ms) && progress.is_day_outdated(time_ms - lag_ms);
    progress.has_scheduled_through(time_ms - lag_ms)
        && !progress.is_cursor_ahead_of(time_ms)
        && !(has_decay(progress) && is_day_outdated)
}

fn is_valid_throughout(progress: &Progress, time_range: RangeInclusive<i64>, lag_ms: i64) -> bool {
    let (earliest_ms, latest_ms) = (*time_range.start(), time_range.end() - lag_ms);
    let is_day_uncertain =
        progress.is_day_outdated(earliest_ms) || progress.is_day_outdated(latest_ms);
    progress.has_expired_through(latest_ms)
        && !progress.is_cursor_ahead_of(earliest_ms)
        && !(has_decay(progress) && is_day_uncertain)
}

/// Discards the shards while expiry is uncertain, which makes the publisher withdraw the member.
pub(crate) async fn discard_uncertain_shards(node: &Node, replica: &Replica) {
    // The leader may just have expired what was overdue.
    check_expiry(node, replica);
    // A leader without relays cannot withdraw, and its successor may know the time.
    if !node.expiry_check.is_failure_lasting()
        || !node.has_relay_majority()
        || !node.is_up_to_date()
    {
        return;
    }
    let state = replica.storage.machine.get_current().state;
    let has_shards = move || state.read_shards(|shards, _| !shards.builds.is_empty());
    if let Ok(Some(true)) = tokio::task::spawn_blocking(has_shards).await
        && (replica
            .commit_operation(node, Operation::DiscardShards)
            .await)
            .is_ok()
    {
        tracing::warn!("discarded the standby shards, because it is uncertain which reports count");
    }
}

/// Commits empty commands while a cursor is to move or the logged day is outdated.
pub(crate) async fn log_clock(node: &Node, replica: &Replica) {
    let machine = &replica.storage.machine;
    let lacks_look_ahead = machine.inspect_progress(|progress| progress.look_ahead.is_none());
    if lacks_look_ahead && node.has_lease() && node.history.is_current() {
        let _ = replica
            .commit_operation(node, Operation::StartLookAhead)
            .await;
    }
    let mut command_count = 1;
    loop {
        let command = replica.create_command(node, Arc::default());
        // Only a command ends a backlog, even if the clock has been corrected so that nothing is due.
        let has_backlog = machine.get_current().state.has_expiry_backlog();
        let is_needed = machine.inspect_progress(|progress| {
            command.unix_time_ms.is_some_and(|time_ms| {
                has_backlog
                    || progress.is_expiry_due(time_ms)
                    || progress.is_look_ahead_due(time_ms)
                    || progress.is_day_outdated(time_ms)
            })
        });
        // Without the lease check, an isolated leader would add an entry on every pass.
        if !is_needed || !node.has_lease() || !node.history.is_current() {
            return;
        }
        let writes = (0..command_count).map(|_| replica.propose_command(command.clone()));
        if try_join_all(writes).await.is_err() {
            return;
        }
        let are_lookups_waiting = machine.inspect_progress(|progress| {
            (command.unix_time_ms).is_some_and(|time_ms| !is_valid_at(progress, time_ms, 0))
        }) || node.expiry_check.is_failing();
        command_count = match are_lookups_waiting {
            true => MAX_PIPELINED_COMMANDS.min(command_count * 2),
            false => MAX_BACKGROUND_COMMANDS,
        };
        // A backlog that fills the pipeline may last, and only a discard survives a restart.
        if command_count == MAX_PIPELINED_COMMANDS {
            check_expiry(node, replica);
            node.expiry_check.skip_discard_delay();
        }
        // A backlog can outlast every pass of the maintenance, and the shards still have its reports.
        discard_uncertain_shards(node, replica).await;
    }
}
