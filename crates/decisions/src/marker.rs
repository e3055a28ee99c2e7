//! Verifies a loaded log against the marker that followed its syncs.

use std::io;

use nilhaven_attestation::{DiskState, Marker};
use nilhaven_protocol::decision_store::Marks;
use nilhaven_protocol::log_history::LogPosition;
use nilhaven_protocol::message::RecoveryEpochs;
use nilhaven_protocol::time::Micros;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use crate::format::Record;
use crate::load::LoadedLog;
use crate::log::Summary;

pub(crate) type LogMarker = Marker<SyncedLog>;

/// What the log held at its last sync.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SyncedLog {
    /// Frames from this log offset on were never reported as synced. It is 0 without a marker.
    pub end_offset: u64,
    /// The wrapping sum of the segments' digests.
    pub digest: u64,
    pub manifest_version: u32,
    /// The highest synced marks. Writing them into a header in place changes no digest.
    pub marks: Marks,
    /// Only releases 0.5.0 and 0.6.0 write this. The metadata has it since.
    pub recovery_epochs: Option<RecoveryEpochs>,
    /// A marker of release 0.5.0 has its zero padding here.
    pub metadata_generation: u64,
    /// A marker of release 0.6.0 has its zero padding here.
    pub confirmed_epoch: Option<u32>,
    /// The part of `digest` that is expired and being removed, so that the log may lack it.
    pub expired_digest: u64,
    /// The `end_offset` from before the log was used without this marker, until the log is verified.
    pub former_end_offset: u64,
    /// Each key of `DecisionStore::write_ages`, and the boot time in microseconds at which its age was 0.
    pub age_origins: Vec<(u64, i64)>,
}

fn read_boot_time() -> i64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec * 1_000_000 + time.tv_nsec / 1_000
}

impl SyncedLog {
    pub fn list_ages(&self) -> Vec<(u64, Micros)> {
        let now = read_boot_time();
        let compute_age = |origin| Micros::try_from(now.saturating_sub(origin)).unwrap_or(0);
        Vec::from_iter(
            self.age_origins
                .iter()
                .map(|&(key, origin)| (key, compute_age(origin))),
        )
    }

    pub fn set_ages(&mut self, ages: &[(u64, Micros)]) {
        let now = read_boot_time();
        let origins = (ages.iter()).map(|&(key, age)| (key, now.saturating_sub_unsigned(age)));
        self.age_origins = origins.collect();
    }

    /// Keeps what holds even if segments have since expired on another machine.
    pub fn keep_lower_bounds(&mut self) {
        *self = Self {
            marks: self.marks,
            former_end_offset: self.end_offset.max(self.former_end_offset),
            ..Self::default()
        };
    }
}

/// A valid header's term of its segment's digest. Each valid frame adds its length and checksum.
pub(crate) const HEADER_DIGEST: u64 = 1;

/// Marks the disk as altered if `loaded` lacks synced data, and makes `marker` follow `loaded`.
pub(crate) fn verify_log(marker: &mut LogMarker, loaded: &LoadedLog) -> io::Result<()> {
    marker.update(|state, synced| {
        let is_altered = match synced.end_offset {
            0 => loaded.metadata_files.has_unrepaired_damage(),
            _ => ![0, synced.expired_digest].contains(&synced.digest.wrapping_sub(loaded.integrity.marked_digest)),
        };
        let marks = loaded.summary.marks;
        let lacks_marks = marks.epoch < synced.marks.epoch || marks.watermark_ms < synced.marks.watermark_ms;
        // A log with a later epoch may have been recovered onto an empty disk, and so have lower offsets.
        let lacks_records = marks.epoch == synced.marks.epoch && loaded.next_offset < synced.former_end_offset;
        let lacks_metadata = loaded.metadata_files.generation < synced.metadata_generation;
        (synced.marks, synced.metadata_generation) = (marks, loaded.metadata_files.generation);
        if is_altered || lacks_marks || lacks_records || lacks_metadata {
            tracing::warn!("the decision log lacks data that this node had synced; recovery restores it from peers");
            *state = DiskState::Altered;
        }
        (synced.end_offset, synced.digest) = (loaded.next_offset, loaded.integrity.digest);
        (synced.expired_digest, synced.former_end_offset) = (0, 0);
    })
}

/// Returns the recovery epochs that an earlier release has kept in `marker`, if that is intact.
pub(crate) fn find_former_recovery_epochs(
    marker: &LogMarker,
    marks: Marks,
) -> Option<RecoveryEpochs> {
    let epochs = marker.get_summary().recovery_epochs?;
    // An epoch that the disk lacks was never reported as synced.
    (marker.get_state() == DiskState::Intact).then(|| epochs.map(|epoch| epoch.min(marks.epoch)))
}

/// Returns the position before the damage in `loaded`, unless `marker` can tell whether that was synced.
///
/// A power cut can keep a later block of an unsynced write and lose an earlier one. Such a log is as good as one
/// that ends at the damage, which gateways judge by its position. That counts no copies, so a vote must show that
/// those of the last recovery precede the damage.
pub(crate) fn find_undamaged_position(
    marker: &LogMarker,
    loaded: &LoadedLog,
) -> Option<LogPosition> {
    let LogPrefix {
        summary,
        vote_epoch,
    } = &loaded.undamaged;
    let recovery_epoch = loaded.metadata.recovery_epoch;
    let has_marker =
        marker.get_summary().end_offset > 0 || marker.get_state() == DiskState::Altered;
    (!has_marker && *vote_epoch >= recovery_epoch.max(1)).then_some(LogPosition {
        recovery_epoch,
        watermark_ms: summary.marks.watermark_ms,
        vote_count: summary.vote_count,
    })
}

/// The first records of a segment or of a log.
#[derive(Default)]
pub(crate) struct LogPrefix {
    pub summary: Summary,
    /// The highest epoch of a vote.
    pub vote_epoch: u32,
}

impl LogPrefix {
    pub fn add_record(&mut self, record: &Record<'_>) {
        self.summary.merge(&Summary::from_record(record));
        if let Record::Proposal(proposal) = record {
            self.vote_epoch = self.vote_epoch.max(proposal.ballot.epoch);
        }
    }

    pub fn merge(&mut self, later: &Self) {
        self.summary.merge(&later.summary);
        self.vote_epoch = self.vote_epoch.max(later.vote_epoch);
    }
}

/// A segment with interior damage. Opened segments get no more frames, so only further damage changes the digest.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DamagedSegment {
    pub base_offset: u64,
    pub digest: u64,
}

/// What a scan of some segments has found.
#[derive(Clone, Copy, Default)]
pub(crate) struct Integrity {
    pub digest: u64,
    /// The digest of what precedes the marker's `end_offset`.
    pub marked_digest: u64,
    /// Whether valid frames follow invalid bytes, which a torn tail does not explain.
    pub has_interior_damage: bool,
}

impl Integrity {
    pub fn add_term(&mut self, digest: u64, is_marked: bool) {
        self.merge(Self {
            digest,
            marked_digest: if is_marked { digest } else { 0 },
            has_interior_damage: false,
        });
    }

    pub fn merge(&mut self, other: Self) {
        self.digest = self.digest.wrapping_add(other.digest);
        self.marked_digest = self.marked_digest.wrapping_add(other.marked_digest);
        self.has_interior_damage |= other.has_interior_damage;
    }
}
