//! `nilhaven backup` and `nilhaven restore`.

use std::path::PathBuf;

use anyhow::ensure;
use nilhaven_client::api::TokenRestoreReceipt;
use nilhaven_import::{BackupSummary, create_backup, restore_backup};

use super::accept_loss::NEW_HISTORY_MESSAGE;
use super::import::{UploadArgs, format_outcomes};
use crate::connection::{ConnectionArgs, block_on};
use crate::output::{create_progress_bar, print_result};

#[derive(clap::Args)]
pub struct BackupArgs {
    /// The file to write. It contains plaintext identifiers.
    file: PathBuf,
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
    /// A file from `nilhaven backup`.
    file: PathBuf,
    #[command(flatten)]
    upload: UploadArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_backup(args: BackupArgs) -> anyhow::Result<()> {
    let client = (args.connection.create_client()?).with_unverified_export(args.unverified);
    let progress = create_progress_bar("{spinner} {human_pos} reports");
    let on_progress = move |count| progress.set_position(count);
    let summary = block_on(async { Ok(create_backup(&client, &args.file, on_progress).await?) })?;
    let BackupSummary {
        reports,
        retractions,
        tokens_omitted,
    } = summary;
    if tokens_omitted {
        eprintln!("warning: the node's release cannot export API tokens, so the backup has none");
    }
    let path = args.file.display();
    let text = format!("wrote {reports} reports and {retractions} retractions to {path}");
    print_result(args.json, &summary, &text)
}

pub fn run_restore(args: RestoreArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let progress = create_progress_bar("{wide_bar} {human_pos}/{human_len}  ETA {eta}");
    let on_progress = move |completed_count, entry_count| {
        progress.set_length(entry_count);
        progress.set_position(completed_count);
    };
    let concurrency = args.upload.concurrency.into();
    let summary = block_on(async {
        Ok(restore_backup(&client, &args.file, concurrency, on_progress).await?)
    })?;
    let new_history = (summary.new_history).then(|| format!("\n{NEW_HISTORY_MESSAGE}"));
    let text = format!(
        "{}\nretractions: {}{}{}",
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
        "the member has other content under {} report IDs, and keeps it; they include {:?}",
        summary.reports.conflicts,
        summary.first_conflicts
    );
    Ok(())
}

fn format_tokens(receipt: &TokenRestoreReceipt) -> String {
    if !receipt.same_owner {
        return "\nAPI tokens: not restored, because the backup is of another member or consortium"
            .to_owned();
    }
    let mut text = format!("\nactive API tokens: {}", receipt.active.join(", "));
    if !receipt.rejected.is_empty() {
        text += "\nAPI tokens that the member has revoked or replaced: ";
        text += &receipt.rejected.join(", ");
    }
    text
}
