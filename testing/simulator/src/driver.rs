//! Drives a node in steps, as the server's driver does, and adds up the CPU time of each.
//!
//! No other file calls the [`Node`] trait or paces steps.

use std::collections::BTreeMap;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{self, MessageError};
use nilhaven_protocol::node::{Job, JobKind, Node};
use nilhaven_protocol::time::{Micros, Now};

use crate::costs::Costs;
use crate::{Frame, Request};

/// The most OPRF elements that a step processes itself.
const INLINE_ELEMENT_LIMIT: usize = 28;

/// How many elements a server's evaluation counts as.
const EVALUATION_WEIGHT: usize = 8;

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
    jobs: BTreeMap<u64, (Job<N::JobOutput>, Micros)>,
    job_count: u64,
    job_outputs: Vec<N::JobOutput>,
    /// The longest wait for a core among `job_outputs`.
    job_queue_time: Micros,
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
            job_queue_time: 0,
        }
    }

    /// Runs the job `job_id`, which got a core at the monotonic time `started_at`.
    pub fn run_job(&mut self, job_id: u64, started_at: Micros) {
        let (job, queued_at) = self.jobs.remove(&job_id).expect("a job runs once");
        if !job.is_bulk {
            self.job_queue_time = self.job_queue_time.max(started_at - queued_at);
        }
        self.job_outputs.push((job.run)(started_at));
    }

    /// Runs one step. `busy_time` is how long the previous one took, with its wait for a core.
    pub fn run_step(
        &mut self,
        inputs: Vec<Input>,
        busy_time: Micros,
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
        self.start_jobs(now, output);
        output
            .frames
            .extend(std::iter::from_fn(|| self.node.poll_transmit()));
        self.events
            .extend(std::iter::from_fn(|| self.node.poll_event()));
        output.cpu_time += self.costs.get_wake_up_cost();
        self.node
            .observe_queue_time(busy_time.max(std::mem::take(&mut self.job_queue_time)));
        (output.timeout, output.wake_interval) =
            (self.node.get_timeout(), self.node.get_wake_interval());
        Ok(())
    }

    fn start_jobs(&mut self, now: Now, output: &mut StepOutput) {
        let (mut has_input, mut inline_capacity) = (true, INLINE_ELEMENT_LIMIT);
        while std::mem::take(&mut has_input) {
            self.node.handle_timeout(now);
            while let Some(job) = self.node.poll_job() {
                let element_count = job.item_count
                    * if job.kind == JobKind::Evaluate {
                        EVALUATION_WEIGHT
                    } else {
                        1
                    };
                if job.is_bulk || job.kind == JobKind::Vote || element_count > inline_capacity {
                    let cost = self.costs.get_pool_job_cost(job.kind, job.item_count);
                    self.job_count += 1;
                    self.jobs.insert(self.job_count, (job, now.monotonic));
                    output.jobs.push((self.job_count, cost));
                    continue;
                }
                inline_capacity -= element_count;
                output.cpu_time += self.costs.get_inline_job_cost(job.kind, job.item_count);
                self.node.handle_job_output((job.run)(now.monotonic), now);
                has_input = true;
            }
        }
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
