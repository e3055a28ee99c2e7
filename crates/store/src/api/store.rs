//! The public handle of a store node.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::JoinHandle;
use std::time::Duration;

use itertools::Itertools;
use nilhaven_attestation::{AttestationError, RecoveryWait};
use nilhaven_crypto::Token;
use nilhaven_index::Features;
use nilhaven_manifest::NodeId;
use nilhaven_scoring::ScorerSettings;
use nilhaven_transport::Trust;
use parking_lot::{Mutex, RwLock};
use tokio::runtime;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot};
use tokio::time::Instant;

use crate::api::staging_window::StagingWindow;
use crate::engine::directory::DataDirectory;
use crate::replication::api_tokens::cache::TokenCache;
use crate::replication::expiry_check::ExpiryCheck;
use crate::replication::fence::write_known_tags;
use crate::replication::host::{Host, SharedHost};
use crate::replication::lease::{Lease, read_current_state};
use crate::replication::network::links::{Links, Router, Transport};
use crate::replication::node::Node;
use crate::replication::recovery::coordinator::run_coordinator;
use crate::replication::recovery::history::History;
use crate::replication::replica::Replica;
use crate::replication::scoring_service::ScoringService;
use crate::replication::writer::WriteQueue;
use crate::state::applied::State;
use crate::state::operations::{Operation, Outcome};
use crate::state::scoring::level_rules::LevelRules;
use crate::tasks::handover::hand_over_leadership;
use crate::tasks::service::serve_requests;
use crate::tasks::supervisor::supervise_node;
use crate::tasks::token_exchange::exchange_tokens;
use crate::types::config::StoreConfig;
use crate::types::error::{Stale, StoreError, Unavailability};
use crate::types::report::{
    MAX_REPORT_ID_BYTES, ReportRecord, RetractOutcome, SaveOutcome, StoredReport,
    validate_report_id,
};
use crate::types::runtime::{Spawner, spawn};
use crate::types::status::StoreStatus;

/// Most records in one page of [`Store::export_reports`].
pub const MAX_EXPORT_PAGE_SIZE: usize = 10_000;
pub(crate) const MAX_EXPORT_PAGE_BYTES: usize = 8 << 20;
/// Reads from disk that run at once. The other disk threads stay free for the log and for apply.
const MAX_CONCURRENT_READS: usize = 4;
const MAX_QUEUED_CONTROLS: usize = 8;
const READY_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// One node of a member's replicated report store. Clones share the node.
///
/// It runs on its own thread, so its methods may be called from any thread or runtime. Dropping
/// the last clone stops it as a crash would; [`Store::shutdown`] hands over leadership first.
#[derive(Clone)]
pub struct Store {
    pub(crate) inner: Arc<Inner>,
}

pub(crate) struct Inner {
    pub node: Arc<Node>,
    pub runtime: Spawner,
    pub live_writes: WriteQueue,
    pub imports: WriteQueue,
    pub staging_window: Arc<StagingWindow>,
    read_permits: Semaphore,
    /// Dropping the sender stops the thread. Sending on it asks for a handover first.
    thread: Mutex<Option<(oneshot::Sender<()>, JoinHandle<()>)>>,
}

impl Store {
    /// Locks the data directory, starts listening, and recovers in the background.
    pub fn start(config: StoreConfig) -> Result<Self, StoreError> {
        let runtime = runtime::Builder::new_current_thread()
            .enable_all()
            .thread_name("store-disk")
            .build()
            .map_err(StoreError::Thread)?;
        let handle = runtime.handle().clone();
        let _context = handle.enter();
        let store = match Self::start_tasks(config, Transport::start_tls) {
            Ok(store) => store,
            Err(error) => {
                // An ordinary drop would block, which panics inside the caller's runtime.
                runtime.shutdown_background();
                return Err(error);
            }
        };
        let (stop_sender, stop_receiver) = oneshot::channel();
        let node = store.inner.node.clone();
        let thread = std::thread::Builder::new()
            .name("store".to_owned())
            .spawn(move || run_thread(runtime, &node, stop_receiver));
        *store.inner.thread.lock() = Some((stop_sender, thread.map_err(StoreError::Thread)?));
        Ok(store)
    }

    /// Like [`Self::start`], on the current runtime.
    pub(crate) fn start_tasks(
        config: StoreConfig,
        start_transport: impl FnOnce(StoreConfig, Arc<Router>) -> Result<Transport, StoreError>,
    ) -> Result<Self, StoreError> {
        let NodeId::Member {
            member,
            node: number,
        } = config.local
        else {
            return Err(StoreError::InvalidConfig(format!(
                "local is {}; expected a member node",
                config.local
            )));
        };
        if let Some(node) = config
            .peers
            .iter()
            .map(|&(node, _)| node)
            .duplicates()
            .next()
        {
            return Err(StoreError::InvalidConfig(format!(
                "peers lists node {node} more than once"
            )));
        }
        let directory = DataDirectory::open_with_marker(
            &config.data_directory,
            Arc::new(config.storage_keys.clone()),
            config.runtime_directory.as_deref(),
        )
        .map_err(|source| StoreError::DataDirectory {
            path: config.data_directory.clone(),
            source,
        })?;
        let group: BTreeSet<_> = config
            .peers
            .iter()
            .map(|&(node, _)| node)
            .chain([number])
            .collect();
        let scorer = ScorerSettings::new(&config.scorer)?;
        let scoring_service = config
            .scorer
            .get_service()
            .map(ScoringService::new)
            .transpose()?;
        let options = config.options.clone();
        let (links, requests) = Links::start(config, (member, number), start_transport)?;
        let (controls, control_receiver) = mpsc::channel(MAX_QUEUED_CONTROLS);
        let host = SharedHost::default();
        let node = Arc::new(Node {
            number,
            api_tokens: TokenCache::new(options.token_timeout_ms, group.len()),
            group,
            options,
            directory: Arc::new(directory),
            links: Arc::new(links),
            lease: Lease::default(),
            history: History::new(host.clone()),
            host,
            renewal_failures: Notify::new(),
            scorer,
            scoring_service,
            are_levels_withheld: false.into(),
            had_relay_majority: true.into(),
            timeout_extension: Default::default(),
            storage_error: Default::default(),
            expiry_check: ExpiryCheck::default(),
            replica: RwLock::default(),
            controls,
        });
        spawn_task(&node, |node| serve_requests(node, requests));
        spawn_task(&node, |node| async move {
            supervise_node(&node, control_receiver).await
        });
        spawn_task(&node, |node| async move { node.links.run_routing().await });
        spawn_task(&node, |node| async move { exchange_tokens(&node).await });
        spawn_task(&node, |node| async move { write_known_tags(&node).await });
        spawn_task(&node, |node| async move { run_coordinator(&node).await });
        let (live_writes, imports) = (
            WriteQueue::start(node.clone(), false),
            WriteQueue::start(node.clone(), true),
        );

        let read_permits = Semaphore::new(MAX_CONCURRENT_READS);
        Ok(Self {
            inner: Arc::new(Inner {
                node,
                runtime: Spawner::get_current(),
                live_writes,
                imports,
                staging_window: Arc::new(StagingWindow::new()),
                read_permits,
                thread: Mutex::default(),
            }),
        })
    }

    /// Connects the store to its member node. Until then the time is unknown, and the store verifies no
    /// history, so it answers no lookup and acknowledges no report. Later calls are ignored.
    pub fn set_host(&self, host: Arc<dyn Host>) {
        let _ = self.inner.node.host.set(host);
        self.inner.node.api_tokens.tag_changes.notify_one();
    }

    /// Saves `reports` and returns an outcome for each, once three nodes hold them durably.
    ///
    /// After an error some of them may have been saved. Repeating the call is safe.
    pub async fn save_reports(
        &self,
        reports: Vec<StoredReport>,
    ) -> Result<Vec<SaveOutcome>, StoreError> {
        self.save_through(&self.inner.live_writes, reports).await
    }

    /// Like [`Store::save_reports`], through a separate queue that cannot delay live writes.
    pub async fn import_reports(
        &self,
        reports: Vec<StoredReport>,
    ) -> Result<Vec<SaveOutcome>, StoreError> {
        self.save_through(&self.inner.imports, reports).await
    }

    async fn save_through(
        &self,
        queue: &WriteQueue,
        reports: Vec<StoredReport>,
    ) -> Result<Vec<SaveOutcome>, StoreError> {
        reports
            .iter()
            .enumerate()
            .try_for_each(|(position, report)| report.validate(position))?;
        let repeats_report_id = reports.len() > 1
            && !reports
                .iter()
                .map(|report| &report.content.report_id)
                .all_unique();
        let outcomes = queue
            .write(
                &self.inner.node,
                reports.into_iter().map(Operation::Save),
                repeats_report_id,
            )
            .await?;
        let convert_outcome = |outcome| match outcome {
            Outcome::Save(outcome) => Ok(outcome),
            _ => Err(Unavailability::InvalidMessage.into()),
        };
        outcomes.into_iter().map(convert_outcome).collect()
    }

    /// Replaces a saved report with its higher revision `report`, with the durability of a save.
    pub async fn amend_report(&self, report: StoredReport) -> Result<SaveOutcome, StoreError> {
        report.validate(0)?;
        match self.write_operation(Operation::Amend(report)).await? {
            Outcome::Save(outcome) => Ok(outcome),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
    }

    /// Retracts a report permanently and erases its content, with the durability of a save.
    pub async fn retract_report(&self, report_id: &str) -> Result<RetractOutcome, StoreError> {
        validate_report_id(report_id, 0)?;
        let operation = Operation::Retract {
            report_id: report_id.to_owned(),
        };
        match self.write_operation(operation).await? {
            Outcome::Retract(outcome) => Ok(outcome),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
    }

    /// Like [`Self::retract_report`], but returns `None` and changes nothing if the report has another revision.
    pub async fn retract_revision(
        &self,
        report_id: &str,
        revision: u64,
    ) -> Result<Option<RetractOutcome>, StoreError> {
        validate_report_id(report_id, 0)?;
        let report_id = report_id.to_owned();
        match self
            .write_operation(Operation::RetractRevision {
                report_id,
                revision,
            })
            .await?
        {
            Outcome::Retract(outcome) => Ok(Some(outcome)),
            Outcome::Save(SaveOutcome::Conflict) => Ok(None),
            _ => Err(Unavailability::InvalidMessage.into()),
        }
    }

    pub(crate) async fn write_operation(
        &self,
        operation: Operation,
    ) -> Result<Outcome, Unavailability> {
        let queue = &self.inner.live_writes;
        let mut outcomes = queue
            .write(&self.inner.node, [operation].into_iter(), false)
            .await?;
        outcomes.pop().ok_or(Unavailability::InvalidMessage)
    }

    /// Runs the result of `create_task` to completion, even if the returned future is dropped.
    pub(crate) async fn run_on_store_thread<T: Send + 'static, F>(
        &self,
        create_task: impl FnOnce(Arc<Node>) -> F,
    ) -> Result<T, Unavailability>
    where
        F: Future<Output = Result<T, Unavailability>> + Send + 'static,
    {
        let task = self
            .inner
            .runtime
            .spawn(create_task(self.inner.node.clone()));
        task.await.map_err(|_| Unavailability::Stopped)?
    }

    /// Reads one report. The result reflects every write acknowledged before the call.
    pub async fn get_report(&self, report_id: &str) -> Result<Option<ReportRecord>, StoreError> {
        validate_report_id(report_id, 0)?;
        let report_id = report_id.to_owned();
        self.read_records(move |state| state.read_report(report_id))
            .await
    }

    /// Returns the records whose IDs follow `after` in byte order, retractions included.
    ///
    /// A page may be shorter than `limit`; only an empty page is the end. Paging through from
    /// `None` returns every ID that was acknowledged before the first page, exactly once.
    pub async fn export_reports(
        &self,
        after: Option<String>,
        limit: usize,
    ) -> Result<Vec<ReportRecord>, StoreError> {
        if let Some(after) = after
            .as_deref()
            .filter(|after| after.len() > MAX_REPORT_ID_BYTES)
        {
            validate_report_id(after, 0)?;
        }
        // No copy may have the expiry that a suspension of release 0.6.0 has set.
        if after.is_none() && self.check_history().is_ok() {
            self.migrate_disputes().await?;
        }
        let limit = limit.clamp(1, MAX_EXPORT_PAGE_SIZE);
        self.read_records(move |state| {
            state.read_reports(after.as_deref(), limit, MAX_EXPORT_PAGE_BYTES)
        })
        .await
    }

    pub(crate) async fn read_records<T: Send + 'static>(
        &self,
        read: impl FnOnce(&State) -> io::Result<T> + Send + 'static,
    ) -> Result<T, StoreError> {
        let node = self.inner.node.clone();
        let confirm = self.inner.runtime.spawn(async move {
            let node = &*node;
            let attempt = |replica: Arc<Replica>| async move {
                Ok((
                    read_current_state(node, &replica, true).await?,
                    replica.storage.disk.clone(),
                ))
            };
            node.retry_until(Instant::now() + node.get_request_timeout(), attempt)
                .await
        });
        let (state, disk) = confirm.await.map_err(|_| Unavailability::Stopped)??;
        let _permit = self.inner.read_permits.acquire().await;
        let result = self
            .inner
            .runtime
            .spawn(async move { disk.run(move || read(&state)).await })
            .await;
        Ok(result
            .map_err(|_| Unavailability::Stopped)?
            .map_err(Unavailability::from)?)
    }

    /// Sets `levels[i]` to the member's level, 0 to 4, for `tokens[i]` at `unix_ms`, a result of
    /// [`nilhaven_time::TimeReading::resolve_batch_time`]. It never waits for I/O.
    ///
    /// The levels reflect every write acknowledged at least [`crate::LEASE_DURATION`] ago.
    ///
    /// # Panics
    /// If `tokens` and `levels` differ in length.
    pub fn look_up_levels(
        &self,
        unix_ms: u64,
        tokens: &[Token],
        levels: &mut [u8],
    ) -> Result<(), Stale> {
        self.read_levels(|rules, state| rules.look_up_levels(state, unix_ms, tokens, levels))
    }

    /// Returns the summary of the reports on `token` that [`Store::look_up_levels`] counts at `unix_ms`.
    pub fn look_up_counted_features(
        &self,
        unix_ms: u64,
        token: Token,
    ) -> Result<Option<Features>, Stale> {
        self.read_levels(|rules, state| rules.look_up_entry(state, unix_ms, token))
    }

    fn read_levels<T>(&self, read: impl FnOnce(&LevelRules, &State) -> T) -> Result<T, Stale> {
        if !self.inner.node.can_give_levels()
            || self.is_expiry_uncertain()
            || self.check_fence().is_err()
        {
            return Err(Stale);
        }
        self.inner.node.lease.read_state(|state| {
            // Without the relays no cover is used, and no activation could end the wait.
            if state.is_activation_overdue()
                && self.inner.node.had_relay_majority.load(Ordering::Acquire)
            {
                return Err(Stale);
            }
            let rules = state.rules.load();
            let rules = rules
                .as_ref()
                .filter(|_| !state.has_overdue_expiry_backlog());
            Ok(read(rules.ok_or(Stale)?, state))
        })?
    }

    /// Returns the summary of the live reports on `token`, as fresh as [`Store::look_up_levels`].
    pub fn look_up_features(&self, token: &Token) -> Result<Option<Features>, Stale> {
        self.inner
            .node
            .lease
            .read_state(|state| state.index.get(token))
    }

    /// Returns whether the node holds a lease and is a voter.
    pub fn is_ready(&self) -> bool {
        self.inner.node.is_ready()
    }

    /// Waits until [`Store::is_ready`]. The caller's runtime needs a timer.
    pub async fn wait_until_ready(&self) {
        while !self.is_ready() {
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
    }

    /// Returns the node's role, progress and sizes.
    pub fn get_status(&self) -> StoreStatus {
        self.inner.node.get_status()
    }

    /// Returns what keeps the group from recovering, if nodes are missing.
    pub fn get_recovery_wait(&self) -> Option<RecoveryWait> {
        self.inner.node.directory.attestor.get_wait()
    }

    /// Takes the operator's word that `incarnation` holds the disk with which the node last voted.
    pub fn attest_disk(&self, incarnation: u64) -> Result<(), AttestationError> {
        self.inner.node.directory.attestor.attest_disk(incarnation)
    }

    /// Replaces the trusted certificate authorities.
    pub fn set_trust(&self, trust: Trust) {
        self.inner.node.links.set_trust(trust);
    }

    /// Returns the endpoint of the links to the member's other nodes, to maintain its certificate.
    pub fn get_endpoint(&self) -> &nilhaven_transport::Endpoint {
        self.inner.node.links.get_endpoint()
    }

    /// Passes the connections to `listen` that ask for the protocol of `secondary` on to it.
    pub fn share_listener(&self, secondary: &nilhaven_transport::Endpoint) {
        self.get_endpoint().share_listener(secondary);
    }

    /// Returns the faults of the links to the siblings since the previous call.
    pub fn take_link_faults(&self) -> nilhaven_transport::LinkFaults {
        self.get_endpoint().take_link_faults()
    }

    /// Hands over leadership and stops the node. It blocks until the node's thread has ended.
    pub fn shutdown(&self) {
        self.inner.stop_thread(true);
    }
}

impl Inner {
    fn stop_thread(&self, hand_over: bool) {
        #[cfg(test)]
        if let (Some(process), Transport::Simulated(endpoint)) =
            (&self.runtime.process, &self.node.links.transport)
        {
            process.kill();
            endpoint.close_connections();
            return self.node.release_storage();
        }
        let Some((stop_sender, thread)) = self.thread.lock().take() else {
            return;
        };
        if hand_over {
            let _ = stop_sender.send(());
        } else {
            drop(stop_sender);
        }
        if thread.join().is_err() {
            tracing::error!("the store thread panicked");
        }
    }
}

impl Drop for Inner {
    fn drop(&mut self) {
        self.stop_thread(false);
    }
}

fn spawn_task<F: Future<Output = ()> + Send + 'static>(
    node: &Arc<Node>,
    create_task: impl FnOnce(Arc<Node>) -> F,
) {
    spawn(create_task(node.clone()));
}

fn run_thread(runtime: runtime::Runtime, node: &Node, stop: oneshot::Receiver<()>) {
    runtime.block_on(async {
        if stop.await.is_ok()
            && let Ok(replica) = node.get_replica()
        {
            hand_over_leadership(node, &replica).await;
        }
    });
    // The replica goes first: it holds the channel that a snapshot writer blocks on, and dropping
    // the runtime waits for blocking threads.
    node.release_storage();
    drop(runtime);
}
