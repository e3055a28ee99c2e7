//! A run's figures by minute, which show whether latency, memory and disk use level off.

use std::fmt;

use serde::Serialize;

use crate::latency::{FigureCalculator, QueryFigures};
use crate::{QueryRecord, ResourceSample, RoleSample};

const SECONDS_PER_MINUTE: usize = 60;

/// The largest total size of all nodes of one role in one minute.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RolePeak {
    /// Resident memory.
    pub rss_bytes: u64,
    /// Size of the data directories. Known only for a local cluster.
    pub disk_bytes: Option<u64>,
}

/// One minute of a run. The last may be shorter. `Display` gives one line.
#[derive(Clone, Debug, Serialize)]
pub struct MinuteEntry {
    /// Start of the minute, after warm-up.
    pub time_s: u32,
    /// The queries that were scheduled in it.
    #[serde(flatten)]
    pub queries: QueryFigures,
    /// Member nodes.
    pub members: RolePeak,
    /// Aggregator nodes.
    pub aggregators: RolePeak,
}

/// Groups the measured queries and the samples of each second into minutes.
pub(crate) fn list_minutes(
    calculator: &FigureCalculator,
    seconds: &[Vec<&QueryRecord>],
    samples: &[ResourceSample],
) -> Vec<MinuteEntry> {
    let create_entry = |(index, seconds): (usize, &[Vec<&QueryRecord>])| {
        let start_s = index * SECONDS_PER_MINUTE;
        let samples = samples.iter().skip(start_s).take(SECONDS_PER_MINUTE);
        MinuteEntry {
            time_s: start_s as u32,
            queries: calculator.compute_figures(seconds.iter().flatten().copied()),
            members: find_peak(samples.clone().map(|sample| sample.members)),
            aggregators: find_peak(samples.map(|sample| sample.aggregators)),
        }
    };
    let minutes = seconds.chunks(SECONDS_PER_MINUTE);
    minutes.enumerate().map(create_entry).collect()
}

fn find_peak(samples: impl Iterator<Item = RoleSample>) -> RolePeak {
    samples.fold(RolePeak::default(), |peak, sample| RolePeak {
        rss_bytes: peak.rss_bytes.max(sample.rss_bytes),
        disk_bytes: peak.disk_bytes.max(sample.disk_bytes),
    })
}

impl fmt::Display for RolePeak {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "rss={:.0} MB", self.rss_bytes as f64 / 1e6)?;
        match self.disk_bytes {
            Some(size) => write!(formatter, " disk={:.0} MB", size as f64 / 1e6),
            None => Ok(()),
        }
    }
}

impl fmt::Display for MinuteEntry {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "minute {:>2}: verdict_fraction={:.5} p50={:.1} p99.9={:.1} ms; members {}; aggregators {}",
            self.time_s as usize / SECONDS_PER_MINUTE + 1,
            self.queries.verdict_fraction,
            self.queries.p50_ms,
            self.queries.p999_ms,
            self.members,
            self.aggregators,
        )
    }
}
