//! Random schedules of faults, Raft steps and recovery steps.

use std::collections::BTreeSet;
use std::rc::Rc;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Config, Disk, Machine, Mutation, Protection, Role};
use crate::types::generation_record::PreparedGeneration;
use crate::types::log_ids::{LogId, RaftId};
use crate::types::recovery_rules;
use crate::types::recovery_rules::{
    Attestation, FrozenReport, GenerationPlan, LogReport, NodeReport,
};

const FAULTS_PER_SCHEDULE: usize = 40;
const MAX_BAD_DISKS: usize = 2;

#[derive(Debug, Default)]
pub(super) struct Coverage {
    pub acknowledgements: u64,
    pub generations: u64,
    /// Generations that started without some node.
    pub partial_generations: u64,
    /// Those of them that follow a generation which their participants had only prepared.
    pub interrupted_generations: u64,
    pub bad_disks: u64,
    pub leases: u64,
}

/// A recovery attempt. It may outlive its coordinator, which covers delayed messages.
#[derive(Default)]
struct Attempt {
    /// The nodes that the coordinator does not reach.
    missing: BTreeSet<usize>,
    frozen: Vec<FrozenReport>,
    plan: Option<GenerationPlan>,
    reserved: BTreeSet<usize>,
    /// It is set when the founder reserves the generation.
    first_voters: BTreeSet<RaftId>,
    prepared: BTreeSet<usize>,
    /// Whether the coordinator has given up, because a node did not reserve or prepare.
    is_aborted: bool,
    resumed: BTreeSet<usize>,
}

struct World {
    rng: Xoshiro256PlusPlus,
    protection: Protection,
    mutation: Option<Mutation>,
    /// The probability that a founder's log no longer has the others' last entries.
    purge_probability: f64,
    /// The probability that a node crashes instead of preparing or resuming.
    interruption_probability: f64,
    machines: Vec<Machine>,
    attempts: Vec<Attempt>,
    acknowledged: BTreeSet<LogId>,
    witness: Option<LogId>,
    /// Whether a majority has been on earlier machines with their markers, which the rules alone exclude.
    has_majority_returned: bool,
    coverage: Coverage,
}

pub(super) fn run_schedule(
    seed: u64,
    protection: Protection,
    mutation: Option<Mutation>,
) -> Result<Coverage, String> {
    let size = [3, 3, 4, 5][seed as usize % 4];
    let mut world = World {
        rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        protection,
        mutation,
        purge_probability: [0.1, 0.5, 1.0][seed as usize % 3],
        interruption_probability: [0.0, 0.0, 0.05, 0.1, 0.1][seed as usize % 5],
        machines: vec![Machine::default(); size],
        attempts: Vec::new(),
        acknowledged: BTreeSet::new(),
        witness: None,
        has_majority_returned: false,
        coverage: Coverage::default(),
    };
    (0..size).for_each(|node| world.start_run(node, Role::Follower));
    for _ in 0..FAULTS_PER_SCHEDULE {
        // Short gaps interrupt recoveries, and long ones let them finish.
        for _ in 0..*[1, 5, 20, 60, 200].choose(&mut world.rng).unwrap() * size {
            world.take_step()?;
        }
        world.inject_fault();
    }
    Ok(world.coverage)
}

impl World {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns whether the run on `node` may serve, acknowledge, and overwrite other logs.
    fn is_verified(&self, node: usize) -> bool {
        self.protection == Protection::Rules
            || self.has_mutation(Mutation::SkipWitness)
            || self.machines[node].has_found_witness
    }

    fn draw_node(&mut self) -> usize {
        self.rng.random_range(0..self.machines.len())
    }

    fn start_run(&mut self, node: usize, role: Role) {
        let incarnation = if self.has_mutation(Mutation::ReuseRaftId) {
            1
        } else {
            self.rng.random()
        };
        let machine = &mut self.machines[node];
        (machine.raft_id, machine.role) = (RaftId::new(incarnation, node as u8), role);
        machine.has_found_witness = false;
        if let Some(runs) = &mut machine.marker {
            runs.push(machine.raft_id);
        }
    }

    fn inject_fault(&mut self) {
        let node = self.draw_node();
        match self.rng.random_range(0..10) {
            0..2 => self.crash_node(node),
            2..5 => (0..self.machines.len()).for_each(|node| self.crash_node(node)),
            5 => self.start_attempt(),
            6 => self.machines[node].partition_side ^= true,
            _ => self
                .machines
                .iter_mut()
                .for_each(|machine| machine.partition_side = false),
        }
    }

    /// Starts an attempt that leaves out some nodes if the others may recover without them.
    fn start_attempt(&mut self) {
        let mut missing = BTreeSet::from([self.draw_node()]);
        if self.machines.len() == 5 {
            missing.insert(self.draw_node());
        }
        let present = (0..self.machines.len()).filter(|node| !missing.contains(node));
        let reports =
            Vec::from_iter(present.map(|node| create_frozen_report(&self.machines[node])));
        if self.plan_generation(&reports).is_none() || self.rng.random_bool(0.05) {
            missing.clear();
        }
        self.attempts.push(Attempt {
            missing,
            ..Attempt::default()
        });
    }

    fn count_superseded_markers(&self) -> usize {
        let is_superseded = |machine: &&Machine| machine.has_bad_disk && machine.marker.is_some();
        self.machines.iter().filter(is_superseded).count()
    }

    fn crash_node(&mut self, node: usize) {
        let keeps_any_marker = self.has_mutation(Mutation::AttestBadDisk);
        let bad_disk_count = self
            .machines
            .iter()
            .filter(|machine| machine.has_bad_disk)
            .count();
        let may_keep_marker = self.protection == Protection::RulesAndWitness
            || (self.count_superseded_markers() + 1) * 2 <= self.machines.len();
        let machine = &mut self.machines[node];
        machine.role = Role::Down;
        machine.old_disks.push(machine.disk.clone());
        machine.is_attested_by_operator = false;
        let is_reboot = self.rng.random_bool(0.2);
        machine.marker.take_if(|_| is_reboot);
        if (machine.has_bad_disk || bad_disk_count < MAX_BAD_DISKS) && self.rng.random_bool(0.5) {
            let old_disk = machine
                .old_disks
                .choose(&mut self.rng)
                .filter(|_| self.rng.random_bool(0.7));
            let move_probability = match self.protection {
                Protection::Rules => 0.3,
                Protection::RulesAndWitness => 0.8,
            };
            if self.rng.random_bool(move_probability) {
                std::mem::swap(&mut machine.disk, &mut machine.other_machine.0);
                std::mem::swap(&mut machine.marker, &mut machine.other_machine.1);
                machine.marker.take_if(|_| !may_keep_marker);
            } else {
                machine.disk = old_disk.cloned().unwrap_or_default();
                machine.marker.take_if(|_| !keeps_any_marker);
            }
            machine.has_bad_disk = true;
            self.coverage.bad_disks += 1;
            self.has_majority_returned |= self.count_superseded_markers() * 2 > self.machines.len();
        } else if self.rng.random_bool(0.5) {
            machine.is_attested_by_operator = !machine.has_bad_disk;
        }
    }

    fn take_step(&mut self) -> Result<(), String> {
        let (node, peer) = (self.draw_node(), self.draw_node());
        let is_reachable = self.is_reachable(node, peer);
        match self.rng.random_range(0..100) {
            0..10 if matches!(self.machines[node].role, Role::Down) => {
                self.start_run(node, Role::Follower)
            }
            0..10 => self.consider_election(node),
            10..50 if is_reachable && node != peer => {
                let entry_count = if self.rng.random_bool(0.8) {
                    usize::MAX
                } else {
                    self.rng
                        .random_range(0..=self.machines[node].disk.log.len())
                };
                let [sender, receiver] = self.machines.get_disjoint_mut([node, peer]).unwrap();
                sender.send_rpc(receiver, entry_count);
            }
            50..65 if is_reachable => self.admit_node(node, peer),
            65..70 if is_reachable => self.check_lease(node, peer)?,
            70..73 => {
                if let Some(config) = self.machines[node].get_committed_config() {
                    self.machines[node].disk.append_entry(config);
                }
            }
            73..99 => self.advance_recovery(node),
            99 if matches!(self.machines[node].role, Role::Frozen) => {
                self.machines[node].role = Role::Follower
            }
            _ => {}
        }
        self.machines[node].advance_role();
        self.acknowledge_entries(node);
        Ok(())
    }

    fn is_reachable(&self, node: usize, peer: usize) -> bool {
        let (node, peer) = (&self.machines[node], &self.machines[peer]);
        node.is_running() && peer.is_running() && node.partition_side == peer.partition_side
    }

    fn consider_election(&mut self, node: usize) {
        let hears_leader = (0..self.machines.len()).any(|peer| {
            self.is_reachable(node, peer) && matches!(self.machines[peer].role, Role::Leader { .. })
        });
        if self.rng.random_bool(if hears_leader { 0.01 } else { 0.4 }) {
            self.machines[node].start_campaign();
        }
    }

    fn acknowledge_entries(&mut self, node: usize) {
        let machine = &self.machines[node];
        let Role::Leader {
            matched,
            committed_count: committed_count @ 1..,
        } = &machine.role
        else {
            return;
        };
        let log_id = machine.disk.log[committed_count - 1].log_id;
        if self.acknowledged.contains(&log_id) || !self.is_verified(node) {
            return;
        }
        let copy_count = recovery_rules::count_copies(
            matched.iter().map(|(raft_id, last)| (*raft_id, *last)),
            log_id,
        );
        if copy_count >= recovery_rules::get_required_copy_count(self.machines.len())
            || self.has_mutation(Mutation::AcknowledgeAtCommit)
        {
            self.acknowledged.insert(log_id);
            self.witness = self.witness.max(Some(log_id));
            self.coverage.acknowledgements += 1;
        }
    }

    /// Returns whether `leader` can complete a ReadIndex round.
    fn can_confirm_leadership(&self, leader: usize) -> bool {
        let machine = &self.machines[leader];
        let confirms = |voter: RaftId| {
            let peer = usize::from(voter.get_node());
            self.is_reachable(leader, peer)
                && self.machines[peer].raft_id == voter
                && self.machines[peer].disk.vote == machine.disk.vote
        };
        matches!(
            machine.role,
            Role::Leader {
                committed_count: 1..,
                ..
            }
        ) && machine
            .disk
            .get_config()
            .is_some_and(|config| config.is_quorum(confirms))
    }

    fn check_lease(&mut self, leader: usize, node: usize) -> Result<(), String> {
        let (history, applied) = (
            &self.machines[leader].disk.applied,
            &self.machines[node].disk.applied,
        );
        if !self.can_confirm_leadership(leader) || applied.last() < history.last() {
            return Ok(());
        }
        // `read_current_state` refuses a later entry of another leader. The rules alone never produce one.
        let get_last_leader = |entries: &[LogId]| entries.last().map(|last| last.leader_id);
        if self.has_majority_returned && get_last_leader(applied) != get_last_leader(history) {
            return Ok(());
        }
        let has_witness = self
            .witness
            .is_none_or(|witness| applied.contains(&witness));
        self.machines[node].has_found_witness |= has_witness;
        if !self.is_verified(node) {
            return Ok(());
        }
        let (history, applied) = (
            &self.machines[leader].disk.applied,
            &self.machines[node].disk.applied,
        );
        self.coverage.leases += 1;
        if let Some(lost) = self
            .acknowledged
            .iter()
            .find(|log_id| applied.get(log_id.index as usize) != Some(log_id))
        {
            return Err(format!(
                "node {node} serves without acknowledged entry {lost}"
            ));
        }
        if applied.starts_with(history) {
            Ok(())
        } else {
            Err(format!(
                "node {node} serves a state that differs from the leader's"
            ))
        }
    }

    /// Takes the next step of `node`'s admission.
    fn admit_node(&mut self, leader: usize, node: usize) {
        let Some(config) = self.machines[leader].get_committed_config() else {
            return;
        };
        let raft_id = self.machines[node].raft_id;
        let mut next = Config::clone(&config);
        if config.voter_sets.len() > 1 {
            next.voter_sets.remove(0);
        } else if !config.contains_node(raft_id) {
            if !self.can_confirm_leadership(leader) {
                return;
            }
            let last_log_id = self.machines[node].disk.get_last_log_id();
            let history = &self.machines[leader].disk.applied;
            if !self.is_verified(leader) && last_log_id.is_some_and(|last| !history.contains(&last))
            {
                return;
            }
            if !self.is_compatible(leader, node) {
                self.machines[node].disk = Disk::default();
                // A majority on earlier machines passes the check if it lacks no acknowledged entry. An
                // intact disk can then diverge from it by entries that were never acknowledged.
                let history = &self.machines[leader].disk.applied;
                if self.has_majority_returned
                    && self
                        .acknowledged
                        .iter()
                        .all(|entry| history.contains(entry))
                {
                    self.machines[node].has_bad_disk = true;
                }
                // Discarding any other intact disk would exceed the fault model.
                assert!(
                    self.machines[node].has_bad_disk || self.mutation.is_some(),
                    "an intact disk diverged"
                );
                return self.start_run(node, Role::Follower);
            }
            next.learners
                .retain(|learner| learner.get_node() != raft_id.get_node());
            next.learners.insert(raft_id);
        } else if self.machines[node].disk.applied.last()
            < self.machines[leader].disk.applied.last()
        {
            return;
        } else if next.learners.remove(&raft_id) {
            next.voter_sets.push(recovery_rules::replace_voter(
                &config.voter_sets[0],
                raft_id,
            ));
        } else {
            let machine = &mut self.machines[node];
            (machine.has_bad_disk, machine.is_attested_by_operator) = (false, false);
            machine.marker = Some(vec![raft_id]);
            return;
        }
        self.machines[leader].disk.append_entry(Rc::new(next));
    }

    fn is_compatible(&self, leader: usize, node: usize) -> bool {
        let history = &self.machines[leader].disk.applied;
        self.has_mutation(Mutation::SkipHistoryCheck)
            || self.machines[node]
                .disk
                .applied
                .last()
                .is_none_or(|&applied| {
                    let leader_start = history
                        .iter()
                        .take(applied.index as usize + 1)
                        .next_back()
                        .copied();
                    recovery_rules::is_in_history(applied, history.last().copied(), leader_start)
                })
    }

    /// Starts an attempt if one is due, or delivers to `node` the next message of some attempt.
    fn advance_recovery(&mut self, node: usize) {
        if node == 0 && self.machines.iter().all(Machine::is_running) && self.rng.random_bool(0.3) {
            let reports: Vec<_> = self.machines.iter().map(create_node_report).collect();
            let is_starting = self
                .attempts
                .last()
                .is_some_and(|attempt| attempt.frozen.is_empty());
            if !is_starting
                && (recovery_rules::needs_new_generation(&reports) || self.rng.random_bool(0.01))
            {
                self.start_attempt();
            }
        }
        if self.attempts.is_empty() || matches!(self.machines[node].role, Role::Down) {
            return;
        }
        let position = if self.rng.random_bool(0.98) {
            self.attempts.len() - 1
        } else {
            self.rng.random_range(0..self.attempts.len())
        };
        let mut attempt = std::mem::take(&mut self.attempts[position]);
        match attempt.plan {
            None => self.freeze_node(&mut attempt, node),
            Some(_)
                if attempt.reserved.len() == attempt.frozen.len()
                    && matches!(self.machines[node].role, Role::Frozen)
                    && self.rng.random_bool(self.interruption_probability) =>
            {
                self.machines[node].role = Role::Down
            }
            Some(plan) => self.prepare_or_resume_node(&mut attempt, plan, node),
        }
        self.attempts[position] = attempt;
    }

    fn freeze_node(&mut self, attempt: &mut Attempt, node: usize) {
        if attempt.missing.contains(&node)
            || attempt
                .frozen
                .iter()
                .any(|report| usize::from(report.raft_id.get_node()) == node)
        {
            return;
        }
        if !self.has_mutation(Mutation::SkipFreeze) {
            self.start_run(node, Role::Frozen);
        }
        attempt
            .frozen
            .push(create_frozen_report(&self.machines[node]));
        if attempt.frozen.len() + attempt.missing.len() == self.machines.len() {
            attempt.plan = self.plan_generation(&attempt.frozen);
        }
    }

    /// Runs the production rule on inputs that the mutation has altered.
    fn plan_generation(&self, frozen: &[FrozenReport]) -> Option<GenerationPlan> {
        let size = self.machines.len();
        let (mut group, mut reports) = (BTreeSet::from_iter(0..size as u8), frozen.to_vec());
        for FrozenReport { log, .. } in &mut reports {
            match self.mutation {
                Some(Mutation::TrustAnyMarker) if log.attestation.is_some() => {
                    log.attestation = Some(Attestation::Operator)
                }
                Some(Mutation::IgnorePreparedGeneration) => log.record.prepared.clear(),
                Some(Mutation::IgnoreVoterSets) => log.voter_sets.clear(),
                _ => {}
            }
        }
        if self.has_mutation(Mutation::RecoverFromMajority) && frozen.len() * 2 > size {
            group = frozen.iter().map(|report| report.log.node).collect();
        }
        let mut plan = recovery_rules::plan_generation(&group, &reports)?;
        if self.has_mutation(Mutation::NumberConsecutively) {
            plan.generation = frozen
                .iter()
                .map(|report| {
                    report
                        .log
                        .generation
                        .max(report.log.record.reserved_generation)
                        + 1
                })
                .max()?;
        }
        if self.has_mutation(Mutation::ChooseLongestLog) {
            let get_length =
                |report: &&FrozenReport| report.log.last_log_id.map(|log_id| log_id.index);
            plan.founder = frozen.iter().max_by_key(get_length)?.raft_id;
        }
        Some(plan)
    }

    fn prepare_or_resume_node(&mut self, attempt: &mut Attempt, plan: GenerationPlan, node: usize) {
        let mutation = self.mutation;
        let skips_freeze = mutation == Some(Mutation::SkipFreeze);
        let machine = &mut self.machines[node];
        let is_frozen = skips_freeze || matches!(machine.role, Role::Frozen);
        if !is_frozen
            || !attempt
                .frozen
                .iter()
                .any(|report| report.raft_id == machine.raft_id)
        {
            attempt.is_aborted |= !attempt.missing.contains(&node) && attempt.resumed.is_empty();
            return;
        }
        let first_term = recovery_rules::get_first_term(plan.generation);
        let mut record = create_frozen_report(machine).log.record;
        if attempt.is_aborted {
            if matches!(machine.role, Role::Frozen) {
                machine.role = Role::Follower;
            }
        } else if attempt.reserved.len() < attempt.frozen.len() {
            attempt.reserved.insert(node);
            if mutation != Some(Mutation::SkipPrepare) {
                machine.disk.generations.reserve_generation(plan.generation);
            }
            if machine.raft_id == plan.founder {
                let mut log_ids = Vec::from_iter(machine.disk.log.iter().map(|entry| entry.log_id));
                if self.rng.random_bool(self.purge_probability) {
                    log_ids.clear();
                }
                if mutation == Some(Mutation::FoundWithAnyLog) {
                    log_ids.extend(
                        attempt
                            .frozen
                            .iter()
                            .filter_map(|report| report.log.last_log_id),
                    );
                }
                attempt.first_voters =
                    recovery_rules::select_first_voters(&attempt.frozen, plan.founder, &log_ids);
            }
        } else if attempt.prepared.len() < attempt.frozen.len() {
            if attempt.prepared.insert(node) && mutation != Some(Mutation::SkipPrepare) {
                if mutation == Some(Mutation::ForgetEarlierPreparation) {
                    record.prepared.clear();
                }
                record.prepare_generation(PreparedGeneration {
                    generation: plan.generation,
                    voters: attempt.first_voters.clone(),
                });
                machine.disk.generations = record;
                machine.disk.vote = (first_term, RaftId::default());
                if skips_freeze {
                    machine.role = Role::Follower;
                }
            }
        } else if attempt.resumed.insert(node) {
            machine.role = Role::Follower;
            if machine.raft_id == plan.founder {
                machine.disk.vote = (first_term, plan.founder);
                machine.disk.append_entry(Rc::new(Config {
                    voter_sets: vec![attempt.first_voters.clone()],
                    learners: BTreeSet::new(),
                }));
                machine.start_campaign();
                let is_partial = !attempt.missing.is_empty();
                let logs = attempt.frozen.iter().map(|report| &report.log);
                let was_interrupted = logs.clone().map(|log| log.generation).max()
                    > logs.map(LogReport::get_log_generation).max();
                self.coverage.generations += 1;
                self.coverage.partial_generations += u64::from(is_partial);
                self.coverage.interrupted_generations += u64::from(is_partial && was_interrupted);
            }
        }
    }
}

fn create_frozen_report(machine: &Machine) -> FrozenReport {
    let Machine { raft_id, disk, .. } = machine;
    let marker = machine
        .marker
        .clone()
        .map(|runs| Attestation::Marker { runs });
    let generation = recovery_rules::get_generation(disk.vote.0);
    let log_term = disk.get_last_log_id().map_or(0, |last| last.leader_id.term);
    FrozenReport {
        raft_id: *raft_id,
        log: LogReport {
            node: raft_id.get_node(),
            generation,
            record: (disk.generations.clone())
                .normalize(generation, recovery_rules::get_generation(log_term)),
            last_log_id: disk.get_last_log_id(),
            voter_sets: disk
                .get_config()
                .map_or(Vec::new(), |config| config.voter_sets.clone()),
            attestation: machine
                .is_attested_by_operator
                .then_some(Attestation::Operator)
                .or(marker),
        },
    }
}

fn create_node_report(machine: &Machine) -> NodeReport {
    NodeReport {
        raft_id: machine.raft_id,
        group: BTreeSet::new(),
        log: create_frozen_report(machine).log,
        is_leader: false,
        leaderless_ms: 0,
        is_damaged: false,
        is_empty: false,
    }
}
