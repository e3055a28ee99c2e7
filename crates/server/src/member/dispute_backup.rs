//! The encryption of the disputes in a backup. They hold tokens and secrets, and mean nothing to
//! another member or consortium, so each page is bound to its `owner`.

use nilhaven_api::EncryptedDisputes;
use nilhaven_crypto::storage::{Cipher, DataKeyId, KeyPurpose, StorageKeys};

/// Each page has its own key.
const NONCE: [u8; 12] = [0; 12];

/// It uses the member's first storage key, which every node and every copy of the organization directory
/// has. So a plaintext backup outlasts rotations, and an encrypted one has the current key around the page.
pub fn encrypt_disputes(keys: &StorageKeys, owner: &str, page: &[u8]) -> EncryptedDisputes {
    let keys = StorageKeys::new(keys.get_fingerprint_key().clone());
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

#[cfg(test)]
mod tests {
    use nilhaven_crypto::FingerprintKey;

    use super::*;

    #[test]
    fn page_is_readable_without_the_rotated_keys_and_only_by_its_owner() {
        let [initial, foreign] =
            [1, 2].map(|byte| StorageKeys::new(FingerprintKey::from_bytes([byte; 32])));
        let mut rotated = initial.clone();
        rotated.rotate_key(&mut rand::rng());
        let page = encrypt_disputes(&rotated, "owner", b"page");
        assert_eq!(
            decrypt_disputes(&initial, "owner", &page),
            Some(b"page".to_vec())
        );
        assert_eq!(decrypt_disputes(&initial, "other", &page), None);
        assert_eq!(decrypt_disputes(&foreign, "owner", &page), None);
    }
}
