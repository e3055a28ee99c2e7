//! The files of [write copies](crate::replication::write_copies), one for each. Every method blocks.
//!
//! A file is named after the write's log ID. It has the ID of its own data key, and the encrypted operations.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use nilhaven_crypto::storage::{Cipher, DataKeyId, KeyPurpose};
use serde::{Deserialize, Serialize};

use crate::engine::directory::{DataDirectory, create_private_directory, sync_path};
use crate::state::operations::Operation;
use crate::types::codec::{create_corruption_error, decode, encode};
use crate::types::log_ids::{LogId, create_log_id};

const DIRECTORY: &str = "write-copies";
/// Each file has its own key.
const NONCE: [u8; 12] = [0; 12];

/// A committed write.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WriteCopy {
    /// That of its last entry.
    pub log_id: LogId,
    pub operations: Arc<Vec<Operation>>,
}

fn parse_file_name(name: &str) -> Option<LogId> {
    let mut fields = name.split('-').map(|field| field.parse::<u64>().ok());
    Some(create_log_id(
        fields.next()??,
        fields.next()??.into(),
        fields.next()??,
    ))
}

impl DataDirectory {
    fn get_copy_path(&self, log_id: LogId) -> PathBuf {
        let (term, leader) = (log_id.leader_id.term, u64::from(log_id.leader_id.node_id));
        (self.path.join(DIRECTORY)).join(format!("{term}-{leader}-{}", log_id.index))
    }

    /// The copy is durable on return.
    pub(crate) fn write_copy(&self, copy: &WriteCopy) -> io::Result<()> {
        let directory = self.path.join(DIRECTORY);
        create_private_directory(&directory)?;
        let (key_id, key) = (self.keys).generate_data_key(KeyPurpose::Database, &mut rand::rng());
        let ciphertext =
            Cipher::new(&key).encrypt(&NONCE, &encode(&copy.log_id), &encode(&copy.operations));
        // A delayed attempt must not truncate the file that its retry has acknowledged.
        let incoming = self.create_incoming()?;
        let path = incoming.path().join("copy");
        let mut file = fs::File::create(&path)?;
        file.write_all(&encode(&(key_id, bytes::Bytes::from(ciphertext))))?;
        file.sync_all()?;
        fs::rename(path, self.get_copy_path(copy.log_id))?;
        sync_path(&directory)?;
        sync_path(&self.path)
    }

    /// Returns the log IDs of the copies, in ascending order.
    pub(crate) fn list_copies(&self) -> io::Result<Vec<LogId>> {
        let (directory, mut log_ids) = (self.path.join(DIRECTORY), Vec::new());
        if directory.try_exists()? {
            for entry in fs::read_dir(directory)? {
                log_ids.extend(parse_file_name(&entry?.file_name().to_string_lossy()));
            }
        }
        log_ids.sort_unstable();
        Ok(log_ids)
    }

    /// Fails with a corruption error for a file that is damaged, or that a crash of release 0.6.0 has left incomplete.
    pub(crate) fn read_copy(&self, log_id: LogId) -> io::Result<Vec<Operation>> {
        let (key_id, ciphertext): (DataKeyId, bytes::Bytes) =
            decode(&fs::read(self.get_copy_path(log_id))?)?;
        let key =
            (self.keys.derive_data_key(KeyPurpose::Database, &key_id)).map_err(io::Error::other)?;
        let plaintext = Cipher::new(&key).decrypt(&NONCE, &encode(&log_id), &ciphertext);
        decode(
            &plaintext
                .ok_or_else(|| create_corruption_error("a write copy fails its authentication"))?,
        )
    }

    /// The deletion is durable on return, so that no copy is replayed in a later history.
    pub(crate) fn delete_copies(&self, log_ids: &[LogId]) -> io::Result<()> {
        for &log_id in log_ids {
            fs::remove_file(self.get_copy_path(log_id))?;
        }
        sync_path(&self.path.join(DIRECTORY))
    }
}
