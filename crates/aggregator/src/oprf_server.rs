//! Evaluates blinded identifiers with this aggregator's key share.

use std::sync::Arc;

use nilhaven_crypto::oprf::{Element, KeyShare, PublicKeys};
use nilhaven_manifest::{MemberId, NodeId};
use nilhaven_node::clock::read_monotonic;
use nilhaven_node::{INLINE_ELEMENT_LIMIT, run_in_bulk_pool};
use nilhaven_protocol::message::{
    AggregatorMessage, Evaluate, Message, OutgoingFrame, Rejection, Urgency,
};
use tokio::sync::Semaphore;

use crate::node::Node;

/// The most elements that wait for the bulk threads: about a second of their work.
const MAX_BULK_ELEMENTS: usize = 65_536;

/// The key share, and the queue of large requests.
pub struct OprfServer {
    key_share: KeyShare,
    /// Whether the share is the one that the manifest expects of this aggregator. Gateways check it
    /// for themselves, and do not use a server whose share is wrong.
    pub is_key_share_correct: bool,
    bulk_capacity: Arc<Semaphore>,
}

impl OprfServer {
    pub fn new(key_share: KeyShare, aggregator: u8, public_keys: &PublicKeys) -> Self {
        let is_key_share_correct =
            key_share.aggregator() == aggregator && key_share.matches(public_keys);
        if !is_key_share_correct {
            tracing::error!("the OPRF key share does not match the manifest; restore or repair it");
        }
        Self {
            key_share,
            is_key_share_correct,
            bulk_capacity: Arc::new(Semaphore::new(MAX_BULK_ELEMENTS)),
        }
    }

    fn evaluate(&self, request: &Evaluate) -> Result<Vec<Element>, Rejection> {
        if read_monotonic() >= request.expires_at {
            return Err(Rejection::Overloaded);
        }
        self.key_share.evaluate(&request.elements).map_err(|error| {
            tracing::debug!(%error, "refusing an OPRF request");
            Rejection::Unavailable
        })
    }
}

impl Node {
    /// Answers an OPRF request of `gateway`, a node of `member`.
    pub fn handle_evaluate(self: &Arc<Self>, member: MemberId, gateway: NodeId, request: Evaluate) {
        let request_id = request.request_id;
        let (resource, element_count) = (request.allowance.into(), request.elements.len());
        let (is_granted, queue_time) = {
            let mut coordinator = self.coordinator.lock();
            (
                coordinator.try_charge(member, resource, element_count, read_monotonic()),
                coordinator.get_queue_time(),
            )
        };
        let send_reply = move |node: &Self, result| {
            let reply = AggregatorMessage::Evaluated {
                request_id,
                result,
                queue_time,
            };
            node.send_frame(OutgoingFrame {
                destination: gateway,
                bytes: Message::from(reply).encode(),
                urgency: Urgency::Paced,
            });
        };
        if !is_granted {
            return send_reply(self, Err(Rejection::QuotaExceeded));
        }
        if element_count <= INLINE_ELEMENT_LIMIT {
            return send_reply(self, self.oprf_server.evaluate(&request));
        }
        let capacity = Arc::clone(&self.oprf_server.bulk_capacity);
        let Ok(permit) = capacity.try_acquire_many_owned(element_count as u32) else {
            return send_reply(self, Err(Rejection::Overloaded));
        };
        let node = Arc::clone(self);
        tokio::spawn(run_in_bulk_pool(move || {
            send_reply(&node, node.oprf_server.evaluate(&request));
            drop(permit);
        }));
    }
}
