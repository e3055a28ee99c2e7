//! `nilhaven rescore`: has a member's scoring service score every reported identifier again.

use std::time::Duration;

use anyhow::ensure;
use tokio::time::{Instant, sleep};

use crate::connection::{ConnectionArgs, block_on};
use crate::output::print_result;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct RescoreArgs {
    /// Seconds to wait for the new levels. With 0, only request them.
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    wait_s: u32,
    /// Print the response of the HTTP API.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_rescore(args: RescoreArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    block_on(async {
        let receipt = client.request_rescoring().await?;
        if args.wait_s == 0 {
            return print_result(args.json, &receipt, "the rescoring is requested");
        }
        let deadline = Instant::now() + Duration::from_secs(args.wait_s.into());
        loop {
            let store = client.get_status().await?.node.store.unwrap_or_default();
            if store.rescored_index >= receipt.log_index {
                ensure!(
                    store.failing_count == 0,
                    "the sweep has ended, but some levels are not up to date; {}",
                    store.scoring_error.unwrap_or_default()
                );
                return print_result(args.json, &receipt, "every level is up to date");
            }
            ensure!(
                Instant::now() < deadline,
                "the rescoring has not finished after {} s, and continues in the background{}",
                args.wait_s,
                store
                    .scoring_error
                    .map_or_else(String::new, |error| format!("; {error}"))
            );
            sleep(POLL_INTERVAL).await;
        }
    })
}
