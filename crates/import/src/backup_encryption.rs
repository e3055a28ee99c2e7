//! The encryption of everything after a backup's header, as the STREAM construction of age and Tink.
//!
//! Each chunk but the last has [`CHUNK_BYTES`] of plaintext. Its nonce is its number and whether it is
//! the last, and its tag covers the header too. So no chunk can be changed, moved or dropped unnoticed.

use std::io::{self, BufRead, Read, Write};

use futures::{StreamExt, stream::FuturesUnordered};
use nilhaven_client::{Client, ClientError};
use nilhaven_crypto::storage::{Cipher, DataKey, DataKeyId, KeyPurpose, StorageKeys, TAG_BYTES};

use crate::ImportError;

const CHUNK_BYTES: usize = 64 << 10;

/// Returns the ID and the secret of a key for a new backup.
pub(crate) async fn generate_backup_key(client: &Client) -> Result<(String, DataKey), ImportError> {
    let response = client.fetch_backup_key(None).await?;
    Ok((response.key_id, parse_key(&response.key)?))
}

/// Returns the key with `id`, from `keys` if they are given, and otherwise from the member.
pub(crate) async fn find_backup_key(
    client: &Client,
    keys: Option<&StorageKeys>,
    id: DataKeyId,
) -> Result<DataKey, ImportError> {
    let missing_key = ImportError::BackupKeyMissing(id.storage_key);
    if let Some(keys) = keys {
        return (keys.derive_data_key(KeyPurpose::Backup, &id)).map_err(|_| missing_key);
    }
    let fetch_key = async |client: Client| match client.fetch_backup_key(Some(id.to_hex())).await {
        Err(ClientError::Problem { problem, .. }) if problem.field.as_deref() == Some("key_id") => {
            Ok(None)
        }
        result => result.map(Some),
    };
    parse_key(
        &try_each_node(client, fetch_key)
            .await?
            .ok_or(missing_key)?
            .key,
    )
}

/// Makes `call` at any node, and if that returns `None`, at every node until one returns a value.
/// During a rotation, only some nodes have the newest storage key.
pub(crate) async fn try_each_node<T>(
    client: &Client,
    call: impl AsyncFn(Client) -> Result<Option<T>, ClientError>,
) -> Result<Option<T>, ClientError> {
    let mut result = Ok(call(client.clone()).await?);
    if matches!(result, Ok(None)) && client.nodes().len() > 1 {
        let clients = client.split_by_node().into_iter();
        let mut calls = FuturesUnordered::from_iter(clients.map(|client| call(client)));
        while let Some(node_result) = calls.next().await {
            match node_result {
                Ok(Some(value)) => return Ok(Some(value)),
                Ok(None) => {}
                // That node may be the one with the key.
                Err(error) => result = Err(error),
            }
        }
    }
    result
}

fn parse_key(text: &str) -> Result<DataKey, ImportError> {
    DataKey::from_hex(text).ok_or(ImportError::MalformedBackupKey)
}

struct ChunkSequence {
    cipher: Cipher,
    header: Vec<u8>,
    chunk_count: u64,
}

impl ChunkSequence {
    fn new(key: &DataKey, header: &[u8]) -> Self {
        Self {
            cipher: Cipher::new(key),
            header: header.to_vec(),
            chunk_count: 0,
        }
    }

    fn take_nonce(&mut self, is_last: bool) -> [u8; 12] {
        let mut nonce = [0; 12];
        nonce[3..11].copy_from_slice(&self.chunk_count.to_be_bytes());
        nonce[11] = is_last.into();
        self.chunk_count += 1;
        nonce
    }
}

/// Writes the lines after a header: encrypted if there is a key, and otherwise as they are.
pub(crate) struct BodyWriter<W> {
    output: W,
    chunks: Option<ChunkSequence>,
    pending: Vec<u8>,
}

impl<W: Write> BodyWriter<W> {
    /// Writes `header`.
    pub fn start(mut output: W, header: &[u8], key: Option<&DataKey>) -> io::Result<Self> {
        output.write_all(header)?;
        Ok(Self {
            output,
            chunks: key.map(|key| ChunkSequence::new(key, header)),
            pending: Vec::new(),
        })
    }

    /// Only the call with `is_end` writes the last chunk, and no other call may follow it.
    pub fn write_lines(&mut self, lines: &[u8], is_end: bool) -> io::Result<()> {
        let Some(chunks) = &mut self.chunks else {
            return self.output.write_all(lines);
        };
        self.pending.extend_from_slice(lines);
        let mut remaining = &self.pending[..];
        while remaining.len() > CHUNK_BYTES || (is_end && !remaining.is_empty()) {
            let plaintext;
            (plaintext, remaining) = remaining.split_at(remaining.len().min(CHUNK_BYTES));
            let nonce = chunks.take_nonce(remaining.is_empty());
            (self.output).write_all(&chunks.cipher.encrypt(&nonce, &chunks.header, plaintext))?;
        }
        let written_bytes = self.pending.len() - remaining.len();
        self.pending.drain(..written_bytes);
        Ok(())
    }
}

/// A chunk that fails its authentication gives an `InvalidData` error, and a further read skips it.
pub(crate) struct DecryptingReader<R> {
    input: R,
    chunks: ChunkSequence,
    plaintext: io::Cursor<Vec<u8>>,
}

impl<R: BufRead> DecryptingReader<R> {
    /// `input` must be at the end of `header`.
    pub fn new(input: R, header: &[u8], key: &DataKey) -> Self {
        Self {
            input,
            chunks: ChunkSequence::new(key, header),
            plaintext: io::Cursor::default(),
        }
    }
}

impl<R: BufRead> Read for DecryptingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.plaintext.fill_buf()?.is_empty() && !self.input.fill_buf()?.is_empty() {
            let mut ciphertext = Vec::with_capacity(CHUNK_BYTES + TAG_BYTES);
            let mut chunk = self.input.by_ref().take((CHUNK_BYTES + TAG_BYTES) as u64);
            chunk.read_to_end(&mut ciphertext)?;
            let chunks = &mut self.chunks;
            let nonce = chunks.take_nonce(self.input.fill_buf()?.is_empty());
            let plaintext = chunks.cipher.decrypt(&nonce, &chunks.header, &ciphertext);
            self.plaintext = io::Cursor::new(plaintext.ok_or(io::ErrorKind::InvalidData)?);
        }
        self.plaintext.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &[u8] = b"header\n";
    const STORED_BYTES: usize = CHUNK_BYTES + TAG_BYTES;

    fn create_key() -> DataKey {
        DataKey::from_hex(&"07".repeat(32)).unwrap()
    }

    fn encrypt_body(plaintext: &[u8], write_bytes: usize) -> Vec<u8> {
        let mut output = Vec::new();
        let mut writer = BodyWriter::start(&mut output, HEADER, Some(&create_key())).unwrap();
        for lines in plaintext.chunks(write_bytes) {
            writer.write_lines(lines, false).unwrap();
        }
        writer.write_lines(&[], true).unwrap();
        output.split_off(HEADER.len())
    }

    fn decrypt_body(header: &[u8], body: &[u8]) -> Option<Vec<u8>> {
        let (mut reader, mut plaintext) = (
            DecryptingReader::new(body, header, &create_key()),
            Vec::new(),
        );
        reader.read_to_end(&mut plaintext).ok().map(|_| plaintext)
    }

    #[test]
    fn lengths_around_the_end_of_a_chunk_round_trip() {
        for length in [
            1,
            CHUNK_BYTES - 1,
            CHUNK_BYTES,
            CHUNK_BYTES + 1,
            3 * CHUNK_BYTES,
        ] {
            let plaintext = Vec::from_iter((0..length).map(|index| (index % 251) as u8));
            for write_bytes in [1000, CHUNK_BYTES, usize::MAX] {
                let body = encrypt_body(&plaintext, write_bytes);
                assert!(decrypt_body(HEADER, &body) == Some(plaintext.clone()));
            }
        }
    }

    #[test]
    fn changed_moved_dropped_and_appended_chunks_are_refused() {
        let body = encrypt_body(&[0; 3 * CHUNK_BYTES], usize::MAX);
        let chunks = Vec::from_iter(body.chunks(STORED_BYTES));
        for order in [&[0, 1][..], &[1, 2], &[1, 0, 2], &[0, 2], &[0, 1, 2, 2]] {
            let damaged = Vec::from_iter(order.iter().map(|&index| chunks[index])).concat();
            assert_eq!(decrypt_body(HEADER, &damaged), None, "{order:?}");
        }
        assert_eq!(decrypt_body(b"other header\n", &body), None);
        assert_eq!(decrypt_body(HEADER, &body[..body.len() - 1]), None);
    }
}
