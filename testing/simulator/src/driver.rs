//! Runs a node's steps in virtual time, and adds up the CPU time of each.

use std::collections::BTreeMap;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::driver::{Executor, WakePacer, run_step};
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{self, MessageError};
use nilhaven_protocol::node::{Job, Node};
use nilhaven_protocol::time::{Micros, Now};
use nilhaven_protocol::timing::ThreadWaits;

use crate::costs::Costs;
use crate::{Frame, Request};

/// Something that waits for a node's next step.
pub(crate) enum Input {
    Connect(NodeId),
    Disconnect(NodeId),
    Message(Box<Frame>),
    Packet(NodeId, Vec<u8>),
}

/// What one step has produced.
#[derive(Default)]
pub(crate) struct StepOutput {
    pub frames: Vec<message::Frame>,
    pub outcomes: Vec<(Request, Outcome)>,
    /// The requests that an HTTP thread is to refuse as overloaded.
    pub refused_requests: Vec<Request>,
    /// The ID and the CPU time of each job for another thread.
    pub jobs: Vec<(u64, Micros)>,
    /// Without the costs of frames, which the cluster adds.
    pub cpu_time: Micros,
    /// The monotonic time of the next step.
    pub timeout: Micros,
    pub wake_interval: Micros,
}

pub(crate) struct Driver<N: Node> {
    pub node: N,
    pub costs: Costs,
    /// The events of past steps, for the caller to drain.
    pub events: Vec<N::Event>,
    jobs: BTreeMap<u64, Job<N::JobOutput>>,
    job_count: u64,
    job_outputs: Vec<N::JobOutput>,
}

impl<N: Node> Driver<N> {
    pub fn new(node: N, costs: Costs) -> Self {
        Self {
            node,
            costs,
            events: Vec::new(),
            jobs: BTreeMap::new(),
            job_count: 0,
            job_outputs: Vec::new(),
        }
    }

    /// Runs the job `job_id`, which got a core at the monotonic time `started_at`.
    pub fn run_job(&mut self, job_id: u64, started_at: Micros) {
        let job = self.jobs.remove(&job_id).expect("a job runs once");
        self.job_outputs.push((job.run)(started_at));
    }

    /// Runs one step.
    pub fn run_step(
        &mut self,
        inputs: Vec<Input>,
        waits: ThreadWaits,
        now: Now,
        output: &mut StepOutput,
    ) -> Result<(), MessageError> {
        let node = &mut self.node;
        for input in inputs {
            match input {
                Input::Connect(peer) => node.handle_connect(peer, now),
                Input::Disconnect(peer) => node.handle_disconnect(peer, now),
                Input::Message(frame) => {
                    node.handle_frame(frame.sender, &frame.message.encode(), now)?
                }
                Input::Packet(sender, bytes) => node.handle_frame(sender, &bytes, now)?,
            }
        }
        for job_output in self.job_outputs.drain(..) {
            node.handle_job_output(job_output, now);
        }
        let mut executor = VirtualThreads {
            costs: &self.costs,
            jobs: &mut self.jobs,
            job_count: &mut self.job_count,
            now,
            output,
        };
        run_step(node, &mut executor);
        output
            .frames
            .extend(std::iter::from_fn(|| self.node.poll_transmit()));
        self.events
            .extend(std::iter::from_fn(|| self.node.poll_event()));
        output.cpu_time += self.costs.get_wake_up_cost();
        self.node.observe_waits(waits);
        (output.timeout, output.wake_interval) =
            (self.node.get_timeout(), self.node.get_wake_interval());
        Ok(())
    }
}

/// Charges the jobs of one step, and keeps those for other threads.
struct VirtualThreads<'a, T> {
    costs: &'a Costs,
    jobs: &'a mut BTreeMap<u64, Job<T>>,
    job_count: &'a mut u64,
    now: Now,
    output: &'a mut StepOutput,
}

impl<T> Executor<T> for VirtualThreads<'_, T> {
    fn read_clocks(&self) -> Now {
        self.now
    }

    fn run_job(&mut self, job: Job<T>) -> T {
        self.output.cpu_time += self.costs.get_inline_job_cost(job.kind, job.item_count);
        (job.run)(self.now.monotonic)
    }

    fn spawn_job(&mut self, job: Job<T>) {
        *self.job_count += 1;
        let cost = self.costs.get_pool_job_cost(job.kind, job.item_count);
        self.output.jobs.push((*self.job_count, cost));
        self.jobs.insert(*self.job_count, job);
    }
}

/// The thread that runs a node's steps.
#[derive(Default)]
pub(crate) struct Thread {
    /// Whether a step runs or waits for a core.
    pub is_awake: bool,
    /// When the thread has finished its step and any sleep.
    pub ready_at: Micros,
    /// An input waits as long as the last step took, with its wait for a core.
    pub waits: ThreadWaits,
    pacer: WakePacer,
    wake_interval: Micros,
}

impl Thread {
    pub fn start_step(&mut self, now: Micros) {
        self.is_awake = true;
        self.pacer.observe_wake(self.wake_interval, now);
    }

    /// Takes the time at which the step is given a core.
    pub fn observe_core(&mut self, now: Micros) {
        self.waits.core = now.saturating_sub(self.pacer.get_wake_time());
    }

    /// Takes the end of a step, after which the node's next timer is due at the virtual time `timeout`.
    pub fn finish_step(&mut self, finished_at: Micros, wake_interval: Micros, timeout: Micros) {
        (self.is_awake, self.wake_interval) = (false, wake_interval);
        self.waits.input = finished_at - self.pacer.get_wake_time();
        self.ready_at = finished_at.max(self.pacer.get_sleep_end(timeout));
    }
}
