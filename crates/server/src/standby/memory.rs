//! How much memory a node may use for other members' tables.

use std::path::Path;

use nilhaven_publishing::timing::{Micros, SECOND};
use rustix::process::{Resource, getrlimit};

const MIB: i64 = 1 << 20;
/// Declining less than this would not save a node, so no measurement lowers the limit below it.
const MIN_MEASURED_LIMIT_BYTES: i64 = 32 * MIB;
/// Also the time for the allocator to return a discarded table to the kernel.
const MEASUREMENT_INTERVAL: Micros = 5 * SECOND;
/// Tables that have grown by this much cause an early measurement.
const MEASUREMENT_STEP_BYTES: i64 = 16 * MIB;

/// Returns `available_bytes` less a reserve for the node's own store and for frames in transit.
fn subtract_reserve(total_bytes: i64, available_bytes: i64) -> i64 {
    available_bytes - (total_bytes / 8).clamp(64 * MIB, 2048 * MIB)
}

/// Returns the number that follows `name` at the start of a line of `contents`.
fn find_value(contents: &str, name: &str) -> Option<i64> {
    let mut lines = contents.lines().map(str::split_whitespace);
    let mut words = lines.find_map(|mut words| (words.next()? == name).then_some(words))?;
    words.next()?.parse().ok()
}

/// Returns the least headroom of the machine and of the process's control groups, whose `proc` and
/// `sys` are under `root`. It is negative if memory is short.
fn measure_memory_headroom(root: &Path) -> Option<i64> {
    let read_file = |path: &Path| std::fs::read_to_string(root.join(path)).ok();
    let machine_headroom = read_file("proc/meminfo".as_ref()).and_then(|contents| {
        let total_kib = find_value(&contents, "MemTotal:")?;
        let available_kib = find_value(&contents, "MemAvailable:")?;
        Some(subtract_reserve(total_kib << 10, available_kib << 10))
    });
    let mut headrooms = Vec::from_iter(machine_headroom);
    let memberships = read_file("proc/self/cgroup".as_ref()).unwrap_or_default();
    for line in memberships.lines() {
        let (mount, group, [limit_file, usage_file, prefix]) =
            if let Some(group) = line.strip_prefix("0::/") {
                ("", group, ["memory.max", "memory.current", ""])
            } else if let Some((_, group)) = line.split_once(":memory:/") {
                let names = ["memory.limit_in_bytes", "memory.usage_in_bytes", "total_"];
                ("memory", group, names)
            } else {
                continue;
            };
        headrooms.extend(Path::new(group).ancestors().filter_map(|ancestor| {
            let directory = Path::new("sys/fs/cgroup").join(mount).join(ancestor);
            let read_number = |name| read_file(&directory.join(name))?.trim().parse::<i64>().ok();
            let (limit_bytes, used_bytes) = (read_number(limit_file)?, read_number(usage_file)?);
            let statistics = read_file(&directory.join("memory.stat"))?;
            let cache_bytes: i64 = ["active_file", "inactive_file"]
                .iter()
                .filter_map(|name| find_value(&statistics, &format!("{prefix}{name}")))
                .sum();
            let available_bytes = limit_bytes - (used_bytes - cache_bytes).max(0);
            Some(subtract_reserve(limit_bytes, available_bytes))
        }));
    }
    headrooms.into_iter().min()
}

/// Returns the least headroom under `ulimit -v` and `ulimit -d`, if either is set.
fn measure_address_space_headroom() -> Option<i64> {
    let resources = [(Resource::As, "VmSize:"), (Resource::Data, "VmData:")];
    let headrooms = resources.into_iter().filter_map(|(resource, name)| {
        let limit_bytes = i64::try_from(getrlimit(resource).current?).ok()?;
        let used_kib = find_value(&std::fs::read_to_string("/proc/self/status").ok()?, name)?;
        let available_bytes = limit_bytes - (used_kib << 10);
        Some(subtract_reserve(limit_bytes, available_bytes))
    });
    headrooms.min()
}

/// Derives the holder's memory limit from the configuration and from what the system has left.
pub struct MemoryMonitor {
    configured_limit_bytes: usize,
    next_measurement_at: Micros,
    measured_held_bytes: i64,
    peak_held_bytes: i64,
}

impl MemoryMonitor {
    pub fn new(configured_limit_mib: Option<u32>) -> Self {
        Self {
            configured_limit_bytes: configured_limit_mib
                .map_or(usize::MAX, |limit_mib| (limit_mib as usize) << 20),
            next_measurement_at: 0,
            measured_held_bytes: 0,
            peak_held_bytes: 0,
        }
    }

    /// Returns the limit for a node whose tables take `held_bytes`, if a measurement is due.
    pub fn poll_limit(&mut self, held_bytes: usize, now: Micros) -> Option<usize> {
        let held_bytes = held_bytes as i64;
        self.peak_held_bytes = self.peak_held_bytes.max(held_bytes);
        let growth_bytes = held_bytes - self.measured_held_bytes;
        let has_changed = growth_bytes.abs() >= MEASUREMENT_STEP_BYTES;
        if now < self.next_measurement_at && !has_changed {
            return None;
        }
        self.next_measurement_at = now + MEASUREMENT_INTERVAL;
        self.measured_held_bytes = held_bytes;
        if has_changed && growth_bytes < 0 {
            // The system still counts the discarded table as used.
            return None;
        }
        // The allocator keeps the address space of a discarded table, and reuses it.
        let limits = [
            measure_memory_headroom(Path::new("/")).zip(Some(held_bytes)),
            measure_address_space_headroom().zip(Some(self.peak_held_bytes)),
        ];
        let limits = (limits.into_iter().flatten())
            .map(|(headroom_bytes, used_bytes)| headroom_bytes.saturating_add(used_bytes))
            .map(|limit_bytes| limit_bytes.max(MIN_MEASURED_LIMIT_BYTES) as usize);
        Some(limits.fold(self.configured_limit_bytes, Ord::min))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMINFO: &str = "MemTotal: 8388608 kB\nMemFree: 1024 kB\nMemAvailable: 4194304 kB\n";

    fn measure_headroom_mib(files: &[(&str, &str)]) -> Option<i64> {
        let root = tempfile::tempdir().unwrap();
        for (name, contents) in files {
            let path = root.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, contents).unwrap();
        }
        measure_memory_headroom(root.path()).map(|headroom_bytes| headroom_bytes / MIB)
    }

    #[test]
    fn headroom_is_the_least_of_the_machine_and_every_control_group() {
        assert_eq!(measure_headroom_mib(&[]), None);
        assert_eq!(
            measure_headroom_mib(&[("proc/meminfo", MEMINFO)]),
            Some(3072)
        );
        let version_2_files = [
            ("proc/meminfo", MEMINFO),
            ("proc/self/cgroup", "0::/slice/node\n"),
            ("sys/fs/cgroup/slice/node/memory.max", "max\n"),
            ("sys/fs/cgroup/slice/memory.max", "1073741824\n"),
            ("sys/fs/cgroup/slice/memory.current", "1073741824\n"),
            (
                "sys/fs/cgroup/slice/memory.stat",
                "anon 1\ninactive_file 268435456\nactive_file 268435456\n",
            ),
        ];
        assert_eq!(measure_headroom_mib(&version_2_files), Some(384));
        let version_1_files = [
            ("proc/meminfo", MEMINFO),
            ("proc/self/cgroup", "5:cpu:/other\n4:memory:/container\n"),
            ("sys/fs/cgroup/memory/memory.limit_in_bytes", "1073741824\n"),
            ("sys/fs/cgroup/memory/memory.usage_in_bytes", "1073741824\n"),
            ("sys/fs/cgroup/memory/memory.stat", "total_active_file 0\n"),
        ];
        assert_eq!(measure_headroom_mib(&version_1_files), Some(-128));
    }

    #[test]
    fn limit_is_measured_after_growth_but_not_just_after_a_table_was_discarded() {
        let mut monitor = MemoryMonitor::new(Some(20));
        assert_eq!(monitor.poll_limit(0, 0), Some(20 << 20));
        assert_eq!(monitor.poll_limit(1 << 20, SECOND), None);
        assert_eq!(monitor.poll_limit(18 << 20, SECOND), Some(20 << 20));
        assert_eq!(monitor.poll_limit(0, 10 * SECOND), None);
        assert_eq!(monitor.poll_limit(0, 15 * SECOND), Some(20 << 20));
    }
}
