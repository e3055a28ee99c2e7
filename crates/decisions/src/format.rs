//! The segment file format. Integers are little-endian.
//!
//! The log is one sequence of frames, addressed by *log offset* and cut into segment files. A
//! segment is named after the log offset of its first frame.
//!
//! ```text
//! segment = header frame* zero-padding
//! header  = "NHDECIS\0" version:u32 epoch:u32 watermark_ms:u64 crc32:u32
//! frame   = FRAME_MARKER:4 length:u32 crc32:u32 postcard(Record):length
//! ```
//!
//! A frame's checksum covers its log offset too, so a frame is valid only where it was written. Its
//! marker names the version of its record, so that a frame is readable without the header.

use std::borrow::Cow;
use std::path::{Path, PathBuf};

use nilhaven_protocol::decision_store::Marks;
use nilhaven_protocol::message::encode_with_prefix;
use nilhaven_protocol::value::Proposal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::version_1::ProposalV1;
use crate::version_2::ProposalV2;

/// Version of the segments that are written. Those of versions 1 to 4 are read too.
pub const FORMAT_VERSION: u32 = 5;

/// Length of a segment's header.
pub const HEADER_BYTES: usize = 28;

const SEGMENT_MAGIC: [u8; 8] = *b"NHDECIS\0";
const SEGMENT_SUFFIX: &str = ".segment";
/// Lets the parser find the next frame after a corrupt one.
const FRAME_MARKER: [u8; 4] = [0xd3, 0xc1, 0x5e, 0x05];
/// Version 4 has the same records.
const VERSION_3_FRAME_MARKER: [u8; 4] = [0xd3, 0xc1, 0x5e, 0x03];
/// Version 2 has no [`Record::Copy`], and stores copies like votes.
const VERSION_2_FRAME_MARKER: [u8; 4] = [0xd3, 0xc1, 0x5e, 0x02];
const VERSION_1_FRAME_MARKER: [u8; 4] = [0xd3, 0xc1, 0x5e, 0x9b];
const FRAME_HEADER_BYTES: usize = 12;

/// The content of one frame.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Record<'a> {
    /// Values that the acceptor has voted for.
    Proposal(Cow<'a, Proposal>),
    /// New marks.
    Marks(Marks),
    /// Values that a recovery has read from a peer.
    Copy(Cow<'a, Proposal>),
}

/// The values of one record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredProposal {
    /// The values.
    pub proposal: Proposal,
    /// Whether the record is a [`Record::Copy`].
    pub is_copy: bool,
}

impl Record<'_> {
    /// Returns the record's values, if it has any.
    pub fn into_proposal(self) -> Option<StoredProposal> {
        let (proposal, is_copy) = match self {
            Self::Proposal(proposal) => (proposal.into_owned(), false),
            Self::Copy(proposal) => (proposal.into_owned(), true),
            Self::Marks(_) => return None,
        };
        Some(StoredProposal { proposal, is_copy })
    }
}

/// A [`Record`] whose proposal has the earlier form `P`.
#[derive(Deserialize)]
enum FormerRecord<P> {
    Proposal(P),
    Marks(Marks),
    Copy(P),
}

fn decode_former_record<P: DeserializeOwned + Into<Proposal>>(
    body: &[u8],
) -> Option<Record<'static>> {
    Some(
        match postcard::from_bytes_exact::<FormerRecord<P>>(body).ok()? {
            FormerRecord::Proposal(proposal) => Record::Proposal(Cow::Owned(proposal.into())),
            FormerRecord::Marks(marks) => Record::Marks(marks),
            FormerRecord::Copy(proposal) => Record::Copy(Cow::Owned(proposal.into())),
        },
    )
}

/// The position of one frame in the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C, packed(4))]
pub struct Location {
    /// Log offset of the first byte.
    pub offset: u64,
    /// Length of the whole frame.
    pub length: u32,
}

pub(crate) fn get_segment_path(directory: &Path, base_offset: u64) -> PathBuf {
    directory.join(format!("{base_offset:020}{SEGMENT_SUFFIX}"))
}

/// Returns the log offset in a segment's file name, or `None` for any other name.
pub(crate) fn parse_segment_name(file_name: &str) -> Option<u64> {
    let digits = file_name
        .strip_suffix(SEGMENT_SUFFIX)
        .filter(|digits| digits.len() == 20)?;
    digits.parse().ok()
}

/// Encodes a segment header. It repeats `marks`, so that they outlive older segments.
pub fn encode_header(marks: Marks) -> Vec<u8> {
    let mut bytes = SEGMENT_MAGIC.to_vec();
    bytes.extend(FORMAT_VERSION.to_le_bytes());
    bytes.extend(marks.epoch.to_le_bytes());
    bytes.extend(marks.watermark_ms.to_le_bytes());
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    bytes
}

/// Returns the format version and the marks of a segment, or `None` if its header is corrupt.
pub fn decode_header(segment: &[u8]) -> Option<(u32, Marks)> {
    let (content, checksum) = segment.get(..HEADER_BYTES)?.split_last_chunk()?;
    let (version, rest) = content.strip_prefix(&SEGMENT_MAGIC)?.split_first_chunk()?;
    let (epoch, rest) = rest.split_first_chunk()?;
    let marks = Marks {
        epoch: u32::from_le_bytes(*epoch),
        watermark_ms: u64::from_le_bytes(*rest.first_chunk()?),
    };
    (crc32fast::hash(content).to_le_bytes() == *checksum)
        .then_some((u32::from_le_bytes(*version), marks))
}

/// Encodes `record` as a frame that is valid at log offset `offset`.
pub fn encode_frame(record: &Record<'_>, offset: u64) -> Vec<u8> {
    let mut frame = encode_with_prefix(record, FRAME_HEADER_BYTES);
    let (header, body) = frame.split_at_mut(FRAME_HEADER_BYTES);
    let length = u32::try_from(body.len()).expect("a proposal fits in a 16 MiB network frame");
    let fields = [
        FRAME_MARKER,
        length.to_le_bytes(),
        compute_checksum(offset, body).to_le_bytes(),
    ];
    header.copy_from_slice(fields.as_flattened());
    frame
}

/// Decodes the frame at the start of `bytes`, which is at log offset `offset`.
pub fn decode_frame(bytes: &[u8], offset: u64) -> Option<(Location, Record<'static>)> {
    let (&marker, rest) = bytes.split_first_chunk()?;
    let decode_record: fn(&[u8]) -> Option<Record<'static>> = match marker {
        FRAME_MARKER => |body| postcard::from_bytes_exact(body).ok(),
        VERSION_2_FRAME_MARKER | VERSION_3_FRAME_MARKER => decode_former_record::<ProposalV2>,
        VERSION_1_FRAME_MARKER => decode_former_record::<ProposalV1>,
        _ => return None,
    };
    let (length, rest) = rest.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    if compute_checksum(offset, body).to_le_bytes() != *checksum {
        return None;
    }
    let length = u32::try_from(FRAME_HEADER_BYTES + body.len()).ok()?;
    Some((Location { offset, length }, decode_record(body)?))
}

/// Returns the length and checksum fields of the valid frame at the start of `bytes`.
pub(crate) fn get_frame_digest(bytes: &[u8]) -> u64 {
    let fields = bytes[..FRAME_HEADER_BYTES].last_chunk();
    u64::from_le_bytes(*fields.expect("a frame header has 12 bytes"))
}

fn compute_checksum(offset: u64, body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&offset.to_le_bytes());
    hasher.update(body);
    hasher.finalize()
}

/// Iterates over the valid frames of a segment, and skips all other bytes.
pub struct FrameParser {
    segment: Vec<u8>,
    base_offset: u64,
    /// Index in `segment` of the end of the last valid frame.
    position: usize,
    dropped_bytes: usize,
}

impl FrameParser {
    /// Parses `segment`, the whole file whose first frame is at log offset `base_offset`.
    pub fn new(segment: Vec<u8>, base_offset: u64) -> Self {
        Self {
            position: HEADER_BYTES.min(segment.len()),
            segment,
            base_offset,
            dropped_bytes: 0,
        }
    }

    /// Returns the digest of the frame at `location`, which the parser has just returned.
    pub(crate) fn get_last_digest(&self, location: Location) -> u64 {
        get_frame_digest(&self.segment[self.position - location.length as usize..])
    }

    /// Returns the number of bytes skipped so far, apart from the zero padding at the end.
    pub fn get_dropped_bytes(&self) -> usize {
        self.dropped_bytes
    }
}

impl Iterator for FrameParser {
    type Item = (Location, Record<'static>);

    fn next(&mut self) -> Option<Self::Item> {
        for start in self.position..self.segment.len() {
            let offset = self.base_offset.wrapping_add((start - HEADER_BYTES) as u64);
            if let Some((location, record)) = decode_frame(&self.segment[start..], offset) {
                self.dropped_bytes += start - self.position;
                self.position = start + location.length as usize;
                return Some((location, record));
            }
        }
        let tail = &self.segment[self.position..];
        self.dropped_bytes += tail
            .iter()
            .rposition(|byte| *byte != 0)
            .map_or(0, |last| last + 1);
        self.position = self.segment.len();
        None
    }
}
