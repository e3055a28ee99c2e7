//! `nilhaven manifest publish`: delivery of new versions to a running node.

use anyhow::{Context, ensure};
use nilhaven_client::{ClientError, NodeClient};
use nilhaven_manifest::SignedManifest;
use nilhaven_setup::proposal::Proposal;
use nilhaven_setup::review::check_routing_notice;

use crate::commands::organization::ExchangeOption;
use crate::connection::{ConnectionArgs, block_on};
use crate::output::format_error;

#[derive(clap::Args)]
pub struct PublishOptions {
    #[command(flatten)]
    exchange: ExchangeOption,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub fn publish_manifests(options: PublishOptions) -> anyhow::Result<()> {
    let exchange = options.exchange.open()?;
    let chain = exchange.open_manifests()?.load_chain()?;
    if Proposal::open(&exchange).is_ok() {
        eprintln!(
            "warning: the draft of version {} is not published, because it is not finalized",
            chain.len() + 1
        );
    }
    block_on(async {
        let mut is_published = false;
        for node in options.connection.create_client()?.nodes() {
            match submit_chain(node, &chain).await {
                Ok(()) => is_published = true,
                // A node that is down receives the versions from its peers later.
                Err(error) if error.downcast_ref().is_some_and(ClientError::is_transient) => {
                    eprintln!("warning: {}", format_error(&error));
                }
                Err(error) => return Err(error),
            }
        }
        ensure!(is_published, "no node received the manifest");
        Ok(())
    })
}

/// Submits, in order, every version of `chain` that `node` lacks.
async fn submit_chain(node: &NodeClient, chain: &[SignedManifest]) -> anyhow::Result<()> {
    let installed = SignedManifest::from_bytes(&node.get_manifest().await?)?;
    let installed_version = installed.manifest().version;
    let installed_index = chain
        .iter()
        .position(|manifest| manifest.hash() == installed.hash());
    let installed_index = installed_index.with_context(|| {
        format!("the node's manifest, version {installed_version}, is not in the exchange's chain")
    })?;
    for pair in chain[installed_index..].windows(2) {
        let (previous, next) = (pair[0].manifest(), &pair[1]);
        check_routing_notice(next.manifest(), previous, super::get_unix_ms())?;
        node.submit_manifest(&next.to_bytes()).await?;
    }
    println!(
        "{} has manifest version {}, and passes it to its peers",
        node.url(),
        chain.len()
    );
    Ok(())
}
