//! Writes the lines of one backup file.

use std::io::Write;

use jiff::Timestamp;
use nilhaven_api::{Provenance, ReportPage, ReportState};
use nilhaven_client::Client;
use nilhaven_crypto::storage::DataKey;

use crate::{
    BackupEncryption, ImportError,
    backup_encryption::{BodyWriter, generate_backup_key},
    backup_file::{BACKUP_VERSION, Entry, FORMAT_NAME, Header, MAX_LINE_BYTES},
    backup_levels::BackupReport,
    backup_tokens::TokenLine,
    output::write_json_line,
};

/// Returns the header of a full backup without tokens, and a new key if it is encrypted.
pub(crate) async fn create_header(
    client: &Client,
    encryption: BackupEncryption,
) -> Result<(Header, Option<DataKey>), ImportError> {
    let node = client.get_status().await?.node;
    let (key_id, key) = match encryption {
        BackupEncryption::StorageKey => Some(generate_backup_key(client).await?).unzip(),
        BackupEncryption::Plaintext => (None, None),
    };
    let header = Header {
        format: FORMAT_NAME.to_owned(),
        version: BACKUP_VERSION,
        has_tokens: false,
        created_at: None,
        token_proof_key: node.token_proof_key.filter(|_| key.is_some()),
        key_id,
        base_id: None,
        position: None,
        previous_id: None,
        replaced_ids: Vec::new(),
        owner: None,
        history_id: node.store.and_then(|store| store.history_id),
        audit_head: None,
    };
    Ok((header, key))
}

/// Returns the reports and retractions of `page`.
pub(crate) fn list_entries(
    page: ReportPage,
    encryption: BackupEncryption,
) -> impl Iterator<Item = Entry> {
    let proofs = (page.token_proofs.into_iter()).map(move |proof| match encryption {
        BackupEncryption::StorageKey => proof,
        BackupEncryption::Plaintext => Provenance::split_token_proof(&proof).1.to_string(),
    });
    let proofs = proofs.chain(std::iter::repeat(String::new()));
    let entries =
        (page.reports.into_iter().zip(proofs)).map(|(record, proof)| match record.state {
            ReportState::Retracted => Entry::Retracted(record.report.report_id),
            _ => Entry::Report(Box::new(BackupReport::new(record, proof))),
        });
    // Both lists are in the order of the IDs.
    let mut purges = page.purges.into_iter().peekable();
    entries.chain(page.retracted_ids.into_iter().map(move |report_id| {
        let purge = purges.next_if(|purge| purge.report_id == report_id);
        purge.map_or(Entry::Retracted(report_id), Entry::Purged)
    }))
}

pub(crate) struct BackupWriter<W> {
    body: BodyWriter<W>,
    hasher: blake3::Hasher,
}

impl<W: Write> BackupWriter<W> {
    /// Writes `header` with the present time, and `token_line`.
    pub fn start(
        output: W,
        mut header: Header,
        key: Option<&DataKey>,
        token_line: Option<&TokenLine>,
    ) -> Result<Self, ImportError> {
        (header.created_at, header.has_tokens) = (Some(Timestamp::now()), token_line.is_some());
        let mut line = Vec::new();
        write_json_line(&mut line, &header)?;
        let mut writer = Self {
            body: BodyWriter::start(output, &line, key).map_err(ImportError::Write)?,
            hasher: blake3::Hasher::new(),
        };
        writer.hasher.update(&line);
        if let Some(token_line) = token_line {
            line.clear();
            write_json_line(&mut line, token_line)?;
            writer.write_lines(&line)?;
        }
        Ok(writer)
    }

    /// Fails for an entry that no restore could read.
    pub fn write_entry(&mut self, entry: &Entry) -> Result<(), ImportError> {
        let mut line = Vec::new();
        write_json_line(&mut line, entry)?;
        if line.len() as u64 > MAX_LINE_BYTES {
            return Err(ImportError::BackupLineTooLong(line.len()));
        }
        self.write_lines(&line)
    }

    pub fn write_lines(&mut self, lines: &[u8]) -> Result<(), ImportError> {
        self.hasher.update(lines);
        (self.body.write_lines(lines, false)).map_err(ImportError::Write)
    }

    /// Writes the checksum.
    pub fn finish(mut self) -> Result<(), ImportError> {
        let mut line = Vec::new();
        write_json_line(
            &mut line,
            &Entry::Blake3(self.hasher.finalize().to_hex().to_string()),
        )?;
        (self.body.write_lines(&line, true)).map_err(ImportError::Write)
    }
}
