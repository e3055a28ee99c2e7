//! Failures of the benchmark itself. A broken promise is a finding, not an error.

use std::io;
use std::path::{Path, PathBuf};

/// Why a run could not be prepared, completed or checked.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// The workload is invalid.
    #[error(transparent)]
    Workload(#[from] crate::workload::WorkloadError),
    /// The cluster could not be prepared or started.
    #[error(transparent)]
    Cluster(#[from] nilhaven_cluster::ClusterError),
    /// The gateway's configuration could not be changed.
    #[error(transparent)]
    Config(#[from] nilhaven_config::ConfigError),
    /// `gateway.cpus` leaves no CPU for the other processes.
    #[error("gateway.cpus is {requested}, and must be below the {available} available CPUs")]
    TooFewCpus {
        /// The value of `gateway.cpus`.
        requested: usize,
        /// Number of CPUs that this process may use.
        available: usize,
    },
    /// The CPU affinity could not be read or set.
    #[error("cannot apply gateway.cpus")]
    Affinity(#[source] io::Error),
    /// The history could not be written.
    #[error("cannot load the history")]
    Store(#[from] nilhaven_store::StoreError),
    /// A member's scorer is one whose levels the checker cannot recompute.
    #[error("the history checker needs built-in scorers")]
    Scorer(#[from] nilhaven_scoring::ScorerConfigError),
    /// A node refuses a variant.
    #[error("a node refuses variant {name:?}: {cause}")]
    Variant {
        /// The variant's name.
        name: String,
        /// The node's response.
        cause: String,
    },
    /// A file operation failed.
    #[error("cannot {operation} {path}")]
    File {
        /// The operation, as a verb.
        operation: &'static str,
        /// The file or directory.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// A file or directory does not have the expected content.
    #[error("cannot use {path}: {cause}")]
    InvalidFile {
        /// The file or directory.
        path: PathBuf,
        /// What is wrong with it.
        cause: String,
    },
    /// A node's URL, token or certificate authority is unusable.
    #[error("invalid endpoint {url}: {cause}")]
    Endpoint {
        /// The node's URL.
        url: String,
        /// What is wrong with it.
        cause: String,
    },
    /// The operating system refused the resources for a runtime.
    #[error("cannot create an asynchronous runtime")]
    Runtime(#[source] io::Error),
    /// `/proc/stat`, `/proc/net/snmp` or a performance counter could not be read.
    #[error("cannot read the machine's counters")]
    MachineCounters(#[source] io::Error),
    /// The collector's listener or a shard's connection to it failed.
    #[error("the connection with the collector failed")]
    Collector(#[source] io::Error),
    /// A shard did not deliver its record. The others cannot be checked without its reports.
    #[error("the connection with shard {index} failed")]
    Shard {
        /// The shard's index.
        index: usize,
        /// The cause.
        source: io::Error,
    },
}

impl BenchError {
    pub(crate) fn for_file(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::File {
            operation,
            path: path.to_owned(),
            source,
        }
    }
}
