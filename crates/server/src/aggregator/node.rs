//! Starts an aggregator node, and handles its state machine's events.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use nilhaven_config::{AggregatorConfig, ManifestDirectory};
use nilhaven_decisions::DiskStore;
use nilhaven_manifest::{AggregatorSecrets, Manifest, ManifestError, MemberId, SeedCache};
use nilhaven_protocol::aggregator::{AggregatorEvent, AggregatorNode, AggregatorStage, Position};
use nilhaven_protocol::time::{Micros, SECOND};
use nilhaven_protocol::tuning::Tuning;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::approval_file::load_approvals;
use super::backend::{
    FULL_DISK_REASON, STALLED_DISK_REASON, SUPERSEDED_REASON, describe_future_watermark,
};
use super::budget_file::load_budgets;
use super::decision_disk::{DISK_ERRORS_METRIC, DecisionDisk};
use super::key_share::load_key_share;
use super::service_history::ServiceHistory;
use crate::attestation::{log_waits, prepare_runtime_directory};
use crate::clock::read_monotonic;
use crate::driver::{Driver, Host};
use crate::faults::FaultDetector;
use crate::query_metrics::{AggregatorMetrics, export_coordinator_load, record_dropped_work};
use crate::standby::AggregatorStandby;
use crate::{Manifests, Network, claim_data_directory};

/// They write a batch to 1,000 members in 1 ms. At least half of the cores are left for steps and jobs.
const MAX_LINK_THREADS: usize = 8;
const MISMATCHES_METRIC: &str = "nilhaven_standby_mismatches_total";
/// The least time between two log lines on holders that disagree.
const MISMATCH_LOG_INTERVAL: Micros = 10 * SECOND;

/// A running aggregator node.
pub struct Node {
    pub variant_base: crate::variant::VariantBase,
    pub tracer: crate::hop_trace::Tracer,
    pub position: Position,
    pub driver: Arc<Driver<AggregatorNode<DiskStore>>>,
    pub manifests: Arc<Manifests<AggregatorSecrets>>,
    pub standby: AggregatorStandby,
    pub decision_directory: PathBuf,
    pub runtime_directory: Option<PathBuf>,
    pub disk: Mutex<DecisionDisk>,
    /// The injected extra time of each sync, in a local cluster.
    pub sync_delay_ms: Arc<AtomicU32>,
    pub faults: Mutex<FaultDetector>,
    /// Whether a batch has finished since the members were last sampled.
    pub has_finished_batch: AtomicBool,
    /// Whether the key share is the one that the manifest expects of this aggregator. Gateways check it
    /// for themselves, and do not use a server whose share is wrong.
    pub is_key_share_correct: AtomicBool,
    /// Notified when the coordinator has an approval that is not saved.
    pub approval_observed: Notify,
    /// Its methods use the disk.
    pub service_history: Arc<Mutex<ServiceHistory>>,
    metrics: AggregatorMetrics,
    next_mismatch_log_at: Mutex<Micros>,
}

struct AggregatorHost {
    node: Arc<Node>,
    /// A change wakes no thread.
    cover_plan: tokio::sync::watch::Receiver<nilhaven_standby::CoverPlan>,
}

impl Host<AggregatorNode<DiskStore>> for AggregatorHost {
    const SHEDS_WORK: bool = true;

    fn pass_inputs(
        &mut self,
        state: &mut AggregatorNode<DiskStore>,
        _now: nilhaven_protocol::time::Now,
    ) {
        if self.cover_plan.has_changed().unwrap_or(false) {
            state.set_cover_plan(self.cover_plan.borrow_and_update().clone());
        }
    }

    fn handle_event(&mut self, event: AggregatorEvent) {
        self.node.handle_event(event);
    }
}

impl Node {
    /// Opens the node's links and starts its tasks on the current runtime.
    pub fn start(config: &AggregatorConfig, tuning: &Tuning) -> anyhow::Result<Arc<Self>> {
        let identity = config.load_identity()?;
        let aggregator = config.aggregator;
        let seed_cache = Mutex::new(SeedCache::new(identity.encryption_key));
        let latest_version =
            ManifestDirectory::open(&config.manifest_dir)?.find_latest_version()?;
        let manifests = Manifests::load(&config.manifest_dir, None, move |manifest: &Manifest| {
            open_secrets(manifest, aggregator, &mut seed_cache.lock(), latest_version).map(Some)
        })?;
        let versions = manifests.get_versions();
        let manifest = &versions.get_newest().manifest;
        anyhow::ensure!(
            config.committee < manifest.committee_count(),
            "committee is {}, but manifest version {} has only {} committees",
            config.committee,
            manifest.version,
            manifest.committee_count()
        );
        claim_data_directory(&config.data_dir, config.node_id(), manifest)?;
        let position = Position {
            aggregator,
            committee: config.committee,
            aggregator_count: manifest.aggregator_count(),
        };
        let key_share_path = config.keys.key_share.clone();
        let (key_share, is_key_share_correct) =
            load_key_share(&key_share_path, aggregator, manifest)?;
        let mut state = AggregatorNode::new(
            position,
            tuning,
            versions.clone(),
            key_share,
            rand::random(),
            read_monotonic(),
        );
        state.set_budgets(load_budgets(&config.data_dir));
        state.add_approvals(&load_approvals(&config.data_dir, &versions));
        let network = Network::new(config.node_id(), config.injection.as_ref())?;
        let runtime_directory =
            prepare_runtime_directory(config.runtime_dir.as_deref(), config.local_cluster)?;
        let standby = AggregatorStandby::start(
            config,
            runtime_directory.as_deref(),
            identity.tls.clone(),
            network.faults.clone(),
            &versions,
            crate::disputes::create_relay_handler(config.committee, &manifests),
        )?;
        let node = Arc::new(Self {
            variant_base: crate::variant::VariantBase::new(config.local_cluster, tuning),
            tracer: crate::hop_trace::Tracer::new(config.local_cluster),
            position,
            driver: Driver::new(state, network),
            manifests,
            standby,
            decision_directory: config.data_dir.join("decisions"),
            runtime_directory,
            disk: Mutex::default(),
            sync_delay_ms: Arc::default(),
            faults: Mutex::default(),
            has_finished_batch: AtomicBool::default(),
            is_key_share_correct: is_key_share_correct.into(),
            approval_observed: Notify::new(),
            service_history: Arc::new(Mutex::new(ServiceHistory::new(&config.data_dir))),
            metrics: AggregatorMetrics::register(),
            next_mismatch_log_at: Mutex::default(),
        });
        // Alerts on a rate need the series to exist before its first increment.
        metrics::counter!(DISK_ERRORS_METRIC).increment(0);
        metrics::counter!(MISMATCHES_METRIC).increment(0);

        let mut poller = (node.driver.network).start(identity.tls, Some(config.listen))?;
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        poller.set_thread_limit((core_count / 2).min(MAX_LINK_THREADS));
        node.standby.attach_to(node.driver.network.get_endpoint());
        let (follower, mut roster) = (Arc::clone(&node), manifest.roster);
        node.manifests.follow_versions(move |versions| {
            let manifest = &versions.get_newest().manifest;
            if std::mem::replace(&mut roster, manifest.roster) != manifest.roster {
                follower.switch_key_share(&key_share_path, manifest);
            }
            follower.driver.network.apply_versions(&versions);
            follower.standby.apply_versions(&versions);
            follower
                .driver
                .update_node(|state| state.set_versions(versions));
        });
        node.open_store(Duration::ZERO);
        let driver = Arc::clone(&node.driver);
        tokio::spawn(export_coordinator_load(move || {
            driver.lock_node().get_coordinator().get_load()
        }));
        tokio::spawn(Arc::clone(&node).detect_faults());
        let waiter = Arc::clone(&node);
        tokio::spawn(log_waits(move || waiter.describe_recovery_wait()));
        tokio::spawn(Arc::clone(&node).assess_maintenance_repeatedly());
        let mut cover_plan = node.standby.cover_plan.clone();
        cover_plan.mark_changed();
        let host = AggregatorHost {
            node: Arc::clone(&node),
            cover_plan,
        };
        tokio::spawn(Arc::clone(&node.driver).run(poller, host));
        Ok(node)
    }

    fn handle_event(self: &Arc<Self>, event: AggregatorEvent) {
        match event {
            AggregatorEvent::AcceptorChanged(state) => {
                self.standby
                    .attestation
                    .lock()
                    .handle_acceptor_state(&state);
                self.driver.network.set_handover(state.is_in_handover);
                metrics::gauge!("nilhaven_acceptor_watermark_ahead")
                    .set(u8::from(state.future_watermark_ms.is_some()));
                if state.is_voting {
                    let mut disk = self.disk.lock();
                    (disk.error, disk.failure_count) = (None, 0);
                    tracing::info!(epoch = state.usable_epoch, "the acceptor votes");
                } else if let Some(watermark_ms) = state.future_watermark_ms {
                    tracing::error!("{}", describe_future_watermark(watermark_ms));
                } else if state.is_disk_full {
                    metrics::counter!(DISK_ERRORS_METRIC).increment(1);
                    tracing::error!("{FULL_DISK_REASON}");
                } else if state.is_disk_stalled {
                    tracing::error!("{STALLED_DISK_REASON}");
                } else if state.is_superseded {
                    tracing::warn!("{SUPERSEDED_REASON}");
                } else if state.is_in_handover {
                    tracing::info!("handover from older committees");
                }
            }
            AggregatorEvent::StageTimed(stage, time) => {
                if matches!(stage, AggregatorStage::Collection) {
                    self.has_finished_batch.store(true, Ordering::Relaxed);
                }
                self.metrics.record_stage(stage, time)
            }
            AggregatorEvent::ApprovalObserved => self.approval_observed.notify_one(),
            AggregatorEvent::WorkDropped(work) => record_dropped_work(work),
            AggregatorEvent::StoreFailed(error) => self.handle_store_failure(&error),
            AggregatorEvent::AuditFailed(member_id) => {
                let versions = self.manifests.get_versions();
                let member = versions.get_newest().manifest.get_member(member_id);
                tracing::error!(
                    member = member.map(|member| &member.name),
                    "this member's values have failed an audit, so it counts as absent for {} s",
                    nilhaven_protocol::aggregator::EXCLUSION_TIME / SECOND
                )
            }
            AggregatorEvent::LocalFrameRejected(error) => {
                tracing::error!(%error, "dropped an invalid frame of the local node")
            }
            AggregatorEvent::HoldersDisagree { owner, suspects } => {
                self.report_mismatch(owner, &suspects)
            }
            AggregatorEvent::Manifest(event) => {
                self.manifests.handle_event(&self.driver.network, event)
            }
        }
    }

    fn report_mismatch(&self, owner: MemberId, suspects: &[MemberId]) {
        metrics::counter!(MISMATCHES_METRIC).increment(1);
        let (now, mut next_log_at) = (read_monotonic(), self.next_mismatch_log_at.lock());
        if now < *next_log_at {
            return;
        }
        *next_log_at = now + MISMATCH_LOG_INTERVAL;
        let versions = self.manifests.get_versions();
        let get_name = |&member| Some(&versions.get_newest().manifest.get_member(member)?.name);
        let suspects = Vec::from_iter(suspects.iter().filter_map(get_name));
        tracing::error!(
            owner = get_name(&owner),
            ?suspects,
            "holders gave different standby answers: one of them is faulty"
        );
    }
}

/// Opens the seeds of `aggregator` in `manifest`. Without them, the node follows the chain, but does not
/// vote on that version's sums. `latest_version` is the newest version at the node's start.
fn open_secrets(
    manifest: &Manifest,
    aggregator: u8,
    seed_cache: &mut SeedCache,
    latest_version: u32,
) -> anyhow::Result<AggregatorSecrets> {
    let entry = manifest.aggregators.get(usize::from(aggregator));
    let is_recipient = entry.map(|entry| entry.keys.encryption == seed_cache.derive_public_key());
    // A replacement lacks the seeds of earlier versions.
    if manifest.version < latest_version && is_recipient == Some(false) {
        return Ok(AggregatorSecrets { seeds: Vec::new() });
    }
    match manifest.open_cached_secrets(aggregator, seed_cache) {
        Err(error @ ManifestError::UnreadableSecret { .. }) if is_recipient == Some(true) => {
            tracing::error!(version = manifest.version, %error, "this node cannot vote under the version");
            Ok(AggregatorSecrets { seeds: Vec::new() })
        }
        result => Ok(result?),
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;

    use super::*;

    #[test]
    fn seeds_that_do_not_decrypt_are_an_error_only_with_a_wrong_key() {
        let mut consortium = generate_consortium(4, 3, 2, 2, &mut rand::rng());
        let seeds = consortium.manifest.members[0].seeds.as_mut().unwrap();
        seeds.for_aggregators[1].0.reverse();
        let count_seeds = |aggregator, key_index: usize| {
            let key = &consortium.aggregator_keys[key_index].encryption;
            let secrets = open_secrets(
                &consortium.manifest,
                aggregator,
                &mut SeedCache::new(key.clone()),
                1,
            );
            secrets.ok().map(|secrets| secrets.seeds.len())
        };
        assert_eq!(count_seeds(0, 0), Some(4));
        assert_eq!(count_seeds(1, 1), Some(0));
        assert_eq!(count_seeds(1, 0), None);
    }
}
