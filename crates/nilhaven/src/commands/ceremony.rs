//! `nilhaven ceremony`: distributed generation of the OPRF key.

use nilhaven_setup::ceremony;

use super::organization::{ExchangeOption, OrganizationOption, StepOptions};

#[derive(clap::Subcommand)]
pub enum CeremonyCommand {
    /// Publish this aggregator's commitment, once all aggregators have enrolled
    Round1(StepOptions),
    /// Publish an encrypted share for each other aggregator, once all have run round1
    Round2(StepOptions),
    /// Store this aggregator's key share and print the transcript hash, once all have run round2
    Finish(StepOptions),
    /// Check that all aggregators signed the same outcome
    Verify(ExchangeOption),
    /// Delete this aggregator's ceremony state and unused key share, to start again
    Reset(OrganizationOption),
}

pub fn run_ceremony(command: CeremonyCommand) -> anyhow::Result<()> {
    match command {
        CeremonyCommand::Round1(step) => {
            let (organization, exchange) = step.open()?;
            let participants = ceremony::run_round1(&organization, &exchange)?;
            println!("participants: {}", participants.join(", "));
            println!("next, once all of them have run round1: nilhaven ceremony round2");
        }
        CeremonyCommand::Round2(step) => {
            let (organization, exchange) = step.open()?;
            ceremony::run_round2(&organization, &exchange)?;
            println!("next, once all aggregators have run round2: nilhaven ceremony finish");
        }
        CeremonyCommand::Finish(step) => {
            let (organization, exchange) = step.open()?;
            let outcome = ceremony::finish_ceremony(&organization, &exchange)?;
            println!("transcript hash: {}", hex::encode(outcome.transcript_hash));
            println!(
                "next: compare it with every other aggregator, over a channel other than the exchange"
            );
        }
        CeremonyCommand::Verify(exchange) => {
            let outcome = ceremony::verify_ceremony(&exchange.open()?)?;
            println!("transcript hash: {}", hex::encode(outcome.transcript_hash));
            println!(
                "all {} aggregators signed this outcome",
                outcome.public_keys.aggregator_count()
            );
        }
        CeremonyCommand::Reset(organization) => {
            ceremony::reset_ceremony(&organization.open()?)?;
            println!("next, once all aggregators have reset: nilhaven ceremony round1");
        }
    }
    Ok(())
}
