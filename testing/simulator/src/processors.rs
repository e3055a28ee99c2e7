//! Finite cores with stolen time.

use std::collections::VecDeque;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::time::Micros;

use crate::hardware::StolenInterval;
use crate::{Request, SimulationRng, Steal};

/// Work that needs a core.
#[derive(Clone, Copy)]
pub(crate) struct Task {
    pub node: NodeId,
    pub run: u32,
    pub work: Work,
}

/// What a task does.
#[derive(Clone, Copy)]
pub(crate) enum Work {
    Step,
    /// A job's ID and CPU time.
    Job(u64, Micros),
    /// Passes a client's request through the admission filter.
    Request(Request),
    /// Answers a request that a step has not admitted.
    Refusal(Request),
}

/// Gives cores to tasks in order of arrival, without preemption.
pub(crate) struct Processors {
    steal: Steal,
    has_core_affinity: bool,
    idle_cores: VecDeque<usize>,
    /// Indexed by core.
    stolen_intervals: Vec<StolenInterval>,
    pub run_queue: VecDeque<Task>,
}

impl Processors {
    pub fn new(core_count: usize, steal: Steal, has_core_affinity: bool) -> Self {
        Self {
            has_core_affinity,
            steal,
            idle_cores: (0..core_count).collect(),
            stolen_intervals: vec![StolenInterval::default(); core_count],
            run_queue: VecDeque::new(),
        }
    }

    pub fn release_core(&mut self, core: usize) {
        if self.has_core_affinity {
            self.idle_cores.push_front(core);
        } else {
            self.idle_cores.push_back(core);
        }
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
        let free_at = self.stolen_intervals[core].find_free_time(now, self.steal, rng);
        Some((task, core, free_at - now))
    }
}
