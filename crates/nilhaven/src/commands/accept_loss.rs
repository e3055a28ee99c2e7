//! `nilhaven accept-loss`: has a member whose store is behind continue from its present contents.

use crate::connection::{ConnectionArgs, block_on};
use crate::output::print_result;

pub const NEW_HISTORY_MESSAGE: &str =
    "started a new history: the member counts again, with the reports that its store has now";

#[derive(clap::Args)]
pub struct AcceptLossArgs {
    /// Print the response of the HTTP API.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_accept_loss(args: AcceptLossArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let receipt = block_on(async { Ok(client.accept_loss().await?) })?;
    let text = if receipt.new_history {
        NEW_HISTORY_MESSAGE
    } else {
        "the report store is not behind"
    };
    print_result(args.json, &receipt, text)
}
