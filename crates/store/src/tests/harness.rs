//! The shared group harness. In a [`simulated_test`] its nodes are simulated processes.

#[allow(dead_code)]
#[path = "../../tests/harness/mod.rs"]
mod shared;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

pub(crate) use macro_rules_attribute::apply;
use nilhaven_manifest::NodeId;
use parking_lot::Mutex;
use tempfile::TempDir;

pub(crate) use self::shared::*;
use crate::replication::network::links::Transport;
use crate::replication::network::simulated::{LinkConditions, Network};
use crate::types::clock::get_boot_time_ms;
use crate::types::runtime::simulated::Process;
use crate::{Store, StoreConfig};

/// The Unix time at which the simulated machines have booted.
const BOOT_UNIX_MS: u64 = 1_799_600_000_000;

pub(crate) type Group = GroupOn<TestMachines>;

/// Runs an `async fn` as a test in virtual time. `NILHAVEN_STORE_SEED` selects another schedule.
macro_rules! simulated_test {
    ($(#[$attribute:meta])* async fn $name:ident() $body:block) => {
        #[test]
        $(#[$attribute])*
        fn $name() {
            let seed = std::env::var("NILHAVEN_STORE_SEED").map_or(0, |seed| seed.parse().unwrap());
            crate::types::runtime::simulated::run_simulation(seed, || async $body)
        }
    };
}
pub(crate) use simulated_test;

/// The faults of one node's links, which end with its process.
#[derive(Default)]
struct NodeFaults {
    is_inbound_partitioned: bool,
    is_outbound_partitioned: bool,
    delay: Duration,
    unlinked_peers: Vec<usize>,
}

#[derive(Default)]
pub(crate) struct SimulatedMachines {
    pub network: Arc<Network>,
    faults: Mutex<BTreeMap<usize, NodeFaults>>,
}

impl SimulatedMachines {
    /// Sets the conditions of the links of `node`.
    fn change_faults(&self, node: usize, change: impl FnOnce(&mut NodeFaults)) {
        let mut faults = self.faults.lock();
        change(faults.entry(node).or_default());
        self.network.conditions.send_modify(|conditions| {
            for ((&from, sender), (&to, receiver)) in itertools::iproduct!(&*faults, &*faults) {
                let link = LinkConditions {
                    is_partitioned: sender.is_outbound_partitioned
                        || receiver.is_inbound_partitioned
                        || faults[&from.max(to)].unlinked_peers.contains(&from.min(to)),
                    delay: sender.delay + receiver.delay,
                    ..LinkConditions::default()
                };
                if from == node || to == node {
                    conditions.insert((from as u8, to as u8), link);
                }
            }
        });
    }

    /// Starts a node in a new process, and leaves the conditions of its links as they are.
    pub(crate) fn start_process(&self, node: usize, config: StoreConfig) -> Store {
        let start_transport =
            |_, router| Ok(Transport::start_simulated(self.network.clone(), router));
        let process = Process::create(&format!("node {node}"));
        process.set_max_operation_delay(Duration::from_millis(1));
        (process.enter(|| Store::start_tasks(config, start_transport))).unwrap()
    }
}

pub(crate) enum TestMachines {
    Loopback(Loopback),
    Simulated(SimulatedMachines),
}

impl Machines for TestMachines {
    fn create() -> Self {
        match Process::find_current() {
            Some(_) => Self::Simulated(SimulatedMachines::default()),
            None => Self::Loopback(Loopback::create()),
        }
    }

    fn create_directory(&self) -> TempDir {
        match self {
            Self::Loopback(machines) => machines.create_directory(),
            // A sync takes no virtual time, so it should take no real time either.
            Self::Simulated(_) => {
                (TempDir::new_in("/dev/shm").or_else(|_| TempDir::new())).unwrap()
            }
        }
    }

    fn get_address(&self, node: usize) -> SocketAddr {
        match self {
            Self::Loopback(machines) => machines.get_address(node),
            Self::Simulated(_) => (Ipv4Addr::LOCALHOST, 0).into(),
        }
    }

    fn start_store(&self, config: StoreConfig, unlinked_peers: &[usize]) -> Store {
        match self {
            Self::Loopback(machines) => machines.start_store(config, unlinked_peers),
            Self::Simulated(machines) => {
                let NodeId::Member { node, .. } = config.local else {
                    panic!("local is {}; expected a member node", config.local);
                };
                machines.change_faults(node.into(), |faults| {
                    *faults = NodeFaults {
                        unlinked_peers: unlinked_peers.to_vec(),
                        ..NodeFaults::default()
                    }
                });
                machines.start_process(node.into(), config)
            }
        }
    }

    fn set_partition(&self, node: usize, inbound: bool, outbound: bool) {
        match self {
            Self::Loopback(machines) => machines.set_partition(node, inbound, outbound),
            Self::Simulated(machines) => machines.change_faults(node, |faults| {
                (
                    faults.is_inbound_partitioned,
                    faults.is_outbound_partitioned,
                ) = (inbound, outbound);
            }),
        }
    }

    fn set_link_delay(&self, node: usize, delay: Duration) {
        match self {
            Self::Loopback(machines) => machines.set_link_delay(node, delay),
            Self::Simulated(machines) => {
                machines.change_faults(node, |faults| faults.delay = delay)
            }
        }
    }

    fn read_unix_ms() -> u64 {
        match Process::find_current() {
            Some(_) => BOOT_UNIX_MS + get_boot_time_ms(),
            None => Loopback::read_unix_ms(),
        }
    }
}

/// Returns the simulated process of `store`.
pub(crate) fn get_process(store: &Store) -> &Process {
    (store.inner.runtime.process.as_ref()).expect("the store runs in a simulation")
}

/// Returns the host that a [`Group`] has given to `store`.
pub(crate) fn get_host(store: &Store) -> &TestHost {
    let host: &dyn std::any::Any = &**store.inner.node.host.get().unwrap();
    host.downcast_ref().unwrap()
}

pub(crate) fn set_clock(store: &Store, read_clock: Arc<dyn Fn() -> Option<u64> + Send + Sync>) {
    get_host(store).set_time_source(Arc::new(move || nilhaven_time::TimeReading {
        expiry_ms: read_clock().map(|time_ms| time_ms as i64),
        ..Default::default()
    }));
}
