//! Checks the group's history against the *witness*: a log entry that the member recorded outside its disks.
//!
//! A group whose disks are all empty or old cannot tell by itself. So each run reads the witness, and
//! answers no lookup until its group has that entry. A group that lacks it is *behind*: it
//! overwrites no other log, and a node whose disk has the entry founds the next generation.

use std::io;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use itertools::Itertools;
use openraft::async_runtime::WatchReceiver;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::replication::fence::facts::PassedCheck;
use crate::replication::fence::{Fence, update_facts};
use crate::replication::host::SharedHost;
use crate::replication::lease::read_current_state;
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::applied::State;
use crate::storage::machine::AppliedState;
use crate::types::codec::encode;
use crate::types::error::{HistoryError, Unavailability};
use crate::types::log_ids::{
    HISTORY_NUMBER_SHIFT, HistoryIdentity, LogId, RaftId, get_history_number,
};
use crate::types::recovery_rules;

const RETRY_INTERVAL: Duration = Duration::from_millis(20);
/// How often a node reads the witness again, to learn of a later history or of a loss.
const WITNESS_REREAD_INTERVAL: Duration = Duration::from_secs(2);

/// A log entry that was on enough disks to survive the bad ones. The default stands for none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Witness {
    /// The [`crate::LogPosition::epoch`] when the entry was recorded.
    pub epoch: u64,
    /// The low half of the entry's [`crate::LogPosition::leader`], or 0 if no entry is recorded.
    pub leader: u32,
    /// The entry's index, or 0 for the first entry of `leader`.
    pub index: u64,
}

impl Witness {
    pub(crate) fn new(epoch: u64, log_id: LogId) -> Self {
        Self {
            epoch,
            leader: u64::from(log_id.leader_id.node_id) as u32,
            index: log_id.index,
        }
    }

    fn has_leader_of(self, log_id: LogId) -> bool {
        Self::new(self.epoch, log_id).leader == self.leader
    }

    /// Returns whether a log that ends with `last_log_id` has the entry among those of its last leader.
    fn is_in_tail_of(self, last_log_id: LogId) -> bool {
        self.has_leader_of(last_log_id) && last_log_id.index >= self.index
    }

    /// Returns the first epoch of the history with `number` that replaces this witness's.
    ///
    /// Its lower half identifies the witness, with a key because the aggregators see epochs and must
    /// not learn the index. The highest bit of that half is left for later raises.
    fn compute_replacement_epoch(self, number: u64, settings: &HistorySettings) -> u64 {
        let fields = encode(&(settings.secret, self.epoch, self.leader, self.index));
        let [a, b, c, d, ..] = blake3::derive_key("nilhaven v1 replaced witness", &fields);
        number << HISTORY_NUMBER_SHIFT | u64::from(u32::from_le_bytes([a, b, c, d]) >> 1)
    }

    fn precedes_history_of(self, epoch: u64) -> bool {
        get_history_number(epoch) > get_history_number(self.epoch)
    }

    /// Returns whether `current` has the entry, or was started to replace exactly this witness. Any
    /// other witness but the default shows that the old history has continued. It blocks.
    fn is_satisfied_by(
        self,
        current: &AppliedState,
        settings: &HistorySettings,
    ) -> io::Result<bool> {
        let AppliedState { state, progress } = current;
        let number = get_history_number(progress.epoch);
        if number != get_history_number(self.epoch) {
            return Ok(self.precedes_history_of(progress.epoch)
                && (self == Self::default()
                    || progress.epoch == self.compute_replacement_epoch(number, settings)));
        }
        let applied_index = progress.applied.map(|applied| applied.index);
        let (last_index, leader_count) = match (self.leader, self.index) {
            (0, _) if number == 0 && settings.predates_witnesses => {
                let first_entry = state.find_leader_start(0)?;
                return Ok(first_entry.is_some_and(recovery_rules::is_from_release_0_2_0));
            }
            (0, _) => return Ok(true),
            (_, 0) => (applied_index, usize::MAX),
            (_, index) => (Some(index).filter(|_| Some(index) <= applied_index), 1),
        };
        (list_leader_starts(state, last_index).take(leader_count))
            .process_results(|mut starts| starts.any(|start| self.has_leader_of(start)))
    }
}

/// What the history check knows of the member. It must be equal on all of the member's nodes.
#[derive(Clone, Copy, Default)]
pub struct HistorySettings {
    /// A secret of the member.
    pub secret: [u8; 32],
    /// Whether the member may have run release 0.2.0, which stored no witness. Without one, only a log that
    /// this release began is current.
    pub predates_witnesses: bool,
}

impl HistoryIdentity {
    /// It blocks.
    fn read(AppliedState { state, progress }: &AppliedState) -> io::Result<Self> {
        let get_leader = |log_id: LogId| u64::from(log_id.leader_id.node_id);
        let get_generation = |log_id: LogId| recovery_rules::get_generation(log_id.leader_id.term);
        let mut generation_founder = 0;
        for start in list_leader_starts(state, progress.applied.map(|applied| applied.index)) {
            let start = start?;
            if Some(get_generation(start)) != progress.applied.map(get_generation) {
                break;
            }
            generation_founder = get_leader(start);
        }
        Ok(Self {
            founder: state.find_leader_start(0)?.map_or(0, get_leader),
            number: get_history_number(progress.epoch),
            generation_founder,
        })
    }
}

/// Returns the first entry of each leader up to `last_index`, newest first. It blocks.
fn list_leader_starts(
    state: &State,
    last_index: Option<u64>,
) -> impl Iterator<Item = io::Result<LogId>> {
    let find_start = |index: Option<u64>| state.find_leader_start(index?).transpose();
    std::iter::successors(find_start(last_index), move |start| {
        find_start(start.as_ref().ok()?.index.checked_sub(1))
    })
}

/// The result of the history check that a write needs.
#[derive(Clone, Copy)]
pub(crate) enum HistoryRequirement {
    /// The group has the witness, so no other disk can replace its log.
    Current,
    /// The write refills a store that is behind.
    Behind,
    /// The write accepts the loss of a store that is behind in the generation with this founder.
    BehindInGeneration(u64),
    /// The write only copies API tokens that the nodes also keep outside the store, revokes one, or is an audit entry or an approval.
    Any,
}

impl HistoryRequirement {
    /// Returns the result of the check. Fails unless it is the required one, and `replica` is the node's present run.
    pub(crate) fn check_run(
        self,
        node: &Node,
        replica: &Replica,
    ) -> Result<Result<(), HistoryError>, Unavailability> {
        if node.get_replica()?.raft_id != replica.raft_id {
            return Err(Unavailability::Recovering);
        }
        let founder = (node.history.get_identity()).map(|identity| identity.generation_founder);
        let result = node.history.get_result();
        match (self, result) {
            (Self::BehindInGeneration(expected), Err(HistoryError::Behind))
                if founder == Some(expected) =>
            {
                Ok(result)
            }
            (Self::Current, Ok(()))
            | (Self::Behind, Err(HistoryError::Behind))
            | (Self::Any, _) => Ok(result),
            (_, Ok(())) | (_, Err(HistoryError::Unconfirmed)) => Err(Unavailability::Recovering),
            _ => Err(Unavailability::UnverifiedHistory),
        }
    }
}

/// What one run of Raft knows.
struct Run {
    started_at: Instant,
    result: Result<(), HistoryError>,
    witness: Option<Witness>,
    /// It is set before `result` becomes `Ok` or `Behind`.
    identity: Option<HistoryIdentity>,
    /// The term in which this node led when it asked for `witness`.
    witness_term: Option<u64>,
    /// The witness whose loss was accepted while this run was behind.
    replaced_witness: Option<Witness>,
    /// The log index of the sweep that must end before this node accepts a loss.
    restore_sweep: Option<u64>,
    /// The applied log index when the run found its group behind.
    behind_index: u64,
    /// The ID of the run, if its disk should found a generation.
    founder: Option<RaftId>,
}

impl Run {
    fn new() -> Self {
        Self {
            started_at: Instant::now(),
            result: Err(HistoryError::Unconfirmed),
            witness: None,
            identity: None,
            witness_term: None,
            replaced_witness: None,
            restore_sweep: None,
            behind_index: u64::MAX,
            founder: None,
        }
    }
}

pub(crate) struct History {
    host: SharedHost,
    pub settings: OnceLock<HistorySettings>,
    pub fence: Fence,
    run: Mutex<Run>,
    /// Whether `run.result` is `Ok`, for lookups.
    is_current: AtomicBool,
    /// Whether the last comparison, in any run, found the group behind.
    was_behind: AtomicBool,
    recheck_requests: Notify,
}

impl History {
    pub(crate) fn new(host: SharedHost) -> Self {
        Self {
            host: host.clone(),
            settings: OnceLock::new(),
            fence: Fence::new(host),
            run: Mutex::new(Run::new()),
            is_current: false.into(),
            was_behind: false.into(),
            recheck_requests: Notify::new(),
        }
    }

    /// A new run may join another group of disks than the previous one.
    pub(crate) fn start_run(&self) {
        self.is_current.store(false, Ordering::Release);
        *self.run.lock() = Run::new();
    }

    pub(crate) fn is_current(&self) -> bool {
        self.is_current.load(Ordering::Acquire)
    }

    pub(crate) fn was_behind(&self) -> bool {
        self.was_behind.load(Ordering::Relaxed)
    }

    pub(crate) fn get_result(&self) -> Result<(), HistoryError> {
        self.run.lock().result
    }

    pub(crate) fn get_identity(&self) -> Option<HistoryIdentity> {
        self.run.lock().identity
    }

    /// Returns the result, and the identity of the log that it is about.
    pub(crate) fn get_identified_result(
        &self,
    ) -> (Result<(), HistoryError>, Option<HistoryIdentity>) {
        let run = self.run.lock();
        (run.result, run.identity)
    }

    /// Returns `None` if reports have been restored since the sweep was requested.
    pub(crate) fn get_restore_sweep_index(&self, last_write_index: u64) -> Option<u64> {
        (self.run.lock().restore_sweep).filter(|&log_index| log_index >= last_write_index)
    }

    pub(crate) fn set_restore_sweep_index(&self, log_index: u64) {
        self.run.lock().restore_sweep = Some(log_index);
    }

    /// Returns whether the group is behind, and already was before the entry at `log_index`.
    pub(crate) fn is_behind_since_before(&self, log_index: u64) -> bool {
        let run = self.run.lock();
        run.result == Err(HistoryError::Behind) && run.behind_index < log_index
    }

    pub(crate) fn get_run_age(&self) -> Duration {
        self.run.lock().started_at.elapsed()
    }

    fn get_witness(&self) -> Option<Witness> {
        self.run.lock().witness
    }

    fn get_settings(&self) -> HistorySettings {
        self.settings.get().copied().unwrap_or_default()
    }

    /// Returns the epoch at which a state at `epoch` starts a new history, if the witness has been read.
    pub(crate) fn select_replacement_epoch(&self, epoch: u64) -> Option<u64> {
        let witness = self.get_witness()?;
        let number = get_history_number(epoch.max(witness.epoch)) + 1;
        Some(witness.compute_replacement_epoch(number, &self.get_settings()))
    }

    /// Returns whether this run has read no witness of the history at `epoch` or of a later one.
    pub(crate) fn may_be_unpublished(&self, epoch: u64) -> bool {
        (self.get_witness()).is_none_or(|witness| witness.precedes_history_of(epoch))
    }

    pub(crate) fn request_recheck(&self) {
        self.recheck_requests.notify_one();
    }

    /// Returns the witness that the leader of `term` continues from, while none of its own entries is durable.
    pub(crate) fn get_inherited_witness(&self, term: u64, epoch: u64) -> Option<Witness> {
        let run = self.run.lock();
        let witness = run.witness.filter(|_| run.witness_term == Some(term))?;
        (!witness.precedes_history_of(epoch)).then_some(witness)
    }

    /// Returns whether the run `raft_id` should found a generation, once for each refusal.
    pub(crate) fn take_founder(&self, raft_id: RaftId) -> bool {
        self.run.lock().founder.take() == Some(raft_id)
    }

    fn set_result(&self, result: Result<(), HistoryError>) {
        self.run.lock().result = result;
        self.is_current.store(result.is_ok(), Ordering::Release);
    }

    pub(crate) async fn read_witness(&self) -> Witness {
        self.host.wait().await.read_witness().await
    }
}

/// Returns once the witness is of a later history than this run's, which other machines have started,
/// or names an entry that the node has not applied, as after a resumption from a memory snapshot.
async fn wait_for_unknown_witness(node: &Node, replica: &Replica, mut verified: Witness) {
    loop {
        tokio::time::sleep(WITNESS_REREAD_INTERVAL).await;
        let witness = node.history.read_witness().await;
        let Some(identity) = node.history.get_identity() else {
            continue;
        };
        let number = get_history_number(witness.epoch);
        if number > identity.number {
            return;
        }
        if number == identity.number && witness.leader != 0 && witness != verified {
            match is_in_applied_state(node, replica, witness).await {
                Ok(true) => verified = witness,
                _ => return,
            }
            record_passed_check(node, number);
        }
    }
}

/// Verifies the history when the run starts, when it begins to lead, when an unknown witness
/// appears, and on request.
pub(crate) async fn run_history_checks(node: &Node, replica: &Replica) {
    let history = &node.history;
    let get_leader_term = || {
        let vote = replica.storage.log.get_vote()?;
        replica.raft.is_leader().then_some(vote.leader_id.term)
    };
    let mut server_metrics = replica.raft.server_metrics();
    history.set_result(Err(HistoryError::NoWitness));
    loop {
        let term = get_leader_term();
        // A disk failure is recorded, and ends this run.
        let Ok(witness) = (tokio::select! {
            result = check_history(node, replica) => result,
            error = unverify_ended_history(node, replica) => Err(error),
        }) else {
            return;
        };
        history.run.lock().witness_term = term;
        let mut unknown_witness = std::pin::pin!(wait_for_unknown_witness(node, replica, witness));
        while get_leader_term().is_none_or(|current| Some(current) == term) {
            tokio::select! {
                () = history.recheck_requests.notified() => break,
                () = &mut unknown_witness => break,
                result = server_metrics.changed() => if result.is_err() { return },
            }
        }
    }
}

/// Returns whether the fence shows that the history of the applied state or of the last check has ended.
pub(crate) fn has_history_ended(node: &Node) -> bool {
    let fence = &node.history.fence;
    fence.is_check_outdated()
        || (node.get_replica())
            .is_ok_and(|replica| get_applied_history(&replica) < fence.get_newest_history())
}

fn get_applied_history(replica: &Replica) -> u64 {
    (replica.storage.machine).inspect_progress(|progress| get_history_number(progress.epoch))
}

/// Records the end of the history in the marker, for a later process that reaches no aggregator.
async fn unverify_ended_history(node: &Node, replica: &Replica) -> io::Error {
    let mut facts = node.history.fence.facts.subscribe();
    loop {
        let attestor = node.directory.attestor.clone();
        if has_history_ended(node) {
            let record_check = move || attestor.record_history_check(false);
            if let Err(error) = replica.storage.disk.run(record_check).await {
                return error;
            }
        }
        (facts.changed().await).expect("the node owns the sender");
    }
}

fn record_passed_check(node: &Node, witness_history: u64) {
    let check = PassedCheck { witness_history };
    update_facts(node, |facts| facts.record_check(check));
}

/// Reads the witness, and returns it once the group has it or has accepted its loss.
async fn check_history(node: &Node, replica: &Replica) -> io::Result<Witness> {
    let history = &node.history;
    // Old disks may lack a revocation that has a tag and no witness.
    history.fence.wait_for_first_read().await;
    let newest_history = history.fence.get_newest_history();
    let mut witness = history.read_witness().await;
    if history.run.lock().witness.replace(witness).is_none() {
        history.set_result(Err(HistoryError::Unconfirmed));
    }
    while read_current_state(node, replica, true).await.is_err() {
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
    if get_history_number(witness.epoch).max(get_applied_history(replica)) < newest_history {
        // Committee 0 has lost the witness of a history that this group lacks.
        witness = Witness {
            epoch: newest_history << HISTORY_NUMBER_SHIFT,
            ..Witness::default()
        };
        history.run.lock().witness = Some(witness);
    }
    wait_until_satisfied(node, replica, witness).await?;
    let witness_history = get_history_number(witness.epoch).max(newest_history);
    record_passed_check(node, witness_history);
    history.was_behind.store(false, Ordering::Relaxed);
    history.set_result(Ok(()));
    Ok(witness)
}

/// Keeps the group behind until it has `witness` or starts a later history.
async fn wait_until_satisfied(
    node: &Node,
    replica: &Replica,
    witness: Witness,
) -> io::Result<HistoryIdentity> {
    let (history, storage) = (&node.history, &replica.storage);
    if !is_in_applied_state(node, replica, witness).await? {
        let attestor = node.directory.attestor.clone();
        let record_check = move || attestor.record_history_check(false);
        storage.disk.run(record_check).await?;
        let identity = read_identity(replica).await?;
        history.run.lock().identity = Some(identity);
        history.run.lock().restore_sweep = None;
        history.run.lock().behind_index = storage
            .machine
            .inspect_progress(|progress| progress.get_position().index);
        history.was_behind.store(true, Ordering::Relaxed);
        history.set_result(Err(HistoryError::Behind));
        // An acceptance during this run counts whatever its epoch: a sibling may have read another witness.
        let number = identity.number.max(get_history_number(witness.epoch));
        let is_accepted =
            |current: &AppliedState| get_history_number(current.progress.epoch) > number;
        // An earlier acceptance counts once it is published, or with the witness that it has read.
        let reread = async {
            if identity.number <= get_history_number(witness.epoch) {
                std::future::pending::<()>().await;
            }
            loop {
                tokio::time::sleep(WITNESS_REREAD_INTERVAL).await;
                let witness = history.read_witness().await;
                history.run.lock().witness = Some(witness);
                if is_in_applied_state(node, replica, witness).await? {
                    return io::Result::Ok(());
                }
            }
        };
        tokio::select! {
            result = reread => result?,
            _ = storage.machine.wait_for_state(is_accepted) => {
                history.run.lock().replaced_witness = Some(witness);
            }
        }
        tracing::warn!(
            "the report store has started a new history, without the data that it lacked"
        );
    }
    let (directory, identity) = (node.directory.clone(), read_identity(replica).await?);
    history.run.lock().identity = Some(identity);
    let record_history = move || {
        directory.record_history(identity.founder, identity.number)?;
        directory.attestor.record_history_check(true)
    };
    storage.disk.run(record_history).await?;
    Ok(identity)
}

pub(super) async fn read_identity(replica: &Replica) -> io::Result<HistoryIdentity> {
    let current = replica.storage.machine.get_current();
    let read = move || HistoryIdentity::read(&current);
    replica.storage.disk.run(read).await
}

async fn is_in_applied_state(node: &Node, replica: &Replica, witness: Witness) -> io::Result<bool> {
    if node.history.run.lock().replaced_witness == Some(witness) {
        return Ok(true);
    }
    let (current, settings) = (
        replica.storage.machine.get_current(),
        node.history.get_settings(),
    );
    let check = move || witness.is_satisfied_by(&current, &settings);
    replica.storage.disk.run(check).await
}

/// The state can lack entries that the log has, as after a power loss.
async fn is_witness_on_disk(node: &Node, replica: &Replica, witness: Witness) -> io::Result<bool> {
    let last_log_id = replica.storage.log.get_last_log_id();
    let is_in_log = last_log_id.is_some_and(|last| witness.is_in_tail_of(last));
    Ok(is_in_log || is_in_applied_state(node, replica, witness).await?)
}

/// Fails unless the group has the newest witness.
pub(crate) async fn confirm_history(node: &Node) -> Result<(), Unavailability> {
    let witness = node.history.read_witness().await;
    // The read has no timeout, and a replica that is held would keep failed storage from reopening.
    let replica = &*node.get_replica()?;
    read_current_state(node, replica, true).await?;
    if !is_in_applied_state(node, replica, witness).await? {
        node.history.request_recheck();
        return Err(Unavailability::Recovering);
    }
    Ok(())
}

/// Returns whether a log that ends with `last_log_id` only continues a term of this group, which is
/// behind, and does so without reaching the witness.
pub(crate) async fn is_log_tail_expendable(
    node: &Node,
    replica: &Replica,
    last_log_id: Option<LogId>,
) -> io::Result<bool> {
    let (Some(witness), Some(last)) = (node.history.get_witness(), last_log_id) else {
        return Ok(false);
    };
    let state = replica.storage.machine.get_current().state;
    let has_leader = move || {
        list_leader_starts(&state, Some(last.index))
            .process_results(|mut starts| starts.any(|start| start.leader_id == last.leader_id))
    };
    Ok(!witness.is_in_tail_of(last) && replica.storage.disk.run(has_leader).await?)
}

/// Decides whether this node's disk should replace the group, whose leader is behind and has refused it.
pub(crate) async fn handle_refusal(node: &Node, replica: &Replica) -> io::Result<()> {
    let Some(witness) = node.history.get_witness() else {
        return Ok(());
    };
    if is_witness_on_disk(node, replica, witness).await? {
        node.history.run.lock().founder = Some(replica.raft_id);
        node.history.set_result(Err(HistoryError::AwaitingNodes));
    } else {
        node.history.set_result(Err(HistoryError::Excluded));
    }
    Ok(())
}
