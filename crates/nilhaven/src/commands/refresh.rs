//! `nilhaven refresh`: replacement of all OPRF key shares, keeping the key.

use nilhaven_setup::refresh;

use super::organization::StepOptions;

#[derive(clap::Subcommand)]
pub enum RefreshCommand {
    /// Publish this aggregator's commitment
    Round1 {
        #[command(flatten)]
        step: StepOptions,
        /// Aggregators that get no new share: one that is replaced, and any that are unavailable
        #[arg(long, value_name = "NAME,..", value_delimiter = ',')]
        exclude: Vec<String>,
    },
    /// Publish an encrypted share for each other participant, once all have run round1
    Round2(StepOptions),
    /// Stage this aggregator's new key share, once all participants have run round2
    Finish(StepOptions),
}

pub fn run_refresh(command: RefreshCommand) -> anyhow::Result<()> {
    match command {
        RefreshCommand::Round1 { step, exclude } => {
            let (organization, exchange) = step.open()?;
            let participants = refresh::run_round1(&organization, &exchange, &exclude)?;
            println!("participants: {}", participants.join(", "));
            println!("next, once all of them have run round1: nilhaven refresh round2");
        }
        RefreshCommand::Round2(step) => {
            let (organization, exchange) = step.open()?;
            refresh::run_round2(&organization, &exchange)?;
            println!("next, once all participants have run round2: nilhaven refresh finish");
        }
        RefreshCommand::Finish(step) => {
            let (organization, exchange) = step.open()?;
            refresh::finish_refresh(&organization, &exchange)?;
            println!("the new key share is staged");
            println!("next, for each node, before signing: nilhaven config renew");
            println!(
                "then: nilhaven manifest draft --refresh-shares, or --replace-aggregator OLD=NEW"
            );
        }
    }
    Ok(())
}
