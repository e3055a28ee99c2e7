//! Node processes that do not outlive their launcher.

use std::fs::OpenOptions;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;
use std::sync::mpsc::{Sender, channel};
use std::time::{Duration, Instant};

use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, getppid, kill_process, set_parent_process_death_signal,
    waitid,
};

use crate::NodeInfo;
use crate::node_configs::RUNTIME_DIRECTORY_NAME;

/// The node requests its own parent-death signal. Doing so in `pre_exec` would replace `posix_spawn`
/// with `fork`, which copies the page tables of a launcher that is also a load generator.
const LAUNCHER_PID_VARIABLE: &str = "NILHAVEN_LAUNCHER_PID";
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Makes the kernel kill this process when the launcher that started it exits. It does nothing in a
/// process that was started otherwise. Call it on the main thread of a node.
pub fn exit_with_launcher() -> io::Result<()> {
    let Ok(launcher_pid) = std::env::var(LAUNCHER_PID_VARIABLE) else {
        return Ok(());
    };
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if Pid::as_raw(getppid()).to_string() == launcher_pid {
        Ok(())
    } else {
        Err(io::Error::other(format!(
            "the launcher (process {launcher_pid}) has exited"
        )))
    }
}

type SpawnRequest = (Command, Sender<io::Result<Child>>);

/// The parent-death signal fires when the spawning *thread* exits, so one permanent thread spawns.
static SPAWNER: LazyLock<Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, requests) = channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply) in requests {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

pub(crate) fn spawn_node(node: &NodeInfo) -> io::Result<Child> {
    node.log.parent().map(std::fs::create_dir_all).transpose()?;
    let log = OpenOptions::new()
        .create(true)
        .append(true)
        .open(&node.log)?;
    let mut command = Command::new(&node.command[0]);
    command
        .args(&node.command[1..])
        .env(LAUNCHER_PID_VARIABLE, std::process::id().to_string())
        .env(
            "RUNTIME_DIRECTORY",
            node.config.with_file_name(RUNTIME_DIRECTORY_NAME),
        )
        // Ctrl-C then reaches only the launcher, which stops the nodes itself.
        .process_group(0)
        .stdin(Stdio::null())
        .stdout(log.try_clone()?)
        .stderr(log);
    let (reply, result) = channel();
    SPAWNER
        .send((command, reply))
        .expect("the spawner thread never exits");
    result
        .recv()
        .expect("the spawner thread answers every request")
}

/// `child` must not have been reaped, so that its process ID cannot have been reused.
pub(crate) fn send_signal(child: &Child, signal: Signal) -> io::Result<()> {
    Ok(kill_process(Pid::from_child(child), signal)?)
}

/// Returns whether all threads of `child` have stopped or exited. It does not reap the process.
pub(crate) fn has_stopped(child: &Child) -> io::Result<bool> {
    let states = WaitIdOptions::STOPPED | WaitIdOptions::EXITED;
    let options = states | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    Ok(waitid(WaitId::Pid(Pid::from_child(child)), options)?.is_some())
}

/// Sends SIGTERM, and SIGCONT in case the process is paused.
pub(crate) fn request_exit(child: &Child) -> io::Result<()> {
    send_signal(child, Signal::TERM)?;
    send_signal(child, Signal::CONT)
}

/// Waits for `child` until `deadline`, then kills it.
pub(crate) fn wait_or_kill(child: &mut Child, deadline: Instant) -> io::Result<()> {
    while child.try_wait()?.is_none() && Instant::now() < deadline {
        std::thread::sleep(EXIT_POLL_INTERVAL);
    }
    child.kill()?;
    child.wait().map(drop)
}
