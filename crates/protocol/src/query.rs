//! What identifies a query, and the values derived from that identity.

use nilhaven_crypto::{FingerprintKey, Label};
use nilhaven_manifest::{Home, Manifest, MemberId};
use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

/// The most identifiers that one query may hold.
pub const MAX_IDENTIFIERS: usize = 8;

/// How far a query ID's timestamp may be ahead of the committee's clock.
pub const MAX_FUTURE_MS: u64 = 60_000;

/// One value for each identifier of a query, in request order.
pub type PerIdentifier<T> = SmallVec<[T; 4]>;

/// The bytes of a UUIDv7.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueryId(pub [u8; 16]);

impl QueryId {
    /// Returns the Unix time in milliseconds that the ID carries in its first 48 bits.
    pub fn get_timestamp_ms(&self) -> u64 {
        (u128::from_be_bytes(self.0) >> 80) as u64
    }
}

/// The name of one Paxos register. Keys sort by the timestamp of their query ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueryKey {
    /// The ID, which is scoped to `member`.
    pub query_id: QueryId,
    /// The querying member.
    pub member: MemberId,
}

impl QueryKey {
    /// Returns the time bucket of the key: the Unix second of its query ID.
    pub fn get_bucket(&self) -> u64 {
        self.query_id.get_timestamp_ms() / 1000
    }

    /// Returns the lowest key of `bucket`.
    pub fn create_first_in_bucket(bucket: u64) -> Self {
        Self {
            query_id: QueryId((u128::from(bucket.saturating_mul(1000)) << 80).to_be_bytes()),
            member: MemberId(0),
        }
    }

    /// Returns the committee that owns the register. The result depends only on the member's home
    /// for the ID's timestamp, and a later manifest moves keys to added committees only.
    pub fn select_committee(&self, manifest: &Manifest) -> u8 {
        let compute_hash = || {
            blake3::Hasher::new()
                .update(b"nilhaven committee 1")
                .update(&self.query_id.0)
                .update(&self.member.0.to_le_bytes())
                .finalize_xof()
        };
        match manifest.get_home(self.member, self.query_id.get_timestamp_ms()) {
            Home::Listed(&[committee]) => committee,
            // Responders never see the ID. If its timestamp decided, they could tell whose turn a committee has.
            Home::Listed(committees) => {
                let mut bytes = [0; 4];
                compute_hash().fill(&mut bytes);
                committees[u32::from_le_bytes(bytes) as usize % committees.len()]
            }
            Home::Hashed(bits) if bits.is_power_of_two() => bits.ilog2() as u8,
            // Rendezvous hashing: each committee's weight is one word of the key's hash.
            home @ Home::Hashed(bits) => {
                let mut weights: SmallVec<[[u8; 4]; 16]> =
                    smallvec![[0; 4]; bits.ilog2() as usize + 1];
                // Each call of `fill` takes at least one compression.
                compute_hash().fill(weights.as_flattened_mut());
                (home.list_committees())
                    .max_by_key(|&committee| weights[usize::from(committee)])
                    .unwrap_or_default()
            }
        }
    }

    /// Derives the labels of the query's identifiers.
    ///
    /// A label is the IV of a sealed token, its sort key within a batch, and the input of its
    /// masks. Masks therefore cancel only under the key that the members scored. Responders lack
    /// `fingerprint`, so they cannot group labels by query or by member.
    pub fn derive_labels(
        &self,
        fingerprint: &Fingerprint,
        manifest_version: u32,
        identifier_count: usize,
    ) -> PerIdentifier<Label> {
        let mut bytes = [[0; 16]; MAX_IDENTIFIERS];
        let bytes = &mut bytes[..identifier_count];
        blake3::Hasher::new()
            .update(b"nilhaven label 1")
            .update(&self.query_id.0)
            .update(&self.member.0.to_le_bytes())
            .update(&fingerprint.0)
            .update(&manifest_version.to_le_bytes())
            .finalize_xof()
            .fill(bytes.as_flattened_mut());
        bytes.iter().copied().map(Label).collect()
    }
}

/// A MAC of a request, by which a gateway tells a retry from another use of the same query ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 16]);

impl Fingerprint {
    /// Computes the fingerprint of `query_id` with its normalized `identifiers`, in request order.
    pub fn compute(key: &FingerprintKey, query_id: QueryId, identifiers: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(key.as_bytes());
        hasher.update(b"fingerprint 1").update(&query_id.0);
        for identifier in identifiers {
            hasher
                .update(&(identifier.len() as u32).to_le_bytes())
                .update(identifier);
        }
        let mut bytes = [0; 16];
        hasher.finalize_xof().fill(&mut bytes);
        Self(bytes)
    }
}
