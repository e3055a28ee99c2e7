//! The cryptography of Nilhaven: a threshold OPRF with distributed key generation, masks that
//! open only as sums, token sealing, signatures, public-key encryption and encryption at rest.
//!
//! Nothing here performs I/O or reads a clock, and randomness is always a parameter. Keys are
//! serialized as hexadecimal strings in human-readable formats and as raw bytes in others.

#![forbid(unsafe_code)]

mod block_cipher;
pub mod dkg;
mod encoding;
pub mod envelope;
pub mod oprf;
pub mod sealing;
pub mod sharing;
pub mod signing;
pub mod storage;
mod token_hash;
pub mod token_proof;

use std::fmt;

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use encoding::SecretBytes;
pub use oprf::get_backend_name;
pub use token_hash::TokenHash;

/// The largest supported committee. A member holds C(n, t - 1) mask seeds, which is 126 for n = 9.
pub const MAX_AGGREGATORS: u8 = 9;

/// Returns the threshold t of a committee of `aggregator_count` aggregators: a majority.
pub const fn get_threshold(aggregator_count: u8) -> u8 {
    aggregator_count / 2 + 1
}

/// The first 128 bits of the OPRF output for an identifier.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Token(pub [u8; 16]);

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(<redacted>)")
    }
}

/// A public pseudorandom value that is unique to one position of one query of one member.
///
/// It is the IV of the sealed token and the PRF input of the masks.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    FromBytes,
    IntoBytes,
    Immutable,
    Unaligned,
)]
#[repr(transparent)]
pub struct Label(pub [u8; 16]);

/// The key under which a member fingerprints its requests. All nodes of the member share it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FingerprintKey(SecretBytes<32>);

impl FingerprintKey {
    /// Generates a random key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(SecretBytes::generate(rng))
    }

    /// Wraps existing key bytes.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(SecretBytes(bytes))
    }

    /// Returns the secret key bytes.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }
}
