//! Queries the member's levels while it recovers from a loss.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use serde_json::Value;

use super::comparison::{list_levels, query_levels};
use super::member::Member;
use super::state::Model;
use crate::harness::Api;

const QUERY_INTERVAL: Duration = Duration::from_millis(10);

pub struct RecoveryMonitor {
    is_stopped: Arc<AtomicBool>,
    /// Returns the levels of each verdict in which every member answered live.
    thread: Option<JoinHandle<Vec<Value>>>,
}

impl RecoveryMonitor {
    /// The store must be behind.
    pub fn start(member: &Member) -> Self {
        let api = Api::new(member.cluster.file.clone());
        let is_stopped = Arc::new(AtomicBool::new(false));
        let stop_flag = Arc::clone(&is_stopped);
        let thread = std::thread::spawn(move || {
            let mut observed = Vec::new();
            while !stop_flag.load(Ordering::Relaxed) {
                let (verdict, levels) = query_levels(&api);
                if verdict["responders"] == api.file.members.len() {
                    observed.push(levels);
                }
                std::thread::sleep(QUERY_INTERVAL);
            }
            observed
        });
        Self {
            is_stopped,
            thread: Some(thread),
        }
    }

    /// Asserts that the member has answered only with the levels of the finished recovery.
    pub fn check_levels(mut self, model: &Model) {
        self.is_stopped.store(true, Ordering::Relaxed);
        let expected = list_levels(model);
        for actual in self.thread.take().unwrap().join().unwrap() {
            assert_eq!(expected, actual, "a verdict counted an unfinished recovery");
        }
    }
}

impl Drop for RecoveryMonitor {
    fn drop(&mut self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
