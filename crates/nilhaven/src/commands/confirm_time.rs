//! `nilhaven confirm-time`: has a member's nodes trust the present time of the wall clocks.

use crate::connection::{ConnectionArgs, block_on};
use crate::output::print_result;

#[derive(clap::Args)]
pub struct ConfirmTimeArgs {
    /// Print the response of the HTTP API.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_confirm_time(args: ConfirmTimeArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let receipt = block_on(async { Ok(client.confirm_time().await?) })?;
    let text = format!("confirmed that the time is {:.0}", receipt.time);
    print_result(args.json, &receipt, &text)
}
