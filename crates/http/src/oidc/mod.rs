//! Accepts the JWT access tokens of an OpenID Connect provider.
//!
//! A token is verified once with the provider's published keys, and then found by its signature. It
//! is valid only while the node's wall clock and the provider's clock both say so.

mod claims;
mod provider;

use std::error::Error;
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use foldhash::HashMap;
use nilhaven_api::{Caller, Problem, ProblemCode, TimeRange};
use nilhaven_config::OidcSection;
use parking_lot::RwLock;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

pub(crate) use self::claims::is_user_name;
use self::claims::{Grant, TokenFault, verify_token};
pub use self::provider::OidcError;
use self::provider::{Snapshot, build_http_client, fetch_snapshot};

pub(crate) const PROVIDER_DOWN_METRIC: &str = "nilhaven_oidc_provider_down";
/// A key that the provider withdraws is rejected after this long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the fetches that tokens with unknown keys can cause.
const MIN_FETCH_INTERVAL: Duration = Duration::from_secs(1);
/// How long a token with an unknown key waits for a fetch.
const FETCH_WAIT_TIMEOUT: Duration = Duration::from_secs(2);
/// Older keys verify no further token, because the provider may have withdrawn them.
const MAX_KEY_AGE_MS: i64 = 3_600_000;
/// A token is used at once, so its `nbf` is ahead of any clock that is slightly behind.
const NOT_BEFORE_TOLERANCE_MS: i64 = 60_000;
/// About 10 MiB of tokens of the usual 1 KiB.
const MAX_CACHED_TOKENS: usize = 8192;

/// A token without its signature, which is the secret part, and what it grants.
struct CachedToken {
    signed_part: Box<[u8]>,
    grant: Grant,
}

/// A snapshot, and the tokens that its keys have verified.
struct ProviderState {
    snapshot: Snapshot,
    /// By the hash of the signature.
    grants: Arc<RwLock<HashMap<[u8; 32], CachedToken>>>,
}

impl ProviderState {
    fn get_age_ms(&self) -> i64 {
        read_boot_time_ms() - self.snapshot.requested_at_ms
    }

    fn read_time_range(&self) -> TimeRange {
        let provider_time_ms = self.snapshot.provider_time_ms + self.get_age_ms();
        TimeRange::between(provider_time_ms, jiff::Timestamp::now().as_millisecond())
    }

    fn cache_grant(&self, hash: [u8; 32], signed_part: &[u8], grant: Grant) {
        let mut grants = self.grants.write();
        if grants.len() >= MAX_CACHED_TOKENS {
            grants.clear();
        }
        let signed_part = signed_part.into();
        grants.insert(hash, CachedToken { signed_part, grant });
    }

    fn check_grant(&self, grant: Grant) -> Result<Caller, Problem> {
        let now = self.read_time_range();
        let has_started =
            now.has_reached(grant.not_before_ms.saturating_sub(NOT_BEFORE_TOLERANCE_MS));
        match (has_started, now.has_reached(grant.expires_at_ms)) {
            (_, Some(true)) => Err(reject_token("has expired")),
            (Some(false), _) => Err(reject_token("is not valid yet")),
            (Some(true), Some(false)) if grant.caller.scopes.is_empty() => {
                let detail = format!(
                    "{} has none of the roles in http.oidc.roles",
                    grant.caller.name
                );
                Err(Problem::new(ProblemCode::Forbidden, detail))
            }
            (Some(true), Some(false)) => Ok(grant.caller),
            _ => {
                let detail = format!(
                    "the access token is valid by only one of this node's clock and the provider's, which differ by {} s",
                    (now.latest_ms - now.earliest_ms) / 1000
                );
                Err(Problem::new(ProblemCode::NotReady, detail))
            }
        }
    }
}

/// The verifier of one provider's access tokens.
pub struct OidcVerifier {
    settings: OidcSection,
    state: ArcSwapOption<ProviderState>,
    fetch_requests: Arc<Notify>,
    /// The boot time at which the last finished fetch started, and whether it succeeded.
    last_fetch: watch::Sender<(i64, bool)>,
}

impl OidcVerifier {
    /// Starts to fetch the provider's keys in the background, until the result is dropped.
    /// It fails only for local settings, never because the provider is absent.
    pub fn start(settings: OidcSection) -> Result<Arc<Self>, OidcError> {
        let client = build_http_client(&settings)?;
        let verifier = Arc::new(Self {
            settings,
            state: ArcSwapOption::empty(),
            fetch_requests: Arc::default(),
            last_fetch: watch::Sender::new((i64::MIN, false)),
        });
        crate::background::RUNTIME.spawn(run_fetches(Arc::downgrade(&verifier), client));
        Ok(verifier)
    }

    /// Returns whether `token` starts like a JWT, which no named token does.
    pub(crate) fn is_jwt(token: &[u8]) -> bool {
        token.starts_with(b"ey")
    }

    /// Returns the holder of `token`. For a token that it has seen, it neither waits nor allocates.
    pub async fn find_caller(&self, token: &[u8]) -> Result<Caller, Problem> {
        match self.check_token(token) {
            Some(result) => result,
            // Boxed, so that the wait does not enlarge each query's future.
            None => Box::pin(self.check_token_after_fetch(token)).await,
        }
    }

    /// Returns `None` if the node has no recent key for `token`.
    fn check_token(&self, token: &[u8]) -> Option<Result<Caller, Problem>> {
        let state = self.state.load();
        let state = state.as_ref()?;
        // Hashing a whole token of 4 KiB would take 3 µs.
        let (signed_part, signature) =
            token.split_at(token.iter().rposition(|&byte| byte == b'.').unwrap_or(0));
        let hash = blake3::hash(signature).into();
        if let Some(cached) = state.grants.read().get(&hash)
            && *cached.signed_part == *signed_part
        {
            return Some(state.check_grant(cached.grant));
        }
        if state.get_age_ms() > MAX_KEY_AGE_MS {
            return None;
        }
        match verify_token(token, &state.snapshot.keys, &self.settings) {
            Ok(grant) => {
                state.cache_grant(hash, signed_part, grant);
                Some(state.check_grant(grant))
            }
            Err(TokenFault::Invalid(cause)) => Some(Err(reject_token(&cause))),
            Err(TokenFault::UnknownKey) => None,
        }
    }

    async fn check_token_after_fetch(&self, token: &[u8]) -> Result<Caller, Problem> {
        let has_fetched = self.wait_for_fetch().await;
        self.check_token(token)
            .unwrap_or_else(|| match has_fetched {
                true => Err(reject_token(
                    "is signed with a key that the provider does not publish",
                )),
                false => Err(describe_absence()),
            })
    }

    /// Returns whether a fetch that started after the call has succeeded in time.
    async fn wait_for_fetch(&self) -> bool {
        let (called_at_ms, mut fetches) = (read_boot_time_ms(), self.last_fetch.subscribe());
        self.fetch_requests.notify_one();
        let fetch = fetches.wait_for(|&(started_at_ms, _)| started_at_ms >= called_at_ms);
        matches!(timeout(FETCH_WAIT_TIMEOUT, fetch).await, Ok(Ok(fetch)) if fetch.1)
    }

    /// Returns whether the fetch succeeded. The cached tokens stay valid unless a key is withdrawn.
    async fn update_state(&self, client: &reqwest::Client) -> bool {
        let (started_at_ms, (previous_ms, was_up)) =
            (read_boot_time_ms(), *self.last_fetch.borrow());
        let result = fetch_snapshot(client, &self.settings).await;
        let is_up = result.is_ok();
        let is_news = is_up != was_up || previous_ms == i64::MIN;
        match result {
            Ok(snapshot) => {
                let has_key = |key| snapshot.keys.contains(key);
                let previous = self.state.load_full();
                let grants = (previous.as_ref())
                    .filter(|previous| previous.snapshot.keys.iter().all(has_key))
                    .map_or_else(Arc::default, |previous| previous.grants.clone());
                if is_news {
                    tracing::info!(
                        key_count = snapshot.keys.len(),
                        "fetched the OIDC provider's keys"
                    );
                }
                self.state
                    .store(Some(Arc::new(ProviderState { snapshot, grants })));
            }
            Err(error) if is_news => {
                let causes =
                    std::iter::successors(Some(&error as &dyn Error), |&error| error.source());
                let error = Vec::from_iter(causes.map(ToString::to_string)).join(": ");
                tracing::warn!(error, "cannot fetch the OIDC provider's keys");
            }
            Err(_) => {}
        }
        metrics::gauge!(PROVIDER_DOWN_METRIC).set(u8::from(!is_up));
        self.last_fetch.send_replace((started_at_ms, is_up));
        is_up
    }

    /// Returns the origin of the token endpoint, which the console's page must be allowed to call.
    pub(crate) fn get_console_origin(&self) -> Option<String> {
        self.settings.console_client_id.as_ref()?;
        let state = self.state.load();
        let endpoint = state.as_ref()?.snapshot.metadata.token_endpoint.as_ref()?;
        Some(endpoint.origin().ascii_serialization())
    }

    /// Returns what the console needs to sign in, or null if it has no client.
    pub(crate) fn describe_console_client(&self) -> Value {
        let Some(client_id) = &self.settings.console_client_id else {
            return Value::Null;
        };
        let state = self.state.load();
        let metadata = state.as_ref().map(|state| &state.snapshot.metadata);
        json!({
            "client_id": client_id,
            "parameters": self.settings.console_parameters,
            "authorization_endpoint": metadata.map(|metadata| &metadata.authorization_endpoint),
            "token_endpoint": metadata.map(|metadata| &metadata.token_endpoint),
        })
    }
}

async fn run_fetches(verifier: Weak<OidcVerifier>, client: reqwest::Client) {
    while let Some(verifier) = verifier.upgrade() {
        let interval = match verifier.update_state(&client).await {
            true => REFRESH_INTERVAL,
            false => RETRY_INTERVAL,
        };
        let fetch_requests = verifier.fetch_requests.clone();
        drop(verifier);
        sleep(MIN_FETCH_INTERVAL).await;
        let _ = timeout(interval - MIN_FETCH_INTERVAL, fetch_requests.notified()).await;
    }
}

fn reject_token(cause: &str) -> Problem {
    Problem::new(
        ProblemCode::Unauthorized,
        format!("Authorization: the access token {cause}"),
    )
}

fn describe_absence() -> Problem {
    let detail = "the node cannot fetch the keys of http.oidc.issuer; its log names the cause";
    Problem::new(ProblemCode::NotReady, detail)
}

/// Unlike `Instant`, this clock also counts a suspension.
fn read_boot_time_ms() -> i64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec * 1000 + time.tv_nsec / 1_000_000
}
