//! Links from the test process to the nodes of its cluster.

use std::sync::Arc;

use nilhaven_config::TlsIdentity;
use nilhaven_manifest::NodeId;
use nilhaven_transport::{Endpoint, EndpointConfig, Handler, Trust};

use super::TestCluster;

/// An endpoint in the test process that dials nodes of the cluster.
pub struct DialingEndpoint {
    pub endpoint: Endpoint,
    _runtime: tokio::runtime::Runtime,
}

impl DialingEndpoint {
    /// Dials `target`, and ignores its frames.
    pub fn dial(
        cluster: &TestCluster,
        local: NodeId,
        identity: TlsIdentity,
        protocol: &'static str,
        target: (NodeId, String),
    ) -> Self {
        Self::dial_all(
            cluster,
            local,
            identity,
            protocol,
            vec![target],
            Arc::new(|_| {}),
        )
    }

    pub fn dial_all(
        cluster: &TestCluster,
        local: NodeId,
        identity: TlsIdentity,
        protocol: &'static str,
        targets: Vec<(NodeId, String)>,
        handler: Arc<dyn Handler>,
    ) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let config = EndpointConfig {
            local,
            certificate_chain: identity.certificate_chain,
            private_key: identity.private_key,
            listen: None,
            protocol,
            secondary_protocol: None,
            trust: Trust::from_manifest(cluster.processes.get_prepared().manifest.manifest()),
            faults: None,
        };
        let endpoint = runtime
            .block_on(async { Endpoint::start(config, handler) })
            .unwrap();
        endpoint.set_dial_targets(targets);
        Self {
            endpoint,
            _runtime: runtime,
        }
    }
}
