//! A holder's sealed payloads on disk: `standby/version-N` and `standby/shard-N` in the data directory.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Instant;

use nilhaven_publishing::{DiskBatch, PayloadFile, StandbyMember};
use tokio::sync::mpsc;

use crate::clock::read_monotonic;

const DIRECTORY_NAME: &str = "standby";
/// New files leave an eighth of the file system free for the report store, or this much if that is less.
const MAX_RESERVE_BYTES: u64 = 2 << 30;

fn format_name(file: PayloadFile) -> String {
    let prefix = if file.is_shard { "shard" } else { "version" };
    format!("{prefix}-{}", file.number)
}

fn parse_name(name: &str) -> Option<PayloadFile> {
    let (prefix, number) = name.split_once('-')?;
    let file = PayloadFile {
        is_shard: prefix == "shard",
        number: number.parse().ok()?,
    };
    (format_name(file) == name).then_some(file)
}

fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Returns the files of `directory` in the order of loading.
fn list_files(directory: &Path) -> io::Result<Vec<PayloadFile>> {
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result?,
    };
    let mut files = Vec::new();
    for entry in entries {
        files.extend(entry?.file_name().to_str().and_then(parse_name));
    }
    files.sort_unstable();
    Ok(files)
}

fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    // The previous process may have ended between a write and its sync.
    File::open(path)?.sync_data()?;
    fs::read(path)
}

fn check_free_space(directory: &Path, required_bytes: u64) -> io::Result<()> {
    let statistics = rustix::fs::statvfs(directory)?;
    let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
    let total_bytes = statistics.f_blocks.saturating_mul(statistics.f_frsize);
    let reserve_bytes = (total_bytes / 8).min(MAX_RESERVE_BYTES);
    if free_bytes < reserve_bytes + required_bytes {
        let cause = format!(
            "{free_bytes} bytes are free, and {reserve_bytes} are reserved for the report store"
        );
        return Err(io::Error::new(io::ErrorKind::StorageFull, cause));
    }
    Ok(())
}

/// Returns whether the file is new.
fn write_file(directory: &Path, file: PayloadFile, contents: &[u8]) -> io::Result<bool> {
    let mut options = OpenOptions::new();
    // Truncation would free the blocks, and make each sync write the file system's journal.
    options.write(true).create(true).truncate(false).mode(0o600);
    let mut file = options.open(directory.join(format_name(file)))?;
    let (previous_length, length) = (file.metadata()?.len(), contents.len() as u64);
    if length > previous_length {
        check_free_space(directory, length - previous_length)?;
    }
    file.write_all(contents)?;
    if length < previous_length {
        file.set_len(length)?;
    }
    file.sync_data()?;
    metrics::counter!("nilhaven_standby_syncs_total").increment(1);
    metrics::counter!("nilhaven_standby_written_bytes_total").increment(length);
    Ok(previous_length == 0)
}

fn apply_batch(directory: &Path, batch: &DiskBatch) -> io::Result<()> {
    if !directory.is_dir() {
        DirBuilder::new().mode(0o700).create(directory)?;
        directory.parent().map_or(Ok(()), sync_directory)?;
    }
    // A file that cannot be deleted must not keep the others.
    let removals = batch.removals.iter().map(|&file| {
        match fs::remove_file(directory.join(format_name(file))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    });
    if let Some(result) = removals.reduce(Result::and) {
        sync_directory(directory).and(result)?;
    }
    let mut has_new_file = false;
    for (file, contents) in &batch.writes {
        has_new_file |= write_file(directory, *file, contents)?;
    }
    if has_new_file {
        sync_directory(directory)?;
    }
    Ok(())
}

/// A result of a disk thread.
pub enum DiskEvent {
    /// The contents are empty if the file is unreadable.
    FileRead(PayloadFile, Vec<u8>),
    LoadingFinished,
    BatchFinished(io::Result<()>),
}

fn send_files(directory: &Path, sender: &mpsc::Sender<DiskEvent>) {
    let log_error = |error: &io::Error| {
        tracing::warn!(directory = %directory.display(), %error, "cannot read standby tables; the node fetches them");
    };
    for file in list_files(directory)
        .inspect_err(log_error)
        .unwrap_or_default()
    {
        let contents = read_file(&directory.join(format_name(file))).inspect_err(log_error);
        let _ = sender.blocking_send(DiskEvent::FileRead(file, contents.unwrap_or_default()));
    }
    let _ = sender.blocking_send(DiskEvent::LoadingFinished);
}

/// Reads and writes the files of a [`StandbyMember`] on blocking threads.
pub struct PayloadFiles {
    directory: PathBuf,
    sender: mpsc::Sender<DiskEvent>,
    events: mpsc::Receiver<DiskEvent>,
}

impl PayloadFiles {
    pub fn new(data_directory: &Path) -> Self {
        let (sender, events) = mpsc::channel(2);
        Self {
            directory: data_directory.join(DIRECTORY_NAME),
            sender,
            events,
        }
    }

    pub fn start_loading(&self, state: &mut StandbyMember) {
        state.start_loading();
        let (directory, sender) = (self.directory.clone(), self.sender.clone());
        tokio::task::spawn_blocking(move || send_files(&directory, &sender));
    }

    /// Starts the next batch of `state`, if it has one.
    pub fn start_batch(&self, state: &mut StandbyMember) {
        let Some(batch) = state.poll_disk_batch(read_monotonic()) else {
            return;
        };
        let (directory, sender) = (self.directory.clone(), self.sender.clone());
        tokio::task::spawn_blocking(move || {
            let started_at = Instant::now();
            let result = apply_batch(&directory, &batch);
            metrics::histogram!("nilhaven_standby_write_seconds").record(started_at.elapsed());
            let _ = sender.blocking_send(DiskEvent::BatchFinished(result));
        });
    }

    /// Cancelling it loses no event.
    pub async fn receive_event(&mut self) -> DiskEvent {
        self.events.recv().await.expect("`self` has a sender")
    }

    pub fn handle_event(&self, event: DiskEvent, state: &mut StandbyMember) {
        match event {
            DiskEvent::FileRead(file, contents) => {
                state.load_file(file, &contents, read_monotonic())
            }
            DiskEvent::LoadingFinished => state.finish_loading(read_monotonic()),
            DiskEvent::BatchFinished(result) => {
                if let Err(error) = &result
                    && !state.is_disk_failing()
                {
                    let directory = self.directory.display();
                    tracing::warn!(%directory, %error, "cannot write standby tables; the node holds them in memory only");
                }
                state.handle_disk_result(result.is_ok(), read_monotonic());
            }
        }
        metrics::gauge!("nilhaven_standby_disk_failing").set(u8::from(state.is_disk_failing()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_removes_creates_and_shortens_files() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join(DIRECTORY_NAME);
        let [shard, version, other] = [(true, 0), (false, 1), (false, 2)]
            .map(|(is_shard, number)| PayloadFile { is_shard, number });
        let first = DiskBatch {
            removals: vec![other],
            writes: vec![(shard, "table".into()), (version, "long".into())],
        };
        apply_batch(&directory, &first).unwrap();
        fs::write(directory.join("notes-1"), "").unwrap();
        assert_eq!(list_files(&directory).unwrap(), [version, shard]);

        let second = DiskBatch {
            removals: vec![shard],
            writes: vec![(version, "ab".into())],
        };
        apply_batch(&directory, &second).unwrap();
        assert_eq!(list_files(&directory).unwrap(), [version]);
        assert_eq!(read_file(&directory.join("version-1")).unwrap(), b"ab");
    }

    #[test]
    fn batch_with_only_a_version_is_synced() {
        let parent = tempfile::tempdir().unwrap();
        let version = PayloadFile {
            is_shard: false,
            number: 0,
        };
        let batch = DiskBatch {
            removals: Vec::new(),
            writes: vec![(version, "version".into())],
        };
        let recorder = metrics_exporter_prometheus::PrometheusBuilder::new().build_recorder();
        metrics::with_local_recorder(&recorder, || apply_batch(parent.path(), &batch)).unwrap();
        let metrics = recorder.handle().render();
        assert!(
            metrics.contains("nilhaven_standby_syncs_total 1\n"),
            "{metrics}"
        );
    }

    #[test]
    fn file_that_would_use_all_free_space_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let statistics = rustix::fs::statvfs(directory.path()).unwrap();
        let error = check_free_space(directory.path(), statistics.f_blocks * statistics.f_frsize);
        assert_eq!(error.unwrap_err().kind(), io::ErrorKind::StorageFull);
    }
}
