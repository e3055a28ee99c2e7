//! The keys with which a client encrypts and decrypts the member's backups.

use nilhaven_api::{BackupKey, FieldError};
use nilhaven_crypto::storage::{DataKeyId, KeyPurpose, StorageKeys};

/// Returns the key with `key_id`, or else a new one.
pub fn get_backup_key(keys: &StorageKeys, key_id: Option<&str>) -> Result<BackupKey, FieldError> {
    let (id, key) = match key_id {
        None => keys.generate_data_key(KeyPurpose::Backup, &mut rand::rng()),
        Some(text) => {
            let id = DataKeyId::from_hex(text)
                .ok_or_else(|| FieldError::new("key_id", "expected 80 hexadecimal digits"))?;
            let key = (keys.derive_data_key(KeyPurpose::Backup, &id))
                .map_err(|error| FieldError::new("key_id", format!("{error} on this node")))?;
            (id, key)
        }
    };
    Ok(BackupKey {
        key_id: id.to_hex(),
        key: key.to_hex(),
    })
}
