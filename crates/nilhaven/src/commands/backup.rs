//! `nilhaven backup` and `nilhaven restore`.

use std::io::{BufWriter, Write};
use std::path::PathBuf;

use anyhow::ensure;
use nilhaven_client::api::TokenRestoreReceipt;
use nilhaven_config::{FINGERPRINT_KEY_FILE, read_storage_keys};
use nilhaven_import::{
    BackupEncryption, BackupOptions, BackupSource, BackupSummary, FollowEvent, create_backup,
    follow_backup, restore_backup, write_backup,
};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;

use super::accept_loss::{NEW_HISTORY_MESSAGE, UNFINISHED_RESTORE_MESSAGE};
use super::import::{UploadArgs, format_outcomes};
use crate::connection::{ConnectionArgs, block_on};
use crate::output::{create_progress_bar, print_result};
use crate::standard_streams::{InputFile, is_standard_output};

const PRINTED_CONFLICT_COUNT: usize = 10;
const INTERRUPTED_RESTORE_MESSAGE: &str = "the restore was interrupted; if it has changed a report, verdicts omit this member until you repeat it, or run `nilhaven accept-loss` to continue with the present reports";

#[derive(clap::Args)]
pub struct BackupArgs {
    /// The file to write, or - for standard output. It is encrypted under the member's storage key.
    file: PathBuf,
    /// Write only what differs from this full backup. A restore needs both files.
    #[arg(long, value_name = "FULL")]
    base: Option<PathBuf>,
    /// Treat FILE as a directory, and keep running: write a full backup there, and then the changes of each second.
    #[arg(long, conflicts_with_all = ["base", "unverified", "json"])]
    follow: bool,
    /// Write JSON Lines with readable identifiers, which any member can restore.
    #[arg(long)]
    plaintext: bool,
    /// Continue even if the node cannot rule out that its data directory is old, which needs the aggregators.
    #[arg(long)]
    unverified: bool,
    /// Print the totals as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Args)]
pub struct RestoreArgs {
    /// A file or a directory from `nilhaven backup`, or - for standard input.
    file: PathBuf,
    /// The full backup against which FILE was written, if that is differential.
    #[arg(long, value_name = "FULL")]
    base: Option<PathBuf>,
    /// The organization directory, or a node's keys/, of another member that wrote the backup.
    #[arg(long, value_name = "DIR")]
    keys: Option<PathBuf>,
    /// Leave out the disputes and their suspensions, which no other member or consortium can restore.
    #[arg(long)]
    without_disputes: bool,
    #[command(flatten)]
    upload: UploadArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_backup(args: BackupArgs) -> anyhow::Result<()> {
    let client = (args.connection.create_client()?).with_unverified_export(args.unverified);
    let encryption = match args.plaintext {
        true => BackupEncryption::Plaintext,
        false => BackupEncryption::StorageKey,
    };
    if args.follow {
        ensure!(
            !is_standard_output(&args.file),
            "--follow needs a directory, not standard output"
        );
        let Err(error) = block_on(async {
            Ok(follow_backup(&client, &args.file, encryption, create_event_printer()).await?)
        });
        return Err(error);
    }
    let progress = create_progress_bar("{spinner} {human_pos} reports");
    let on_progress = move |count| progress.set_position(count);
    let base = args.base.as_deref();
    let options = BackupOptions { encryption, base };
    if is_standard_output(&args.file) {
        let mut stdout = BufWriter::new(std::io::stdout().lock());
        let summary = block_on(async {
            Ok(write_backup(&client, &mut stdout, options, on_progress).await?)
        })?;
        match args.json {
            true => eprintln!("{}", serde_json::to_string(&summary)?),
            false => eprintln!("{}", format_summary(&summary, "standard output")),
        }
        return Ok(());
    }
    let summary =
        block_on(async { Ok(create_backup(&client, &args.file, options, on_progress).await?) })?;
    print_result(
        args.json,
        &summary,
        &format_summary(&summary, args.file.display()),
    )
}

/// Prints each event that differs from the previous one to standard error.
fn create_event_printer() -> impl FnMut(FollowEvent) {
    let mut previous_line = String::new();
    move |event| {
        let line = match event {
            FollowEvent::CaughtUp(path, summary) => format_summary(&summary, path.display()),
            FollowEvent::Current => "the backup is current, and follows the changes".to_owned(),
            FollowEvent::Retrying(error) => {
                format!("the backup is falling behind; will retry: {error}")
            }
        };
        if line != previous_line {
            eprintln!("{line}");
            previous_line = line;
        }
    }
}

fn format_summary(summary: &BackupSummary, destination: impl std::fmt::Display) -> String {
    let (reports, retractions) = (summary.reports, summary.retractions);
    format!("wrote {reports} reports and {retractions} retractions to {destination}")
}

pub fn run_restore(args: RestoreArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let progress = create_progress_bar("{wide_bar} {human_pos}/{human_len}  ETA {eta}");
    let on_progress = move |completed_count, entry_count| {
        progress.set_length(entry_count);
        progress.set_position(completed_count);
    };
    let keys = (args.keys)
        .map(|directory| read_storage_keys(&directory.join(FINGERPRINT_KEY_FILE)))
        .transpose()?;
    let input = InputFile::open(&args.file)?;
    let source = BackupSource {
        path: &input.path,
        base: args.base.as_deref(),
        omits_disputes: args.without_disputes,
    };
    let concurrency = args.upload.concurrency.into();
    warn_at_interrupt()?;
    let summary = block_on(async {
        let result = restore_backup(&client, source, keys.as_ref(), concurrency, on_progress).await;
        if result.is_err()
            && let Ok(status) = client.get_status().await
            && (status.node.store).is_some_and(|store| store.restore_unfinished)
        {
            eprintln!("warning: {UNFINISHED_RESTORE_MESSAGE}");
        }
        Ok(result?)
    })?;
    let is_counted = summary.other_unfinished_restores == 0;
    if !is_counted {
        eprintln!(
            "warning: this backup is restored, but not another one: {UNFINISHED_RESTORE_MESSAGE}"
        );
    }
    let new_history =
        (summary.new_history && is_counted).then(|| format!("\n{NEW_HISTORY_MESSAGE}"));
    let disputes = match summary.disputes_skipped {
        true => "\ndisputes: not restored; review the reports that they had suspended",
        false => "",
    };
    let audit_log = match summary.audit_log_skipped {
        true => "\naudit log: not restored, because the backup is of another member or consortium",
        false => "",
    };
    let text = format!(
        "{}\nretractions: {}{disputes}{audit_log}{}{}",
        format_outcomes(&summary.reports),
        summary.retractions,
        new_history.unwrap_or_default(),
        summary
            .tokens
            .as_ref()
            .map(format_tokens)
            .unwrap_or_default()
    );
    print_result(args.upload.json, &summary, &text)?;
    ensure!(
        summary.reports.conflicts == 0,
        "the member has other content under {} report IDs, and keeps it; they include {:?}, and --json lists all",
        summary.reports.conflicts,
        Vec::from_iter(summary.first_conflicts.iter().take(PRINTED_CONFLICT_COUNT))
    );
    ensure!(
        summary.outcome_conflicts == 0,
        "the member has other content for {} outcomes, and keeps it",
        summary.outcome_conflicts
    );
    Ok(())
}

/// Makes SIGINT and SIGTERM print a warning before they end the process. It needs no runtime,
/// which is blocked while a restore verifies its files.
fn warn_at_interrupt() -> std::io::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    std::thread::spawn(move || {
        for signal in signals.forever() {
            // Unlike `eprintln!`, this does not panic if the signal has ended the reader of a pipe too.
            let _ = writeln!(std::io::stderr(), "warning: {INTERRUPTED_RESTORE_MESSAGE}");
            let _ = emulate_default_handler(signal);
        }
    });
    Ok(())
}

fn format_tokens(receipt: &TokenRestoreReceipt) -> String {
    if !receipt.same_owner {
        return "\nAPI tokens: not restored, because the backup is of another member or consortium"
            .to_owned();
    }
    let admins = match receipt.admin_tokens.is_empty() {
        true => "none; set http.recovery_token on one node, restart it, and create one".to_owned(),
        false => receipt.admin_tokens.join(", "),
    };
    let mut text = format!(
        "\nvalid API tokens with the scope admin: {admins}\nactive API tokens: {}",
        receipt.active.join(", ")
    );
    if !receipt.rejected.is_empty() {
        text += "\nAPI tokens that have expired, or that the member has revoked or replaced: ";
        text += &receipt.rejected.join(", ");
    }
    text
}
