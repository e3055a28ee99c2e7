//! Turns identifiers into tokens through the threshold OPRF.

use std::sync::Arc;

use futures::future::try_join_all;
use nilhaven_crypto::Token;
use nilhaven_crypto::oprf::{Client, Element, PublicKeys, Verification};
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_manifest::NodeId;
use nilhaven_node::clock::{convert_to_instant, read_monotonic};
use nilhaven_node::{INLINE_ELEMENT_LIMIT, run_in_bulk_pool};
use nilhaven_protocol::member::{AggregatorNode, Completion, KeyChecks, KeyState};
use nilhaven_protocol::message::{Allowance, MAX_ELEMENTS, Outbox, Rejection};
use nilhaven_protocol::time::Micros;
use nilhaven_protocol::tuning::Tuning;
use parking_lot::Mutex;

use crate::exchange::Exchange;
use crate::token_cache::{Lookup, TokenCache};

/// The identifiers in one OPRF request, which leaves room for the check element.
const CHUNK_SIZE: usize = MAX_ELEMENTS / 2;
/// Enough for the identifiers that are being reported many times a second.
const REPORT_CACHE_CAPACITY: usize = 1_024;

/// How one OPRF request is made.
#[derive(Clone, Copy)]
struct RequestOptions {
    verification: Verification,
    allowance: Allowance,
    timeout_at: Micros,
}

/// The OPRF client of a member node.
pub struct Tokenizer {
    exchange: Arc<Exchange>,
    client: Arc<Client>,
    /// The tokens of queries, of which only a sample is verified.
    query_cache: TokenCache,
    /// The tokens of reports, all verified.
    report_cache: TokenCache,
    key_checks: Mutex<KeyChecks>,
}

impl Tokenizer {
    pub fn new(exchange: Arc<Exchange>, public_keys: &PublicKeys, tuning: &Tuning) -> Self {
        Self {
            exchange,
            client: Arc::new(Client::new(public_keys)),
            query_cache: TokenCache::new(tuning.token_cache_capacity as usize),
            report_cache: TokenCache::new(REPORT_CACHE_CAPACITY),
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
            self.query_cache.clear();
        }
    }

    /// Returns the tokens of a query's identifiers, from the cache where possible.
    pub async fn get_query_tokens(
        &self,
        identifiers: &[NormalizedIdentifier],
        timeout_at: Micros,
    ) -> Result<Vec<Token>, Rejection> {
        let verification = KeyChecks::sample_verification(&mut rand::rng());
        let options = RequestOptions {
            verification,
            allowance: Allowance::Live,
            timeout_at,
        };
        self.get_tokens(&self.query_cache, identifiers, options)
            .await
    }

    /// Returns the tokens of reported identifiers. A wrong token would hide a report for ever, so every
    /// evaluation is verified.
    pub async fn get_report_tokens(
        &self,
        identifiers: &[NormalizedIdentifier],
        allowance: Allowance,
        timeout_at: Micros,
    ) -> Result<Vec<Token>, Rejection> {
        let options = RequestOptions {
            verification: Verification::Checked,
            allowance,
            timeout_at,
        };
        if allowance == Allowance::Live && identifiers.len() <= INLINE_ELEMENT_LIMIT {
            return self
                .get_tokens(&self.report_cache, identifiers, options)
                .await;
        }
        let evaluations = identifiers
            .chunks(CHUNK_SIZE)
            .map(|chunk| self.evaluate(chunk.into(), options));
        Ok(try_join_all(evaluations).await?.concat())
    }

    async fn get_tokens(
        &self,
        cache: &TokenCache,
        identifiers: &[NormalizedIdentifier],
        options: RequestOptions,
    ) -> Result<Vec<Token>, Rejection> {
        let mut tokens = vec![None; identifiers.len()];
        // A second pass is needed only if another request's evaluation has failed.
        while tokens.contains(&None) {
            let (mut claims, mut pending) = (Vec::new(), Vec::new());
            for (index, identifier) in identifiers.iter().enumerate() {
                match tokens[index].map_or_else(|| cache.look_up(identifier), Lookup::Hit) {
                    Lookup::Hit(token) => tokens[index] = Some(token),
                    Lookup::Pending(receiver) => pending.push((index, receiver)),
                    Lookup::Miss(claim) => claims.push((index, claim)),
                }
            }
            if !claims.is_empty() {
                let inputs = claims
                    .iter()
                    .map(|(_, claim)| claim.identifier.clone())
                    .collect();

                for ((index, claim), token) in claims
                    .into_iter()
                    .zip(self.evaluate(inputs, options).await?)
                {
                    tokens[index] = Some(token);
                    claim.complete(token);
                }
            }
            for (index, receiver) in pending {
                let result =
                    tokio::time::timeout_at(convert_to_instant(options.timeout_at), receiver).await;
                tokens[index] = result.map_err(|_| Rejection::Unavailable)?.ok();
            }
        }
        Ok(tokens.into_iter().flatten().collect())
    }

    /// Evaluates `identifiers` in one request. A server whose reply is wrong is excluded, and the
    /// request is made again without it.
    async fn evaluate(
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
