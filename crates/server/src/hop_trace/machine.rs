//! Reads the counters of the whole machine from `/proc`.

use std::cmp::Reverse;
use std::collections::HashMap;

use nilhaven_protocol::hop_trace::MachineUse;
use nilhaven_protocol::time::{Micros, SECOND};
use procfs::{CurrentSI as _, KernelStats, ProcResult, ticks_per_second};

const REPORTED_THREAD_COUNT: usize = 8;

/// Totals since the machine's boot.
pub(super) struct MachineCounters {
    core_count: u32,
    cpu_ticks: [u64; 5],
    /// By interface.
    sent_packets: HashMap<String, u64>,
    retransmitted_segments: u64,
    /// The name and the ticks of each thread, by its ID.
    threads: HashMap<i32, (String, u64)>,
}

impl MachineCounters {
    pub fn read() -> ProcResult<Self> {
        let KernelStats {
            total, cpu_time, ..
        } = KernelStats::current()?;
        let [irq, softirq, iowait, steal] =
            [total.irq, total.softirq, total.iowait, total.steal].map(Option::unwrap_or_default);
        let devices = procfs::net::dev_status()?.into_iter();
        let sent_packets = devices
            .map(|(name, device)| (name, device.sent_packets))
            .collect();
        // `procfs::net::snmp` fails on a kernel without UDP-Lite.
        let snmp = std::fs::read_to_string("/proc/net/snmp")?;
        let mut rows = snmp.lines().filter_map(|line| line.strip_prefix("Tcp: "));
        let [names, values] = [(); 2].map(|()| rows.next().unwrap_or_default().split(' '));
        let column = names.zip(values).find(|(name, _)| *name == "RetransSegs");
        let mut threads = HashMap::new();
        // A process or thread may end while it is read.
        for process in procfs::process::all_processes()?.flatten() {
            let (Ok(stat), Ok(tasks)) = (process.stat(), process.tasks()) else {
                continue;
            };
            for thread in tasks.flatten().flat_map(|task| task.stat()) {
                let name = format!("{}/{}", stat.comm, thread.comm);
                threads.insert(thread.pid, (name, thread.utime + thread.stime));
            }
        }
        Ok(Self {
            core_count: cpu_time.len() as u32,
            cpu_ticks: [
                total.user + total.nice,
                total.system + irq + softirq,
                iowait,
                steal,
                total.idle,
            ],
            sent_packets,
            retransmitted_segments: column
                .and_then(|(_, value)| value.parse().ok())
                .unwrap_or(0),
            threads,
        })
    }

    pub fn subtract_counters(self, earlier: &Self) -> MachineUse {
        let convert_ticks = |end: u64, start: u64| -> Micros {
            end.saturating_sub(start) * SECOND / ticks_per_second()
        };
        let mut threads = Vec::from_iter(self.threads.into_iter().map(|(id, (name, ticks))| {
            (
                name,
                convert_ticks(ticks, earlier.threads.get(&id).map_or(0, |thread| thread.1)),
            )
        }));
        threads.sort_unstable_by_key(|thread| Reverse(thread.1));
        threads.truncate(REPORTED_THREAD_COUNT);
        let packet_counts = self.sent_packets.iter().map(|(name, count)| {
            count.saturating_sub(earlier.sent_packets.get(name).copied().unwrap_or(0))
        });
        MachineUse {
            core_count: self.core_count,
            cpu_times: std::array::from_fn(|index| {
                convert_ticks(self.cpu_ticks[index], earlier.cpu_ticks[index])
            }),
            sent_packets: packet_counts.max().unwrap_or(0),
            retransmitted_segments: (self.retransmitted_segments)
                .saturating_sub(earlier.retransmitted_segments),
            busiest_threads: threads,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_that_passes_a_tunnel_counts_once() {
        let create_counters = |counts: [u64; 3]| MachineCounters {
            sent_packets: ["lo", "tunnel", "ethernet"]
                .map(String::from)
                .into_iter()
                .zip(counts)
                .collect(),
            ..MachineCounters::read().unwrap()
        };
        let earlier = create_counters([9_000, 100, 200]);
        let machine = create_counters([9_010, 600, 680]).subtract_counters(&earlier);
        assert_eq!(machine.sent_packets, 500);
    }
}
