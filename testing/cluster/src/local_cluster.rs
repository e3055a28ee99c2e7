//! Control of the node processes on this machine.

use std::collections::BTreeMap;
use std::io;
use std::process::{Child, ExitStatus};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::process::Signal;

use crate::cluster_file::CLUSTER_FILE_NAME;
use crate::files::{create_directory, remove_path, write_json};
use crate::process::{has_stopped, request_exit, send_signal, spawn_node, wait_or_kill};
use crate::{ClusterError, ClusterFile, NodeInfo, PreparedCluster};

/// How long a node may take to exit after SIGTERM before it is killed. A store's leader first waits up to 5 s for its covers.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// A thread stops only once its disk access has ended.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(60);
const PAUSE_POLL_INTERVAL: Duration = Duration::from_micros(200);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(25);
const READY_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
const LOG_TAIL_LINES: usize = 15;

/// Running nodes. It never restarts a node by itself, and dropping it stops all of them.
///
/// The methods block, and may be called from several threads.
pub struct LocalCluster {
    prepared: PreparedCluster,
    /// The processes that have not been reaped, by node name.
    children: Mutex<BTreeMap<String, Child>>,
    http_client: ureq::Agent,
}

impl LocalCluster {
    pub(crate) fn new(prepared: PreparedCluster) -> Self {
        let http_config = ureq::Agent::config_builder()
            .proxy(None)
            .max_idle_connections(0)
            .timeout_global(Some(READY_REQUEST_TIMEOUT));
        Self {
            prepared,
            children: Mutex::default(),
            http_client: http_config.build().into(),
        }
    }

    /// Returns the cluster's keys, manifest and parameters.
    pub fn get_prepared(&self) -> &PreparedCluster {
        &self.prepared
    }

    /// Returns the cluster's description with the current process IDs.
    pub fn get_file(&self) -> ClusterFile {
        let mut file = self.prepared.file.clone();
        for node in file.iter_nodes_mut() {
            node.pid = self.get_pid(&node.name);
        }
        file
    }

    /// Returns the process ID of node `name`, unless it was stopped, killed or reaped.
    pub fn get_pid(&self, name: &str) -> Option<u32> {
        self.children.lock().get(name).map(Child::id)
    }

    /// Waits until every started node of a loopback cluster is ready, then writes `cluster.json`.
    /// It fails as soon as any node exits.
    pub fn wait_until_ready(&self, timeout: Duration) -> Result<(), ClusterError> {
        let names: Vec<String> = self.children.lock().keys().cloned().collect();
        self.wait_for_nodes(&names, timeout)?;
        write_json(
            &self.prepared.spec.directory.join(CLUSTER_FILE_NAME),
            &self.get_file(),
        )
    }

    /// Waits until node `name` of a loopback cluster is ready. It fails as soon as that node exits.
    pub fn wait_until_node_ready(&self, name: &str, timeout: Duration) -> Result<(), ClusterError> {
        self.wait_for_nodes(&[name.to_owned()], timeout)
    }

    /// Returns once a whole pass over `names` finds all of them ready.
    fn wait_for_nodes(&self, names: &[String], timeout: Duration) -> Result<(), ClusterError> {
        let start = Instant::now();
        let mut is_pass_complete = false;
        while !is_pass_complete {
            is_pass_complete = true;
            for name in names {
                let node = self.prepared.file.find_node(name)?;
                while !self.is_ready(node) {
                    is_pass_complete = false;
                    names.iter().try_for_each(|name| self.check_running(name))?;
                    if start.elapsed() > timeout {
                        let (name, log_tail) = (name.clone(), read_log_tail(node));
                        return Err(ClusterError::NotReady { name, log_tail });
                    }
                    std::thread::sleep(READY_POLL_INTERVAL);
                }
            }
        }
        Ok(())
    }

    fn is_ready(&self, node: &NodeInfo) -> bool {
        self.http_client
            .get(format!("{}/readyz", node.url))
            .call()
            .is_ok()
    }

    /// Fails, with the end of its log, if node `name` has exited.
    pub fn check_running(&self, name: &str) -> Result<(), ClusterError> {
        let node = self.prepared.file.find_node(name)?;
        let mut children = self.children.lock();
        let child = children
            .get_mut(name)
            .ok_or_else(|| ClusterError::NodeNotRunning(name.to_owned()))?;
        let Some(status) = child.try_wait().map_err(describe_process_error(name))? else {
            return Ok(());
        };
        children.remove(name);
        Err(ClusterError::NodeExited {
            name: name.to_owned(),
            status,
            log_tail: read_log_tail(node),
        })
    }

    /// Reaps the nodes that have exited other than through this handle, and returns them.
    pub fn reap_exited_nodes(&self) -> Vec<(String, ExitStatus)> {
        let mut exited = Vec::new();
        self.children
            .lock()
            .retain(|name, child| match child.try_wait() {
                Ok(Some(status)) => {
                    exited.push((name.clone(), status));
                    false
                }
                _ => true,
            });
        exited
    }

    /// Starts node `name`, without waiting for it to be ready.
    pub fn start_node(&self, name: &str) -> Result<(), ClusterError> {
        let node = self.prepared.file.find_node(name)?;
        let mut children = self.children.lock();
        if children
            .get_mut(name)
            .is_some_and(|child| matches!(child.try_wait(), Ok(None)))
        {
            return Err(ClusterError::NodeRunning(name.to_owned()));
        }
        create_directory(&node.data_dir)?;
        let child = spawn_node(node).map_err(describe_process_error(name))?;
        children.insert(name.to_owned(), child);
        Ok(())
    }

    /// Sends SIGKILL to node `name` and waits for its exit.
    pub fn kill_node(&self, name: &str) -> Result<(), ClusterError> {
        wait_or_kill(&mut self.take_child(name)?, Instant::now())
            .map_err(describe_process_error(name))
    }

    /// Sends SIGTERM to node `name` and waits for its exit, killing it after 5 s.
    pub fn stop_node(&self, name: &str) -> Result<(), ClusterError> {
        let mut child = self.take_child(name)?;
        request_exit(&child)
            .and_then(|()| wait_or_kill(&mut child, Instant::now() + STOP_TIMEOUT))
            .map_err(describe_process_error(name))
    }

    /// Sends SIGSTOP to node `name`, and waits until all of its threads have stopped.
    pub fn pause_node(&self, name: &str) -> Result<(), ClusterError> {
        self.signal_node(name, Signal::STOP)?;
        let deadline = Instant::now() + PAUSE_TIMEOUT;
        let is_paused = || self.children.lock().get(name).map_or(Ok(true), has_stopped);
        while !is_paused().map_err(describe_process_error(name))? {
            if Instant::now() >= deadline {
                return Err(describe_process_error(name)(io::ErrorKind::TimedOut.into()));
            }
            std::thread::sleep(PAUSE_POLL_INTERVAL);
        }
        Ok(())
    }

    /// Sends SIGCONT to node `name`.
    pub fn resume_node(&self, name: &str) -> Result<(), ClusterError> {
        self.signal_node(name, Signal::CONT)
    }

    /// Deletes the data directory of node `name`, which must not be running.
    pub fn erase_data(&self, name: &str) -> Result<(), ClusterError> {
        if self.get_pid(name).is_some() {
            return Err(ClusterError::NodeRunning(name.to_owned()));
        }
        remove_path(&self.prepared.file.find_node(name)?.data_dir)
    }

    fn signal_node(&self, name: &str, signal: Signal) -> Result<(), ClusterError> {
        let children = self.children.lock();
        let child = children
            .get(name)
            .ok_or_else(|| ClusterError::NodeNotRunning(name.to_owned()))?;
        send_signal(child, signal).map_err(describe_process_error(name))
    }

    fn take_child(&self, name: &str) -> Result<Child, ClusterError> {
        self.check_running(name)?;
        self.children
            .lock()
            .remove(name)
            .ok_or_else(|| ClusterError::NodeNotRunning(name.to_owned()))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if self.prepared.spec.hosts.is_none() {
            // The file's presence means that the cluster is ready.
            let _ = remove_path(&self.prepared.spec.directory.join(CLUSTER_FILE_NAME));
        }
        let children = self.children.get_mut();
        for child in children.values() {
            let _ = request_exit(child);
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for child in children.values_mut() {
            let _ = wait_or_kill(child, deadline);
        }
    }
}

fn describe_process_error(name: &str) -> impl FnOnce(io::Error) -> ClusterError {
    move |cause| ClusterError::Process {
        name: name.to_owned(),
        cause,
    }
}

fn read_log_tail(node: &NodeInfo) -> String {
    let log = std::fs::read_to_string(&node.log).unwrap_or_else(|error| format!("({error})"));
    let lines: Vec<&str> = log.lines().collect();
    lines[lines.len().saturating_sub(LOG_TAIL_LINES)..].join("\n")
}
