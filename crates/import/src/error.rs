//! Errors that stop an operation. An error in one row is a [`crate::Rejection`] instead.

use std::{
    io,
    path::{Path, PathBuf},
};

use nilhaven_client::ClientError;
use nilhaven_crypto::storage::StorageKeyId;

/// A failure of a whole import, export, backup or restore.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message is its documentation")]
pub enum ImportError {
    #[error("cannot access {}", path.display())]
    File { path: PathBuf, source: io::Error },
    #[error("cannot read the input")]
    Read(#[source] io::Error),
    #[error("cannot write the output")]
    Write(#[source] io::Error),
    #[error("cannot use a temporary file; set TMPDIR to a directory with free space")]
    TemporaryFile(#[source] io::Error),
    #[error("{} is not a regular file", .0.display())]
    NotRegularFile(PathBuf),
    #[error(
        "the input, the files of rejected rows and dropped cells, and the checkpoint must be different files"
    )]
    PathsNotDistinct,
    #[error(
        "this output needs a regular file, and cannot be `-`; for a file of that name, pass ./-"
    )]
    StandardOutput,
    #[error("the input is empty")]
    EmptyInput,
    #[error(
        "the input is not text; save a workbook as CSV, decompress an archive, or pass --encoding for UTF-16 without a byte-order mark"
    )]
    BinaryInput,
    #[error("the input is a JSON array; convert it to JSON Lines, for example with jq -c '.[]'")]
    JsonArray,
    #[error(
        "the input is indented JSON; convert it to one object per line, for example with jq -c '.', or jq -c '.data[]' for the array under a key"
    )]
    IndentedJson,
    #[error("the input is a backup; load it with `nilhaven restore`")]
    InputIsBackup,
    #[error("the file has no header and no rows; check --header-line, --delimiter and --format")]
    HeaderNotFound,
    #[error("{0}")]
    UndecidedColumns(Box<crate::MappingDraft>),
    #[error("header on line {line}: {cause}")]
    InvalidHeader { line: u64, cause: String },
    #[error(
        "line {second_line} is a header with other columns than line {first_line}; split the file there, or pass --header-line {second_line} to skip everything above it"
    )]
    HeadersDiffer { first_line: u64, second_line: u64 },
    #[error(
        "line {line} looks like a report, but is above the header on line {header_line}; move the header above it, or pass --header-line {header_line} if it is a title"
    )]
    RowAboveHeader { line: u64, header_line: u64 },
    #[error(
        "line {line} has only words, and may be the header of the rows below it; pass --header-line {line} and --column FIELD=NAME to read only those, or --device-pattern if it is data"
    )]
    UnknownHeader { line: u64 },
    #[error(
        "line {line} may be the title of another section, such as one of cleared cases; split the file there, or delete that line if the rows below it are reports too"
    )]
    SectionTitle { line: u64 },
    #[error("{0}")]
    InvalidMapping(String),
    #[error("the row on line {line} exceeds {max_bytes} bytes; check it for an unclosed quote")]
    RowTooLong { line: u64, max_bytes: usize },
    #[error("the file is not a Nilhaven backup; load CSV or JSON Lines with `nilhaven import`")]
    NotBackup,
    #[error("{} exists and is not a Nilhaven backup, so it is not replaced", .0.display())]
    DestinationNotBackup(PathBuf),
    #[error("the backup has format version {0}, which this release cannot read")]
    UnsupportedBackupVersion(u32),
    #[error("the revocations of API tokens are not all restored; repeat the restore: {0}")]
    RestoreUnfinished(ClientError),
    #[error("the reports are restored, but not the whole audit log; repeat the restore")]
    AuditLogUnfinished(#[source] Box<ImportError>),
    #[error(
        "the reports are restored, but count only after `nilhaven accept-loss{option}` with an admin token: {error}"
    )]
    LossNotAccepted { option: String, error: ClientError },
    #[error(
        "the reports are restored, and the store has started a new history with them, but not every committee of aggregators has recorded that; run `nilhaven accept-loss{option}` once they are reachable: {error}"
    )]
    HistoryUnconfirmed { option: String, error: ClientError },
    #[error(
        "no backup is written, because the member lacks {description} in {}; restore that file first, or move it away if the loss is intended",
        path.display()
    )]
    BackupHasMissingData { path: PathBuf, description: String },
    #[error("{} is not replaced, because another run has written it meanwhile", .0.display())]
    DestinationChanged(PathBuf),
    #[error("{} was replaced while it was being read; run the command again", .0.display())]
    BackupReplaced(PathBuf),
    #[error("no backup is written, because an entry of {0} bytes is too large to be restored")]
    BackupLineTooLong(usize),
    #[error(
        "no node can decrypt the backup's disputes; give the nodes the storage keys of the backup with `nilhaven config renew`, or pass --without-disputes if another member or consortium wrote it"
    )]
    DisputesUnreadable,
    #[error("{} is an outdated copy, which the next file does not continue; copy it again, since `nilhaven backup --follow` rewrites its newest file; nothing was restored", .0.display())]
    OutdatedFollowedBackup(PathBuf),
    #[error("the member's store is not current: {0}")]
    StoreNotCurrent(String),
    #[error(
        "the member's store was restarted or replaced meanwhile, and may lack some of the reports; check `nilhaven status`, and run the command again"
    )]
    StoreReplaced,
    #[error(
        "no backup is written, because the member lacks the report or retraction {report_id:?} of {}; restore that file first, or move it away if the loss is intended",
        path.display()
    )]
    BackupHasMissingReport { path: PathBuf, report_id: String },
    #[error(
        "the backup is encrypted under storage key {0}, which is missing; give this member's nodes its current keys with `nilhaven config renew`, or pass --keys with the organization directory of the member that wrote the backup"
    )]
    BackupKeyMissing(StorageKeyId),
    #[error(
        "{} is not replaced, because no node has its storage key {storage_key}; move it away if another member wrote it",
        path.display()
    )]
    DestinationKeyMissing {
        path: PathBuf,
        storage_key: StorageKeyId,
    },
    #[error("{} is a differential backup; --base needs a full one", .0.display())]
    BaseNotFull(PathBuf),
    #[error("{} is a full backup, so a differential one does not replace it", .0.display())]
    DestinationIsFull(PathBuf),
    #[error(
        "the backup is differential; pass the full backup that it was written against as --base"
    )]
    BaseMissing,
    #[error("{} is not the base of this backup; nothing was restored", .0.display())]
    WrongBase(PathBuf),
    #[error("{} is missing; a directory of `nilhaven backup --follow` needs every file from the first", .0.display())]
    FollowedBackupMissing(PathBuf),
    #[error("{} does not continue the first backup of its directory; nothing was restored", .0.display())]
    ForeignFollowedBackup(PathBuf),
    #[error("cannot lock {}; another `nilhaven backup --follow` may be writing it", .0.display())]
    FollowerRunning(PathBuf),
    #[error("the node returned a malformed backup key")]
    MalformedBackupKey,
    #[error("the backup is damaged at line {line}: {cause}")]
    DamagedBackup { line: u64, cause: String },
    #[error("the node is not a member node with an import quota (import_per_s in the manifest)")]
    NoImportQuota,
    #[error(
        "{0}; unless another import is running, the import budget is used up, which restores and reruns spend too: declare a higher volume with `nilhaven org declare --import-identifiers N`, have the next manifest version published, and run the command again"
    )]
    ImportBudgetExhausted(ClientError),
    #[error(
        "the backup needs up to {required_count} evaluations of identifiers, and the import budget allows at most {remaining_count} more; nothing was restored: declare a higher volume with `nilhaven org declare --import-identifiers N`, have the next manifest version published, and run the command again"
    )]
    RestoreExceedsBudget {
        required_count: u64,
        remaining_count: u64,
    },
    #[error("the node returned {actual} results for {expected} reports")]
    ResultCountMismatch { expected: usize, actual: usize },
    #[error("the node returned {actual} verdicts for {expected} identifiers")]
    VerdictCountMismatch { expected: usize, actual: usize },
    #[error("{} would be overwritten; give the input, the result and the changes different names", .0.display())]
    ScreenPathReused(PathBuf),
    #[error("another screening is writing {}", .0.display())]
    ScreeningRunning(PathBuf),
    #[error("no query has got a complete verdict for {timeout_s} s: {cause}")]
    ScreeningStalled { timeout_s: u64, cause: String },
    #[error("line {line} of {} is not part of a file that `nilhaven screen` has written as --output", path.display())]
    NotScreeningResult { path: PathBuf, line: u64 },
    #[error("{} lacks the column {column:?} of row_key; screen once without --changes-since", path.display())]
    RowKeyMissing { path: PathBuf, column: String },
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl ImportError {
    pub(crate) fn for_file(path: &Path) -> impl Fn(io::Error) -> Self {
        |source| Self::File {
            path: path.to_owned(),
            source,
        }
    }
}
