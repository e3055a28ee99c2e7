//! The construction of one shard, which the driver runs on a background thread.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use nilhaven_crypto::TokenHash;
use nilhaven_standby::{BuildError, DayLevels, build_shard, compute_table_bytes};
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use crate::message::{MemberMessage, decode_value, encode_value};
use crate::payload::{Metadata, PayloadId, Sealer};
use crate::sizing::{MAX_SHARD_BYTES, round_capacity};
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
    pub fn build_shard(
        mut self,
        levels: &[(TokenHash, DayLevels)],
    ) -> Result<BuiltShard, BuildError> {
        if levels.len() > self.capacity {
            // The store has grown since the capacity was chosen.
            self.capacity = round_capacity(levels.len() as u64) as usize;
        }
        if compute_table_bytes(self.capacity) > MAX_SHARD_BYTES {
            // The next read gives a layout with more shards.
            return Err(BuildError::ShardTooLarge {
                entry_count: levels.len(),
                max_bytes: MAX_SHARD_BYTES,
            });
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

#[cfg(test)]
mod tests {
    use nilhaven_manifest::MemberId;
    use nilhaven_manifest::testing::generate_consortium;
    use nilhaven_standby::HolderKind;
    use rand::SeedableRng;

    use super::*;
    use crate::testing::HashAuthenticator;
    use crate::{BUCKET_COUNT, Topology};

    #[test]
    fn shard_that_exceeds_a_frame_is_not_built() {
        let (owner, mut rng) = (MemberId(0), StdRng::seed_from_u64(1));
        let topology = Topology::new(&generate_consortium(3, 3, 2, 2, &mut rng).manifest);
        let sealer = Sealer::new(
            owner,
            HolderKind::Table,
            &topology,
            &HashAuthenticator(owner),
            &mut rng,
        );
        let build = ShardBuild {
            id: PayloadId([0; 16]),
            buckets: 0..BUCKET_COUNT,
            capacity: 1 << 16,
            sealer: sealer.into(),
            rng,
        };
        let result = build.build_shard(&vec![(TokenHash([0; 12]), 0.into()); 3_000_000]);
        assert!(matches!(result, Err(BuildError::ShardTooLarge { .. })));
    }
}
