//! Failover and hedging over the nodes of one member.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};

use super::{HttpVersion, NodeClient, Request, Response};
use crate::{BenchError, NodeEndpoint};

/// How long a client waits after its last attempt. It outlasts a typical pause, so late answers are checked too.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);

/// The status of a node that cannot serve the request now.
const SERVICE_UNAVAILABLE: u16 = 503;

pub(crate) struct MemberClient {
    nodes: Vec<NodeClient>,
    hedge_delay: Duration,
}

impl MemberClient {
    pub(crate) fn new(
        endpoints: &[NodeEndpoint],
        version: HttpVersion,
        hedge_delay: Duration,
    ) -> Result<Self, BenchError> {
        let nodes = endpoints
            .iter()
            .map(|endpoint| NodeClient::new(endpoint, version));
        Ok(Self {
            nodes: nodes.collect::<Result<_, _>>()?,
            hedge_delay,
        })
    }

    /// Sends `request` to `first_node`. After a failed connection, status 503 or the hedge delay, sends it to the next
    /// node too, until one has responded or all have been tried. Calls `handle_response` for every response but 503,
    /// and returns when no attempt is in flight.
    pub(crate) async fn send_request(
        &self,
        first_node: u8,
        request: &Request,
        mut handle_response: impl FnMut(Response),
    ) {
        let node_count = self.nodes.len();
        let mut untried_nodes =
            (0..node_count).map(|offset| (usize::from(first_node) + offset) % node_count);
        let mut attempts = FuturesUnordered::new();
        let mut silent_nodes = 0_u32;
        let mut has_response = false;
        loop {
            if !has_response && let Some(node) = untried_nodes.next() {
                silent_nodes |= 1 << node;
                attempts.push(async move { (node, self.nodes[node].send_request(request).await) });
            }
            if attempts.is_empty() {
                return;
            }
            let may_hedge = !has_response && untried_nodes.len() > 0;
            let deadline = Instant::now()
                + if may_hedge {
                    self.hedge_delay
                } else {
                    REQUEST_TIMEOUT
                };
            match timeout_at(deadline, attempts.next()).await {
                Ok(Some((node, result))) => {
                    silent_nodes &= !(1 << node);
                    if let Some(response) = result
                        .ok()
                        .filter(|response| response.status != SERVICE_UNAVAILABLE)
                    {
                        has_response = true;
                        handle_response(response);
                    }
                }
                Err(_) if may_hedge => {}
                Ok(None) | Err(_) => break,
            }
        }
        // A host that lost power closes no connection, so a silent one must not be reused.
        for node in (0..node_count).filter(|node| silent_nodes & 1 << node != 0) {
            self.nodes[node].disconnect();
        }
    }
}
