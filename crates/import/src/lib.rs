//! Bulk transfer of a member's reports: import from CSV and JSON Lines, export, backup, restore.
//! Also the screening of a file, which reads it as an import does.
//!
//! Every operation streams, so its memory does not depend on the number of reports. Only a restore of
//! several files remembers each report that the later ones amend.
//! `docs/import.md` describes the file formats.

mod backup;
mod backup_audit;
mod backup_base;
mod backup_encryption;
mod backup_file;
mod backup_follow;
mod backup_levels;
mod backup_replacement;
mod backup_statistics;
mod backup_tokens;
mod backup_writer;
mod checkpoint;
mod error;
mod export;
mod former_reports;
mod import;
mod output;
mod quota_pacer;
mod read;
mod rebuild_details;
mod rejections;
mod restore;
mod restore_budget;
mod restore_entries;
mod restore_plan;
mod restore_revisions;
mod screen;
mod spreadsheet;
mod store_identity;
mod upload;

pub use backup::{BackupEncryption, BackupOptions, BackupSummary, create_backup, write_backup};
pub use backup_file::BACKUP_VERSION;
pub use backup_follow::{FollowEvent, follow_backup};
pub use error::ImportError;
pub use export::{ExportSummary, export_reports};
pub use import::{ImportJob, ImportSummary, import_file};
pub use output::AtomicFile;
pub use read::{
    CategoryLabel, ColumnMapping, ColumnRule, DateOrder, DecimalSeparator, DevicePattern,
    DroppedCell, Field, Format, IdentifierReader, MappingDraft, ParsedReport, ReadOptions,
    Rejection, ReportReader, SkippedRows, parse_category, parse_delimiter, parse_time_zone,
    parse_timestamp,
};
pub use restore::{BackupSource, RestoreSummary, restore_backup};
pub use screen::{ScreenJob, ScreenProgress, ScreenSummary, screen_file};
pub use upload::{DEFAULT_CONCURRENCY, OutcomeCounts};
