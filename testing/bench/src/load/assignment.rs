//! Divides a shard's requests among its threads.

use std::ops::Range;
use std::thread;

use crate::workload::{Arrival, Traffic};

/// Requests per second for one thread. It keeps the thread under half busy, and gives each wake-up ten requests.
const RATE_PER_THREAD: f64 = 10_000.0;
/// A member's queries are divided into this many parts, by sequence number.
const PART_COUNT: u32 = 256;

/// The requests that one thread sends.
pub(super) struct Assignment {
    /// By member, the parts of its queries. Part 0 includes its reports.
    parts: Vec<Range<u32>>,
    /// The expected number of first attempts.
    pub(super) query_count: f64,
}

impl Assignment {
    pub(super) fn includes_query(&self, arrival: &Arrival) -> bool {
        self.parts[usize::from(arrival.member)].contains(&(arrival.sequence % PART_COUNT))
    }

    pub(super) fn includes_reports(&self, member: u16) -> bool {
        self.parts[usize::from(member)].contains(&0)
    }
}

/// Returns the assignment of each thread of this shard.
///
/// The members' queries are concatenated and cut into equal ranges, so that few members need connections from
/// several threads.
pub(super) fn assign_requests(
    traffic: &Traffic,
    is_included: &[bool],
    thread_count: Option<usize>,
) -> Vec<Assignment> {
    let estimate_member_count = |(&is_included, member): (&bool, u16)| {
        if !is_included {
            return 0;
        }
        // At least 1, so that a member without queries gets a thread for its reports.
        traffic.estimate_query_count(|other| other == member) as u64 + 1
    };
    let counts: Vec<u64> = is_included
        .iter()
        .zip(0..)
        .map(estimate_member_count)
        .collect();
    let total: u64 = counts.iter().sum();
    let thread_count = thread_count.unwrap_or_else(|| {
        let share = (total as f64 / traffic.estimate_query_count(|_| true)).min(1.0);
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        ((share * traffic.estimate_peak_rate() / RATE_PER_THREAD).ceil() as usize)
            .clamp(1, core_count)
    }) as u64;
    let create_assignment = |index: u64| {
        let mut bounds = [index, index + 1].map(|index| total * index / thread_count);
        let select_parts = |&count: &u64| {
            let [start, end] = bounds
                .map(|bound| (bound.min(count) * u64::from(PART_COUNT) / count.max(1)) as u32);
            bounds = bounds.map(|bound| bound.saturating_sub(count));
            start..end
        };
        Assignment {
            parts: counts.iter().map(select_parts).collect(),
            query_count: total as f64 / thread_count as f64,
        }
    };
    (0..thread_count).map(create_assignment).collect()
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use crate::LoadOptions;
    use crate::workload::load_workload;

    use super::*;

    #[test]
    fn threads_get_equal_shares_even_if_one_member_exceeds_a_share() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/peak.toml");
        let overrides = [
            "events=[]",
            "warmup_s=0",
            "duration_s=1",
            "queries.rate=155000",
        ];
        let traffic = Traffic::new(
            load_workload(&path, &overrides.map(String::from)).unwrap(),
            0,
        );
        let threads = assign_requests(&traffic, &[true; 40], Some(16));
        for thread in threads {
            let arrivals = traffic.iter_arrivals(0);
            let query_count = arrivals
                .filter(|arrival| thread.includes_query(arrival))
                .count();
            assert!((9_000..10_500).contains(&query_count), "{query_count}");
        }
    }

    #[test]
    fn each_request_has_one_thread_and_each_thread_has_queries() {
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads/smoke.toml");
        let traffic = Traffic::new(load_workload(&path, &["events=[]".to_owned()]).unwrap(), 0);
        let arrivals: Vec<Arrival> = traffic.iter_arrivals(0).collect();
        let member_count = traffic.workload.consortium.members;
        for shard_count in [1, usize::from(member_count)] {
            let assign_shard = |shard_index| {
                let options = LoadOptions {
                    thread_count: Some(3),
                    shard_index,
                    shard_count,
                    ..LoadOptions::default()
                };
                assign_requests(
                    &traffic,
                    &options.select_members(&traffic),
                    options.thread_count,
                )
            };
            let threads: Vec<_> = (0..shard_count).flat_map(assign_shard).collect();
            for arrival in &arrivals {
                let senders = threads
                    .iter()
                    .filter(|thread| thread.includes_query(arrival));
                assert_eq!(senders.count(), 1);
            }
            for member in 0..member_count {
                let senders = threads
                    .iter()
                    .filter(|thread| thread.includes_reports(member));
                assert_eq!(senders.count(), 1);
            }
            for thread in &threads {
                assert!(
                    arrivals
                        .iter()
                        .any(|arrival| thread.includes_query(arrival))
                );
            }
        }
    }
}
