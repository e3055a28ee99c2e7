//! Finite cores with stolen time, and the wake pacing of a node's thread.

use std::collections::VecDeque;
use std::ops::Range;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::Micros;
use rand::RngExt as _;
use rand_distr::Exp1;

use crate::SimulationRng;

/// The cores that all nodes share, as in a local cluster.
#[derive(Clone, Copy, Debug)]
pub struct Cores {
    /// The number of cores.
    pub count: usize,
    /// The fraction of each core's time that other tenants take, below 1.
    pub stolen_fraction: f64,
    /// The mean of the exponentially distributed time for which they take it.
    pub mean_stolen_time: Micros,
}

/// Work that needs a core.
#[derive(Clone, Copy)]
pub(crate) struct Task {
    pub node: NodeId,
    pub run: u32,
    /// A job's ID and CPU time; `None` for a step.
    pub job: Option<(u64, Micros)>,
}

/// Gives cores to tasks in order of arrival, without preemption.
pub(crate) struct Processors {
    cores: Cores,
    idle_cores: VecDeque<usize>,
    /// Each core's current or next stolen interval.
    stolen_intervals: Vec<Range<Micros>>,
    pub run_queue: VecDeque<Task>,
}

impl Processors {
    pub fn new(cores: Cores) -> Self {
        Self {
            cores,
            idle_cores: (0..cores.count).collect(),
            stolen_intervals: vec![0..0; cores.count],
            run_queue: VecDeque::new(),
        }
    }

    pub fn release_core(&mut self, core: usize) {
        self.idle_cores.push_back(core);
    }

    /// Gives an idle core to the next task. Returns both, and the time until the core runs.
    pub fn assign_core(
        &mut self,
        now: Micros,
        rng: &mut SimulationRng,
    ) -> Option<(Task, usize, Micros)> {
        let task = self
            .run_queue
            .pop_front_if(|_| !self.idle_cores.is_empty())?;
        let core = self.idle_cores.pop_front()?;
        let (stolen, fraction) = (&mut self.stolen_intervals[core], self.cores.stolen_fraction);
        while fraction > 0.0 && stolen.end <= now {
            let mut draw_time = |scale: f64| {
                (rng.sample::<f64, _>(Exp1) * scale * self.cores.mean_stolen_time as f64) as Micros
            };
            let start = stolen.end + draw_time((1.0 - fraction) / fraction);
            *stolen = start..start + 1 + draw_time(1.0);
        }
        Some((
            task,
            core,
            if stolen.contains(&now) {
                stolen.end - now
            } else {
                0
            },
        ))
    }
}

/// The thread that runs a node's steps. It follows the server's `wake_pacing.rs`.
#[derive(Default)]
pub(crate) struct Thread {
    /// Whether a step runs or waits for a core.
    pub is_awake: bool,
    /// When the thread has finished its step and any sleep.
    pub ready_at: Micros,
    /// How long the last step took, with its wait for a core.
    pub busy_time: Micros,
    woke_at: Micros,
    mean_wait: Micros,
    wake_interval: Micros,
}

impl Thread {
    pub fn start_step(&mut self, now: Micros) {
        let wait = now
            .saturating_sub(self.ready_at)
            .min(4 * self.wake_interval);
        self.mean_wait = (7 * self.mean_wait + wait) / 8;
        (self.is_awake, self.woke_at) = (true, now);
    }

    pub fn finish_step(&mut self, finished_at: Micros, wake_interval: Micros, timeout_at: Micros) {
        (self.is_awake, self.wake_interval) = (false, wake_interval);
        (self.busy_time, self.ready_at) = (finished_at - self.woke_at, finished_at);
        if self.mean_wait < wake_interval {
            self.ready_at = finished_at.max(timeout_at.min(self.woke_at + wake_interval));
        }
    }
}
