//! A group of store nodes in one process, on temporary directories.

mod host;

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use nilhaven_api::{Category, ValidReport};
use nilhaven_crypto::storage::StorageKeys;
use nilhaven_crypto::{FingerprintKey, Token};
use nilhaven_identifier::{IdentifierType, normalize};
use nilhaven_index::Features;
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_scoring::ScorerConfig;
use nilhaven_store::{
    HistorySettings, Role, SaveOutcome, Store, StoreConfig, StoreOptions, StoredReport, Witness,
};
use nilhaven_time::TimeReading;
use nilhaven_transport::certificates::{self, CertifiedKey};
use nilhaven_transport::{Faults, LinkDelays, Trust};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

pub use self::host::TestHost;

/// Only a failing test waits this long.
const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_NODE_COUNT: usize = 5;

pub fn create_storage_keys() -> StorageKeys {
    StorageKeys::new(FingerprintKey::from_bytes([1; 32]))
}

pub fn create_token(number: u64) -> Token {
    Token(std::array::from_fn({
        let hash = blake3::hash(&number.to_le_bytes());
        move |index| hash.as_bytes()[index]
    }))
}

pub fn create_report(report_id: impl ToString, token_numbers: &[u64]) -> StoredReport {
    let create_identifier =
        |number| normalize(IdentifierType::Device, &format!("device-{number}"), None).unwrap();
    let content = ValidReport {
        report_id: report_id.to_string(),
        identifiers: token_numbers.iter().map(create_identifier).collect(),
        category: Category::MuleAccount,
        confirmed_at_ms: 1_799_000_000_000,
        amount_minor: None,
        currency: None,
        expires_at_ms: None,
        level: None,
        revision: nilhaven_api::FIRST_REVISION,
        victims: Vec::new(),
    };
    StoredReport {
        content,
        tokens: token_numbers.iter().copied().map(create_token).collect(),
    }
}

/// One report per number, named after it and flagging its token.
pub fn create_reports(numbers: std::ops::Range<u64>) -> Vec<StoredReport> {
    numbers
        .map(|number| create_report(format!("report-{number}"), &[number]))
        .collect()
}

/// Returns `None` if the node holds no lease.
pub fn look_up(store: &Store, token_number: u64) -> Option<Option<Features>> {
    store.look_up_features(&create_token(token_number)).ok()
}

/// Returns the level at the time of the applied state.
pub fn look_up_level(store: &Store, token_number: u64) -> Option<u8> {
    look_up_level_at(store, token_number, 0)
}

pub fn look_up_level_at(store: &Store, token_number: u64, unix_ms: u64) -> Option<u8> {
    let mut levels = [u8::MAX];
    store
        .look_up_levels(unix_ms, &[create_token(token_number)], &mut levels)
        .ok()?;
    Some(levels[0])
}

/// Returns the result of the first lookup that succeeds. Lookups fail briefly after a jump of the clock.
pub async fn wait_for_lookup(store: &Store, token_number: u64) -> u8 {
    let mut level = None;
    wait_until("a lookup succeeds", || {
        level = look_up_level(store, token_number);
        level.is_some()
    })
    .await;
    level.unwrap()
}

pub async fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        sleep(Duration::from_millis(5)).await;
    }
}

/// Saves `reports`, retrying as a client would.
pub async fn save_with_retries(store: &Store, reports: Vec<StoredReport>) -> Vec<SaveOutcome> {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        match store.save_reports(reports.clone()).await {
            Ok(outcomes) => return outcomes,
            Err(error) => assert!(Instant::now() < deadline, "save failed: {error}"),
        }
    }
}

pub fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let target = destination.join(entry.file_name());
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &target);
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

/// Where the nodes of a group run.
pub trait Machines {
    fn create() -> Self;
    fn create_directory(&self) -> TempDir;
    fn get_address(&self, node: usize) -> SocketAddr;
    /// The node cannot dial `unlinked_peers`.
    fn start_store(&self, config: StoreConfig, unlinked_peers: &[usize]) -> Store;
    fn set_partition(&self, node: usize, inbound: bool, outbound: bool);
    fn set_link_delay(&self, node: usize, delay: Duration);
    fn read_unix_ms() -> u64;
}

/// Threads and TLS connections, in real time.
pub struct Loopback {
    addresses: Vec<SocketAddr>,
    /// Those of the newest store with each number.
    faults: Mutex<BTreeMap<usize, Faults>>,
}

impl Machines for Loopback {
    fn create() -> Self {
        // On a loopback address of its own, nothing else takes a port while its node restarts.
        let host = Ipv4Addr::new(
            127,
            rand::random_range(1..255),
            rand::random(),
            rand::random_range(1..255),
        );
        let listeners: Vec<_> = (0..MAX_NODE_COUNT)
            .map(|_| TcpListener::bind((host, 0)).unwrap())
            .collect();
        Self {
            addresses: listeners
                .iter()
                .map(|listener| listener.local_addr().unwrap())
                .collect(),
            faults: Mutex::default(),
        }
    }

    fn create_directory(&self) -> TempDir {
        TempDir::new().unwrap()
    }

    fn get_address(&self, node: usize) -> SocketAddr {
        self.addresses[node]
    }

    fn start_store(&self, mut config: StoreConfig, unlinked_peers: &[usize]) -> Store {
        static SILENT_LISTENER: std::sync::LazyLock<TcpListener> =
            std::sync::LazyLock::new(|| TcpListener::bind("127.0.0.1:0").unwrap());
        for &peer in unlinked_peers {
            config.peers[peer].1 = SILENT_LISTENER.local_addr().unwrap().to_string();
        }
        if let (NodeId::Member { node, .. }, Some(faults)) = (config.local, &config.faults) {
            self.faults.lock().insert(node.into(), faults.clone());
        }
        Store::start(config).unwrap()
    }

    fn set_partition(&self, node: usize, inbound: bool, outbound: bool) {
        self.faults.lock()[&node].set_partition(inbound, outbound);
    }

    fn set_link_delay(&self, node: usize, delay: Duration) {
        self.faults.lock()[&node].set_extra_delay(delay);
    }

    fn read_unix_ms() -> u64 {
        UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
    }
}

pub type Group = GroupOn<Loopback>;

pub struct GroupOn<M> {
    /// The size in the configuration of nodes that start from now on.
    pub size: usize,
    pub options: StoreOptions,
    pub storage_keys: StorageKeys,
    /// What the nodes read as their member's witness. Reads wait while it is `None`.
    pub witness: watch::Sender<Option<Witness>>,
    pub history_settings: HistorySettings,
    /// The `[scorer]` table of each node.
    pub scorers: [ScorerConfig; MAX_NODE_COUNT],
    nodes: Vec<Option<Store>>,
    pub machines: M,
    ca: CertifiedKey,
    directory: TempDir,
}

impl<M: Machines> GroupOn<M> {
    /// Prepares a group without starting it.
    pub fn new(size: usize) -> Self {
        let filter =
            tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
        let _ = tracing_subscriber::fmt()
            .with_env_filter(filter)
            .with_test_writer()
            .try_init();
        let machines = M::create();
        Self {
            size,
            storage_keys: create_storage_keys(),
            options: StoreOptions::default(),
            witness: watch::Sender::new(Some(Witness::default())),
            history_settings: HistorySettings::default(),
            scorers: Default::default(),
            nodes: vec![None; MAX_NODE_COUNT],
            ca: certificates::generate_ca("m00").unwrap(),
            directory: machines.create_directory(),
            machines,
        }
    }

    pub async fn start(size: usize) -> Self {
        let mut group = Self::new(size);
        group.start_all().await;
        group
    }

    /// Starts every stopped node, and waits until all are ready.
    pub async fn start_all(&mut self) {
        self.start_stopped_nodes();
        self.wait_until_ready().await;
    }

    pub fn start_stopped_nodes(&mut self) {
        for node in 0..self.size {
            if self.nodes[node].is_none() {
                self.start_node(node);
            }
        }
    }

    pub fn create_config(&self, node: usize) -> StoreConfig {
        let local = NodeId::Member {
            member: MemberId(0),
            node: node as u8,
        };
        let certificate = certificates::issue_node_certificate(&self.ca, local).unwrap();
        let mut trust = Trust::default();
        trust
            .add_ca(
                local.into(),
                &certificates::parse_certificate_chain(&self.ca.certificate_pem).unwrap()[0],
            )
            .unwrap();
        StoreConfig {
            secondary_protocol: None,
            scorer: self.scorers[node].clone(),
            local,
            peers: (0..self.size)
                .map(|peer| (peer as u8, self.machines.get_address(peer).to_string()))
                .collect(),
            listen: self.machines.get_address(node),
            data_directory: self.get_data_directory(node),
            storage_keys: self.storage_keys.clone(),
            runtime_directory: Some(self.directory.path().to_owned()),
            certificate_chain: certificates::parse_certificate_chain(&certificate.certificate_pem)
                .unwrap(),
            private_key: certificates::parse_private_key(&certificate.private_key_pem).unwrap(),
            trust,
            faults: Some(Faults::new(local, LinkDelays::default())),
            options: self.options.clone(),
        }
    }

    pub fn start_node(&mut self, node: usize) {
        self.nodes[node] = Some(self.start_store(self.create_config(node)));
    }

    pub fn start_store(&self, config: StoreConfig) -> Store {
        self.connect_store(self.machines.start_store(config, &[]))
    }

    fn connect_store(&self, store: Store) -> Store {
        store.set_history_settings(self.history_settings);
        let read_unix_ms: fn() -> u64 = M::read_unix_ms;
        let read_time = move || TimeReading::from_exact_time(read_unix_ms() as i64);
        store.set_host(Arc::new(TestHost::new(
            self.witness.clone(),
            Arc::new(read_time),
        )));
        store
    }

    /// Starts `node` so that it can dial only the peers that are `linked`.
    pub fn start_with_links(&self, node: usize, linked: &[usize]) -> Store {
        let unlinked_peers = (0..self.size).filter(|peer| *peer != node && !linked.contains(peer));
        let store =
            (self.machines).start_store(self.create_config(node), &Vec::from_iter(unlinked_peers));
        self.connect_store(store)
    }

    /// Stops a node without a handover. No clone of its store may remain.
    pub fn kill_node(&mut self, node: usize) {
        self.nodes[node] = None;
    }

    pub fn kill_all(&mut self) {
        self.nodes.fill(None);
    }

    pub fn set_partition(&self, node: usize, inbound: bool, outbound: bool) {
        self.machines.set_partition(node, inbound, outbound);
    }

    /// Delays each frame that `node` sends or receives.
    pub fn set_link_delay(&self, node: usize, delay: Duration) {
        self.machines.set_link_delay(node, delay);
    }

    pub fn get_store(&self, node: usize) -> &Store {
        self.nodes[node].as_ref().unwrap()
    }

    pub fn list_running(&self) -> impl Iterator<Item = (usize, &Store)> {
        self.nodes
            .iter()
            .enumerate()
            .filter_map(|(node, running)| Some((node, running.as_ref()?)))
    }

    pub async fn wait_until_ready(&self) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !self.list_running().all(|(_, store)| store.is_ready()) {
            let statuses: Vec<_> = self
                .list_running()
                .map(|(node, store)| (node, store.get_status()))
                .collect();
            assert!(
                Instant::now() < deadline,
                "nodes did not become ready: {statuses:#?}"
            );
            sleep(Duration::from_millis(5)).await;
        }
    }

    pub async fn find_leader(&self) -> usize {
        let mut leader = None;
        wait_until("a node leads", || {
            leader = self
                .list_running()
                .find(|(_, store)| store.get_status().role == Role::Leader)
                .map(|(node, _)| node);
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    /// Waits until every running node serves `expected` as the report count of a token.
    pub async fn wait_for_report_count(&self, token_number: u64, expected: u8) {
        let has_count = |store| {
            look_up(store, token_number)
                .is_some_and(|features| features.map_or(0, Features::report_count) == expected)
        };
        wait_until(
            &format!("token {token_number} has {expected} reports"),
            || self.list_running().all(|(_, store)| has_count(store)),
        )
        .await;
    }

    /// Waits until every running node serves `expected` as the level of a token.
    pub async fn wait_for_level(&self, token_number: u64, expected: u8) {
        wait_until(
            &format!("token {token_number} has level {expected}"),
            || {
                self.list_running()
                    .all(|(_, store)| look_up_level(store, token_number) == Some(expected))
            },
        )
        .await;
    }

    pub fn get_data_directory(&self, node: usize) -> PathBuf {
        self.directory.path().join(format!("node-{node}"))
    }

    pub fn erase_disk(&self, node: usize) {
        fs::remove_dir_all(self.get_data_directory(node)).unwrap();
    }

    /// Copies the disk of a stopped node, replacing its previous copy.
    pub fn save_disk(&self, node: usize) {
        let copy = self.get_data_directory(node).with_extension("old");
        if copy.exists() {
            fs::remove_dir_all(&copy).unwrap();
        }
        copy_directory(&self.get_data_directory(node), &copy);
    }

    pub fn restore_disk(&self, node: usize) {
        self.erase_disk(node);
        copy_directory(
            &self.get_data_directory(node).with_extension("old"),
            &self.get_data_directory(node),
        );
    }
}
