//! The 96-bit hash under which a member stores and publishes a token.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Token;

/// The key of a member's index and of its standby tables. Among 2 billion entries, another token
/// has an equal hash with probability 2.5e-20.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TokenHash(pub [u8; 12]);

impl Token {
    /// Permutes the token and keeps 96 bits. OPRF outputs are uniform already; the permutation
    /// makes structured tokens, such as counters, uniform too. It is part of the disk format.
    #[inline]
    pub fn to_hash(&self) -> TokenHash {
        let bits = u128::from_le_bytes(self.0);
        let (left, right) = ((bits >> 64) as u64, bits as u64);
        let high = mix_bits(left ^ mix_bits(right));
        TokenHash::from_parts(high, mix_bits(right ^ high) as u32)
    }
}

impl TokenHash {
    /// Inverse of [`TokenHash::to_parts`].
    #[inline]
    pub fn from_parts(high: u64, low: u32) -> Self {
        let mut bytes = [0; 12];
        bytes[..8].copy_from_slice(&high.to_be_bytes());
        bytes[8..].copy_from_slice(&low.to_be_bytes());
        Self(bytes)
    }

    /// Returns the 64 high and the 32 low bits.
    #[inline]
    pub fn to_parts(self) -> (u64, u32) {
        let [high @ .., a, b, c, d] = self.0;
        (u64::from_be_bytes(high), u32::from_be_bytes([a, b, c, d]))
    }
}

/// The SplitMix64 finalizer, a permutation of `u64`.
#[inline]
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

impl fmt::Debug for TokenHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TokenHash(<redacted>)")
    }
}
