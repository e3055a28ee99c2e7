//! An AES-128 key with its key schedule, serialized as the 16 key bytes.

use std::fmt;

use aes::cipher::consts::U16;
use aes::cipher::{
    BlockCipherEncBackend, BlockCipherEncClosure, BlockCipherEncrypt, BlockSizeUser, KeyInit,
    ParBlocks,
};
use aes::{Aes128Enc, Block};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::Label;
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

    /// Computes the CBC-MAC of `prefix` followed by each of `labels`, and passes the outputs to
    /// `consume_outputs` in consecutive slices, each with the index of its first label.
    /// CBC-MAC is a PRF here because every message has exactly two blocks.
    pub fn compute_macs(
        &self,
        prefix: [u8; 16],
        labels: &[Label],
        consume_outputs: impl FnMut(usize, &[[u8; 16]]),
    ) {
        self.cipher.encrypt_with_backend(MacBatch {
            prefix,
            labels,
            consume_outputs,
        });
    }
}

/// Runs inside the cipher's backend dispatch, so that the round keys stay in registers and
/// `consume_outputs` is compiled for the backend's vector instructions.
struct MacBatch<'a, F> {
    prefix: [u8; 16],
    labels: &'a [Label],
    consume_outputs: F,
}

impl<F> BlockSizeUser for MacBatch<'_, F> {
    type BlockSize = U16;
}

impl<F: FnMut(usize, &[[u8; 16]])> BlockCipherEncClosure for MacBatch<'_, F> {
    #[inline(always)]
    fn call<B: BlockCipherEncBackend<BlockSize = U16>>(mut self, backend: &B) {
        let mut chaining_value = Block::from(self.prefix);
        backend.encrypt_block_inplace(&mut chaining_value);
        let mut blocks = ParBlocks::<B>::default();
        let chunk_length = blocks.len();
        for (chunk_index, labels) in self.labels.chunks(chunk_length).enumerate() {
            for (block, label) in blocks.iter_mut().zip(labels) {
                *block = xor_blocks(chaining_value.into(), label.0).into();
            }
            // A whole chunk takes about as long as a quarter of its blocks one at a time.
            if 4 * labels.len() < chunk_length {
                for block in &mut blocks[..labels.len()] {
                    backend.encrypt_block_inplace(block);
                }
            } else {
                backend.encrypt_par_blocks_inplace(&mut blocks);
            }
            let outputs = Block::cast_slice_to_core(&blocks[..labels.len()]);
            (self.consume_outputs)(chunk_index * chunk_length, outputs);
        }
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
