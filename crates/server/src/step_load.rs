//! Decides when a step's thread should leave to other threads all that they can do
//! (journal/design/aggregator-parallelism.md).

use nilhaven_protocol::time::{MILLISECOND, Micros};
use rustix::time::{ClockId, clock_gettime};

/// It spans a period of a rotation, so that each sample holds one of the node's batches.
const SAMPLE_INTERVAL: Micros = 100 * MILLISECOND;
/// The thread's use of a core from which inputs often wait for it. The other value ends that state.
const BUSY_PERCENTS: [u64; 2] = [60, 35];
/// From this use of the node's cores by other processes, other threads would wait for a core.
const MAX_CONTENTION_PERCENT: u64 = 45;

/// The CPU time of the calling thread.
#[derive(Default)]
pub struct StepLoad {
    sampled_at: Micros,
    cpu_time: Micros,
    is_busy: bool,
}

impl StepLoad {
    /// Returns whether the thread is busy while the node has idle cores.
    pub fn is_busy(&self) -> bool {
        self.is_busy
    }

    /// Takes a sample if one is due.
    pub fn observe_step(&mut self, contention_percent: u64, now: Micros) {
        if now >= self.sampled_at + SAMPLE_INTERVAL {
            let time = clock_gettime(ClockId::ThreadCPUTime);
            let cpu_time = time.tv_sec as Micros * 1_000_000 + time.tv_nsec as Micros / 1_000;
            self.add_sample(cpu_time, contention_percent, now);
        }
    }

    fn add_sample(&mut self, cpu_time: Micros, contention_percent: u64, now: Micros) {
        let used_time = cpu_time.saturating_sub(std::mem::replace(&mut self.cpu_time, cpu_time));
        let percent = 100 * used_time / (now - std::mem::replace(&mut self.sampled_at, now));
        self.is_busy = percent >= BUSY_PERCENTS[usize::from(self.is_busy)]
            && contention_percent < MAX_CONTENTION_PERCENT;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_stays_busy_until_its_load_has_nearly_halved_or_cores_are_scarce() {
        let (mut load, mut cpu_time, mut now) = (StepLoad::default(), 0, 0);
        let samples = [
            (59, 0),
            (60, 0),
            (35, 0),
            (34, 0),
            (59, 0),
            (99, 0),
            (99, 45),
        ];
        let states = samples.map(|(percent, contention_percent)| {
            cpu_time += percent * SAMPLE_INTERVAL / 100;
            now += SAMPLE_INTERVAL;
            load.add_sample(cpu_time, contention_percent, now);
            load.is_busy()
        });
        assert_eq!(states, [false, true, true, false, false, true, false]);
    }
}
