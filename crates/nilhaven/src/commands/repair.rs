//! `nilhaven repair`: recovery of an aggregator's lost OPRF key share.

use nilhaven_setup::repair;

use super::organization::StepOptions;

#[derive(clap::Args)]
pub struct HelperOptions {
    #[command(flatten)]
    step: StepOptions,
    /// The aggregator that lost its share
    #[arg(long, value_name = "NAME")]
    target: String,
}

#[derive(clap::Subcommand)]
pub enum RepairCommand {
    /// Ask other aggregators to repair this aggregator's share
    Request {
        #[command(flatten)]
        step: StepOptions,
        /// As many other aggregators as form a majority of all
        #[arg(long, value_name = "NAME,..", value_delimiter = ',', required = true)]
        helpers: Vec<String>,
    },
    /// As a helper, publish a key for the masks that it shares with the other helpers
    Split(HelperOptions),
    /// As a helper, publish an encrypted sum for the target, once all helpers have run split
    Sum(HelperOptions),
    /// Recover, verify and store this aggregator's share, once all helpers have run sum
    Finish(StepOptions),
}

pub fn run_repair(command: RepairCommand) -> anyhow::Result<()> {
    match command {
        RepairCommand::Request { step, helpers } => {
            let (target, exchange) = step.open()?;
            repair::request_repair(&target, &exchange, &helpers)?;
            println!(
                "next, at each helper: nilhaven repair split --target {}",
                target.get_name()
            );
        }
        RepairCommand::Split(HelperOptions { step, target }) => {
            let (helper, exchange) = step.open()?;
            repair::split_share(&helper, &exchange, &target)?;
            println!(
                "next, once all helpers have run split: nilhaven repair sum --target {target}"
            );
        }
        RepairCommand::Sum(HelperOptions { step, target }) => {
            let (helper, exchange) = step.open()?;
            repair::sum_parts(&helper, &exchange, &target)?;
            println!("next, at {target}, once all helpers have run sum: nilhaven repair finish");
        }
        RepairCommand::Finish(step) => {
            let (target, exchange) = step.open()?;
            repair::finish_repair(&target, &exchange)?;
            println!("the key share is restored and matches the manifest");
            println!("next, for each node: nilhaven config renew");
        }
    }
    Ok(())
}
