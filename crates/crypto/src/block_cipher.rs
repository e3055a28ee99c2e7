//! An AES-128 key with its key schedule, serialized as the 16 key bytes.

use std::fmt;

use aes::cipher::consts::U16;
use aes::cipher::{BlockCipherEncClosure, BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::encoding::SecretBytes;

#[derive(Clone, Serialize, Deserialize)]
#[serde(from = "SecretBytes<16>", into = "SecretBytes<16>")]
pub(crate) struct AesKey {
    bytes: SecretBytes<16>,
    cipher: Aes128Enc,
}

impl AesKey {
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        SecretBytes::generate(rng).into()
    }

    pub fn encrypt_block(&self, block: [u8; 16]) -> [u8; 16] {
        let mut block = Block::from(block);
        self.cipher.encrypt_block(&mut block);
        block.into()
    }

    /// Derives the subkey numbered `number`. A key that has subkeys must have no other use.
    pub fn derive_subkey(&self, number: u32) -> Self {
        SecretBytes(self.encrypt_block(u128::from(number).to_le_bytes())).into()
    }

    pub fn encrypt_blocks(&self, blocks: &mut [[u8; 16]]) {
        self.cipher
            .encrypt_blocks(Block::cast_slice_from_core_mut(blocks));
    }

    /// Calls `closure` with the cipher's fastest backend, and compiles it for that backend's instructions.
    pub fn run_with_backend(&self, closure: impl BlockCipherEncClosure<BlockSize = U16>) {
        self.cipher.encrypt_with_backend(closure);
    }
}

impl From<SecretBytes<16>> for AesKey {
    fn from(bytes: SecretBytes<16>) -> Self {
        Self {
            cipher: Aes128Enc::new((&bytes.0).into()),
            bytes,
        }
    }
}

impl From<AesKey> for SecretBytes<16> {
    fn from(key: AesKey) -> Self {
        key.bytes
    }
}

impl PartialEq for AesKey {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for AesKey {}

impl fmt::Debug for AesKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.bytes.fmt(formatter)
    }
}

#[inline]
pub(crate) fn xor_blocks(left: [u8; 16], right: [u8; 16]) -> [u8; 16] {
    std::array::from_fn(|index| left[index] ^ right[index])
}
