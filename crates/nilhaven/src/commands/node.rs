//! `nilhaven member` and `nilhaven aggregator`.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use nilhaven_config::{AggregatorConfig, MemberConfig};
use signal_hook::consts::SIGXFSZ;

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's TOML configuration file.
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_member(args: NodeArgs) -> anyhow::Result<()> {
    prepare_process()?;
    nilhaven_member::run_node(MemberConfig::load(&args.config)?)
}

pub fn run_aggregator(args: NodeArgs) -> anyhow::Result<()> {
    prepare_process()?;
    nilhaven_aggregator::run_node(AggregatorConfig::load(&args.config)?)
}

fn prepare_process() -> std::io::Result<()> {
    // With a handler, a write past the file size limit fails like any other instead of ending the node.
    signal_hook::flag::register(SIGXFSZ, Arc::<AtomicBool>::default())?;
    nilhaven_cluster::exit_with_launcher()
}
