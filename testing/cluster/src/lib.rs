//! Prepares and launches test clusters, with one process per node.
//!
//! [`prepare`] writes every organization's keys into one directory, so these clusters are for
//! development, tests and benchmarks only.

mod cluster_file;
mod error;
mod files;
mod hosts;
mod keys;
mod local_cluster;
mod node_configs;
mod placement;
mod ports;
mod prepared;
mod process;
mod spec;
mod spec_file;

pub use cluster_file::{AggregatorInfo, ClusterFile, MemberInfo, NodeInfo};
pub use error::ClusterError;
pub use hosts::Hosts;
pub use local_cluster::LocalCluster;
pub use nilhaven_setup::local::{HomeTerms, MemberTraffic};
pub use node_configs::RUNTIME_DIRECTORY_NAME;
pub use ports::PortReservation;
pub use prepared::{PreparedCluster, prepare};
pub use process::exit_with_launcher;
pub use spec::ClusterSpec;
