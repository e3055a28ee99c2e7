//! Caches tokens, and merges concurrent evaluations of one identifier.

use foldhash::HashMap;
use nilhaven_crypto::Token;
use nilhaven_identifier::NormalizedIdentifier;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use tokio::sync::oneshot;

/// The tokens of recently queried identifiers.
pub struct TokenCache {
    tokens: Cache<NormalizedIdentifier, Token>,
    /// The identifiers that are being evaluated, with the queries that wait for each.
    claimed: Mutex<HashMap<NormalizedIdentifier, Vec<oneshot::Sender<Token>>>>,
}

/// The state of one identifier.
pub enum Lookup<'a> {
    /// The token is cached.
    Hit(Token),
    /// Another query is evaluating it. The channel closes if that query fails.
    Pending(oneshot::Receiver<Token>),
    /// The caller must evaluate it.
    Miss(Claim<'a>),
}

/// The duty to evaluate one identifier. Dropping it releases the waiting queries.
pub struct Claim<'a> {
    cache: &'a TokenCache,
    pub identifier: &'a NormalizedIdentifier,
    token: Option<Token>,
}

impl Claim<'_> {
    /// Caches `token` and passes it to the waiting queries.
    pub fn complete(mut self, token: Token) {
        self.token = Some(token);
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let claim = self.cache.claimed.lock().remove_entry(self.identifier);
        if let Some(((identifier, waiters), token)) = claim.zip(self.token) {
            self.cache.tokens.insert(identifier, token);
            for waiter in waiters {
                // A closed channel belongs to a query that has ended.
                let _ = waiter.send(token);
            }
        }
    }
}

impl TokenCache {
    pub fn new(capacity: usize) -> Self {
        Self {
            tokens: Cache::new(capacity),
            claimed: Mutex::default(),
        }
    }

    pub fn look_up<'a>(&'a self, identifier: &'a NormalizedIdentifier) -> Lookup<'a> {
        if let Some(token) = self.tokens.get(identifier) {
            return Lookup::Hit(token);
        }
        let mut claimed = self.claimed.lock();
        if let Some(waiters) = claimed.get_mut(identifier) {
            let (sender, receiver) = oneshot::channel();
            waiters.push(sender);
            return Lookup::Pending(receiver);
        }
        claimed.insert(identifier.clone(), Vec::new());
        Lookup::Miss(Claim {
            cache: self,
            identifier,
            token: None,
        })
    }

    pub fn clear(&self) {
        self.tokens.clear();
    }
}
