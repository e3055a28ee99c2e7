//! `nilhaven compact`: removes erased content from the files of a member's nodes.

use std::time::Duration;

use anyhow::ensure;
use futures::future::join_all;
use nilhaven_client::NodeClient;
use tokio::time::{Instant, sleep, timeout_at};

use crate::connection::{ConnectionArgs, block_on};
use crate::output::print_result;

const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct CompactArgs {
    /// Seconds to wait for the nodes to finish. With 0, only request the compaction.
    #[arg(long, default_value_t = 600, value_name = "SECONDS")]
    wait_s: u32,
    /// Print the response of the HTTP API.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn run_compact(args: CompactArgs) -> anyhow::Result<()> {
    let client = args.connection.create_client()?;
    block_on(async {
        let receipt = client.request_compaction().await?;
        if args.wait_s == 0 {
            return print_result(args.json, &receipt, "the compaction is requested");
        }
        let store = client.get_status().await?.node.store;
        let deadline = Instant::now() + Duration::from_secs(args.wait_s.into());
        let nodes = client.nodes();
        let waits = nodes.iter().map(async |node| {
            let mut cause = None;
            let wait = wait_for_compaction(node, receipt.log_index, &mut cause);
            timeout_at(deadline, wait).await.err()?;
            let suffix = cause.map(|cause| format!(" ({cause})")).unwrap_or_default();
            Some(format!("{}{suffix}", node.url()))
        });
        let unfinished: Vec<_> = join_all(waits).await.into_iter().flatten().collect();
        ensure!(
            unfinished.is_empty(),
            "the compaction is requested, but after {} s it has not finished on {}; \
             a stopped node compacts when it returns",
            args.wait_s,
            unfinished.join(", ")
        );
        let text = format!(
            "the compaction is verified on {} of the member's {} nodes",
            nodes.len(),
            store.unwrap_or_default().node_count
        );
        print_result(args.json, &receipt, &text)
    })
}

/// Prints each new cause of a delay, and leaves the current one in `cause`.
async fn wait_for_compaction(node: &NodeClient, log_index: u64, cause: &mut Option<String>) {
    loop {
        let new_cause = match node.get_status().await.map(|status| status.node.store) {
            Ok(Some(store)) if store.compacted_index >= log_index => return,
            Ok(store) => store.and_then(|store| store.storage_error),
            Err(error) => Some(error.to_string()),
        };
        if let Some(text) = new_cause.as_ref().filter(|_| new_cause != *cause) {
            eprintln!("waiting for {}: {text}", node.url());
        }
        *cause = new_cause;
        sleep(POLL_INTERVAL).await;
    }
}
