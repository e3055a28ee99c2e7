//! Virtual time, the event queue, and the links between nodes.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use foldhash::HashMap;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::decision_store::Sequence;
use nilhaven_protocol::message::{AcceptorMessage, Message};
use nilhaven_protocol::time::{MILLISECOND, Micros, SECOND};
use rand::{RngExt as _, SeedableRng as _};

use crate::SimulationRng;
use crate::cluster::PublishingInput;
use crate::driver::Input;
use crate::frame_weight::FrameWeight;
use crate::link_model::{LinkModel, Progress, Segment};
use crate::processors::Task;

/// One decoded message on its way.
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

/// One of the two connections between a pair of nodes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Channel {
    Query,
    Publishing,
}

/// A whole frame on an ordered connection.
pub(crate) struct Packet {
    /// The sender and the receiver.
    pub link: [NodeId; 2],
    pub channel: Channel,
    pub bytes: Vec<u8>,
    pub weight: FrameWeight,
}

/// Something that happens at one node.
pub(crate) enum Event {
    Input(Input),
    Packet(Packet),
    /// A frame reaches a network interface. The network handles it itself.
    Segment(Segment),
    Publishing(PublishingInput),
    Wake,
    Synced {
        open_count: u32,
        sequence: Sequence,
    },
    JobFinished {
        job_id: u64,
        started_at: Micros,
    },
    TaskStarted {
        task: Task,
        core: usize,
    },
    CoreReleased(usize),
}

struct Scheduled {
    /// The time, and the order among events of one time.
    position: (Micros, u64),
    node: NodeId,
    /// The only process of `node` that may get the event.
    run: Option<u32>,
    event: Box<Event>,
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

/// The same for packets, by sender and receiver.
pub(crate) type LinkFilter = Box<dyn Fn(NodeId, NodeId) -> bool>;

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
    link_filter: LinkFilter,
    pub held_packets: Vec<(NodeId, Option<u32>, Event)>,
    /// When the last packet on each connection arrives, without a link model.
    last_arrivals: HashMap<([NodeId; 2], Channel), Micros>,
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
            link_filter: Box::new(|_, _| false),
            held_packets: Vec::new(),
            last_arrivals: HashMap::default(),
        }
    }

    pub fn schedule_event(&mut self, node: NodeId, run: Option<u32>, delay: Micros, event: Event) {
        self.event_count += 1;
        self.queue.push(Scheduled {
            position: (self.now + delay, self.event_count),
            node,
            run,
            event: event.into(),
        });
    }

    /// Draws a delay from the conditions.
    pub fn draw_delay(&mut self) -> Micros {
        let max_delay = if self.rng.random_bool(self.conditions.outlier_probability) {
            self.conditions.max_outlier_delay
        } else {
            self.conditions.max_delay
        };
        self.rng.random_range(0..=max_delay)
    }

    /// Sends `packet` after `delay` to the process `run` of its receiver.
    pub fn send_packet(&mut self, packet: Packet, run: u32, delay: Micros) {
        let Packet { link, channel, .. } = packet;
        if let Some(model) = &mut self.link_model {
            let segment = model.create_segment(packet, run);
            return self.schedule_event(link[1], None, delay, Event::Segment(segment));
        }
        let arrival = self.now + delay + self.draw_delay();
        let last_arrival = self.last_arrivals.entry((link, channel)).or_default();
        *last_arrival = arrival.max(*last_arrival);
        let delay = *last_arrival - self.now;
        self.schedule_event(link[1], Some(run), delay, Event::Packet(packet));
    }

    fn advance_segment(&mut self, segment: Segment) {
        let model = self
            .link_model
            .as_mut()
            .expect("only a link model creates segments");
        let receiver = segment.packet.link[1];
        match model.advance_segment(segment, self.now, &mut self.rng) {
            Progress::Forwarded(segment, time) => {
                self.schedule_event(receiver, None, time - self.now, Event::Segment(segment))
            }
            Progress::Received(segments, time) => {
                for segment in segments {
                    let event = Event::Packet(segment.packet);
                    self.schedule_event(receiver, Some(segment.run), time - self.now, event);
                }
            }
        }
    }

    fn schedule_frame(&mut self, frame: Frame, delay: Micros) {
        self.schedule_event(
            frame.receiver,
            None,
            delay,
            Event::Input(Input::Message(frame.into())),
        );
    }

    /// Sends `frame`, which may be lost, duplicated, reordered, or reach a later process.
    pub fn send_frame(&mut self, frame: Frame) {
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
                self.schedule_frame(frame, delay);
            }
        } else if !self.rng.random_bool(self.conditions.loss_probability) {
            let delay = self.draw_delay();
            self.schedule_frame(frame, delay);
        }
    }

    /// Replaces the filter, and sends the held frames again.
    pub fn set_filter(&mut self, filter: Filter) {
        self.filter = filter;
        for frame in std::mem::take(&mut self.held) {
            let delay = self.draw_delay();
            self.schedule_frame(frame, delay);
        }
    }

    /// Replaces the link filter, and delivers the held packets at once.
    pub fn set_link_filter(&mut self, filter: LinkFilter) {
        self.link_filter = filter;
        for (node, run, event) in std::mem::take(&mut self.held_packets) {
            self.schedule_event(node, run, 0, event);
        }
    }

    /// Advances to the next event and returns it, or advances to `deadline` if that is earlier.
    pub fn pop_event(&mut self, deadline: Micros) -> Option<(NodeId, Option<u32>, Event)> {
        while self
            .queue
            .peek()
            .is_some_and(|next| next.position.0 <= deadline)
        {
            let next = self.queue.pop()?;
            self.now = next.position.0;
            match *next.event {
                Event::Segment(segment) => self.advance_segment(segment),
                Event::Input(Input::Message(frame)) if (self.filter)(&frame) => {
                    self.held.push(*frame)
                }
                Event::Packet(packet) if (self.link_filter)(packet.link[0], next.node) => self
                    .held_packets
                    .push((next.node, next.run, Event::Packet(packet))),
                event => return Some((next.node, next.run, event)),
            }
        }
        self.now = self.now.max(deadline);
        None
    }
}
