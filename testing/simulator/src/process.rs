//! What runs on a simulated machine.

use std::collections::{BTreeMap, VecDeque};
use std::io;

use nilhaven_protocol::aggregator::{Acceptor, AggregatorNode, Proposer};
use nilhaven_protocol::fence::{FenceEvent, FenceTag};
use nilhaven_protocol::member::{
    AggregatorAddress, LOG_RECORD_INTERVAL, LogRecord, MemberEvent, MemberNode, Outcome, Ticket,
};
use nilhaven_protocol::message::{AcceptorMessage, CoordinatorMessage, Message, Outbox, Rejection};
use nilhaven_protocol::node::Node as _;
use nilhaven_protocol::time::{Micros, Now};
use nilhaven_protocol::timing::GATEWAY_TIMEOUT;

use crate::costs::Costs;
use crate::disk::SimulatedStore;
use crate::driver::{Driver, StepOutput};
use crate::{Frame, Request, Violation};

pub(crate) enum Process {
    Registers(Box<RegisterProcess>),
    Aggregator(Box<Driver<AggregatorNode<SimulatedStore>>>),
    Member(Box<MemberProcess>),
}

/// A member node with its clients' requests.
pub(crate) struct MemberProcess {
    pub driver: Driver<MemberNode>,
    /// The tags that the node has read of its fence, and when its last complete read started.
    pub fence: (Vec<FenceTag>, Option<Micros>),
    /// The requests that the next step reads.
    pub unread_requests: Vec<Request>,
    /// The requests that have passed the admission filter, and when they were read.
    queued_requests: VecDeque<(Request, Micros)>,
    /// The request of each query in flight, and when it was read.
    requests: BTreeMap<Ticket, (Request, Micros)>,
    /// What the node's file holds.
    pub log_record: LogRecord,
    next_save_at: Micros,
    /// Whether the node has found that a committee may have lost values.
    pub has_found_loss: bool,
}

impl MemberProcess {
    pub fn new(
        mut node: MemberNode,
        log_record: LogRecord,
        node_count: usize,
        costs: Costs,
    ) -> Self {
        node.restore_log_record(log_record.clone(), node_count);
        Self {
            log_record,
            next_save_at: 0,
            has_found_loss: false,
            driver: Driver::new(node, costs),
            fence: Default::default(),
            unread_requests: Vec::new(),
            queued_requests: VecDeque::new(),
            requests: BTreeMap::new(),
        }
    }

    /// Queues `request` for a step, or returns false if the admission filter refuses it.
    pub fn read_request(&mut self, request: Request, now: Micros) -> bool {
        let filter = self.driver.node.get_admission_filter();
        let has_passed = match request.is_background {
            true => filter.pass_background_query(request.count_identifiers(), now),
            false => filter.pass_query(),
        };
        self.queued_requests
            .extend(has_passed.then_some((request, now)));
        has_passed
    }

    pub fn start_queries(&mut self, now: Now, output: &mut StepOutput) {
        let mut refused = std::mem::take(&mut self.unread_requests);
        refused.retain(|&request| !self.read_request(request, now.monotonic));
        let Driver { node, costs, .. } = &mut self.driver;
        let mut started_count = 0;
        while started_count < costs.get_step_query_limit()
            && let Some((request, received_at)) = self.queued_requests.pop_front()
        {
            if request.is_background || node.admit_query(received_at, now.monotonic) {
                output.cpu_time += costs.get_query_cost();
                let ticket = node.start_query(request.create_query(), received_at, now);
                self.requests.insert(ticket, (request, received_at));
                started_count += 1;
            } else {
                refused.push(request);
            }
        }
        if costs.has_http_threads() {
            output.refused_requests.append(&mut refused);
        }
        for request in refused {
            output.cpu_time += costs.get_refusal_cost();
            let outcome = Outcome::Rejected(Rejection::Overloaded);
            output.outcomes.push((request, outcome));
        }
    }

    /// Collects the outcomes of a step. A query may be late only in the step that ends a pause.
    pub fn finish_queries(
        &mut self,
        now: Micros,
        may_be_late: bool,
        output: &mut StepOutput,
    ) -> Result<(), Violation> {
        if !self.queued_requests.is_empty() {
            output.timeout = now;
        }
        let is_urgent = |event| matches!(event, &MemberEvent::LogRecordChanged);
        if self.driver.events.iter().any(is_urgent) || now >= self.next_save_at {
            self.log_record = self.driver.node.create_log_record(now);
            self.driver.node.handle_saved_log_record(&self.log_record);
            // The save may have released queries, or made pings due.
            let has_work = self.driver.node.has_queries() || self.driver.node.get_timeout() == 0;
            if self.driver.events.iter().any(is_urgent) && has_work {
                output.timeout = now;
            }
            self.next_save_at = now + LOG_RECORD_INTERVAL;
        }
        let find_overdue = |requests: &BTreeMap<_, (Request, Micros)>, timeout| {
            let (request, received_at) = requests.values().next()?;
            (now >= received_at + timeout).then_some(Violation::MissedDeadline(request.key))
        };
        let mut violation =
            find_overdue(&self.requests, GATEWAY_TIMEOUT + 1).filter(|_| !may_be_late);
        for event in self.driver.events.drain(..) {
            match event {
                MemberEvent::QueryFinished(ticket, outcome) => {
                    let (request, _) = self.requests.remove(&ticket).expect("a query ends once");
                    output.outcomes.push((request, outcome));
                }
                MemberEvent::ValuesLost(_) => self.has_found_loss = true,
                MemberEvent::Fence(FenceEvent::TagsChanged(tags)) => {
                    self.fence.0 = Vec::from_iter(tags)
                }
                MemberEvent::Fence(FenceEvent::ReadCompleted(time)) => self.fence.1 = Some(time),
                MemberEvent::ServerExcluded(server) => {
                    violation = Some(Violation::FalseAccusation(format!("{server:?}")))
                }
                _ => {}
            }
        }
        violation
            .or(find_overdue(&self.requests, GATEWAY_TIMEOUT))
            .map_or(Ok(()), Err)
    }
}

/// A proposer and an acceptor without the rest of their node: see [`crate::Mode::Registers`].
pub(crate) struct RegisterProcess {
    pub proposer: Proposer,
    pub acceptor: Acceptor<SimulatedStore>,
    /// Whether the proposer's timers fire late, so that it still counts very old promises.
    pub is_timer_stalled: bool,
}

impl RegisterProcess {
    pub fn handle_frame(
        &mut self,
        frame: Frame,
        now: Micros,
        outbox: &mut Outbox,
    ) -> io::Result<()> {
        let sender =
            AggregatorAddress::from_node_id(frame.sender).expect("there are no member nodes");
        match frame.message {
            Message::Acceptor(message) => {
                if let AcceptorMessage::Prepare(prepare) = &message {
                    self.proposer.observe_ballot(prepare.ballot);
                }
                if let Some(page) = self.acceptor.handle_message(sender, message, now, outbox)? {
                    page.read_and_send(outbox)?;
                }
            }
            Message::Coordinator(CoordinatorMessage::Promise(promise)) => {
                self.proposer
                    .handle_promise(sender.aggregator, promise, now, outbox);
            }
            message => unreachable!("no proposer or acceptor sends {message:?} to an aggregator"),
        }
        Ok(())
    }

    pub fn handle_tick(&mut self, now: Now, outbox: &mut Outbox) -> io::Result<()> {
        if !self.is_timer_stalled && self.proposer.handle_tick(0, now.monotonic) {
            self.proposer.send_prepares(now.monotonic, outbox);
        }
        // The node's own clock, with no median, is the worst case for safety.
        self.acceptor
            .handle_tick(now.monotonic, Some(now.unix_ms.into()), outbox)
    }
}
