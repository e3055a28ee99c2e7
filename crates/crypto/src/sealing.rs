//! Encryption of tokens under a key that members hold and aggregators do not.
//!
//! A sealed token is one block of AES-128-CTR whose IV is the label. There is no authentication
//! tag: a corrupt ciphertext decrypts to another 128-bit token, which matches no report.

use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes, Unaligned};

use crate::block_cipher::{AesKey, xor_blocks};
use crate::sharing::SumKey;
use crate::{Label, Token};

/// The consortium-wide key for sealing tokens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SealingKey(AesKey);

/// A token encrypted under a [`SealingKey`] and a [`Label`].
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
pub struct SealedToken(pub [u8; 16]);

impl SealingKey {
    /// Generates a random key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(AesKey::generate(rng))
    }

    /// Encrypts `token`. Sealing two different tokens under one `label` reveals their XOR.
    pub fn seal(&self, label: &Label, token: &Token) -> SealedToken {
        SealedToken(xor_blocks(self.0.encrypt_block(label.0), token.0))
    }

    /// Derives a key from the CBC-MAC of each of `tokens` followed by the label at the same index.
    ///
    /// # Panics
    /// If the slices differ in length.
    pub fn derive_sum_keys(&self, labels: &[Label], tokens: &[Token]) -> Vec<SumKey> {
        assert_eq!(
            labels.len(),
            tokens.len(),
            "labels and tokens differ in length"
        );
        let mut blocks: Vec<[u8; 16]> = tokens.iter().map(|token| token.0).collect();
        self.0.encrypt_blocks(&mut blocks);
        for (block, label) in blocks.iter_mut().zip(labels) {
            *block = xor_blocks(*block, label.0);
        }
        self.0.encrypt_blocks(&mut blocks);
        blocks.into_iter().map(SumKey::from_block).collect()
    }

    /// Decrypts each of `sealed_tokens` with the label at the same index.
    ///
    /// # Panics
    /// If the slices differ in length.
    pub fn unseal_all(&self, labels: &[Label], sealed_tokens: &[SealedToken]) -> Vec<Token> {
        assert_eq!(
            labels.len(),
            sealed_tokens.len(),
            "labels and sealed_tokens differ in length"
        );
        let mut keystream: Vec<[u8; 16]> = labels.iter().map(|label| label.0).collect();
        self.0.encrypt_blocks(&mut keystream);
        keystream
            .into_iter()
            .zip(sealed_tokens)
            .map(|(block, sealed)| Token(xor_blocks(block, sealed.0)))
            .collect()
    }
}
