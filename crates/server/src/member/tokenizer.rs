//! Turns the identifiers of queries and reports into tokens, from a cache or through the OPRF.

use std::sync::Arc;

use crate::clock::convert_to_instant;
use futures::future::try_join_all;
use nilhaven_crypto::Token;
use nilhaven_crypto::oprf::{PublicKeys, Verification};
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_protocol::member::KeyChecks;
use nilhaven_protocol::message::{Allowance, MAX_ELEMENTS, Rejection};
use nilhaven_protocol::query::PerIdentifier;
use nilhaven_protocol::time::Micros;
use nilhaven_protocol::tuning::Tuning;

use crate::member::exchange::Exchange;
use crate::member::oprf_client::{OprfClient, RequestOptions};
use crate::member::token_cache::{Lookup, MAX_REQUEST_SIZE, TokenCache};

/// The identifiers in one bulk request, which leaves room for the check element.
const CHUNK_SIZE: usize = MAX_ELEMENTS / 2;
/// Enough for the identifiers that are being reported many times a second.
const REPORT_CACHE_CAPACITY: usize = 1_024;

/// Cached tokens, and how the requests for missing ones are verified.
struct TokenSource {
    cache: Arc<TokenCache>,
    select_verification: fn() -> Verification,
}

/// The source of a member node's tokens.
pub struct Tokenizer {
    pub client: Arc<OprfClient>,
    queries: TokenSource,
    reports: TokenSource,
}

impl Tokenizer {
    pub fn new(exchange: Arc<Exchange>, public_keys: &PublicKeys, tuning: &Tuning) -> Self {
        let query_cache = Arc::new(TokenCache::new(tuning.token_cache_capacity as usize));
        Self {
            client: Arc::new(OprfClient::new(
                exchange,
                public_keys,
                Arc::clone(&query_cache),
            )),
            queries: TokenSource {
                cache: query_cache,
                select_verification: || KeyChecks::sample_verification(&mut rand::rng()),
            },
            reports: TokenSource {
                cache: Arc::new(TokenCache::new(REPORT_CACHE_CAPACITY)),
                select_verification: || Verification::Checked,
            },
        }
    }

    /// Returns the tokens of a query's identifiers. Only a sample of the evaluations is verified.
    pub async fn get_query_tokens(
        &self,
        identifiers: &[NormalizedIdentifier],
        timeout_at: Micros,
    ) -> Result<PerIdentifier<Token>, Rejection> {
        self.get_tokens(&self.queries, identifiers, timeout_at)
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
        if allowance == Allowance::Live && identifiers.len() <= MAX_REQUEST_SIZE {
            let tokens = self.get_tokens(&self.reports, identifiers, timeout_at);
            return Ok(tokens.await?.into_vec());
        }
        let options = RequestOptions {
            verification: Verification::Checked,
            allowance,
            timeout_at,
        };
        let evaluations = identifiers
            .chunks(CHUNK_SIZE)
            .map(|chunk| self.client.evaluate(chunk.into(), options));
        Ok(try_join_all(evaluations).await?.concat())
    }

    async fn get_tokens(
        &self,
        source: &TokenSource,
        identifiers: &[NormalizedIdentifier],
        timeout_at: Micros,
    ) -> Result<PerIdentifier<Token>, Rejection> {
        let look_up = |identifier| {
            let lookup = source.cache.look_up(identifier, timeout_at);
            if matches!(&lookup, Lookup::Miss(pending) if pending.is_first_of_request()) {
                self.spawn_request(source);
            }
            lookup
        };
        let wait_for_tokens = async {
            let mut lookups: PerIdentifier<Lookup> = identifiers.iter().map(look_up).collect();
            let mut tokens = PerIdentifier::new();
            while let Some(lookup) = lookups.get_mut(tokens.len()) {
                match lookup {
                    Lookup::Hit(token) => tokens.push(*token),
                    Lookup::Miss(pending) => match pending.wait_for_token().await {
                        // Another caller's request may have had less time than this caller has.
                        Err(_) if pending.is_joined => {
                            *lookup = look_up(&identifiers[tokens.len()])
                        }
                        result => tokens.push(result?),
                    },
                }
            }
            Ok(tokens)
        };
        tokio::time::timeout_at(convert_to_instant(timeout_at), wait_for_tokens)
            .await
            .unwrap_or(Err(Rejection::Unavailable))
    }

    /// Sends an unsent request from a new task. The tasks that are already runnable add their
    /// identifiers first, so one wake-up of the thread makes one request (journal/wake-ups.md).
    fn spawn_request(&self, source: &TokenSource) {
        let (client, cache) = (Arc::clone(&self.client), Arc::clone(&source.cache));
        let verification = (source.select_verification)();
        tokio::spawn(async move {
            let mut unfinished = Some(cache.take_request().expect("each request has one task"));
            while let Some(request) = unfinished {
                let options = RequestOptions {
                    verification,
                    allowance: Allowance::Live,
                    timeout_at: request.timeout_at,
                };
                let result = client
                    .evaluate(request.identifiers[..].into(), options)
                    .await;
                unfinished = cache.complete_request(request, result);
            }
        });
    }
}
