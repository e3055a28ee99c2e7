//! One holder's part of a complete version of an owner's levels.

use std::fmt;
use std::sync::Arc;

use nilhaven_crypto::sharing::FieldElement;
use nilhaven_crypto::{Token, TokenHash};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};

use crate::codes::Layer;
use crate::part::look_up_all;
use crate::{EncodedWords, HolderKind, InvalidPart, Part, words};

/// Identifies a version. It is random, because a restored disk would repeat a counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct VersionId(pub [u8; 16]);

impl VersionId {
    /// Generates a random ID.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(rng.random())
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
    shards: Arc<[Part]>,
    delta: Part,
}

impl HeldVersion {
    /// Assembles a version. `shards` is indexed by [`select_shard`].
    pub fn new(
        id: VersionId,
        seed: VersionSeed,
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
            shards,
            delta,
        })
    }

    /// Returns the version's ID.
    pub fn id(&self) -> VersionId {
        self.id
    }

    /// Returns the kind of holder that this part is for.
    pub fn kind(&self) -> HolderKind {
        self.delta.kind()
    }

    /// Returns the shard's and the delta's output for each of `tokens`.
    pub fn look_up_outputs(&self, tokens: &[Token]) -> Vec<u64> {
        look_up_all((0..2 * tokens.len()).map(|index| {
            let token = tokens[index / 2].to_hash();
            match Layer::ALL[index % 2] {
                Layer::Shard => (&self.shards[select_shard(token, self.shards.len())], token),
                Layer::Delta => (&self.delta, token),
            }
        }))
    }

    /// Encodes this holder's answer for `tokens`. The result is deterministic. A key holder multiplies the
    /// owner's value for each token by `get_factor` of its index.
    ///
    /// The holder must compute `batch_digest` itself, from data that determines `tokens` and their
    /// order. Answers for two different token lists under one digest reveal levels.
    pub fn encode_words(
        &self,
        batch_digest: &[u8; 32],
        tokens: &[Token],
        get_factor: impl Fn(usize) -> FieldElement,
    ) -> EncodedWords {
        let outputs = self.look_up_outputs(tokens);
        let hash = blake3::keyed_hash(&self.seed.0, batch_digest);
        let batch_key = *hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        words::encode_outputs(self.kind(), batch_key, outputs.as_chunks().0, get_factor)
    }
}
