//! The machines of the simulated member, and the checks that need no request.

use std::collections::{BTreeMap, VecDeque};
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;

use super::aggregators::{Aggregators, HostFaults, SimulatedHost, read_true_unix_ms};
use super::clients::{Clients, assert_passed};
use crate::engine::batch_sequence::SEQUENCE_PREFIX;
use crate::state::applied::RECORDS;
use crate::tests::harness::{Group, SimulatedMachines, create_token, get_process};
use crate::types::log_ids::LogId;
use crate::{HistoryError, Store, StoreConfig};

/// Bounds the memory for the comparison of replicas.
const MAX_KEPT_STATES: usize = 64;

/// The rows of a replica, and its index as further rows.
type Rows = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Default)]
pub struct Machine {
    pub store: Option<Store>,
    /// From the replacement of the disk until the node is ready.
    pub has_bad_disk: bool,
    pub faults: Arc<Mutex<HostFaults>>,
    compared_log_id: Option<LogId>,
}

pub struct Member {
    /// Gives the directories and the configuration. It runs no node.
    pub group: Group,
    pub machines: Mutex<Vec<Machine>>,
    pub simulated: SimulatedMachines,
    pub clients: Arc<Clients>,
    aggregators: Arc<Mutex<Aggregators>>,
    /// The first state that any node has shown at each recent log ID.
    states: Mutex<VecDeque<(LogId, Rows)>>,
    /// How often each kind of event has happened.
    pub event_counts: Mutex<BTreeMap<String, u64>>,
}

impl Member {
    pub fn new(group: Group) -> Self {
        Self {
            machines: Mutex::new((0..group.size).map(|_| Machine::default()).collect()),
            group,
            simulated: SimulatedMachines::default(),
            clients: Arc::default(),
            aggregators: Arc::default(),
            states: Mutex::default(),
            event_counts: Mutex::default(),
        }
    }

    pub fn count_event(&self, name: impl ToString) {
        *self
            .event_counts
            .lock()
            .entry(name.to_string())
            .or_default() += 1;
    }

    pub fn find_store(&self, node: usize) -> Option<Store> {
        self.machines.lock()[node].store.clone()
    }

    pub fn list_running(&self) -> Vec<(usize, Store)> {
        let nodes = 0..self.group.size;
        (nodes.filter_map(|node| Some((node, self.find_store(node)?)))).collect()
    }

    pub fn is_ready(&self) -> bool {
        (0..self.group.size).all(|node| self.find_store(node).is_some_and(|store| store.is_ready()))
    }

    /// It holds the attestation marker, and a reboot empties it.
    pub fn get_runtime_directory(&self, node: usize) -> PathBuf {
        self.group.get_data_directory(node).with_extension("run")
    }

    pub fn start_node(&self, node: usize) {
        if self.find_store(node).is_some() {
            return;
        }
        fs::create_dir_all(self.get_runtime_directory(node)).unwrap();
        let config = StoreConfig {
            runtime_directory: Some(self.get_runtime_directory(node)),
            ..self.group.create_config(node)
        };
        let store = self.simulated.start_process(node, config);
        let machine = &mut self.machines.lock()[node];
        let tasks =
            SimulatedHost::connect(&store, self.aggregators.clone(), machine.faults.clone());
        get_process(&store).spawn(tasks);
        machine.store = Some(store);
    }

    pub fn kill_node(&self, node: usize) {
        let store = self.machines.lock()[node].store.take();
        if let Some(store) = store {
            store.shutdown();
        }
    }

    /// Checks each node's lookups, also those of a paused one, whose requests can precede its other tasks.
    pub fn check_lookups(&self) {
        for (node, store) in self.list_running() {
            self.machines.lock()[node].has_bad_disk &= !store.is_ready();
            assert!(
                store.check_history() != Err(HistoryError::Behind),
                "lost write: node {node} is in a group that lacks the witness"
            );
            let reports = &self.clients.ledger.lock().reports;
            // The newest reports are those at risk.
            let numbers = (0..)
                .map_while(|step: usize| reports.len().checked_sub(1 + step + step * step / 16));
            for number in numbers {
                let Some(level) = look_up_present_level(&store, number as u64) else {
                    break;
                };
                assert_passed(
                    reports[number].check_level(level),
                    ("report", number),
                    &reports[number],
                );
            }
        }
    }

    /// Compares each node's state with that of any node at the same log ID. Returns those IDs.
    pub fn compare_replicas(&self) -> Vec<Option<LogId>> {
        let compare = |(node, store): (usize, Store)| {
            let current = store
                .inner
                .node
                .get_replica()
                .ok()?
                .storage
                .machine
                .get_current();
            let log_id = current.progress.applied?;
            if self.machines.lock()[node].compared_log_id.replace(log_id) == Some(log_id) {
                return Some(log_id);
            }
            let version = current.state.database.get_version().unwrap();
            let records = version.keyspaces[RECORDS].range(..SEQUENCE_PREFIX);
            let records = records.map(|row| row.into_inner().unwrap());
            let mut rows =
                Rows::from_iter(records.map(|(key, value)| (key.to_vec(), value.to_vec())));
            current
                .state
                .index
                .scan_prefixes(0..=u32::MAX, |hash, features| {
                    rows.insert(
                        format!("index {hash:?}").into(),
                        format!("{features:?}").into(),
                    );
                });
            let mut states = self.states.lock();
            match states.iter().find(|(known_id, _)| *known_id == log_id) {
                Some((_, expected)) => {
                    let keys = expected.keys().merge(rows.keys());
                    if let Some(key) = keys
                        .into_iter()
                        .find(|key| expected.get(*key) != rows.get(*key))
                    {
                        let [expected, actual] =
                            [expected, &rows].map(|rows| rows.get(key).map(hex::encode));
                        let key = key.escape_ascii();
                        panic!(
                            "unequal replicas: at {log_id}, node {node} has {actual:?} under {key}; expected {expected:?}"
                        );
                    }
                    self.count_event("EqualReplica");
                }
                None => states.push_back((log_id, rows)),
            }
            if states.len() > MAX_KEPT_STATES {
                states.pop_front();
            }
            Some(log_id)
        };
        self.list_running().into_iter().map(compare).collect()
    }
}

pub fn look_up_present_level(store: &Store, token_number: u64) -> Option<u8> {
    let (mut levels, unix_ms) = ([u8::MAX], read_true_unix_ms() as u64);
    (store.look_up_levels(unix_ms, &[create_token(token_number)], &mut levels)).ok()?;
    Some(levels[0])
}

impl Drop for Member {
    fn drop(&mut self) {
        (0..self.group.size).for_each(|node| self.kill_node(node));
    }
}
