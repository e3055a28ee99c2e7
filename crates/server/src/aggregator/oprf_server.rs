//! Evaluates blinded identifiers with this aggregator's key share.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::clock::read_monotonic;
use crate::{INLINE_ELEMENT_LIMIT, run_in_bulk_pool};
use nilhaven_crypto::oprf::{Element, KeyShare};
use nilhaven_manifest::{AggregatorSecrets, MemberId, NodeId};
use nilhaven_protocol::aggregator::{Quotas, Resource, Usage};
use nilhaven_protocol::consortium::Versions;
use nilhaven_protocol::message::{
    AggregatorMessage, Evaluate, Message, OutgoingFrame, Rejection, Urgency,
};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::aggregator::node::Node;

/// The most elements that wait for the bulk threads: about a second of their work.
const MAX_BULK_ELEMENTS: usize = 65_536;

/// The OPRF quotas. They have their own lock, so that no request waits for the coordinator.
struct Accounts {
    quotas: Quotas,
    versions: Versions<AggregatorSecrets>,
}

/// The key share, the members' quotas, and the queue of large requests.
pub struct OprfServer {
    key_share: KeyShare,
    /// Whether the share is the one that the manifest expects of this aggregator. Gateways check it
    /// for themselves, and do not use a server whose share is wrong.
    pub is_key_share_correct: bool,
    accounts: Mutex<Accounts>,
    bulk_capacity: Arc<Semaphore>,
}

impl OprfServer {
    pub fn new(key_share: KeyShare, aggregator: u8, versions: Versions<AggregatorSecrets>) -> Self {
        let public_keys = &versions.get_newest().manifest.oprf.public_keys;
        let is_key_share_correct =
            key_share.aggregator() == aggregator && key_share.matches(public_keys);
        if !is_key_share_correct {
            tracing::error!("the OPRF key share does not match the manifest; restore or repair it");
        }
        Self {
            key_share,
            is_key_share_correct,
            accounts: Mutex::new(Accounts {
                quotas: Quotas::default(),
                versions,
            }),
            bulk_capacity: Arc::new(Semaphore::new(MAX_BULK_ELEMENTS)),
        }
    }

    pub fn set_versions(&self, versions: Versions<AggregatorSecrets>) {
        self.accounts.lock().versions = versions;
    }

    /// See [`Quotas::take_usage`].
    pub fn take_usage(&self) -> Vec<(MemberId, Resource, Usage)> {
        self.accounts.lock().quotas.take_usage()
    }

    fn try_charge(&self, member: MemberId, request: &Evaluate) -> bool {
        let Accounts { quotas, versions } = &mut *self.accounts.lock();
        let (resource, element_count) = (request.allowance.into(), request.elements.len());
        quotas.try_charge(
            versions.get_newest(),
            member,
            resource,
            element_count,
            read_monotonic(),
        )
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
        let (request_id, element_count) = (request.request_id, request.elements.len());
        let queue_time = self.queue_time.load(Relaxed);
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
        if !self.oprf_server.try_charge(member, &request) {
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
