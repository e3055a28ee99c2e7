//! The member node: connects its state machine to sockets and the store.

mod agreed_clock;
mod backend;
mod backup_keys;
mod chunk_scheduler;
mod declines;
mod dispute_backup;
mod disputes;
mod explanation;
mod faults;
mod flagged_queries;
mod history;
mod host;
mod import_budget;
mod levels;
mod log_record_file;
mod node;
mod query;
mod query_log;
mod query_queue;
mod query_threads;
mod report_age;
mod report_changes;
mod reports;
mod reseeding;
mod retokenization;
mod staging;
mod state_copy;
mod statistics;
mod store_host;
mod token_backup;
mod token_proofs;
mod waiters;

use std::sync::Arc;

use crate::http_certificate::CertificateReloader;
use crate::node_certificate::NodeCertificate;
use crate::process::{
    bind_http, build_runtime, listen_for_shutdown, parse_tuning, request_query_priority,
};
use nilhaven_config::MemberConfig;
use nilhaven_transport::Trust;

use crate::member::node::Node;

/// Runs a member node until SIGTERM or SIGINT, and then drains it.
pub fn run_node(config: MemberConfig) -> anyhow::Result<()> {
    let tuning = parse_tuning(&config.tuning)?;
    build_runtime(1)?.block_on(async {
        let shutdown = listen_for_shutdown()?;
        let reloader = CertificateReloader::install(&config.http)?;
        nilhaven_identifier::warm_up();
        let node = Node::start(&config, &tuning)?;
        let manifests = Arc::clone(&node.manifests);
        let certificate = NodeCertificate {
            path: config.keys.node_certificate.clone(),
            endpoints: [
                node.driver.network.get_endpoint(),
                &node.standby.endpoint,
                node.store.get_endpoint(),
            ]
            .map(Clone::clone)
            .into(),
            read_trust: Box::new(move || {
                Trust::from_manifest(&manifests.get_versions().get_newest().manifest)
            }),
        };
        tokio::spawn(certificate.maintain(Arc::clone(&node)));
        node.wait_for_start().await;
        request_query_priority();
        let (listener, tls, mut options) = bind_http(&config.http).await?;
        options.query_threads = query_threads::create_thread_options(config.worker_threads);
        let server = nilhaven_http::serve_member(listener, tls, Arc::clone(&node), options)?;
        reloader.start(&server);
        tracing::info!(node = %config.node_id(), "member node started");
        shutdown.await;
        let drain_queries = async {
            node.standby.wait_for_covered_writes().await;
            node.drain().await;
        };
        let drain = async {
            tokio::join!(drain_queries, server.shutdown());
            node.save_final_verdict_counts().await;
        };
        node.standby.flush_during(drain).await;
        let log_record = node
            .driver
            .lock_node()
            .finish_log_record(crate::clock::read_monotonic());
        log_record_file::save_or_mark_record(log_record, &config.manifest_dir, true);
        node.store.shutdown();
        Ok(())
    })
}
