//! `nilhaven manifest publish`: delivery of new versions to a running node.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::join_all;
use nilhaven_client::{ClientError, NodeClient};
use nilhaven_manifest::SignedManifest;
use nilhaven_setup::proposal::Proposal;
use nilhaven_setup::review::check_routing_notice;

use crate::commands::organization::ExchangeOption;
use crate::connection::{ConnectionArgs, block_on};
use crate::output::format_error;

const PEER_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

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
        let client = options.connection.create_client()?;
        let mut nodes = Vec::new();
        for node in client.nodes() {
            let version = skip_unreachable(find_installed_version(node, &chain).await)?;
            nodes.extend(version.map(|version| (node, version)));
        }
        // A version that some node has is published already, however near its routing entry is.
        let published_version = nodes.iter().map(|&(_, version)| version).max();
        let published_version = published_version.context("no node received the manifest")?;
        for pair in chain[published_version - 1..].windows(2) {
            check_routing_notice(pair[1].manifest(), pair[0].manifest(), super::get_unix_ms())
                .context("if another node has this version, add its --url; otherwise withdraw the version")?;
        }
        let mut updated_nodes = Vec::new();
        for (node, version) in nodes {
            let result = submit_versions(node, &chain[version..]).await;
            if skip_unreachable(result)?.is_some() {
                println!("{} has manifest version {}", node.url(), chain.len());
                updated_nodes.push(node);
            }
        }
        ensure!(!updated_nodes.is_empty(), "no node received the manifest");
        wait_for_peer(&updated_nodes, chain.len()).await
    })
}

/// A node that is down receives the versions from its peers later.
fn skip_unreachable<T>(result: anyhow::Result<T>) -> anyhow::Result<Option<T>> {
    match result {
        Err(error) if error.downcast_ref().is_some_and(ClientError::is_transient) => {
            eprintln!("warning: {}", format_error(&error));
            Ok(None)
        }
        result => result.map(Some),
    }
}

async fn find_installed_version(
    node: &NodeClient,
    chain: &[SignedManifest],
) -> anyhow::Result<usize> {
    let installed = SignedManifest::from_bytes(&node.get_manifest().await?).with_context(|| {
        ClientError::UnexpectedResponse {
            url: node.url().to_owned(),
            status: 200,
        }
    })?;
    let version = installed.manifest().version;
    ensure!(
        chain.iter().any(|signed| signed.hash() == installed.hash()),
        "the node's manifest, version {version}, is not in the exchange's chain"
    );
    Ok(version as usize)
}

async fn submit_versions(node: &NodeClient, versions: &[SignedManifest]) -> anyhow::Result<()> {
    for signed in versions {
        node.submit_manifest(&signed.to_bytes()).await?;
    }
    Ok(())
}

/// Waits until one of `nodes` announces `version` on a link to another organization's aggregator.
/// A node announces only versions that list its organization.
async fn wait_for_peer(nodes: &[&NodeClient], version: usize) -> anyhow::Result<()> {
    let deadline = Instant::now() + PEER_TIMEOUT;
    loop {
        let statuses = join_all(nodes.iter().map(|node| node.get_status())).await;
        for status in statuses.into_iter().flatten().map(|status| status.node) {
            ensure!(
                status.manifest_version as usize >= version,
                "version {version} does not list the organization of {}, which cannot pass it on; \
                 publish it at a node of an organization that stays",
                status.name
            );
            if status.aggregators.iter().any(|link| link.connected) {
                println!("{} passes it to its peers", status.name);
                return Ok(());
            }
        }
        ensure!(
            Instant::now() < deadline,
            "no node has connected to an aggregator within {PEER_TIMEOUT:?}, so version {version} \
             has not been passed on; a new organization's nodes cannot publish the version that adds it"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
