//! The shipped client's failover, on the load generator's own connections.

use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use futures::{Stream, StreamExt};
use http::Method;
use nilhaven_client::failover::{CallOptions, Disposition, NodePool, Probe, is_transient_status};
use nilhaven_client::{DEFAULT_PROBE_DELAY, RetryPolicy};
use tokio::time::timeout;

use super::{HttpVersion, NodeClient, Request, Response};
use crate::{BenchError, NodeEndpoint};

/// How long attempts continue after their call. It outlasts a typical pause, so late answers are checked too.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(8);
/// The `Retry-After` that nodes send with a transient error.
pub(crate) const RETRY_AFTER: Duration = Duration::from_secs(1);

pub(crate) struct MemberClient {
    pool: NodePool<NodeClient>,
    query_policy: RetryPolicy,
}

impl Probe for NodeClient {
    async fn probe_readiness(&self, timeout: Duration) -> Option<u16> {
        let request = Request::new(Method::GET, "/readyz", "");
        Some(self.fetch_response(&request, timeout).await.ok()?.status)
    }
}

impl Response {
    pub(crate) fn classify_status(&self) -> Disposition {
        if is_transient_status(self.status) {
            Disposition::Transient {
                retry_after: RETRY_AFTER,
            }
        } else {
            Disposition::Final
        }
    }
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
        // A hedge delay that outlasts a request disables hedges, which a failed probe would advance.
        let probe_delay = match hedge_delay > REQUEST_TIMEOUT {
            true => hedge_delay,
            false => DEFAULT_PROBE_DELAY,
        };
        Ok(Self {
            pool: NodePool::new(nodes.collect::<Result<_, _>>()?, probe_delay),
            query_policy: RetryPolicy {
                timeout: (hedge_delay * endpoints.len() as u32)
                    .clamp(RetryPolicy::FOR_QUERIES.timeout, REQUEST_TIMEOUT),
                hedge_delay,
            },
        })
    }

    /// Sends a query. A provisional refusal is its answer, as for a payment that cannot wait. `handle_response` gets
    /// the node that was tried first, which is also the return value.
    pub(crate) fn send_query<T>(
        &self,
        preferred_node: u8,
        request: &Request,
        parse_response: impl Fn(Response) -> (T, Disposition),
        handle_response: impl FnMut(T, u8),
    ) -> impl Future<Output = u8> {
        let options = CallOptions {
            policy: self.query_policy,
            is_query: true,
            provisional_retries: 0,
            preferred_node: Some(preferred_node.into()),
        };
        self.execute_call(options, request, parse_response, handle_response)
    }

    /// Sends a request on a report.
    pub(crate) async fn send_request(
        &self,
        preferred_node: u8,
        request: &Request,
        mut handle_response: impl FnMut(Response),
    ) {
        let options = CallOptions {
            policy: RetryPolicy::FOR_REPORTS,
            is_query: false,
            provisional_retries: 0,
            preferred_node: Some(preferred_node.into()),
        };
        let classify_response = |response: Response| {
            let disposition = response.classify_status();
            (response, disposition)
        };
        self.execute_call(options, request, classify_response, |response, _| {
            handle_response(response)
        })
        .await;
    }

    /// Calls `handle_response` for the call's result, and then for the responses to the attempts that are still in flight.
    async fn execute_call<T>(
        &self,
        options: CallOptions,
        request: &Request,
        parse_response: impl Fn(Response) -> (T, Disposition),
        mut handle_response: impl FnMut(T, u8),
    ) -> u8 {
        const UNSET: u8 = u8::MAX;
        let (first_node, parse_response) = (AtomicU8::new(UNSET), &parse_response);
        let mut completion = self
            .pool
            .execute_call(options, |index, node| {
                if first_node.load(Ordering::Relaxed) == UNSET {
                    first_node.store(index as u8, Ordering::Relaxed);
                }
                async move {
                    match node.send_request(request).await.map(parse_response) {
                        Ok((response, disposition)) => (Some(response), disposition),
                        Err(_) => (None, Disposition::NoResponse),
                    }
                }
            })
            .await;
        let first_node = first_node.load(Ordering::Relaxed);
        if let Some(response) = completion.result.flatten() {
            handle_response(response, first_node);
        }
        while completion.remaining.size_hint().0 > 0
            && let Ok(Some(result)) = timeout(REQUEST_TIMEOUT, completion.remaining.next()).await
        {
            if let Some(response) = result {
                handle_response(response, first_node);
            }
        }
        first_node
    }
}
