//! `nilhaven accept-loss`: has a member whose store is behind continue from its present contents.

use anyhow::ensure;
use nilhaven_client::api::LossAcceptanceRequest;

use crate::connection::{ConnectionArgs, block_on};
use crate::output::print_result;

pub const NEW_HISTORY_MESSAGE: &str =
    "started a new history: the member counts again, with the reports that its store has now";

pub const UNFINISHED_RESTORE_MESSAGE: &str = "a restore has not finished, and verdicts omit this member until it has; if it has failed, repeat it, or run `nilhaven accept-loss` to continue with the present reports";

#[derive(clap::Args)]
pub struct AcceptLossArgs {
    /// Fail unless the store has this ID, which `nilhaven restore` prints, and so has kept the restored reports.
    #[arg(long, value_name = "ID")]
    generation_id: Option<String>,
    /// Print the response of the HTTP API.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_accept_loss(args: AcceptLossArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    let generation_id = args.generation_id;
    let acceptance = LossAcceptanceRequest { generation_id };
    let (receipt, is_restore_unfinished) = block_on(async {
        let receipt = client.accept_loss_of(&acceptance).await?;
        // Only the form without an ID ends a restore. A store that is behind does not show one.
        let store = match acceptance.generation_id {
            Some(_) => client.get_status().await?.node.store,
            None => None,
        };
        Ok((receipt, store.is_some_and(|store| store.restore_unfinished)))
    })?;
    ensure!(
        receipt.new_history || acceptance.generation_id.is_none(),
        "the store has another generation ID now, and may lack restored reports; repeat the restore"
    );
    let text = if is_restore_unfinished {
        eprintln!("warning: {UNFINISHED_RESTORE_MESSAGE}");
        "started a new history"
    } else if receipt.new_history {
        NEW_HISTORY_MESSAGE
    } else {
        "the report store is not behind"
    };
    print_result(args.json, &receipt, text)
}
