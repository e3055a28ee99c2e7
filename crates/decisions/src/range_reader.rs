//! Reads of proposals by query timestamp, from any thread.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use nilhaven_protocol::value::Proposal;

use crate::DecisionError;
use crate::format::{FrameParser, HEADER_BYTES, Location, StoredProposal, get_segment_path};
use crate::log::{Log, RecordReader, Segment};
use crate::segment_file::read_segment_file;

/// A read-only handle on a [`crate::DiskStore`]. It never delays the store.
#[derive(Clone)]
pub struct DecisionReader(pub(crate) Arc<Log>);

impl DecisionReader {
    /// Returns how long the latest write and sync took, unless there has been none since the last call.
    pub fn take_sync_time(&self) -> Option<std::time::Duration> {
        self.0.state.lock().sync_time.take()
    }

    /// Returns the proposals that are synced now, oldest first, each reduced to its entries with a
    /// query timestamp in `range_ms`. A register appears once for each vote and each copy.
    /// Expired entries may be missing. The iterator does blocking reads, one segment at a time.
    pub fn read_range(
        &self,
        range_ms: Range<u64>,
    ) -> impl Iterator<Item = io::Result<StoredProposal>> + Send + use<> {
        let is_in_range = |(_, segment): &(u64, Segment)| {
            let timestamps_ms = segment.summary.timestamps_ms.as_ref();
            timestamps_ms.is_some_and(|stored| {
                *stored.start() < range_ms.end && *stored.end() >= range_ms.start
            })
        };
        let segments = self.0.state.lock().segments.clone();
        let segments: Vec<_> = segments.into_iter().filter(is_in_range).collect();
        let log = Arc::clone(&self.0);
        segments
            .into_iter()
            .flat_map(move |(base_offset, segment)| {
                let (proposals, error) = match read_segment(&log, base_offset, &segment, &range_ms)
                {
                    Ok(proposals) => (proposals, None),
                    Err(error) => (Vec::new(), Some(Err(error.into()))),
                };
                proposals.into_iter().map(Ok).chain(error)
            })
    }
}

/// Returns the newest value of each key of `bucket` in the records at `locations`, which ascend.
pub(crate) fn read_bucket(
    log: &Log,
    bucket: u64,
    locations: &[Location],
) -> Result<Vec<Proposal>, DecisionError> {
    let mut reader = RecordReader::new(log);
    // Reading in log order lets the kernel read ahead.
    let result: Result<Vec<Proposal>, _> = locations
        .iter()
        .map(|location| Ok::<_, DecisionError>(reader.read_proposal(*location)?.proposal))
        .collect();
    if bucket < log.state.lock().first_retained_bucket {
        return Ok(Vec::new());
    }
    let mut proposals = result?;
    let mut seen_keys = foldhash::HashSet::default();
    for proposal in proposals.iter_mut().rev() {
        proposal
            .entries
            .retain(|entry| entry.key.get_bucket() == bucket && seen_keys.insert(entry.key));
    }
    proposals.retain(|proposal| !proposal.entries.is_empty());
    Ok(proposals)
}

fn read_segment(
    log: &Log,
    base_offset: u64,
    segment: &Segment,
    range_ms: &Range<u64>,
) -> Result<Vec<StoredProposal>, DecisionError> {
    let path = get_segment_path(&log.directory, base_offset);
    let mut bytes = match read_segment_file(log, &path) {
        Ok((bytes, _)) => bytes,
        Err(_) if !log.state.lock().segments.contains_key(&base_offset) => return Ok(Vec::new()),
        Err(source) => return Err(DecisionError::Io { path, source }),
    };
    bytes.truncate(HEADER_BYTES + segment.length as usize);
    let mut record_count = 0;
    let mut proposals = Vec::new();
    for (_, record) in FrameParser::new(bytes, base_offset) {
        record_count += 1;
        let Some(mut stored) = record.into_proposal() else {
            continue;
        };
        stored
            .proposal
            .entries
            .retain(|entry| range_ms.contains(&entry.key.query_id.get_timestamp_ms()));
        if !stored.proposal.entries.is_empty() {
            proposals.push(stored);
        }
    }
    if record_count != segment.summary.record_count {
        return Err(DecisionError::Corrupt { path });
    }
    Ok(proposals)
}
