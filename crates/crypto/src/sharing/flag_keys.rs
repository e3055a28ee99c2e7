//! The keys that make a member's flag a field element which no other organization can compute, and so cancel.

use serde::{Deserialize, Serialize};

use super::FieldElement;
use crate::block_cipher::AesKey;
use crate::encoding::SecretBytes;
use crate::envelope::EncryptionSecretKey;

/// The key of one of the two factors of a member's flags.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FactorKey(SecretBytes<32>);

impl FactorKey {
    /// Generates a random key.
    pub fn generate(rng: &mut impl rand::CryptoRng) -> Self {
        Self(SecretBytes::generate(rng))
    }

    /// Derives a nonzero factor for each of the `token_count` tokens of a batch.
    ///
    /// There is no nonce: two different flags of one member under one `batch_digest` could be subtracted.
    pub fn derive_factors(&self, batch_digest: &[u8; 32], token_count: usize) -> Vec<FieldElement> {
        let hash = blake3::keyed_hash(&self.0.0, batch_digest);
        let cipher = AesKey::from(SecretBytes(hash.as_bytes().as_chunks().0[0]));
        let mut blocks =
            Vec::from_iter((0..token_count.div_ceil(2) as u128).map(u128::to_le_bytes));
        cipher.encrypt_blocks(&mut blocks);
        (blocks.as_flattened().as_chunks().0[..token_count].iter())
            .map(|bytes| FieldElement::from_u64_nonzero(u64::from_le_bytes(*bytes)))
            .collect()
    }
}

/// A member's two factor keys in one manifest version. Each goes only to that version's holders of one kind.
#[derive(Clone, Debug)]
pub struct FlagKeys {
    /// The key that table holders get.
    pub for_table_holders: FactorKey,
    /// The key that key holders get.
    pub for_key_holders: FactorKey,
}

impl FlagKeys {
    /// Derives the keys from `secret_key`, which all nodes of the member have, and a hash of the version and its holders.
    pub fn derive(secret_key: &EncryptionSecretKey, holders_hash: &[u8; 32]) -> Self {
        let derive_key = |context| FactorKey(secret_key.derive_subkey(context, holders_hash));
        Self {
            for_table_holders: derive_key("nilhaven flag key of table holders 1"),
            for_key_holders: derive_key("nilhaven flag key of key holders 1"),
        }
    }

    /// Derives, for each of the `token_count` tokens of a batch, the flag of a nonzero level.
    pub fn derive_flags(&self, batch_digest: &[u8; 32], token_count: usize) -> Vec<FieldElement> {
        let [table_factors, key_factors] = [&self.for_table_holders, &self.for_key_holders]
            .map(|key| key.derive_factors(batch_digest, token_count));
        (table_factors.into_iter().zip(key_factors))
            .map(|(table, key)| table * key)
            .collect()
    }
}
