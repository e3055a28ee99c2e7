//! An AES-128 key with its key schedule, serialized as the 16 key bytes.

use std::fmt;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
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

    pub fn encrypt_blocks(&self, blocks: &mut [[u8; 16]]) {
        self.cipher
            .encrypt_blocks(Block::cast_slice_from_core_mut(blocks));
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

pub(crate) fn xor_blocks(left: [u8; 16], right: [u8; 16]) -> [u8; 16] {
    (u128::from_ne_bytes(left) ^ u128::from_ne_bytes(right)).to_ne_bytes()
}
