//! Verifies the files of a restore, and finds out what they contain.

use std::{collections::HashSet, sync::Arc};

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
    /// From the oldest to the newest. There is at least one.
    files: Vec<VerifiedFile>,
    pub revisions: Arc<RevisionSelection>,
    /// The tokens and revocations of all files.
    pub token_line: Option<TokenLine>,
    /// The number of reports and retractions.
    pub entry_count: u64,
}

impl RestorePlan {
    /// Reads `files`, which start with the oldest. It blocks.
    pub fn create(files: Vec<BackupFile>) -> Result<Self, ImportError> {
        let mut revisions = RevisionSelection::default();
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
                    if matches!(kind, Report | Statistics) && !revisions.is_empty() {
                        let entry: Entry = parse_entry(line)?;
                        revisions.add_entry(&entry);
                    }
                }
            }
            if let Some(mut newer) = reader.token_line {
                token_line.inspect(|older| newer.add_older_tokens(older));
                token_line = Some(newer);
            }
            verified_files.push(VerifiedFile { file, kinds });
        }
        Ok(Self {
            files: verified_files,
            revisions: revisions.into(),
            token_line,
            entry_count,
        })
    }

    /// Returns the files that have a line of `kind`, from the oldest.
    pub fn list_files_with(&self, kind: LineKind) -> impl Iterator<Item = &BackupFile> {
        let files = self.files.iter();
        files.filter_map(move |verified| verified.kinds.contains(&kind).then_some(&verified.file))
    }

    /// Returns the order in which the reports and retractions are sent, as files and their kinds of lines.
    ///
    /// The retractions of later files precede every report. Those of the first file need not, since
    /// a later file is written only while the member has them. A later history precedes an earlier
    /// one, so that its content stays if both have used one ID.
    pub fn list_report_passes(&self) -> Vec<(&BackupFile, &'static [LineKind])> {
        let is_first = |file: &BackupFile| file.id == self.files[0].file.id;
        let retractions = (self.list_files_with(Retraction))
            .filter(|file| !is_first(file))
            .map(|file| (file, &[Retraction][..]));
        let histories = (self.files)
            .chunk_by(|left, right| left.file.header.history_id == right.file.header.history_id);
        let reports = histories.rev().flatten().filter_map(|verified| {
            let file = &verified.file;
            match is_first(file) {
                true => Some((file, &[Report, Retraction][..])),
                false => (verified.kinds.contains(&Report)).then_some((file, &[Report][..])),
            }
        });
        retractions.chain(reports).collect()
    }
}
