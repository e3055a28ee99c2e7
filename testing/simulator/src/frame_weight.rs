//! How many real frames and bytes a simulated frame stands for, when a simulated query stands for several.

use foldhash::HashMap;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::message::{
    AcceptorMessage, AggregatorMessage, MemberMessage, Message, SiblingMessage,
};
use nilhaven_protocol::time::{MILLISECOND, Micros};

/// The bytes of a frame that do not depend on its number of queries, apart from a proposal's nonces.
const FIXED_BYTES: usize = 40;
/// The usual time within which the queries of one link share a frame (journal/design/simulator.md).
const MERGE_INTERVAL: f64 = 10.0 * MILLISECOND as f64;

/// The real traffic behind one simulated frame.
#[derive(Clone, Copy)]
pub(crate) struct FrameWeight {
    pub frame_count: f64,
    pub byte_count: f64,
}

impl FrameWeight {
    /// Returns the weight of a frame that stands only for itself.
    pub fn from_length(length: usize) -> Self {
        Self {
            frame_count: 1.0,
            byte_count: length as f64,
        }
    }
}

pub(crate) struct FrameWeigher {
    scale: f64,
    /// When each link last carried a message that a query, and no timer, has caused.
    query_times: HashMap<[NodeId; 2], Micros>,
}

impl FrameWeigher {
    pub fn new(scale: f64) -> Self {
        Self {
            scale,
            query_times: HashMap::default(),
        }
    }

    /// Weighs a frame of the query protocol that is sent at `now`.
    pub fn weigh_frame(&mut self, link: [NodeId; 2], bytes: &[u8], now: Micros) -> FrameWeight {
        let (mut has_query, mut fixed_length) = (false, FIXED_BYTES);
        for message in Message::decode_frame(link[0], link[1], bytes).flatten() {
            match message {
                Message::Member(MemberMessage::Evaluate(_) | MemberMessage::Submit(_))
                | Message::Aggregator(
                    AggregatorMessage::Evaluated { .. }
                    | AggregatorMessage::Shares(_)
                    | AggregatorMessage::Rejected { .. },
                )
                | Message::Sibling(SiblingMessage::Query(..) | SiblingMessage::Outcome(..)) => {
                    has_query = true
                }
                Message::Acceptor(AcceptorMessage::Accept(accept)) => {
                    let scoring = accept.proposal.basis.scoring.as_ref();
                    fixed_length += scoring.map_or(0, |scoring| size_of_val(&scoring.nonces[..]));
                }
                _ => {}
            }
        }
        let mut frame_count = 1.0;
        if has_query {
            // The expected number of merge intervals since the last such frame that hold one of `scale` queries.
            let previous = self.query_times.insert(link, now).unwrap_or_default();
            let interval_count = ((now - previous) as f64 / MERGE_INTERVAL).max(1.0);
            frame_count = interval_count * (1.0 - (1.0 - interval_count.recip()).powf(self.scale));
        }
        let fixed_length = fixed_length.min(bytes.len());
        FrameWeight {
            frame_count,
            byte_count: fixed_length as f64 * frame_count
                + (bytes.len() - fixed_length) as f64 * self.scale,
        }
    }
}
