//! Encryption of a member's databases and backups.
//!
//! A member has a list of *storage keys*. Each database and each backup has its own *data key*, which
//! is derived from the newest of them and a random salt, and is named by a public [`DataKeyId`].

use std::fmt;

use aes_gcm_siv::Aes256GcmSiv;
use aes_gcm_siv::aead::{Aead, KeyInit, Payload};
use hex::FromHex;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::FingerprintKey;
use crate::encoding::{PublicBytes, SecretBytes};
use crate::token_proof::TokenProofKey;

/// The bytes by which a ciphertext exceeds its plaintext.
pub const TAG_BYTES: usize = 16;

/// All storage keys of a member, past and present. The first is derived from the fingerprint key
/// alone, so every member has one without a further file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StorageKeys {
    fingerprint_key: FingerprintKey,
    /// The random secret of each further key, oldest first.
    rotations: Vec<SecretBytes<32>>,
}

/// The public name of a storage key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct StorageKeyId(PublicBytes<8>);

impl fmt::Display for StorageKeyId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&self.0, formatter)
    }
}

/// The public name of a data key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DataKeyId {
    /// The key from which the data key is derived.
    pub storage_key: StorageKeyId,
    salt: PublicBytes<32>,
}

impl DataKeyId {
    /// Returns the 80 hexadecimal digits that [`Self::from_hex`] parses.
    pub fn to_hex(&self) -> String {
        hex::encode([&self.storage_key.0.0[..], &self.salt.0].concat())
    }

    /// Returns `None` unless `text` has 80 hexadecimal digits.
    pub fn from_hex(text: &str) -> Option<Self> {
        let (storage_key, salt) = text.split_at_checked(16)?;
        Some(Self {
            storage_key: StorageKeyId(PublicBytes(FromHex::from_hex(storage_key).ok()?)),
            salt: PublicBytes(FromHex::from_hex(salt).ok()?),
        })
    }
}

/// What a data key encrypts. A key for one purpose reveals none for another, even with an equal ID.
#[derive(Clone, Copy, Debug)]
pub enum KeyPurpose {
    /// A database of a node. The key never leaves the node.
    Database,
    /// A backup. A node gives the key to the client that writes or reads the file.
    Backup,
    /// One page of the disputes in a backup. The key never leaves the node.
    DisputePage,
}

/// The key of one database or one backup.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DataKey(SecretBytes<32>);

impl DataKey {
    /// Returns the secret as 64 hexadecimal digits.
    pub fn to_hex(&self) -> String {
        hex::encode(self.0.0)
    }

    /// Returns `None` unless `text` has 64 hexadecimal digits.
    pub fn from_hex(text: &str) -> Option<Self> {
        Some(Self(SecretBytes(FromHex::from_hex(text).ok()?)))
    }
}

/// A data key is derived from a storage key that is not among the [`StorageKeys`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("storage key {0} is missing")]
pub struct MissingStorageKey(pub StorageKeyId);

impl StorageKeys {
    /// Returns the keys of a member that has never rotated them.
    pub fn new(fingerprint_key: FingerprintKey) -> Self {
        Self {
            fingerprint_key,
            rotations: Vec::new(),
        }
    }

    /// Returns the member's fingerprint key.
    pub fn get_fingerprint_key(&self) -> &FingerprintKey {
        &self.fingerprint_key
    }

    /// Adds a random key, which becomes the current one.
    pub fn rotate_key(&mut self, rng: &mut impl CryptoRng) {
        self.rotations.push(SecretBytes::generate(rng));
    }

    /// Returns whether every key of `other` is among these.
    pub fn includes(&self, other: &Self) -> bool {
        self.fingerprint_key == other.fingerprint_key
            && self.rotations.starts_with(&other.rotations)
    }

    /// Returns the ID of the key under which new data is encrypted.
    pub fn get_current_id(&self) -> StorageKeyId {
        compute_key_id(&self.derive_storage_key(self.rotations.last()))
    }

    /// Returns a new data key under the current storage key.
    pub fn generate_data_key(
        &self,
        purpose: KeyPurpose,
        rng: &mut impl CryptoRng,
    ) -> (DataKeyId, DataKey) {
        let id = DataKeyId {
            storage_key: self.get_current_id(),
            salt: PublicBytes(SecretBytes::generate(rng).0),
        };
        let key = self.derive_data_key(purpose, &id);
        (id, key.expect("the current key is among the keys"))
    }

    /// Returns the data key that [`Self::generate_data_key`] returned with `id`.
    pub fn derive_data_key(
        &self,
        purpose: KeyPurpose,
        id: &DataKeyId,
    ) -> Result<DataKey, MissingStorageKey> {
        let rotations = std::iter::once(None).chain(self.rotations.iter().map(Some));
        let storage_key = rotations
            .map(|rotation| self.derive_storage_key(rotation))
            .find(|key| compute_key_id(key) == id.storage_key)
            .ok_or(MissingStorageKey(id.storage_key))?;
        let context = match purpose {
            KeyPurpose::Database => "nilhaven 1 database key",
            KeyPurpose::Backup => "nilhaven 1 backup key",
            KeyPurpose::DisputePage => "nilhaven 1 dispute page key",
        };
        Ok(DataKey(derive_key(context, &[&storage_key.0, &id.salt.0])))
    }

    /// Returns the key of the search hashes. No rotation changes it, because the hashes are replicated.
    pub fn derive_search_key(&self) -> SearchKey {
        let parts = [self.fingerprint_key.as_bytes()];
        SearchKey(derive_key("nilhaven 1 search key", &parts))
    }

    /// Returns the key of the proofs for tokens of the OPRF with the public `group_key`.
    pub fn derive_proof_key(&self, group_key: &[u8; 32]) -> TokenProofKey {
        let parts = [self.fingerprint_key.as_bytes(), group_key];
        TokenProofKey(derive_key("nilhaven 1 token proof key", &parts))
    }

    fn derive_storage_key(&self, rotation: Option<&SecretBytes<32>>) -> SecretBytes<32> {
        let secret = rotation.map_or(&[0; 32], |secret| &secret.0);
        let parts = [self.fingerprint_key.as_bytes(), secret];
        derive_key("nilhaven 1 storage key", &parts)
    }
}

fn derive_key(context: &str, parts: &[&[u8; 32]]) -> SecretBytes<32> {
    let material = Zeroizing::new(Vec::from_iter(parts.iter().flat_map(|part| **part)));
    SecretBytes(blake3::derive_key(context, &material))
}

fn compute_key_id(key: &SecretBytes<32>) -> StorageKeyId {
    let hash = derive_key("nilhaven 1 storage key ID", &[&key.0]);
    StorageKeyId(PublicBytes(std::array::from_fn(|index| hash.0[index])))
}

/// The key of the hashes under which a store lists the reports on an identifier.
#[derive(Clone, Debug)]
pub struct SearchKey(SecretBytes<32>);

impl SearchKey {
    /// Returns a pseudorandom function of `unkeyed_hash`. Without the key, no guess of the input can be checked.
    pub fn compute_hash(&self, unkeyed_hash: u64) -> u64 {
        let hash = blake3::keyed_hash(&self.0.0, &unkeyed_hash.to_le_bytes());
        u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}

/// AES-256-GCM-SIV (RFC 8452). Repeating a nonce reveals only whether both inputs are equal, so a
/// caller may derive it from the position of a value and need not store it.
pub struct Cipher(Aes256GcmSiv);

impl Cipher {
    /// Expands `key`.
    pub fn new(key: &DataKey) -> Self {
        Self(Aes256GcmSiv::new((&key.0.0).into()))
    }

    /// Returns the ciphertext and the tag, which also authenticates `context`.
    pub fn encrypt(&self, nonce: &[u8; 12], context: &[u8], plaintext: &[u8]) -> Vec<u8> {
        let payload = Payload {
            msg: plaintext,
            aad: context,
        };
        (self.0.encrypt(nonce.into(), payload)).expect("no value reaches the limit of 64 GiB")
    }

    /// Returns `None` unless [`Self::encrypt`] returned `ciphertext` for this key, `nonce` and `context`.
    pub fn decrypt(&self, nonce: &[u8; 12], context: &[u8], ciphertext: &[u8]) -> Option<Vec<u8>> {
        let payload = Payload {
            msg: ciphertext,
            aad: context,
        };
        self.0.decrypt(nonce.into(), payload).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_keys(byte: u8) -> StorageKeys {
        StorageKeys::new(FingerprintKey::from_bytes([byte; 32]))
    }

    #[test]
    fn rotation_keeps_the_earlier_data_keys_and_the_search_key() {
        let (initial, rng) = (create_keys(1), &mut rand::rng());
        let (old_id, old_key) = initial.generate_data_key(KeyPurpose::Backup, rng);
        let mut rotated = initial.clone();
        rotated.rotate_key(rng);
        let (new_id, _) = rotated.generate_data_key(KeyPurpose::Backup, rng);
        assert_eq!(
            rotated.derive_data_key(KeyPurpose::Backup, &old_id),
            Ok(old_key)
        );
        assert_eq!(
            initial.derive_data_key(KeyPurpose::Backup, &new_id),
            Err(MissingStorageKey(rotated.get_current_id()))
        );
        let [first, second, foreign] =
            [initial, rotated, create_keys(2)].map(|keys| keys.derive_search_key().compute_hash(7));
        assert!(first == second && first != foreign);
    }

    #[test]
    fn key_of_a_database_cannot_be_requested_as_that_of_a_backup() {
        let keys = create_keys(1);
        let (id, key) = keys.generate_data_key(KeyPurpose::Database, &mut rand::rng());
        assert_ne!(keys.derive_data_key(KeyPurpose::Backup, &id), Ok(key));
    }

    #[test]
    fn decryption_needs_the_same_key_nonce_context_and_bytes() {
        let [cipher, other] = [(); 2].map(|()| {
            let (_, key) = create_keys(1).generate_data_key(KeyPurpose::Database, &mut rand::rng());
            Cipher::new(&key)
        });
        let ciphertext = cipher.encrypt(&[1; 12], b"row", b"value");
        assert_eq!(ciphertext.len(), b"value".len() + TAG_BYTES);
        assert_eq!(
            cipher.decrypt(&[1; 12], b"row", &ciphertext).unwrap(),
            b"value"
        );
        for result in [
            other.decrypt(&[1; 12], b"row", &ciphertext),
            cipher.decrypt(&[2; 12], b"row", &ciphertext),
            cipher.decrypt(&[1; 12], b"other row", &ciphertext),
            cipher.decrypt(&[1; 12], b"row", &ciphertext[1..]),
        ] {
            assert_eq!(result, None);
        }
    }
}
