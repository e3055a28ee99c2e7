//! One seed's run, which alternates groups of writes with procedures.

use std::str::FromStr;
use std::time::Instant;

use rand::seq::{IndexedRandom, SliceRandom};
use strum::IntoEnumIterator;

use super::comparison::{REASON_PREFIX, compare_all};
use super::generator::Generator;
use super::kinds::{ProcedureKind, WriteKind};
use super::member::Member;
use super::monitor::RecoveryMonitor;
use super::requests::check_receipts;
use super::state::Model;
use super::store::Receipt;
use super::tenants::Tenant;
use super::write::Write;
use crate::harness::BackgroundProcess;
use crate::lost_disks::NODES;

const DEFAULT_MIN_ROUND_COUNT: usize = 12;
/// Ends a run whose `MODEL_KINDS` lacks a kind that another one needs.
const MAX_EXTRA_ROUND_COUNT: usize = 100;
/// The tenants besides the sponsor. The product has none yet.
const DEFAULT_TENANT_COUNT: u64 = 0;
const WRITES_PER_ROUND: usize = 4;

/// A write that the model has applied, and that the member is yet to get.
pub struct PlannedWrite {
    write: Write,
    tenant: Tenant,
    node: &'static str,
    reason: String,
    expected: Vec<Receipt>,
}

pub struct Run {
    pub follower: Option<BackgroundProcess>,
    pub monitor: Option<RecoveryMonitor>,
    pub member: Member,
    pub model: Model,
    pub generator: Generator,
    pub write_kinds: Vec<WriteKind>,
    pub seed: u64,
    /// The kinds of the next writes, last first.
    write_queue: Vec<WriteKind>,
    /// The kinds that have not run yet.
    missing_writes: Vec<WriteKind>,
    steps: Vec<String>,
    started_at: Instant,
}

/// Lists the kinds that `MODEL_KINDS` names, or all of them.
fn list_selected_kinds<Kind: IntoEnumIterator + FromStr>() -> Vec<Kind> {
    let Ok(names) = std::env::var("MODEL_KINDS") else {
        return Kind::iter().collect();
    };
    let parse_kind = |name: &str| {
        let is_known = WriteKind::from_str(name).is_ok() || ProcedureKind::from_str(name).is_ok();
        assert!(is_known, "MODEL_KINDS has the unknown kind {name:?}");
        name.parse().ok()
    };
    names.split(',').filter_map(parse_kind).collect()
}

impl Run {
    pub fn start(seed: u64) -> Self {
        let tenant_count = std::env::var("MODEL_TENANTS").map_or(DEFAULT_TENANT_COUNT, |text| {
            text.parse().expect("MODEL_TENANTS")
        });
        let tenants = [Tenant::Sponsor]
            .into_iter()
            .chain((0..tenant_count).map(Tenant::Sponsored));
        let mut run = Self {
            follower: None,
            monitor: None,
            member: Member::start(),
            model: Model::default(),
            generator: Generator::new(seed, tenants.collect()),
            write_kinds: list_selected_kinds(),
            seed,
            write_queue: Vec::new(),
            missing_writes: list_selected_kinds(),
            steps: Vec::new(),
            started_at: Instant::now(),
        };
        run.create_tenants();
        let reports = (0..8).map(|_| run.generator.draw_new_report()).collect();
        run.run_write(Write::SaveBatch(reports));
        run
    }

    /// Runs rounds until every kind has run, and at least `MODEL_ROUNDS` of them.
    pub fn run_rounds(&mut self) {
        let mut procedure_kinds = list_selected_kinds::<ProcedureKind>();
        let has_tenants = self.generator.tenants.len() > 1;
        procedure_kinds.retain(|kind| has_tenants || *kind != ProcedureKind::ReplaceTenant);
        let mut missing_procedures = procedure_kinds.clone();
        let min_round_count = std::env::var("MODEL_ROUNDS")
            .map_or(DEFAULT_MIN_ROUND_COUNT, |text| {
                text.parse().expect("MODEL_ROUNDS")
            });
        for round_count in 1..=min_round_count + MAX_EXTRA_ROUND_COUNT {
            self.run_writes();
            let mut candidates = match missing_procedures.is_empty() {
                true => procedure_kinds.clone(),
                false => missing_procedures.clone(),
            };
            candidates.shuffle(&mut self.generator.rng);
            if let Some(kind) = candidates.into_iter().find(|kind| self.is_possible(*kind)) {
                self.record_step(format!("{kind:?}"));
                self.run_procedure(kind);
                missing_procedures.retain(|missing| *missing != kind);
            }
            let is_complete = self.missing_writes.is_empty() && missing_procedures.is_empty();
            if is_complete && round_count >= min_round_count {
                self.member.run_command("audit verify");
                return;
            }
        }
        let missing_writes = &self.missing_writes;
        panic!("these kinds were never possible: {missing_writes:?}, {missing_procedures:?}");
    }

    /// Runs a round's writes, concurrently where they commute.
    pub fn run_writes(&mut self) {
        let mut group = Vec::<PlannedWrite>::new();
        for _ in 0..WRITES_PER_ROUND {
            self.generator.select_tenant();
            let queue = &mut self.write_queue;
            if queue.is_empty() {
                let repeat_kind = |kind: &WriteKind| vec![*kind; kind.get_weight()];
                queue.extend(self.write_kinds.iter().flat_map(repeat_kind));
                queue.shuffle(&mut self.generator.rng);
            }
            let drawn = (0..queue.len()).rev().find_map(|index| {
                Some((index, self.generator.draw_write(queue[index], &self.model)?))
            });
            let Some((index, write)) = drawn else {
                queue.clear();
                continue;
            };
            let kind = queue.remove(index);
            self.missing_writes.retain(|missing| *missing != kind);
            if !(group.iter()).all(|planned| planned.write.commutes_with(&write)) {
                self.send_writes(&std::mem::take(&mut group));
                self.compare_state();
            }
            group.push(self.plan_write(write));
        }
        self.send_writes(&group);
        self.compare_state();
    }

    /// Applies `write` to the model.
    pub fn plan_write(&mut self, write: Write) -> PlannedWrite {
        let (node, reason) = (self.draw_node(), self.generator.create_name(REASON_PREFIX));
        let tenant = self.generator.get_caller(&write);
        let expected = self.model.apply_write(tenant, &write, &reason);
        self.record_step(format!(
            "{reason} by {tenant} at {node}: {write:?} -> {expected:?}"
        ));
        PlannedWrite {
            write,
            tenant,
            node,
            reason,
            expected,
        }
    }

    pub fn send_writes(&self, writes: &[PlannedWrite]) {
        let member = &self.member;
        std::thread::scope(|scope| {
            for planned in writes {
                scope.spawn(move || {
                    let actual = member.send_write(
                        (planned.tenant, planned.node),
                        &planned.write,
                        &planned.reason,
                    );
                    check_receipts(&planned.write, &planned.expected, &actual);
                });
            }
        });
    }

    pub fn run_write(&mut self, write: Write) {
        let planned = self.plan_write(write);
        self.send_writes(&[planned]);
    }

    /// Saves a new report, whose acknowledgement follows every earlier change.
    pub fn save_new_report(&mut self) {
        let (report_id, content) = self.generator.draw_new_report();
        self.run_write(Write::Save(report_id, content));
    }

    pub fn draw_node(&mut self) -> &'static str {
        NODES.choose(&mut self.generator.rng).unwrap()
    }

    pub fn compare_state(&mut self) {
        let node = self.draw_node();
        self.record_step(format!("compare at {node}"));
        compare_all(&self.member, node, &self.generator.tenants, &self.model);
    }

    pub fn record_step(&mut self, description: String) {
        let elapsed_s = self.started_at.elapsed().as_secs_f32();
        self.steps.push(format!("{elapsed_s:6.1} s  {description}"));
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        let steps = self.steps.join("\n");
        let result = if std::thread::panicking() {
            "failed at the last step"
        } else {
            "passed"
        };
        eprintln!("{steps}\nMODEL_SEEDS={} {result}", self.seed);
    }
}
