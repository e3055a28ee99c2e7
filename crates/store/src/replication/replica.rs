//! One run of Raft under one ID, and what it does as leader.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::raft::ClientWriteResponse;
use openraft::{LinearizerOption, SnapshotPolicy};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::engine::write_monitor::MAX_EXPECTED_WRITE_DURATION;
use crate::replication::lease::{LEASE_DURATION, READ_INDEX_TIMEOUT};
use crate::replication::network::raft_client::RaftClient;
use crate::replication::network::snapshot_receiver::SnapshotReceiver;
use crate::replication::network::snapshot_sender::OpenSnapshots;
use crate::replication::node::Node;
use crate::replication::pacing::CommitPacer;
use crate::replication::recovery::admission::RefusedNodes;
use crate::replication::write_copies::{WriteCopies, wait_for_copies};
use crate::replication::write_timeout::run_with_write_timeout;
use crate::state::expiry::cursor::split_by_due_reports;
use crate::state::expiry::report_age::AgeLimit;
use crate::state::operations::{Command, Membership, Operation, Outcome, RULES_VERSION, Types};
use crate::state::write_policy::{CopyContent, Durability, get_durability};
use crate::storage::Storage;
use crate::storage::machine::StateMachine;
use crate::types::clock::get_boot_time_ms;
use crate::types::error::{HistoryError, Unavailability};
use crate::types::log_ids::{LogId, LogPosition, RaftId};
use crate::types::recovery_rules;

/// A third of the leader's lease, as `openraft` advises.
pub(crate) const HEARTBEAT_INTERVAL_MS: u64 = ELECTION_TIMEOUT_MAX_MS / 3;
/// A follower campaigns after `ELECTION_TIMEOUT_MAX_MS` of silence plus a random timeout.
const ELECTION_TIMEOUT_MIN_MS: u64 = 320;
const ELECTION_TIMEOUT_MAX_MS: u64 = 600;
/// The longest silence of a leader before a follower campaigns.
pub(crate) const MAX_ELECTION_DELAY_MS: u64 = 2 * ELECTION_TIMEOUT_MAX_MS;
/// `openraft` refuses writes while its last acknowledged heartbeat is older than the election timeout.
/// Each heartbeat waits for the last, so that age reaches two round trips.
pub(crate) const MAX_QUORUM_ROUND_TRIP_MS: u64 = ELECTION_TIMEOUT_MAX_MS / 2;

/// After a candidate's own sync: the voters' syncs, the winner's, and the followers' of the result.
/// The random part separates the next candidates by more than one sync.
const DEFERRAL_IN_SYNCS: std::ops::Range<f64> = 3.0..6.0;
/// From the resumption of a generation's followers to their first lease: the founder's three syncs,
/// those of its election, and those of its first entries.
const FOUNDING_SYNC_COUNT: u32 = 10;
/// A successor syncs its vote and the election's result, each within 1 s, before its first heartbeat.
const DEFERRAL_AFTER_TRANSFER: Duration = Duration::from_secs(2);
/// A larger write amortizes its own commit.
const MAX_PACED_WRITE_BYTES: usize = 64 << 10;

// A follower asks for a lease on every third heartbeat and gets it on the next, so its lease is up
// to three intervals old at the leader's last heartbeat. It must outlast an election and a split vote.
const _: () = assert!(
    3 * HEARTBEAT_INTERVAL_MS + 3 * ELECTION_TIMEOUT_MAX_MS < LEASE_DURATION.as_millis() as u64
);

pub(crate) struct Replica {
    pub raft_id: RaftId,
    pub raft: Raft,
    pub storage: Storage,
    pub snapshots: SnapshotReceiver,
    pub open_snapshots: Arc<OpenSnapshots>,
    pub write_copies: WriteCopies,
    /// Held for the duration of a membership change.
    pub membership_lock: tokio::sync::Mutex<()>,
    /// Notified on each heartbeat or append from a leader.
    pub leader_messages: Notify,
    /// Whether this run is a voter, and the attestation marker says so.
    pub is_admitted: AtomicBool,
    /// While this is set, [`Self::propose_command`] fails, so that a successor can catch up.
    pub is_handing_over: AtomicBool,
    /// Notified when this node transfers leadership to a successor that has its whole log, or is
    /// unfit and learns of a transfer.
    pub leadership_transfers: Notify,
    pub refused_nodes: RefusedNodes,
    pacer: CommitPacer,
    /// It is in the future while the first leader of a generation cannot be expected yet.
    last_leader_contact_ms: AtomicU64,
}

/// Returns how long slow disks can delay the first leader of a generation that `storage` has only prepared.
/// The disk is idle meanwhile, so it stops counting as slow before that time has passed.
fn get_founding_delay(storage: &Storage) -> Duration {
    let vote_term = storage.log.get_vote().map(|vote| vote.leader_id.term);
    let log_term = (storage.log.get_last_log_id()).map(|log_id| log_id.leader_id.term);
    match vote_term.map_or(0, recovery_rules::get_generation)
        > log_term.map_or(0, recovery_rules::get_generation)
    {
        true => storage.disk.writes.get_expected_duration() * FOUNDING_SYNC_COUNT,
        false => Duration::ZERO,
    }
}

impl Replica {
    pub(crate) async fn start(node: &Node, raft_id: RaftId, storage: Storage) -> io::Result<Self> {
        let config = openraft::Config {
            heartbeat_interval: HEARTBEAT_INTERVAL_MS,
            election_timeout_min: ELECTION_TIMEOUT_MIN_MS,
            election_timeout_max: ELECTION_TIMEOUT_MAX_MS,
            enable_pre_vote: Some(true),
            backoff: Some("20ms 40ms ...300ms".to_owned()),
            // `maintenance` purges the log by size.
            snapshot_policy: SnapshotPolicy::Never,
            max_in_snapshot_log_to_keep: u64::MAX,
            ..Default::default()
        };
        let config = Arc::new(config.validate().map_err(io::Error::other)?);
        let founding_delay_ms = get_founding_delay(&storage).as_millis() as u64;
        let open_snapshots = Arc::<OpenSnapshots>::default();
        let network = RaftClient {
            links: node.links.clone(),
            local: node.number,
            log: storage.log.clone(),
            snapshots: open_snapshots.clone(),
            target: raft_id,
        };
        let raft = Raft::new(
            raft_id,
            config,
            network,
            storage.log.clone(),
            storage.machine.clone(),
        )
        .await;
        Ok(Self {
            raft_id,
            raft: raft.map_err(io::Error::other)?,
            storage,
            snapshots: SnapshotReceiver::default(),
            open_snapshots,
            write_copies: WriteCopies::default(),
            membership_lock: tokio::sync::Mutex::default(),
            leader_messages: Notify::new(),
            is_admitted: AtomicBool::new(false),
            is_handing_over: AtomicBool::new(false),
            leadership_transfers: Notify::new(),
            refused_nodes: RefusedNodes::default(),
            pacer: CommitPacer::new(
                Duration::from_millis(node.options.commit_interval_ms),
                Instant::now(),
            ),
            last_leader_contact_ms: AtomicU64::new(get_boot_time_ms() + founding_delay_ms),
        })
    }

    pub(crate) fn get_membership(&self) -> Membership {
        self.raft
            .metrics()
            .borrow_watched()
            .membership_config
            .membership()
            .clone()
    }

    /// Asks Raft itself. Its published metrics lag, and are empty until its first vote is synced.
    pub(crate) async fn read_latest_membership(&self) -> Result<Membership, Unavailability> {
        let read = self
            .raft
            .with_raft_state(|state| state.membership_state.effective().membership().clone());
        read.await.map_err(|_| Unavailability::Recovering)
    }

    /// Suspends the election timer during each vote sync and for a multiple of its duration. On
    /// slow disks, every election would otherwise time out before its votes are durable. A leadership
    /// transfer suspends it for [`DEFERRAL_AFTER_TRANSFER`], which covers the successor's votes.
    pub(crate) async fn defer_elections_after_votes(&self) {
        let mut vote_syncs = self.storage.log.watch_vote_syncs();
        vote_syncs.mark_changed();
        let mut resume_at = None;
        let mut min_resume_at = Instant::now();
        loop {
            tokio::select! {
                Ok(()) = vote_syncs.changed() => {
                    self.raft.runtime_config().elect(false);
                    resume_at = vote_syncs.borrow_and_update().map(|duration| {
                        Instant::now() + duration.min(MAX_EXPECTED_WRITE_DURATION).mul_f64(rand::random_range(DEFERRAL_IN_SYNCS))
                    });
                }
                () = self.leadership_transfers.notified() => {
                    self.raft.runtime_config().elect(false);
                    min_resume_at = Instant::now() + DEFERRAL_AFTER_TRANSFER;
                    // During a vote sync, its end sets `resume_at`.
                    resume_at = resume_at.or(vote_syncs.borrow().map(|_| min_resume_at));
                }
                () = tokio::time::sleep_until(resume_at.unwrap_or(min_resume_at).max(min_resume_at)), if resume_at.is_some() => {
                    self.raft.runtime_config().elect(true);
                    resume_at = None;
                }
            }
        }
    }

    /// Returns how much longer an election may take because this node's disk is slow.
    pub(crate) fn get_election_sync_delay(&self) -> Duration {
        (self.storage.disk.writes.get_expected_duration()).mul_f64(DEFERRAL_IN_SYNCS.end)
    }

    pub(crate) fn get_leader(&self) -> Option<u8> {
        self.get_leader_id().map(RaftId::get_node)
    }

    pub(crate) fn get_leader_id(&self) -> Option<RaftId> {
        self.raft.server_metrics().borrow_watched().current_leader
    }

    /// Returns whether the entry `log_id` is part of the applied state's history.
    pub(crate) async fn has_applied_entry(&self, log_id: LogId) -> Result<bool, Unavailability> {
        let current = self.storage.machine.get_current();
        let find_start = move || current.state.find_leader_start(log_id.index);
        let leader_start = self.storage.disk.run(find_start).await?;
        let applied = current.progress.applied;
        Ok(recovery_rules::is_in_history(log_id, applied, leader_start))
    }

    /// Returns whether this run has applied the change that made it a voter in every voter set.
    pub(crate) fn is_voter(&self) -> bool {
        self.storage.machine.inspect_progress(|progress| {
            let voter_sets = progress.membership.get_joint_config();
            !voter_sets.is_empty()
                && voter_sets
                    .iter()
                    .all(|voters| voters.contains(&self.raft_id))
        })
    }

    pub(crate) fn record_leader_contact(&self) {
        self.last_leader_contact_ms
            .store(get_boot_time_ms(), Ordering::Relaxed);
    }

    pub(crate) fn get_leaderless_ms(&self) -> u64 {
        get_boot_time_ms().saturating_sub(self.last_leader_contact_ms.load(Ordering::Relaxed))
    }

    /// Runs `call` against the current leader. It is cancelled if the leader changes meanwhile, so
    /// that a paused leader does not hold the caller for a whole timeout.
    pub(crate) async fn call_leader<T, F>(
        &self,
        call: impl FnOnce(u8) -> F,
    ) -> Result<T, Unavailability>
    where
        F: Future<Output = Result<T, Unavailability>>,
    {
        let leader = self.get_leader().ok_or(Unavailability::NoLeader)?;
        let mut metrics = self.raft.server_metrics();
        let leader_change = async {
            while metrics.changed().await.is_ok()
                && self.get_leader().is_none_or(|current| current == leader)
            {}
        };
        tokio::select! {
            result = call(leader) => result,
            () = leader_change => Err(Unavailability::NoLeader),
        }
    }

    /// Confirms leadership with a quorum, in a heartbeat round that starts after this call. It does
    /// not wait for this node's disk, so a stalled one ends no other node's lease.
    pub(crate) async fn confirm_read_index(
        &self,
        is_urgent: bool,
    ) -> Result<LogId, Unavailability> {
        let option = LinearizerOption::new(Some(Duration::ZERO), is_urgent)
            .with_wait_timeout(READ_INDEX_TIMEOUT);
        let linearizer = self
            .raft
            .get_read_linearizer(option)
            .await
            .map_err(|_| Unavailability::NoLeader)?;
        Ok(*linearizer.read_log_id().log_id())
    }

    /// Like [`Self::confirm_read_index`], and waits until this node has applied the result.
    pub(crate) async fn get_read_index_as_leader(
        &self,
        is_urgent: bool,
    ) -> Result<LogId, Unavailability> {
        let log_id = self.confirm_read_index(is_urgent).await?;
        let applied = self.storage.machine.wait_until_applied(log_id);
        tokio::time::timeout(LEASE_DURATION, applied)
            .await
            .map_err(|_| Unavailability::Timeout)?;
        Ok(log_id)
    }

    /// Commits one operation on a majority, for the leader's own tasks. No client is told of it,
    /// so it needs no third copy. Returns whether it is in effect. It fails while the history is unverified.
    pub(crate) async fn commit_operation(
        &self,
        node: &Node,
        operation: Operation,
    ) -> Result<bool, Unavailability> {
        debug_assert_eq!(operation.get_policy().copy_content, CopyContent::Nothing);
        match node.wait_for_history_check().await {
            Ok(()) | Err(HistoryError::Behind) => {}
            Err(_) => return Err(Unavailability::UnverifiedHistory),
        }
        let write = self.propose_command(self.create_command(node, Arc::new(vec![operation])));
        let response =
            (run_with_write_timeout(node, write).await).ok_or(Unavailability::Timeout)??;
        Ok(response.data == [Outcome::Applied(true)])
    }

    /// Commits `operations` and waits until as many machines hold them as their policies need.
    pub(crate) async fn write_as_leader(
        &self,
        node: &Node,
        operations: Arc<Vec<Operation>>,
    ) -> Result<(LogPosition, Vec<Outcome>), Unavailability> {
        let required = recovery_rules::get_required_copy_count(node.group.len());
        let too_few_copies = Unavailability::TooFewCopies {
            required: required as u8,
        };
        if !self.raft.is_leader() {
            return Err(Unavailability::NoLeader);
        }
        let needs_only_commit = get_durability(&operations) == Durability::Committed;
        if !needs_only_commit {
            if !node.reaches_required_copies() {
                return Err(too_few_copies);
            }
            self.refused_nodes.check_copy_count(node)?;
        }
        let write = async {
            let is_small = operations
                .iter()
                .map(Operation::estimate_bytes)
                .sum::<usize>()
                < MAX_PACED_WRITE_BYTES;
            let paced = is_small.then(|| self.pacer.schedule_write(Instant::now()));
            if let Some(paced) = paced
                .as_ref()
                .filter(|paced| paced.start_at > Instant::now())
            {
                tokio::time::sleep_until(paced.start_at).await;
            }
            let (mut last_log_id, mut outcomes) = (None, Vec::new());
            for part in split_by_due_reports(
                operations.clone(),
                &self.get_age_limit(),
                node.get_unix_time_ms(),
            ) {
                let response = self
                    .propose_command(self.create_command(node, part))
                    .await?;
                outcomes.extend(response.data);
                last_log_id = Some(response.log_id);
            }
            let log_id = last_log_id.expect("there is at least one part");
            let epoch = self
                .storage
                .machine
                .inspect_progress(|progress| progress.epoch);
            let position = LogPosition::new(epoch, log_id);
            if !needs_only_commit {
                wait_for_copies(node, self, (log_id, is_small), (&operations, &outcomes)).await?;
            }
            Ok((position, outcomes))
        };
        (run_with_write_timeout(node, write).await).ok_or(too_few_copies)?
    }

    /// Appends `command` to the log, and waits until it is applied.
    pub(crate) async fn propose_command(
        &self,
        command: Command,
    ) -> Result<ClientWriteResponse<Types>, Unavailability> {
        if self.is_handing_over.load(Ordering::Relaxed) {
            return Err(Unavailability::NoLeader);
        }
        let write = self.raft.client_write(command);
        write.await.map_err(|_| Unavailability::NoLeader)
    }

    pub(crate) fn create_command(&self, node: &Node, operations: Arc<Vec<Operation>>) -> Command {
        // A history that is dated too early would not look for the reports of the disputes just before it.
        let reading = node.read_time();
        let is_undated = reading.doubt.is_some()
            && (operations.iter()).any(|operation| matches!(operation, Operation::StartHistory));
        Command {
            is_unloaded: false,
            rules_version: RULES_VERSION,
            unix_time_ms: reading.expiry_ms.filter(|_| !is_undated),
            operations,
        }
    }
}

pub(crate) type Raft = openraft::Raft<Types, StateMachine>;

impl Replica {
    pub(crate) fn get_age_limit(&self) -> AgeLimit {
        (self.storage.machine).inspect_progress(|progress| progress.age_limit.clone())
    }
}
