//! Resource usage of this process.

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rustix::time::{ClockId, clock_gettime};

/// Returns the user and system CPU time of all threads.
pub(crate) fn get_cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// Totals over all threads, including those that have exited.
pub(crate) struct ResourceUsage {
    pub kernel_cpu_us: u64,
    pub voluntary_context_switches: u64,
    pub involuntary_context_switches: u64,
}

pub(crate) fn get_resource_usage() -> ResourceUsage {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("RUSAGE_SELF is a valid argument");
    ResourceUsage {
        kernel_cpu_us: usage.system_time().num_microseconds() as u64,
        voluntary_context_switches: usage.voluntary_context_switches() as u64,
        involuntary_context_switches: usage.involuntary_context_switches() as u64,
    }
}

/// Returns the current resident set size and the largest so far, in bytes.
///
/// `getrusage` is not used: its maximum survives `exec`, so a node would report the memory of the
/// process that launched it.
pub(crate) fn get_rss_bytes() -> Option<(u64, u64)> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let parse_bytes = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name))?;
        Some(line.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
    };
    parse_bytes("VmRSS:").zip(parse_bytes("VmHWM:"))
}
