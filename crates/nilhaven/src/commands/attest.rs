//! `nilhaven attest`: states that a rebooted node holds the disk with which it last voted.

use std::time::Duration;

use anyhow::anyhow;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use nilhaven_client::api::Attestation;

use crate::connection::{ConnectionArgs, block_on};
use crate::output::format_error;

/// It exceeds the 3 s for which a node waits for the aggregators before it refuses the token.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(
    after_help = "Never attest a disk that was restored from a backup or a snapshot: \
    an aggregator could then answer one query ID twice, and a member could lose saved reports."
)]
pub struct AttestArgs {
    /// The start of the node that is attested, as `nilhaven status` and the node's log print it.
    #[arg(long, value_parser = parse_incarnation)]
    incarnation: Attestation,
    #[command(flatten)]
    connection: ConnectionArgs,
}

fn parse_incarnation(text: &str) -> Result<Attestation, &'static str> {
    let incarnation = hex::FromHex::from_hex(text).map_err(|_| "expected 16 hexadecimal digits")?;
    Ok(Attestation { incarnation })
}

/// Offers the attestation to every given node. Only the one with that incarnation accepts it.
pub fn run_attest(args: AttestArgs) -> anyhow::Result<()> {
    let nodes = args.connection.create_node_clients()?;
    let requests = nodes.into_iter().map(async |node| {
        let node = node.with_timeout(REQUEST_TIMEOUT);
        (node.attest_disk(args.incarnation).await, node)
    });
    block_on(async {
        let (mut responses, mut errors) = (FuturesUnordered::from_iter(requests), Vec::new());
        while let Some((result, node)) = responses.next().await {
            match result {
                Ok(_) => {
                    println!("{} is attested until it restarts", node.url());
                    return Ok(());
                }
                Err(error) => {
                    errors.push(format!("{}: {}", node.url(), format_error(&error.into())))
                }
            }
        }
        errors.sort();
        Err(anyhow!(
            "no node accepted the attestation: {}",
            errors.join("; ")
        ))
    })
}
