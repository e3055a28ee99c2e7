//! Schedules and runs the steps and jobs of nodes.

use nilhaven_manifest::NodeId;
use nilhaven_protocol::aggregator::AggregatorEvent;
use nilhaven_protocol::member::Outcome;
use nilhaven_protocol::message::{Outbox, Rejection};
use nilhaven_protocol::time::{MILLISECOND, Micros};
use rand::RngExt as _;

use super::{Answer, Cluster, Machine};
use crate::disk::INJECTED_ERROR_KIND;
use crate::driver::{Input, StepOutput};
use crate::network::Event;
use crate::process::Process;
use crate::processors::{Task, Work};
use crate::{Request, Violation};

/// The tick interval of [`Process::Registers`].
const TICK_INTERVAL: Micros = 40 * MILLISECOND;

impl Cluster {
    /// Makes the next step of `node` start after at most `delay`, or as soon as its thread is ready.
    pub(super) fn request_step(&mut self, node: NodeId, delay: Micros) {
        let now = self.network.now;
        let machine = self.get_machine(node);
        let wake_at = machine.thread.ready_at.max(now + delay);
        if !machine.thread.is_awake && wake_at < machine.wake_at {
            machine.wake_at = wake_at;
            self.schedule_event(node, wake_at - now, Event::Wake);
        }
    }

    pub(super) fn push_input(&mut self, node: NodeId, input: Input) {
        self.get_machine(node).inputs.push(input);
        // Without a CPU model, a random delay lets inputs share a step.
        let delay = if self.processors.is_empty() {
            self.network.rng.random_range(0..MILLISECOND)
        } else {
            0
        };
        self.request_step(node, delay);
    }

    pub(super) fn wake_node(&mut self, node: NodeId) {
        let now = self.network.now;
        if self.processors.is_empty() {
            self.run_step(node);
            return;
        }
        self.get_machine(node).thread.start_step(now);
        self.queue_task(node, Work::Step);
    }

    /// Makes the next step of `node` read `request`.
    pub(super) fn queue_request(&mut self, node: NodeId, request: Request) {
        if let Some(Process::Member(process)) = &mut self.get_machine(node).process {
            process.unread_requests.push(request);
            self.request_step(node, 0);
        }
    }

    /// Queues or refuses `request` on an HTTP thread, and returns the time that this takes.
    fn filter_request(&mut self, node: NodeId, request: Request) -> Micros {
        let now = self.read_clocks(node).monotonic;
        let Some(Process::Member(process)) = &mut self.get_machine(node).process else {
            return 0;
        };
        if process.read_request(request, now) {
            self.request_step(node, 0);
            return 0;
        }
        self.refuse_request(node, request)
    }

    /// Refuses `request` on an HTTP thread, and returns the time that this takes.
    fn refuse_request(&mut self, node: NodeId, request: Request) -> Micros {
        let duration = self.machines[&node].costs.get_refusal_cost();
        self.send_answer(request, Outcome::Rejected(Rejection::Overloaded), duration);
        duration
    }

    fn send_answer(&mut self, request: Request, outcome: Outcome, delay: Micros) {
        let result = self.checker.observe_outcome(request, &outcome);
        self.record_result(result);
        self.answers.push(Answer {
            request,
            outcome,
            sent_at: self.network.now + delay,
        });
    }

    pub(super) fn queue_task(&mut self, node: NodeId, work: Work) {
        let Machine {
            run,
            processors_index,
            ..
        } = *self.machines[&node];
        if let Some(processors) = self.processors.get_mut(processors_index) {
            processors.run_queue.push_back(Task { node, run, work });
            self.assign_cores(node, None);
        } else if let Work::Job(job_id, _) = work {
            let (delay, started_at) = (
                self.network.draw_delay() / 4,
                self.read_clocks(node).monotonic,
            );
            self.schedule_event(node, delay, Event::JobFinished { job_id, started_at });
        }
    }

    pub(super) fn assign_cores(&mut self, node: NodeId, released_core: Option<usize>) {
        let processors = &mut self.processors[self.machines[&node].processors_index];
        if let Some(core) = released_core {
            processors.release_core(core);
        }
        while let Some((task, core, delay)) =
            processors.assign_core(self.network.now, &mut self.network.rng)
        {
            if let Some(machine) = self
                .machines
                .get_mut(&task.node)
                .filter(|_| matches!(task.work, Work::Step))
            {
                machine.thread.observe_core(self.network.now);
            }
            self.network
                .schedule_event(task.node, None, delay, Event::TaskStarted { task, core });
        }
    }

    pub(super) fn run_task(&mut self, Task { node, run, work }: Task, core: usize) {
        let cpu_time = match work {
            _ if run != self.machines[&node].run => 0,
            Work::Step => self.run_step(node),
            Work::Request(request) => self.filter_request(node, request),
            Work::Refusal(request) => self.refuse_request(node, request),
            Work::Job(job_id, cpu_time) => {
                let started_at = self.read_clocks(node).monotonic;
                self.schedule_event(node, cpu_time, Event::JobFinished { job_id, started_at });
                cpu_time
            }
        };
        self.checker.statistics.cpu_time += cpu_time;
        self.network
            .schedule_event(node, None, cpu_time, Event::CoreReleased(core));
    }

    /// Runs a step of a member or aggregator node, and returns the time that it takes.
    pub(super) fn run_step(&mut self, node: NodeId) -> Micros {
        let mut output = StepOutput::default();
        let result = self.drive_process(node, &mut output);
        self.record_result(result);
        let packets = self.create_packets(node, output.frames);
        let (now, mut duration) = (self.network.now, 0);
        let timer_delay = (output.timeout)
            .saturating_sub(self.read_clocks(node).monotonic)
            .max(1);
        if !self.processors.is_empty() {
            let machine = self.get_machine(node);
            let send_times = packets
                .iter()
                .map(|packet| machine.costs.get_send_cost(packet.weight));
            duration = std::mem::take(&mut machine.receive_time)
                + output.cpu_time
                + send_times.sum::<Micros>();
            machine
                .thread
                .finish_step(now + duration, output.wake_interval, now + timer_delay);
        }
        self.request_step(node, timer_delay);
        self.observe_disk(node);
        self.send_packets(packets, duration);
        for (job_id, cpu_time) in output.jobs {
            self.queue_task(node, Work::Job(job_id, cpu_time));
        }
        for request in output.refused_requests {
            self.queue_task(node, Work::Refusal(request));
        }
        for (request, outcome) in output.outcomes {
            self.send_answer(request, outcome, duration);
        }
        duration
    }

    fn drive_process(&mut self, node: NodeId, output: &mut StepOutput) -> Result<(), Violation> {
        let now = self.read_clocks(node);
        let machine = self
            .machines
            .get_mut(&node)
            .expect("node is in the scenario");
        let (inputs, waits) = (std::mem::take(&mut machine.inputs), machine.thread.waits);
        match &mut machine.process {
            Some(Process::Member(process)) => {
                process.start_queries(now, output);
                process
                    .driver
                    .run_step(inputs, waits, now, output)
                    .map_err(Violation::from_error)?;
                let may_be_late =
                    !self.processors.is_empty() || self.network.now <= machine.paused_until;
                process.finish_queries(now.monotonic, may_be_late, output)?;
                if process.has_found_loss && !self.has_exceeded_fault_model {
                    return Err(Violation::FalseLoss(node));
                }
                Ok(())
            }
            Some(Process::Aggregator(driver)) => {
                machine.refusals.observe_inputs(
                    &inputs,
                    self.fixture.manifests[0].min_responders,
                    now.monotonic,
                );
                let takeover_count = driver.node.get_coordinator().takeover_count;
                driver
                    .run_step(inputs, waits, now, output)
                    .map_err(Violation::from_error)?;
                self.checker.statistics.takeover_count +=
                    driver.node.get_coordinator().takeover_count - takeover_count;
                std::mem::take(&mut driver.events)
                    .into_iter()
                    .try_for_each(|event| self.handle_aggregator_event(node, event))
            }
            _ => unreachable!("only a running node has steps"),
        }
    }

    fn handle_aggregator_event(
        &mut self,
        node: NodeId,
        event: AggregatorEvent,
    ) -> Result<(), Violation> {
        match event {
            AggregatorEvent::StoreFailed(error) => {
                self.replace_acceptor(node);
                if error.kind() != INJECTED_ERROR_KIND {
                    return Err(Violation::from_error(error));
                }
            }
            AggregatorEvent::LocalFrameRejected(error) => return Err(Violation::from_error(error)),
            AggregatorEvent::HoldersDisagree { suspects, .. } if self.alter_frame.is_none() => {
                return Err(Violation::FalseAccusation(format!("{suspects:?}")));
            }
            AggregatorEvent::HoldersDisagree { suspects, .. } => {
                self.suspected_holders.extend(suspects)
            }
            AggregatorEvent::AuditFailed(member) if self.alter_frame.is_none() => {
                return Err(Violation::FalseAccusation(format!("{member:?}")));
            }
            AggregatorEvent::AuditFailed(member) => drop(self.excluded_members.insert(member)),
            _ => {}
        }
        Ok(())
    }

    /// Handles an event of [`Process::Registers`], which has no steps.
    pub(super) fn handle_register_event(
        &mut self,
        node: NodeId,
        event: Event,
    ) -> Result<(), Violation> {
        let (now, mut outbox) = (self.read_clocks(node), Outbox::default());
        let process = self.get_register_process(node).expect("the node runs");
        let mut result = Ok(());
        match event {
            Event::Input(Input::Message(frame)) => {
                result = process.handle_frame(*frame, now.monotonic, &mut outbox)
            }
            Event::Wake => result = process.handle_tick(now, &mut outbox),
            Event::Synced { sequence, .. } => {
                process
                    .acceptor
                    .handle_synced(sequence, now.monotonic, &mut outbox)
            }
            _ => {}
        }
        process
            .proposer
            .observe_epoch(process.acceptor.get_state().usable_epoch);
        self.observe_disk(node);
        self.request_step(node, TICK_INTERVAL);
        self.send_frames(node, outbox.into_frames());
        result.map_err(Violation::from_error)
    }

    /// Counts a recovery that has just completed, and starts the sync of new writes.
    pub(super) fn observe_disk(&mut self, node: NodeId) {
        let is_voting = self.is_voting(node);
        let disk = &mut self
            .machines
            .get_mut(&node)
            .expect("node is in the scenario")
            .disk;
        if is_voting && !std::mem::replace(&mut disk.is_recovered, true) {
            self.checker.statistics.recovery_count += 1;
            self.checker.statistics.bad_disk_count += u64::from(std::mem::take(&mut disk.is_bad));
        }
        if let Some(sequence) = disk.start_sync() {
            let (open_count, delay) =
                (disk.open_count, disk.sync_delay + self.network.draw_delay());
            self.schedule_event(
                node,
                delay,
                Event::Synced {
                    open_count,
                    sequence,
                },
            );
        }
    }
}
