//! Connects a member node's [`StandbyMember`] to its sockets and its store.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use nilhaven_config::{MemberConfig, TlsIdentity};
use nilhaven_crypto::envelope::EncryptionSecretKey;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_publishing::timing::{MINIMUM_LEASE, STATUS_TIMEOUT, WITHDRAWAL_TIMEOUT};
use nilhaven_publishing::{LogPosition, Sizing, StandbyMember, Uncovered, Witness};
use nilhaven_standby::Holdings;
use nilhaven_store::Store;
use nilhaven_transport::{Endpoint, Event, Faults};
use tokio::sync::{mpsc, oneshot, watch};

use super::coverage::{MemberState, convert_coverage, record_coverage};
use super::links::Links;
use super::memory::MemoryMonitor;
use super::payload_files::PayloadFiles;
use super::store_tasks::{StoreTasks, convert_position};
use crate::clock::{convert_to_instant, read_monotonic};
use crate::disputes::RelayCalls;
use crate::manifest_approval::PublishingManifest;

/// The longest that a withdrawn member's shutdown waits for a version. Docker kills after 10 s.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(8);
/// The longest that a shutdown answers queries because of recent writes. It exceeds their release and lease.
const DRAIN_DELAY_TIMEOUT: Duration = Duration::from_micros(WITHDRAWAL_TIMEOUT + MINIMUM_LEASE);

enum Command {
    /// Replies whether the write may be acknowledged, as soon as that is known.
    AwaitWrite {
        position: LogPosition,
        is_import: bool,
        reply: oneshot::Sender<bool>,
    },
    ReadWitness(oneshot::Sender<Witness>),
    Flush(oneshot::Sender<()>),
    /// Replies once [`StandbyMember::can_drain`] is true.
    AwaitCoveredWrites(oneshot::Sender<()>),
}

/// The handle of a member node's standby thread.
pub struct MemberStandby {
    /// The standby connections.
    pub endpoint: Endpoint,
    /// The other members' versions that this node can answer from.
    pub holdings: watch::Receiver<Holdings>,
    /// The requests about disputes, which share the connections.
    pub relay_calls: Arc<RelayCalls>,
    coverage: watch::Receiver<MemberState>,
    manifest: watch::Sender<PublishingManifest>,
    commands: mpsc::UnboundedSender<Command>,
}

impl MemberStandby {
    /// Starts the thread.
    /// `is_removed` returns whether the latest manifest omits this member.
    pub fn start(
        config: &MemberConfig,
        identity: TlsIdentity,
        encryption_key: EncryptionSecretKey,
        faults: Option<Faults>,
        manifest: &PublishingManifest,
        store: Store,
        is_removed: impl Fn() -> bool + Send + 'static,
    ) -> anyhow::Result<Self> {
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let (manifest, manifests) = watch::channel(manifest.clone());
        let (holdings_sender, holdings) = watch::channel(Holdings::default());
        let (coverage_sender, coverage) = watch::channel(MemberState::default());
        record_coverage(coverage.borrow().coverage);
        let (member, memory) = (config.member, MemoryMonitor::new(config.standby_memory_mib));
        let files = PayloadFiles::new(&config.data_dir);
        // The higher number dials.
        let siblings = (config.store.list_peers().into_iter())
            .filter(|&(node, _)| node < config.node)
            .map(|(node, address)| (NodeId::Member { member, node }, address))
            .collect();
        let relay_calls = Arc::<RelayCalls>::default();
        let dispute_handler = Arc::clone(&relay_calls).create_handler();
        let endpoint =
            Links::spawn_thread(config.node_id(), identity, faults, move |mut links| {
                links.sibling_targets = siblings;
                links.dispute_handler = Some(dispute_handler);
                let state = StandbyMember::new(
                    member,
                    encryption_key,
                    links.authenticator.clone(),
                    links.apply_publishing_manifest(&manifests.borrow()),
                    Sizing::default(),
                    rand::random(),
                );
                let driver = Driver {
                    state,
                    links,
                    memory,
                    files,
                    is_removed: Box::new(is_removed),
                    declined_owners: Vec::new(),
                    store_tasks: StoreTasks::new(store),
                    waiting_writes: Vec::new(),
                    waiting_witness_reads: Vec::new(),
                    waiting_flush: None,
                    waiting_drain: None,
                    holdings: holdings_sender,
                    coverage: coverage_sender,
                };
                driver.run_loop(manifests, command_receiver)
            })?;
        endpoint.set_idle_timeout(Duration::from_micros(STATUS_TIMEOUT));
        Ok(Self {
            endpoint,
            holdings,
            relay_calls,
            coverage,
            manifest,
            commands,
        })
    }

    /// See [`nilhaven_store::Host::wait_for_publication`].
    pub fn wait_for_publication(
        &self,
        position: nilhaven_store::LogPosition,
        is_import: bool,
    ) -> BoxFuture<'static, bool> {
        let (reply, outcome) = oneshot::channel();
        let _ = self.commands.send(Command::AwaitWrite {
            position: convert_position(position),
            is_import,
            reply,
        });
        outcome.map(|outcome| outcome.unwrap_or(false)).boxed()
    }

    /// See [`nilhaven_store::Host::read_witness`].
    pub fn read_witness(&self) -> BoxFuture<'static, nilhaven_store::Witness> {
        let (reply, result) = oneshot::channel();
        let _ = self.commands.send(Command::ReadWitness(reply));
        Box::pin(async {
            let Ok(Witness {
                epoch,
                leader,
                index,
            }) = result.await
            else {
                return std::future::pending().await;
            };
            nilhaven_store::Witness {
                epoch,
                leader,
                index,
            }
        })
    }

    /// Switches to the newest `manifest` that names this member.
    pub fn apply_manifest(&self, manifest: &PublishingManifest) {
        self.manifest.send_replace(manifest.clone());
    }

    /// Returns whether this node's member is covered.
    pub fn get_coverage(&self) -> nilhaven_api::Coverage {
        convert_coverage(*self.coverage.borrow())
    }

    /// Returns whether this node has loaded its files, and has what its siblings held of absent members when it started.
    pub fn has_caught_up(&self) -> bool {
        self.coverage.borrow().has_caught_up
    }

    /// Returns whether this node hears enough relays to store a minimum.
    pub fn has_relay_majority(&self) -> bool {
        self.coverage.borrow().has_relay_majority
    }

    /// Waits until no coordinator can cover this member with a version that lacks a write from before the shutdown.
    pub async fn wait_for_covered_writes(&self) {
        let (reply, completion) = oneshot::channel();
        let _ = self.commands.send(Command::AwaitCoveredWrites(reply));
        let _ = tokio::time::timeout(DRAIN_DELAY_TIMEOUT, completion).await;
    }

    /// Runs `drain`, which ends this node's writes. If the node leads its store, it publishes a
    /// version meanwhile, which releases the waiting writes, and a last one if it is still withdrawn.
    pub async fn flush_during(&self, drain: impl Future) {
        let deadline = tokio::time::Instant::now() + FLUSH_TIMEOUT;
        let flush_version = async || {
            let (reply, completion) = oneshot::channel();
            let _ = self.commands.send(Command::Flush(reply));
            let _ = tokio::time::timeout_at(deadline, completion).await;
        };
        tokio::join!(drain, flush_version());
        if self.coverage.borrow().coverage == Err(Uncovered::Withdrawn) {
            flush_version().await;
        }
    }
}

struct Driver {
    state: StandbyMember,
    links: Links,
    memory: MemoryMonitor,
    files: PayloadFiles,
    is_removed: Box<dyn Fn() -> bool>,
    declined_owners: Vec<MemberId>,
    store_tasks: StoreTasks,
    waiting_writes: Vec<(LogPosition, oneshot::Sender<bool>)>,
    waiting_witness_reads: Vec<oneshot::Sender<Witness>>,
    waiting_flush: Option<oneshot::Sender<()>>,
    waiting_drain: Option<oneshot::Sender<()>>,
    holdings: watch::Sender<Holdings>,
    coverage: watch::Sender<MemberState>,
}

impl Driver {
    async fn run_loop(
        mut self,
        mut manifests: watch::Receiver<PublishingManifest>,
        mut commands: mpsc::UnboundedReceiver<Command>,
    ) {
        self.files.start_loading(&mut self.state);
        loop {
            self.update_leader_term();
            self.update_memory_limit();
            (self.state).set_day_known(self.store_tasks.is_day_known(), read_monotonic());
            self.deliver_outputs();
            let next_timeout = convert_to_instant(self.state.get_next_timeout());
            tokio::select! {
                event = self.links.receive_event() => self.handle_event(event),
                event = self.files.receive_event() => self.files.handle_event(event, &mut self.state),
                Some(command) = commands.recv() => self.handle_command(command),
                Some(reply) = self.store_tasks.wait_for_reply() => {
                    self.state.handle_store_reply(reply, read_monotonic());
                }
                Ok(()) = manifests.changed() => {
                    let topology = self.links.apply_publishing_manifest(&manifests.borrow());
                    self.state.set_topology(topology, read_monotonic());
                }
                () = tokio::time::sleep_until(next_timeout) => {
                    self.state.handle_timeout(read_monotonic());
                }
            }
        }
    }

    fn update_leader_term(&mut self) {
        let leadership = self.store_tasks.get_leadership();
        let (term, witness) = (leadership.filter(|_| !self.state.is_session_exhausted())).unzip();
        self.state.set_witness(witness.unwrap_or_default());
        if term != self.state.get_leader_term() {
            self.store_tasks.cancel_requests();
            self.state.set_leader_term(term, read_monotonic());
        }
    }

    fn update_memory_limit(&mut self) {
        let now = read_monotonic();
        if let Some(limit_bytes) = self.memory.poll_limit(self.state.count_held_bytes(), now) {
            self.state.set_memory_limit(limit_bytes, now);
            metrics::gauge!("nilhaven_standby_memory_limit_bytes").set(limit_bytes as f64);
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Connected(peer) => self.state.handle_connect(peer),
            Event::Disconnected(peer) => self.state.handle_disconnect(peer),
            Event::Frame(peer, frame) => {
                let result = self.state.handle_frame(peer, &frame, read_monotonic());
                self.links.check_frame_result(peer, result);
            }
        }
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::AwaitWrite {
                position,
                is_import,
                reply,
            } => {
                self.update_leader_term();
                (self.state).handle_write(position, is_import, read_monotonic());
                let change_count = self.store_tasks.count_level_changes();
                (self.state).handle_change_count(change_count, read_monotonic());
                self.waiting_writes.push((position, reply));
            }
            Command::ReadWitness(reply) => {
                self.state.start_witness_read();
                self.waiting_witness_reads
                    .retain(|reply| !reply.is_closed());
                self.waiting_witness_reads.push(reply);
            }
            Command::Flush(reply) => {
                self.state.start_flush(read_monotonic());
                self.waiting_flush = Some(reply);
            }
            Command::AwaitCoveredWrites(reply) => self.waiting_drain = Some(reply),
        }
    }

    fn deliver_holdings(&mut self) {
        let state = &mut self.state;
        if state.count_held_bytes() > 0 && (self.is_removed)() {
            state.discard_holdings();
        }
        if let Some(holdings) = state.poll_holdings() {
            self.holdings.send_replace(holdings);
        }
        let (held_count, owners) = (
            state.count_held_owners(read_monotonic()),
            state.list_declined_owners(),
        );
        metrics::gauge!("nilhaven_standby_held_bytes").set(state.count_held_bytes() as f64);
        metrics::gauge!("nilhaven_standby_held_owners").set(held_count as f64);
        metrics::gauge!("nilhaven_standby_declined_owners").set(owners.len() as f64);
        if (owners.iter()).any(|owner| !self.declined_owners.contains(owner)) {
            tracing::warn!(
                ?owners,
                "declining these members' standby tables: free memory or standby_memory_mib is too low"
            );
        }
        self.declined_owners = owners;
    }

    fn deliver_outputs(&mut self) {
        // First, so that no inventory lists a version that the query path cannot have yet.
        if self.state.take_holdings_due() {
            self.deliver_holdings();
        }
        let (state, now) = (&mut self.state, read_monotonic());
        while let Some(transmit) = state.poll_transmit() {
            self.links.send_frame(transmit);
        }
        self.files.start_batch(state);
        while let Some(request) = state.poll_store_request() {
            self.store_tasks.start_request(request);
        }
        if let Some(witness) = state.poll_witness() {
            for reply in self.waiting_witness_reads.drain(..) {
                let _ = reply.send(witness);
            }
        }
        for (position, reply) in std::mem::take(&mut self.waiting_writes) {
            match state.get_write_outcome(position) {
                Some(outcome) => drop(reply.send(outcome)),
                None if reply.is_closed() => {}
                None => self.waiting_writes.push((position, reply)),
            }
        }
        if let Some(reply) = self.waiting_flush.take_if(|_| state.is_flushed(now)) {
            let _ = reply.send(());
        }
        if let Some(reply) = self.waiting_drain.take_if(|_| state.can_drain()) {
            let _ = reply.send(());
        }
        let coverage = state.get_coverage(now);
        let previous = self
            .coverage
            .send_replace(MemberState {
                coverage,
                maintenance: state.get_maintenance(now),
                has_caught_up: state.has_caught_up(),
                has_relay_majority: state.has_relay_majority(now),
            })
            .coverage;
        if coverage != previous {
            record_coverage(coverage);
        }
        if coverage.err() != previous.err() {
            tracing::info!(?coverage, "this member's coverage changed");
        }
    }
}
