//! The messages of hops 4 and 5: a batch, and what members and holders answer to it.

use std::sync::Arc;

use nilhaven_crypto::Label;
use nilhaven_crypto::sealing::SealedToken;
use nilhaven_crypto::sharing::{Contribution, Nonce};
use nilhaven_manifest::MemberId;
use nilhaven_standby::VersionId;
use serde::{Deserialize, Serialize};

use super::{MessageError, packed, require};

/// The most tokens in one batch.
pub const MAX_BATCH_TOKENS: usize = 2_048;

/// The tokens of several queries, for a member to score.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// Chosen by the coordinator.
    pub batch_id: u64,
    /// The manifest version whose keys and seeds apply.
    pub manifest_version: u32,
    /// The committee's clock when the batch was made.
    pub unix_ms: u64,
    /// The members' time, if it lags after a power cut. A holder on another day refuses, so it is not in the digest.
    pub lagging_unix_ms: Option<u64>,
    /// Strictly ascending, which shuffles the tokens and gives no two of them the same mask.
    #[serde(with = "packed")]
    pub labels: Vec<Label>,
    /// The sealed token for each label.
    #[serde(with = "packed")]
    pub sealed_tokens: Vec<SealedToken>,
    /// The members whose holders have the flag keys of another manifest version, in ascending order, with that version.
    pub flag_key_versions: Vec<(MemberId, u32)>,
}

impl Batch {
    /// Returns the manifest version whose flag keys every answer for `member` must use. The digest determines
    /// it, because the difference of two answers under different keys would show whether the member flags.
    pub fn get_flag_key_version(&self, member: MemberId) -> u32 {
        let position = self
            .flag_key_versions
            .binary_search_by_key(&member, |entry| entry.0);
        position.map_or(self.manifest_version, |index| {
            self.flag_key_versions[index].1
        })
    }

    /// Computes the digest that keys the masks. Members that were sent different batches compute
    /// different digests, and their masks do not cancel.
    pub fn compute_digest(&self, manifest_hash: &[u8; 32]) -> [u8; 32] {
        let mut input = Vec::with_capacity(16 + 32 * self.labels.len());
        input.extend(self.unix_ms.to_le_bytes());
        input.extend((self.flag_key_versions.len() as u64).to_le_bytes());
        for (member, version) in &self.flag_key_versions {
            input.extend(member.0.to_le_bytes());
            input.extend(version.to_le_bytes());
        }
        for (label, sealed_token) in self.labels.iter().zip(&self.sealed_tokens) {
            input.extend_from_slice(&label.0);
            input.extend_from_slice(&sealed_token.0);
        }
        blake3::keyed_hash(manifest_hash, &input).into()
    }

    pub(super) fn validate(&self) -> Result<(), MessageError> {
        require(
            self.labels.len() == self.sealed_tokens.len() && self.labels.len() <= MAX_BATCH_TOKENS,
            "a batch needs one label for each of at most 2048 tokens",
        )?;
        require(
            self.flag_key_versions
                .is_sorted_by(|left, right| left.0 < right.0),
            "a batch's flag_key_versions must be strictly ascending by member",
        )?;
        require(
            self.labels.is_sorted_by(|left, right| {
                u128::from_be_bytes(left.0) < u128::from_be_bytes(right.0)
            }),
            "a batch's labels must be strictly ascending",
        )
    }
}

/// Derives the digest under which a key holder masks its blinds for `owner`.
pub fn derive_standby_digest(batch_digest: &[u8; 32], owner: MemberId) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_keyed(batch_digest);
    hasher.update(b"standby").update(&owner.0.to_le_bytes());
    hasher.finalize().into()
}

/// Hop 4: a batch, with what the receiver is to answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchRequest {
    /// Whether the receiver answers for its own member.
    pub needs_scores: bool,
    /// The absent members that the receiver answers for, in ascending order.
    pub standby_requests: Vec<StandbyRequest>,
    /// The tokens.
    pub batch: Arc<Batch>,
    /// The sender's state.
    pub health: super::HealthReport,
}

/// Asks a holder to answer a batch for `owner`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyRequest {
    /// The absent member.
    pub owner: MemberId,
    /// The version of its tables.
    pub version_id: VersionId,
    /// What the holder returns.
    pub part: Part,
}

/// One holder of each kind supplies the words, and another confirms them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    /// The BLAKE3 hash of the words.
    Hash,
    /// The words.
    Words,
}

/// One value for every token of a batch, in batch order, under the sender's masks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MaskedValues {
    /// Fresh for each response.
    pub nonce: Nonce,
    /// The values.
    #[serde(with = "packed::contributions")]
    pub values: Vec<Contribution>,
    /// Whether the sender's time lags, so that expired reports may count. No report affects it.
    pub is_time_lagging: bool,
}

/// A holder's encoding of its lookups for a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Words {
    /// [`nilhaven_standby::HolderKind::get_answer_bytes`] bytes for each token.
    #[serde(with = "packed")]
    pub bytes: Vec<u8>,
    /// From a key holder: the values that cancel the blinds in the decoded words.
    pub negated_blinds: Option<MaskedValues>,
}

/// Answers a [`StandbyRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StandbyReply {
    /// See [`Part::Hash`].
    Hash([u8; 32]),
    /// See [`Part::Words`].
    Words(Words),
    /// The node does not hold the version, or cannot tell which of its days applies.
    UnknownVersion,
}

/// Hop 5: one part of the answer to a [`BatchRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::IntoStaticStr)]
pub enum BatchReply {
    /// The levels of the sender's own member.
    Scores(MaskedValues),
    /// The answer for this absent member.
    Standby(MemberId, StandbyReply),
    /// The node cannot answer. Another node of its member may.
    Decline,
}

impl BatchRequest {
    pub(super) fn validate(&self) -> Result<(), MessageError> {
        self.batch.validate()?;
        require(
            self.standby_requests
                .is_sorted_by(|left, right| left.owner < right.owner),
            "a batch's standby requests must be strictly ascending by owner",
        )
    }
}
