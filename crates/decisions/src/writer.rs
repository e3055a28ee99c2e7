//! The sync thread: group commit, segment rotation and deletion.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use nilhaven_protocol::decision_store::{LogMetadata, Marks, Sequence};
use nilhaven_protocol::hop_trace;

use crate::format::{HEADER_BYTES, encode_header, get_frame_digest, get_segment_path};
use crate::log::{Log, QueuedRecord, Segment, Summary, get_first_live_bucket};
use crate::marker::{HEADER_DIGEST, SyncedLog};
use crate::metadata::MetadataFiles;
use crate::{DecisionError, DiskOptions};

/// Files are extended with zeros to a multiple of this. Most commits then overwrite allocated
/// blocks, and their `fdatasync` needs no file system journal commit.
const PADDING_BYTES: u64 = 256 << 10;

struct ActiveSegment {
    file: File,
    path: PathBuf,
    base_offset: u64,
    file_length: u64,
}

pub(crate) struct Writer {
    log: Arc<Log>,
    /// The open directory, which also holds the lock.
    directory: File,
    options: DiskOptions,
    /// A reopened store starts a new segment, so it never appends to a torn tail.
    active_segment: Option<ActiveSegment>,
    /// Covers every synced record.
    synced: Summary,
    metadata_files: MetadataFiles,
}

impl Writer {
    pub fn new(
        log: Arc<Log>,
        directory: File,
        options: DiskOptions,
        synced: Summary,
        metadata_files: MetadataFiles,
    ) -> Self {
        Self {
            log,
            directory,
            options,
            active_segment: None,
            synced,
            metadata_files,
        }
    }

    /// Commits queued records until the store closes or a write fails.
    pub fn run(mut self, mut on_sync: impl FnMut(io::Result<Sequence>)) {
        let sync_seconds = metrics::histogram!("nilhaven_decision_sync_seconds");
        // A full disk may hold expired segments. Those before the newest may still be the only ones with the marks.
        let newest_marks = (self.log.state.lock().segments.values().next_back())
            .map(|segment| segment.summary.marks);
        if newest_marks == Some(self.synced.marks) {
            self.delete_expired_data();
        }
        while let Some(records) = self.wait_for_records() {
            let started_at = Instant::now();
            if let Err(error) = self.commit_records(&records) {
                self.log.state.lock().has_failed = true;
                return on_sync(Err(error.into()));
            }
            on_sync(Ok(records[records.len() - 1].sequence));
            let sync_time = started_at.elapsed();
            sync_seconds.record(sync_time);
            self.log.state.lock().sync_time = Some(sync_time);
            self.delete_expired_data();
        }
    }

    /// Returns the leading frames or the leading metadata of the queue, or `None` once the store is closed and the queue is empty.
    fn wait_for_records(&self) -> Option<Vec<Arc<QueuedRecord>>> {
        let mut state = self.log.state.lock();
        while !state.is_commit_due() {
            if state.is_closing {
                return None;
            }
            self.log.work_available.wait(&mut state);
        }
        let has_metadata = state.queue[0].metadata.is_some();
        let records =
            (state.queue.iter()).take_while(|record| record.metadata.is_some() == has_metadata);
        Some(records.cloned().collect())
    }

    fn commit_records(&mut self, records: &[Arc<QueuedRecord>]) -> Result<(), DecisionError> {
        let mut summary = Summary::default();
        records
            .iter()
            .for_each(|record| summary.merge(&record.summary));
        let byte_count = records.iter().map(|record| record.frame.len()).sum();
        let newest_offset = self.log.state.lock().segments.keys().next_back().copied();
        match (&records[records.len() - 1].metadata, newest_offset) {
            (Some(metadata), _) => self.replace_metadata(metadata)?,
            (_, Some(base_offset)) if summary.timestamps_ms.is_none() && self.log.is_full()? => {
                self.overwrite_header(base_offset, summary.marks)?
            }
            _ => self.append_records(records, &summary, byte_count)?,
        }
        self.synced.merge(&summary);
        let mut state = self.log.state.lock();
        state.queue.drain(..records.len());
        state.queued_bytes -= byte_count;
        Ok(())
    }

    fn replace_metadata(&mut self, metadata: &LogMetadata) -> Result<(), DecisionError> {
        if self.metadata_files.has_recovered(metadata) {
            self.erase_skipped_blocks();
        }
        (self.metadata_files).sync_metadata(&self.log.directory, metadata)?;
        self.update_marker(|synced| synced.metadata_generation = self.metadata_files.generation)
            .map_err(DecisionError::with_path(&self.log.directory))
    }

    /// Makes the skips of the opening permanent. Frames that reappeared would contradict the marker's digest.
    fn erase_skipped_blocks(&self) {
        let mut state = self.log.state.lock();
        // On a full disk, the newest segment's header may hold the current marks.
        let closed_segments = state.segments.iter_mut().rev().skip(1);
        let skipped = Vec::from_iter(closed_segments.filter_map(|(&base_offset, segment)| {
            Some((base_offset, segment.skipped_blocks.take()?))
        }));
        if let Some(mut newest) = state.segments.last_entry() {
            newest.get_mut().skipped_blocks = None;
        }
        drop(state);
        for (base_offset, blocks) in skipped
            .into_iter()
            .filter(|(_, blocks)| !blocks.0.is_empty())
        {
            let path = get_segment_path(&self.log.directory, base_offset);
            if let Err(error) = blocks.overwrite_with_zeros(&path) {
                tracing::warn!(path = %path.display(), %error, "cannot overwrite the unreadable blocks of a decision segment");
            }
        }
    }

    /// Stores `marks` without free space, in the header of the newest segment at `base_offset`.
    fn overwrite_header(&mut self, base_offset: u64, marks: Marks) -> Result<(), DecisionError> {
        // The marks' frames are not written, so later ones start a new segment.
        self.active_segment = None;
        let path = get_segment_path(&self.log.directory, base_offset);
        let write_header = || {
            let file = File::options().write(true).open(&path)?;
            file.write_all_at(&encode_header(marks), 0)?;
            file.sync_data()?;
            self.update_marker(|synced| synced.marks = marks)
        };
        write_header().map_err(DecisionError::with_path(&path))
    }

    fn append_records(
        &mut self,
        records: &[Arc<QueuedRecord>],
        summary: &Summary,
        byte_count: usize,
    ) -> Result<(), DecisionError> {
        let offset = records[0].offset;
        let mut segment = match self.active_segment.take() {
            Some(segment) if offset - segment.base_offset < self.options.segment_bytes => segment,
            _ => self.create_segment(offset)?,
        };
        let mut bytes = Vec::with_capacity(byte_count);
        let mut digest = if offset == segment.base_offset {
            HEADER_DIGEST
        } else {
            0
        };
        for record in records {
            digest = digest.wrapping_add(get_frame_digest(&record.frame));
            bytes.extend_from_slice(&record.frame);
        }
        let position = HEADER_BYTES as u64 + offset - segment.base_offset;
        let end = position + byte_count as u64;
        if end > segment.file_length {
            segment.file_length = end
                .next_multiple_of(PADDING_BYTES)
                .min(self.options.segment_bytes)
                .max(end);
            bytes.resize((segment.file_length - position) as usize, 0);
        }
        let started_at = std::time::Instant::now();
        segment
            .file
            .write_all_at(&bytes, position)
            .and_then(|()| segment.file.sync_data())
            .map_err(DecisionError::with_path(&segment.path))?;
        hop_trace::record_event(|| {
            hop_trace::Event::Synced(started_at.elapsed().as_micros() as u64)
        });
        let mut total = self.synced.clone();
        total.merge(summary);
        self.update_marker(|synced| {
            synced.marks = total.marks;
            synced.end_offset = offset + byte_count as u64;
            synced.digest = synced.digest.wrapping_add(digest);
        })
        .map_err(DecisionError::with_path(&self.log.directory))?;

        let mut state = self.log.state.lock();
        let published = state.segments.entry(segment.base_offset).or_default();
        published.length += byte_count as u64;
        published.digest = published.digest.wrapping_add(digest);
        published.summary.merge(summary);
        self.active_segment = Some(segment);
        Ok(())
    }

    fn update_marker(&self, change: impl FnOnce(&mut SyncedLog)) -> io::Result<()> {
        self.log.marker.lock().update(|_, synced| change(synced))
    }

    fn create_segment(&self, base_offset: u64) -> Result<ActiveSegment, DecisionError> {
        let path = get_segment_path(&self.log.directory, base_offset);
        let create_file = || {
            let file = File::create_new(&path)?;
            file.write_all_at(&encode_header(self.synced.marks), 0)?;
            self.directory.sync_all()?;
            Ok(file)
        };
        let file = create_file().map_err(DecisionError::with_path(&path))?;
        Ok(ActiveSegment {
            file,
            path,
            base_offset,
            file_length: HEADER_BYTES as u64,
        })
    }

    /// Frees expired buckets and deletes segments below the synced watermark. After the first
    /// segment it stops as soon as a record is waiting.
    fn delete_expired_data(&mut self) {
        let expired_buckets = std::mem::take(&mut self.log.state.lock().expired_buckets);
        drop(expired_buckets);
        while let Some((base_offset, segment)) = self.take_expired_segment() {
            let path = get_segment_path(&self.log.directory, base_offset);
            // The next opening finds a segment that remains, and deletes it.
            if let Err(error) = self.remove_expired_data(segment.digest, || fs::remove_file(&path))
            {
                tracing::warn!(path = %path.display(), %error, "cannot delete an expired decision segment");
            }
            if !self.log.state.lock().queue.is_empty() {
                break;
            }
        }
        if let Err(error) = self.truncate_newest_segment() {
            tracing::warn!(%error, "cannot truncate an expired decision segment");
        }
    }

    /// Calls `remove`, which takes `digest` from the log. The marker matches the log if the process ends at any step.
    fn remove_expired_data(
        &self,
        digest: u64,
        remove: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        self.update_marker(|synced| synced.expired_digest = digest)?;
        remove()?;
        self.update_marker(|synced| {
            synced.digest = synced.digest.wrapping_sub(digest);
            synced.expired_digest = 0;
        })
    }

    /// On a full disk, cuts the newest segment down to its header once it has no unexpired value. No later
    /// segment can start there, so it would otherwise never be deleted. Its padding alone may fill the disk.
    fn truncate_newest_segment(&mut self) -> Result<(), DecisionError> {
        let state = self.log.state.lock();
        let is_expired = |(_, segment): &(&u64, &Segment)| {
            segment.is_expired(state.first_retained_bucket * 1000)
        };
        let newest = state.segments.last_key_value().filter(is_expired);
        let Some((base_offset, digest)) = newest.map(|(&offset, segment)| (offset, segment.digest))
        else {
            return Ok(());
        };
        drop(state);
        if !self.log.is_full()? {
            return Ok(());
        }
        let path = get_segment_path(&self.log.directory, base_offset);
        let metadata = fs::metadata(&path).map_err(DecisionError::with_path(&path))?;
        if metadata.len() <= HEADER_BYTES as u64 {
            return Ok(());
        }
        self.overwrite_header(base_offset, self.synced.marks)?;
        let publish_empty_segment = |digest| {
            let segment = Segment {
                digest,
                ..Segment::default()
            };
            self.log.state.lock().segments.insert(base_offset, segment);
        };
        publish_empty_segment(digest);
        let truncate_file = || {
            let file = File::options().write(true).open(&path)?;
            self.remove_expired_data(digest.wrapping_sub(HEADER_DIGEST), || {
                file.set_len(HEADER_BYTES as u64)?;
                publish_empty_segment(HEADER_DIGEST);
                Ok(())
            })?;
            file.sync_data()
        };
        truncate_file().map_err(DecisionError::with_path(&path))
    }

    fn take_expired_segment(&self) -> Option<(u64, Segment)> {
        let mut state = self.log.state.lock();
        state.first_retained_bucket = get_first_live_bucket(self.synced.marks);
        let live_from_ms = state.first_retained_bucket * 1000;
        // The newest segment is the only one certain to hold the current marks.
        let closed_count = state.segments.len().saturating_sub(1);
        let (&base_offset, _) = state
            .segments
            .iter()
            .take(closed_count)
            .find(|(_, segment)| segment.is_expired(live_from_ms))?;
        state.segments.remove_entry(&base_offset)
    }
}
