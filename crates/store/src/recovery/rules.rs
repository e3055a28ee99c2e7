//! The decisions of recovery and acknowledgement, free of I/O so that the model can run them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::raft_types::{LogId, RaftId};

/// Machines that must hold a write before it is acknowledged.
const DURABLE_COPY_COUNT: usize = 3;
/// A group that seems to have a quorum is recovered anyway after this long without a leader.
const MAX_LEADERLESS_MS: u64 = 6_000;

/// Returns the copies that an acknowledgement needs. Only test groups have fewer than 3 nodes.
pub(crate) fn get_required_copy_count(group_size: usize) -> usize {
    DURABLE_COPY_COUNT.min(group_size)
}

/// Counts the machines whose durable log includes the committed entry `log_id`. Two runs on one
/// machine share a disk, so they count once.
pub(crate) fn count_copies(
    durable_logs: impl Iterator<Item = (RaftId, Option<LogId>)>,
    log_id: LogId,
) -> usize {
    let holders = durable_logs
        .filter(|&(_, last)| last >= Some(log_id))
        .map(|(raft_id, _)| raft_id.get_node());
    holders.collect::<BTreeSet<_>>().len()
}

pub(crate) fn get_generation(term: u64) -> u32 {
    (term >> 32) as u32
}

pub(crate) fn get_first_term(generation: u32) -> u64 {
    u64::from(generation) << 32
}

/// Returns `voters` with `raft_id` in place of any earlier run on its machine.
pub(crate) fn replace_voter(voters: &BTreeSet<RaftId>, raft_id: RaftId) -> BTreeSet<RaftId> {
    voters
        .iter()
        .copied()
        .filter(|voter| voter.get_node() != raft_id.get_node())
        .chain([raft_id])
        .collect()
}

/// Returns whether a joining node's `applied` entry is part of the leader's applied history.
///
/// `leader_start` is the first entry of the leader that wrote the history at `applied.index`.
/// An entry that was committed but never acknowledged can be absent from a later generation, and
/// an old disk that had applied it must not keep its state.
pub(crate) fn is_in_history(
    applied: LogId,
    leader_applied: Option<LogId>,
    leader_start: Option<LogId>,
) -> bool {
    leader_applied.is_some_and(|last| applied.index <= last.index)
        && leader_start.is_some_and(|start| start.leader_id == applied.leader_id)
}

/// A running node's view of its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub raft_id: RaftId,
    /// The nodes in its configuration and in its latest Raft membership.
    pub group: BTreeSet<u8>,
    /// Its latest voter sets: two during a joint change.
    pub voter_sets: Vec<BTreeSet<RaftId>>,
    pub is_leader: bool,
    /// Time since this run last heard from a working leader, or since it started.
    pub leaderless_ms: u64,
    /// Whether it quarantined its data and has not caught up since.
    pub is_damaged: bool,
    /// Whether it has applied nothing.
    pub is_empty: bool,
}

/// Returns whether Raft alone can no longer elect a leader. A wrong `true` costs only time.
pub(crate) fn needs_new_generation(reports: &[NodeReport]) -> bool {
    let running: BTreeSet<_> = reports.iter().map(|report| report.raft_id).collect();
    let can_be_elected = |report: &NodeReport| {
        report
            .voter_sets
            .iter()
            .any(|voters| voters.contains(&report.raft_id))
            && report
                .voter_sets
                .iter()
                .all(|voters| voters.intersection(&running).count() * 2 > voters.len())
    };
    !reports.iter().any(can_be_elected)
        || reports
            .iter()
            .all(|report| report.leaderless_ms > MAX_LEADERLESS_MS)
}

/// Returns whether every copy of a report may be gone. Empty disks alone look like a new group.
pub(crate) fn is_loss_possible(reports: &[NodeReport]) -> bool {
    let bad_disk_count = reports
        .iter()
        .filter(|report| report.is_damaged || report.is_empty)
        .count();
    reports.iter().any(|report| report.is_damaged)
        && bad_disk_count >= get_required_copy_count(reports.len())
}

/// A frozen node's durable position.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FrozenReport {
    /// The ID of its next run. It also identifies this freeze.
    pub raft_id: RaftId,
    pub generation: u32,
    pub last_log_id: Option<LogId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct GenerationPlan {
    pub generation: u32,
    pub founder: RaftId,
}

/// Chooses the next generation and its founder. Returns `None` unless all of `group` reported.
pub(crate) fn plan_generation(
    group: &BTreeSet<u8>,
    reports: &[FrozenReport],
) -> Option<GenerationPlan> {
    if reports
        .iter()
        .map(|report| report.raft_id.get_node())
        .collect::<BTreeSet<_>>()
        != *group
    {
        return None;
    }
    let generation = reports
        .iter()
        .map(|report| report.generation)
        .max()?
        .checked_add(1)?;
    let founder = reports
        .iter()
        .max_by_key(|report| (report.last_log_id, report.raft_id))?
        .raft_id;
    Some(GenerationPlan {
        generation,
        founder,
    })
}
