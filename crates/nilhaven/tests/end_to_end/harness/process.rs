//! Runs the executable as a user would.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus, Stdio};

use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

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

/// A child process that is killed on drop, and when the test process is killed.
pub struct BackgroundProcess(pub Child);

impl BackgroundProcess {
    pub fn spawn(command: &mut Command) -> Self {
        let request_signal = || Ok(set_parent_process_death_signal(Some(Signal::KILL))?);
        // SAFETY: The closure makes one system call, and neither allocates nor locks.
        unsafe { command.pre_exec(request_signal) };
        let mut owned_command = std::mem::replace(command, Command::new(""));
        let (sender, receiver) = std::sync::mpsc::channel();
        // The signal is sent when the spawning thread exits, so that one never does.
        std::thread::spawn(move || {
            sender.send((owned_command.spawn(), owned_command)).unwrap();
            loop {
                std::thread::park();
            }
        });
        let child;
        (child, *command) = receiver.recv().unwrap();
        Self(child.unwrap())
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
