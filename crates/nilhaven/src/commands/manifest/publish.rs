//! `nilhaven manifest publish`: delivery of new versions to a running node.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use nilhaven_client::{Client, ClientConfig, NodeClient};
use nilhaven_manifest::SignedManifest;
use nilhaven_setup::review::check_routing_notice;

use crate::commands::organization::ExchangeOption;

#[derive(clap::Args)]
pub struct PublishOptions {
    #[command(flatten)]
    exchange: ExchangeOption,
    /// The URL of one of this organization's nodes
    #[arg(long, env = "NILHAVEN_URL")]
    url: String,
    /// The node's API token
    #[arg(long, env = "NILHAVEN_TOKEN", hide_env_values = true)]
    token: String,
    /// PEM certificates to trust instead of the operating system's roots
    #[arg(long, value_name = "FILE", env = "NILHAVEN_CA_FILE")]
    ca_file: Option<PathBuf>,
}

pub fn publish_manifests(options: PublishOptions) -> anyhow::Result<()> {
    let chain = options.exchange.open().open_manifests()?.load_chain()?;
    let mut config = ClientConfig::new([options.url], options.token);
    if let Some(path) = &options.ca_file {
        config.ca_certificates_pem = Some(nilhaven_config::files::read_file(path)?.to_vec());
    }
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    runtime.block_on(async { submit_chain(&Client::new(config)?.nodes()[0], &chain).await })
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
        let receipt = node.submit_manifest(&next.to_bytes()).await?;
        ensure!(
            receipt.version == next.manifest().version,
            "the node acknowledged version {}",
            receipt.version
        );
    }
    println!(
        "{} has manifest version {}, and passes it to its peers",
        node.url(),
        chain.len()
    );
    Ok(())
}
