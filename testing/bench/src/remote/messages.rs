//! What a shard and the collector send to each other, in this order.
//!
//! | sender | message |
//! |---|---|
//! | shard | [`Hello`], which the collector answers with `Result<(), String>` |
//! | collector | `()`, once all shards are connected and the cluster is ready |
//! | shard | [`PING_COUNT`] times `()`, which the collector answers with its clock |
//! | collector | [`Start`] |
//! | shard | [`ShardRecord`] |
//! | collector | `()`, once it no longer needs the nodes |

use std::io::{self, Read, Write};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::local::FaultRecord;
use crate::{LoadRecord, QueryIds};

pub(super) const PROTOCOL_VERSION: u32 = 3;
pub(super) const MAX_CONTROL_MESSAGE_BYTES: u64 = 4096;
pub(super) const PING_COUNT: usize = 16;

#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub version: u32,
    pub shard_index: usize,
    pub shard_count: usize,
    /// Whether the index is that of a host.
    pub is_by_host: bool,
    /// Whether the shard runs its host's nodes, and applies their faults.
    pub starts_nodes: bool,
    /// Equal on both sides if they have the same workload and the same cluster's tokens.
    pub fingerprint: [u8; 32],
}

#[derive(Serialize, Deserialize)]
pub(super) struct Start {
    /// The start of warm-up on the collector's clock.
    pub time_us: u64,
    pub query_ids: QueryIds,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ShardRecord {
    pub load: LoadRecord,
    pub faults: FaultRecord,
}

/// Writes the length in 8 little-endian bytes, then the message in postcard.
pub(super) fn write_message(stream: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let mut frame = vec![0; 8];
    postcard::to_extend(message, &mut frame)
        .map_err(|error| io::Error::other(error.to_string()))?;
    let length = frame.len() as u64 - 8;
    frame[..8].copy_from_slice(&length.to_le_bytes());
    stream.write_all(&frame)
}

pub(super) fn read_message<T: DeserializeOwned>(
    stream: &mut impl Read,
    max_bytes: u64,
) -> io::Result<T> {
    let mut header = [0; 8];
    stream.read_exact(&mut header)?;
    let length = u64::from_le_bytes(header);
    if length > max_bytes {
        return Err(io::Error::other(format!(
            "a message of {length} bytes exceeds the limit of {max_bytes}"
        )));
    }
    let mut payload = Vec::new();
    stream.take(length).read_to_end(&mut payload)?;
    postcard::from_bytes_exact(&payload)
        .map_err(|error| io::Error::other(format!("malformed message: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hello_of_version_3_has_a_fixed_encoding() {
        let expected = [&[37, 0, 0, 0, 0, 0, 0, 0, 3, 2, 4, 1, 0][..], &[7; 32]].concat();
        let mut frame = Vec::new();
        write_message(
            &mut frame,
            &Hello {
                version: PROTOCOL_VERSION,
                shard_index: 2,
                shard_count: 4,
                is_by_host: true,
                starts_nodes: false,
                fingerprint: [7; 32],
            },
        )
        .unwrap();
        assert_eq!(frame, expected);
        assert_eq!(
            read_message::<Hello>(&mut &frame[..], 37)
                .unwrap()
                .shard_count,
            4
        );
    }

    #[test]
    fn oversized_and_truncated_messages_are_rejected() {
        let error = read_message::<u64>(&mut &b"GET / HTTP/1.1\r\n"[..], MAX_CONTROL_MESSAGE_BYTES)
            .unwrap_err();
        assert!(
            error.to_string().contains("exceeds the limit of 4096"),
            "{error}"
        );
        let error = read_message::<[u8; 4]>(&mut &[4, 0, 0, 0, 0, 0, 0, 0, 1][..], 4).unwrap_err();
        assert!(error.to_string().contains("malformed message"), "{error}");
    }
}
