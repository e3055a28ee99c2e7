//! Measures how much of this process's cores other processes use
//! (journal/measurements/scarce-cores.md).

use std::cell::Cell;

use nilhaven_protocol::time::{Micros, SECOND};
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

/// The kernel counts in ticks of 10 ms, so a shorter interval would be too coarse.
const SAMPLE_INTERVAL: Micros = SECOND / 4;

/// The cumulative counters of the cores that the process may run on.
#[derive(Clone, Copy, Default)]
struct Sample {
    read_at: Micros,
    core_count: u64,
    /// Excludes idle time, time that a hypervisor takes, and work at a low priority, which yields.
    busy_ticks: u64,
    total_ticks: u64,
    own_cpu_time: Micros,
}

impl Sample {
    fn read(now: Micros) -> Self {
        let own = clock_gettime(ClockId::ProcessCPUTime);
        let text = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        Self {
            read_at: now,
            own_cpu_time: own.tv_sec as Micros * SECOND + own.tv_nsec as Micros / 1000,
            ..Self::parse(&text, &sched_getaffinity(None).unwrap_or_default())
        }
    }

    fn parse(text: &str, allowed: &CpuSet) -> Self {
        let mut sample = Self::default();
        let cores = text.lines().filter_map(|line| {
            let (number, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
            Some((number.parse::<usize>().ok()?, fields))
        });
        for (_, fields) in cores.filter(|&(core, _)| core < CpuSet::MAX_CPU && allowed.is_set(core))
        {
            let mut fields = fields.split_whitespace().map(str::parse::<u64>);
            let ticks = [(); 8].map(|()| fields.next().and_then(Result::ok).unwrap_or(0));
            let [user, _nice, system, _idle, _iowait, irq, softirq, _steal] = ticks;
            sample.core_count += 1;
            sample.busy_ticks += user + system + irq + softirq;
            sample.total_ticks += ticks.iter().sum::<u64>();
        }
        sample
    }

    fn get_contention_percent(&self, previous: &Self) -> u64 {
        if self.core_count != previous.core_count {
            return 0;
        }
        let get_percent = |part: u64, total: u64| (100 * part).checked_div(total).unwrap_or(0);
        let busy_percent = get_percent(
            self.busy_ticks.saturating_sub(previous.busy_ticks),
            self.total_ticks.saturating_sub(previous.total_ticks),
        );
        busy_percent.min(100).saturating_sub(get_percent(
            self.own_cpu_time - previous.own_cpu_time,
            (self.read_at - previous.read_at) * self.core_count,
        ))
    }
}

/// Returns the percentage of the process's cores that other processes have lately used, or 0 if the kernel
/// does not say.
pub fn measure_contention_percent(now: Micros) -> u64 {
    thread_local! {
        static LAST: Cell<(Sample, u64)> = Cell::default();
    }
    let (previous, percent) = LAST.get();
    if now < previous.read_at + SAMPLE_INTERVAL {
        return percent;
    }
    let sample = Sample::read(now);
    // A rise counts at once: a burst would otherwise overload the cores before the intervals have grown.
    let current = sample.get_contention_percent(&previous);
    let percent = (percent + current).div_ceil(2).max(current);
    LAST.set((sample, percent));
    percent
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the contention of cores 0 and 1, whose counters grow from 0 to `ticks` in one second.
    fn get_contention(ticks: &str, own_cpu_time: Micros) -> u64 {
        let mut allowed = CpuSet::new();
        (0..2).for_each(|core| allowed.set(core));
        let parse = |ticks: &str, busy_ticks: u64| {
            let busy = format!("{busy_ticks} 0 0 0 0 0 0 0 0 0");
            let text = format!("cpu  {busy}\ncpu0 {ticks}\ncpu1 {ticks}\ncpu2 {busy}\nintr 5 5\n");
            Sample::parse(&text, &allowed)
        };
        let sample = Sample {
            read_at: SECOND,
            own_cpu_time,
            ..parse(ticks, 100)
        };
        sample.get_contention_percent(&parse("0 0 0 0 0 0 0 0 0 0", 0))
    }

    #[test]
    fn only_other_processes_on_the_allowed_cores_count() {
        let busy = "50 0 20 20 0 4 6 0 0 0";
        assert_eq!(get_contention(busy, 0), 80);
        assert_eq!(get_contention(busy, SECOND), 30);
        assert_eq!(get_contention(busy, 2 * SECOND), 0);
    }

    #[test]
    fn stolen_time_and_work_at_a_low_priority_do_not_count() {
        assert_eq!(get_contention("10 30 0 0 20 0 0 40 0 0", 0), 10);
    }

    #[test]
    fn counters_that_are_constant_or_malformed_mean_no_contention() {
        assert_eq!(get_contention("0 0 0 0 0 0 0 0 0 0", 0), 0);
        assert_eq!(get_contention("unknown", SECOND), 0);
    }
}
