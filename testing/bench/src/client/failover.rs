//! Failover and hedging over the nodes of one member.

use std::pin::pin;
use std::time::Duration;

use futures::future::Either;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::timeout;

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
        let first_node = usize::from(first_node) % self.nodes.len();
        let mut first_attempt = pin!(self.try_node(first_node, request));
        let first_timeout = self.select_timeout(self.nodes.len() > 1);
        let silent_attempt = match timeout(first_timeout, first_attempt.as_mut()).await {
            Ok(Some(response)) => return handle_response(response),
            Ok(None) => None,
            Err(_) if self.nodes.len() == 1 => return self.nodes[first_node].disconnect(),
            Err(_) => Some(first_attempt),
        };
        // Boxed, so that the usual request neither allocates nor reserves memory for further attempts.
        Box::pin(self.try_other_nodes(first_node, silent_attempt, request, handle_response)).await;
    }

    /// Returns `None` after a failed connection or status 503.
    fn try_node(&self, node: usize, request: &Request) -> impl Future<Output = Option<Response>> {
        self.nodes[node].send_request(request).map(|result| {
            result
                .ok()
                .filter(|response| response.status != SERVICE_UNAVAILABLE)
        })
    }

    fn select_timeout(&self, may_hedge: bool) -> Duration {
        if may_hedge {
            self.hedge_delay
        } else {
            REQUEST_TIMEOUT
        }
    }

    /// Continues after the attempt at `first_node` has failed, or is still in flight as `silent_attempt`.
    async fn try_other_nodes(
        &self,
        first_node: usize,
        silent_attempt: Option<impl Future<Output = Option<Response>>>,
        request: &Request,
        mut handle_response: impl FnMut(Response),
    ) {
        let node_count = self.nodes.len();
        let mut untried_nodes = (1..node_count).map(|offset| (first_node + offset) % node_count);
        let add_node_index =
            |node: usize, attempt: Either<_, _>| async move { (node, attempt.await) };
        let mut attempts = FuturesUnordered::new();
        let mut silent_nodes = 0_u32;
        if let Some(attempt) = silent_attempt {
            silent_nodes |= 1 << first_node;
            attempts.push(add_node_index(first_node, Either::Left(attempt)));
        }
        let mut has_response = false;
        loop {
            if !has_response && let Some(node) = untried_nodes.next() {
                silent_nodes |= 1 << node;
                attempts.push(add_node_index(
                    node,
                    Either::Right(self.try_node(node, request)),
                ));
            }
            if attempts.is_empty() {
                return;
            }
            let may_hedge = !has_response && untried_nodes.len() > 0;
            match timeout(self.select_timeout(may_hedge), attempts.next()).await {
                Ok(Some((node, response))) => {
                    silent_nodes &= !(1 << node);
                    if let Some(response) = response {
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
