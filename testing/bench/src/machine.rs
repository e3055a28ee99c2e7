//! Samples the counters of the whole machine once a second. They include the load generator and any other process.

use std::fmt;
use std::io;

use perf_event::events::Tracepoint;
use perf_event::{Builder, Counter};
use procfs::{CurrentSI, KernelStats, ticks_per_second};
use serde::{Deserialize, Serialize};

use crate::latency::divide;
use crate::monitor::list_sample_times;
use crate::workload::Interval;
use crate::{BenchError, RunClock};

/// The machine's activity in one second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineSample {
    /// Time for which cores were idle or waited for I/O.
    pub idle_us: u64,
    /// Time for which the hypervisor withheld runnable cores.
    pub stolen_us: u64,
    /// TCP segments sent, pure acknowledgements included.
    pub packets: u64,
    /// System calls. Known only if the process may count the `raw_syscalls:sys_enter` tracepoint.
    pub system_calls: Option<u64>,
}

impl MachineSample {
    /// Returns the totals so far.
    fn read_totals(system_call_counters: Option<&mut [Counter]>) -> io::Result<Self> {
        let cpu_ticks = KernelStats::current().map_err(io::Error::other)?.total;
        let convert_to_us = |ticks: u64| ticks * 1_000_000 / ticks_per_second();
        Ok(Self {
            idle_us: convert_to_us(cpu_ticks.idle + cpu_ticks.iowait.unwrap_or(0)),
            stolen_us: convert_to_us(cpu_ticks.steal.unwrap_or(0)),
            packets: read_sent_segments()?,
            system_calls: system_call_counters
                .map(|counters| counters.iter_mut().map(Counter::read).sum())
                .transpose()?,
        })
    }

    fn subtract_totals(self, earlier: Self) -> Self {
        Self {
            idle_us: self.idle_us.saturating_sub(earlier.idle_us),
            stolen_us: self.stolen_us.saturating_sub(earlier.stolen_us),
            packets: self.packets - earlier.packets,
            system_calls: (self.system_calls.zip(earlier.system_calls))
                .map(|(end, start)| end - start),
        }
    }
}

/// `procfs::net::snmp` is not used: it fails on a kernel without UDP-Lite.
fn read_sent_segments() -> io::Result<u64> {
    let text = std::fs::read_to_string("/proc/net/snmp")?;
    let mut rows = text.lines().filter_map(|line| line.strip_prefix("Tcp: "));
    let [names, values] = [(); 2].map(|()| rows.next().unwrap_or_default().split(' '));
    let column = names.zip(values).find(|(name, _)| *name == "OutSegs");
    let (_, value) = column.ok_or_else(|| io::Error::other("/proc/net/snmp has no OutSegs"))?;
    value.parse().map_err(io::Error::other)
}

/// Opens one counter for each core. It needs a mounted tracefs and `CAP_PERFMON`.
fn open_system_call_counters() -> io::Result<Vec<Counter>> {
    let core_count = KernelStats::current()
        .map_err(io::Error::other)?
        .cpu_time
        .len();
    // `Tracepoint::with_name` looks only under debugfs.
    let id = std::fs::read_to_string("/sys/kernel/tracing/events/raw_syscalls/sys_enter/id")?;
    let mut builder = Builder::new(Tracepoint::with_id(
        id.trim().parse().map_err(io::Error::other)?,
    ));
    builder.any_pid().include_kernel().enabled(true);
    (0..core_count)
        .map(|core| builder.one_cpu(core).build())
        .collect()
}

/// Blocks until the end of `measured`, and returns one sample for each of its seconds.
pub fn record_machine(
    clock: RunClock,
    measured: Interval,
) -> Result<Vec<MachineSample>, BenchError> {
    let mut counters = open_system_call_counters()
        .inspect_err(|error| tracing::debug!(%error, "cannot count system calls"))
        .ok();
    let mut totals = Vec::new();
    for time_us in [measured.start_us]
        .into_iter()
        .chain(list_sample_times(measured))
    {
        clock.block_until(time_us);
        let sample = MachineSample::read_totals(counters.as_deref_mut());
        totals.push(sample.map_err(BenchError::MachineCounters)?);
    }
    Ok(totals
        .array_windows()
        .map(|&[start, end]| end.subtract_totals(start))
        .collect())
}

/// The machine's activity in a whole run.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct MachineFigures {
    /// Mean number of idle cores.
    pub idle_cores: f64,
    /// Mean number of cores that the hypervisor withheld.
    pub stolen_cores: f64,
    /// TCP segments per query.
    pub packets_per_query: f64,
    /// System calls per query, if they could be counted.
    pub system_calls_per_query: Option<f64>,
}

impl MachineFigures {
    /// Returns `None` without samples.
    pub(crate) fn new(
        samples: &[MachineSample],
        duration_us: u64,
        query_count: u64,
    ) -> Option<Self> {
        let sum_samples =
            |get_value: fn(&MachineSample) -> u64| samples.iter().map(get_value).sum();
        let system_calls: Option<u64> = samples.iter().map(|sample| sample.system_calls).sum();
        (!samples.is_empty()).then(|| Self {
            idle_cores: divide(sum_samples(|sample| sample.idle_us), duration_us),
            stolen_cores: divide(sum_samples(|sample| sample.stolen_us), duration_us),
            packets_per_query: divide(sum_samples(|sample| sample.packets), query_count),
            system_calls_per_query: system_calls.map(|count| divide(count, query_count)),
        })
    }
}

impl fmt::Display for MachineFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "packets={:.1}", self.packets_per_query)?;
        if let Some(count) = self.system_calls_per_query {
            write!(formatter, " system_calls={count:.1}")?;
        }
        write!(
            formatter,
            " idle={:.1} stolen={:.2} cores",
            self.idle_cores, self.stolen_cores
        )
    }
}
