//! Makes single OPRF requests, and excludes servers whose key share is wrong.

use std::sync::Arc;

use crate::clock::read_monotonic;
use crate::{INLINE_ELEMENT_LIMIT, run_in_bulk_pool};
use nilhaven_crypto::Token;
use nilhaven_crypto::oprf::{Client, Element, PublicKeys, Verification};
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_manifest::NodeId;
use nilhaven_protocol::member::{AggregatorNode, Completion, KeyChecks, KeyState};
use nilhaven_protocol::message::{Allowance, Outbox, Rejection};
use nilhaven_protocol::time::Micros;
use parking_lot::Mutex;

use crate::member::exchange::Exchange;
use crate::member::token_cache::TokenCache;

/// How one OPRF request is made.
#[derive(Clone, Copy)]
pub struct RequestOptions {
    pub verification: Verification,
    pub allowance: Allowance,
    pub timeout_at: Micros,
}

/// The OPRF client of a member node.
pub struct OprfClient {
    exchange: Arc<Exchange>,
    client: Arc<Client>,
    /// Cleared when a server turns out to be wrong.
    unverified_tokens: Arc<TokenCache>,
    key_checks: Mutex<KeyChecks>,
}

impl OprfClient {
    pub fn new(
        exchange: Arc<Exchange>,
        public_keys: &PublicKeys,
        unverified_tokens: Arc<TokenCache>,
    ) -> Self {
        Self {
            exchange,
            client: Arc::new(Client::new(public_keys)),
            unverified_tokens,
            key_checks: Mutex::default(),
        }
    }

    pub fn handle_connect(&self, server: AggregatorNode) {
        self.key_checks.lock().add_server(server);
        self.send_canaries();
    }

    pub fn handle_disconnect(&self, server: AggregatorNode) {
        self.key_checks.lock().remove_server(server);
    }

    /// Sends the canaries that are due.
    pub fn send_canaries(&self) {
        let mut outbox = Outbox::default();
        self.key_checks.lock().send_canaries(
            &self.client,
            &mut rand::rng(),
            read_monotonic(),
            &mut outbox,
        );
        self.exchange.network.send_frames(outbox);
    }

    /// Checks the reply of `server` to `request_id`, if that was a canary.
    pub fn check_canary(&self, server: AggregatorNode, request_id: u64, elements: &[Element]) {
        let state = self.key_checks.lock().handle_reply(
            &self.client,
            server,
            request_id,
            elements,
            read_monotonic(),
        );
        if let Some(state) = state {
            self.set_key_state(server, state);
        }
    }

    fn set_key_state(&self, server: AggregatorNode, state: KeyState) {
        let previous = self
            .exchange
            .update_gateway(|gateway, _, _| gateway.set_key_state(server, state));
        if state == KeyState::Wrong && previous != KeyState::Wrong {
            tracing::error!(server = %NodeId::from(server), "excluding an OPRF server with a wrong key share");
            self.unverified_tokens.clear();
        }
    }

    /// Evaluates `identifiers` in one request. A server whose reply is wrong is excluded, and the
    /// request is made again without it.
    pub async fn evaluate(
        &self,
        identifiers: Arc<[NormalizedIdentifier]>,
        options: RequestOptions,
    ) -> Result<Vec<Token>, Rejection> {
        loop {
            let (blinds, elements) = self
                .run_client(&identifiers, move |client, inputs| {
                    client.blind(inputs, options.verification, &mut rand::rng())
                })
                .await;
            let completion = self.exchange.run_operation(|gateway, now, outbox| {
                gateway.start_evaluation(
                    elements,
                    options.allowance,
                    options.timeout_at,
                    now,
                    outbox,
                )
            });
            let Completion::Evaluated(partials) = completion.await else {
                unreachable!("an evaluation's ticket completes as an evaluation");
            };
            let partials = partials?;
            let result = self.run_client(&identifiers, move |client, inputs| {
                let evaluations: Vec<(u8, &[Element])> = partials
                    .iter()
                    .map(|(server, elements)| (server.aggregator, elements.as_slice()))
                    .collect();
                client
                    .finalize(&blinds, inputs, &evaluations)
                    .map_err(|error| {
                        let mut servers = partials.iter().map(|partial| partial.0);
                        servers.find(|server| Some(server.aggregator) == error.faulty_aggregator())
                    })
            });
            match result.await {
                Ok(tokens) => return Ok(tokens),
                Err(server) => {
                    let server = server.ok_or(Rejection::Unavailable)?;
                    self.key_checks
                        .lock()
                        .suspend_server(server, read_monotonic());
                    self.set_key_state(server, KeyState::Wrong);
                }
            }
        }
    }

    /// Runs curve arithmetic on `identifiers`: here if they are few, or else on the bulk threads.
    async fn run_client<T: Send + 'static>(
        &self,
        identifiers: &Arc<[NormalizedIdentifier]>,
        work: impl FnOnce(&Client, &[&[u8]]) -> T + Send + 'static,
    ) -> T {
        let is_inline = identifiers.len() <= INLINE_ELEMENT_LIMIT;
        let (client, identifiers) = (Arc::clone(&self.client), Arc::clone(identifiers));
        let work = move || {
            let inputs: Vec<&[u8]> = identifiers
                .iter()
                .map(NormalizedIdentifier::as_bytes)
                .collect();
            work(&client, &inputs)
        };
        if is_inline {
            work()
        } else {
            run_in_bulk_pool(work).await
        }
    }
}
