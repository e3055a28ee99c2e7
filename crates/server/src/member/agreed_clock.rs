//! The time by which reports expire: the wall clocks, checked against the [`ObservedTime`] that the
//! node shares with its siblings and keeps in a file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use nilhaven_config::files::{Access, Document};
use nilhaven_protocol::member::{MAX_CLOCK_DIFFERENCE_MS, MemberNode};
use nilhaven_protocol::time::MILLISECOND;
use nilhaven_store::{Store, StoreError};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::observed_time::{ObservedTime, WallClocks, is_same_time};
use crate::clock::{read_boot_time, read_clocks};
use crate::driver::Driver;

const FILE_NAME: &str = "clock.json";
const WRITE_INTERVAL_MS: u64 = 60_000;
const UPDATE_INTERVAL: Duration = Duration::from_secs(10);
/// The shortest interval while the node has no usable observation. It grows with the node's age.
const STARTUP_UPDATE_INTERVAL: Duration = Duration::from_millis(50);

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
}

impl Document for ClockFile {
    const KIND: &'static str = "observed_time";
    const ACCESS: Access = Access::Public;
}

/// Returns the observation in the file `path`, with a gap unless it is from the boot `boot_id`.
fn read_observation(path: &Path, boot_id: Option<&str>) -> anyhow::Result<Option<Observation>> {
    if !path.try_exists()? {
        return Ok(None);
    }
    let file = ClockFile::read_from(path)?;
    let after_gap = Observation::new(ObservedTime {
        has_gap: true,
        ..file.observation.time
    });
    let is_same_boot = boot_id.is_some()
        && boot_id == file.boot_id.as_deref()
        && file.observation.boot_time_ms <= after_gap.boot_time_ms;
    Ok(Some(match is_same_boot {
        true => file.observation,
        false => after_gap,
    }))
}

struct State {
    observation: Option<Observation>,
    /// Whether the siblings that could have a better observation have been asked.
    has_asked_siblings: bool,
}

impl State {
    fn get_observed_time(&self) -> Option<ObservedTime> {
        Some(self.observation?.advance_to_present().time)
    }

    fn is_usable(&self) -> bool {
        self.has_asked_siblings || self.observation.is_some_and(|last| !last.time.has_gap)
    }
}

/// The clock of a member node's store.
pub struct AgreedClock {
    driver: Arc<Driver<MemberNode>>,
    store: Store,
    state: Mutex<State>,
    path: PathBuf,
    boot_id: Option<String>,
    /// The time in the file, if this process wrote it. It is locked during a write.
    written_time: tokio::sync::Mutex<Option<ObservedTime>>,
}

impl AgreedClock {
    /// Becomes the clock of `store`, and keeps its file in `manifest_dir` up to date.
    pub fn start(driver: Arc<Driver<MemberNode>>, store: Store, manifest_dir: &Path) -> Arc<Self> {
        let path = manifest_dir.join(FILE_NAME);
        let boot_id = nilhaven_attestation::read_boot_id().ok();
        let observation = read_observation(&path, boot_id.as_deref()).unwrap_or_else(|error| {
            tracing::warn!(path = %path.display(), %error, "ignoring the node's observed time");
            None
        });
        let clock = Arc::new(Self {
            driver,
            store,
            state: Mutex::new(State {
                observation,
                has_asked_siblings: false,
            }),
            path,
            boot_id,
            written_time: Default::default(),
        });
        let reader = Arc::clone(&clock);
        (clock.store).set_unix_clock(Arc::new(move || Some(reader.read_times()?.0)));
        let reader = Arc::clone(&clock);
        clock.store.set_clock_source(Arc::new(move || {
            let time = reader.state.lock().get_observed_time();
            time.and_then(|time| serde_json::to_vec(&time).ok())
                .unwrap_or_default()
        }));
        tokio::spawn(Arc::clone(&clock).run_updates());
        clock
    }

    async fn run_updates(self: Arc<Self>) {
        let started_at = Instant::now();
        loop {
            self.update_observation().await;
            if let Err(error) = self.update_file().await {
                tracing::error!(%error, "cannot save the node's observed time");
            }
            let observation = self.state.lock().observation;
            let interval = match observation.is_some_and(|last| !last.time.has_gap) {
                true => UPDATE_INTERVAL,
                false => {
                    (started_at.elapsed() / 50).clamp(STARTUP_UPDATE_INTERVAL, UPDATE_INTERVAL)
                }
            };
            tokio::time::sleep(interval).await;
        }
    }

    /// Adopts the best of the siblings' observations, or starts the member's first one.
    async fn update_observation(&self) {
        let siblings = self.store.fetch_sibling_clocks().await;
        let clocks = self.read_wall_clocks();
        let mut state = self.state.lock();
        state.has_asked_siblings |= siblings.is_complete;
        if let Some(last) = &mut state.observation {
            let mut present = last.advance_to_present();
            if let Some(clocks) = clocks {
                let interval_ms = present.time.elapsed_ms - last.time.elapsed_ms;
                (present.time).follow_agreed_time(clocks.agreed_ms, interval_ms);
            }
            *last = present;
        }
        let decode_time = |bytes: &Vec<u8>| serde_json::from_slice::<ObservedTime>(bytes).ok();
        for time in siblings.clocks.iter().filter_map(decode_time) {
            if (state.observation).is_none_or(|own| time.supersedes(own.time)) {
                state.observation = Some(Observation::new(time));
            }
        }
        if let Some(clocks) = clocks
            && state.observation.is_none()
            && siblings.is_complete
            && is_same_time(clocks.agreed_ms, clocks.local_ms)
        {
            state.observation = Some(Observation::new(ObservedTime::new(clocks.agreed_ms, 0)));
        }
    }

    /// Writes the observation, unless the file has the same one of less than a write interval ago.
    async fn update_file(&self) -> anyhow::Result<()> {
        let mut written_time = self.written_time.lock().await;
        let Some(observation) = self.state.lock().observation else {
            return Ok(());
        };
        let time = observation.time;
        if written_time.is_some_and(|written| {
            (written.confirmation_count, written.has_gap) == (time.confirmation_count, time.has_gap)
                && time.elapsed_ms.abs_diff(written.elapsed_ms) < WRITE_INTERVAL_MS
        }) {
            return Ok(());
        }
        let (path, boot_id) = (self.path.clone(), self.boot_id.clone());
        let file = ClockFile {
            boot_id,
            observation,
        };
        tokio::task::spawn_blocking(move || file.write_to(&path)).await??;
        *written_time = Some(time);
        Ok(())
    }

    fn read_wall_clocks(&self) -> Option<WallClocks> {
        let (node, now) = (self.driver.lock_node(), read_clocks());
        Some(WallClocks {
            agreed_ms: node.get_agreed_unix_ms(now)?,
            local_ms: now.unix_ms,
        })
    }

    /// Returns the time by which reports expire and its sources, or `None` if it is unknown.
    fn read_times(&self) -> Option<(u64, WallClocks, Option<ObservedTime>)> {
        let clocks = self.read_wall_clocks()?;
        let state = self.state.lock();
        let observed = state.get_observed_time();
        let time_ms = observed.map_or(clocks.agreed_ms, |time| time.select_expiry_time(clocks));
        state.is_usable().then_some((time_ms, clocks, observed))
    }

    /// Returns why reports do not expire, or else which clocks disagree.
    pub fn describe_error(&self) -> Option<String> {
        let Some((_, clocks, observed)) = self.read_times() else {
            return Some(StoreError::UnknownTime.to_string());
        };
        let jump = observed.and_then(|time| describe_offset(clocks.agreed_ms, time.get_unix_ms()));
        match jump {
            Some(offset) => Some(format!(
                "the aggregators' clocks are {offset} the time that this member's nodes have \
                 observed; if those clocks are right, run `nilhaven confirm-time`"
            )),
            None => describe_local_error(clocks),
        }
    }

    /// Returns a time that has passed even if every wall clock is wrong, within the tolerance of
    /// clocks that agree. Unlike an expiry, a purge is not undone when the clocks are corrected.
    pub async fn read_proven_unix_ms(&self) -> i64 {
        self.update_observation().await;
        let observed = self.state.lock().get_observed_time();
        observed.map_or(i64::MIN, |time| {
            (MAX_CLOCK_DIFFERENCE_MS as i64).saturating_add_unsigned(time.get_unix_ms())
        })
    }

    /// Takes the operator's word that the wall clocks are right, and returns their time.
    pub async fn confirm_time(&self) -> Result<u64, String> {
        self.update_observation().await;
        let times = self.read_times();
        let (_, clocks, observed) = times.ok_or_else(|| StoreError::UnknownTime.to_string())?;
        if let Some(error) = describe_local_error(clocks) {
            return Err(format!("{error}; correct the clocks first"));
        }
        let count = observed.map_or(0, |time| time.confirmation_count);
        let confirmed = ObservedTime::new(clocks.agreed_ms, count.saturating_add(1));
        self.state.lock().observation = Some(Observation::new(confirmed));
        let write = self.update_file().await;
        write.map_err(|error| format!("cannot save the time: {error:#}"))?;
        Ok(clocks.agreed_ms)
    }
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
            let observation = read_observation(&path, boot_id).unwrap().unwrap();
            assert_eq!(observation.time, expected);
        }
    }
}
