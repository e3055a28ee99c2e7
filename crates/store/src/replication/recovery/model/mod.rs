//! A seeded random model of Raft under the recovery rule, which runs the decisions in `rules`.
//!
//! Each Raft RPC is one atomic step; recovery messages can be delayed without bound. Nodes crash
//! and restart from an intact, empty or arbitrarily old disk, with at most two bad disks at once. A
//! disk is bad until its node is a voter again. Markers survive some crashes, and stay on a
//! machine that a node leaves and later returns to.
//!
//! The property checked is the one that clients see:
//! a node that obtains a lease has exactly the leader's history, with every acknowledged entry.

mod raft;
mod schedule;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use crate::types::generation_record::GenerationRecord;
use crate::types::log_ids::{LogId, RaftId};

/// What protects the acknowledged entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Protection {
    /// The recovery rules alone. They cannot detect a majority that has returned to earlier
    /// machines with their markers, so only a minority does.
    Rules,
    /// The rules and the witness, which is the last acknowledged entry. Any node may return.
    RulesAndWitness,
}

/// One safety rule removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Mutation {
    /// A restart keeps its Raft ID, as in stock Raft.
    ReuseRaftId,
    /// A write is acknowledged when it commits.
    AcknowledgeAtCommit,
    /// A majority of the nodes is enough for a new generation.
    RecoverFromMajority,
    /// Nodes report their logs without stopping Raft.
    SkipFreeze,
    /// Only the founder syncs the generation.
    SkipPrepare,
    /// The founder is the node with the most entries.
    ChooseLongestLog,
    /// A joining node keeps its applied state unchecked.
    SkipHistoryCheck,
    /// A marker is not compared with the disk.
    AttestBadDisk,
    /// A marker counts although the node's voter ran on another machine.
    TrustAnyMarker,
    /// A majority recovers whatever the voters of a generation that it has only prepared.
    IgnorePreparedGeneration,
    /// A node forgets the voters of a prepared generation when it prepares the next.
    ForgetEarlierPreparation,
    /// Every participant is a first voter, whatever its log.
    FoundWithAnyLog,
    /// A majority recovers although the missing nodes may be a quorum.
    IgnoreVoterSets,
    /// A generation of two nodes is numbered like any other.
    NumberConsecutively,
    /// A run does not compare its history with the witness.
    SkipWitness,
}

#[derive(Clone, Debug)]
struct Config {
    voter_sets: Vec<BTreeSet<RaftId>>,
    learners: BTreeSet<RaftId>,
}

#[derive(Clone)]
struct Entry {
    log_id: LogId,
    /// The membership in force from this entry on.
    config: Rc<Config>,
}

#[derive(Clone, Default)]
struct Disk {
    /// Term and candidate, ordered as `openraft` orders them.
    vote: (u64, RaftId),
    generations: GenerationRecord,
    log: Vec<Entry>,
    applied: Vec<LogId>,
}

#[derive(Clone, Default)]
enum Role {
    #[default]
    Down,
    Frozen,
    Follower,
    Candidate {
        votes: BTreeSet<RaftId>,
    },
    Leader {
        matched: BTreeMap<RaftId, Option<LogId>>,
        committed_count: usize,
    },
}

#[derive(Clone, Default)]
struct Machine {
    raft_id: RaftId,
    role: Role,
    disk: Disk,
    old_disks: Vec<Disk>,
    has_bad_disk: bool,
    /// Whether this run has found the witness in a state that a leader has confirmed.
    has_found_witness: bool,
    /// The runs in the marker, if it is intact.
    marker: Option<Vec<RaftId>>,
    is_attested_by_operator: bool,
    /// The disk and the marker on the machine that the node does not run on.
    other_machine: (Disk, Option<Vec<RaftId>>),
    /// Machines on different sides cannot communicate.
    partition_side: bool,
}

fn count_schedules() -> u64 {
    std::env::var("NILHAVEN_MODEL_SCHEDULES")
        .map_or(2_000, |count| count.parse().expect("a number of schedules"))
}

#[test]
fn no_schedule_loses_an_acknowledged_entry() {
    check_schedules(Protection::Rules);
}

#[test]
fn no_schedule_with_a_majority_on_earlier_machines_loses_an_acknowledged_entry() {
    check_schedules(Protection::RulesAndWitness);
}

fn check_schedules(protection: Protection) {
    let mut totals = schedule::Coverage::default();
    for seed in 0..count_schedules() {
        let coverage = schedule::run_schedule(seed, protection, None)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        totals.acknowledgements += coverage.acknowledgements;
        totals.generations += coverage.generations;
        totals.partial_generations += coverage.partial_generations;
        totals.interrupted_generations += coverage.interrupted_generations;
        totals.bad_disks += coverage.bad_disks;
        totals.leases += coverage.leases;
    }
    println!("{totals:?}");
    let least_count = totals
        .acknowledgements
        .min(totals.generations)
        .min(totals.bad_disks)
        .min(totals.leases);
    assert!(
        least_count > 2 * count_schedules()
            && totals.partial_generations > count_schedules() / 2
            && totals.interrupted_generations > count_schedules() / 20,
        "the schedules exercise too little: {totals:?}"
    );
}

#[test]
fn removing_any_rule_breaks_the_property() {
    use Mutation::*;
    let mutations = [
        ReuseRaftId,
        AcknowledgeAtCommit,
        RecoverFromMajority,
        SkipFreeze,
        SkipPrepare,
        ChooseLongestLog,
        SkipHistoryCheck,
        AttestBadDisk,
        TrustAnyMarker,
        IgnorePreparedGeneration,
        ForgetEarlierPreparation,
        FoundWithAnyLog,
        IgnoreVoterSets,
        NumberConsecutively,
        SkipWitness,
    ];
    std::thread::scope(|scope| {
        for mutation in mutations {
            scope.spawn(move || check_mutation(mutation));
        }
    });
}

fn check_mutation(mutation: Mutation) {
    // The witness would hide the other mutations.
    let protection = match mutation {
        Mutation::SkipWitness => Protection::RulesAndWitness,
        _ => Protection::Rules,
    };
    let violation = (0..200_000).find_map(|seed| {
        Some((
            seed,
            schedule::run_schedule(seed, protection, Some(mutation)).err()?,
        ))
    });
    println!("{mutation:?}: {violation:?}");
    assert!(
        violation.is_some(),
        "no schedule needs the rule that {mutation:?} removes"
    );
}
