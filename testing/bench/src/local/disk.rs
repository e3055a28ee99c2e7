//! Copies, deletes and measures data directories.

use std::path::Path;
use std::{fs, io};

use nilhaven_cluster::{ClusterFile, NodeInfo, RUNTIME_DIRECTORY_NAME};
use nilhaven_config::{MANIFEST_DIRECTORY_NAME, OPENINGS_FILE_NAME};
use walkdir::WalkDir;

use crate::deployment::convert_to_target;
use crate::monitor::list_sample_times;
use crate::workload::Interval;
use crate::{BenchError, ResourceSample, RunClock};

pub(super) fn remove_directory(path: &Path) -> Result<(), BenchError> {
    check_removal(fs::remove_dir_all(path), path)
}

/// Deletes the data of `node`, and the openings and markers by which it would show that data is lost.
pub(super) fn reset_node(node: &NodeInfo) -> Result<(), BenchError> {
    let path = (node.config.with_file_name(MANIFEST_DIRECTORY_NAME)).join(OPENINGS_FILE_NAME);
    check_removal(fs::remove_file(&path), &path)?;
    remove_directory(&node.config.with_file_name(RUNTIME_DIRECTORY_NAME))?;
    remove_directory(&node.data_dir)
}

fn check_removal(result: io::Result<()>, path: &Path) -> Result<(), BenchError> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.map_err(BenchError::for_file("remove", path)),
    }
}

/// Replaces `destination` with a copy of `source`. The copy is synced, so that its writeback does not disturb a run.
pub(super) fn copy_directory(source: &Path, destination: &Path) -> Result<(), BenchError> {
    remove_directory(destination)?;
    let copy_entry = |entry: walkdir::Result<walkdir::DirEntry>| {
        let entry = entry?;
        let target = destination.join(
            entry
                .path()
                .strip_prefix(source)
                .map_err(io::Error::other)?,
        );
        if entry.file_type().is_dir() {
            return fs::create_dir_all(target);
        }
        fs::copy(entry.path(), &target)?;
        fs::File::open(target)?.sync_all()
    };
    WalkDir::new(source)
        .into_iter()
        .try_for_each(copy_entry)
        .map_err(BenchError::for_file("copy", source))
}

/// Returns one sample for each second of `measured`, with only `disk_bytes` set.
pub(super) async fn record_disk_usage(
    cluster: ClusterFile,
    clock: RunClock,
    measured: Interval,
) -> Vec<ResourceSample> {
    let take_sample = move |time_us| {
        clock.block_until(time_us);
        let mut sample = ResourceSample::default();
        for node in cluster.iter_nodes() {
            // A file that a node deletes during the walk is skipped.
            let files = WalkDir::new(&node.data_dir)
                .into_iter()
                .filter_map(|entry| entry.ok()?.metadata().ok());
            let size: u64 = files
                .map(|metadata| std::os::unix::fs::MetadataExt::blocks(&metadata) * 512)
                .sum();
            *sample
                .get_role_mut(convert_to_target(node))
                .disk_bytes
                .get_or_insert(0) += size;
        }
        sample
    };
    let samples = tokio::task::spawn_blocking(move || {
        list_sample_times(measured)
            .into_iter()
            .map(take_sample)
            .collect()
    });
    samples.await.expect("measuring directories does not panic")
}
