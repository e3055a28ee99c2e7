//! The messages by which a coordinator opens each member's value for an *audit token*: a random token
//! that it has added to a batch, and that no member has reported.

use std::sync::Arc;

use nilhaven_crypto::Label;
use nilhaven_crypto::sealing::SealedToken;
use nilhaven_crypto::sharing::{Contribution, Nonce};
use serde::{Deserialize, Serialize};

use super::{Batch, MessageError, packed, require};

/// Determines an audit token. Members never get it, and so cannot tell that token from the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditSeed(pub [u8; 32]);

impl AuditSeed {
    /// Derives the label and the sealed token. Even with the sealing key, nobody can choose the token.
    pub fn derive_token(&self) -> (Label, SealedToken) {
        let bytes = blake3::derive_key("nilhaven audit token 1", &self.0);
        let halves = bytes.as_chunks().0;
        (Label(halves[0]), SealedToken(halves[1]))
    }
}

/// Asks for the receiver's share of each response's mask for the audit token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditRequest {
    /// The seed of one token of `batch`.
    pub seed: AuditSeed,
    /// The receiver computes the digest itself. That of another batch could unmask a level.
    pub batch: Arc<Batch>,
    /// The member index and the nonce of each response, in ascending order.
    pub responses: Vec<(u16, Nonce)>,
}

/// Answers an [`AuditRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuditShares {
    /// See [`Batch::batch_id`].
    pub batch_id: u64,
    /// One share for each of [`AuditRequest::responses`].
    #[serde(with = "packed::contributions")]
    pub mask_shares: Vec<Contribution>,
}

impl AuditRequest {
    pub(super) fn validate(&self) -> Result<(), MessageError> {
        self.batch.validate()?;
        let (label, sealed_token) = self.seed.derive_token();
        let mut tokens = self.batch.labels.iter().zip(&self.batch.sealed_tokens);
        require(
            tokens.any(|token| token == (&label, &sealed_token)),
            "an audit's batch must have the token of its seed",
        )?;
        require(
            self.responses.is_sorted_by(|left, right| left.0 < right.0),
            "an audit's responses must be strictly ascending by member index",
        )
    }
}
