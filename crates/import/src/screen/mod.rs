//! Screens a file: gets a complete verdict for every row with background queries.

mod changes;
mod checkpoint;
mod querier;
mod results;

use std::{
    collections::HashSet,
    fs,
    path::{Path, PathBuf},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, TryStreamExt};
use nilhaven_client::Client;
use serde::{Deserialize, Serialize};

pub(crate) use self::results::is_result_header;
use self::{
    changes::EarlierResult,
    checkpoint::Checkpoint,
    querier::Querier,
    results::{ResultWriter, select_byte_order_mark},
};
use crate::{IdentifierReader, ImportError, read::IdentifierRow, upload::stream_batches};

/// The rows whose identifiers are shuffled together, and after which a checkpoint is saved.
const BLOCK_ROWS: usize = 8_192;
/// Bounds the memory of a block of long rows.
const MAX_BLOCK_BYTES: usize = 16 << 20;
/// The later blocks keep the queries going while the first waits for its last retries.
const BLOCKS_IN_FLIGHT: usize = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

/// The files and the limits of one screening.
#[derive(Clone, Debug)]
pub struct ScreenJob {
    /// The file that the reader has opened.
    pub input_path: PathBuf,
    /// The result. It is replaced only when every row has been screened.
    pub output_path: PathBuf,
    /// An earlier result, which may be `output_path`, and the file that gets the rows that differ from it.
    pub comparison_paths: Option<(PathBuf, PathBuf)>,
    /// Identifies the member. A checkpoint for another destination is ignored.
    pub destination: String,
    /// Whether a row is `clear` if its valid identifiers are, although another is invalid.
    pub skip_invalid: bool,
    /// The most queries in flight.
    pub concurrency: usize,
    /// How long the screening goes on without any complete verdict.
    pub stall_timeout: Duration,
}

impl ScreenJob {
    /// Returns the file whose existence shows that the screening can be resumed.
    pub fn get_checkpoint_path(&self) -> PathBuf {
        self.output_path.with_added_extension("checkpoint")
    }

    fn get_partial_path(&self) -> PathBuf {
        self.output_path.with_added_extension("partial")
    }

    /// Rejects paths with which the screening would overwrite its input, or one output with another.
    fn check_paths(&self) -> Result<(), ImportError> {
        let (earlier_path, changes_path) = self.comparison_paths.clone().unzip();
        let own_paths = [
            self.output_path.clone(),
            self.get_partial_path(),
            self.get_checkpoint_path(),
        ];
        let mut resolved_paths = HashSet::from([resolve_path(&self.input_path)]);
        for path in own_paths.iter().chain(&changes_path) {
            if path.as_os_str() == "-" {
                return Err(ImportError::StandardOutput);
            }
            if path
                .symlink_metadata()
                .is_ok_and(|metadata| !metadata.is_file())
            {
                return Err(ImportError::NotRegularFile(path.clone()));
            }
            let resolved_path = resolve_path(path);
            let is_earlier =
                earlier_path.as_deref().map(resolve_path).as_ref() == Some(&resolved_path);
            if !resolved_paths.insert(resolved_path) || (is_earlier && *path != self.output_path) {
                return Err(ImportError::ScreenPathReused(path.clone()));
            }
        }
        Ok(())
    }
}

/// Returns `path` without links and relative parts. The file need not exist.
fn resolve_path(path: &Path) -> PathBuf {
    let resolve_directory = || {
        let path = std::path::absolute(path).ok()?;
        Some(path.parent()?.canonicalize().ok()?.join(path.file_name()?))
    };
    (path.canonicalize().ok().or_else(resolve_directory)).unwrap_or_else(|| path.to_owned())
}

/// Totals of a screening, including the runs that it resumed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScreenSummary {
    /// The rows of the result.
    pub rows: u64,
    /// Their valid identifiers.
    pub identifiers: u64,
    /// The rows with the verdict `clear`.
    pub clear: u64,
    /// The rows with the verdict `suspicious`.
    pub suspicious: u64,
    /// The rows with the verdict `known_fraud`.
    pub known_fraud: u64,
    /// The rows without a verdict.
    pub invalid: u64,
    /// The rows of which a verdict says `may_include_expired`.
    pub may_include_expired: u64,
    /// The rows of which a verdict says `may_use_former_report_age`.
    pub may_use_former_report_age: u64,
    /// The rows that differ from the earlier result, if there is one.
    pub changed: Option<u64>,
    /// The last line that an earlier run completed.
    pub resumed_after_line: Option<u64>,
}

/// The state of a running screening.
pub struct ScreenProgress<'a> {
    /// The totals of the rows that are written.
    pub summary: &'a ScreenSummary,
    /// The identifiers that have got their verdict in this run.
    pub answered_identifiers: u64,
    /// Why queries are being repeated, if none has succeeded for some seconds.
    pub stall_cause: Option<String>,
}

/// Screens the rows of `reader`, resuming from `job`'s checkpoint if it matches.
pub async fn screen_file(
    client: &Client,
    mut reader: IdentifierReader,
    job: &ScreenJob,
    mut on_progress: impl FnMut(ScreenProgress),
) -> Result<ScreenSummary, ImportError> {
    job.check_paths()?;
    let comparison = (job.comparison_paths.as_ref())
        .map(|(earlier_path, changes_path)| {
            // Fails before any query if the directory is not writable.
            crate::AtomicFile::create(changes_path)?;
            Ok::<_, ImportError>((EarlierResult::load(earlier_path, &reader)?, changes_path))
        })
        .transpose()?;
    let mut writer = ResultWriter::open(
        &job.get_partial_path(),
        &reader.reader.header,
        job.skip_invalid,
    )?;
    let mut checkpoint = Checkpoint::load(job, &reader.reader)?;
    let byte_order_mark = select_byte_order_mark(&job.input_path, &reader.reader.options)?;
    writer.truncate_file(checkpoint.partial_file_bytes, byte_order_mark)?;
    let resume_line = checkpoint.last_line;
    checkpoint.summary.resumed_after_line = (resume_line > 0).then_some(resume_line);

    let querier = Arc::new(Querier::new(client.clone(), job));
    let mut tasks = tokio::task::JoinSet::new();
    let blocks = stream_batches(move || read_block(&mut reader, resume_line))
        .map_ok(|rows| {
            // A task keeps its queries going while an earlier block is written.
            let (querier, (sender, receiver)) = (querier.clone(), tokio::sync::oneshot::channel());
            while tasks.try_join_next().is_some() {}
            tasks.spawn(async move { drop(sender.send(querier.query_rows(rows).await)) });
            async { receiver.await.expect("the task of a block panicked") }
        })
        .try_buffered(BLOCKS_IN_FLIGHT);
    let mut blocks = pin!(blocks);
    let mut progress_timer = tokio::time::interval(PROGRESS_INTERVAL);
    loop {
        tokio::select! {
            block = blocks.next() => {
                // Without a row there is nothing to resume. `writer` still has the file's lock.
                if matches!(block, Some(Err(_))) && checkpoint.last_line == 0 {
                    let _ = fs::remove_file(job.get_partial_path());
                }
                let Some(block) = block.transpose()? else { break };
                let checkpoint_path = job.get_checkpoint_path();
                let write_block = move || {
                    checkpoint.last_line = writer.write_block(&block, &mut checkpoint.summary)?;
                    checkpoint.partial_file_bytes = writer.sync_file()?;
                    checkpoint.save(&checkpoint_path)?;
                    Ok::<_, ImportError>((writer, checkpoint))
                };
                let task = tokio::task::spawn_blocking(write_block);
                (writer, checkpoint) = task.await.expect("the writer panicked")?;
            }
            _ = progress_timer.tick() => on_progress(ScreenProgress {
                summary: &checkpoint.summary,
                answered_identifiers: querier.count_answered_identifiers(),
                stall_cause: querier.get_stall_cause(),
            }),
        }
    }
    writer.sync_file()?;
    let (partial_path, checkpoint_path) = (job.get_partial_path(), job.get_checkpoint_path());
    if let Some((earlier, changes_path)) = comparison {
        checkpoint.summary.changed =
            Some(earlier.write_changes(&partial_path, changes_path, byte_order_mark)?);
    }
    fs::rename(&partial_path, &job.output_path).map_err(ImportError::for_file(&job.output_path))?;
    if checkpoint_path.exists() {
        fs::remove_file(&checkpoint_path).map_err(ImportError::for_file(&checkpoint_path))?;
    }
    Ok(checkpoint.summary)
}

fn read_block(
    reader: &mut IdentifierReader,
    resume_line: u64,
) -> Result<Option<Vec<IdentifierRow>>, ImportError> {
    let (mut rows, mut byte_count) = (Vec::new(), 0);
    while rows.len() < BLOCK_ROWS
        && byte_count < MAX_BLOCK_BYTES
        && let Some(row) = reader.read_row_after(resume_line)?
    {
        byte_count += row.cells.iter().map(String::len).sum::<usize>();
        rows.push(row);
    }
    Ok((!rows.is_empty()).then_some(rows))
}
