//! Random network conditions, partitions, disk faults and tunings.

use nilhaven_manifest::NodeId;
use nilhaven_protocol::message::{
    AcceptorMessage, CoordinatorMessage, Message, RecoveryReply, RecoveryRequest,
};
use nilhaven_protocol::time::{MILLISECOND, SECOND};
use nilhaven_protocol::tuning::Tuning;
use rand::RngExt as _;

use crate::{Conditions, DiskFault, Frame, SimulationRng};

/// Returns one of `options`, each with the same probability.
pub(crate) fn pick_one<T: Copy>(options: &[T], rng: &mut SimulationRng) -> T {
    options[rng.random_range(0..options.len())]
}

pub(crate) fn draw_conditions(rng: &mut SimulationRng) -> Conditions {
    Conditions {
        max_delay: pick_one(&[1, 5, 20], rng) * MILLISECOND,
        outlier_probability: pick_one(&[0.0, 0.005, 0.03, 0.1], rng),
        max_outlier_delay: pick_one(&[60 * MILLISECOND, SECOND / 2, 2 * SECOND], rng),
        straggler_probability: pick_one(&[0.0, 0.15, 0.3, 0.5], rng),
        loss_probability: pick_one(&[0.0, 0.0, 0.002, 0.02], rng),
        duplicate_probability: pick_one(&[0.0, 0.02, 0.1], rng),
    }
}

/// Nodes get different tunings, so that their steps and batches differ.
pub(crate) fn draw_tuning(rng: &mut SimulationRng) -> Tuning {
    Tuning {
        min_rotation_rate: 0,
        batch_interval_ms: pick_one(&[0, 8, 20], rng),
        token_cache_capacity: pick_one(&[0, 64, 64], rng),
        ..Tuning::default()
    }
}

pub(crate) fn draw_disk_fault(tolerates_bad_disk: bool, rng: &mut SimulationRng) -> DiskFault {
    use DiskFault::{Damaged, Moved, ProcessKilled, Replaced, Restored, TailLost, UnsyncedLost};
    if tolerates_bad_disk && rng.random_bool(0.7) {
        pick_one(&[Replaced, Replaced, Restored, Damaged, Moved, Moved], rng)
    } else {
        pick_one(&[UnsyncedLost, TailLost, ProcessKilled, ProcessKilled], rng)
    }
}

/// Replaces one byte after the first with a random byte, or with an extreme varint. Where the byte
/// was part of an integer, the frame often stays valid.
pub(crate) fn corrupt_frame(frame: &[u8], rng: &mut SimulationRng) -> Vec<u8> {
    const MAX_U32: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0x0f];
    const MAX_U64: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01];
    let start = rng.random_range(1..frame.len());
    let varint_length = frame[start..]
        .iter()
        .take_while(|&&byte| byte >= 0x80)
        .count()
        + 1;
    let random_byte = [rng.random()];
    let (replacement, length) = pick_one(
        &[
            (&random_byte[..], 1),
            (&[0], varint_length),
            (MAX_U32, varint_length),
            (MAX_U64, varint_length),
        ],
        rng,
    );
    [
        &frame[..start],
        replacement,
        &frame[frame.len().min(start + length)..],
    ]
    .concat()
}

/// A bitmap of protocol steps.
pub(crate) type Steps = u16;

const PHASE_1: Steps = 0b11;
const ACCEPT: Steps = 1 << 2;
const RECOVERY: Steps = 0xff << 3;
const PUBLISHING: Steps = 1 << 12;

/// Returns the bit of the protocol step that `frame` belongs to.
pub(crate) fn get_step(frame: &Frame) -> Steps {
    let bit = match &frame.message {
        Message::Acceptor(AcceptorMessage::Prepare(_)) => 0,
        Message::Coordinator(CoordinatorMessage::Promise(_)) => 1,
        Message::Acceptor(AcceptorMessage::Accept(_)) => 2,
        Message::Acceptor(AcceptorMessage::RecoveryRequest { request, .. }) => match request {
            RecoveryRequest::ReadEpoch => 3,
            RecoveryRequest::SyncEpoch(..)
            | RecoveryRequest::RevokeMarker(_)
            | RecoveryRequest::AnnounceEpoch(_) => 4,
            RecoveryRequest::Confirm(_) => 5,
            RecoveryRequest::Fence(_)
            | RecoveryRequest::ListBuckets
            | RecoveryRequest::ListBucketsFrom(_) => 6,
            RecoveryRequest::ReadValues { .. } => 7,
            RecoveryRequest::ReadWatermark => 8,
        },
        Message::Acceptor(AcceptorMessage::RecoveryReply { reply, .. }) => match reply {
            RecoveryReply::Epoch(_) => 9,
            _ => 10,
        },
        _ => 11,
    };
    1 << bit
}

/// Draws a step of Paxos or of recovery, most often the accept.
pub(crate) fn draw_step(rng: &mut SimulationRng) -> Steps {
    pick_one(&[ACCEPT, 1 << rng.random_range(0..=10)], rng)
}

/// Draws a step of recovery, most often round 2 or 3.
pub(crate) fn draw_recovery_step(rng: &mut SimulationRng) -> Steps {
    1 << pick_one(&[4, 5, rng.random_range(3..=10)], rng)
}

/// Holds the frames of some steps from some nodes to some others.
#[derive(Clone, Copy)]
pub(crate) struct Partition {
    senders: u64,
    receivers: u64,
    steps: Steps,
}

impl Partition {
    pub fn draw(nodes: &[NodeId], rng: &mut SimulationRng) -> Self {
        let (one_node, half) = (get_node_bit(pick_one(nodes, rng)), rng.random::<u64>());
        let (senders, receivers) = pick_one(
            &[
                (one_node, !one_node),
                (!one_node, one_node),
                (half, !half),
                (u64::MAX, half),
                (u64::MAX, half | rng.random::<u64>()),
            ],
            rng,
        );
        let steps = [
            Steps::MAX,
            PHASE_1,
            ACCEPT,
            ACCEPT,
            PHASE_1 | ACCEPT,
            RECOVERY | PUBLISHING,
            draw_step(rng),
        ];
        Self {
            senders,
            receivers,
            steps: pick_one(&steps, rng),
        }
    }

    fn contains_link(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.senders & get_node_bit(sender) != 0 && self.receivers & get_node_bit(receiver) != 0
    }

    pub fn holds_frame(&self, frame: &Frame) -> bool {
        self.contains_link(frame.sender, frame.receiver) && self.steps & get_step(frame) != 0
    }

    pub fn holds_packet(&self, sender: NodeId, receiver: NodeId) -> bool {
        self.contains_link(sender, receiver) && self.steps & PUBLISHING != 0
    }
}

fn get_node_bit(node: NodeId) -> u64 {
    match node {
        NodeId::Aggregator {
            aggregator,
            committee,
        } => 1 << (8 * committee + aggregator),
        NodeId::Member { member, node } => 1 << (32 + 2 * member.0 + u16::from(node)),
    }
}
