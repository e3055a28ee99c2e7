//! `nilhaven import`: loads reports from a CSV or JSON Lines file.

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, ensure};
use encoding_rs::Encoding;
use jiff::{Timestamp, tz::TimeZone};
use nilhaven_client::api::{Category, IdentifierType, ReportRequest};
use nilhaven_import::{
    CategoryLabel, ColumnMapping, DEFAULT_CONCURRENCY, DateOrder, DecimalSeparator, DevicePattern,
    Format, ImportError, ImportJob, ImportSummary, OutcomeCounts, ReadOptions, ReportReader,
    SkippedRows, import_file, parse_category, parse_delimiter, parse_time_zone, parse_timestamp,
};
use serde::Serialize;

use crate::connection::{ConnectionArgs, block_on};
use crate::output::{create_progress_bar, print_result};
use crate::standard_streams::InputFile;

#[derive(clap::Args)]
pub struct ImportArgs {
    /// A CSV file with a header row, or a JSON Lines file; - is standard input.
    file: PathBuf,
    /// Print the parsed reports as JSON Lines and the rejected rows, and send nothing.
    #[arg(long)]
    dry_run: bool,
    /// Refill a store that has lost its data directories. The member counts again after
    /// `nilhaven accept-loss`, so import every file first.
    #[arg(long)]
    rebuild: bool,
    /// Where to write rejected rows. [default: FILE.rejected.csv]
    #[arg(long, value_name = "FILE")]
    rejected: Option<PathBuf>,
    /// Where to list the cells that --skip-invalid drops. [default: FILE.dropped.csv]
    #[arg(long, value_name = "FILE")]
    dropped: Option<PathBuf>,
    /// Where to keep the position of an unfinished import. [default: FILE.checkpoint]
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    #[command(flatten)]
    upload: UploadArgs,
    #[command(flatten)]
    input: InputArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

/// The options that import shares with restore.
#[derive(clap::Args)]
pub struct UploadArgs {
    /// Batches of 1,000 identifiers in flight.
    #[arg(long, value_name = "N", default_value_t = DEFAULT_CONCURRENCY as u8, value_parser = clap::value_parser!(u8).range(1..))]
    pub concurrency: u8,
    /// Print the totals as JSON.
    #[arg(long)]
    pub json: bool,
}

/// The options that import shares with screen: those that find a file's identifiers.
#[derive(clap::Args)]
#[command(next_help_heading = "Input")]
pub struct ColumnArgs {
    /// Read the column or JSON key NAME as FIELD, such as report_id=Case or iban=Payee. The field
    /// `ignore` skips a column. May be repeated.
    #[arg(long = "column", visible_alias = "map", value_name = "FIELD=NAME")]
    columns: Vec<ColumnMapping>,
    /// A TOML file that maps or ignores each column, and can filter rows. The command writes a draft of
    /// one when it stops at an unknown column.
    #[arg(long, value_name = "FILE")]
    pub mapping: Option<PathBuf>,
    /// [default: from the file's extension or content]
    #[arg(long)]
    format: Option<Format>,
    /// Encoding of a file without a byte-order mark, such as windows-1252.
    #[arg(long, default_value = "utf-8", value_parser = parse_encoding)]
    encoding: &'static Encoding,
    /// CSV delimiter. [default: whichever of comma, semicolon, tab and | yields a header]
    #[arg(long, value_name = "CHARACTER", value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// Line of the CSV header, if several rows may be it. The lines above it are skipped.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    header_line: Option<u64>,
    /// Regular expression that every device ID matches in full, for IDs that look like words or counts.
    #[arg(long, value_name = "REGEX")]
    device_pattern: Option<DevicePattern>,
    /// Identifier type of rows that have none.
    #[arg(long = "type", value_name = "TYPE")]
    identifier_type: Option<IdentifierType>,
    /// Country of phone numbers that have none.
    #[arg(long, value_name = "CODE")]
    country: Option<String>,
}

impl ColumnArgs {
    /// Returns `options` with these options and the mapping file.
    pub fn extend_options(self, options: ReadOptions) -> anyhow::Result<ReadOptions> {
        let mut options = ReadOptions {
            columns: self.columns,
            format: self.format,
            encoding: self.encoding,
            delimiter: self.delimiter,
            header_line: self.header_line,
            device_pattern: self.device_pattern,
            identifier_type: self.identifier_type,
            country: self.country,
            ..options
        };
        if let Some(path) = &self.mapping {
            options.load_mapping(path)?;
        }
        Ok(options)
    }
}

#[derive(clap::Args)]
#[command(next_help_heading = "Input")]
struct InputArgs {
    #[command(flatten)]
    columns: ColumnArgs,
    /// Read the value LABEL of the category column as CATEGORY, such as card_fraud=CNP. May be repeated.
    #[arg(long = "category-label", value_name = "CATEGORY=LABEL")]
    category_labels: Vec<CategoryLabel>,
    /// How to read a date such as 01/02/2024, which is otherwise rejected.
    #[arg(long, value_name = "ORDER")]
    date_order: Option<DateOrder>,
    /// Time zone of dates without an offset, such as Europe/London or +09:00. [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = parse_time_zone, allow_hyphen_values = true)]
    time_zone: Option<TimeZone>,
    /// How to read an amount such as 1.250, which is otherwise rejected.
    #[arg(long, value_name = "SEPARATOR")]
    decimal_separator: Option<DecimalSeparator>,
    /// Category of rows that have none.
    #[arg(long, value_parser = parse_category)]
    category: Option<Category>,
    /// Confirmation time of rows that have none.
    #[arg(long, value_name = "TIME")]
    confirmed_at: Option<String>,
    /// Currency of amounts that have none.
    #[arg(long, value_name = "CODE")]
    currency: Option<String>,
    /// Import a report without its invalid identifiers, if it has a valid one, and list them.
    #[arg(long)]
    skip_invalid: bool,
}

/// Release 0.4.0 read `--confirmed-at` without the other options. Another time would count the rows
/// of a repeated import twice, so a value with two readings is an error.
fn parse_confirmed_at(text: &str, options: &ReadOptions) -> anyhow::Result<Timestamp> {
    let time = parse_timestamp(text, options.date_order, options.get_time_zone())
        .context("invalid value for --confirmed-at")?;
    if let Ok(default_time) = parse_timestamp(text, None, &TimeZone::UTC) {
        ensure!(
            default_time == time,
            "--confirmed-at is ambiguous: pass {time} for its reading under --time-zone and --date-order, or {default_time} to repeat an import of release 0.4.0 or earlier"
        );
    }
    Ok(time)
}

impl TryFrom<InputArgs> for ReadOptions {
    type Error = anyhow::Error;

    fn try_from(args: InputArgs) -> anyhow::Result<Self> {
        let mut options = args.columns.extend_options(Self {
            category_labels: args.category_labels,
            date_order: args.date_order,
            time_zone: args.time_zone,
            decimal_separator: args.decimal_separator,
            category: args.category,
            currency: args.currency,
            skip_invalid: args.skip_invalid,
            ..Self::default()
        })?;
        if let Some(text) = &args.confirmed_at {
            options.confirmed_at = Some(parse_confirmed_at(text, &options)?);
        }
        Ok(options)
    }
}

fn parse_encoding(label: &str) -> anyhow::Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .context("expected an encoding such as utf-8, utf-16le or windows-1252")
}

#[derive(Serialize)]
struct ImportOutput<'a> {
    #[serde(flatten)]
    summary: &'a ImportSummary,
    #[serde(flatten)]
    skipped: SkippedRows,
    rejected_file: Option<&'a Path>,
    dropped_file: Option<&'a Path>,
    elapsed_s: f64,
}

/// Prints how the columns of an input are read, and which of its lines are skipped.
pub fn print_layout(column_summary: &str, skipped: &SkippedRows) {
    eprintln!("columns: {column_summary}");
    if skipped.filtered_rows > 0 {
        eprintln!(
            "rows that the mapping does not keep: {}",
            skipped.filtered_rows
        );
    }
    if skipped.skipped_rows > 0 {
        let lines = Vec::from_iter(skipped.first_skipped_lines.iter().map(u64::to_string));
        let is_complete = lines.len() as u64 == skipped.skipped_rows;
        eprintln!(
            "skipped titles, repeated headers, comments and footers: {}, on lines {}{}",
            skipped.skipped_rows,
            lines.join(", "),
            if is_complete { "" } else { ", ..." }
        );
    }
}

/// Returns the `error` of opening `input`. If columns are undecided, it first writes a draft of the mapping.
pub fn explain_open_error(
    error: ImportError,
    input: &InputFile,
    mapping_path: Option<&Path>,
) -> anyhow::Error {
    match error {
        ImportError::UndecidedColumns(draft) => {
            let advice = draft.save_and_advise(&input.name, mapping_path);
            anyhow::anyhow!("{draft}\nnothing was sent; {advice}")
        }
        error => error.into(),
    }
}

pub fn run_import(args: ImportArgs) -> anyhow::Result<()> {
    let mapping_path = args.input.columns.mapping.clone();
    let mut options = ReadOptions::try_from(args.input)?;
    options.format = options.format.or(Format::from_path(&args.file));
    let input = InputFile::open(&args.file)?;
    let reader = ReportReader::open(&input.path, options)
        .map_err(|error| explain_open_error(error, &input, mapping_path.as_deref()))?;
    let skipped = reader.skipped_rows().clone();
    print_layout(reader.column_summary(), &skipped);
    if args.dry_run {
        return print_reports(reader);
    }
    let config = args.connection.load_config()?;
    // The checkpoint has the ID of the member's store, so it holds under any of its tokens and URLs.
    let mut job = ImportJob::new(&input.name, String::new());
    job.input_path.clone_from(&input.path);
    job.rejected_path = args.rejected.unwrap_or(job.rejected_path);
    job.dropped_path = args.dropped.unwrap_or(job.dropped_path);
    job.checkpoint_path = args.checkpoint.unwrap_or(job.checkpoint_path);
    job.concurrency = args.upload.concurrency.into();
    job.is_rebuild = args.rebuild;
    let client = args.connection.create_client_from(config)?;

    let start = Instant::now();
    let progress = create_progress_bar("{wide_bar} {percent}%  {msg}  ETA {eta}");
    let result = block_on(async {
        let on_progress = |summary: &ImportSummary, completed_bytes, total_bytes| {
            progress.set_length(total_bytes);
            progress.set_position(completed_bytes);
            progress.set_message(format!(
                "{} rows, {} rejected",
                summary.rows, summary.rejected_rows
            ));
        };
        Ok(import_file(&client, reader, &job, on_progress).await?)
    });
    drop(progress);
    let summary = match result {
        Err(error) if job.checkpoint_path.exists() => {
            return Err(error.context("the import stopped; the same command resumes it"));
        }
        result => result?,
    };
    let output = ImportOutput {
        summary: &summary,
        skipped,
        rejected_file: (summary.rejected_rows > 0).then_some(&job.rejected_path),
        dropped_file: (summary.dropped_cells > 0).then_some(&job.dropped_path),
        elapsed_s: start.elapsed().as_secs_f64(),
    };
    print_result(args.upload.json, &output, &format_output(&output))?;
    if args.rebuild {
        eprintln!(
            "after the last file, run `nilhaven accept-loss` so that the member counts again"
        );
    }
    let (count, path) = (summary.rejected_rows, job.rejected_path.display());
    ensure!(
        count == 0,
        "rejected rows: {count}, listed in {path}; all other rows are imported"
    );
    Ok(())
}

fn format_output(
    ImportOutput {
        summary,
        dropped_file,
        elapsed_s,
        ..
    }: &ImportOutput,
) -> String {
    let mut lines = Vec::from_iter(
        summary
            .resumed_after_line
            .map(|line| format!("resumed after line {line}")),
    );
    lines.push(format!(
        "{} rows, {} identifiers, {elapsed_s:.1} s",
        summary.rows, summary.identifiers
    ));
    lines.push(format_outcomes(&summary.reports));
    lines.extend(dropped_file.map(|path| {
        format!(
            "dropped cells: {}, listed in {}",
            summary.dropped_cells,
            path.display()
        )
    }));
    lines.extend(
        summary
            .first_rejections
            .iter()
            .map(|rejection| format!("rejected {rejection}")),
    );
    lines.join("\n")
}

pub fn format_outcomes(counts: &OutcomeCounts) -> String {
    let OutcomeCounts {
        created,
        duplicates,
        retracted,
        conflicts,
    } = counts;
    format!(
        "reports: {created} saved, {duplicates} already saved, {retracted} already retracted, {conflicts} in conflict"
    )
}

fn print_reports(reader: ReportReader) -> anyhow::Result<()> {
    let mut stdout = BufWriter::new(std::io::stdout().lock());
    let mut rejected_count = 0;
    for result in reader {
        match result? {
            Ok(parsed) => {
                for cell in parsed.dropped_cells {
                    writeln!(std::io::stderr(), "dropped a cell on {}", cell.rejection)?;
                }
                let request = ReportRequest::from(parsed.report);
                writeln!(stdout, "{}", serde_json::to_string(&request)?)?;
            }
            Err(rejections) => {
                for rejection in rejections {
                    writeln!(std::io::stderr(), "{rejection}")?;
                    rejected_count += 1;
                }
            }
        }
    }
    stdout.flush()?;
    ensure!(rejected_count == 0, "rejected rows: {rejected_count}");
    Ok(())
}
