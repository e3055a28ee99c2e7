//! The lines of a backup file, and its reader.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use jiff::Timestamp;
use nilhaven_api::{
    AuditEntry, AuditPosition, EncryptedDisputes, PurgedRevision, StatisticsRestore,
};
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
pub const BACKUP_VERSION: u32 = nilhaven_api::BACKUP_VERSION;
pub(crate) const FORMAT_NAME: &str = "nilhaven-backup";
/// Exceeds the largest page of disputes that release 0.6.0 wrote, of 6.5 MB.
pub(crate) const MAX_LINE_BYTES: u64 = 8 << 20;
/// A batch ends with the line that reaches this size.
const BATCH_BYTES: usize = 2 << 20;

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
    /// In that directory, the [`BackupFile::id`] of the previous file. Like the next fields, it is new in version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_id: Option<String>,
    /// In a full backup, the [`BackupFile::id`] of the full ones that it has replaced, from the newest.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replaced_ids: Vec<String>,
    /// See [`nilhaven_api::TokenBackup::owner`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub owner: Option<String>,
    /// See [`nilhaven_api::StoreState::history_id`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub history_id: Option<String>,
    /// The last entry of the audit log that this file, its base or a previous file has.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub audit_head: Option<AuditPosition>,
}

/// A line after the header.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Entry {
    Report(Box<BackupReport>),
    /// The ID of a retracted report, whose content is not kept.
    Retracted(String),
    /// A retraction that only a purge has made. It is new in version 4.
    Purged(PurgedRevision),
    /// These lines follow all reports. A differential backup has all of them too.
    Disputes(EncryptedDisputes),
    /// These lines follow the disputes, in the order of the rows' keys.
    Statistics(StatisticsRestore),
    /// These lines follow the statistics, in the order of the log.
    Audit(Box<AuditEntry>),
    /// The last line: the hash of all preceding bytes, in hexadecimal.
    Blake3(String),
}

/// The variant of an [`Entry`], which is known without parsing its line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum LineKind {
    Report,
    Retraction,
    Disputes,
    Statistics,
    Audit,
}

impl LineKind {
    /// A line of no known kind is a report, whose parser names the damage.
    pub fn from_line(bytes: &[u8]) -> Self {
        let prefixes = [
            (&br#"{"retracted""#[..], Self::Retraction),
            (br#"{"purged""#, Self::Retraction),
            (br#"{"disputes""#, Self::Disputes),
            (br#"{"statistics""#, Self::Statistics),
            (br#"{"audit""#, Self::Audit),
        ];
        (prefixes.into_iter())
            .find(|(prefix, _)| bytes.starts_with(prefix))
            .map_or(Self::Report, |(_, kind)| kind)
    }
}

pub(crate) fn parse_entry((line, bytes): &Line) -> Result<Entry, ImportError> {
    serde_json::from_slice(bytes).map_err(|_| create_damage_error(*line, "expected an entry"))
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

/// Reads a shared file at an offset of its own.
struct FileCursor {
    file: Arc<File>,
    offset: u64,
}

impl Read for FileCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.file.read_at(buffer, self.offset)?;
        self.offset += byte_count as u64;
        Ok(byte_count)
    }
}

fn open_regular_file(path: &Path) -> Result<Arc<File>, ImportError> {
    let metadata = path.metadata().map_err(ImportError::for_file(path))?;
    if !metadata.is_file() {
        return Err(ImportError::NotRegularFile(path.to_owned()));
    }
    Ok(File::open(path)
        .map_err(ImportError::for_file(path))?
        .into())
}

fn compute_file_id(header_bytes: &[u8]) -> String {
    blake3::hash(header_bytes).to_hex().to_string()
}

/// Returns `file` after its header, and that header.
fn read_header(file: Arc<File>) -> Result<(BufReader<FileCursor>, Vec<u8>, Header), ImportError> {
    let mut input = BufReader::with_capacity(64 << 10, FileCursor { file, offset: 0 });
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
    pub header: Header,
    key: Option<DataKey>,
    /// While it is open, every reader gets the same contents, even if `path` is replaced.
    handle: Option<Arc<File>>,
}

impl BackupFile {
    /// Takes the key from `keys` if they are given, and otherwise from the member.
    pub async fn open(
        client: &Client,
        path: &Path,
        keys: Option<&StorageKeys>,
    ) -> Result<Self, ImportError> {
        let handle = open_regular_file(path)?;
        let (_, bytes, header) = read_header(handle.clone())?;
        let key = match header.key_id.as_deref().map(DataKeyId::from_hex) {
            Some(Some(id)) => Some(find_backup_key(client, keys, id).await?),
            Some(None) => return Err(create_damage_error(1, "key_id is malformed")),
            None => None,
        };
        let path = path.to_owned();
        Ok(Self {
            path,
            id: compute_file_id(&bytes),
            header,
            key,
            handle: Some(handle),
        })
    }

    /// Frees the file descriptor. A reader then fails if the file has been replaced.
    pub fn close_handle(&mut self) {
        self.handle = None;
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
}

impl BackupReader {
    pub fn open(file: &BackupFile) -> Result<Self, ImportError> {
        let handle = (file.handle.clone()).map_or_else(|| open_regular_file(&file.path), Ok)?;
        let (input, bytes, header) = read_header(handle)?;
        if compute_file_id(&bytes) != file.id {
            return Err(ImportError::BackupReplaced(file.path.clone()));
        }
        let mut reader = Self {
            input: match &file.key {
                Some(key) => Box::new(BufReader::new(DecryptingReader::new(input, &bytes, key))),
                None => Box::new(input),
            },
            hasher: blake3::Hasher::new(),
            line: 1,
            is_finished: false,
            token_line: None,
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

    /// Returns the next line that is a valid entry of `kind`, without verifying the checksum.
    pub fn read_unverified_entry(&mut self, kind: LineKind) -> Result<Option<Entry>, ImportError> {
        loop {
            let bytes = match self.read_line(MAX_LINE_BYTES) {
                Err(ImportError::DamagedBackup { .. }) => continue,
                result => result?,
            };
            if bytes.is_empty() {
                return Ok(None);
            }
            if LineKind::from_line(&bytes) == kind
                && let Ok(entry) = serde_json::from_slice(&bytes)
                && !matches!(entry, Entry::Blake3(_))
            {
                return Ok(Some(entry));
            }
        }
    }

    /// Returns the next lines that have one of `kinds`.
    pub fn read_batch(&mut self, kinds: &[LineKind]) -> Result<Option<Vec<Line>>, ImportError> {
        let (mut lines, mut byte_count) = (Vec::new(), 0);
        while !self.is_finished && lines.len() < BATCH_IDENTIFIERS && byte_count < BATCH_BYTES {
            let bytes = self.read_line(MAX_LINE_BYTES)?;
            let remaining =
                (self.input.fill_buf()).map_err(|error| convert_read_error(error, self.line))?;
            self.is_finished = remaining.is_empty();
            if !self.is_finished {
                self.hasher.update(&bytes);
                if kinds.contains(&LineKind::from_line(&bytes)) {
                    byte_count += bytes.len();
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
