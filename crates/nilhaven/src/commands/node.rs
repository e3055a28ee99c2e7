//! `nilhaven member` and `nilhaven aggregator`.

use std::path::PathBuf;

use nilhaven_config::{AggregatorConfig, MemberConfig};

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's TOML configuration file.
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_member(args: NodeArgs) -> anyhow::Result<()> {
    nilhaven_cluster::exit_with_launcher()?;
    nilhaven_member::run_node(MemberConfig::load(&args.config)?)
}

pub fn run_aggregator(args: NodeArgs) -> anyhow::Result<()> {
    nilhaven_cluster::exit_with_launcher()?;
    nilhaven_aggregator::run_node(AggregatorConfig::load(&args.config)?)
}
