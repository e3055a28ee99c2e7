//! Encrypts the values of a `fjall` database (journal/design/encryption-at-rest.md).
//!
//! The engine sorts by key, so keys stay in plaintext, and must hold neither an identifier nor an
//! unkeyed hash of one. Each value is bound to its key. An empty value is stored as it is.

use std::fs::File;
use std::io::Write;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io};

use fjall::{Guard, Keyspace, Slice};
use nilhaven_crypto::storage::{Cipher, DataKeyId, KeyPurpose, StorageKeyId, StorageKeys};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::database::convert_error;
use super::directory::sync_path;
use crate::types::codec::{create_corruption_error, decode, encode};

/// Holds the [`DataKeyId`] of a database and a checksum, which tells damage from a missing key.
const KEY_ID_FILE: &str = "KEY-ID";

/// The cipher of one database.
pub(crate) struct RowCipher {
    pub storage_key: StorageKeyId,
    cipher: Cipher,
    /// Lets the tests of erasure search the files for content.
    #[cfg(test)]
    is_disabled: bool,
}

impl RowCipher {
    /// Durably gives the new database at `path` a data key of its own.
    pub(crate) fn create(path: &Path, keys: &StorageKeys) -> io::Result<Arc<Self>> {
        let (id, _) = keys.generate_data_key(KeyPurpose::Database, &mut rand::rng());
        let mut file = File::create_new(path.join(KEY_ID_FILE))?;
        file.write_all(&encode(&(id, xxh3_64(&encode(&id)))))?;
        file.sync_all()?;
        sync_path(path)?;
        Self::open(path, keys)
    }

    /// If `keys` lacks the key of the database at `path`, the error has a [`MissingStorageKey`] and a
    /// kind that does not count as corruption.
    ///
    /// [`MissingStorageKey`]: nilhaven_crypto::storage::MissingStorageKey
    pub(crate) fn open(path: &Path, keys: &StorageKeys) -> io::Result<Arc<Self>> {
        let (id, checksum): (DataKeyId, u64) = decode(&fs::read(path.join(KEY_ID_FILE))?)?;
        if checksum != xxh3_64(&encode(&id)) {
            return Err(create_corruption_error(format!(
                "the file {KEY_ID_FILE} of {} is corrupt",
                path.display()
            )));
        }
        let key = (keys.derive_data_key(KeyPurpose::Database, &id))
            .map_err(|error| io::Error::new(io::ErrorKind::PermissionDenied, error))?;
        Ok(Arc::new(Self {
            storage_key: id.storage_key,
            cipher: Cipher::new(&key),
            #[cfg(test)]
            is_disabled: *keys == *crate::test_data::create_plaintext_keys(),
        }))
    }

    fn stores_plaintext(&self, value: &[u8]) -> bool {
        #[cfg(test)]
        if self.is_disabled {
            return true;
        }
        value.is_empty()
    }

    pub(crate) fn encrypt_value(&self, key: &[u8], value: Slice) -> Slice {
        match self.stores_plaintext(&value) {
            true => value,
            false => (self.cipher.encrypt(&derive_nonce(key), key, &value)).into(),
        }
    }

    fn decrypt_value(&self, key: &[u8], value: Slice) -> fjall::Result<Slice> {
        if self.stores_plaintext(&value) {
            return Ok(value);
        }
        let plaintext = self.cipher.decrypt(&derive_nonce(key), key, &value);
        let create_error = || create_corruption_error("a stored value fails its authentication");
        Ok(plaintext.ok_or_else(create_error)?.into())
    }
}

fn derive_nonce(key: &[u8]) -> [u8; 12] {
    let hash = xxh3_128(key).to_le_bytes();
    std::array::from_fn(|index| hash[index])
}

/// A keyspace whose reads decrypt.
pub(crate) struct EncryptedKeyspace {
    /// Has the values as they are stored.
    pub raw: Keyspace,
    pub cipher: Arc<RowCipher>,
}

/// The rows of a scan, in ascending order.
pub(crate) trait Rows: DoubleEndedIterator<Item = Row> + Send {}

impl<T: DoubleEndedIterator<Item = Row> + Send> Rows for T {}

impl EncryptedKeyspace {
    pub(crate) fn new(raw: Keyspace, cipher: &Arc<RowCipher>) -> Self {
        Self {
            raw,
            cipher: cipher.clone(),
        }
    }

    pub(crate) fn get(&self, key: &[u8]) -> fjall::Result<Option<Slice>> {
        let value = self.raw.get(key)?;
        (value.map(|value| self.cipher.decrypt_value(key, value))).transpose()
    }

    pub(crate) fn range<K: AsRef<[u8]>, R: RangeBounds<K>>(
        &self,
        range: R,
    ) -> impl Rows + use<K, R> {
        self.decrypt_rows(self.raw.range(range))
    }

    pub(crate) fn prefix<K: AsRef<[u8]>>(&self, prefix: K) -> impl Rows + use<K> {
        self.decrypt_rows(self.raw.prefix(prefix))
    }

    /// `rows` must be from [`Self::raw`], or from a snapshot of it.
    pub(crate) fn decrypt_rows(&self, rows: fjall::Iter) -> impl Rows + use<> {
        let cipher = self.cipher.clone();
        rows.map(move |guard| Row {
            guard,
            cipher: cipher.clone(),
        })
    }

    /// Durably writes `rows` as tables. It fails unless their keys are ascending.
    pub(crate) fn ingest_rows(
        &self,
        rows: impl Iterator<Item = io::Result<(Slice, Slice)>>,
    ) -> io::Result<()> {
        let mut ingestion = self.raw.start_ingestion().map_err(convert_error)?;
        let mut previous_key = Slice::empty();
        for row in rows {
            let (key, value) = row?;
            if key <= previous_key || key.len() > usize::from(u16::MAX) {
                return Err(io::Error::other(
                    "record keys are not ascending, or are too long",
                ));
            }
            // A slice can share a whole block, and the table's index keeps one key per block.
            previous_key = Slice::new(&key);
            let value = self.cipher.encrypt_value(&key, value);
            (ingestion.write(previous_key.clone(), value)).map_err(convert_error)?;
        }
        ingestion.finish().map_err(convert_error)
    }
}

/// A row whose value is decrypted only if it is read.
pub(crate) struct Row {
    guard: Guard,
    cipher: Arc<RowCipher>,
}

impl Row {
    pub(crate) fn key(self) -> fjall::Result<Slice> {
        self.guard.key()
    }

    pub(crate) fn value(self) -> fjall::Result<Slice> {
        Ok(self.into_inner()?.1)
    }

    pub(crate) fn into_inner(self) -> fjall::Result<(Slice, Slice)> {
        let (key, value) = self.guard.into_inner()?;
        let value = self.cipher.decrypt_value(&key, value)?;
        Ok((key, value))
    }
}
