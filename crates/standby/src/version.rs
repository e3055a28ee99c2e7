//! One holder's part of a complete version of an owner's levels.

use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use nilhaven_crypto::sharing::{FieldElement, SumKey};
use nilhaven_crypto::{Token, TokenHash};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};

use crate::codes::Layer;
use crate::days::{select_column, select_day};
use crate::part::look_up_all;
use crate::{Answer, EncodedWords, HeldFlagKey, HolderKind, InvalidPart, Part, answer, words};

/// Identifies a version. It is its publisher's manifest version, and 96 bits that are random because a restored disk would repeat a counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VersionId(pub [u8; 16]);

impl VersionId {
    /// Generates the ID of a version with the flag keys of `manifest_version`.
    pub fn generate(manifest_version: u32, rng: &mut impl CryptoRng) -> Self {
        Self((rng.random::<u128>() << u32::BITS | u128::from(manifest_version)).to_be_bytes())
    }

    /// Returns the argument of [`Self::generate`].
    pub fn get_manifest_version(self) -> u32 {
        u128::from_be_bytes(self.0) as u32
    }
}

/// The secret randomness that the holders of one version share. Each version needs a fresh one:
/// a coordinator that replays a batch against two versions with one seed can identify the hits.
#[derive(Clone, Serialize, Deserialize)]
pub struct VersionSeed([u8; 32]);

impl VersionSeed {
    /// Generates a random seed.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(rng.random())
    }
}

impl fmt::Debug for VersionSeed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("VersionSeed(<redacted>)")
    }
}

/// Returns the shard of `token`: `floor(prefix * shard_count / 2^32)`, where `prefix` is its first
/// four bytes in big-endian order. Each shard is thus a contiguous range of hashes.
#[inline]
pub fn select_shard(token: TokenHash, shard_count: usize) -> usize {
    let prefix = token.to_parts().0 >> 32;
    ((prefix * shard_count as u64) >> 32) as usize
}

/// One holder's part of one complete version.
#[derive(Clone, Debug)]
pub struct HeldVersion {
    id: VersionId,
    seed: VersionSeed,
    flag_key: HeldFlagKey,
    unix_days: RangeInclusive<u32>,
    shards: Arc<[Part]>,
    delta: Part,
}

impl HeldVersion {
    /// Assembles a version with the levels of `unix_days`. `shards` is indexed by [`select_shard`].
    pub fn new(
        id: VersionId,
        seed: VersionSeed,
        flag_key: HeldFlagKey,
        unix_days: RangeInclusive<u32>,
        shards: Arc<[Part]>,
        delta: Part,
    ) -> Result<Self, InvalidPart> {
        if shards.is_empty() {
            return Err(InvalidPart::NoShards);
        }
        if shards.iter().any(|shard| shard.kind() != delta.kind()) {
            return Err(InvalidPart::MixedKinds);
        }
        Ok(Self {
            id,
            seed,
            flag_key,
            unix_days,
            shards,
            delta,
        })
    }

    /// Returns the version's ID.
    pub fn id(&self) -> VersionId {
        self.id
    }

    /// Returns this holder's flag key.
    pub fn get_flag_key(&self) -> &HeldFlagKey {
        &self.flag_key
    }

    /// Returns the kind of holder that this part is for.
    pub fn kind(&self) -> HolderKind {
        self.delta.kind()
    }

    /// Returns whether all of `unix_times_ms` select the same one of the version's days.
    pub fn selects_one_day(&self, unix_times_ms: &RangeInclusive<u64>) -> bool {
        select_day(&self.unix_days, *unix_times_ms.start())
            == select_day(&self.unix_days, *unix_times_ms.end())
    }

    /// Returns the shard's and the delta's output for each of `tokens`, on the version's day that is
    /// nearest to `unix_ms`.
    pub fn look_up_outputs(&self, unix_ms: u64, tokens: &[Token]) -> Vec<u64> {
        let mut outputs = look_up_all(&self.shards, &self.delta, tokens);
        let column = select_column(select_day(&self.unix_days, unix_ms));
        for [shard, delta] in &mut outputs {
            *shard = Layer::Shard.select_code(*shard, column);
            *delta = Layer::Delta.select_code(*delta, column);
        }
        outputs.into_flattened()
    }

    /// Encodes this holder's answer for `tokens` at `unix_ms`, each under the one of `sum_keys` at its index. The
    /// result is deterministic.
    ///
    /// The holder must compute `batch_digest` itself, from data that determines `tokens`, their order and
    /// `sum_keys`. Answers for two different token lists under one digest reveal levels.
    pub fn encode_answer(
        &self,
        batch_digest: &[u8; 32],
        unix_ms: u64,
        tokens: &[Token],
        sum_keys: &[SumKey],
    ) -> Answer {
        answer::encode_answer(
            self.kind(),
            &self.derive_batch_seed(batch_digest, unix_ms),
            self.look_up_outputs(unix_ms, tokens).as_chunks().0,
            &self.flag_key.key.derive_factors(batch_digest, tokens.len()),
            sum_keys,
        )
    }

    /// Encodes one set of words, from which checkers with both holders' parts read the owner's levels. A key
    /// holder multiplies the value for each token by `get_factor` of its index.
    pub fn encode_words(
        &self,
        batch_digest: &[u8; 32],
        unix_ms: u64,
        tokens: &[Token],
        get_factor: impl Fn(usize) -> FieldElement,
    ) -> EncodedWords {
        let outputs = self.look_up_outputs(unix_ms, tokens);
        let batch_key = self.derive_batch_seed(batch_digest, unix_ms).as_chunks().0[0];
        words::encode_outputs(self.kind(), batch_key, outputs.as_chunks().0, get_factor)
    }

    /// It must depend on all that selects the outputs: under one seed, the pads of two different answers would cancel.
    fn derive_batch_seed(&self, batch_digest: &[u8; 32], unix_ms: u64) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_keyed(&self.seed.0);
        hasher.update(batch_digest);
        hasher.update(&select_day(&self.unix_days, unix_ms).to_le_bytes());
        hasher.finalize().into()
    }
}
