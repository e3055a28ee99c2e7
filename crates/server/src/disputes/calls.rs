//! Matches the relays' replies to a member node's requests.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use nilhaven_disputes::{MAX_LIST_LENGTH, Reply, Request, encode_frame};
use nilhaven_manifest::NodeId;
use nilhaven_publishing::{FrameError, RELAY_COMMITTEE};
use nilhaven_transport::Endpoint;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{DisputeHandler, decode_frame};

const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// The requests in flight, by relay and request ID.
#[derive(Default)]
pub struct RelayCalls(Mutex<HashMap<(NodeId, u64), oneshot::Sender<Reply>>>);

impl RelayCalls {
    /// Creates the handler that completes the calls.
    pub fn create_handler(self: Arc<Self>) -> DisputeHandler {
        Box::new(move |sender, frame| {
            let reply: Reply = decode_frame(frame)?;
            let lengths = [
                reply.notices.len(),
                reply.missing_votes.len(),
                reply.inquiries.len(),
            ];
            if lengths.iter().any(|&length| length > MAX_LIST_LENGTH) {
                return Err(FrameError::Invalid("a list of disputes is too long"));
            }
            if let Some(caller) = self.0.lock().remove(&(sender, reply.request_id)) {
                let _ = caller.send(reply);
            }
            Ok(None)
        })
    }

    /// Sends `request` to the relay of `aggregator`. Returns `None` unless it replies in time.
    pub async fn call_relay(
        &self,
        endpoint: &Endpoint,
        aggregator: u8,
        mut request: Request,
    ) -> Option<Reply> {
        let relay = NodeId::Aggregator {
            aggregator,
            committee: RELAY_COMMITTEE,
        };
        request.request_id = rand::random();
        let (caller, reply) = oneshot::channel();
        {
            let mut calls = self.0.lock();
            calls.retain(|_, caller| !caller.is_closed());
            calls.insert((relay, request.request_id), caller);
        }
        if !endpoint.send(relay, encode_frame(&request).into()) {
            return None;
        }
        tokio::time::timeout(REPLY_TIMEOUT, reply).await.ok()?.ok()
    }
}
