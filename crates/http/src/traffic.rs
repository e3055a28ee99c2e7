//! Per-second query statistics of the last two minutes, for the console and `nilhaven status`.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use nilhaven_api::{RefusalCause, TrafficSample, TrafficWindow};
use parking_lot::Mutex;

use crate::QueryOutcome;

const WINDOW_S: u64 = 120;
/// Latencies are counted per millisecond up to this value, which also stands for all higher ones.
const MAX_LATENCY_MS: usize = 255;

/// The queries that were answered in one second, or in the whole window.
struct Counts {
    verdicts: u64,
    responder_sum: u64,
    /// In the order of [`RefusalCause::ALL`].
    refusals: [u64; RefusalCause::ALL.len()],
    by_latency_ms: [u32; MAX_LATENCY_MS + 1],
}

impl Counts {
    const ZERO: Self = Self {
        verdicts: 0,
        responder_sum: 0,
        refusals: [0; _],
        by_latency_ms: [0; _],
    };

    fn add_counts(&mut self, other: &Self) {
        self.verdicts += other.verdicts;
        self.responder_sum += other.responder_sum;
        self.refusals
            .iter_mut()
            .zip(other.refusals)
            .for_each(|(sum, count)| *sum += count);
        let latencies = self.by_latency_ms.iter_mut().zip(other.by_latency_ms);
        latencies.for_each(|(sum, count)| *sum += count);
    }

    fn find_percentile_ms(&self, percent: u64) -> Option<u32> {
        let total = self.verdicts + self.refusals.iter().sum::<u64>();
        let rank = (total * percent).div_ceil(100).max(1);
        let mut cumulative = 0;
        let index = self.by_latency_ms.iter().position(|&count| {
            cumulative += u64::from(count);
            cumulative >= rank
        });
        index.map(|latency_ms| latency_ms as u32)
    }

    fn to_sample(&self) -> TrafficSample {
        let refusals = RefusalCause::ALL.into_iter().zip(self.refusals);
        TrafficSample {
            verdicts: self.verdicts,
            refusals: refusals
                .filter(|&(_, count)| count > 0)
                .map(|(cause, count)| (cause.as_str().to_owned(), count))
                .collect(),
            p50_ms: self.find_percentile_ms(50),
            p99_ms: self.find_percentile_ms(99),
            mean_responders: (self.verdicts > 0)
                .then(|| self.responder_sum as f64 / self.verdicts as f64),
        }
    }
}

/// Holds about 1 KiB for each second of the window in which a query was answered. It has no timer.
pub(crate) struct TrafficLog {
    started_at: Instant,
    /// Seconds since `started_at`, ascending, each with its counts.
    seconds: Mutex<VecDeque<(u64, Counts)>>,
}

impl TrafficLog {
    pub(crate) fn new(started_at: Instant) -> Self {
        Self {
            started_at,
            seconds: Mutex::default(),
        }
    }

    pub(crate) fn record_query(&self, outcome: &QueryOutcome, latency: Duration, now: Instant) {
        let second = (now - self.started_at).as_secs();
        let mut seconds = self.seconds.lock();
        if seconds.back().is_none_or(|(newest, _)| *newest < second) {
            while seconds
                .front()
                .is_some_and(|(oldest, _)| oldest + WINDOW_S < second)
            {
                seconds.pop_front();
            }
            seconds.push_back((second, Counts::ZERO));
        }
        let (_, counts) = seconds
            .back_mut()
            .expect("an entry was pushed if there was none");
        let latency_ms = (latency.as_micros() as usize).div_ceil(1000);
        counts.by_latency_ms[latency_ms.min(MAX_LATENCY_MS)] += 1;
        match outcome {
            QueryOutcome::Verdict { responders, .. } => {
                counts.verdicts += 1;
                counts.responder_sum += u64::from(*responders);
            }
            QueryOutcome::Refusal { cause, .. } => counts.refusals[*cause as usize] += 1,
        }
    }

    /// Returns the completed seconds of the window that ends at `now`.
    pub(crate) fn get_window(&self, now: Instant) -> TrafficWindow {
        let end = (now - self.started_at).as_secs();
        let start = end.saturating_sub(WINDOW_S);
        let mut seconds = vec![TrafficSample::default(); (end - start) as usize];
        let mut total = Counts::ZERO;
        for (second, counts) in self.seconds.lock().iter() {
            if (start..end).contains(second) {
                seconds[(second - start) as usize] = counts.to_sample();
                total.add_counts(counts);
            }
        }
        TrafficWindow {
            seconds,
            total: total.to_sample(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_verdict(responders: u16) -> QueryOutcome {
        QueryOutcome::Verdict {
            responders,
            members_counted: responders,
            may_include_expired: false,
            may_use_former_report_age: false,
            member_count: 40,
            min_responders: 2,
            identifiers: Vec::new(),
        }
    }

    #[test]
    fn window_reports_completed_seconds() {
        let start = Instant::now();
        let log = TrafficLog::new(start);
        let add_seconds = |seconds| start + Duration::from_secs(seconds);
        for latency_ms in 1..=100 {
            let verdict = create_verdict(30 + latency_ms as u16 % 2);
            log.record_query(&verdict, Duration::from_millis(latency_ms), add_seconds(1));
        }
        let refusal = QueryOutcome::Refusal {
            cause: RefusalCause::Overloaded,
            is_final: false,
            min_responders: 2,
        };
        log.record_query(&refusal, Duration::from_secs(9), add_seconds(2));
        log.record_query(&refusal, Duration::ZERO, add_seconds(3));

        let window = log.get_window(add_seconds(3));
        assert_eq!(window.seconds.len(), 3);
        assert_eq!(window.seconds[0], TrafficSample::default());
        assert_eq!(
            (window.seconds[1].p50_ms, window.seconds[1].p99_ms),
            (Some(50), Some(99))
        );
        assert_eq!(window.seconds[1].mean_responders, Some(30.5));
        assert_eq!(window.seconds[2].p50_ms, Some(255));
        assert_eq!(
            (window.total.verdicts, window.total.refusals["overloaded"]),
            (100, 1)
        );
    }

    #[test]
    fn old_seconds_are_discarded() {
        let start = Instant::now();
        let log = TrafficLog::new(start);
        for second in 0..1000 {
            let now = start + Duration::from_secs(second);
            log.record_query(&create_verdict(3), Duration::ZERO, now);
        }
        assert_eq!(log.seconds.lock().len() as u64, WINDOW_S + 1);
        assert_eq!(
            log.get_window(start + Duration::from_secs(1000))
                .total
                .verdicts,
            WINDOW_S
        );
        assert_eq!(
            log.get_window(start + Duration::from_secs(2000))
                .total
                .verdicts,
            0
        );
    }
}
