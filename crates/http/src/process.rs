//! Resource usage of this process.

use rustix::time::{ClockId, clock_gettime};

/// Returns the user and system CPU time of all threads.
pub(crate) fn get_cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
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
