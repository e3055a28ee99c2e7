//! Starts test clusters, and drives them over HTTP and the command line. Everything is blocking.

mod endpoint;
mod http;
mod process;
mod slots;

use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use nilhaven_cluster::{ClusterFile, ClusterSpec, LocalCluster};
use nilhaven_scoring::ScorerConfig;
use tempfile::TempDir;

pub use endpoint::DialingEndpoint;
pub use http::{Api, Response, build_query, build_report};
pub use process::{BackgroundProcess, EXECUTABLE, build_command, is_process_running, run_failing};
pub use slots::ClusterSlot;

/// The limit of every wait. It only has to end a hung test, so it allows for a very busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(60);
/// An acknowledged write is in every verdict that starts this much later and counts its member.
pub const VISIBILITY_DELAY: Duration = Duration::from_secs(5);
/// See [`TestCluster::set_recovery_token`].
pub const RECOVERY_TOKEN: &str = "recovery-token-0123456789";

/// Calls `attempt` until it returns `Ok`. On timeout it panics with the last error.
#[track_caller]
pub fn wait_until<T, E: std::fmt::Debug>(
    description: &str,
    mut attempt: impl FnMut() -> Result<T, E>,
) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match attempt() {
            Ok(value) => return value,
            Err(error) => assert!(
                Instant::now() < deadline,
                "timeout waiting for {description}: {error:?}"
            ),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Lists the files under `directory`, recursively and in sorted order.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut files = Vec::new();
    for entry in std::fs::read_dir(directory).unwrap() {
        match entry.unwrap().path() {
            path if path.is_dir() => files.extend(list_files(&path)),
            path => files.push(path),
        }
    }
    files.sort();
    files
}

/// Sets its flag when dropped, so that a panic also stops the threads that poll it.
pub struct StopOnDrop<'a>(pub &'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// A temporary directory that is kept, and named, if its test fails.
pub struct TestDirectory(TempDir);

impl TestDirectory {
    pub fn create() -> Self {
        Self(TempDir::with_prefix_in("cluster-", env!("CARGO_TARGET_TMPDIR")).unwrap())
    }
}

impl Deref for TestDirectory {
    type Target = Path;

    fn deref(&self) -> &Self::Target {
        self.0.path()
    }
}

impl Drop for TestDirectory {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.disable_cleanup(true);
            eprintln!(
                "kept the failed test's files in {}",
                self.0.path().display()
            );
        }
    }
}

/// A ready cluster. It dereferences to [`Api`], and fails its test if a node exits by itself.
pub struct TestCluster {
    /// Kills, pauses and restarts nodes.
    pub processes: LocalCluster,
    api: Api,
    _directory: TestDirectory,
    _slot: ClusterSlot,
}

impl TestCluster {
    /// Starts 6 members (cohorts m00+m01, m02+m03, m04+m05) of 3 nodes, and 3 aggregators, with k = 4.
    /// Every member's level is its report count: 1, 2, 3 for 3 or 4, and 4 from 5 on.
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    /// Like [`Self::start`], with the parameters changed by `configure`.
    pub fn start_with(configure: impl FnOnce(&mut ClusterSpec)) -> Self {
        Self::start_selected(configure, |_| true)
    }

    /// Like [`Self::start_with`], for only the nodes with a name that `is_selected`.
    pub fn start_selected(
        configure: impl FnOnce(&mut ClusterSpec),
        is_selected: impl Fn(&str) -> bool,
    ) -> Self {
        let slot = ClusterSlot::acquire();
        let directory = TestDirectory::create();
        let mut spec = ClusterSpec {
            members: 6,
            nodes_per_member: 3,
            aggregators: 3,
            min_responders: 4,
            scorers: vec![
                ScorerConfig::ReportCount {
                    thresholds: [2.0, 3.0, 5.0]
                };
                16
            ],
            ..ClusterSpec::new(&*directory, EXECUTABLE)
        };
        configure(&mut spec);
        let processes = nilhaven_cluster::prepare(&spec)
            .and_then(|prepared| prepared.start_selected(|node| is_selected(&node.name)))
            .and_then(|cluster| cluster.wait_until_ready(TIMEOUT).map(|()| cluster))
            .unwrap_or_else(|error| panic!("{error}"));
        Self {
            api: Api::new(processes.get_file()),
            processes,
            _directory: directory,
            _slot: slot,
        }
    }

    /// Kills all nodes of a member, such as `m03`.
    pub fn kill_member(&self, member: &str) {
        for name in list_member_nodes(&self.file, member) {
            self.processes.kill_node(name).unwrap();
        }
    }

    /// Starts all nodes of a killed member, and waits until they are ready.
    pub fn restart_member(&self, member: &str) {
        self.restart_nodes(&list_member_nodes(&self.file, member));
    }

    /// Sets `http.recovery_token` to [`RECOVERY_TOKEN`] for the node's next start.
    pub fn set_recovery_token(&self, name: &str) {
        let path = &self.file.find_node(name).unwrap().config;
        let text = std::fs::read_to_string(path).unwrap();
        let section = format!("[http]\nrecovery_token = {RECOVERY_TOKEN:?}");
        std::fs::write(path, text.replace("[http]", &section)).unwrap();
    }

    fn get_token_file_path(&self, name: &str) -> PathBuf {
        let config = &self.file.find_node(name).unwrap().config;
        config.with_file_name("manifests/api-tokens.json")
    }

    /// Deletes the token file of a killed node. The node writes it in the background, so it may have none yet.
    pub fn erase_token_file(&self, name: &str) {
        if let Err(error) = std::fs::remove_file(self.get_token_file_path(name)) {
            assert_eq!(error.kind(), std::io::ErrorKind::NotFound);
        }
    }

    /// Waits until the token file of node `name` contains `expected`.
    #[track_caller]
    pub fn wait_for_token_file(&self, name: &str, expected: &str) {
        wait_until(&format!("{expected:?} in the token file of {name}"), || {
            let text = std::fs::read_to_string(self.get_token_file_path(name)).unwrap_or_default();
            text.contains(expected).then_some(()).ok_or(text)
        });
    }

    /// Starts killed nodes, and waits until they are ready.
    pub fn restart_nodes(&self, names: &[&str]) {
        for name in names {
            self.processes.start_node(name).unwrap();
        }
        self.wait_for_nodes(names);
    }

    /// Waits until the nodes are ready.
    pub fn wait_for_nodes(&self, names: &[&str]) {
        for name in names {
            let result = self.processes.wait_until_node_ready(name, TIMEOUT);
            result.unwrap_or_else(|error| panic!("{error}"));
        }
    }

    /// Waits until the log of node `name` contains `expected`.
    #[track_caller]
    pub fn wait_for_log(&self, name: &str, expected: &str) {
        let path = &self.file.find_node(name).unwrap().log;
        wait_until(&format!("{expected:?} in the log of {name}"), || {
            let log = std::fs::read_to_string(path).unwrap();
            log.contains(expected).then_some(()).ok_or(log)
        });
    }
}

fn list_member_nodes<'a>(file: &'a ClusterFile, member: &str) -> Vec<&'a str> {
    let member = file
        .members
        .iter()
        .find(|entry| entry.id == member)
        .unwrap();
    member.nodes.iter().map(|node| node.name.as_str()).collect()
}

impl Deref for TestCluster {
    type Target = Api;

    fn deref(&self) -> &Api {
        &self.api
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        let exited = self.processes.reap_exited_nodes();
        if !exited.is_empty() && std::thread::panicking() {
            eprintln!("nodes exited by themselves: {exited:?}");
        } else {
            assert!(exited.is_empty(), "nodes exited by themselves: {exited:?}");
        }
    }
}
