//! The state that the store, its sync thread and range readers share, and reads of single records.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use nilhaven_protocol::decision_store::{LogMetadata, Marks, Sequence};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::DecisionError;
use crate::bucket::Bucket;
use crate::format::{
    HEADER_BYTES, Location, Record, StoredProposal, decode_frame, get_segment_path,
};
use crate::marker::LogMarker;
use crate::segment_file::SkippedBlocks;

/// What some records contain, for skipping and deleting segments without reading them.
#[derive(Clone, Debug, Default)]
pub(crate) struct Summary {
    pub record_count: u64,
    /// The records of votes after the last rise of the watermark.
    pub vote_count: u64,
    /// The range of the query timestamps, if there are any.
    pub timestamps_ms: Option<RangeInclusive<u64>>,
    pub marks: Marks,
}

impl Summary {
    pub fn from_record(record: &Record<'_>) -> Self {
        let (entries, marks) = match record {
            Record::Proposal(proposal) | Record::Copy(proposal) => {
                (proposal.entries.as_slice(), Marks::default())
            }
            Record::Marks(marks) => ([].as_slice(), *marks),
        };
        let timestamps = entries
            .iter()
            .map(|entry| entry.key.query_id.get_timestamp_ms());
        let timestamps_ms = timestamps
            .map(|timestamp| timestamp..=timestamp)
            .reduce(join_ranges);
        Self {
            record_count: 1,
            vote_count: matches!(record, Record::Proposal(_)).into(),
            timestamps_ms,
            marks,
        }
    }

    /// Adds the later records of `other`.
    pub fn merge(&mut self, other: &Self) {
        if other.marks.watermark_ms > self.marks.watermark_ms {
            self.vote_count = 0;
        }
        self.vote_count += other.vote_count;
        self.record_count += other.record_count;
        self.timestamps_ms = self
            .timestamps_ms
            .iter()
            .chain(&other.timestamps_ms)
            .cloned()
            .reduce(join_ranges);
        self.marks.epoch = self.marks.epoch.max(other.marks.epoch);
        self.marks.watermark_ms = self.marks.watermark_ms.max(other.marks.watermark_ms);
    }
}

fn join_ranges(a: RangeInclusive<u64>, b: RangeInclusive<u64>) -> RangeInclusive<u64> {
    *a.start().min(b.start())..=*a.end().max(b.end())
}

/// Returns the first bucket that is not wholly below the watermark.
pub(crate) fn get_first_live_bucket(marks: Marks) -> u64 {
    marks.watermark_ms / 1000
}

/// The synced part of one segment file.
#[derive(Clone, Debug, Default)]
pub(crate) struct Segment {
    /// Bytes after the header.
    pub length: u64,
    /// See [`crate::marker::HEADER_DIGEST`].
    pub digest: u64,
    pub summary: Summary,
    /// Set from an opening that has skipped read errors until a recovery has ended. The segment does not
    /// expire meanwhile, since `summary` lacks the timestamps of those blocks.
    pub skipped_blocks: Option<SkippedBlocks>,
}

impl Segment {
    /// Returns whether the segment is known to hold no value with a timestamp from `live_from_ms` on.
    pub fn is_expired(&self, live_from_ms: u64) -> bool {
        let timestamps_ms = self.summary.timestamps_ms.as_ref();
        self.skipped_blocks.is_none()
            && timestamps_ms.is_none_or(|range| *range.end() < live_from_ms)
    }
}

/// A record that is not synced yet.
pub(crate) struct QueuedRecord {
    pub offset: u64,
    pub sequence: Sequence,
    /// Empty if the record has `metadata`.
    pub frame: Vec<u8>,
    pub metadata: Option<LogMetadata>,
    pub summary: Summary,
}

#[derive(Default)]
pub(crate) struct LogState {
    /// Segments by base offset.
    pub segments: BTreeMap<u64, Segment>,
    /// Records leave the queue when they enter `segments`, so each is always readable.
    pub queue: VecDeque<Arc<QueuedRecord>>,
    pub queued_bytes: usize,
    /// Expired buckets, which the sync thread frees.
    pub expired_buckets: Vec<BTreeMap<u64, Bucket>>,
    /// The segments of earlier buckets may have been deleted.
    pub first_retained_bucket: u64,
    /// The duration of the latest commit, until it is taken.
    pub sync_time: Option<std::time::Duration>,
    pub has_failed: bool,
    pub is_closing: bool,
}

impl LogState {
    pub fn is_commit_due(&self) -> bool {
        !self.queue.is_empty()
    }
}

pub(crate) struct Log {
    pub directory: PathBuf,
    /// See [`crate::DiskOptions::min_free_bytes`].
    pub min_free_bytes: u64,
    /// See [`crate::DiskOptions::skips_unreadable_blocks`].
    pub skips_unreadable_blocks: bool,
    pub marker: Mutex<LogMarker>,
    /// Never held during I/O.
    pub state: Mutex<LogState>,
    /// Signalled when a commit is due or the store closes.
    pub work_available: Condvar,
    /// The bytes that the opening has read from segments.
    #[cfg(test)]
    pub scanned_bytes: Mutex<usize>,
}

impl Log {
    pub fn is_full(&self) -> Result<bool, DecisionError> {
        self.lacks_space(self.min_free_bytes)
    }

    pub fn lacks_space(&self, min_free_bytes: u64) -> Result<bool, DecisionError> {
        let usage = rustix::fs::statvfs(&self.directory).map_err(std::io::Error::from);
        let usage = usage.map_err(DecisionError::with_path(&self.directory))?;
        // A file system without a size reports no blocks at all.
        Ok(usage.f_blocks > 0 && usage.f_bavail.saturating_mul(usage.f_frsize) < min_free_bytes)
    }

    /// Releases `state`, and wakes the sync thread if a commit is due.
    pub fn notify_writer(&self, state: MutexGuard<'_, LogState>) {
        if state.is_commit_due() {
            drop(state);
            self.work_available.notify_one();
        }
    }
}

/// Reads records by location, and keeps the last segment file open.
pub(crate) struct RecordReader<'a> {
    log: &'a Log,
    open_segment: Option<(u64, File)>,
}

impl<'a> RecordReader<'a> {
    pub fn new(log: &'a Log) -> Self {
        Self {
            log,
            open_segment: None,
        }
    }

    pub fn read_proposal(&mut self, location: Location) -> Result<StoredProposal, DecisionError> {
        let offset = location.offset;
        let (queued, base_offset) = {
            let state = self.log.state.lock();
            // Queued metadata has the offset of the frame that follows it.
            let end = (state.queue).partition_point(|record| record.offset <= offset);
            let queued = state.queue.range(..end).next_back();
            let segment = state.segments.range(..=offset).next_back();
            (
                queued.filter(|record| record.offset == offset).cloned(),
                segment.map_or(0, |(base, _)| *base),
            )
        };
        let decoded = match queued {
            Some(record) => decode_frame(&record.frame, offset),
            None => decode_frame(&self.read_frame(base_offset, location)?, offset),
        };
        let stored = decoded.and_then(|(_, record)| record.into_proposal());
        stored.ok_or_else(|| DecisionError::Corrupt {
            path: get_segment_path(&self.log.directory, base_offset),
        })
    }

    fn read_frame(
        &mut self,
        base_offset: u64,
        location: Location,
    ) -> Result<Vec<u8>, DecisionError> {
        let get_path = || get_segment_path(&self.log.directory, base_offset);
        let create_error = |source| DecisionError::Io {
            path: get_path(),
            source,
        };
        let file = match self.open_segment.take() {
            Some((open_offset, file)) if open_offset == base_offset => file,
            _ => File::open(get_path()).map_err(create_error)?,
        };
        let mut frame = vec![0; location.length as usize];
        file.read_exact_at(
            &mut frame,
            HEADER_BYTES as u64 + location.offset - base_offset,
        )
        .map_err(create_error)?;
        self.open_segment = Some((base_offset, file));
        Ok(frame)
    }
}
