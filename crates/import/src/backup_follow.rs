//! A directory of backups that follows the member's changes (journal/design/following-backups.md).
//!
//! Its files are numbered from 1, and each names the previous one. The first is a full backup, and the
//! others are differential to it. A *segment* has only the changes since the previous file. Where the
//! member no longer has those, the file has all differences instead.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    fs::{self, File},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::Duration,
};

use nilhaven_api::{
    AuditEntry, AuditPosition, HistoryState, ProblemCode, ReportChanges, StatisticsRow,
};
use nilhaven_client::Client;
use nilhaven_crypto::storage::{DataKey, StorageKeys};

use crate::{
    AtomicFile, BackupEncryption, BackupOptions, BackupSummary, ImportError,
    backup::{Continuation, write_entries},
    backup_audit::fetch_audit_page,
    backup_file::{BACKUP_VERSION, BackupFile, Entry, Header},
    backup_statistics::{RowKey, write_statistics_lines},
    backup_tokens::TokenLine,
    backup_writer::{BackupWriter, create_header, list_entries},
    output::write_json_line,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The last segment is replaced at each change, until it has this size.
const SEGMENT_BYTES: u64 = 1 << 20;
const EXTENSION: &str = ".backup";

/// What [`follow_backup`] reports.
#[derive(Debug)]
pub enum FollowEvent<'a> {
    /// A full or differential backup has been written to the path.
    CaughtUp(&'a Path, BackupSummary),
    /// The directory has every change that was acknowledged before the last request.
    Current,
    /// An attempt has failed, and will be repeated.
    Retrying(&'a ImportError),
}

fn get_file_path(directory: &Path, number: usize) -> PathBuf {
    directory.join(format!("{number:08}{EXTENSION}"))
}

/// Fails unless the numbers of the files are consecutive.
fn count_files(directory: &Path) -> Result<usize, ImportError> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(directory).map_err(ImportError::for_file(directory))? {
        let name = entry.map_err(ImportError::for_file(directory))?.file_name();
        let stem = name.to_str().and_then(|name| name.strip_suffix(EXTENSION));
        numbers.extend(stem.and_then(|stem| stem.parse::<usize>().ok()));
    }
    numbers.sort_unstable();
    match (1..)
        .zip(&numbers)
        .find(|(expected, number)| expected != *number)
    {
        Some((expected, _)) => Err(ImportError::FollowedBackupMissing(get_file_path(
            directory, expected,
        ))),
        None => Ok(numbers.len()),
    }
}

/// Returns the files of `directory`, from the oldest.
pub(crate) async fn open_followed_backups(
    client: &Client,
    directory: &Path,
    keys: Option<&StorageKeys>,
) -> Result<Vec<BackupFile>, ImportError> {
    let mut files = Vec::<BackupFile>::new();
    for number in 1..=count_files(directory)? {
        let file = BackupFile::open(client, &get_file_path(directory, number), keys).await?;
        if file.header.base_id.as_ref() != files.first().map(|first| &first.id) {
            return Err(ImportError::ForeignFollowedBackup(file.path));
        }
        if let Some(previous) = files.last_mut() {
            if (file.header.previous_id.as_ref()).is_some_and(|id| *id != previous.id) {
                return Err(ImportError::OutdatedFollowedBackup(previous.path.clone()));
            }
            // A running follower replaces only the last file.
            previous.close_handle();
        }
        files.push(file);
    }
    match files.is_empty() {
        true => Err(ImportError::FollowedBackupMissing(get_file_path(
            directory, 1,
        ))),
        false => Ok(files),
    }
}

/// The contents of the last segment.
struct Segment {
    path: PathBuf,
    header: Header,
    /// Every version of the file has this key. The cipher tolerates the repeated nonces.
    key: Option<DataKey>,
    token_line: Option<TokenLine>,
    /// The line of each report ID and revision. A retraction has revision 0, and replaces the others.
    report_lines: BTreeMap<(String, u64), Vec<u8>>,
    dispute_lines: Vec<u8>,
    statistics_rows: BTreeMap<(RowKey, u64), StatisticsRow>,
    audit_lines: Vec<u8>,
    /// The size of the file's last version.
    byte_count: u64,
}

impl Segment {
    fn add_changes(
        &mut self,
        ReportChanges { summary, page }: ReportChanges,
        audit_entries: Vec<AuditEntry>,
        encryption: BackupEncryption,
    ) -> Result<(), ImportError> {
        for entry in list_entries(page, encryption) {
            let mut line = Vec::new();
            write_json_line(&mut line, &entry)?;
            if let Entry::Report(entry) = entry {
                let key = (entry.report.report_id, entry.report.revision);
                self.report_lines.insert(key, line);
            } else if let Entry::Retracted(report_id)
            | Entry::Purged(nilhaven_api::PurgedRevision { report_id, .. }) = entry
            {
                let keys = (report_id.clone(), 0)..=(report_id.clone(), u64::MAX);
                (self.report_lines.extract_if(keys, |_, _| true)).for_each(drop);
                self.report_lines.insert((report_id, 0), line);
            }
        }
        for disputes in summary.disputes {
            write_json_line(&mut self.dispute_lines, &Entry::Disputes(disputes))?;
        }
        for row in summary.statistics {
            let revision = row.get_outcome().map_or(0, |(record, _)| record.revision);
            (self.statistics_rows).insert((RowKey::from_row(&row), revision), row);
        }
        for entry in audit_entries {
            self.header.audit_head = Some(entry.get_position());
            write_json_line(&mut self.audit_lines, &Entry::Audit(entry.into()))?;
        }
        self.header.position = Some(summary.position);
        Ok(())
    }

    fn write_file(&mut self) -> Result<(), ImportError> {
        let mut file = AtomicFile::create(&self.path)?;
        let mut writer = BackupWriter::start(
            &mut file,
            self.header.clone(),
            self.key.as_ref(),
            self.token_line.as_ref(),
        )?;
        for lines in self.report_lines.values().chain([&self.dispute_lines]) {
            writer.write_lines(lines)?;
        }
        let rows = Vec::from_iter(self.statistics_rows.values().cloned());
        write_statistics_lines(&mut writer, &rows)?;
        writer.write_lines(&self.audit_lines)?;
        writer.finish()?;
        file.commit()?;
        let metadata = self.path.metadata();
        self.byte_count = metadata.map_err(ImportError::for_file(&self.path))?.len();
        Ok(())
    }
}

struct Follower<'a> {
    client: &'a Client,
    directory: &'a Path,
    encryption: BackupEncryption,
    /// The directory has every change up to it. `None` until it has been read from the last file.
    position: Option<String>,
    /// The directory has the audit log up to it.
    audit_head: AuditPosition,
    segment: Option<Segment>,
}

impl Follower<'_> {
    /// Saves one page of changes, and returns whether the member has more.
    async fn save_changes(
        &mut self,
        on_event: &mut impl FnMut(FollowEvent),
    ) -> Result<bool, ImportError> {
        if self.position.is_none()
            && let Some(BackupFile { header, .. }) = self.open_last_file().await?
        {
            self.audit_head = header.audit_head.unwrap_or_default();
            // The segments of earlier versions lack outcomes.
            self.position = header.position.filter(|_| header.version == BACKUP_VERSION);
        }
        let after = self.position.as_deref().unwrap_or_default();
        let changes = self.client.list_report_changes(after).await?;
        let (summary, page) = (&changes.summary, &changes.page);
        if !summary.contiguous {
            (self.segment, self.position) = (None, None);
            self.catch_up(&summary.position, on_event).await?;
            return Ok(true);
        }
        let audit_page = fetch_audit_page(self.client, self.audit_head).await?;
        let position = summary.position.clone();
        let has_more = summary.has_more || audit_page.next_after.is_some();
        let entry_count = page.reports.len()
            + page.retracted_ids.len()
            + summary.disputes.len()
            + summary.statistics.len()
            + audit_page.entries.len();
        if summary.tokens_changed || entry_count > 0 {
            let token_line = match summary.tokens_changed {
                true => Some(TokenLine::fetch(self.client).await?),
                false => None,
            };
            let has_room = |segment: &mut Segment| segment.byte_count < SEGMENT_BYTES;
            let segment = match self.segment.take_if(has_room) {
                Some(segment) => segment,
                None => self.start_segment().await?,
            };
            let segment = self.segment.insert(segment);
            segment.token_line = token_line.or(segment.token_line.take());
            segment.add_changes(changes, audit_page.entries, self.encryption)?;
            segment.write_file()?;
            self.audit_head = segment.header.audit_head.unwrap_or_default();
        }
        self.position = Some(position);
        Ok(has_more)
    }

    async fn open_last_file(&self) -> Result<Option<BackupFile>, ImportError> {
        match count_files(self.directory)? {
            0 => Ok(None),
            number => {
                let path = get_file_path(self.directory, number);
                BackupFile::open(self.client, &path, None).await.map(Some)
            }
        }
    }

    async fn start_segment(&self) -> Result<Segment, ImportError> {
        let first_path = || get_file_path(self.directory, 1);
        let previous = (self.open_last_file().await?)
            .ok_or_else(|| ImportError::FollowedBackupMissing(first_path()))?;
        let (header, key) = create_header(self.client, self.encryption).await?;
        let header = Header {
            base_id: (previous.header.base_id).or_else(|| Some(previous.id.clone())),
            previous_id: Some(previous.id),
            owner: previous.header.owner,
            audit_head: Some(self.audit_head),
            // The changes continue that file, and so are of its history.
            history_id: previous.header.history_id,
            ..header
        };
        Ok(Segment {
            path: get_file_path(self.directory, count_files(self.directory)? + 1),
            header,
            key,
            token_line: None,
            report_lines: BTreeMap::new(),
            dispute_lines: Vec::new(),
            statistics_rows: BTreeMap::new(),
            audit_lines: Vec::new(),
            byte_count: 0,
        })
    }

    /// Writes a backup that has every change up to `position`.
    async fn catch_up(
        &self,
        position: &str,
        on_event: &mut impl FnMut(FollowEvent),
    ) -> Result<(), ImportError> {
        let number = count_files(self.directory)? + 1;
        let [first_path, path] = [1, number].map(|number| get_file_path(self.directory, number));
        let options = BackupOptions {
            encryption: self.encryption,
            base: (number > 1).then_some(&first_path),
        };
        let continuation = Some(Continuation {
            position: position.to_owned(),
            previous_id: self.open_last_file().await?.map(|file| file.id),
            audit_head: self.audit_head,
        });
        let mut file = AtomicFile::create(&path)?;
        let summary =
            write_entries(self.client, &mut file, options, None, continuation, drop).await?;
        file.commit()?;
        on_event(FollowEvent::CaughtUp(&path, summary));
        Ok(())
    }
}

/// Keeps `directory` within about a second of the member, and continues where an earlier call has stopped.
/// It outlasts an outage of the member, and returns only after an error that would recur.
pub async fn follow_backup(
    client: &Client,
    directory: &Path,
    encryption: BackupEncryption,
    mut on_event: impl FnMut(FollowEvent),
) -> Result<Infallible, ImportError> {
    let open_directory = || {
        (fs::DirBuilder::new().recursive(true).mode(0o700)).create(directory)?;
        // The directory and its parents may be new. One that cannot be opened or synced is not.
        for parent in directory.canonicalize()?.ancestors().skip(1) {
            let _ = File::open(parent).and_then(|parent| parent.sync_all());
        }
        File::create(directory.join("LOCK"))
    };
    let lock = open_directory().map_err(ImportError::for_file(directory))?;
    (lock.try_lock()).map_err(|_| ImportError::FollowerRunning(directory.to_owned()))?;
    let mut follower = Follower {
        client,
        directory,
        encryption,
        position: None,
        audit_head: AuditPosition::default(),
        segment: None,
    };
    let mut is_store_current = false;
    loop {
        let was_store_current = std::mem::take(&mut is_store_current);
        match follower.save_changes(&mut on_event).await {
            Ok(true) => continue,
            Ok(false) => on_event(FollowEvent::Current),
            Err(error) if is_transient(&error) => on_event(FollowEvent::Retrying(&error)),
            // Empty or old disks lack the approval, and the real ones may return. Only a refusal
            // between two statuses of a current store is final.
            Err(error) if is_approval_missing(&error) => {
                let store = (client.get_status().await.ok()).and_then(|status| status.node.store);
                is_store_current =
                    store.is_some_and(|store| store.history == Some(HistoryState::Current));
                if was_store_current && is_store_current {
                    return Err(error);
                }
                on_event(FollowEvent::Retrying(&error));
            }
            Err(error) => return Err(error),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn is_approval_missing(error: &ImportError) -> bool {
    matches!(error, ImportError::Client(error)
        if error.get_problem_code() == Some(ProblemCode::ApprovalRequired))
}

fn is_transient(error: &ImportError) -> bool {
    match error {
        ImportError::Client(error) => error.is_transient(),
        error => matches!(error, ImportError::StoreReplaced),
    }
}
