//! A directory of backups that follows the member's changes (journal/design/following-backups.md).
//!
//! Its files are numbered from 1, and are restored in that order. The first is a full backup, and the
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

use nilhaven_api::ReportChanges;
use nilhaven_client::Client;
use nilhaven_crypto::storage::{DataKey, StorageKeys};

use crate::{
    AtomicFile, BackupEncryption, BackupOptions, BackupSummary, ImportError,
    backup::write_entries,
    backup_file::{BackupFile, Entry, Header},
    backup_tokens::TokenLine,
    backup_writer::{BackupWriter, create_header, fetch_dispute_lines, list_entries},
    output::write_json_line,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The last segment is replaced at each change, until it has this size.
const SEGMENT_BYTES: usize = 1 << 20;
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

/// Returns the files of `directory`, in the order of their restore.
pub(crate) async fn open_followed_backups(
    client: &Client,
    directory: &Path,
    keys: Option<&StorageKeys>,
) -> Result<Vec<BackupFile>, ImportError> {
    let mut files = Vec::<BackupFile>::new();
    for number in 1..=count_files(directory)? {
        let file = BackupFile::open(client, &get_file_path(directory, number), keys).await?;
        if file.base_id.as_ref() != files.first().map(|first| &first.id) {
            return Err(ImportError::ForeignFollowedBackup(file.path));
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
    /// The newest line of each report ID.
    lines: BTreeMap<String, Vec<u8>>,
    dispute_lines: Vec<u8>,
}

impl Segment {
    async fn add_changes(
        &mut self,
        client: &Client,
        ReportChanges { summary, mut page }: ReportChanges,
    ) -> Result<(), ImportError> {
        if summary.tokens_changed {
            self.token_line = Some(TokenLine::fetch(client).await?);
        }
        if summary.disputes_changed {
            self.dispute_lines = fetch_dispute_lines(client).await?;
        }
        if self.key.is_none() {
            page.token_proofs.clear();
        }
        for entry in list_entries(page) {
            let mut line = Vec::new();
            write_json_line(&mut line, &entry)?;
            match entry {
                Entry::Report(entry) => self.lines.insert(entry.report.report_id, line),
                Entry::Retracted(report_id) => self.lines.insert(report_id, line),
                Entry::Disputes(_) | Entry::Statistics(_) | Entry::Blake3(_) => None,
            };
        }
        self.header.position = Some(summary.position);
        let mut file = AtomicFile::create(&self.path)?;
        let mut writer = BackupWriter::start(
            &mut file,
            self.header.clone(),
            self.key.as_ref(),
            self.token_line.as_ref(),
        )?;
        for lines in self.lines.values().chain([&self.dispute_lines]) {
            writer.write_lines(lines)?;
        }
        writer.finish()?;
        file.commit()
    }

    fn is_full(&self) -> bool {
        self.lines.values().map(Vec::len).sum::<usize>() + self.dispute_lines.len() >= SEGMENT_BYTES
    }
}

struct Follower<'a> {
    client: &'a Client,
    directory: &'a Path,
    encryption: BackupEncryption,
    /// The directory has every change up to it. `None` until it has been read from the last file.
    position: Option<String>,
    segment: Option<Segment>,
}

impl Follower<'_> {
    /// Saves one page of changes, and returns whether the member has more.
    async fn save_changes(
        &mut self,
        on_event: &mut impl FnMut(FollowEvent),
    ) -> Result<bool, ImportError> {
        if self.position.is_none() {
            self.position = match count_files(self.directory)? {
                0 => None,
                number => self.open_file(number).await?.position,
            };
        }
        let after = self.position.as_deref().unwrap_or_default();
        let changes = self.client.list_report_changes(after).await?;
        let (summary, page) = (changes.summary.clone(), &changes.page);
        if !summary.contiguous {
            self.segment = None;
            self.catch_up(&summary.position, on_event).await?;
        } else if summary.tokens_changed
            || summary.disputes_changed
            || page.reports.len() + page.retracted_ids.len() > 0
        {
            let segment = match self.segment.take_if(|segment| !segment.is_full()) {
                Some(segment) => segment,
                None => self.start_segment().await?,
            };
            self.segment
                .insert(segment)
                .add_changes(self.client, changes)
                .await?;
        }
        self.position = Some(summary.position);
        Ok(summary.has_more || !summary.contiguous)
    }

    async fn open_file(&self, number: usize) -> Result<BackupFile, ImportError> {
        BackupFile::open(self.client, &get_file_path(self.directory, number), None).await
    }

    async fn start_segment(&self) -> Result<Segment, ImportError> {
        let (mut header, key) = create_header(self.client, self.encryption).await?;
        header.base_id = Some(self.open_file(1).await?.id);
        Ok(Segment {
            path: get_file_path(self.directory, count_files(self.directory)? + 1),
            header,
            key,
            token_line: None,
            lines: BTreeMap::new(),
            dispute_lines: Vec::new(),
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
        let (mut file, position) = (AtomicFile::create(&path)?, Some(position.to_owned()));
        let summary = write_entries(self.client, &mut file, options, None, position, drop).await?;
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
        File::create(directory.join("LOCK"))
    };
    let lock = open_directory().map_err(ImportError::for_file(directory))?;
    (lock.try_lock()).map_err(|_| ImportError::FollowerRunning(directory.to_owned()))?;
    let mut follower = Follower {
        client,
        directory,
        encryption,
        position: None,
        segment: None,
    };
    loop {
        match follower.save_changes(&mut on_event).await {
            Ok(true) => continue,
            Ok(false) => on_event(FollowEvent::Current),
            Err(error) if is_transient(&error) => on_event(FollowEvent::Retrying(&error)),
            Err(error) => return Err(error),
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn is_transient(error: &ImportError) -> bool {
    match error {
        ImportError::Client(error) => error.is_transient(),
        error => matches!(error, ImportError::StoreReplaced),
    }
}
