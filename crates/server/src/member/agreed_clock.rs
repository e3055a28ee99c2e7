//! The time by which reports expire: the wall clocks, checked against the [`ObservedTime`] that the
//! node shares with its siblings and keeps in a file.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nilhaven_api::TimeRange;
use nilhaven_config::files::{Access, Document};
use nilhaven_protocol::member::{MAX_CLOCK_DIFFERENCE_MS, MemberNode};
use nilhaven_protocol::time::{MILLISECOND, Now};
use nilhaven_store::{Store, StoreError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::observed_time::{AggregatorStarts, ObservedTime, WallClocks, is_same_time};
use crate::clock::{read_boot_time, read_clocks};
use crate::driver::Driver;

const FILE_NAME: &str = "clock.json";
/// The file's age counts as a gap after a reboot, so it is written at each regular update.
const WRITE_INTERVAL_MS: u64 = 9_000;
const UPDATE_INTERVAL: Duration = Duration::from_secs(10);
const _: () =
    assert!(WRITE_INTERVAL_MS + (UPDATE_INTERVAL.as_millis() as u64) < MAX_CLOCK_DIFFERENCE_MS);
/// The longest interval while the wall clocks disagree with the observation.
const DISPUTED_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// Covers the update interval of a sibling of release 0.4.0.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(12);
const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The shortest interval while the node has no usable observation. It grows with the node's age.
const STARTUP_UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// How long a first start waits for the members' time before credentials are judged by the wall clocks.
const MEMBERS_TIME_TIMEOUT_MS: u64 = 2_000;

/// `time` as of `boot_time_ms` on `CLOCK_BOOTTIME`, which outlives the process.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Observation {
    time: ObservedTime,
    boot_time_ms: u64,
}

impl Observation {
    fn new(time: ObservedTime) -> Self {
        Self {
            time,
            boot_time_ms: read_boot_time() / MILLISECOND,
        }
    }

    fn advance_to_present(self) -> Self {
        let mut present = Self::new(self.time);
        let interval_ms = present.boot_time_ms.saturating_sub(self.boot_time_ms);
        present.time.elapsed_ms = self.time.elapsed_ms.saturating_add(interval_ms);
        present
    }
}

#[derive(Serialize, Deserialize)]
struct ClockFile {
    /// `None` if the kernel's is unreadable.
    boot_id: Option<String>,
    observation: Observation,
    /// Absent from a file of release 0.4.0, and until a gap from that release is closed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    aggregator_starts: Option<AggregatorStarts>,
}

impl Document for ClockFile {
    const KIND: &'static str = "observed_time";
    const ACCESS: Access = Access::Public;
}

/// Returns whether the file in `manifest_dir` is from this boot. [`AgreedClock::start`] rewrites it.
pub(super) fn has_run_since_boot(manifest_dir: &Path) -> bool {
    let boot_id = nilhaven_attestation::read_boot_id().ok();
    ClockFile::read_from(&manifest_dir.join(FILE_NAME))
        .is_ok_and(|file| boot_id.is_some() && boot_id == file.boot_id)
}

/// Returns the state in the file `path`, with a gap unless it is from the boot `boot_id`.
fn read_state(path: &Path, boot_id: Option<&str>) -> anyhow::Result<State> {
    if !path.try_exists()? {
        return Ok(State::default());
    }
    let file = ClockFile::read_from(path)?;
    let after_gap = Observation::new(ObservedTime {
        has_gap: true,
        ..file.observation.time
    });
    let is_same_boot = boot_id.is_some()
        && boot_id == file.boot_id.as_deref()
        && file.observation.boot_time_ms <= after_gap.boot_time_ms;
    let observation = match is_same_boot {
        true => file.observation,
        false => after_gap,
    };
    Ok(State {
        observation: Some(observation),
        has_inherited_gap: observation.time.has_gap && file.aggregator_starts.is_none(),
        aggregator_starts: file.aggregator_starts.unwrap_or_default(),
        ..State::default()
    })
}

/// What the aggregators say about the time.
#[derive(Default)]
struct TimeEvidence {
    clocks: Option<WallClocks>,
    /// The number and the uptime of each aggregator that is heard.
    uptimes_ms: Vec<(u8, u64)>,
    aggregator_majority: usize,
    /// The latest time that most members have observed. Unlike an uptime, it outlasts the aggregators' processes.
    majority_ms: Option<u64>,
    /// The observation that a first start would begin, if the members' time allows one.
    first_time: Option<ObservedTime>,
}

#[derive(Default)]
struct State {
    observation: Option<Observation>,
    /// The first reading of wall clocks that agree. No report expires by it.
    provisional_observation: Option<Observation>,
    aggregator_starts: AggregatorStarts,
    /// Whether the observation has a gap from release 0.4.0, which recorded nothing that can close it.
    has_inherited_gap: bool,
    /// Whether the node had an observation that it cannot read. It then does not start a new one.
    is_file_unreadable: bool,
    /// Whether the siblings that could have a better observation have been asked.
    has_asked_siblings: bool,
    /// Whether the running members' time, if any, agrees with the wall clocks.
    do_members_agree: bool,
}

impl State {
    fn get_observed_time(&self) -> Option<ObservedTime> {
        Some(self.observation?.advance_to_present().time)
    }

    fn is_usable(&self) -> bool {
        match self.observation {
            Some(last) => self.has_asked_siblings || !last.time.has_gap,
            None => self.has_asked_siblings && self.do_members_agree && !self.is_file_unreadable,
        }
    }

    /// Returns the times by which credentials are judged while a first start awaits other members, none of which
    /// has a time. Nothing contradicts the wall clocks then, and `confirm-time` itself needs a credential.
    fn find_provisional_times(
        &self,
        clocks: Option<WallClocks>,
        members_ms: Option<u64>,
    ) -> Option<RangeInclusive<u64>> {
        let time = self.provisional_observation?.advance_to_present().time;
        let (provisional_ms, agreed_ms) = (time.get_unix_ms(), clocks?.agreed_ms);
        let is_first_start =
            self.observation.is_none() && !self.is_file_unreadable && self.has_asked_siblings;
        (is_first_start && members_ms.is_none() && time.elapsed_ms >= MEMBERS_TIME_TIMEOUT_MS)
            .then(|| provisional_ms.min(agreed_ms)..=provisional_ms.max(agreed_ms))
    }

    /// Release 0.4.0 followed the wall clocks after a gap, and the store's expiry already has their
    /// time. So the observation continues from them, under the conditions of a first start.
    fn close_inherited_gap(&mut self, clocks: WallClocks) {
        let Some(mut time) = self.get_observed_time().filter(|_| self.has_inherited_gap) else {
            return;
        };
        if time.has_gap && is_same_time(clocks.agreed_ms, clocks.local_ms) {
            time.advance_to(clocks.agreed_ms);
            time.follow_agreed_time(clocks.agreed_ms, 0);
            self.replace_observation(time);
        }
        self.has_inherited_gap = time.has_gap;
    }

    /// Brings the observation to the present, and adds the time that `evidence` shows to have passed.
    fn advance_observation(&mut self, evidence: &TimeEvidence) {
        let Some(last) = &mut self.observation else {
            return;
        };
        let mut present = last.advance_to_present();
        if let Some(clocks) = evidence.clocks {
            let interval_ms = present.time.elapsed_ms - last.time.elapsed_ms;
            let uptime_bound_ms = (self.aggregator_starts)
                .find_lower_bound(&evidence.uptimes_ms, evidence.aggregator_majority);
            // Other members' confirmations never overrule what this one has observed throughout.
            let members_bound_ms = evidence.majority_ms.filter(|_| present.time.has_gap);
            if let Some(lower_bound_ms) = uptime_bound_ms.max(members_bound_ms) {
                (present.time).advance_to(lower_bound_ms.min(clocks.agreed_ms));
            }
            (present.time).follow_agreed_time(clocks.agreed_ms, interval_ms);
        }
        *last = present;
    }

    fn replace_observation(&mut self, time: ObservedTime) {
        // The starts are in terms of the time that a confirmation replaces.
        if self.get_observed_time().is_some_and(|last| {
            last.confirmation_count != time.confirmation_count
                && !is_same_time(last.get_unix_ms(), time.get_unix_ms())
        }) {
            self.aggregator_starts = AggregatorStarts::default();
        }
        self.observation = Some(Observation::new(time));
    }
}

/// The clock of a member node's store.
pub struct AgreedClock {
    driver: Arc<Driver<MemberNode>>,
    store: Store,
    state: Mutex<State>,
    path: PathBuf,
    boot_id: Option<String>,
    /// What the file holds, if this process wrote it. It is locked during a write.
    written_time: tokio::sync::Mutex<Option<(ObservedTime, AggregatorStarts)>>,
}

impl AgreedClock {
    /// Becomes the clock of `store`, and keeps its file in `manifest_dir` up to date.
    pub fn start(driver: Arc<Driver<MemberNode>>, store: Store, manifest_dir: &Path) -> Arc<Self> {
        let path = manifest_dir.join(FILE_NAME);
        let boot_id = nilhaven_attestation::read_boot_id().ok();
        let state = read_state(&path, boot_id.as_deref()).unwrap_or_else(|error| {
            tracing::warn!(path = %path.display(), %error, "cannot read the node's observed time");
            State {
                is_file_unreadable: true,
                ..State::default()
            }
        });
        let clock = Arc::new(Self {
            driver,
            store,
            state: Mutex::new(state),
            path,
            boot_id,
            written_time: Default::default(),
        });
        let reader = Arc::clone(&clock);
        (clock.store).set_time_range_source(Arc::new(move || {
            (reader.store).set_leader_clock_offset(reader.read_sibling_offset_ms());
            (reader.store).set_provisional_time_range(reader.read_provisional_times());
            let (earliest_ms, latest_ms) = reader.read_possible_times()?.into_inner();
            let convert_time = |time_ms| i64::try_from(time_ms).unwrap_or(i64::MAX);
            Some(convert_time(earliest_ms)..=convert_time(latest_ms))
        }));
        let reader = Arc::clone(&clock);
        (clock.store).set_unix_clock(Arc::new(move || Some(reader.read_times()?.0)));
        let reader = Arc::clone(&clock);
        clock.store.set_clock_source(Arc::new(move || {
            let time = reader.state.lock().get_observed_time();
            time.and_then(|time| serde_json::to_vec(&time).ok())
                .unwrap_or_default()
        }));
        // The store may have cached the local wall clock, by which no token may be accepted.
        clock.store.refresh_time();
        tokio::spawn(Arc::clone(&clock).run_updates());
        clock
    }

    async fn run_updates(self: Arc<Self>) {
        let started_at = Instant::now();
        loop {
            self.update_observation().await;
            self.store.refresh_time();
            self.send_observed_time();
            if let Err(error) = self.update_file().await {
                tracing::error!(%error, "cannot save the node's observed time");
            }
            let observation = self.state.lock().observation;
            let interval = if observation.is_none_or(|last| last.time.has_gap) {
                (started_at.elapsed() / 50).clamp(STARTUP_UPDATE_INTERVAL, DISPUTED_UPDATE_INTERVAL)
            } else {
                UPDATE_INTERVAL
            };
            // A dispute ends the wait, because a sibling may then take a confirmation.
            let wait_for_dispute = async {
                loop {
                    tokio::time::sleep(DISPUTED_UPDATE_INTERVAL).await;
                    self.store.refresh_time();
                    if self.is_disputed() {
                        return;
                    }
                }
            };
            let _ = tokio::time::timeout(interval, wait_for_dispute).await;
        }
    }

    /// Adopts the best of the siblings' observations, or starts the member's first one.
    async fn update_observation(&self) {
        let siblings = self.store.fetch_sibling_clocks().await;
        let evidence = self.read_evidence();
        let (clocks, first_time) = (evidence.clocks, evidence.first_time);
        let mut state = self.state.lock();
        state.has_asked_siblings |= siblings.is_complete;
        state.advance_observation(&evidence);
        if let Some(clocks) =
            clocks.filter(|clocks| is_same_time(clocks.agreed_ms, clocks.local_ms))
        {
            (state.provisional_observation)
                .get_or_insert_with(|| Observation::new(ObservedTime::new(clocks.agreed_ms, 0)));
        }
        for sibling in decode_times(&siblings.clocks) {
            let own = state.observation.map(|last| last.time);
            let agreed_ms = clocks.map(|clocks| clocks.agreed_ms);
            let time = own.map_or(sibling, |own| own.merge_sibling_time(sibling, agreed_ms));
            if own != Some(time) {
                state.replace_observation(time);
            }
        }
        if let Some(clocks) = clocks.filter(|_| siblings.is_complete) {
            state.close_inherited_gap(clocks);
        }
        state.do_members_agree = first_time.is_some_and(|time| !time.has_gap);
        if let Some((clocks, first_time)) = clocks.zip(first_time)
            && state.observation.is_none()
            && !state.is_file_unreadable
            && siblings.is_complete
            && (first_time.has_gap || is_same_time(clocks.agreed_ms, clocks.local_ms))
        {
            state.replace_observation(first_time);
        }
        if let Some(time) = state.get_observed_time()
            && clocks.is_some()
            && evidence.uptimes_ms.len() >= evidence.aggregator_majority
        {
            state
                .aggregator_starts
                .record_uptimes(&evidence.uptimes_ms, time);
        }
    }

    fn read_evidence(&self) -> TimeEvidence {
        let clocks = self.read_wall_clocks();
        let (node, now) = (self.driver.lock_node(), read_clocks().monotonic);
        let uptimes = node.list_aggregator_uptimes(now).into_iter();
        let start_first = |clocks: WallClocks| {
            ObservedTime::start_first(clocks.agreed_ms, node.compute_members_time(now))
        };
        TimeEvidence {
            clocks,
            uptimes_ms: (uptimes.map(|(aggregator, uptime)| (aggregator, uptime / MILLISECOND)))
                .collect(),
            aggregator_majority: node.get_versions().get_newest().manifest.aggregators.len() / 2
                + 1,
            majority_ms: node.compute_majority_time(now),
            first_time: (clocks.filter(|_| node.has_members_time_replies())).and_then(start_first),
        }
    }

    fn send_observed_time(&self) {
        let [unix_ms, provisional_ms] = {
            let state = self.state.lock();
            [state.observation, state.provisional_observation]
                .map(|last| Some(last?.advance_to_present().time.get_unix_ms()))
        };
        (self.driver).update_node(|node| {
            node.send_observed_time(unix_ms, provisional_ms, read_clocks().monotonic)
        });
    }

    /// Writes the observation, unless the file has the same one of less than a write interval ago.
    async fn update_file(&self) -> anyhow::Result<()> {
        let mut written_time = self.written_time.lock().await;
        let (observation, aggregator_starts, has_inherited_gap) = {
            let state = self.state.lock();
            (
                state.observation,
                state.aggregator_starts.clone(),
                state.has_inherited_gap,
            )
        };
        let Some(observation) = observation else {
            return Ok(());
        };
        let time = observation.time;
        if written_time
            .as_ref()
            .is_some_and(|(written, written_starts)| {
                (written.confirmation_count, written.has_gap)
                    == (time.confirmation_count, time.has_gap)
                    && time.elapsed_ms.abs_diff(written.elapsed_ms) < WRITE_INTERVAL_MS
                    && written_starts.agrees_with(&aggregator_starts)
            })
        {
            return Ok(());
        }
        let (path, boot_id) = (self.path.clone(), self.boot_id.clone());
        let file = ClockFile {
            boot_id,
            observation,
            aggregator_starts: (!(has_inherited_gap && time.has_gap))
                .then(|| aggregator_starts.clone()),
        };
        tokio::task::spawn_blocking(move || file.write_to(&path)).await??;
        *written_time = Some((time, aggregator_starts));
        Ok(())
    }

    fn read_wall_clocks(&self) -> Option<WallClocks> {
        let (node, now) = (self.driver.lock_node(), read_clocks());
        Some(WallClocks {
            agreed_ms: node.get_agreed_unix_ms(now)?,
            local_ms: now.unix_ms,
        })
    }

    /// Returns how far the agreed time of a sibling with the slowest clock is behind this node's.
    fn read_sibling_offset_ms(&self) -> u64 {
        let (node, now) = (self.driver.lock_node(), read_clocks());
        let earliest_ms = node.get_agreed_unix_ms(Now { unix_ms: 0, ..now });
        (node.get_agreed_unix_ms(now).zip(earliest_ms)).map_or(0, |(own_ms, earliest_ms)| {
            compute_agreeing_offset(own_ms, earliest_ms)
        })
    }

    /// Returns whether the agreed time is known, and differs from the observed time.
    fn is_disputed(&self) -> bool {
        let clocks = self.read_wall_clocks();
        let observed = self.state.lock().get_observed_time();
        (clocks.zip(observed)).is_some_and(|(clocks, observed)| {
            !is_same_time(clocks.agreed_ms, observed.get_unix_ms())
        })
    }

    /// Returns the times that the present may have, or `None` if the time is beyond doubt.
    fn read_possible_times(&self) -> Option<RangeInclusive<u64>> {
        let clocks = self.read_wall_clocks();
        let state = self.state.lock();
        match state.get_observed_time() {
            Some(observed) => observed.find_possible_times(clocks),
            None => (clocks.is_none() || !state.is_usable()).then_some(0..=u64::MAX),
        }
    }

    fn read_provisional_times(&self) -> Option<RangeInclusive<u64>> {
        if self.state.lock().observation.is_some() {
            return None;
        }
        let clocks = self.read_wall_clocks();
        let members_ms = (self.driver.lock_node()).compute_members_time(read_clocks().monotonic);
        self.state.lock().find_provisional_times(clocks, members_ms)
    }

    /// Returns the time by which reports expire and its sources, or `None` if it is unknown.
    fn read_times(&self) -> Option<(u64, WallClocks, Option<ObservedTime>)> {
        let clocks = self.read_wall_clocks()?;
        let state = self.state.lock();
        let observed = state.get_observed_time();
        let time_ms = observed.map_or(clocks.agreed_ms, |time| time.select_expiry_time(clocks));
        state.is_usable().then_some((time_ms, clocks, observed))
    }

    /// Returns the times that the present may have. It fails while the time by which reports expire is unknown.
    pub fn read_time_range(&self) -> Result<TimeRange, StoreError> {
        let (time_ms, ..) = self.read_times().ok_or(StoreError::UnknownTime)?;
        let times_ms = self.read_possible_times().unwrap_or(time_ms..=time_ms);
        let [earliest_ms, latest_ms] = [*times_ms.start(), *times_ms.end()]
            .map(|time_ms| i64::try_from(time_ms).unwrap_or(i64::MAX));
        Ok(TimeRange::between(earliest_ms, latest_ms))
    }

    fn describe_unknown_time(&self) -> String {
        let evidence = self.read_evidence();
        let members_ms = (self.driver.lock_node()).compute_members_time(read_clocks().monotonic);
        let state = self.state.lock();
        let cause = match evidence.clocks {
            _ if state.observation.is_some() => None,
            _ if state.is_file_unreadable => Some(format!(
                "{} is unreadable, and no other node of this member has observed the time",
                self.path.display()
            )),
            Some(clocks) if state.has_asked_siblings && evidence.first_time.is_none() => Some(
                match members_ms.and_then(|time_ms| describe_offset(clocks.agreed_ms, time_ms)) {
                    Some(offset) => format!(
                        "the aggregators' clocks are {offset} the time that the other members have observed"
                    ),
                    None => "this member's first start awaits more of the other members".to_owned(),
                },
            ),
            _ => None,
        };
        cause.map_or(StoreError::UnknownTime.to_string(), |cause| {
            format!(
                "the time is unknown: {cause}; if the clocks are right, run `nilhaven confirm-time`"
            )
        })
    }

    /// Returns why reports do not expire, or else which clocks disagree.
    pub fn describe_error(&self) -> Option<String> {
        let Some((_, clocks, observed)) = self.read_times() else {
            return Some(self.describe_unknown_time());
        };
        let jump = observed.and_then(|time| describe_offset(clocks.agreed_ms, time.get_unix_ms()));
        let jump = jump.map(|offset| {
            format!(
                "the aggregators' clocks are {offset} the time that this member's nodes have \
                 observed; if those clocks are right, run `nilhaven confirm-time`"
            )
        });
        let errors = Vec::from_iter(describe_local_error(clocks).into_iter().chain(jump));
        (!errors.is_empty()).then(|| errors.join(", and "))
    }

    /// Returns a time that has passed even if every wall clock is wrong, within the tolerance of
    /// clocks that agree. Unlike an expiry, a purge is not undone when the clocks are corrected.
    pub async fn read_proven_unix_ms(&self) -> Result<i64, StoreError> {
        self.update_observation().await;
        let earliest_ms = self.read_possible_times().map(|times| *times.start());
        let (_, _, observed) = self.read_times().ok_or(StoreError::UnknownTime)?;
        Ok(observed.map_or(i64::MIN, |time| {
            let time_ms = earliest_ms.unwrap_or(time.get_unix_ms());
            (MAX_CLOCK_DIFFERENCE_MS as i64).saturating_add_unsigned(time_ms)
        }))
    }

    /// Returns whether an operator has ever confirmed the time. Until then, all clocks may have been wrong from the founding.
    pub fn is_time_confirmed(&self) -> bool {
        let observed = self.state.lock().get_observed_time();
        observed.is_some_and(|time| time.confirmation_count > 0)
    }

    /// Takes the operator's word that the wall clocks are right, and returns their time.
    pub async fn confirm_time(&self) -> Result<u64, String> {
        self.update_observation().await;
        let clocks = self.read_wall_clocks();
        let (observed, can_confirm) = {
            let state = self.state.lock();
            (
                state.get_observed_time(),
                state.has_asked_siblings || state.is_usable(),
            )
        };
        let clocks =
            (clocks.filter(|_| can_confirm)).ok_or_else(|| StoreError::UnknownTime.to_string())?;
        if let Some(error) = describe_local_error(clocks) {
            return Err(format!("{error}; correct the clocks first"));
        }
        let was_disputed = self.is_disputed();
        let count = observed.map_or(0, |time| time.confirmation_count);
        let confirmed = ObservedTime::new(clocks.agreed_ms, count.saturating_add(1));
        self.state.lock().replace_observation(confirmed);
        let write = self.update_file().await;
        write.map_err(|error| format!("cannot save the time: {error:#}"))?;
        if was_disputed {
            let adoption = self.wait_for_adoption(confirmed.confirmation_count);
            tokio::time::timeout(CONFIRMATION_TIMEOUT, adoption).await.map_err(|_| {
                "only some of the member's nodes have the confirmed time; repeat the confirmation"
            })?;
        }
        Ok(clocks.agreed_ms)
    }

    /// Waits until the siblings have adopted a confirmation, so that it survives this node.
    async fn wait_for_adoption(&self, confirmation_count: u32) {
        loop {
            let siblings = self.store.fetch_sibling_clocks().await;
            if siblings.is_complete
                && decode_times(&siblings.clocks)
                    .all(|time| time.confirmation_count >= confirmation_count)
            {
                return;
            }
            tokio::time::sleep(CONFIRMATION_POLL_INTERVAL).await;
        }
    }
}

/// A clock that disagrees is overruled by the observed time, so no sibling expires reports by it.
fn compute_agreeing_offset(own_ms: u64, earliest_ms: u64) -> u64 {
    match is_same_time(own_ms, earliest_ms) {
        true => own_ms.saturating_sub(earliest_ms),
        false => 0,
    }
}

fn decode_times(clocks: &[Vec<u8>]) -> impl Iterator<Item = ObservedTime> {
    (clocks.iter()).filter_map(|bytes| serde_json::from_slice(bytes).ok())
}

fn describe_local_error(clocks: WallClocks) -> Option<String> {
    let offset = describe_offset(clocks.local_ms, clocks.agreed_ms)?;
    Some(format!(
        "this node's clock is {offset} the aggregators' clocks"
    ))
}

/// Returns a phrase such as `90 s behind`, unless `time_ms` agrees with `reference_ms`.
fn describe_offset(time_ms: u64, reference_ms: u64) -> Option<String> {
    let direction = match time_ms < reference_ms {
        true => "behind",
        false => "ahead of",
    };
    let offset_s = time_ms.abs_diff(reference_ms) / 1000;
    (!is_same_time(time_ms, reference_ms)).then(|| format!("{offset_s} s {direction}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_agreeing_clock_widens_the_allowance_for_overdue_expiry() {
        const NOW_MS: u64 = 1_800_000_000_000;
        for (lag_ms, expected) in [(0, 0), (10_000, 10_000), (86_400_000, 0)] {
            assert_eq!(compute_agreeing_offset(NOW_MS, NOW_MS - lag_ms), expected);
        }
    }

    #[test]
    fn time_of_most_members_closes_a_gap_after_all_aggregators_have_restarted() {
        const NOW_MS: u64 = 1_900_000_000_000;
        const HOUR_MS: u64 = 3_600_000;
        // The times are in hours after the last observation.
        for (has_gap, agreed_hours, majority_hours, expected) in [
            (true, 1, 1, (1, false)),
            (true, 1, 0, (0, true)),
            (true, 9, 1, (1, true)),
            (true, 1, 9, (1, false)),
            (false, 1, 1, (0, false)),
        ] {
            let mut state = State::default();
            state.replace_observation(ObservedTime {
                has_gap,
                ..ObservedTime::new(NOW_MS, 0)
            });
            let agreed_ms = NOW_MS + agreed_hours * HOUR_MS;
            state.advance_observation(&TimeEvidence {
                clocks: Some(WallClocks {
                    agreed_ms,
                    local_ms: agreed_ms,
                }),
                uptimes_ms: vec![(0, 1_000), (1, 1_000), (2, 1_000)],
                aggregator_majority: 2,
                majority_ms: Some(NOW_MS + majority_hours * HOUR_MS),
                ..TimeEvidence::default()
            });
            let time = state.get_observed_time().unwrap();
            let hours = (time.get_unix_ms() - NOW_MS) / HOUR_MS;
            assert_eq!((hours, time.has_gap), expected);
        }
    }

    #[test]
    fn provisional_time_judges_credentials_only_while_no_other_source_has_a_time() {
        const NOW_MS: u64 = 1_900_000_000_000;
        let observation = Some(Observation::new(ObservedTime {
            elapsed_ms: MEMBERS_TIME_TIMEOUT_MS,
            ..ObservedTime::new(NOW_MS, 0)
        }));
        let create_state = || State {
            provisional_observation: observation,
            has_asked_siblings: true,
            ..State::default()
        };
        let agreed_ms = NOW_MS - 86_400_000;
        let clocks = Some(WallClocks {
            agreed_ms,
            local_ms: agreed_ms,
        });
        let times = create_state().find_provisional_times(clocks, None).unwrap();
        assert!(times.contains(&agreed_ms) && times.contains(&NOW_MS));
        assert_eq!(create_state().find_provisional_times(None, None), None);
        assert_eq!(
            create_state().find_provisional_times(clocks, Some(NOW_MS)),
            None
        );
        for state in [
            State {
                observation,
                ..create_state()
            },
            State {
                is_file_unreadable: true,
                ..create_state()
            },
            State {
                has_asked_siblings: false,
                ..create_state()
            },
        ] {
            assert_eq!(state.find_provisional_times(clocks, None), None);
        }
    }

    #[test]
    fn only_a_gap_from_release_0_4_0_is_closed_by_wall_clocks_that_agree() {
        const NOW_MS: u64 = 1_900_000_000_000;
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/clock-v1.json");
        let directory = tempfile::tempdir().unwrap();
        let current_path = directory.path().join(FILE_NAME);
        let mut file = ClockFile::read_from(&path).unwrap();
        file.aggregator_starts = Some(AggregatorStarts::default());
        file.write_to(&current_path).unwrap();
        for (path, local_ms, is_closed) in [
            (&path, NOW_MS, true),
            (&path, NOW_MS - 60_000, false),
            (&current_path, NOW_MS, false),
        ] {
            let clocks = WallClocks {
                agreed_ms: NOW_MS,
                local_ms,
            };
            let mut state = read_state(path, Some("boot-2")).unwrap();
            state.close_inherited_gap(clocks);
            let time = state.get_observed_time().unwrap();
            assert_eq!(time.find_possible_times(Some(clocks)).is_none(), is_closed);
            assert_eq!(time.has_gap, !is_closed);
        }
    }

    #[test]
    fn clock_file_of_version_1_loads_with_a_gap_after_a_reboot() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/clock-v1.json");
        for (boot_id, has_gap) in [
            (Some("boot-1"), false),
            (Some("boot-2"), true),
            (None, true),
        ] {
            let expected = ObservedTime {
                confirmation_count: 2,
                origin_unix_ms: 1_800_000_000_000,
                elapsed_ms: 60_000,
                has_gap,
            };
            let observation = read_state(&path, boot_id).unwrap().observation.unwrap();
            assert_eq!(observation.time, expected);
        }
    }
}
