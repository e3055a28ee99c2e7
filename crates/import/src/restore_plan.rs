//! Verifies the files of a restore, and finds out what they contain.

use std::{collections::HashSet, sync::Arc};

use nilhaven_api::BackupVersion;

use crate::{
    ImportError,
    backup_file::{BackupFile, BackupReader, Entry, LineKind, parse_entry},
    backup_tokens::TokenLine,
    restore_revisions::RevisionSelection,
};

use LineKind::{Audit, Disputes, Report, Retraction, Statistics};

struct VerifiedFile {
    file: BackupFile,
    kinds: HashSet<LineKind>,
}

pub(crate) struct RestorePlan {
    /// The full backup, and then the others from the oldest.
    files: Vec<VerifiedFile>,
    /// Whether the full backup has replaced the base of the other file, and so is newer than that.
    is_base_newer: bool,
    pub revisions: Arc<RevisionSelection>,
    /// The tokens and revocations of all files.
    pub token_line: Option<TokenLine>,
    /// The number of reports and retractions.
    pub entry_count: u64,
}

impl RestorePlan {
    /// Reads `files`, which start with the full backup. It blocks.
    pub fn create(files: Vec<BackupFile>) -> Result<Self, ImportError> {
        let is_base_newer =
            (files.get(1)).is_some_and(|file| file.header.base_id.as_ref() != Some(&files[0].id));
        let mut revisions = RevisionSelection::new(is_base_newer);
        for file in files.iter().skip(1) {
            let mut reader = BackupReader::open(file)?;
            while let Some(lines) = reader.read_batch(&[Report, Statistics])? {
                for line in &lines {
                    revisions.track_amendments(&parse_entry(line)?);
                }
            }
        }
        let (mut verified_files, mut entry_count) = (Vec::new(), 0);
        let mut token_line: Option<TokenLine> = None;
        for file in files {
            let (mut reader, mut kinds) = (BackupReader::open(&file)?, HashSet::new());
            while let Some(lines) =
                reader.read_batch(&[Report, Retraction, Disputes, Statistics, Audit])?
            {
                for line in &lines {
                    let kind = LineKind::from_line(&line.1);
                    kinds.insert(kind);
                    entry_count += u64::from(matches!(kind, Report | Retraction));
                    if matches!(kind, Report | Retraction | Statistics) && !revisions.is_empty() {
                        let entry: Entry = parse_entry(line)?;
                        revisions.add_entry(&entry, file.header.version);
                    }
                }
            }
            if let Some(mut newer) = reader.token_line {
                if let Some(mut older) = token_line {
                    if is_base_newer {
                        std::mem::swap(&mut older, &mut newer);
                    }
                    newer.add_older_tokens(&older);
                }
                token_line = Some(newer);
            }
            verified_files.push(VerifiedFile { file, kinds });
        }
        Ok(Self {
            files: verified_files,
            is_base_newer,
            revisions: revisions.into(),
            token_line,
            entry_count,
        })
    }

    /// Returns the backups that the files contain. The last is that of all files together.
    pub fn list_backup_versions(&self, is_followed: bool) -> Vec<BackupVersion> {
        let files = self.files.iter().map(|verified| &verified.file);
        let mut backups = Vec::from_iter(files.map(|file| BackupVersion {
            backup_id: file.id.clone(),
            version: 0,
        }));
        if is_followed {
            // A follower appends files, and replaces the last one, whose audit log grows with each write.
            let audit_head = (self.files.last()).and_then(|last| last.file.header.audit_head);
            let sequence = audit_head.map_or(0, |head| head.sequence.min(u32::MAX.into()));
            backups.truncate(1);
            backups[0].version = (self.files.len() as u64) << 32 | sequence;
        }
        backups
    }

    /// Returns the files that have a line of `kind`, from the oldest.
    pub fn list_files_with(&self, kind: LineKind) -> impl Iterator<Item = &BackupFile> {
        let files = self.files.iter();
        files.filter_map(move |verified| verified.kinds.contains(&kind).then_some(&verified.file))
    }

    /// Like [`Self::list_files_with`], but a later history precedes an earlier one, so that its content
    /// stays if both have used one ID.
    pub fn list_files_by_precedence(&self, kind: LineKind) -> Vec<&BackupFile> {
        let files = Vec::from_iter(self.list_files_with(kind));
        let histories = files.chunk_by(|left, right| {
            self.is_base_newer || left.header.history_id == right.header.history_id
        });
        histories.rev().flatten().copied().collect()
    }

    /// Returns the order in which the reports and retractions are sent, as files and their kinds of lines.
    ///
    /// No retraction follows a report of another file. Those of a single file need no pass of their own.
    pub fn list_report_passes(&self) -> Vec<(&BackupFile, &'static [LineKind])> {
        if let [only] = &self.files[..] {
            return vec![(&only.file, &[Report, Retraction])];
        }
        let retractions = (self.list_files_with(Retraction)).map(|file| (file, &[Retraction][..]));
        let reports = self.list_files_by_precedence(Report).into_iter();
        retractions
            .chain(reports.map(|file| (file, &[Report][..])))
            .collect()
    }
}
