//! The life cycle of a node: open storage, run Raft, freeze for a group recovery, reopen on failure.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use openraft::storage::RaftLogStorage;
use openraft::{EntryPayload, LogIdOptionExt, StorageHelper};
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::engine::executor::{DiskExecutor, Failure};
use crate::replication::api_tokens::cache::follow_stored_tokens;
use crate::replication::lease::run_lease_renewal;
use crate::replication::network::messages::Request;
use crate::replication::node::Node;
use crate::replication::recovery::admission::join_group;
use crate::replication::recovery::control::Control;
use crate::replication::recovery::coordinator::{
    FREEZE_TIMEOUT, PROBE_TIMEOUT, create_log_report, probe_nodes,
};
use crate::replication::recovery::history::run_history_checks;
use crate::replication::replica::Replica;
use crate::state::operations::{Entry, Membership};
use crate::storage::Storage;
use crate::tasks::compaction::run_compactions;
use crate::tasks::handover::run_fitness_checks;
use crate::tasks::maintenance::run_maintenance;
use crate::tasks::rescoring::run_rescoring;
use crate::tasks::scorer_agreement::run_scorer_agreement;
use crate::types::log_ids::{LogId, RaftId, Vote, create_log_id};
use crate::types::recovery_rules;
use crate::types::recovery_rules::FrozenReport;
use crate::types::runtime::spawn_blocking;

/// The delay doubles while failures keep recurring, because each attempt loads the whole index.
const MIN_REOPEN_DELAY: Duration = Duration::from_millis(250);
const MAX_REOPEN_DELAY: Duration = Duration::from_secs(8);
/// Storage that worked for this long starts again from the shortest delay.
const HEALTHY_RUN_DURATION: Duration = Duration::from_secs(120);
/// The files are searched for a read error after this many failures. A search reads the whole store,
/// so the number of failures between searches then doubles, up to a limit.
const FIRST_SEARCH_FAILURE_COUNT: u32 = 4;
const MAX_SEARCH_STEP: u32 = 64;

/// Keeps the node running. After a disk error it stops answering at once, and starts again as if
/// the process had restarted.
pub(crate) async fn supervise_node(node: &Node, mut controls: mpsc::Receiver<Control>) {
    metrics::counter!("nilhaven_store_storage_failures_total").increment(0);
    metrics::counter!("nilhaven_scoring_service_errors_total").increment(0);
    let mut reopen_delay = MIN_REOPEN_DELAY;
    let mut last_failure = None;
    let (mut failure_count, mut search_failure_count) = (0, FIRST_SEARCH_FAILURE_COUNT);
    loop {
        let (disk, opened_at) = (DiskExecutor::default(), Instant::now());
        let Err(error) = run_on_storage(node, disk.clone(), last_failure, &mut controls).await;
        node.lease.revoke();
        node.record_storage_error("use its data directory", &error);
        metrics::gauge!("nilhaven_store_ready").set(0);
        tracing::error!(%error, "the store has stopped, and will reopen its data directory");
        if opened_at.elapsed() > HEALTHY_RUN_DURATION {
            reopen_delay = MIN_REOPEN_DELAY;
        }
        tokio::time::sleep(reopen_delay).await;
        reopen_delay = MAX_REOPEN_DELAY.min(reopen_delay * 2);
        last_failure = disk.get_failure();
        failure_count += 1;
        if let Some(Failure::Inapplicable(log_id)) = last_failure {
            if has_peer_applied(node, log_id).await {
                last_failure = Some(Failure::Corrupt);
            } else {
                tracing::error!(%log_id, "no other node has applied this log entry either, so the store keeps its data directory");
            }
        }
        if last_failure != Some(Failure::Corrupt)
            && failure_count >= search_failure_count
            && has_working_majority(node).await
        {
            search_failure_count = failure_count + search_failure_count.min(MAX_SEARCH_STEP);
            let directory = node.directory.clone();
            let search = spawn_blocking(move || directory.find_unreadable_file());
            if let Ok(Some(path)) = search.await {
                tracing::error!(path = %path.display(), "a file of the store is unreadable");
                last_failure = Some(Failure::Corrupt);
            }
        }
        if last_failure == Some(Failure::Corrupt) {
            tracing::error!(
                "moving the store's data to quarantine; it will be fetched from the other nodes"
            );
            let directory = node.directory.clone();
            // After a failure, the next attempt finds the corruption again.
            let _ = DiskExecutor::default()
                .run(move || directory.quarantine())
                .await;
        }
    }
}

/// Applying is deterministic, so a defect of the program fails on every node, and must quarantine none.
async fn has_peer_applied(node: &Node, log_id: LogId) -> bool {
    let peers = node.links.list_connected_peers().into_iter();
    let calls =
        peers.map(|peer| (node.links).call(peer, Request::HasApplied(log_id), PROBE_TIMEOUT));
    join_all(calls).await.contains(&Ok(true))
}

/// Returns whether a majority of the group has usable data. Otherwise a read error may have a cause
/// that all nodes share, and this node's copy may be needed.
async fn has_working_majority(node: &Node) -> bool {
    let reports = probe_nodes(node).await;
    let working = reports
        .iter()
        .filter(|report| !report.is_damaged && !report.is_empty);
    working.count() * 2 > node.group.len()
}

async fn run_on_storage(
    node: &Node,
    disk: DiskExecutor,
    last_failure: Option<Failure>,
    controls: &mut mpsc::Receiver<Control>,
) -> io::Result<Infallible> {
    let mut storage = Storage::open(node.directory.clone(), &node.options, disk).await?;
    if last_failure == Some(Failure::Unexplained) {
        storage.verify_tables().await?;
    }
    prepare_storage(&mut storage).await?;
    *node.storage_error.write() = None;
    let (mut raft_id, mut resumption) = (create_run_id(node)?, None::<oneshot::Sender<()>>);
    loop {
        node.history.start_run();
        let replica = Arc::new(Replica::start(node, raft_id, storage.clone()).await?);
        *node.replica.write() = Some(replica.clone());
        if let Some(done) = resumption {
            let _ = done.send(());
        }
        let freeze = run_until_freeze(node, &replica, controls).await;
        *node.replica.write() = None;
        replica.raft.shutdown().await.map_err(io::Error::other)?;
        let reporter = freeze?;
        prepare_storage(&mut storage).await?;
        (raft_id, resumption) = stay_frozen(node, &mut storage, reporter, controls).await?;
    }
}

/// The marker lists the ID at once, because a founder can make it a voter before it runs.
fn create_run_id(node: &Node) -> io::Result<RaftId> {
    let raft_id = RaftId::generate(node.number);
    node.directory.attestor.record_run(raft_id)?;
    Ok(raft_id)
}

/// Also writes the vote again. A full or read-only disk then fails before its node takes part in a
/// recovery, and not in each attempt.
async fn prepare_storage(storage: &mut Storage) -> io::Result<()> {
    storage.prepare_for_run().await?;
    let vote = get_vote(storage);
    storage.log.save_vote(&vote).await
}

fn get_vote(storage: &Storage) -> Vote {
    (storage.log.get_vote()).unwrap_or_else(|| Vote::new(0, RaftId::default()))
}

async fn run_until_freeze(
    node: &Node,
    replica: &Replica,
    controls: &mut mpsc::Receiver<Control>,
) -> io::Result<oneshot::Sender<FrozenReport>> {
    let receive_freeze = async {
        loop {
            match controls.recv().await {
                Some(Control::Freeze(reporter)) => return reporter,
                Some(_) => {}
                None => std::future::pending().await,
            }
        }
    };
    let run_tasks = async {
        tokio::join!(
            join_group(node, replica),
            run_history_checks(node, replica),
            run_lease_renewal(node, replica),
            run_maintenance(node, replica),
            run_fitness_checks(node, replica),
            run_rescoring(node, replica),
            run_scorer_agreement(node, replica),
            run_compactions(node, replica),
            crate::replication::write_copies::run_copy_removal(node, replica),
            crate::tasks::staging::commit_abandoned_imports(node, replica),
            follow_stored_tokens(node, replica),
            replica.defer_elections_after_votes()
        )
    };
    // This channel closes when Raft stops, and is otherwise quiet.
    let mut server_metrics = replica.raft.server_metrics();
    let raft_failure = async {
        while openraft::async_runtime::WatchReceiver::changed(&mut server_metrics)
            .await
            .is_ok()
        {}
    };
    tokio::select! {
        reporter = receive_freeze => Ok(reporter),
        () = replica.storage.disk.wait_for_failure() => Err(io::Error::other("storage failed")),
        () = raft_failure => Err(io::Error::other("Raft stopped")),
        _ = run_tasks => Err(io::Error::other("the replica's tasks ended")),
    }
}

/// Takes part in one group recovery while Raft is stopped. Returns the ID of the next run, and the
/// channel for the response to [`Control::Resume`].
async fn stay_frozen(
    node: &Node,
    storage: &mut Storage,
    reporter: oneshot::Sender<FrozenReport>,
    controls: &mut mpsc::Receiver<Control>,
) -> io::Result<(RaftId, Option<oneshot::Sender<()>>)> {
    let mut helper = StorageHelper::new(&mut storage.log, &mut storage.machine);
    let memberships = helper.get_membership().await.map_err(io::Error::other)?;
    let (mut frozen_id, mut first_voters) = (RaftId::default(), None);
    let mut control = Control::Freeze(reporter);
    loop {
        let mut log = create_log_report(node, storage, memberships.effective().membership());
        // A send fails only if the request's task has gone, and then the coordinator starts over.
        match control {
            Control::Freeze(reporter) => {
                (frozen_id, first_voters) = (create_run_id(node)?, None);
                let _ = reporter.send(FrozenReport {
                    raft_id: frozen_id,
                    log,
                });
            }
            Control::Reserve {
                raft_id,
                generation,
                log_ids,
                done,
            } if raft_id == frozen_id => {
                log.record.reserve_generation(generation);
                (storage
                    .log
                    .save_generation_record(log.record, get_vote(storage)))
                .await?;
                let mut found_ids = Vec::new();
                for log_id in log_ids {
                    if storage.log.can_continue_from(Some(log_id)).await? {
                        found_ids.push(log_id);
                    }
                }
                let _ = done.send(found_ids);
            }
            Control::Prepare {
                raft_id,
                prepared,
                done,
            } if raft_id == frozen_id && prepared.generation > log.generation => {
                let vote = Vote::new(
                    recovery_rules::get_first_term(prepared.generation),
                    RaftId::default(),
                );
                first_voters = Some(prepared.voters.clone());
                log.record.prepare_generation(prepared);
                storage.log.save_generation_record(log.record, vote).await?;
                let _ = done.send(());
            }
            Control::Resume {
                raft_id,
                founder,
                done,
            } if raft_id == frozen_id => {
                if let Some(voters) = first_voters.filter(|_| founder == frozen_id) {
                    found_generation(storage, frozen_id, voters).await?;
                }
                return Ok((frozen_id, Some(done)));
            }
            Control::Reserve { .. } | Control::Prepare { .. } | Control::Resume { .. } => {}
        }
        match tokio::time::timeout(FREEZE_TIMEOUT, controls.recv()).await {
            Ok(Some(next)) => control = next,
            _ => return Ok((frozen_id, None)),
        }
    }
}

/// Writes what a leader `raft_id` of the prepared term would have left on disk after a change to
/// `voters`. Raft then starts as that former leader, and campaigns at once.
async fn found_generation(
    storage: &mut Storage,
    raft_id: RaftId,
    voters: BTreeSet<RaftId>,
) -> io::Result<()> {
    let term = get_vote(storage).leader_id.term;
    storage
        .log
        .save_vote(&Vote::new_committed(term, raft_id))
        .await?;
    let log_id = create_log_id(term, raft_id, storage.log.get_last_log_id().next_index());
    let membership = Membership::new_with_defaults(vec![voters], []);
    storage
        .log
        .append_and_sync(Entry {
            log_id,
            payload: EntryPayload::Membership(membership),
        })
        .await
}
