//! The byte stream inside TLS: the accepting side sends [`FRAMING_VERSION`], then both sides send
//! frames, each a 4-byte big-endian length followed by the payload.

use bytes::{Buf, Bytes, BytesMut};

/// The version of this framing. Receiving it also tells the dialer that its certificate was accepted.
pub const FRAMING_VERSION: u8 = 1;

/// The largest payload of one frame.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

pub(crate) const HEADER_BYTES: usize = size_of::<u32>();

/// A frame header announced more than [`MAX_FRAME_BYTES`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("oversized frame: {0} bytes exceed the limit of {MAX_FRAME_BYTES}")]
pub struct OversizedFrame(pub usize);

/// Appends the frame of `payload`, which the caller has checked against [`MAX_FRAME_BYTES`].
pub fn encode_frame(payload: &[u8], output: &mut Vec<u8>) {
    debug_assert!(payload.len() <= MAX_FRAME_BYTES);
    output.extend_from_slice(&(payload.len() as u32).to_be_bytes());
    output.extend_from_slice(payload);
}

/// Removes the first frame from `input` and returns its payload, or `None` if it is incomplete.
///
/// Nothing is allocated on the strength of a header, so memory grows only with bytes received.
pub fn decode_frame(input: &mut BytesMut) -> Result<Option<Bytes>, OversizedFrame> {
    let Some(header) = input.first_chunk::<HEADER_BYTES>() else {
        return Ok(None);
    };
    let payload_bytes = u32::from_be_bytes(*header) as usize;
    if payload_bytes > MAX_FRAME_BYTES {
        return Err(OversizedFrame(payload_bytes));
    }
    if input.len() < HEADER_BYTES + payload_bytes {
        return Ok(None);
    }
    input.advance(HEADER_BYTES);
    Ok(Some(input.split_to(payload_bytes).freeze()))
}
