//! One member node of the plaintext scatter-gather: a gateway and a responder on one thread.

mod backend;
mod connection;
mod gateway;
mod link;
mod messages;
mod responder;
mod tls;

use std::fs;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use nilhaven_config::{ManifestDirectory, MemberConfig};
use nilhaven_http::{ServerOptions, serve_member};
use nilhaven_server::process::{build_runtime, request_low_latency};
use tokio::net::TcpListener;

use self::gateway::Gateway;
use self::responder::Responder;
use crate::topology::Topology;

/// Runs the node until its process is terminated.
pub fn run_node(config_path: &Path, topology_path: &Path) -> anyhow::Result<()> {
    nilhaven_cluster::exit_with_launcher()?;
    let config = MemberConfig::load(config_path)?;
    let topology: Topology = serde_json::from_slice(&fs::read(topology_path)?)?;
    let signed_manifest = ManifestDirectory::open(&config.manifest_dir)?
        .read_latest()?
        .context("manifest_dir has no manifest")?;
    let manifest = signed_manifest.manifest();
    let (connector, acceptor) = tls::create_tls_endpoints(config.load_identity()?.tls, manifest)?;
    let responder = Arc::new(Responder::new(&config, &topology)?);

    nilhaven_server::set_wake_interval(topology.options.wake_interval_us.into());
    build_runtime(1)?.block_on(async {
        request_low_latency();
        let grpc_listener = TcpListener::bind(config.store.listen).await?;
        let http_listener = TcpListener::bind(config.http.listen).await?;
        let gateway = Gateway::start(&config, &topology, manifest, &connector);
        let _server = serve_member(
            http_listener,
            None,
            gateway,
            ServerOptions::new(config.http.api_token.as_str()),
        )?;
        responder.serve_connections(grpc_listener, acceptor).await
    })
}
