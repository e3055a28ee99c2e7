//! The byte stream inside TLS. The accepting side sends [`FRAMING_VERSION`], and each side sends its
//! [`ReturnedCookies`]. Both then send frames, each a 4-byte big-endian length followed by the
//! payload. The length of a new cookie has its highest bit set.

use std::borrow::Cow;

/// The version of this framing. Receiving it also tells the dialer that its certificate was accepted.
pub const FRAMING_VERSION: u8 = 3;

/// The largest payload of one frame.
pub const MAX_FRAME_BYTES: usize = 16 << 20;

/// The length of a [`Cookie`].
pub const COOKIE_BYTES: usize = 32;

/// Shows how far its sender's process had got. Only that process can read it.
pub type Cookie = [u8; COOKIE_BYTES];

/// The last cookie of each of a peer's last processes, from the newest. Zeros stand for none.
pub type ReturnedCookies = [Cookie; 4];

const COOKIE_HEADER: [u8; HEADER_BYTES] = [0x80, 0, 0, COOKIE_BYTES as u8];
const HEADER_BYTES: usize = size_of::<u32>();
/// The most that is allocated on the strength of a header. Beyond it, memory grows only with bytes received.
const MAX_INITIAL_CAPACITY: usize = 64 << 10;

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

/// Inserts `cookie` before the frames in `output`, so that whoever gets one of them has the cookie too.
pub fn prepend_cookie(cookie: Cookie, output: &mut Vec<u8>) {
    output.splice(..0, COOKIE_HEADER.into_iter().chain(cookie));
}

/// Splits a byte stream into frames. It copies only those that span several chunks.
#[derive(Debug, Default)]
pub struct FrameDecoder {
    /// The first `header_length` bytes of the incomplete frame's header.
    header: [u8; HEADER_BYTES],
    header_length: usize,
    /// The received part of that frame's payload.
    payload: Vec<u8>,
    /// The last cookie in the stream, until it is taken.
    pub cookie: Option<Cookie>,
}

impl FrameDecoder {
    /// Takes the stream's next `chunk`, and passes the payload of each frame that it completes to `deliver`.
    pub fn decode_chunk(
        &mut self,
        mut chunk: &[u8],
        mut deliver: impl FnMut(Cow<'_, [u8]>),
    ) -> Result<(), OversizedFrame> {
        loop {
            while self.header_length < HEADER_BYTES {
                let Some(&byte) = chunk.split_off_first() else {
                    return Ok(());
                };
                self.header[self.header_length] = byte;
                self.header_length += 1;
            }
            let is_cookie = self.header == COOKIE_HEADER;
            let payload_bytes = if is_cookie {
                COOKIE_BYTES
            } else {
                u32::from_be_bytes(self.header) as usize
            };
            if payload_bytes > MAX_FRAME_BYTES {
                return Err(OversizedFrame(payload_bytes));
            }
            let part;
            (part, chunk) = chunk.split_at(chunk.len().min(payload_bytes - self.payload.len()));
            let payload = if part.len() == payload_bytes {
                Cow::Borrowed(part)
            } else {
                self.append_payload(part, payload_bytes);
                if self.payload.len() < payload_bytes {
                    return Ok(());
                }
                Cow::Owned(std::mem::take(&mut self.payload))
            };
            if is_cookie {
                self.cookie = payload.first_chunk().copied();
            } else {
                deliver(payload);
            }
            self.header_length = 0;
        }
    }

    fn append_payload(&mut self, part: &[u8], payload_bytes: usize) {
        let length = self.payload.len() + part.len();
        if length > self.payload.capacity() {
            let capacity = (2 * length).max(MAX_INITIAL_CAPACITY).min(payload_bytes);
            self.payload.reserve_exact(capacity - self.payload.len());
        }
        self.payload.extend_from_slice(part);
    }
}
