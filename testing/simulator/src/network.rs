//! Virtual time, the event queue, and the links between nodes.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use nilhaven_manifest::NodeId;
use nilhaven_protocol::decision_store::Sequence;
use nilhaven_protocol::member::{AggregatorAddress, Ticket};
use nilhaven_protocol::message::{AcceptorMessage, Message};
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use rand::{RngExt as _, SeedableRng as _};

use crate::SimulationRng;
use crate::link_model::LinkModel;

/// A decoded frame on its way.
#[derive(Clone, Debug)]
pub struct Frame {
    /// The sender.
    pub sender: NodeId,
    /// The receiver.
    pub receiver: NodeId,
    /// The message.
    pub message: Message,
}

/// The behaviour of all links and disks. Each frame and sync is drawn independently.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// The longest usual delay.
    pub max_delay: Micros,
    /// The probability of a delay of up to `max_outlier_delay` instead.
    pub outlier_probability: f64,
    /// The longest unusual delay.
    pub max_outlier_delay: Micros,
    /// The probability that a prepare or an accept takes up to 2 s, or is lost. It splits votes
    /// without slowing recoveries down.
    pub straggler_probability: f64,
    /// The probability that a frame is lost.
    pub loss_probability: f64,
    /// The probability that a frame arrives twice.
    pub duplicate_probability: f64,
}

impl Conditions {
    /// Short delays, which still reorder frames, and no other fault.
    pub const FAULT_FREE: Self = Self {
        max_delay: 2 * MILLISECOND,
        outlier_probability: 0.0,
        max_outlier_delay: 0,
        straggler_probability: 0.0,
        loss_probability: 0.0,
        duplicate_probability: 0.0,
    };
}

/// Something that happens at one node. A `run` number discards the timers of an earlier process.
pub(crate) enum Event {
    Frame(Box<Frame>),
    Tick { run: u32 },
    Synced { run: u32, sequence: Sequence },
    Connected(AggregatorAddress),
    Timeout(Ticket),
}

struct Scheduled {
    /// The time, and the order among events of one time.
    position: (Micros, u64),
    node: NodeId,
    event: Event,
}

impl Ord for Scheduled {
    fn cmp(&self, other: &Self) -> Ordering {
        other.position.cmp(&self.position)
    }
}

impl PartialOrd for Scheduled {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Scheduled {
    fn eq(&self, other: &Self) -> bool {
        self.position == other.position
    }
}

impl Eq for Scheduled {}

/// Selects the frames that a partition holds back.
pub(crate) type Filter = Box<dyn Fn(&Frame) -> bool>;

pub(crate) struct Network {
    pub now: Micros,
    pub rng: SimulationRng,
    pub conditions: Conditions,
    /// Replaces `conditions` for frames.
    pub link_model: Option<LinkModel>,
    queue: BinaryHeap<Scheduled>,
    event_count: u64,
    filter: Filter,
    pub held: Vec<Frame>,
}

impl Network {
    pub fn new(seed: u64) -> Self {
        Self {
            now: 0,
            rng: SimulationRng::seed_from_u64(seed),
            conditions: Conditions::FAULT_FREE,
            link_model: None,
            queue: BinaryHeap::new(),
            event_count: 0,
            filter: Box::new(|_| false),
            held: Vec::new(),
        }
    }

    pub fn schedule_event(&mut self, node: NodeId, delay: Micros, event: Event) {
        self.event_count += 1;
        self.queue.push(Scheduled {
            position: (self.now + delay, self.event_count),
            node,
            event,
        });
    }

    /// Schedules `event` after a delay drawn from the conditions.
    pub fn schedule_delayed(&mut self, node: NodeId, event: Event) {
        let max_delay = if self.rng.random_bool(self.conditions.outlier_probability) {
            self.conditions.max_outlier_delay
        } else {
            self.conditions.max_delay
        };
        let delay = self.rng.random_range(0..=max_delay);
        self.schedule_event(node, delay, event);
    }

    pub fn send_frame(&mut self, frame: Frame) {
        if let Some(model) = &mut self.link_model {
            let delay = model.draw_delay(&frame, self.now, &mut self.rng);
            return self.schedule_event(frame.receiver, delay, Event::Frame(Box::new(frame)));
        }
        if self.rng.random_bool(self.conditions.duplicate_probability) {
            self.send_frame(frame.clone());
        }
        let is_paxos_request = matches!(
            frame.message,
            Message::Acceptor(AcceptorMessage::Prepare(_) | AcceptorMessage::Accept(_))
        );
        if is_paxos_request && self.rng.random_bool(self.conditions.straggler_probability) {
            if self.rng.random_bool(0.7) {
                let delay = self.rng.random_range(0..2 * SECOND);
                self.schedule_event(frame.receiver, delay, Event::Frame(Box::new(frame)));
            }
        } else if !self.rng.random_bool(self.conditions.loss_probability) {
            self.schedule_delayed(frame.receiver, Event::Frame(Box::new(frame)));
        }
    }

    /// Replaces the filter, and sends the held frames again.
    pub fn set_filter(&mut self, filter: Filter) {
        self.filter = filter;
        for frame in std::mem::take(&mut self.held) {
            let (receiver, event) = (frame.receiver, Event::Frame(Box::new(frame)));
            match self.link_model {
                Some(_) => self.schedule_event(receiver, 0, event),
                None => self.schedule_delayed(receiver, event),
            }
        }
    }

    /// Advances to the next event and returns it, or advances to `deadline` if that is earlier.
    pub fn pop_event(&mut self, deadline: Micros) -> Option<(NodeId, Event)> {
        while self
            .queue
            .peek()
            .is_some_and(|next| next.position.0 <= deadline)
        {
            let next = self.queue.pop()?;
            self.now = next.position.0;
            match next.event {
                Event::Frame(frame) if (self.filter)(&frame) => self.held.push(*frame),
                event => return Some((next.node, event)),
            }
        }
        self.now = self.now.max(deadline);
        None
    }
}
