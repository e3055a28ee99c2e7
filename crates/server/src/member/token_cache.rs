//! Caches tokens, and gathers the missing ones of concurrent callers into shared OPRF requests.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::INLINE_ELEMENT_LIMIT;
use foldhash::HashMap;
use nilhaven_crypto::Token;
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_protocol::message::Rejection;
use nilhaven_protocol::time::Micros;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::SetOnce;

/// The most identifiers in a shared request. With a check element, no node needs its bulk threads.
pub const MAX_REQUEST_SIZE: usize = INLINE_ELEMENT_LIMIT - 1;

type SharedResult = Arc<SetOnce<Result<Vec<Token>, Rejection>>>;

/// The tokens of recently used identifiers.
pub struct TokenCache {
    tokens: Cache<NormalizedIdentifier, Token>,
    misses: Mutex<Misses>,
}

#[derive(Default)]
struct Misses {
    /// The result that each identifier's token will be in, and its index there.
    pending: HashMap<NormalizedIdentifier, (SharedResult, usize)>,
    unsent: VecDeque<Request>,
    /// The number of calls of [`TokenCache::clear`].
    generation: u64,
}

/// Distinct identifiers to evaluate together.
#[derive(Default)]
pub struct Request {
    pub identifiers: Vec<NormalizedIdentifier>,
    /// The latest timeout of the callers that added an identifier.
    pub timeout_at: Micros,
    result: SharedResult,
    /// The cache's generation when the evaluation started.
    generation: u64,
}

/// The state of one identifier.
pub enum Lookup {
    /// The token is cached.
    Hit(Token),
    /// The identifier is in a request.
    Miss(PendingToken),
}

/// A token that a request will produce.
pub struct PendingToken {
    result: SharedResult,
    index: usize,
    /// Whether an earlier lookup added the identifier, so that the request may time out sooner.
    pub is_joined: bool,
}

impl PendingToken {
    /// Returns whether the lookup created the request. Its caller must then arrange one call of
    /// [`TokenCache::take_request`].
    pub fn is_first_of_request(&self) -> bool {
        self.index == 0 && !self.is_joined
    }

    /// Waits for [`TokenCache::complete_request`].
    pub async fn wait_for_token(&self) -> Result<Token, Rejection> {
        let tokens = self.result.wait().await.as_ref();
        Ok(tokens.map_err(|rejection| *rejection)?[self.index])
    }
}

impl TokenCache {
    pub fn new(capacity: usize) -> Self {
        Self {
            tokens: Cache::new(capacity),
            misses: Mutex::default(),
        }
    }

    /// Looks `identifier` up, and adds it to an unsent request if no request has it.
    pub fn look_up(&self, identifier: &NormalizedIdentifier, timeout_at: Micros) -> Lookup {
        if let Some(token) = self.tokens.get(identifier) {
            return Lookup::Hit(token);
        }
        let Misses {
            pending, unsent, ..
        } = &mut *self.misses.lock();
        let mut is_joined = true;
        let (result, index) = pending.entry(identifier.clone()).or_insert_with(|| {
            is_joined = false;
            let request = match unsent.back_mut() {
                Some(request) if request.identifiers.len() < MAX_REQUEST_SIZE => request,
                _ => unsent.push_back_mut(Request::default()),
            };
            request.identifiers.push(identifier.clone());
            request.timeout_at = request.timeout_at.max(timeout_at);
            (Arc::clone(&request.result), request.identifiers.len() - 1)
        });
        Lookup::Miss(PendingToken {
            result: Arc::clone(result),
            index: *index,
            is_joined,
        })
    }

    /// Closes the oldest unsent request, which the caller must evaluate and complete.
    pub fn take_request(&self) -> Option<Request> {
        let mut misses = self.misses.lock();
        Some(Request {
            generation: misses.generation,
            ..misses.unsent.pop_front()?
        })
    }

    /// Caches the tokens of `request`, and passes `result` to the callers that wait.
    ///
    /// Tokens whose evaluation started before a [`Self::clear`] may be wrong too. They are discarded,
    /// and the request is returned for the caller to evaluate and complete again.
    #[must_use]
    pub fn complete_request(
        &self,
        request: Request,
        result: Result<Vec<Token>, Rejection>,
    ) -> Option<Request> {
        let mut misses = self.misses.lock();
        if result.is_ok() && request.generation != misses.generation {
            return Some(Request {
                generation: misses.generation,
                ..request
            });
        }
        for (index, identifier) in request.identifiers.into_iter().enumerate() {
            misses.pending.remove(&identifier);
            if let Ok(tokens) = &result {
                self.tokens.insert(identifier, tokens[index]);
            }
        }
        request
            .result
            .set(result)
            .expect("completion consumes the request");
        None
    }

    /// Discards the cached tokens, and those of the requests that are being evaluated.
    pub fn clear(&self) {
        let mut misses = self.misses.lock();
        misses.generation += 1;
        self.tokens.clear();
    }
}

#[cfg(test)]
mod tests {
    use nilhaven_identifier::{IdentifierType, normalize};

    use super::*;

    fn look_up_device(cache: &TokenCache, number: usize, timeout_at: Micros) -> Lookup {
        let identifier = normalize(IdentifierType::Device, &format!("d-{number}"), None).unwrap();
        cache.look_up(&identifier, timeout_at)
    }

    fn expect_miss(lookup: Lookup) -> PendingToken {
        match lookup {
            Lookup::Miss(pending) => pending,
            Lookup::Hit(_) => panic!("expected a miss"),
        }
    }

    #[tokio::test]
    async fn concurrent_misses_share_one_request_and_get_their_own_tokens() {
        let cache = TokenCache::new(100);
        let pending = [(0, 10), (1, 30), (0, 50)]
            .map(|(number, timeout_at)| expect_miss(look_up_device(&cache, number, timeout_at)));
        assert_eq!(
            pending.each_ref().map(PendingToken::is_first_of_request),
            [true, false, false]
        );
        let request = cache.take_request().unwrap();
        assert_eq!((request.identifiers.len(), request.timeout_at), (2, 30));
        assert!(cache.take_request().is_none());

        let tokens = vec![Token([7; 16]), Token([8; 16])];
        assert!(cache.complete_request(request, Ok(tokens)).is_none());
        for (pending, expected) in pending.iter().zip([7, 8, 7]) {
            assert_eq!(pending.wait_for_token().await, Ok(Token([expected; 16])));
        }
        assert!(matches!(
            look_up_device(&cache, 1, 0),
            Lookup::Hit(Token([8, ..]))
        ));
    }

    #[tokio::test]
    async fn tokens_evaluated_before_a_clear_reach_no_caller_and_are_not_cached() {
        let (cache, wrong, right) = (TokenCache::new(100), Token([1; 16]), Token([2; 16]));
        let first = expect_miss(look_up_device(&cache, 0, 0));
        let request = cache.take_request().unwrap();
        cache.clear();
        let request = cache.complete_request(request, Ok(vec![wrong])).unwrap();
        let second = expect_miss(look_up_device(&cache, 0, 0));

        assert!(cache.complete_request(request, Ok(vec![right])).is_none());
        for pending in [first, second] {
            assert_eq!(pending.wait_for_token().await, Ok(right));
        }
        assert!(matches!(look_up_device(&cache, 0, 0), Lookup::Hit(token) if token == right));
    }

    #[test]
    fn full_and_sent_requests_take_no_more_identifiers() {
        let cache = TokenCache::new(100);
        let starts_request =
            |number: &usize| expect_miss(look_up_device(&cache, *number, 0)).is_first_of_request();
        let firsts = Vec::from_iter((0..=MAX_REQUEST_SIZE).filter(starts_request));
        assert_eq!(firsts, [0, MAX_REQUEST_SIZE]);
        let sizes = std::iter::from_fn(|| Some(cache.take_request()?.identifiers.len()));
        assert_eq!(Vec::from_iter(sizes), [MAX_REQUEST_SIZE, 1]);
        assert!(starts_request(&1_000));
    }

    #[tokio::test]
    async fn failure_reaches_every_caller_and_is_not_cached() {
        let cache = TokenCache::new(100);
        let first = expect_miss(look_up_device(&cache, 0, 0));
        let request = cache.take_request().unwrap();
        let second = expect_miss(look_up_device(&cache, 0, 0));
        let failure = Err(Rejection::QuotaExceeded);
        assert!(cache.complete_request(request, failure).is_none());
        assert_eq!((first.is_joined, second.is_joined), (false, true));
        for pending in [first, second] {
            assert_eq!(
                pending.wait_for_token().await,
                Err(Rejection::QuotaExceeded)
            );
        }
        assert!(expect_miss(look_up_device(&cache, 0, 0)).is_first_of_request());
    }
}
