//! `nilhaven export`: writes a member's reports in a format that import reads.

use std::io::BufWriter;
use std::path::PathBuf;

use anyhow::{bail, ensure};
use nilhaven_import::{AtomicFile, ExportSummary, Format, export_reports};
use serde_json::json;

use crate::connection::{ConnectionArgs, block_on};
use crate::output::{create_progress_bar, print_result};
use crate::standard_streams::is_standard_output;

#[derive(clap::Args)]
pub struct ExportArgs {
    /// The file to write. [default: standard output]
    file: Option<PathBuf>,
    /// [default: from the file's extension, or else jsonl]
    #[arg(long)]
    format: Option<Format>,
    /// Replace FILE if it exists.
    #[arg(long, requires = "file")]
    overwrite: bool,
    /// Continue even if the node cannot rule out that its data directory is old, which needs the aggregators.
    #[arg(long)]
    unverified: bool,
    /// Print the number of reports in FILE as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_export(args: ExportArgs) -> anyhow::Result<()> {
    let client = (args.connection.create_client()?).with_unverified_export(args.unverified);
    let format = select_format(&args)?;
    block_on(async {
        let Some(path) = args.file.as_ref().filter(|path| !is_standard_output(path)) else {
            let mut stdout = BufWriter::new(std::io::stdout().lock());
            warn_of_suspensions(export_reports(&client, format, &mut stdout, |_| {}).await?);
            return Ok(());
        };
        let has_content = path
            .metadata()
            .is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0);
        ensure!(
            args.overwrite || !has_content,
            "{} already exists; pass --overwrite to replace it",
            path.display()
        );
        let mut file = AtomicFile::create(path)?;
        let progress = create_progress_bar("{spinner} {human_pos} reports");
        let on_progress = move |count| progress.set_position(count);
        let summary = export_reports(&client, format, &mut file, on_progress).await?;
        file.commit()?;
        warn_of_suspensions(summary);
        let count = summary.report_count;
        let text = format!("exported {count} reports to {}", path.display());
        print_result(args.json, &json!({"reports": count}), &text)
    })
}

fn warn_of_suspensions(summary: ExportSummary) {
    if summary.suspended_count > 0 {
        eprintln!(
            "warning: disputes suspend identifiers in {} of the reports; only `nilhaven import --rebuild` at this member keeps that, and any other import rejects those reports",
            summary.suspended_count
        );
    }
}

fn select_format(args: &ExportArgs) -> anyhow::Result<Format> {
    let path = args
        .file
        .as_deref()
        .filter(|path| path.extension().is_some());
    match (args.format.or(path.and_then(Format::from_path)), path) {
        (Some(format), _) => Ok(format),
        (None, None) => Ok(Format::JsonLines),
        (None, Some(path)) => bail!(
            "the extension of {} is not .csv or .jsonl; change it or pass --format",
            path.display()
        ),
    }
}
