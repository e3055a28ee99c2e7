//! The traces of a node's latest queries, in three ring buffers of fixed capacity.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use nilhaven_api::FaultCause;
use nilhaven_protocol::hop_trace;
use nilhaven_protocol::member::{QueryTrace, TracedOutcome};
use nilhaven_protocol::query::QueryId;
use nilhaven_protocol::time::Micros;
use nilhaven_protocol::timing::QUERY_DEADLINE;
use parking_lot::Mutex;

/// The time from which a verdict is kept with the failures.
const SLOW_QUERY_TIME: Micros = QUERY_DEADLINE * 3 / 4;
const VERDICT_CAPACITY: usize = 1 << 13;
const FAILURE_CAPACITY: usize = 1 << 15;
const SHED_CAPACITY: usize = 1 << 17;
/// The entries that a search reads under one lock. Its thread has a low priority.
const SEARCH_CHUNK_SIZE: usize = 512;
/// The most entries of one ID that a search returns from each buffer.
const MAX_MATCHES: usize = 16;

const _: () = assert!(
    (VERDICT_CAPACITY + FAILURE_CAPACITY) * size_of::<Entry<QueryTrace>>()
        + SHED_CAPACITY * size_of::<Entry<()>>()
        <= 10 << 20
);

/// One finished request.
#[derive(Clone, Copy)]
pub struct Entry<T> {
    query_id: QueryId,
    pub ended_at: Micros,
    /// One bit for each [`FaultCause`] that the node reported.
    fault_bits: u16,
    pub value: T,
}

impl<T> Entry<T> {
    pub fn list_faults(&self) -> Vec<FaultCause> {
        let causes = FaultCause::ALL.into_iter();
        causes
            .filter(|&cause| self.fault_bits & (1 << cause as u16) != 0)
            .collect()
    }
}

/// The latest `CAPACITY` entries, and the number of those that they have displaced.
struct RingBuffer<T, const CAPACITY: usize>(Mutex<(VecDeque<Entry<T>>, usize)>);

impl<T, const CAPACITY: usize> Default for RingBuffer<T, CAPACITY> {
    /// Pages that no entry has used yet take no memory.
    fn default() -> Self {
        Self(Mutex::new((VecDeque::with_capacity(CAPACITY), 0)))
    }
}

impl<T: Copy, const CAPACITY: usize> RingBuffer<T, CAPACITY> {
    fn push_entry(&self, entry: Entry<T>) {
        let (entries, displaced_count) = &mut *self.0.lock();
        if entries.len() == CAPACITY {
            entries.pop_front();
            *displaced_count += 1;
        }
        entries.push_back(entry);
    }

    /// Returns the latest entries of `query_id`, newest first.
    fn find_entries(&self, query_id: QueryId) -> Vec<Entry<T>> {
        let (mut matches, mut end_sequence) = (Vec::new(), usize::MAX);
        while matches.len() < MAX_MATCHES {
            let (entries, displaced_count) = &*self.0.lock();
            let end = end_sequence
                .saturating_sub(*displaced_count)
                .min(entries.len());
            let start = end.saturating_sub(SEARCH_CHUNK_SIZE);
            let chunk = entries.range(start..end).rev();
            matches.extend(chunk.filter(|entry| entry.query_id == query_id));
            if start == 0 {
                break;
            }
            end_sequence = displaced_count + start;
        }
        matches.truncate(MAX_MATCHES);
        matches
    }
}

/// Separate buffers keep ordinary verdicts and an overload from displacing the rare failures.
#[derive(Default)]
pub struct QueryLog {
    verdicts: RingBuffer<QueryTrace, VERDICT_CAPACITY>,
    failures: RingBuffer<QueryTrace, FAILURE_CAPACITY>,
    shed_queries: RingBuffer<(), SHED_CAPACITY>,
    fault_bits: AtomicU16,
}

impl QueryLog {
    /// Sets the faults that later entries get.
    pub fn set_faults(&self, causes: impl Iterator<Item = FaultCause>) {
        self.fault_bits.store(
            causes.fold(0, |bits, cause| bits | 1 << cause as u16),
            Relaxed,
        );
    }

    fn create_entry<T>(&self, query_id: QueryId, ended_at: Micros, value: T) -> Entry<T> {
        Entry {
            query_id,
            ended_at,
            fault_bits: self.fault_bits.load(Relaxed),
            value,
        }
    }

    pub fn record_trace(&self, trace: QueryTrace) {
        let entry = self.create_entry(trace.query_id, trace.ended_at, trace);
        match trace.outcome {
            TracedOutcome::Verdict { .. } if trace.total_time < SLOW_QUERY_TIME => {
                self.verdicts.push_entry(entry)
            }
            _ => self.failures.push_entry(entry),
        }
    }

    /// Records a query that was refused at admission.
    pub fn record_shed_query(&self, query_id: QueryId, now: Micros) {
        hop_trace::record_event(|| hop_trace::Event::Shed(hop_trace::hash_query_id(query_id)));
        self.shed_queries
            .push_entry(self.create_entry(query_id, now, ()));
    }

    pub fn find_traces(&self, query_id: QueryId) -> Vec<Entry<QueryTrace>> {
        [
            self.verdicts.find_entries(query_id),
            self.failures.find_entries(query_id),
        ]
        .concat()
    }

    pub fn find_shed_queries(&self, query_id: QueryId) -> Vec<Entry<()>> {
        self.shed_queries.find_entries(query_id)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_id(number: usize) -> QueryId {
        QueryId((number as u128).to_be_bytes())
    }

    #[test]
    fn verdicts_and_shed_queries_displace_only_their_own_kind() {
        let log = QueryLog::default();
        log.set_faults([FaultCause::VotesSlow].into_iter());
        log.record_trace(QueryTrace::new(create_id(0)));
        log.set_faults(std::iter::empty());
        let last_number = SHED_CAPACITY + 700;
        for number in 1..=last_number {
            log.record_shed_query(create_id(number), 0);
            let outcome = TracedOutcome::Verdict { omitted_count: 0 };
            log.record_trace(QueryTrace {
                outcome,
                ..QueryTrace::new(create_id(number))
            });
        }
        assert_eq!(
            log.find_traces(create_id(0))[0].list_faults(),
            [FaultCause::VotesSlow]
        );
        for (age, shed_count, trace_count) in [
            (0, 1, 1),
            (SEARCH_CHUNK_SIZE - 1, 1, 1),
            (SEARCH_CHUNK_SIZE, 1, 1),
            (VERDICT_CAPACITY - 1, 1, 1),
            (VERDICT_CAPACITY, 1, 0),
            (SHED_CAPACITY - 1, 1, 0),
            (SHED_CAPACITY, 0, 0),
        ] {
            let query_id = create_id(last_number - age);
            assert_eq!(log.find_shed_queries(query_id).len(), shed_count, "{age}");
            assert_eq!(log.find_traces(query_id).len(), trace_count, "{age}");
        }
    }

    #[test]
    fn search_returns_the_newest_retries_only() {
        let log = QueryLog::default();
        (1..=2000).for_each(|now| log.record_shed_query(create_id(1), now));
        let entries = log.find_shed_queries(create_id(1));
        assert_eq!((entries.len(), entries[0].ended_at), (MAX_MATCHES, 2000));
    }
}
