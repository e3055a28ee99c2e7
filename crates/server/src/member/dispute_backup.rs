//! The encryption of the disputes in a backup. They hold tokens and secrets, and mean nothing to
//! another member or consortium, so each page is bound to its `owner`.

use nilhaven_api::EncryptedDisputes;
use nilhaven_crypto::storage::{Cipher, DataKeyId, KeyPurpose, StorageKeys};

/// Each page has its own key.
const NONCE: [u8; 12] = [0; 12];

pub fn encrypt_disputes(keys: &StorageKeys, owner: &str, page: &[u8]) -> EncryptedDisputes {
    let (id, key) = keys.generate_data_key(KeyPurpose::DisputePage, &mut rand::rng());
    EncryptedDisputes {
        key_id: id.to_hex(),
        ciphertext: hex::encode(Cipher::new(&key).encrypt(&NONCE, owner.as_bytes(), page)),
    }
}

pub fn decrypt_disputes(
    keys: &StorageKeys,
    owner: &str,
    disputes: &EncryptedDisputes,
) -> Option<Vec<u8>> {
    let id = DataKeyId::from_hex(&disputes.key_id)?;
    let key = keys.derive_data_key(KeyPurpose::DisputePage, &id).ok()?;
    let ciphertext = hex::decode(&disputes.ciphertext).ok()?;
    Cipher::new(&key).decrypt(&NONCE, owner.as_bytes(), &ciphertext)
}
