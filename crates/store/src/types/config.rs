//! Settings of one store node.

use std::net::SocketAddr;
use std::path::PathBuf;

use nilhaven_crypto::storage::StorageKeys;
use nilhaven_manifest::NodeId;
use nilhaven_scoring::ScorerConfig;
use nilhaven_transport::{CertificateDer, Faults, PrivateKeyDer, Trust};
use serde::{Deserialize, Serialize};

/// Identity, peers and data directory of one store node.
pub struct StoreConfig {
    /// This node. It must be a member node.
    pub local: NodeId,
    /// Number and store address of every other node of the member. The local node may be listed.
    pub peers: Vec<(u8, String)>,
    /// Address on which nodes with higher numbers connect to this one.
    pub listen: SocketAddr,
    /// Protocol of the endpoint that will be passed to [`Store::share_listener`](crate::Store::share_listener).
    pub secondary_protocol: Option<&'static str>,
    /// Directory that the store owns. It is created if it is missing.
    pub data_directory: PathBuf,
    /// The keys of the data directory. All nodes of the member need the same fingerprint key.
    pub storage_keys: StorageKeys,
    /// Memory-backed directory for the attestation marker. Without one, only an operator attests a restart.
    pub runtime_directory: Option<PathBuf>,
    /// This node's TLS certificate chain, leaf first.
    pub certificate_chain: Vec<CertificateDer<'static>>,
    /// Private key of the leaf certificate.
    pub private_key: PrivateKeyDer<'static>,
    /// Trusted certificate authorities. The store talks only to the nodes in `peers`.
    pub trust: Trust,
    /// Injected link faults, in local clusters.
    pub faults: Option<Faults>,
    /// The `[scorer]` table of this node.
    pub scorer: ScorerConfig,
    /// Resource limits.
    pub options: StoreOptions,
}

/// Resource limits of one store node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StoreOptions {
    /// Time after which an unconfirmed write or read fails with `Unavailable`.
    pub request_timeout_ms: u64,
    /// Shortest time between commits of small concurrent writes. It trades acknowledgement latency
    /// for CPU time and disk syncs; 0 commits each write at once
    /// (journal/measurements/store-throughput.md).
    pub commit_interval_ms: u64,
    /// Size of the block cache for report records. Lookups do not use it.
    pub cache_bytes: u64,
    /// Size of the applied log that is kept. A node further behind receives a full snapshot.
    pub retained_log_bytes: u64,
    /// Token changes between index checkpoints, which bounds what a restart replays.
    pub checkpoint_interval_changes: u64,
    /// Time from an erasure until the nodes start to remove its content from their files.
    pub compaction_delay_ms: u64,
    /// Time without a staged report after which the leader commits those that it has.
    pub staging_idle_timeout_ms: u64,
    /// How long a node grants [`nilhaven_api::TokenFreshness::Confirmed`] after the last confirmation.
    /// By default an hour, or unlimited in a group in which a revocation needs every node.
    pub token_timeout_ms: Option<u64>,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            request_timeout_ms: 3_000,
            commit_interval_ms: 40,
            cache_bytes: 32 << 20,
            retained_log_bytes: 128 << 20,
            checkpoint_interval_changes: 500_000,
            // Leaves 4 hours of the promised day for the rewrite.
            compaction_delay_ms: 20 * 3_600_000,
            staging_idle_timeout_ms: 60_000,
            token_timeout_ms: None,
        }
    }
}
