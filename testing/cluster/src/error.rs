//! The crate's error type.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

/// Why a cluster could not be prepared or controlled.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant and fields")]
pub enum ClusterError {
    #[error("invalid {parameter}: {requirement}")]
    InvalidParameter {
        parameter: &'static str,
        requirement: String,
    },
    #[error(
        "{} holds a cluster with {parameter} = {saved}, not {requested}; use another directory to change it",
        directory.display()
    )]
    ParameterMismatch {
        directory: PathBuf,
        parameter: &'static str,
        saved: String,
        requested: String,
    },
    #[error("another launcher is using {}", .0.display())]
    DirectoryInUse(PathBuf),
    #[error("{} holds no prepared cluster", .0.display())]
    NotPrepared(PathBuf),
    #[error("{} already contains {entry}, but no cluster; use an empty directory", directory.display())]
    DirectoryNotEmpty {
        directory: PathBuf,
        entry: &'static str,
    },
    #[error("cannot access {}: {cause}", path.display())]
    File { path: PathBuf, cause: io::Error },
    #[error("invalid {}: {cause}", path.display())]
    Format {
        path: PathBuf,
        cause: Box<dyn std::error::Error + Send + Sync>,
    },
    #[error("port {port} is not available: {cause}")]
    PortUnavailable { port: u16, cause: io::Error },
    #[error("found no range of {0} free ports; set base_port")]
    NoFreePorts(usize),
    #[error("the cluster has no node named {0:?}")]
    UnknownNode(String),
    #[error("node {0} is running")]
    NodeRunning(String),
    #[error("node {0} is not running")]
    NodeNotRunning(String),
    #[error("cannot start or signal node {name}: {cause}")]
    Process { name: String, cause: io::Error },
    #[error("node {name} ended with {status}; its log ends with:\n{log_tail}")]
    NodeExited {
        name: String,
        status: ExitStatus,
        log_tail: String,
    },
    #[error("node {name} did not become ready; its log ends with:\n{log_tail}")]
    NotReady { name: String, log_tail: String },
    #[error(transparent)]
    Setup(#[from] nilhaven_setup::SetupError),
    #[error(transparent)]
    Config(#[from] nilhaven_config::ConfigError),
    #[error(transparent)]
    Certificate(#[from] nilhaven_transport::certificates::CertificateError),
    #[error(transparent)]
    Oprf(#[from] nilhaven_crypto::oprf::OprfError),
}

impl ClusterError {
    /// Returns a `map_err` argument that names `path`.
    pub(crate) fn for_file(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File {
            path: path.to_owned(),
            cause,
        }
    }

    /// Returns a `map_err` argument for the contents of `path`.
    pub(crate) fn for_format<E>(path: &Path) -> impl FnOnce(E) -> Self
    where
        E: Into<Box<dyn std::error::Error + Send + Sync>>,
    {
        move |cause| Self::Format {
            path: path.to_owned(),
            cause: cause.into(),
        }
    }
}
