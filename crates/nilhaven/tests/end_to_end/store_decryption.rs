//! Reads a store's database without the store's code. The example `decrypt_store` includes this file.

use std::fs;
use std::path::Path;

use nilhaven_crypto::storage::{Cipher, DataKeyId, KeyPurpose, StorageKeys};
use xxhash_rust::xxh3::xxh3_128;

/// Returns the plaintext of every live row in the database at `database_path`.
pub fn decrypt_values(database_path: &Path, keys: &StorageKeys) -> Vec<Vec<u8>> {
    let key_id: DataKeyId =
        postcard::from_bytes(&fs::read(database_path.join("KEY-ID")).unwrap()).unwrap();
    let cipher = Cipher::new(&keys.derive_data_key(KeyPurpose::Database, &key_id).unwrap());
    let (database, mut values) = (
        fjall::Database::builder(database_path).open().unwrap(),
        Vec::new(),
    );
    for name in database.list_keyspace_names() {
        // The rows from the key 255 number the write batches, and are not encrypted.
        for row in database
            .keyspace(&name, Default::default)
            .unwrap()
            .range(..[u8::MAX])
        {
            let (key, value) = row.into_inner().unwrap();
            let nonce = xxh3_128(&key).to_le_bytes()[..12].try_into().unwrap();
            values
                .extend((!value.is_empty()).then(|| cipher.decrypt(&nonce, &key, &value).unwrap()));
        }
    }
    values
}
