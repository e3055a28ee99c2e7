//! The aggregator node: connects its state machine to sockets and a disk.

mod approval_file;
mod audit;
mod availability;
mod backend;
mod budget_file;
mod decision_disk;
mod faults;
mod key_share;
mod node;
mod service_history;
mod service_samples;

use std::sync::Arc;

use crate::http_certificate::CertificateReloader;
use crate::node_certificate::NodeCertificate;
use crate::process::{
    bind_http, build_runtime, listen_for_shutdown, parse_tuning, request_aggregator_step_priority,
};
use futures::FutureExt as _;
use nilhaven_config::AggregatorConfig;
use nilhaven_transport::Trust;

use crate::aggregator::audit::AuditLog;
use crate::aggregator::node::Node;

/// Runs an aggregator node until SIGTERM or SIGINT.
pub fn run_node(config: AggregatorConfig) -> anyhow::Result<()> {
    let tuning = parse_tuning(&config.tuning)?;

    build_runtime(config.get_worker_threads())?.block_on(async {
        let shutdown = listen_for_shutdown()?;
        let reloader = CertificateReloader::install(&config.http)?;
        let (listener, tls, options) = bind_http(&config.http).await?;
        let node = Node::start(&config, &tuning)?;
        let manifests = Arc::clone(&node.manifests);
        let certificate = NodeCertificate {
            path: config.keys.node_certificate.clone(),
            endpoints: [node.driver.network.get_endpoint(), &node.standby.endpoint]
                .map(Clone::clone)
                .into(),
            read_trust: Box::new(move || {
                Trust::from_manifest(&manifests.get_versions().get_newest().manifest)
            }),
        };
        tokio::spawn(certificate.maintain(Arc::clone(&node)));
        request_aggregator_step_priority();
        let server = nilhaven_http::serve_aggregator(listener, tls, Arc::clone(&node), options)?;
        reloader.start(&server);
        tracing::info!(node = %config.node_id(), "aggregator node started");
        let shutdown = shutdown.shared();
        tokio::join!(
            AuditLog::new(&config.data_dir).run(&node, shutdown.clone()),
            node.save_approvals_until(&config.data_dir, shutdown.clone()),
            node.sample_service_until(shutdown.clone()),
            node.save_budgets_until(&config.data_dir, shutdown),
        );
        server.shutdown().await;
        Ok(())
    })
}
