//! The working directory of a local benchmark.
//!
//! | entry | content |
//! |---|---|
//! | `bench.lock` | marks the directory as one whose entries may be deleted |
//! | `cluster/` | keys, configurations, logs and data; the data is reset at every start |
//! | `history/` | each member's store before any node has opened it |
//! | `old-disks/` | copies for `disk = "old"`, and replaced data directories until the run ends |

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use nilhaven_cluster::{ClusterError, PreparedCluster, prepare};
use nilhaven_store::copy_initial_state;
use rayon::prelude::*;

use super::disk::{remove_directory, reset_node};
use crate::loader::build_stores;
use crate::workload::Workload;
use crate::{BenchError, HistoryParameters, create_cluster_spec};

const LOCK_FILE_NAME: &str = "bench.lock";

pub(super) struct BenchDirectory {
    path: PathBuf,
    _lock: File,
}

impl BenchDirectory {
    pub(super) fn open(path: &Path) -> Result<Self, BenchError> {
        let reject = |cause: String| BenchError::InvalidFile {
            path: path.to_owned(),
            cause,
        };
        fs::create_dir_all(path).map_err(BenchError::for_file("create", path))?;
        let lock_path = path.join(LOCK_FILE_NAME);
        if !lock_path.exists()
            && path
                .read_dir()
                .map_err(BenchError::for_file("read", path))?
                .next()
                .is_some()
        {
            return Err(reject(
                "it is neither empty nor the directory of an earlier benchmark".to_owned(),
            ));
        }
        let lock = File::create(&lock_path).map_err(BenchError::for_file("create", &lock_path))?;
        lock.try_lock()
            .map_err(|error| reject(format!("another benchmark is using it ({error})")))?;
        Ok(Self {
            path: path.to_owned(),
            _lock: lock,
        })
    }

    pub(super) fn get_old_disks_path(&self) -> PathBuf {
        self.path.join("old-disks")
    }

    /// Returns the cluster of `workload`, with nothing but the history in its data directories.
    pub(super) fn prepare_cluster(
        &self,
        workload: &Workload,
        executable: &Path,
    ) -> Result<(PreparedCluster, HistoryParameters), BenchError> {
        let (cluster_path, history_path) = (self.path.join("cluster"), self.path.join("history"));
        if !cluster_path.exists() {
            remove_directory(&history_path)?;
        }
        let spec = create_cluster_spec(workload, &cluster_path, executable, None);
        let cluster = match prepare(&spec) {
            // Another consortium needs new keys, and the history's tokens depend on them.
            Err(ClusterError::ParameterMismatch { .. }) => {
                remove_directory(&history_path)?;
                remove_directory(&cluster_path)?;
                prepare(&spec)?
            }
            result => result?,
        };
        remove_directory(&cluster_path.join("logs"))?;
        remove_directory(&self.path.join("old-disks"))?;
        cluster
            .file
            .iter_nodes()
            .par_bridge()
            .try_for_each(reset_node)?;

        let member_paths: Vec<_> = cluster
            .file
            .members
            .iter()
            .map(|member| vec![history_path.join(&member.id)])
            .collect();
        let parameters = match HistoryParameters::load(&history_path)? {
            Some(saved) if saved.is_for(workload.seed, &workload.history) => saved,
            _ => {
                remove_directory(&history_path)?;
                let parameters = HistoryParameters::new(workload.seed, &workload.history);
                build_stores(&parameters, &cluster, &member_paths)?;
                // Saved last, so that an interrupted build is not reused.
                parameters.save(&history_path)?;
                parameters
            }
        };
        cluster
            .file
            .members
            .par_iter()
            .zip(&member_paths)
            .try_for_each(|(member, paths)| {
                let copy_to = |path: &PathBuf| {
                    copy_initial_state(&paths[0], path)
                        .map_err(BenchError::for_file("copy the history to", path))
                };
                member
                    .nodes
                    .iter()
                    .map(|node| &node.data_dir)
                    .try_for_each(copy_to)
            })?;
        Ok((cluster, parameters))
    }
}
