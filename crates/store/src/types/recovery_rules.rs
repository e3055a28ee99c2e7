//! The decisions of recovery and acknowledgement, free of I/O so that the model can run them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::generation_record::GenerationRecord;
use super::log_ids::{LogId, RaftId};

/// Machines that must hold a write before it is acknowledged.
const DURABLE_COPY_COUNT: usize = 3;
/// A group that seems to have a quorum is recovered anyway after this long without a leader.
const MAX_LEADERLESS_MS: u64 = 6_000;
/// Generations that are prepared on enough disks to survive the bad ones are multiples of this.
const DURABLE_GENERATION_STEP: u32 = 256;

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

/// Returns whether release 0.2.0 began the log with `first_entry`. It counted generations from 1.
pub(crate) fn is_from_release_0_2_0(first_entry: LogId) -> bool {
    get_generation(first_entry.leader_id.term) < DURABLE_GENERATION_STEP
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

/// Why a node is known to hold the disk with which it was last a voter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Attestation {
    /// Its marker matches the disk, which has served `runs`. The node may have run on another machine since.
    Marker { runs: Vec<RaftId> },
    /// Its operator says so.
    Operator,
}

/// What a node's disk holds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogReport {
    pub node: u8,
    /// The highest generation that it has prepared or taken part in.
    pub generation: u32,
    pub last_log_id: Option<LogId>,
    /// Its latest voter sets: two during a joint change.
    pub voter_sets: Vec<BTreeSet<RaftId>>,
    pub attestation: Option<Attestation>,
    /// It is normalized.
    pub record: GenerationRecord,
}

impl LogReport {
    pub(crate) fn get_log_generation(&self) -> u32 {
        self.last_log_id
            .map_or(0, |log_id| get_generation(log_id.leader_id.term))
    }
}

/// A running node's view of its group.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub raft_id: RaftId,
    /// The nodes in its configuration and in its latest Raft membership.
    pub group: BTreeSet<u8>,
    pub log: LogReport,
    pub is_leader: bool,
    /// Time since this run last heard from a working leader, or since it started, less the time
    /// that its slow disk can add to an election.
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
            .log
            .voter_sets
            .iter()
            .any(|voters| voters.contains(&report.raft_id))
            && report
                .log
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
///
/// A node that is no voter in the highest undamaged log has not been admitted, so it has lost nothing.
pub(crate) fn is_loss_possible(reports: &[NodeReport]) -> bool {
    let is_bad = |report: &&NodeReport| report.is_damaged || report.is_empty;
    let good_reports = reports.iter().filter(|report| !is_bad(report));
    let highest = good_reports.max_by_key(|report| report.log.last_log_id);
    let was_admitted = |report: &&NodeReport| {
        highest.is_none_or(|highest| {
            let mut voters = highest.log.voter_sets.iter().flatten();
            voters.any(|voter| voter.get_node() == report.log.node)
        })
    };
    let bad_reports = Vec::from_iter(reports.iter().filter(is_bad).filter(was_admitted));
    bad_reports.iter().any(|report| report.is_damaged)
        && bad_reports.len() >= get_required_copy_count(reports.len())
}

/// A frozen node's durable position.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FrozenReport {
    /// The ID of its next run. It also identifies this freeze.
    pub raft_id: RaftId,
    pub log: LogReport,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct GenerationPlan {
    pub generation: u32,
    pub founder: RaftId,
}

fn find_highest_attested_log<'a>(logs: &[&'a LogReport]) -> Option<&'a LogReport> {
    let attested = logs.iter().copied().filter(|log| log.attestation.is_some());
    attested.max_by_key(|log| log.last_log_id)
}

/// Returns the voter sets of the highest attested log, and the first voters of each later generation
/// that a missing node may have founded.
fn list_latest_voter_sets<'a>(logs: &[&'a LogReport]) -> Vec<&'a BTreeSet<RaftId>> {
    let Some(highest) = find_highest_attested_log(logs) else {
        return Vec::new();
    };
    let prepared = logs.iter().flat_map(|log| &log.record.prepared);
    let later = prepared.filter(|prepared| prepared.generation > highest.get_log_generation());
    (highest.voter_sets.iter())
        .chain(later.map(|prepared| &prepared.voters))
        .collect()
}

/// Returns the nodes that hold everything that they have synced as voters. A marker shows that only
/// if the node is a voter in the highest log, and its latest voters ran on the marker's disk. Being a
/// first voter of a prepared generation does not suffice, because that takes no catching up.
pub(crate) fn list_attested_nodes(logs: &[&LogReport]) -> BTreeSet<u8> {
    let voter_sets = list_latest_voter_sets(logs);
    let logged_sets = find_highest_attested_log(logs).map_or(&[][..], |log| &log.voter_sets);
    let is_attested = |log: &LogReport| match &log.attestation {
        None => false,
        Some(Attestation::Operator) => true,
        Some(Attestation::Marker { runs }) => {
            let is_own = |voter: &&RaftId| voter.get_node() == log.node;
            let mut own_voters = voter_sets.iter().copied().flatten().filter(is_own);
            logged_sets.iter().flatten().any(|voter| is_own(&voter))
                && own_voters.all(|voter| runs.contains(voter))
        }
    };
    logs.iter()
        .filter(|log| is_attested(log))
        .map(|log| log.node)
        .collect()
}

/// Returns the nodes that may start a generation: all of `group`, or else an attested majority
/// without which no earlier generation can have a quorum.
pub(crate) fn select_participants(
    group: &BTreeSet<u8>,
    logs: &[&LogReport],
) -> Option<BTreeSet<u8>> {
    if BTreeSet::from_iter(logs.iter().map(|log| log.node)) == *group {
        return Some(group.clone());
    }
    let (attested, highest) = (list_attested_nodes(logs), find_highest_attested_log(logs)?);
    let other_count = group.difference(&attested).count();
    // An unattested log of a later generation has voter sets that are not examined below.
    let is_latest_generation =
        (logs.iter()).all(|log| log.get_log_generation() <= highest.get_log_generation());
    // Voter sets only gain nodes, so this also holds for those that the highest log lacks.
    let blocks_every_quorum = list_latest_voter_sets(logs).iter().all(|voters| {
        voters
            .iter()
            .filter(|voter| attested.contains(&voter.get_node()))
            .count()
            >= other_count
    });
    let attested_logs = logs.iter().filter(|log| attested.contains(&log.node));
    select_generation(&Vec::from_iter(attested_logs.copied()), group.len())?;
    (other_count * 2 < group.len() && is_latest_generation && blocks_every_quorum)
        .then_some(attested)
}

/// Returns the number of the generation that the owners of `logs` start. Two participants can both lose
/// theirs, so it stays below the next one that the remaining node would lead to. That node has reserved
/// each multiple of the step that any node has prepared, but perhaps none that was only reserved.
pub(crate) fn select_generation(logs: &[&LogReport], group_size: usize) -> Option<u32> {
    let highest = logs.iter().map(|log| log.generation).max()?;
    if logs.len() >= get_required_copy_count(group_size) {
        let reserved = logs.iter().map(|log| log.record.reserved_generation);
        (reserved.fold(highest, u32::max).checked_add(1)?)
            .checked_next_multiple_of(DURABLE_GENERATION_STEP)
    } else {
        (highest.checked_add(1)).filter(|next| !next.is_multiple_of(DURABLE_GENERATION_STEP))
    }
}

/// Returns the first voters of a generation: `founder`, and each node whose last entry is among
/// `founder_log_ids`. Such a node loses no entry by following the founder, and needs no snapshot.
pub(crate) fn select_first_voters(
    reports: &[FrozenReport],
    founder: RaftId,
    founder_log_ids: &[LogId],
) -> BTreeSet<RaftId> {
    let has_prefix = |report: &&FrozenReport| {
        (report.log.last_log_id).is_some_and(|log_id| founder_log_ids.contains(&log_id))
    };
    let followers = reports.iter().filter(has_prefix);
    (followers.map(|report| report.raft_id))
        .chain([founder])
        .collect()
}

/// Returns the next run of the node with the highest log.
pub(crate) fn select_founder<'a>(
    reports: impl Iterator<Item = &'a FrozenReport>,
) -> Option<RaftId> {
    let highest = reports.max_by_key(|report| (report.log.last_log_id, report.raft_id));
    highest.map(|report| report.raft_id)
}

/// Chooses the next generation and its founder. Returns `None` unless exactly the participants reported.
pub(crate) fn plan_generation(
    group: &BTreeSet<u8>,
    reports: &[FrozenReport],
) -> Option<GenerationPlan> {
    let logs = Vec::from_iter(reports.iter().map(|report| &report.log));
    select_participants(group, &logs).filter(|participants| participants.len() == logs.len())?;
    Some(GenerationPlan {
        generation: select_generation(&logs, group.len())?,
        founder: select_founder(reports.iter())?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::generation_record::PreparedGeneration;
    use crate::types::log_ids::create_log_id;

    /// In `disks`, `g` is good, `d` damaged and `e` empty. The good logs have `voter_count` voters.
    fn create_reports(disks: &str, voter_count: u8) -> Vec<NodeReport> {
        let voters = BTreeSet::from_iter((0..voter_count).map(|node| RaftId::new(1, node)));
        let create_report = |(node, disk)| NodeReport {
            raft_id: RaftId::new(2, node),
            group: BTreeSet::new(),
            log: LogReport {
                node,
                generation: 0,
                last_log_id: (disk == 'g').then(|| create_log_id(1, RaftId::new(1, 0), 9)),
                voter_sets: Vec::from_iter((disk == 'g').then(|| voters.clone())),
                attestation: None,
                record: GenerationRecord::default(),
            },
            is_leader: false,
            leaderless_ms: 0,
            is_damaged: disk == 'd',
            is_empty: disk != 'g',
        };
        (0..).zip(disks.chars()).map(create_report).collect()
    }

    /// Returns the participants if nodes 0 and 1 of three are attested, and have prepared a generation with `voters`.
    fn select_after_preparation(voters: &[u8]) -> Option<BTreeSet<u8>> {
        let mut reports = create_reports("gg", 3);
        for NodeReport { log, .. } in &mut reports {
            (log.generation, log.attestation) = (256, Some(Attestation::Operator));
            log.record.prepare_generation(PreparedGeneration {
                generation: 256,
                voters: voters.iter().map(|&node| RaftId::new(3, node)).collect(),
            });
        }
        let logs = Vec::from_iter(reports.iter().map(|report| &report.log));
        select_participants(&BTreeSet::from([0, 1, 2]), &logs)
    }

    #[test]
    fn attested_majority_recovers_after_a_generation_was_only_prepared() {
        for voters in [&[0, 1, 2][..], &[1, 2], &[0]] {
            assert_eq!(select_after_preparation(voters), Some([0, 1].into()));
        }
    }

    #[test]
    fn attested_majority_waits_for_a_node_that_may_lead_alone() {
        assert_eq!(select_after_preparation(&[2]), None);
        assert_eq!(select_after_preparation(&[]), None);
    }

    /// All five disks are intact, but those of nodes 0 and 1 end before the founder's log starts.
    #[test]
    #[should_panic(expected = "the attested majority waits for the founder")]
    fn known_issue_attested_majority_of_mostly_lagging_nodes_recovers_without_the_founder() {
        let group = BTreeSet::from_iter(0..5);
        let newest_log_id = create_log_id(1, RaftId::new(1, 0), 1_000_000);
        let freeze_node = |NodeReport {
                               raft_id, mut log, ..
                           }| {
            let runs = vec![RaftId::new(1, log.node), raft_id];
            log.attestation = Some(Attestation::Marker { runs });
            log.last_log_id = log.last_log_id.max((log.node > 1).then_some(newest_log_id));
            FrozenReport { raft_id, log }
        };
        let mut frozen = Vec::from_iter(create_reports("ggggg", 5).into_iter().map(freeze_node));
        let select_without_nodes_3_and_4 = |frozen: &[FrozenReport]| {
            let logs = Vec::from_iter(frozen[..3].iter().map(|report| &report.log));
            select_participants(&group, &logs)
        };
        let expected = Some(BTreeSet::from([0, 1, 2]));
        assert_eq!(select_without_nodes_3_and_4(&frozen), expected);

        let plan = plan_generation(&group, &frozen).unwrap();
        assert_eq!(plan.founder.get_node(), 4);
        let prepared = PreparedGeneration {
            generation: plan.generation,
            voters: select_first_voters(&frozen, plan.founder, &[newest_log_id]),
        };
        for FrozenReport { log, .. } in &mut frozen {
            log.generation = plan.generation;
            log.record.prepare_generation(prepared.clone());
        }
        assert_eq!(
            select_without_nodes_3_and_4(&frozen),
            expected,
            "the attested majority waits for the founder"
        );
    }

    /// Node 1 has returned to an earlier machine, and may have committed entries with node 2 on another.
    #[test]
    fn prepared_generation_does_not_attest_a_node_that_the_highest_log_lacks() {
        let mut reports = create_reports("gg", 1);
        let first_voters = BTreeSet::from([RaftId::new(3, 0), RaftId::new(3, 1)]);
        for NodeReport { log, .. } in &mut reports {
            let runs = vec![RaftId::new(1, log.node), RaftId::new(3, log.node)];
            (log.generation, log.attestation) = (256, Some(Attestation::Marker { runs }));
            log.record.prepare_generation(PreparedGeneration {
                generation: 256,
                voters: first_voters.clone(),
            });
        }
        let logs = Vec::from_iter(reports.iter().map(|report| &report.log));
        assert_eq!(list_attested_nodes(&logs), [0].into());
    }

    /// Node 2 has failed between the two steps. If the others then lose their disks, an old copy of one
    /// must not outrank the generation that node 2 leads to.
    #[test]
    fn reserved_generation_keeps_the_next_one_above_those_of_a_majority() {
        let mut logs = Vec::from_iter(
            create_reports("ggg", 3)
                .into_iter()
                .map(|report| report.log),
        );
        for log in &mut logs {
            log.generation = 256;
            log.record.reserve_generation(512);
        }
        assert_eq!(select_generation(&[&logs[0], &logs[1]], 3), Some(257));
        logs[0].generation = 512;
        assert_eq!(select_generation(&[&logs[0], &logs[1]], 3), Some(513));
        let empty = create_reports("ee", 3);
        let after_loss = [&empty[0].log, &empty[1].log, &logs[2]];
        assert_eq!(select_generation(&after_loss, 3), Some(768));
    }

    #[test]
    fn only_the_disks_of_admitted_nodes_can_have_lost_reports() {
        for (disks, voter_count, expected) in [
            ("ggdee", 3, false),
            ("gdddd", 1, false),
            ("ggdee", 5, true),
            ("dee", 3, true),
            ("eee", 3, false),
        ] {
            let reports = create_reports(disks, voter_count);
            assert_eq!(
                is_loss_possible(&reports),
                expected,
                "{disks} {voter_count}"
            );
        }
    }
}
