//! Runs the executable as a user would.

use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process};

use super::wait_until;

/// The path of the `nilhaven` executable under test.
pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_nilhaven");

/// Returns a command that runs the executable with `arguments`.
pub fn build_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments).stdin(Stdio::null());
    command
}

/// Runs `command`, asserts that it exits with an error code, and returns its standard error.
#[track_caller]
pub fn run_failing(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(
        matches!(output.status.code(), Some(1 | 2)),
        "{}: {stderr}",
        output.status
    );
    stderr
}

/// Returns whether process `pid` exists and is not a zombie.
pub fn is_process_running(pid: u32) -> bool {
    std::fs::read_to_string(format!("/proc/{pid}/status"))
        .is_ok_and(|status| !status.contains("State:\tZ"))
}

/// A child process that is killed on drop.
pub struct BackgroundProcess(pub Child);

impl BackgroundProcess {
    pub fn spawn(command: &mut Command) -> Self {
        Self(command.spawn().unwrap())
    }

    /// Sends `signal`, and waits for the process to exit.
    pub fn stop(&mut self, signal: Signal) -> ExitStatus {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
        wait_until("the process to exit", || {
            self.0.try_wait().unwrap().ok_or("running")
        })
    }
}

impl Drop for BackgroundProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
