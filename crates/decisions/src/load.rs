//! Opening: verifies every segment and rebuilds the bucket indexes, on several threads.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::ops::Range;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::thread;

use nilhaven_protocol::decision_store::{LogMetadata, hash_vote};
use nilhaven_protocol::value::Proposal;
use rustix::fs::{Advice, fadvise};

use crate::DecisionError;
use crate::bucket::{Bucket, BucketBuilder, KeyHasher};
use crate::format::{
    FORMAT_VERSION, FrameParser, HEADER_BYTES, Location, StoredProposal, decode_header,
    get_segment_path, parse_segment_name,
};
use crate::log::{Log, RecordReader, Segment, Summary, get_first_live_bucket};
use crate::marker::{DamagedSegment, HEADER_DIGEST, Integrity, LogPrefix};
use crate::metadata::{MetadataFiles, load_metadata};
use crate::segment_file::{is_skipped_error, read_segment_file};

const MAX_LOAD_THREADS: usize = 8;

pub(crate) struct LoadedLog {
    pub buckets: BTreeMap<u64, Bucket>,
    pub summary: Summary,
    pub integrity: Integrity,
    /// What precedes the first damage that no recovery has repaired.
    pub undamaged: LogPrefix,
    pub metadata: LogMetadata,
    pub metadata_files: MetadataFiles,
    /// A log offset beyond every existing segment.
    pub next_offset: u64,
}

/// Creates `path` durably if necessary, and takes its exclusive lock.
pub(crate) fn lock_directory(path: &Path) -> Result<File, DecisionError> {
    let open_directory = || {
        let missing_count = path
            .ancestors()
            .take_while(|ancestor| !ancestor.exists())
            .count();
        fs::DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(path)?;
        for ancestor in fs::canonicalize(path)?.ancestors().take(missing_count + 1) {
            File::open(ancestor)?.sync_all()?;
        }
        File::open(path)
    };
    let directory = open_directory().map_err(DecisionError::with_path(path))?;
    match directory.try_lock() {
        Ok(()) => Ok(directory),
        Err(TryLockError::WouldBlock) => Err(DecisionError::Locked {
            path: path.to_owned(),
        }),
        Err(TryLockError::Error(source)) => Err(DecisionError::Io {
            path: path.to_owned(),
            source,
        }),
    }
}

/// Reads the directory of `log`, and registers its segments there.
pub(crate) fn load_log(log: &Log, hasher: &KeyHasher) -> Result<LoadedLog, DecisionError> {
    let base_offsets =
        list_segments(&log.directory).map_err(DecisionError::with_path(&log.directory))?;
    if let Some(last) = base_offsets.last() {
        let path = get_segment_path(&log.directory, *last);
        match sync_and_evict(&path) {
            Err(error) if is_skipped_error(log, &error) => {}
            result => result.map_err(DecisionError::with_path(&path))?,
        }
    }
    let marked_end_offset = log.marker.lock().get_summary().end_offset;
    let end_offsets = base_offsets.iter().skip(1).chain([&u64::MAX]);
    let ranges = (base_offsets.iter().zip(end_offsets)).map(|(&start, &end)| start..end);
    let scans = map_in_parallel(ranges.collect(), |offsets| {
        scan_segment(log, offsets, marked_end_offset, hasher)
    })?;

    let (mut metadata_files, metadata) = load_metadata(log)?;
    let mut summary = Summary::default();
    let mut integrity = Integrity::default();
    let mut undamaged = LogPrefix::default();
    let mut next_offset = 0;
    let mut parts = BTreeMap::<u64, Vec<BucketBuilder>>::new();
    for (base_offset, scan) in base_offsets.into_iter().zip(scans) {
        let Scan {
            segment,
            integrity: segment_integrity,
            mut prefix,
            builders,
        } = scan;
        let follows_damage = metadata_files.has_unrepaired_damage();
        summary.merge(&segment.summary);
        integrity.merge(segment_integrity);
        if segment_integrity.has_interior_damage {
            metadata_files.damaged_segments.push(DamagedSegment {
                base_offset,
                digest: segment.digest,
            });
        }
        if !metadata_files.has_unrepaired_damage() {
            prefix.summary = segment.summary.clone();
        }
        if !follows_damage {
            undamaged.merge(&prefix);
        }
        next_offset = base_offset + segment.length + 1;
        log.state.lock().segments.insert(base_offset, segment);
        for (number, builder) in builders {
            parts.entry(number).or_default().push(builder);
        }
    }
    let live_parts = parts
        .split_off(&get_first_live_bucket(summary.marks))
        .into_iter()
        .collect();
    let buckets = map_in_parallel(live_parts, |(number, parts)| {
        let mut bucket = BucketBuilder::join_parts(number, parts)?;
        let mut reader = RecordReader::new(log);
        let read_proposal = |location| Ok(reader.read_proposal(location)?.proposal);
        bucket.digest ^= hash_superseded_votes(hasher, number, &bucket, read_proposal)?;
        Ok((number, bucket))
    })?;
    Ok(LoadedLog {
        metadata,
        metadata_files,
        buckets: buckets.into_iter().collect(),
        summary,
        integrity,
        undamaged,
        next_offset,
    })
}

/// Returns the base offsets of the segments, and deletes the empty files among them.
fn list_segments(directory: &Path) -> io::Result<Vec<u64>> {
    let mut base_offsets = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let Some(base_offset) = entry.file_name().to_str().and_then(parse_segment_name) else {
            continue;
        };
        // A full disk leaves such files, and the newest segment must have a header to overwrite.
        if entry.metadata().is_ok_and(|metadata| metadata.len() == 0) {
            fs::remove_file(entry.path())?;
        } else {
            base_offsets.push(base_offset);
        }
    }
    base_offsets.sort_unstable();
    Ok(base_offsets)
}

/// Only the last segment can have unsynced pages. After a failed sync Linux marks such pages
/// clean, so they are also evicted: what is loaded must be what the disk holds.
pub(crate) fn sync_and_evict(path: &Path) -> io::Result<()> {
    let file = File::open(path)?;
    let result = file.sync_all();
    fadvise(&file, 0, None, Advice::DontNeed)?;
    result
}

/// What one segment holds.
struct Scan {
    segment: Segment,
    integrity: Integrity,
    /// The part before any damage.
    prefix: LogPrefix,
    builders: BTreeMap<u64, BucketBuilder>,
}

/// Reads the segment that starts at the first of `offsets`, which end where the next segment starts.
fn scan_segment(
    log: &Log,
    offsets: Range<u64>,
    marked_end_offset: u64,
    hasher: &KeyHasher,
) -> Result<Scan, DecisionError> {
    let base_offset = offsets.start;
    let path = get_segment_path(&log.directory, base_offset);
    let (mut bytes, skipped_blocks) =
        read_segment_file(log, &path).map_err(DecisionError::with_path(&path))?;
    #[cfg(test)]
    {
        *log.scanned_bytes.lock() += bytes.len();
    }
    // Segments of two histories may overlap, as after a backup was copied over the directory.
    let max_length = (offsets.end - base_offset).saturating_add(HEADER_BYTES as u64);
    let mut excess = bytes.drain(max_length.min(bytes.len() as u64) as usize..);
    let overlapping_bytes = excess
        .rposition(|byte| byte != 0)
        .map_or(0, |last| last + 1);
    drop(excess);
    let mut segment = Segment {
        length: bytes.len().saturating_sub(HEADER_BYTES) as u64,
        skipped_blocks,
        ..Segment::default()
    };
    let (header, mut integrity) = (decode_header(&bytes), Integrity::default());
    integrity.has_interior_damage = segment.skipped_blocks.is_some();
    match header {
        Some((1..=FORMAT_VERSION, marks)) => {
            segment.summary.marks = marks;
            integrity.add_term(HEADER_DIGEST, base_offset < marked_end_offset);
        }
        Some((version, _)) => return Err(DecisionError::UnsupportedVersion { path, version }),
        None => {
            tracing::warn!(path = %path.display(), "ignoring the corrupt header of a decision segment")
        }
    }
    let mut builders = BTreeMap::<u64, BucketBuilder>::new();
    let mut prefix = LogPrefix {
        summary: segment.summary.clone(),
        vote_epoch: 0,
    };
    let mut parser = FrameParser::new(bytes, base_offset);
    while let Some((location, record)) = parser.next() {
        integrity.add_term(
            parser.get_last_digest(location),
            location.offset < marked_end_offset,
        );
        integrity.has_interior_damage |= header.is_none() || parser.get_dropped_bytes() > 0;
        segment.summary.merge(&Summary::from_record(&record));
        if !integrity.has_interior_damage && overlapping_bytes == 0 {
            prefix.add_record(&record);
        }
        let Some(StoredProposal { proposal, .. }) = record.into_proposal() else {
            continue;
        };
        for key in proposal.entries.iter().map(|entry| &entry.key) {
            let number = key.get_bucket();
            builders.entry(number).or_default().add_vote(
                number,
                hasher.hash_key(key),
                hash_vote(key, proposal.ballot),
                location,
            )?;
        }
    }
    // The next segment starts behind any torn tail, so only another history overlaps it.
    integrity.has_interior_damage |= overlapping_bytes > 0;
    let dropped_bytes = parser.get_dropped_bytes() + overlapping_bytes;
    if dropped_bytes > 0 {
        metrics::counter!("nilhaven_decision_dropped_bytes_total").increment(dropped_bytes as u64);
        tracing::warn!(path = %path.display(), dropped_bytes, "dropping torn or corrupt decision records; recovery restores them from peers");
    }
    segment.digest = integrity.digest;
    Ok(Scan {
        segment,
        integrity,
        prefix,
        builders,
    })
}

/// Returns the XOR of the hashes of those votes in bucket `number` that a later record replaces.
/// It reads each record at most once, since a takeover repeats every key of a large proposal.
fn hash_superseded_votes(
    hasher: &KeyHasher,
    number: u64,
    bucket: &Bucket,
    mut read_proposal: impl FnMut(Location) -> Result<Proposal, DecisionError>,
) -> Result<u64, DecisionError> {
    let (hashes, locations) = bucket.find_repeated_hashes();
    let (mut ballots, mut digest) = (foldhash::HashMap::default(), 0);
    for location in locations {
        let proposal = read_proposal(location)?;
        for key in proposal.entries.iter().map(|entry| entry.key) {
            if key.get_bucket() == number
                && hashes.contains(&hasher.hash_key(&key))
                && let Some(superseded) = ballots.insert(key, proposal.ballot)
            {
                digest ^= hash_vote(&key, superseded);
            }
        }
    }
    Ok(digest)
}

/// Maps `inputs` in order, on up to [`MAX_LOAD_THREADS`] threads.
fn map_in_parallel<T: Send, U: Send>(
    inputs: Vec<T>,
    process: impl Fn(T) -> Result<U, DecisionError> + Sync,
) -> Result<Vec<U>, DecisionError> {
    let thread_count = thread::available_parallelism()
        .map_or(1, usize::from)
        .min(MAX_LOAD_THREADS);
    let group_length = inputs.len().div_ceil(thread_count);
    let mut inputs = inputs.into_iter();
    thread::scope(|scope| {
        let mut threads = Vec::new();
        while inputs.len() > 0 {
            let group: Vec<_> = inputs.by_ref().take(group_length).collect();
            threads.push(scope.spawn(|| group.into_iter().map(&process).collect::<Vec<_>>()));
        }
        threads
            .into_iter()
            .flat_map(|thread| thread.join().expect("a load thread panicked"))
            .collect()
    })
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use nilhaven_manifest::MemberId;
    use nilhaven_protocol::decision_store::DecisionStore;
    use nilhaven_protocol::query::{Fingerprint, QueryKey};
    use nilhaven_protocol::value::{Ballot, Basis, Entry};

    use super::*;
    use crate::{DiskOptions, DiskStore};

    /// Returns the bytes that a restart reads from an intact log with one segment for each second.
    fn count_bytes_read_at_restart(second_count: u64) -> usize {
        let [directory, runtime_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let options = DiskOptions {
            segment_bytes: 1,
            ..DiskOptions::default()
        };
        let (sender, sync_results) = mpsc::channel();
        let open_store = || {
            let (sender, runtime_directory) = (sender.clone(), Some(runtime_directory.path()));
            let on_sync = move |result| drop(sender.send(result));
            DiskStore::open_with_marker(directory.path(), runtime_directory, options, on_sync)
        };
        let mut store = open_store().unwrap();
        for second in 0..second_count {
            let proposal = create_proposal(1, [QueryKey::create_first_in_bucket(second)]);
            let sequence = store.append(&proposal).unwrap();
            while sync_results.recv().unwrap().unwrap() < sequence {}
        }
        drop(store);
        *open_store().unwrap().log.scanned_bytes.lock()
    }

    fn create_proposal(round: u64, keys: impl IntoIterator<Item = QueryKey>) -> Proposal {
        let create_entry = |key| Entry {
            key,
            fingerprint: Fingerprint([0; 16]),
            masked_sums: Default::default(),
        };
        Proposal {
            ballot: Ballot {
                round,
                ..Ballot::default()
            },
            basis: Arc::new(Basis {
                manifest_version: 1,
                scoring: None,
            }),
            entries: keys.into_iter().map(create_entry).collect(),
        }
    }

    #[test]
    #[should_panic(expected = "the work before the first vote grows with the log")]
    fn known_issue_restart_reads_a_bounded_part_of_the_log() {
        let [short_log_bytes, long_log_bytes] = [4, 16].map(count_bytes_read_at_restart);
        assert!(
            long_log_bytes <= 2 * short_log_bytes,
            "the work before the first vote grows with the log, from {short_log_bytes} to {long_log_bytes} bytes"
        );
    }

    #[test]
    fn repeated_proposal_is_read_once_for_all_its_superseded_votes() {
        let keys = (0..500).map(|number| QueryKey {
            member: MemberId(number),
            ..QueryKey::create_first_in_bucket(1)
        });
        let create_proposal = |round| create_proposal(round, keys.clone());
        let (hasher, mut builder) = (KeyHasher::default(), BucketBuilder::default());
        let mut expected_digest = 0;
        for offset in 0..3 {
            let (ballot, location) = (
                create_proposal(offset).ballot,
                Location { offset, length: 1 },
            );
            for key in keys.clone() {
                let hash = hash_vote(&key, ballot);
                (builder.add_vote(1, hasher.hash_key(&key), hash, location)).unwrap();
                expected_digest ^= if offset < 2 { hash } else { 0 };
            }
        }
        let bucket = BucketBuilder::join_parts(1, vec![builder]).unwrap();
        let mut read_count = 0;
        let digest = hash_superseded_votes(&hasher, 1, &bucket, |location| {
            read_count += 1;
            Ok(create_proposal(location.offset))
        });
        assert_eq!((digest.unwrap(), read_count), (expected_digest, 3));
    }
}
