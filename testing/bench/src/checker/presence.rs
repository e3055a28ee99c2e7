//! When each member answered batches. Outages are inferred from this, so faults injected from outside count too.

use std::sync::atomic::{AtomicU64, Ordering};

use rayon::prelude::*;

use super::registers::Registers;
use crate::Value;
use crate::record::QueryRecord;

/// Resolution of the timeline. It is well below the 2 s from which an absence is an outage.
const BUCKET_US: u64 = 500_000;
/// A slower answer may come from a retry, and so does not date its batch.
const MAX_DATING_LATENCY_US: u32 = 500_000;

pub(super) struct Presence {
    /// By member and bucket: the end of the last bucket so far in which the member answered.
    last_answered_us: Vec<Vec<u64>>,
    /// By bucket: the end of the last bucket so far without any batch.
    last_unobserved_us: Vec<u64>,
}

impl Presence {
    /// `queries` yields the responses of each query.
    pub(super) fn new<'a>(
        queries: impl ParallelIterator<Item = &'a [QueryRecord]>,
        registers: &Registers,
        member_count: usize,
    ) -> Self {
        let batch_times_us: Vec<AtomicU64> = registers
            .proposals
            .iter()
            .map(|_| AtomicU64::new(u64::MAX))
            .collect();
        queries.for_each(|responses| {
            let first = &responses[0];
            if first.outcome.is_final() && first.latency_us < MAX_DATING_LATENCY_US {
                for candidate in registers.find_candidates(first.arrival.into()) {
                    batch_times_us[candidate.proposal_index]
                        .store(first.arrival.time_us, Ordering::Relaxed);
                }
            }
        });

        let times_us = batch_times_us.into_iter().map(AtomicU64::into_inner);
        let batches: Vec<_> = times_us
            .zip(registers.proposals)
            .filter(|(time_us, _)| *time_us != u64::MAX)
            .collect();
        let bucket_count = batches
            .iter()
            .map(|(time_us, _)| (time_us / BUCKET_US) as usize + 2)
            .max()
            .unwrap_or(1);
        let mut last_answered_us = vec![vec![0; bucket_count]; member_count];
        let mut last_unobserved_us: Vec<u64> = (1..=bucket_count as u64)
            .map(|end| end * BUCKET_US)
            .collect();
        for (time_us, proposal) in batches {
            let Value::Batch { answered, .. } = &proposal.value else {
                continue;
            };
            let bucket = (time_us / BUCKET_US) as usize;
            last_unobserved_us[bucket] = 0;
            for &member in answered
                .iter()
                .filter(|&&member| usize::from(member) < member_count)
            {
                last_answered_us[usize::from(member)][bucket] = (bucket as u64 + 1) * BUCKET_US;
            }
        }
        for timeline in last_answered_us.iter_mut().chain([&mut last_unobserved_us]) {
            for bucket in 1..bucket_count {
                timeline[bucket] = timeline[bucket].max(timeline[bucket - 1]);
            }
        }
        Self {
            last_answered_us,
            last_unobserved_us,
        }
    }

    /// Returns a time such that an absence of `member` at `time_us` began after it.
    pub(super) fn get_earliest_absence_start_us(&self, member: u16, time_us: u64) -> u64 {
        read_timeline(&self.last_answered_us[usize::from(member)], time_us)
            .saturating_sub(BUCKET_US)
    }

    /// Returns a time from which, until `time_us`, there were batches throughout and `member` answered none.
    /// The result is after `time_us` if there is no such time.
    pub(super) fn get_proven_absence_start_us(&self, member: u16, time_us: u64) -> u64 {
        let last_answered_us = read_timeline(&self.last_answered_us[usize::from(member)], time_us);
        last_answered_us.max(read_timeline(&self.last_unobserved_us, time_us))
    }
}

fn read_timeline(timeline: &[u64], time_us: u64) -> u64 {
    timeline[((time_us / BUCKET_US) as usize).min(timeline.len() - 1)]
}
