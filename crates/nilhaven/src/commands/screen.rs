//! `nilhaven screen`: gets a verdict for every row of a CSV or JSON Lines file.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::ensure;
use nilhaven_client::Client;
use nilhaven_import::{
    Format, IdentifierReader, ReadOptions, ScreenJob, ScreenProgress, ScreenSummary, SkippedRows,
    screen_file,
};
use serde::Serialize;

use super::import::{ColumnArgs, explain_open_error, print_layout};
use crate::connection::{ConnectionArgs, block_on};
use crate::output::{create_progress_bar, print_result};
use crate::standard_streams::InputFile;

/// How often progress is printed if standard error is not a terminal.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct ScreenArgs {
    /// A CSV file with a header row, or a JSON Lines file; - is standard input.
    file: PathBuf,
    /// The CSV file that gets every row with its verdict.
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Also list the rows whose verdict or flagged_by differs from this earlier result. It may be --output.
    #[arg(long, value_name = "FILE")]
    changes_since: Option<PathBuf>,
    /// Where to list them. [default: --output with the extension changes.csv]
    #[arg(long, value_name = "FILE", requires = "changes_since")]
    changes: Option<PathBuf>,
    /// Call a row with an invalid identifier clear if its valid ones are.
    #[arg(long)]
    skip_invalid: bool,
    /// Queries of 8 identifiers in flight.
    #[arg(long, value_name = "N", default_value_t = 256, value_parser = clap::value_parser!(u16).range(1..=4096))]
    concurrency: u16,
    /// Stop after this many seconds without any complete verdict.
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = clap::value_parser!(u32).range(1..))]
    stall_timeout_s: u32,
    /// Print the totals as JSON.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    columns: ColumnArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(Serialize)]
struct ScreenOutput<'a> {
    #[serde(flatten)]
    summary: &'a ScreenSummary,
    #[serde(flatten)]
    skipped: SkippedRows,
    changes_file: Option<&'a Path>,
    elapsed_s: f64,
}

pub fn run_screen(args: ScreenArgs) -> anyhow::Result<()> {
    let mut config = args.connection.load_config()?;
    // The screening repeats a refused query itself, after a backoff.
    config.provisional_refusal_retries = 0;
    let mapping_path = args.columns.mapping.clone();
    let mut options = args.columns.extend_options(ReadOptions::default())?;
    options.format = options.format.or(Format::from_path(&args.file));
    let input = InputFile::open(&args.file)?;
    let start = Instant::now();
    let reader = IdentifierReader::open(&input.path, options)
        .map_err(|error| explain_open_error(error, &input, mapping_path.as_deref()))?;
    let (skipped, row_count) = (reader.skipped_rows().clone(), reader.row_count());
    print_layout(reader.column_summary(), &skipped);
    let changes_path = (args.changes).unwrap_or_else(|| args.output.with_extension("changes.csv"));
    let client = Client::new(config)?;
    let mut job = ScreenJob {
        input_path: input.path.clone(),
        output_path: args.output,
        comparison_paths: args.changes_since.map(|path| (path, changes_path)),
        destination: String::new(),
        skip_invalid: args.skip_invalid,
        concurrency: args.concurrency.into(),
        stall_timeout: Duration::from_secs(args.stall_timeout_s.into()),
    };

    let bar = create_progress_bar("{bar:30} {percent}%  ETA {eta}  {wide_msg}");
    bar.set_length(row_count);
    let mut logged_at = Instant::now();
    let on_progress = |progress: ScreenProgress| {
        let message = format_progress(&progress, row_count, start.elapsed());
        if bar.is_hidden() && logged_at.elapsed() >= LOG_INTERVAL {
            logged_at = Instant::now();
            eprintln!("{message}");
        }
        bar.set_position(progress.summary.rows);
        bar.set_message(message);
    };
    let result = block_on(async {
        // A checkpoint holds under any of the member's tokens and URLs.
        let node = client.get_status().await?.node;
        job.destination =
            (node.store.and_then(|store| store.history_id)).unwrap_or(node.manifest_hash);
        Ok(screen_file(&client, reader, &job, on_progress).await?)
    });
    drop(bar);
    let summary = match result {
        Err(error) if job.get_checkpoint_path().exists() => {
            return Err(error.context("the screening stopped; the same command resumes it"));
        }
        result => result?,
    };
    let output = ScreenOutput {
        summary: &summary,
        skipped,
        changes_file: job.comparison_paths.as_ref().map(|paths| &*paths.1),
        elapsed_s: start.elapsed().as_secs_f64(),
    };
    print_result(args.json, &output, &format_output(&output))?;
    let (count, path) = (summary.invalid, job.output_path.display());
    ensure!(
        count == 0,
        "rows without a verdict: {count}, marked invalid in {path}; all other rows are screened"
    );
    Ok(())
}

fn format_progress(progress: &ScreenProgress, row_count: u64, elapsed: Duration) -> String {
    let summary = progress.summary;
    let state = match &progress.stall_cause {
        Some(cause) => format!("retrying: {cause}"),
        None => format!(
            "{:.0} identifiers/s",
            progress.answered_identifiers as f64 / elapsed.as_secs_f64()
        ),
    };
    let flagged_count = summary.suspicious + summary.known_fraud;
    format!(
        "{} of {row_count} rows, {flagged_count} flagged, {state}",
        summary.rows
    )
}

fn format_output(output: &ScreenOutput) -> String {
    let summary = output.summary;
    let mut lines = Vec::from_iter(
        (summary.resumed_after_line).map(|line| format!("resumed after line {line}")),
    );
    lines.push(format!(
        "{} rows, {} identifiers, {:.1} s",
        summary.rows, summary.identifiers, output.elapsed_s
    ));
    lines.push(format!(
        "verdicts: {} clear, {} suspicious, {} known_fraud, {} invalid",
        summary.clear, summary.suspicious, summary.known_fraud, summary.invalid
    ));
    for (count, caveat) in [
        (summary.may_include_expired, "with expired reports"),
        (
            summary.may_use_former_report_age,
            "by a former maximum report age",
        ),
    ] {
        if count > 0 {
            lines.push(format!("verdicts possibly {caveat}: {count}"));
        }
    }
    if let Some((count, path)) = summary.changed.zip(output.changes_file) {
        lines.push(format!(
            "changed rows: {count}, listed in {}",
            path.display()
        ));
    }
    lines.join("\n")
}
