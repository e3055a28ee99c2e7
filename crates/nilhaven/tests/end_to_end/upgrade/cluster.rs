//! A cluster that the previous release has created, whose nodes can change their executable.

use std::collections::BTreeMap;
use std::fs::File;
use std::process::{Command, Stdio};

use nilhaven_cluster::ClusterFile;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{
    Api, BackgroundProcess, ClusterSlot, EXECUTABLE, TestDirectory, is_process_running, wait_until,
};

pub const MEMBER_COUNT: u16 = 6;
const OPTIONS: &str = "--nodes-per-member 3 --aggregators 3 --min-responders 4 --identifiers 5000";

/// The release whose nodes serve together with the current ones.
pub const PREVIOUS_RELEASE: &str = "0.4.0";

/// Returns the path of the executable of `release`. `scripts/test` has built it already.
fn find_executable(release: &str) -> String {
    let script = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scripts/build-previous-release"
    );
    let output = Command::new(script).arg(release).output().unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout)
        .unwrap()
        .trim_end()
        .to_owned()
}

#[derive(Clone, Copy, Debug)]
pub enum Release {
    Previous,
    Current,
}

pub struct MixedCluster {
    pub file: ClusterFile,
    previous_executable: String,
    /// The nodes that the test has started. The others are children of the launcher.
    processes: BTreeMap<String, BackgroundProcess>,
    _launcher: BackgroundProcess,
    pub directory: TestDirectory,
    _slot: ClusterSlot,
}

impl MixedCluster {
    /// Has `release` create the keys, the configurations and a history, and run every node.
    pub fn start(release: &str) -> Self {
        let previous_executable = find_executable(release);
        let mut command = Command::new(&previous_executable);
        let (slot, directory) = (ClusterSlot::acquire(), TestDirectory::create());
        command.args(["cluster", "up", "--members", &MEMBER_COUNT.to_string()]);
        command
            .args(OPTIONS.split(' '))
            .arg("--dir")
            .arg(&*directory);
        let log = File::create(directory.join("launcher.log")).unwrap();
        let mut launcher = BackgroundProcess::spawn(command.stdout(Stdio::null()).stderr(log));
        let file = wait_until("cluster.json", || {
            assert_eq!(launcher.0.try_wait().unwrap(), None, "the launcher exited");
            ClusterFile::load(&directory)
        });
        Self {
            file,
            previous_executable,
            processes: BTreeMap::new(),
            _launcher: launcher,
            directory,
            _slot: slot,
        }
    }

    /// Lists the names of all nodes: the aggregators, and then each member's nodes.
    pub fn list_nodes(&self) -> Vec<String> {
        self.file
            .iter_nodes()
            .map(|node| node.name.clone())
            .collect()
    }

    /// Sends `signal` to node `name`, which must be running, and waits for its exit.
    pub fn stop_node(&mut self, name: &str, signal: Signal) {
        self.check_running(name);
        if let Some(mut process) = self.processes.remove(name) {
            process.stop(signal);
            return;
        }
        let pid = self.file.find_node(name).unwrap().pid.unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
        // A zombie's other threads may still hold its ports and locks.
        wait_until("the launcher to reap the node", || {
            std::fs::metadata(format!("/proc/{pid}")).err().ok_or(name)
        });
    }

    /// Starts the stopped node `name` from its unchanged directory.
    pub fn start_node(&mut self, name: &str, release: Release) {
        let node = self.file.find_node(name).unwrap();
        let mut command = Command::new(match release {
            Release::Previous => &self.previous_executable,
            Release::Current => EXECUTABLE,
        });
        let log = File::options().append(true).open(&node.log).unwrap();
        command
            .args(&node.command[1..])
            .stdin(Stdio::null())
            .stderr(log);
        self.processes
            .insert(name.to_owned(), BackgroundProcess::spawn(&mut command));
    }

    /// Waits until every node is ready. It fails as soon as one has exited.
    pub fn wait_until_ready(&self, api: &Api) {
        for name in self.list_nodes() {
            wait_until(&format!("{name} to be ready"), || {
                self.check_running(&name);
                match api.try_send(&name, "GET", "/readyz", "") {
                    Ok(response) if response.status == 200 => Ok(()),
                    result => Err(result),
                }
            });
        }
    }

    #[track_caller]
    fn check_running(&self, name: &str) {
        let node = self.file.find_node(name).unwrap();
        let pid = self
            .processes
            .get(name)
            .map(|process| process.0.id())
            .or(node.pid);
        assert!(
            is_process_running(pid.unwrap()),
            "{name} exited; see {}",
            node.log.display()
        );
    }
}
