//! Drives the node's [`MemberClock`]: reads the clocks, exchanges the observed time with the siblings
//! and the aggregators, and keeps it in a file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nilhaven_config::files::{Access, Document};
use nilhaven_protocol::member::MemberNode;
use nilhaven_protocol::time::{MILLISECOND, Now};
use nilhaven_store::{Store, StoreError};
use nilhaven_time::{
    ConfirmationError, MAX_CLOCK_DIFFERENCE_MS, MemberClock, ObservedTime, SavedClock,
    TimeEvidence, TimeRange, TimeReading, WallClocks,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::clock::{read_boot_time, read_clocks, read_monotonic};
use crate::driver::Driver;

const FILE_NAME: &str = "clock.json";
const UPDATE_INTERVAL: Duration = Duration::from_secs(10);
const _: () = assert!(
    SavedClock::MAX_AGE_MS + (UPDATE_INTERVAL.as_millis() as u64) < MAX_CLOCK_DIFFERENCE_MS
);
/// The longest interval while the wall clocks disagree with the observation.
const DISPUTED_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// Covers the update interval of a sibling of release 0.4.0.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(12);
const CONFIRMATION_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The shortest interval while the node has no usable observation. It grows with the node's age.
const STARTUP_UPDATE_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct ClockFile(SavedClock);

impl Document for ClockFile {
    const KIND: &'static str = "observed_time";
    const ACCESS: Access = Access::Public;
}

/// Returns whether the file in `manifest_dir` is from this boot. [`AgreedClock::start`] rewrites it.
pub(super) fn has_run_since_boot(manifest_dir: &Path) -> bool {
    let boot_id = nilhaven_attestation::read_boot_id().ok();
    ClockFile::read_from(&manifest_dir.join(FILE_NAME))
        .is_ok_and(|file| file.0.is_from_boot(boot_id.as_deref()))
}

fn read_boot_time_ms() -> u64 {
    read_boot_time() / MILLISECOND
}

fn load_clock(path: &Path, boot_id: Option<&str>) -> anyhow::Result<MemberClock> {
    if !path.try_exists()? {
        return Ok(MemberClock::default());
    }
    let ClockFile(saved) = ClockFile::read_from(path)?;
    Ok(MemberClock::from_saved(saved, boot_id, read_boot_time_ms()))
}

/// The clock of a member node's store.
pub struct AgreedClock {
    driver: Arc<Driver<MemberNode>>,
    store: Store,
    state: Mutex<MemberClock>,
    path: PathBuf,
    boot_id: Option<String>,
    /// What the file holds, if this process wrote it. It is locked during a write.
    written: tokio::sync::Mutex<Option<SavedClock>>,
}

impl AgreedClock {
    /// Keeps the file of the clock in `manifest_dir` up to date.
    pub fn start(driver: Arc<Driver<MemberNode>>, store: Store, manifest_dir: &Path) -> Arc<Self> {
        let path = manifest_dir.join(FILE_NAME);
        let boot_id = nilhaven_attestation::read_boot_id().ok();
        let state = load_clock(&path, boot_id.as_deref()).unwrap_or_else(|error| {
            tracing::warn!(path = %path.display(), %error, "cannot read the node's observed time");
            MemberClock::from_unreadable_file(path.display().to_string())
        });
        let clock = Arc::new(Self {
            driver,
            store,
            state: Mutex::new(state),
            path,
            boot_id,
            written: Default::default(),
        });
        tokio::spawn(Arc::clone(&clock).run_updates());
        clock
    }

    /// Calls `action` with the state, and with a boot time that never precedes that of an earlier call.
    fn access_state<T>(&self, action: impl FnOnce(&mut MemberClock, u64) -> T) -> T {
        let mut state = self.state.lock();
        action(&mut state, read_boot_time_ms())
    }

    pub fn get_observed_time(&self) -> Option<ObservedTime> {
        self.access_state(|state, now_ms| state.get_observed_time(now_ms))
    }

    async fn run_updates(self: Arc<Self>) {
        let started_at = Instant::now();
        loop {
            self.update_observation().await;
            self.publish_time();
            self.send_observed_time();
            if let Err(error) = self.update_file().await {
                tracing::error!(%error, "cannot save the node's observed time");
            }
            let interval = if self.get_observed_time().is_none_or(|time| time.has_gap) {
                (started_at.elapsed() / 50).clamp(STARTUP_UPDATE_INTERVAL, DISPUTED_UPDATE_INTERVAL)
            } else {
                UPDATE_INTERVAL
            };
            // A dispute ends the wait, because a sibling may then take a confirmation.
            let wait_for_dispute = async {
                loop {
                    tokio::time::sleep(DISPUTED_UPDATE_INTERVAL).await;
                    self.publish_time();
                    if self.is_disputed() {
                        return;
                    }
                }
            };
            let _ = tokio::time::timeout(interval, wait_for_dispute).await;
        }
    }

    /// Updates the store's cached time, and the metric that asks for `confirm-time`.
    fn publish_time(&self) {
        self.store.refresh_time();
        let awaits_confirmation = self.driver.lock_node().awaits_time_confirmation();
        metrics::gauge!("nilhaven_time_confirmation_needed")
            .set(u8::from(awaits_confirmation || self.is_disputed()));
    }

    async fn update_observation(&self) {
        let siblings = self.store.fetch_sibling_clocks().await;
        let times = Vec::from_iter(decode_times(&siblings.clocks));
        let evidence = self.read_evidence();
        self.access_state(|state, now_ms| {
            state.update_time(&evidence, (&times, siblings.is_complete), now_ms)
        });
    }

    fn read_evidence(&self) -> TimeEvidence {
        let (node, now) = (self.driver.lock_node(), read_clocks());
        let uptimes = node.list_aggregator_uptimes(now.monotonic).into_iter();
        TimeEvidence {
            clocks: (node.get_agreed_unix_ms(now)).map(|agreed_ms| WallClocks {
                agreed_ms,
                local_ms: now.unix_ms,
            }),
            earliest_agreed_ms: node.get_agreed_unix_ms(Now { unix_ms: 0, ..now }),
            uptimes_ms: (uptimes.map(|(aggregator, uptime)| (aggregator, uptime / MILLISECOND)))
                .collect(),
            aggregator_majority: node.get_versions().get_newest().manifest.aggregators.len() / 2
                + 1,
            majority_ms: node.compute_majority_time(now.monotonic),
            members_ms: node.compute_members_time(now.monotonic),
            has_members_replies: node.has_members_time_replies(),
        }
    }

    fn send_observed_time(&self) {
        let [unix_ms, provisional_ms] = self.access_state(|state, now_ms| {
            [
                state.get_observed_time(now_ms),
                state.get_provisional_time(now_ms),
            ]
            .map(|time| time.map(ObservedTime::get_unix_ms))
        });
        (self.driver)
            .update_node(|node| node.send_observed_time(unix_ms, provisional_ms, read_monotonic()));
    }

    /// Writes the observation, unless the file has almost the same one.
    async fn update_file(&self) -> anyhow::Result<()> {
        let mut written = self.written.lock().await;
        let saved = self.state.lock().create_saved(self.boot_id.as_deref());
        let is_written = |saved: &SavedClock| written.iter().any(|last| last.is_close_to(saved));
        if let Some(saved) = saved.filter(|saved| !is_written(saved)) {
            let (file, path) = (ClockFile(saved.clone()), self.path.clone());
            tokio::task::spawn_blocking(move || file.write_to(&path)).await??;
            *written = Some(saved);
        }
        Ok(())
    }

    fn is_disputed(&self) -> bool {
        let clocks = self.read_evidence().clocks;
        self.access_state(|state, now_ms| state.is_disputed(clocks, now_ms))
    }

    pub fn read_time(&self) -> TimeReading {
        let evidence = self.read_evidence();
        self.access_state(|state, now_ms| state.read_time(&evidence, now_ms))
    }

    /// Returns the times that the present may have. It fails while the time by which reports expire is unknown.
    pub fn read_time_range(&self) -> Result<TimeRange, StoreError> {
        let reading = self.read_time();
        (reading.expiry_ms.map(|_| reading.get_possible_times())).ok_or(StoreError::UnknownTime)
    }

    /// Returns why reports do not expire, or else which clocks disagree.
    pub fn describe_error(&self) -> Option<String> {
        let evidence = self.read_evidence();
        self.access_state(|state, now_ms| {
            if state.read_time(&evidence, now_ms).expiry_ms.is_some() {
                return state.describe_disagreement(evidence.clocks?, now_ms);
            }
            Some(match state.describe_unknown_time(&evidence) {
                Some(cause) => format!(
                    "the time is unknown: {cause}; if the clocks are right, run `nilhaven confirm-time`"
                ),
                None => StoreError::UnknownTime.to_string(),
            })
        })
    }

    /// See [`MemberClock::find_proven_time`].
    pub async fn read_proven_unix_ms(&self) -> Result<i64, StoreError> {
        self.update_observation().await;
        let evidence = self.read_evidence();
        self.access_state(|state, now_ms| state.find_proven_time(&evidence, now_ms))
            .ok_or(StoreError::UnknownTime)
    }

    /// Returns whether an operator has ever confirmed the time. Until then, all clocks may have been wrong from the founding.
    pub fn is_time_confirmed(&self) -> bool {
        (self.get_observed_time()).is_some_and(|time| time.confirmation_count > 0)
    }

    /// Takes the operator's word that the wall clocks are right, and returns their time.
    pub async fn confirm_time(&self) -> Result<u64, String> {
        self.update_observation().await;
        let (was_disputed, clocks) = (self.is_disputed(), self.read_evidence().clocks);
        let confirmed = self.access_state(|state, now_ms| state.confirm_time(clocks, now_ms));
        let confirmed = confirmed.map_err(|error| match error {
            ConfirmationError::UnknownTime => StoreError::UnknownTime.to_string(),
            ConfirmationError::LocalClock(error) => format!("{error}; correct the clocks first"),
        })?;
        let write = self.update_file().await;
        write.map_err(|error| format!("cannot save the time: {error:#}"))?;
        if was_disputed {
            let adoption = self.wait_for_adoption(confirmed.confirmation_count);
            tokio::time::timeout(CONFIRMATION_TIMEOUT, adoption).await.map_err(|_| {
                "only some of the member's nodes have the confirmed time; repeat the confirmation"
            })?;
        }
        Ok(confirmed.get_unix_ms())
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

fn decode_times(clocks: &[Vec<u8>]) -> impl Iterator<Item = ObservedTime> {
    (clocks.iter()).filter_map(|bytes| serde_json::from_slice(bytes).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let clock = load_clock(&path, boot_id).unwrap();
            assert_eq!(clock.get_observed_time(0), Some(expected));
        }
    }
}
