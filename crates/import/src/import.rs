//! The import pipeline: read, convert, upload, then record each batch in input order.

use std::{
    collections::HashSet,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    pin::pin,
    sync::{Arc, atomic::Ordering},
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt};
use nilhaven_api::{Provenance, ReportOutcome};
use nilhaven_client::Client;
use serde::{Deserialize, Serialize};

use crate::{
    DEFAULT_CONCURRENCY, DroppedCell, Field, ImportError, OutcomeCounts, ReadOptions, Rejection,
    ReportReader,
    checkpoint::Checkpoint,
    former_reports::reconcile_reports,
    read::RowGroup,
    rebuild_details::{parse_provenance, parse_suspensions},
    rejections::RejectionWriter,
    restore::restore_dispute_page,
    upload::{BATCH_IDENTIFIERS, TokenProof, Uploader, stream_batches},
};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);
/// Bounds the memory of a batch whose rows are long.
const MAX_BATCH_BYTES: usize = 1 << 20;
/// For each batch. At a current store, each such write takes about a second, which concurrent ones share.
const MAX_CONCURRENT_SUSPENSIONS: usize = 32;
const SUMMARY_REJECTION_COUNT: usize = 5;
const CONFLICT_CAUSE: &str = "report_id: a report with this ID and other content is already saved";
const SUSPENSION_CAUSE: &str = "report_suspensions: no node can decrypt it, because it is damaged or of another member; empty the cell to flag the suspended identifiers again";
const UNRESTORED_SUSPENSION_CAUSE: &str = "report_suspensions: a dispute suspends an identifier of this report, which this import would flag again; pass --rebuild at the member that exported it to keep the suspension, or empty the cell to flag the identifier";

/// The files and the destination of one import.
pub struct ImportJob {
    /// The file that the [`ReportReader`] reads.
    pub input_path: PathBuf,
    /// The CSV file of rejected rows. It exists afterwards only if a row was rejected.
    pub rejected_path: PathBuf,
    /// The CSV file of dropped cells. It exists afterwards only if a cell was dropped.
    pub dropped_path: PathBuf,
    /// The checkpoint. It exists afterwards only if the import did not finish.
    pub checkpoint_path: PathBuf,
    /// Text that identifies the receiving member, so that a checkpoint is never used for another.
    /// Only its hash is stored.
    pub destination: String,
    /// Number of batches in flight.
    pub concurrency: usize,
    /// Whether a store that is behind takes the reports. They count once its loss is accepted.
    pub is_rebuild: bool,
}

impl ImportJob {
    /// Creates a job whose other files are beside `input_path`.
    pub fn new(input_path: &Path, destination: String) -> Self {
        Self {
            input_path: input_path.to_owned(),
            rejected_path: input_path.with_added_extension("rejected.csv"),
            dropped_path: input_path.with_added_extension("dropped.csv"),
            checkpoint_path: input_path.with_added_extension("checkpoint"),
            destination,
            concurrency: DEFAULT_CONCURRENCY,
            is_rebuild: false,
        }
    }

    /// Returns the input's length. Rejects paths with which the import would overwrite its input.
    fn check_paths(&self) -> Result<u64, ImportError> {
        let metadata =
            fs::metadata(&self.input_path).map_err(ImportError::for_file(&self.input_path))?;
        if !metadata.is_file() {
            return Err(ImportError::NotRegularFile(self.input_path.clone()));
        }
        let is_input = |path: &Path| {
            fs::metadata(path)
                .is_ok_and(|other| (other.dev(), other.ino()) == (metadata.dev(), metadata.ino()))
        };
        let outputs = HashSet::from([
            &self.rejected_path,
            &self.dropped_path,
            &self.checkpoint_path,
        ]);
        if outputs.iter().any(|path| path.as_os_str() == "-") {
            return Err(ImportError::StandardOutput);
        }
        if outputs.len() < 3 || outputs.iter().any(|path| is_input(path)) {
            return Err(ImportError::PathsNotDistinct);
        }
        Ok(metadata.len())
    }
}

/// Totals of an import, including the runs that it resumed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportSummary {
    /// Non-empty rows below the header.
    pub rows: u64,
    /// Identifiers in the reports that were sent.
    pub identifiers: u64,
    /// The outcomes of those reports.
    #[serde(flatten)]
    pub reports: OutcomeCounts,
    /// Rows in the file of rejected rows, conflicts included.
    pub rejected_rows: u64,
    /// The first few of them.
    pub first_rejections: Vec<Rejection>,
    /// Invalid identifiers that were left out of their reports.
    pub dropped_cells: u64,
    /// The last line that an earlier run completed.
    pub resumed_after_line: Option<u64>,
}

struct Batch {
    groups: Vec<RowGroup>,
    /// Approximate offset of the batch's end in the input.
    end_offset: u64,
}

/// What is recorded of a report after it was sent.
struct SentReport {
    report_id: String,
    identifier_count: usize,
    /// Whether the ID shows that a saved report is the same row, even if its content differs.
    has_spelling_id: bool,
    dropped_cells: Vec<DroppedCell>,
}

/// For each group: its report and outcome, or one rejection per row.
type GroupResult = Result<(SentReport, ReportOutcome), Vec<Rejection>>;

/// Imports the rows of `reader`, resuming from `job`'s checkpoint if it matches.
///
/// `on_progress` gets the totals, the completed bytes and the input's length after each batch.
pub async fn import_file(
    client: &Client,
    mut reader: ReportReader,
    job: &ImportJob,
    mut on_progress: impl FnMut(&ImportSummary, u64, u64),
) -> Result<ImportSummary, ImportError> {
    let input_length = job.check_paths()?;
    let mut uploader = Uploader::connect(client, job.is_rebuild).await?;
    let options = reader.options.clone();
    let store = uploader.identify_store().await?;
    let mut checkpoint = Checkpoint::load(job, &reader, Some(&store.id))?;
    // A store that is being rebuilt publishes nothing, so it has no use for staging.
    if !job.is_rebuild {
        uploader.enable_staging(checkpoint.staged_positions.clone());
    }
    let resume_line = checkpoint.last_line;
    checkpoint.summary.resumed_after_line = (resume_line > 0).then_some(resume_line);
    // Fails before any upload if the directory is not writable.
    checkpoint.save(&job.checkpoint_path)?;
    let header = reader.header.clone();
    let mut rejections =
        RejectionWriter::open(&job.rejected_path, header, checkpoint.rejected_file_bytes)?;
    let header = ["report_id", "cell"].map(str::to_owned).to_vec();
    let mut drops =
        RejectionWriter::open(&job.dropped_path, header, checkpoint.dropped_file_bytes)?;

    let results = stream_batches(move || read_batch(&mut reader, resume_line))
        .map(|batch| async { process_batch(&uploader, batch?, options.clone()).await })
        .buffered(job.concurrency.max(1));
    let mut results = pin!(results);
    let mut saved_at = Instant::now();
    loop {
        let next = results.try_next().await;
        if !matches!(next, Ok(Some(_))) || saved_at.elapsed() >= CHECKPOINT_INTERVAL {
            checkpoint.staged_positions = uploader.list_staged_positions();
            checkpoint.rejected_file_bytes = rejections.sync()?;
            checkpoint.dropped_file_bytes = drops.sync()?;
            checkpoint.save(&job.checkpoint_path)?;
            saved_at = Instant::now();
        }
        let Some((batch, group_results)) = next? else {
            break;
        };
        for (group, result) in batch.groups.iter().zip(group_results) {
            record_group(group, result, &mut checkpoint, &mut rejections, &mut drops)?;
        }
        on_progress(&checkpoint.summary, batch.end_offset, input_length);
    }
    let is_replaced = match uploader.commit_batches().await {
        Ok(()) => store.is_replaced_by(&uploader.identify_store().await?),
        Err(ImportError::StoreReplaced) => true,
        Err(error) => return Err(error),
    };
    fs::remove_file(&job.checkpoint_path).map_err(ImportError::for_file(&job.checkpoint_path))?;
    if is_replaced {
        return Err(ImportError::StoreReplaced);
    }
    Ok(checkpoint.summary)
}

fn read_batch(reader: &mut ReportReader, resume_line: u64) -> Result<Option<Batch>, ImportError> {
    let (mut groups, mut row_count, mut byte_count) = (Vec::new(), 0, 0);
    while row_count < BATCH_IDENTIFIERS
        && byte_count < MAX_BATCH_BYTES
        && let Some(group) = reader.read_group()?
    {
        if group.rows[0].line > resume_line {
            let cells = group.rows.iter().flat_map(|row| &row.cells);
            byte_count += cells
                .map(|cell| size_of::<String>() + cell.len())
                .sum::<usize>();
            row_count += group.rows.len();
            groups.push(group);
        }
    }
    let end_offset = reader.bytes_read.load(Ordering::Relaxed);
    Ok((!groups.is_empty()).then_some(Batch { groups, end_offset }))
}

async fn process_batch(
    uploader: &Uploader,
    batch: Batch,
    options: Arc<ReadOptions>,
) -> Result<(Batch, Vec<GroupResult>), ImportError> {
    let conversion = tokio::task::spawn_blocking(move || {
        let rows = Vec::from_iter(batch.groups.iter().map(|group| group.convert(&options)));
        (batch, rows)
    });
    let (batch, mut rows) = conversion.await.expect("the conversion panicked");
    if !uploader.is_restore {
        for (group, row) in batch.groups.iter().zip(&mut rows) {
            if let Ok(parsed) = row
                && group.parse_value(Field::Suspensions, |_| Ok(())) == Ok(Some(()))
            {
                (parsed.cause_if_new).get_or_insert_with(|| UNRESTORED_SUSPENSION_CAUSE.to_owned());
            }
        }
    }
    reconcile_reports(uploader, &batch.groups, &mut rows).await?;
    let mut provenances = vec![Provenance::default(); rows.len()];
    if uploader.is_restore {
        let valid_indexes = Vec::from_iter((0..rows.len()).filter(|&index| rows[index].is_ok()));
        let groups = &batch.groups;
        let mut results = futures::stream::iter(valid_indexes)
            .map(|index| async move {
                (
                    index,
                    restore_details(&uploader.client, &groups[index]).await,
                )
            })
            .buffer_unordered(MAX_CONCURRENT_SUSPENSIONS);
        while let Some((index, result)) = results.next().await {
            match result? {
                Ok(restored) => provenances[index] = restored,
                Err(rejections) => rows[index] = Err(rejections),
            }
        }
    }
    let (mut reports, mut token_proofs) = (Vec::with_capacity(rows.len()), Vec::new());
    let conversions = Vec::from_iter(rows.into_iter().zip(provenances).map(|(row, provenance)| {
        let mut parsed = row?;
        // Any other import replaces no report.
        if !uploader.is_restore {
            parsed.report.revision = nilhaven_api::FIRST_REVISION;
        }
        let sent = SentReport {
            report_id: parsed.report.report_id.clone(),
            identifier_count: parsed.report.identifiers.len(),
            // No release that derived such IDs saved a level or a victim.
            has_spelling_id: parsed.has_spelling_id
                && parsed.report.level.is_none()
                && parsed.report.victims.is_empty(),
            dropped_cells: parsed.dropped_cells,
        };
        token_proofs.push(TokenProof {
            text: provenance.to_string(),
            unproven_count: sent.identifier_count,
        });
        reports.push(parsed.report);
        Ok::<_, Vec<Rejection>>(sent)
    }));
    let mut outcomes = uploader
        .upload_each_report(reports, token_proofs)
        .await?
        .into_iter();
    let results = (batch.groups.iter().zip(conversions)).map(|(group, conversion)| {
        let sent = conversion?;
        match outcomes.next().expect("each report has an outcome") {
            Ok(outcome) => Ok((sent, outcome)),
            Err(refusal) => Err(group.reject_rows(&refusal.cause)),
        }
    });
    let results = results.collect();
    Ok((batch, results))
}

/// Restores the suspensions that an export has for `group`, which must precede its report, and returns its provenance.
async fn restore_details(
    client: &Client,
    group: &RowGroup,
) -> Result<Result<Provenance, Vec<Rejection>>, ImportError> {
    let provenance = group.parse_value(Field::Provenance, parse_provenance);
    let (provenance, suspensions) = match (
        provenance,
        group.parse_value(Field::Suspensions, parse_suspensions),
    ) {
        (Ok(provenance), Ok(suspensions)) => (provenance.unwrap_or_default(), suspensions),
        (Err(rejections), _) | (_, Err(rejections)) => return Ok(Err(rejections)),
    };
    let Some(suspensions) = suspensions else {
        return Ok(Ok(provenance));
    };
    match restore_dispute_page(client, &suspensions).await {
        Err(ImportError::DisputesUnreadable) => Ok(Err(group.reject_rows(SUSPENSION_CAUSE))),
        result => result.map(|()| Ok(provenance)),
    }
}

fn record_group(
    group: &RowGroup,
    result: GroupResult,
    checkpoint: &mut Checkpoint,
    rejection_writer: &mut RejectionWriter,
    drop_writer: &mut RejectionWriter,
) -> Result<(), ImportError> {
    let summary = &mut checkpoint.summary;
    let rejections = match result {
        Ok((sent, outcome)) => {
            for cell in sent.dropped_cells {
                drop_writer.write_row(
                    &cell.rejection,
                    &[sent.report_id.clone(), cell.text],
                    &[],
                )?;
                summary.dropped_cells += 1;
            }
            summary.identifiers += sent.identifier_count as u64;
            // An earlier release saved the same row, in another form or with a cell that is invalid now.
            let outcome = match outcome {
                ReportOutcome::Conflict if sent.has_spelling_id => ReportOutcome::Duplicate,
                outcome => outcome,
            };
            summary.reports.add_outcome(outcome);
            match outcome {
                ReportOutcome::Conflict => group.reject_rows(CONFLICT_CAUSE),
                _ => Vec::new(),
            }
        }
        Err(rejections) => rejections,
    };
    for (row, rejection) in group.rows.iter().zip(rejections) {
        rejection_writer.write_row(&rejection, &row.cells, &row.quoted_indexes)?;
        summary.rejected_rows += 1;
        if summary.first_rejections.len() < SUMMARY_REJECTION_COUNT {
            summary.first_rejections.push(rejection);
        }
    }
    summary.rows += group.rows.len() as u64;
    checkpoint.last_line = group.rows[group.rows.len() - 1].line;
    Ok(())
}
