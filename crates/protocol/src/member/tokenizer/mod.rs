//! Turns identifiers into tokens: from a cache, or through OPRF requests that one step's callers share.
//!
//! Every request verifies its evaluations before their tokens are used. A wrong token would give a final `clear`, or hide a report.

mod evaluation;
mod key_check;
mod request;
#[cfg(test)]
mod tests;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::Arc;

use foldhash::HashMap;
use nilhaven_crypto::Token;
use nilhaven_crypto::oprf::{BlindPool, Client, Element};
use nilhaven_manifest::Manifest;
use quick_cache::unsync::Cache;
use rand::Rng as _;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use self::key_check::KeyChecks;
use self::request::{Progress, Request, RequestOutput, Waiter};
use super::gateway::Ticket;
use super::links::{AggregatorAddress, KeyState};
use super::node::{Context, MemberEvent};
use crate::hop_trace;
use crate::message::{MAX_ELEMENTS, MAX_MERGED_ELEMENTS, Rejection};
use crate::node::DroppedWork;
use crate::query::PerIdentifier;
use crate::time::Micros;
use crate::tuning::Tuning;

/// Enough for the identifiers that are being reported many times a second.
const REPORT_CACHE_CAPACITY: usize = 1_024;

/// The most callers that wait for tokens, which also bounds the requests and their jobs. It is reached only
/// if the curve threads stall, since a query's request then outlives it.
const MAX_LOOKUP_COUNT: usize = 65_536;

/// A normalized identifier: the OPRF's input.
#[derive(PartialEq, Eq, Deserialize)]
#[serde(from = "&[u8]")]
pub struct Identifier(pub SmallVec<[u8; 40]>);

// `SmallVec` clones and serializes one byte at a time.
impl Clone for Identifier {
    fn clone(&self) -> Self {
        self.0[..].into()
    }
}

impl Serialize for Identifier {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl From<&[u8]> for Identifier {
    fn from(bytes: &[u8]) -> Self {
        Self(SmallVec::from_slice(bytes))
    }
}

impl fmt::Debug for Identifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Identifier(<redacted>)")
    }
}

/// The first half of an identifier's BLAKE3 hash, which collides as rarely as its token.
type CacheKey = [u8; 16];

pub(super) type Tokens = PerIdentifier<Token>;

/// What tokens are needed for. Each purpose has its own cache and its own requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Purpose {
    Query,
    Report,
    /// Like [`Self::Report`], under the import quota.
    Import,
    /// Like [`Self::Query`], under the background quota. Its identifiers would only evict others from a cache.
    Background,
}

impl Purpose {
    /// Returns whether the tokens are those of a query, and so have its deadline.
    pub fn is_query(self) -> bool {
        matches!(self, Self::Query | Self::Background)
    }

    /// Returns the most identifiers in a request, which leaves room for its check element.
    fn get_request_size(self) -> usize {
        match self {
            Self::Query | Self::Background => MAX_MERGED_ELEMENTS - 1,
            Self::Report | Self::Import => MAX_ELEMENTS - 1,
        }
    }
}

/// The known and the requested tokens of one purpose.
struct TokenSource {
    cache: Cache<CacheKey, Token>,
    /// The request that has each missing identifier, and its index there.
    pending: HashMap<CacheKey, (u64, usize)>,
    /// The request that takes further identifiers.
    open_request: Option<u64>,
}

/// Names one call of [`Tokenizer::request_tokens`]. A ticket does not: a query whose lookup has failed starts
/// another, while the waiters of the first may remain in other requests.
type LookupId = u64;

/// One caller's tokens.
struct Lookup {
    ticket: Ticket,
    tokens: PerIdentifier<Option<Token>>,
}

impl Lookup {
    /// Returns the tokens, unless one is missing.
    fn collect_tokens(&self) -> Option<Tokens> {
        self.tokens.iter().copied().collect()
    }
}

/// The result of a member node's job.
pub struct TokenizerOutput(RequestOutput);

pub(super) struct Tokenizer {
    /// The roster of new requests, whose public keys are in `pool`.
    roster: u32,
    pool: Arc<BlindPool>,
    pub key_checks: KeyChecks,
    /// Indexed by [`Purpose`].
    sources: [TokenSource; 4],
    /// By request ID.
    requests: BTreeMap<u64, Box<Request>>,
    /// The requests that have something to do in this step.
    due_requests: Vec<u64>,
    /// When each waiting request is due, unless a reply arrives or a link fails. They are kept apart
    /// from `requests`, so that a step loads only the requests that it advances.
    request_timeouts: Vec<(u64, Micros)>,
    lookups: HashMap<LookupId, Lookup>,
    last_lookup_id: LookupId,
    /// The results of [`Self::request_tokens`], for the node to drain.
    pub finished: VecDeque<(Ticket, Purpose, Result<Tokens, Rejection>)>,
}

fn create_pool(manifest: &Manifest) -> Arc<BlindPool> {
    Arc::new(BlindPool::new(Client::new(&manifest.oprf.public_keys)))
}

/// Returns the cache capacity of each [`Purpose`].
fn get_cache_capacities(tuning: &Tuning) -> [usize; 4] {
    let capacity = tuning.token_cache_capacity as usize;
    [capacity, capacity.min(REPORT_CACHE_CAPACITY), 0, 0]
}

impl Tokenizer {
    pub fn new(manifest: &Manifest, tuning: &Tuning) -> Self {
        Self {
            roster: manifest.roster,
            pool: create_pool(manifest),
            key_checks: KeyChecks::default(),
            sources: get_cache_capacities(tuning).map(|capacity| TokenSource {
                cache: Cache::new(capacity),
                pending: HashMap::default(),
                open_request: None,
            }),
            requests: BTreeMap::new(),
            due_requests: Vec::new(),
            request_timeouts: Vec::new(),
            lookups: HashMap::default(),
            last_lookup_id: 0,
            finished: VecDeque::new(),
        }
    }

    /// Adds exactly one entry for `ticket` to `finished`, now or later. The caller has waited since `received_at`.
    pub fn request_tokens(
        &mut self,
        ticket: Ticket,
        identifiers: &[Identifier],
        purpose: Purpose,
        received_at: Micros,
        context: &mut Context,
    ) {
        if self.lookups.len() >= MAX_LOOKUP_COUNT {
            (context.events).push_back(MemberEvent::WorkDropped(DroppedWork::ExcessTokenization));
            return (self.finished).push_back((ticket, purpose, Err(Rejection::Overloaded)));
        }
        let source = &mut self.sources[purpose as usize];
        self.last_lookup_id += 1;
        let mut lookup = Lookup {
            ticket,
            tokens: smallvec::smallvec![None; identifiers.len()],
        };
        for (position, identifier) in identifiers.iter().enumerate() {
            let key: CacheKey = blake3::hash(&identifier.0).as_bytes().as_chunks().0[0];
            if let Some(token) = source.cache.get(&key) {
                lookup.tokens[position] = Some(*token);
                continue;
            }
            let (request_id, index) = *source.pending.entry(key).or_insert_with(|| {
                let request_id = *source
                    .open_request
                    .get_or_insert_with(|| context.rng.next_u64());
                let request = self.requests.entry(request_id).or_insert_with(|| {
                    self.due_requests.push(request_id);
                    Box::new(Request::new(
                        request_id,
                        purpose,
                        self.roster,
                        &self.pool,
                        received_at,
                    ))
                });
                let index = request.add_identifier(key, identifier.clone());
                source
                    .open_request
                    .take_if(|_| index + 1 == purpose.get_request_size());
                (request_id, index)
            });
            if hop_trace::is_sampled(request_id) {
                hop_trace::record_event(|| hop_trace::Event::JoinedRequest(ticket, request_id));
            }
            let request = self.requests.get_mut(&request_id);
            request
                .expect("a pending identifier has a request")
                .waiters
                .push(Waiter {
                    lookup_id: self.last_lookup_id,
                    position,
                    index,
                });
        }
        if let Some(tokens) = lookup.collect_tokens() {
            self.finished.push_back((ticket, purpose, Ok(tokens)));
        } else {
            self.lookups.insert(self.last_lookup_id, lookup);
        }
    }

    pub fn handle_reply(
        &mut self,
        server: AggregatorAddress,
        request_id: u64,
        result: Result<Vec<Element>, Rejection>,
        context: &mut Context,
        now: Micros,
    ) {
        if let Some(request) = self.requests.get_mut(&request_id) {
            if request.handle_reply(server, result, &context.links) {
                self.due_requests.push(request_id);
            }
        } else if let Some(state) =
            self.key_checks
                .handle_reply(self.pool.client(), server, request_id, result, now)
        {
            self.set_key_state(server, state, context);
        }
    }

    fn set_key_state(&mut self, server: AggregatorAddress, state: KeyState, context: &mut Context) {
        let link = context.links.get_mut(server);
        let previous = link.map(|link| std::mem::replace(&mut link.key_state, state));
        if state == KeyState::Wrong && previous != Some(KeyState::Wrong) {
            context
                .events
                .push_back(MemberEvent::ServerExcluded(server));
        }
    }

    pub fn handle_job_output(
        &mut self,
        TokenizerOutput(output): TokenizerOutput,
        context: &mut Context,
        now: Micros,
    ) {
        self.due_requests.push(output.request_id);
        let request = self.requests.get_mut(&output.request_id);
        let request = request.expect("a request outlives its job");
        let has_spare_capacity = evaluation::can_afford_spare(context);
        if let Err(server) = request.handle_job_output(output, has_spare_capacity, now) {
            self.key_checks.suspend_server(server, now);
            self.set_key_state(server, KeyState::Wrong, context);
        }
    }

    /// Switches new requests to refreshed key shares. Requests in flight finish under their own roster.
    fn update_roster(&mut self, manifest: &Manifest) {
        if manifest.roster <= self.roster {
            return;
        }
        (self.roster, self.pool) = (manifest.roster, create_pool(manifest));
        self.key_checks.restart_pending_checks();
    }

    /// Sends the due canaries, and advances the due requests.
    pub fn handle_timeout(&mut self, context: &mut Context, now: Micros) {
        self.update_roster(&context.versions.get_active(now).consortium.manifest);
        self.key_checks.send_canaries(
            self.pool.client(),
            self.roster,
            &mut context.rng,
            now,
            &mut context.outbox,
        );
        self.sources
            .iter_mut()
            .for_each(|source| source.open_request = None);
        let mut due_requests = std::mem::take(&mut self.due_requests);
        self.request_timeouts.retain(|&(request_id, timeout)| {
            let is_due = now >= timeout || context.links.has_new_suspect;
            due_requests.extend(is_due.then_some(request_id));
            !is_due
        });
        for request_id in due_requests.drain(..) {
            let Some(request) = self.requests.get_mut(&request_id) else {
                continue;
            };
            self.request_timeouts.retain(|entry| entry.0 != request_id);
            match request.advance(context, now) {
                Progress::WaitUntil(time) => self.request_timeouts.push((request_id, time)),
                Progress::MustRestart => self.restart_request(request_id, context),
                Progress::Finished(result) => {
                    if request.purpose.is_query() {
                        let earliest_end =
                            request.started_at + context.pacing.path.quorum_round_trip;
                        (context.congestion)
                            .observe_evaluation(now.saturating_sub(earliest_end), now);
                        if result.is_ok() {
                            context.congestion.observe_tokens();
                        }
                    }
                    self.finish_request(request_id, &result);
                }
            }
        }
        due_requests.append(&mut self.due_requests);
        self.due_requests = due_requests;
    }

    fn restart_request(&mut self, previous_id: u64, context: &mut Context) {
        let request = self.requests.remove(&previous_id);
        let mut request = request.expect("the request has just advanced");
        let request_id = context.rng.next_u64();
        request.restart(request_id);
        let pending = &mut self.sources[request.purpose as usize].pending;
        for (index, key) in request.keys.iter().enumerate() {
            pending.insert(*key, (request_id, index));
        }
        self.requests.insert(request_id, request);
        self.due_requests.push(request_id);
    }

    fn finish_request(&mut self, request_id: u64, result: &Result<Vec<Token>, Rejection>) {
        let request = self
            .requests
            .remove(&request_id)
            .expect("the request has just advanced");
        let source = &mut self.sources[request.purpose as usize];
        for (index, key) in request.keys.iter().enumerate() {
            source.pending.remove(key);
            if let Ok(tokens) = result {
                source.cache.insert(*key, tokens[index]);
            }
        }
        for waiters in (request.waiters).chunk_by(|left, right| left.lookup_id == right.lookup_id) {
            let Entry::Occupied(mut entry) = self.lookups.entry(waiters[0].lookup_id) else {
                continue;
            };
            let lookup_result = match result {
                Ok(tokens) => {
                    for waiter in waiters {
                        entry.get_mut().tokens[waiter.position] = Some(tokens[waiter.index]);
                    }
                    entry.get().collect_tokens().map(Ok)
                }
                Err(rejection) => Some(Err(*rejection)),
            };
            if let Some(lookup_result) = lookup_result {
                (self.finished).push_back((entry.remove().ticket, request.purpose, lookup_result));
            }
        }
    }

    pub fn get_timeout(&self) -> Micros {
        if self.due_requests.is_empty() && self.finished.is_empty() {
            let timeouts = self.request_timeouts.iter().map(|entry| entry.1);
            timeouts.min().unwrap_or(Micros::MAX)
        } else {
            0
        }
    }
}
