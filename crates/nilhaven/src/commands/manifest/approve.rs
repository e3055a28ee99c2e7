//! `nilhaven manifest approve`: a member's consent to a version that weakens its privacy.

use anyhow::ensure;
use nilhaven_client::{ClientError, NodeClient};

use super::{Hash, parse_hash};
use crate::connection::{ConnectionArgs, block_on};
use crate::output::format_error;

#[derive(clap::Args)]
pub struct ApproveOptions {
    /// The hash that `manifest assemble` or `status` printed with the changes
    #[arg(long, value_parser = parse_hash)]
    hash: Hash,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn approve_manifest(options: ApproveOptions) -> anyhow::Result<()> {
    block_on(async {
        let (mut approved_count, mut node_count) = (0, 1);
        for node in options.connection.create_client()?.nodes() {
            match approve_at_node(node, options.hash).await {
                Ok(count) => {
                    (approved_count, node_count) = (approved_count + 1, usize::from(count))
                }
                Err(error) => eprintln!("warning: {}", format_error(&error.into())),
            }
        }
        ensure!(
            approved_count >= node_count,
            "only {approved_count} of the member's nodes stored the approval; each node needs it, so pass every node's --url"
        );
        Ok(())
    })
}

/// Returns the member's node count.
async fn approve_at_node(node: &NodeClient, hash: Hash) -> Result<u8, ClientError> {
    match node.approve_manifest(hash).await?.version {
        Some(version) => println!("{} approved version {version}", node.url()),
        None => println!(
            "{} has no manifest with this hash, and will approve it on arrival",
            node.url()
        ),
    }
    Ok(node
        .get_status()
        .await?
        .node
        .store
        .unwrap_or_default()
        .node_count)
}
