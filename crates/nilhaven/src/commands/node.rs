//! `nilhaven member` and `nilhaven aggregator`.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::bail;
use nilhaven_config::NodeConfig;
use signal_hook::consts::SIGXFSZ;

#[derive(clap::Args)]
pub struct NodeArgs {
    /// The node's TOML configuration file.
    #[arg(long, short, value_name = "FILE")]
    config: PathBuf,
}

pub fn run_member(args: NodeArgs) -> anyhow::Result<()> {
    prepare_process()?;
    match NodeConfig::load(&args.config)? {
        NodeConfig::Member(config) => nilhaven_server::member::run_node(*config),
        NodeConfig::Aggregator(_) => bail!(
            "{} configures an aggregator node; run `nilhaven aggregator`",
            args.config.display()
        ),
    }
}

pub fn run_aggregator(args: NodeArgs) -> anyhow::Result<()> {
    prepare_process()?;
    match NodeConfig::load(&args.config)? {
        NodeConfig::Aggregator(config) => nilhaven_server::aggregator::run_node(*config),
        NodeConfig::Member(_) => bail!(
            "{} configures a member node; run `nilhaven member`",
            args.config.display()
        ),
    }
}

fn prepare_process() -> std::io::Result<()> {
    // With a handler, a write past the file size limit fails like any other instead of ending the node.
    signal_hook::flag::register(SIGXFSZ, Arc::<AtomicBool>::default())?;
    #[cfg(feature = "testing")]
    nilhaven_cluster::exit_with_launcher()?;
    Ok(())
}
