//! Connects an aggregator node's [`StandbyAggregator`] to its sockets and its disk.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::Context as _;
use nilhaven_attestation::DiskState;
use nilhaven_config::{AggregatorConfig, TlsIdentity};
use nilhaven_manifest::{AggregatorSecrets, Manifest, MemberId};
use nilhaven_protocol::consortium::Versions;
use nilhaven_publishing::{Maintenance, StandbyAggregator, Topology};
use nilhaven_standby::CoverPlan;
use nilhaven_transport::{Endpoint, Event, Faults, Trust};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::authenticator::collect_past_trust;
use super::bandwidth::BandwidthMonitor;
use super::links::{Links, set_relay_wake_interval};
use super::minimum_files::MinimumFiles;
use super::relay_attestation::RelayAttestation;
use crate::clock::{convert_to_instant, read_monotonic};
use crate::disputes::DisputeHandler;

/// The newest manifest, and the trust in the members' CAs of all versions.
struct ManifestUpdate {
    manifest: Manifest,
    past_trust: Trust,
}

impl ManifestUpdate {
    fn new(versions: &Versions<AggregatorSecrets>) -> Self {
        let newest = &versions.get_newest().manifest;
        let chain = (1..=newest.version).filter_map(|number| versions.get(number));
        Self {
            manifest: newest.clone(),
            past_trust: collect_past_trust(chain.map(|version| &version.consortium.manifest)),
        }
    }

    fn apply_to(&self, links: &mut Links) -> Arc<Topology> {
        links.authenticator.set_past_trust(self.past_trust.clone());
        Arc::new(links.apply_manifest(&self.manifest))
    }
}

/// The handle of an aggregator node's standby thread.
pub struct AggregatorStandby {
    /// The standby connections.
    pub endpoint: Endpoint,
    /// The owners that this node's coordinator can cover.
    pub cover_plan: watch::Receiver<CoverPlan>,
    query_endpoint: Arc<OnceLock<Endpoint>>,
    /// The state of the relay's recovery.
    pub attestation: Arc<Mutex<RelayAttestation>>,
    manifest: watch::Sender<ManifestUpdate>,
    maintenance: watch::Sender<BTreeMap<MemberId, Maintenance>>,
}

impl AggregatorStandby {
    /// Returns whether holders can answer for `owner` now. The coordinator's copy of the plan cannot
    /// tell, because it is updated only in its next step.
    pub fn is_covered(&self, owner: MemberId) -> bool {
        let plan = self.cover_plan.borrow();
        plan.find_cover(owner, read_monotonic()).is_some()
    }

    /// Loads the minimums and starts the thread.
    pub fn start(
        config: &AggregatorConfig,
        runtime_directory: Option<&Path>,
        identity: TlsIdentity,
        faults: Option<Faults>,
        versions: &Versions<AggregatorSecrets>,
        dispute_handler: DisputeHandler,
    ) -> anyhow::Result<Self> {
        let (files, contents) = MinimumFiles::open(&config.data_dir).with_context(|| {
            format!("cannot open the minimums in {}", config.data_dir.display())
        })?;
        let attestation = RelayAttestation::open(runtime_directory, &config.data_dir, &files)?;
        let attestation = Arc::new(Mutex::new(attestation));
        let shared_attestation = attestation.clone();
        let (manifest, manifests) = watch::channel(ManifestUpdate::new(versions));
        let (plan_sender, cover_plan) = watch::channel(CoverPlan::default());
        let (maintenance, maintenance_receiver) = watch::channel(BTreeMap::new());
        let local = config.node_id();
        let query_endpoint = Arc::<OnceLock<_>>::default();
        let bandwidth =
            BandwidthMonitor::new(config.get_bandwidth_bytes_per_s(), query_endpoint.clone());
        let endpoint = Links::spawn_thread(local, identity, faults, move |mut links| {
            links.dispute_handler = Some(dispute_handler);
            let topology = manifests.borrow().apply_to(&mut links);
            let authenticator = links.authenticator.clone();
            let (seed, now) = (rand::random(), read_monotonic());
            let mut state = StandbyAggregator::new(local, authenticator, topology, seed, now);
            if let Some(Err(error)) = contents.map(|contents| state.load_minimums(&contents)) {
                tracing::error!(%error, "discarded the stored minimums");
                shared_attestation
                    .lock()
                    .set_marker_state(DiskState::Altered);
            }
            run_aggregator(
                state,
                links,
                bandwidth,
                files,
                shared_attestation,
                (manifests, maintenance_receiver),
                plan_sender,
            )
        })?;
        Ok(Self {
            endpoint,
            cover_plan,
            query_endpoint,
            attestation,
            manifest,
            maintenance,
        })
    }

    /// Sets what would happen if each member stopped.
    pub fn set_maintenance(&self, effects: BTreeMap<MemberId, Maintenance>) {
        self.maintenance.send_replace(effects);
    }

    /// Accepts connections on the listener of `query_endpoint`, and yields to its traffic.
    pub fn attach_to(&self, query_endpoint: &Endpoint) {
        query_endpoint.share_listener(&self.endpoint);
        self.query_endpoint.get_or_init(|| query_endpoint.clone());
    }

    /// Switches to the newest of `versions`.
    pub fn apply_versions(&self, versions: &Versions<AggregatorSecrets>) {
        self.manifest.send_replace(ManifestUpdate::new(versions));
    }
}

async fn run_aggregator(
    mut state: StandbyAggregator,
    mut links: Links,
    mut bandwidth: BandwidthMonitor,
    files: MinimumFiles,
    attestation: Arc<Mutex<RelayAttestation>>,
    (mut manifests, mut maintenance): (
        watch::Receiver<ManifestUpdate>,
        watch::Receiver<BTreeMap<MemberId, Maintenance>>,
    ),
    cover_plan: watch::Sender<CoverPlan>,
) {
    let (files, mut syncs) = (Arc::new(Mutex::new(files)), JoinSet::new());
    loop {
        {
            let mut attestation = attestation.lock();
            state.set_acceptor_epoch(attestation.get_epoch(), read_monotonic());
            attestation.set_readiness(state.get_readiness(read_monotonic()));
            state.set_disk_evidence(attestation.get_evidence());
        }
        let next_timeout = convert_to_instant(state.get_next_timeout());
        tokio::select! {
            event = links.receive_event() => match event {
                Event::Connected(peer) => state.handle_connect(peer),
                Event::Disconnected(peer) => state.handle_disconnect(peer, read_monotonic()),
                Event::Frame(peer, frame) => {
                    let result = state.handle_frame(peer, &frame, read_monotonic());
                    links.check_frame_result(peer, result);
                }
            },
            Some(result) = syncs.join_next() => state.handle_sync_result(result.unwrap_or(false)),
            Ok(()) = manifests.changed() => {
                state.set_topology(manifests.borrow().apply_to(&mut links), read_monotonic());
            }
            Ok(()) = maintenance.changed() => state.set_maintenance(maintenance.borrow().clone()),
            () = tokio::time::sleep_until(next_timeout) => state.handle_timeout(read_monotonic()),
        }
        bandwidth.update_budget(&mut state, read_monotonic());
        while let Some(transmit) = state.poll_transmit() {
            links.send_frame(transmit);
        }
        set_relay_wake_interval(state.get_queued_bytes() > 0);
        if let Some(contents) = state.poll_sync(read_monotonic()) {
            let (files, attestation) = (files.clone(), attestation.clone());
            syncs.spawn_blocking(move || sync_minimums(&mut files.lock(), &attestation, &contents));
        }
        if let Some(plan) = state.poll_cover_plan() {
            metrics::gauge!("nilhaven_standby_covered_members").set(plan.owners.len() as f64);
            cover_plan.send_replace(plan);
        }
    }
}

/// Returns whether `contents` are durable.
fn sync_minimums(
    files: &mut MinimumFiles,
    attestation: &Mutex<RelayAttestation>,
    contents: &[u8],
) -> bool {
    metrics::counter!("nilhaven_standby_syncs_total").increment(1);
    let result =
        (files.write_contents(contents)).and_then(|digest| attestation.lock().record_sync(digest));
    (result.inspect_err(|error| tracing::error!(%error, "cannot store the minimums"))).is_ok()
}
