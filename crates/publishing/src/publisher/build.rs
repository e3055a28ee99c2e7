//! The construction of one shard, which the driver runs on a background thread.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nilhaven_crypto::TokenHash;
use nilhaven_standby::{BuildError, build_shard};
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use crate::message::{MemberMessage, decode_value, encode_value};
use crate::payload::{Metadata, PayloadId, Sealer};
use crate::sizing::round_capacity;
use crate::store::ShardLabel;

/// The contents of a [`ShardLabel`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ShardRecord {
    pub id: PayloadId,
    pub key: [u8; 16],
    /// Identifies the holders that the shard was built for. No others may get its table or its key,
    /// because a member that changes its kind would then have both.
    pub assignment_digest: [u8; 8],
    /// Big-endian. The shard with the lowest serial number is the next in the rotation.
    pub serial: [u8; 8],
}

impl ShardRecord {
    pub fn from_label(label: &ShardLabel) -> Self {
        decode_value(label).expect("any 48 bytes are a shard record")
    }

    pub fn to_label(self) -> ShardLabel {
        (encode_value(&self)[..].try_into()).expect("a shard record has 48 bytes")
    }
}

/// Everything but the levels that the construction of a shard needs.
pub struct ShardBuild {
    /// The new shard's ID.
    pub id: PayloadId,
    /// The buckets to scan.
    pub buckets: Range<u16>,
    pub(super) capacity: usize,
    pub(super) sealer: Arc<Sealer>,
    pub(super) rng: StdRng,
}

/// A shard that is ready to be sent.
pub struct BuiltShard {
    pub(super) key: [u8; 16],
    pub(super) frame: Bytes,
}

impl ShardBuild {
    /// Builds, encrypts and signs the table of `levels`. This takes up to a few hundred milliseconds.
    pub fn build_shard(mut self, levels: &[(TokenHash, u8)]) -> Result<BuiltShard, BuildError> {
        if levels.len() > self.capacity {
            // The store has grown since the capacity was chosen.
            self.capacity = round_capacity(levels.len() as u64) as usize;
        }
        let parts = build_shard(levels, self.capacity, &mut self.rng)?;
        let metadata = Metadata::Shard {
            first_bucket: self.buckets.start,
        };
        let payload = self.sealer.seal_payload(self.id, &metadata, &parts.table);
        Ok(BuiltShard {
            key: (parts.key.to_bytes()[..].try_into()).expect("a table key has 16 bytes"),
            frame: encode_value(&MemberMessage::Publish(payload)),
        })
    }
}
