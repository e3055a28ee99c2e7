//! Divides a shard's requests among its threads.

use std::thread;

use super::LoadOptions;
use crate::workload::{Arrival, Traffic};

/// Requests per second for one thread. It keeps the thread under half busy, and gives each wake-up ten requests.
const RATE_PER_THREAD: f64 = 10_000.0;

/// The requests that one thread sends.
pub(super) struct Assignment {
    owns_member: Vec<bool>,
    /// The thread sends one of `part_count` equal parts of those members' queries. Part 0 includes their reports.
    part_index: usize,
    part_count: usize,
}

impl Assignment {
    pub(super) fn includes_query(&self, arrival: &Arrival) -> bool {
        self.owns_member[usize::from(arrival.member)]
            && arrival.sequence as usize % self.part_count == self.part_index
    }

    pub(super) fn includes_reports(&self, member: u16) -> bool {
        self.owns_member[usize::from(member)] && self.part_index == 0
    }

    pub(super) fn estimate_query_count(&self, traffic: &Traffic) -> f64 {
        traffic.estimate_query_count(|member| self.owns_member[usize::from(member)])
            / self.part_count as f64
    }
}

/// Returns the assignment of each thread of this shard.
///
/// Threads get whole members, which minimizes connections. The threads of a shard with one member share its queries.
pub(super) fn assign_requests(traffic: &Traffic, options: LoadOptions) -> Vec<Assignment> {
    let shards = traffic.partition_members(options.shard_count, |_| true);
    let is_in_shard = |member: u16| shards[usize::from(member)] == Some(options.shard_index);
    let thread_count = options.thread_count.unwrap_or_else(|| {
        let shard_rate = traffic.estimate_peak_rate() / options.shard_count as f64;
        let core_count = thread::available_parallelism().map_or(1, usize::from);
        ((shard_rate / RATE_PER_THREAD).ceil() as usize).clamp(1, core_count)
    });
    let members = 0..traffic.workload.consortium.members;
    let has_one_member = members.filter(|&member| is_in_shard(member)).count() == 1;
    let part_count = if has_one_member { thread_count } else { 1 };
    let groups = traffic.partition_members(thread_count / part_count, is_in_shard);
    let create_assignment = |index: usize| Assignment {
        owns_member: (groups
            .iter()
            .map(|&group| group == Some(index / part_count)))
        .collect(),
        part_index: index % part_count,
        part_count,
    };
    (0..thread_count).map(create_assignment).collect()
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use crate::workload::load_workload;

    use super::*;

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
                assign_requests(&traffic, options)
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
