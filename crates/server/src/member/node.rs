//! Starts a member node, and handles its state machine's events.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nilhaven_config::MemberConfig;
use nilhaven_crypto::token_proof::TokenProofKey;
use nilhaven_crypto::{Token, storage::StorageKeys};
use nilhaven_manifest::{MemberId, MemberSecrets, NodeId};
use nilhaven_protocol::member::{AggregatorAddress, MemberNode};
use nilhaven_protocol::message::Rejection;
use nilhaven_protocol::timing::{AdmissionFilter, MIN_MARGIN, QUERY_DEADLINE};
use nilhaven_protocol::tuning::Tuning;
use nilhaven_publishing::timing::QUORUM_TIMEOUT;
use nilhaven_store::{HistorySettings, Store, StoreConfig, StoreOptions};
use nilhaven_transport::Trust;
use parking_lot::Mutex;

use super::agreed_clock::AgreedClock;
use super::chunk_scheduler::ChunkScheduler;
use super::declines::Declines;
use super::faults::MemberFaults;
use super::history::may_have_run_release_0_2_0;
use super::host::MemberHost;
use super::levels::{ResponderControls, StoredLevels};
use super::log_record_file::{restore_log_record, save_log_record};
use super::query_queue::Queries;
use super::reseeding::reseed_repeatedly;
use super::token_backup::TokenBackups;
use super::waiters::Waiters;
use crate::attestation::{log_waits, prepare_runtime_directory};
use crate::clock::{read_clocks, read_monotonic};
use crate::data_owner::format_owner;
use crate::driver::Driver;
use crate::manifest_approval::get_publishing_manifest;
use crate::query_metrics::export_gateway_load;
use crate::standby::MemberStandby;
use crate::{Manifests, Network, claim_data_directory};

/// The longest that a starting node delays its HTTP server for its links and its store.
const START_TIMEOUT: Duration = Duration::from_secs(1);

/// A running member node.
pub struct Node {
    pub variant_base: crate::variant::VariantBase,
    pub tracer: crate::hop_trace::Tracer,
    pub log_record_change: Arc<tokio::sync::Notify>,
    /// The member's name and the node's number, such as `m00-1`.
    pub name: String,
    pub member: MemberId,
    /// The number of the member's nodes.
    pub replica_count: usize,
    pub driver: Arc<Driver<MemberNode>>,
    pub agreed_clock: Arc<AgreedClock>,
    pub manifests: Arc<Manifests<MemberSecrets>>,
    pub admission_filter: Arc<AdmissionFilter>,
    pub allows_background_queries: bool,
    pub queries: Queries,
    pub flagged_log: nilhaven_http::FlaggedLog,
    pub process_counts: super::statistics::ProcessCounts,
    pub tokenizations: Arc<Waiters<Result<Vec<Token>, Rejection>>>,
    pub chunk_scheduler: ChunkScheduler,
    pub query_runtime: tokio::runtime::Handle,
    pub responder: Arc<ResponderControls>,
    pub declines: Mutex<Declines>,
    pub faults: Arc<MemberFaults>,
    pub store: Store,
    pub token_backups: Arc<TokenBackups>,
    pub standby: MemberStandby,
    pub storage_keys: StorageKeys,
    /// For the OPRF key of the store's tokens, which no manifest changes.
    pub token_proof_key: TokenProofKey,
}

impl Node {
    /// Opens the node's store and links, and starts its tasks on the current runtime.
    pub fn start(config: &MemberConfig, tuning: &Tuning) -> anyhow::Result<Arc<Self>> {
        let identity = config.load_identity()?;
        let (member, encryption_key) = (config.member, identity.encryption_key.clone());
        let manifests = Manifests::load(&config.manifest_dir, Some(member), move |manifest| {
            anyhow::ensure!(
                nilhaven_identifier::SUPPORTED_VERSIONS.contains(&manifest.normalization_version),
                "the manifest needs normalization version {}, but this binary implements version {}",
                manifest.normalization_version,
                nilhaven_identifier::NORMALIZATION_VERSION
            );
            let entry = manifest.get_member(member);
            Ok(entry
                .map(|_| manifest.open_member_secrets(member, &encryption_key))
                .transpose()?)
        })?;
        let versions = manifests.get_versions();
        let manifest = &versions.get_newest().manifest;
        claim_data_directory(&config.data_dir, config.node_id(), manifest)?;
        let network = Network::new(config.node_id(), config.get_link_injection())?;
        let scoring_injection = config
            .injection
            .as_ref()
            .and_then(|injection| injection.scoring.clone());
        let responder = Arc::new(ResponderControls::new(scoring_injection)?);
        let options = StoreOptions {
            token_timeout_ms: (config.store.token_timeout_s)
                .map(|seconds| u64::from(seconds) * 1000),
            ..StoreOptions::default()
        };
        let store = Store::start(StoreConfig {
            local: config.node_id(),
            peers: config.store.list_peers(),
            listen: config.store.listen,
            secondary_protocol: Some(nilhaven_protocol::message::WIRE_PROTOCOL),
            data_directory: config.data_dir.clone(),
            storage_keys: identity.storage_keys.clone(),
            runtime_directory: prepare_runtime_directory(
                config.runtime_dir.as_deref(),
                config.local_cluster,
            )?,
            certificate_chain: identity.tls.certificate_chain.clone(),
            private_key: identity.tls.private_key.clone_key(),
            trust: Trust::from_manifest(manifest),
            faults: network.faults.clone(),
            scorer: config.scorer.clone(),
            options,
        })?;
        store.set_levels_withheld(true);
        store.require_report_age(manifest.get_required_report_age());
        store.set_history_settings(HistorySettings {
            secret: *identity.fingerprint_key.as_bytes(),
            predates_witnesses: may_have_run_release_0_2_0(&config.manifest_dir, member)?,
        });
        store.enable_fence(*identity.fingerprint_key.as_bytes());
        let token_proof_key =
            (identity.storage_keys).derive_proof_key(manifest.oprf.public_keys.group_key());
        let owner = format_owner(config.node_id(), manifest);
        let token_backups = TokenBackups::start(store.clone(), owner, &config.manifest_dir)?;
        let standby_manifests = Arc::clone(&manifests);
        let standby = MemberStandby::start(
            config,
            identity.tls.clone(),
            identity.encryption_key,
            network.faults.clone(),
            &get_publishing_manifest(&versions, member),
            store.clone(),
            move || standby_manifests.is_member_removed(),
        )?;
        let siblings = config.store.list_peers().into_iter();
        network.set_siblings(
            siblings
                .map(|(node, address)| (NodeId::Member { member, node }, address))
                .collect(),
        );
        let faults = Arc::<MemberFaults>::default();
        let levels = Box::new(StoredLevels {
            store: store.clone(),
            controls: Arc::clone(&responder),
            faults: Arc::clone(&faults),
        });
        let fingerprint_key = identity.fingerprint_key;
        let mut state = MemberNode::new(
            member,
            config.node,
            tuning,
            versions.clone(),
            fingerprint_key.clone(),
            levels,
            rand::random(),
        );
        let aggregator_count = manifest.aggregators.len() as u8;
        restore_log_record(
            &mut state,
            &config.manifest_dir,
            aggregator_count,
            config.store.peers.len(),
        );
        let organization = manifest.get_member(member).map_or("", |entry| &entry.name);
        let admission_filter = Arc::clone(state.get_admission_filter());
        let queries = Queries::default();
        queries.state_copy.copy_state(&state, read_clocks());
        let driver = Driver::new(state, network);
        let node = Arc::new(Self {
            variant_base: crate::variant::VariantBase::new(config.local_cluster, tuning),
            tracer: crate::hop_trace::Tracer::new(config.local_cluster),
            log_record_change: Arc::default(),
            name: format!("{organization}-{}", config.node),
            member,
            replica_count: config.store.peers.len(),
            agreed_clock: AgreedClock::start(
                Arc::clone(&driver),
                store.clone(),
                &config.manifest_dir,
            ),
            driver,
            admission_filter,
            allows_background_queries: config.allow_background_queries,
            queries,
            flagged_log: Default::default(),
            process_counts: super::statistics::ProcessCounts::load(&config.manifest_dir),
            tokenizations: Arc::default(),
            chunk_scheduler: ChunkScheduler::default(),
            query_runtime: tokio::runtime::Handle::current(),
            responder,
            declines: Mutex::default(),
            faults,
            manifests,
            store,
            token_backups,
            standby,
            storage_keys: identity.storage_keys,
            token_proof_key,
        });
        metrics::counter!(crate::member::query::INVALID_VALUE_METRIC).increment(0);

        let network = &node.driver.network;
        let poller = network.start(identity.tls, None)?;
        let follower = Arc::clone(&node);
        node.manifests.follow_versions(move |versions| {
            let manifest = &versions.get_newest().manifest;
            for aggregator in &manifest.aggregators {
                get_exclusion_counter(&aggregator.name).increment(0);
            }
            (follower.store).require_report_age(manifest.get_required_report_age());
            follower.store.set_trust(Trust::from_manifest(manifest));
            follower.driver.network.apply_versions(&versions);
            follower
                .standby
                .apply_manifest(&get_publishing_manifest(&versions, member));
            follower
                .driver
                .update_node(|state| state.set_versions(versions));
        });
        node.store.set_host(Arc::clone(&node) as _);
        // The store may have cached the local wall clock, by which no token may be accepted.
        node.store.refresh_time();
        node.store.share_listener(network.get_endpoint());
        (network.get_endpoint()).share_listener(&node.standby.endpoint);
        tokio::spawn(Arc::clone(&node.driver).run(poller, MemberHost::new(Arc::clone(&node))));
        let driver = Arc::clone(&node.driver);
        tokio::spawn(export_gateway_load(move || driver.lock_node().get_load()));
        let driver = Arc::clone(&node.driver);
        tokio::spawn(reseed_repeatedly(move |seed| {
            driver.lock_node().reseed_rng(seed)
        }));
        tokio::spawn(save_log_record(
            Arc::clone(&node.driver),
            config.manifest_dir.clone(),
            Arc::clone(&node.log_record_change),
        ));
        tokio::spawn(Arc::clone(&node).detect_faults());
        node.start_dispute_tasks();
        tokio::spawn(Arc::clone(&node).follow_max_report_age());
        nilhaven_http::spawn_in_background(Arc::clone(&node).save_verdict_counts_repeatedly());
        let migrator = Arc::clone(&node);
        tokio::spawn(async move { migrator.migrate_reports().await });
        let waiter = Arc::clone(&node);
        tokio::spawn(log_waits(move || waiter.describe_recovery_wait()));
        Ok(node)
    }

    /// Returns whether a majority of the relays would confirm a minimum in time. Only a leader sends
    /// one, so the round trips are those of the query links to the same processes.
    pub(super) fn can_reach_relays(&self) -> bool {
        let (state, now) = (self.driver.lock_node(), read_monotonic());
        let aggregator_count = state.get_versions().get_newest().manifest.aggregators.len();
        let round_trips = (0..aggregator_count as u8).filter_map(|aggregator| {
            let address = AggregatorAddress {
                committee: 0,
                aggregator,
            };
            state.get_link_health(address, now)?.round_trip
        });
        let fast_count = round_trips
            .filter(|&time| time < QUORUM_TIMEOUT / 2)
            .count();
        2 * fast_count > aggregator_count && self.standby.has_relay_majority()
    }

    /// Waits up to [`START_TIMEOUT`] for the links and the store. Until the node listens, clients fail over to its
    /// siblings at once; a listening node would refuse queries without links, and be slow while it starts.
    pub async fn wait_for_start(&self) {
        let deadline = Instant::now() + START_TIMEOUT;
        let has_quorums = || self.driver.lock_node().has_quorums(read_clocks());
        while Instant::now() < deadline && !(has_quorums() && self.store.is_ready()) {
            tokio::time::sleep(START_TIMEOUT / 50).await;
        }
    }

    /// Tells coordinators and siblings to use the member's other nodes, answers the batches still on their way,
    /// and finishes the siblings' queries.
    pub async fn drain(&self) {
        self.driver.update_node(MemberNode::start_draining);
        let deadline = Instant::now() + 2 * Duration::from_micros(QUERY_DEADLINE);
        tokio::time::sleep(Duration::from_micros(QUERY_DEADLINE / 2)).await;
        let mut has_queries = true;
        // The sleep after the last query lets its outcome leave.
        while has_queries && Instant::now() < deadline {
            has_queries = self.driver.lock_node().has_queries();
            tokio::time::sleep(Duration::from_micros(MIN_MARGIN)).await;
        }
    }
}

/// Unlike a link's key state, this counter is not reset when the server reconnects.
pub(super) fn get_exclusion_counter(aggregator_name: &str) -> metrics::Counter {
    metrics::counter!("nilhaven_oprf_server_exclusions_total", "aggregator" => aggregator_name.to_owned())
}
