//! The lines of a backup file, and its reader.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    path::{Path, PathBuf},
};

use jiff::Timestamp;
use nilhaven_api::{EncryptedDisputes, StatisticsRestore};
use nilhaven_client::Client;
use nilhaven_crypto::storage::{DataKey, DataKeyId, StorageKeys};
use serde::{Deserialize, Serialize};

use crate::{
    ImportError,
    backup_encryption::{DecryptingReader, find_backup_key},
    backup_levels::BackupReport,
    backup_tokens::{MAX_TOKEN_LINE_BYTES, TokenLine},
    upload::BATCH_IDENTIFIERS,
};

/// Version of the backup format.
pub const BACKUP_VERSION: u32 = 3;
pub(crate) const FORMAT_NAME: &str = "nilhaven-backup";
/// Exceeds the largest page of disputes, which names 1,000 reports twice, in hexadecimal.
const MAX_LINE_BYTES: u64 = 2 << 20;

const STATISTICS_PREFIX: &[u8] = br#"{"statistics""#;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Header {
    pub format: String,
    pub version: u32,
    pub created_at: Option<Timestamp>,
    /// Whether a [`TokenLine`] follows. Version 2 always has one, and version 1 never.
    #[serde(default)]
    pub has_tokens: bool,
    /// Names the key of everything after the header. Without it, that is in plaintext.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_id: Option<String>,
    /// A node with this [`nilhaven_api::NodeStatus::token_proof_key`] accepts the reports' proofs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_proof_key: Option<String>,
    /// The [`BackupFile::id`] of the full backup whose lines this one omits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base_id: Option<String>,
    /// In the directory of `backup --follow`, the position up to which the files so far have every change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub position: Option<String>,
}

/// A line after the header.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Entry {
    Report(Box<BackupReport>),
    /// The ID of a retracted report, whose content is not kept.
    Retracted(String),
    /// These lines follow all reports. A differential backup has all of them too.
    Disputes(EncryptedDisputes),
    /// These lines follow the disputes. A differential backup has all of them too.
    Statistics(StatisticsRestore),
    /// The last line: the hash of all preceding bytes, in hexadecimal.
    Blake3(String),
}

/// A line's number and bytes.
pub(crate) type Line = (u64, Vec<u8>);

pub(crate) fn is_backup_header(line: &[u8]) -> bool {
    parse_header(line).is_some()
}

fn parse_header(line: &[u8]) -> Option<Header> {
    serde_json::from_slice::<Header>(line)
        .ok()
        .filter(|header| header.format == FORMAT_NAME)
}

/// Opens the backup at `path`, and returns the file after its header, and that header.
fn read_header(path: &Path) -> Result<(BufReader<File>, Vec<u8>, Header), ImportError> {
    let metadata = path.metadata().map_err(ImportError::for_file(path))?;
    if !metadata.is_file() {
        return Err(ImportError::NotRegularFile(path.to_owned()));
    }
    let mut input = BufReader::new(File::open(path).map_err(ImportError::for_file(path))?);
    let (mut bytes, mut line) = (Vec::new(), input.by_ref().take(MAX_LINE_BYTES));
    line.read_until(b'\n', &mut bytes)
        .map_err(ImportError::Read)?;
    let header = parse_header(&bytes).ok_or(ImportError::NotBackup)?;
    if !(1..=BACKUP_VERSION).contains(&header.version) {
        return Err(ImportError::UnsupportedBackupVersion(header.version));
    }
    Ok((input, bytes, header))
}

/// A backup, with its key if it is encrypted.
pub(crate) struct BackupFile {
    pub path: PathBuf,
    /// The hash of the header, which has the time of the backup and its random key ID.
    pub id: String,
    pub base_id: Option<String>,
    pub position: Option<String>,
    pub token_proof_key: Option<String>,
    key: Option<DataKey>,
}

impl BackupFile {
    /// Takes the key from `keys` if they are given, and otherwise from the member.
    pub async fn open(
        client: &Client,
        path: &Path,
        keys: Option<&StorageKeys>,
    ) -> Result<Self, ImportError> {
        let (_, bytes, header) = read_header(path)?;
        let key = match header.key_id.as_deref().map(DataKeyId::from_hex) {
            Some(Some(id)) => Some(find_backup_key(client, keys, id).await?),
            Some(None) => return Err(create_damage_error(1, "key_id is malformed")),
            None => None,
        };
        let path = path.to_owned();
        Ok(Self {
            path,
            id: blake3::hash(&bytes).to_hex().to_string(),
            base_id: header.base_id,
            position: header.position,
            token_proof_key: header.token_proof_key,
            key,
        })
    }
}

pub(crate) fn create_damage_error(line: u64, cause: &str) -> ImportError {
    ImportError::DamagedBackup {
        line,
        cause: cause.to_owned(),
    }
}

fn convert_read_error(error: io::Error, line: u64) -> ImportError {
    match error.kind() {
        io::ErrorKind::InvalidData => {
            create_damage_error(line, "the encrypted content is altered or incomplete")
        }
        _ => ImportError::Read(error),
    }
}

/// Reads the lines between the header and the checksum, and verifies both.
pub(crate) struct BackupReader {
    input: Box<dyn BufRead + Send>,
    hasher: blake3::Hasher,
    line: u64,
    is_finished: bool,
    pub token_line: Option<TokenLine>,
    /// Those that [`Self::read_batch`] has passed.
    pub disputes: Vec<EncryptedDisputes>,
    /// Whether [`Self::read_batch`] has passed any statistics.
    pub has_statistics: bool,
}

impl BackupReader {
    pub fn open(file: &BackupFile) -> Result<Self, ImportError> {
        let (input, bytes, header) = read_header(&file.path)?;
        let mut reader = Self {
            input: match &file.key {
                Some(key) => Box::new(BufReader::new(DecryptingReader::new(input, &bytes, key))),
                None => Box::new(input),
            },
            hasher: blake3::Hasher::new(),
            line: 1,
            is_finished: false,
            token_line: None,
            disputes: Vec::new(),
            has_statistics: false,
        };
        reader.hasher.update(&bytes);
        if header.has_tokens || header.version == 2 {
            let bytes = reader.read_line(MAX_TOKEN_LINE_BYTES)?;
            reader.hasher.update(&bytes);
            let token_line = serde_json::from_slice(&bytes)
                .map_err(|_| create_damage_error(reader.line, "expected the API tokens"))?;
            reader.token_line = Some(token_line);
        }
        Ok(reader)
    }

    fn read_line(&mut self, max_bytes: u64) -> Result<Vec<u8>, ImportError> {
        let mut bytes = Vec::new();
        let mut limited = self.input.by_ref().take(max_bytes);
        self.line += 1;
        let result = limited.read_until(b'\n', &mut bytes);
        result.map_err(|error| convert_read_error(error, self.line))?;
        Ok(bytes)
    }

    /// Returns the next line that is a valid entry, without verifying the checksum.
    pub fn read_unverified_entry(&mut self) -> Result<Option<Entry>, ImportError> {
        loop {
            let bytes = match self.read_line(MAX_LINE_BYTES) {
                Err(ImportError::DamagedBackup { .. }) => continue,
                result => result?,
            };
            match serde_json::from_slice(&bytes) {
                Ok(entry) => return Ok(Some(entry)),
                Err(_) if bytes.is_empty() => return Ok(None),
                Err(_) => {}
            }
        }
    }

    /// Returns the next line of statistics of a file whose checksum has been verified.
    pub fn read_statistics(&mut self) -> Result<Option<StatisticsRestore>, ImportError> {
        loop {
            let bytes = self.read_line(MAX_LINE_BYTES)?;
            if bytes.is_empty() {
                return Ok(None);
            } else if bytes.starts_with(STATISTICS_PREFIX) {
                return match serde_json::from_slice(&bytes) {
                    Ok(Entry::Statistics(restore)) => Ok(Some(restore)),
                    _ => Err(create_damage_error(
                        self.line,
                        "expected rows of statistics",
                    )),
                };
            }
        }
    }

    pub fn read_batch(&mut self) -> Result<Option<Vec<Line>>, ImportError> {
        let mut lines = Vec::new();
        while !self.is_finished && lines.len() < BATCH_IDENTIFIERS {
            let bytes = self.read_line(MAX_LINE_BYTES)?;
            let remaining =
                (self.input.fill_buf()).map_err(|error| convert_read_error(error, self.line))?;
            self.is_finished = remaining.is_empty();
            if !self.is_finished {
                self.hasher.update(&bytes);
                if bytes.starts_with(br#"{"disputes""#)
                    && let Ok(Entry::Disputes(disputes)) = serde_json::from_slice(&bytes)
                {
                    self.disputes.push(disputes);
                } else if bytes.starts_with(STATISTICS_PREFIX) {
                    self.has_statistics = true;
                } else {
                    lines.push((self.line, bytes));
                }
                continue;
            }
            let cause = match serde_json::from_slice(&bytes) {
                Ok(Entry::Blake3(hash)) if hash == self.hasher.finalize().to_hex().as_str() => {
                    break;
                }
                Ok(Entry::Blake3(_)) => "the checksum does not match the preceding lines",
                _ => "the last line is not the checksum, so the file is incomplete",
            };
            return Err(create_damage_error(self.line, cause));
        }
        Ok((!lines.is_empty()).then_some(lines))
    }
}
