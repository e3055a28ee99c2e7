//! Accepts the JWT access tokens of an OpenID Connect provider.
//!
//! A token is verified once with the provider's published keys, and then found by its signature. It
//! is valid only while the node's wall clock and the consortium's time both say so.

mod claims;
mod provider;

use std::error::Error;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use foldhash::HashMap;
use nilhaven_api::{Problem, ProblemCode, TimeRange};
use nilhaven_config::OidcSection;
use parking_lot::RwLock;
use rustix::time::{ClockId, clock_gettime};
use serde_json::{Value, json};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::{sleep, timeout};

pub use self::claims::OidcUser;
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
/// A verification that gives no grant keeps those of unauthenticated connections off the caller's thread
/// for this long. At 0.3 ms each, they then take 0.3% of that thread.
const INLINE_BACKOFF_MS: i64 = 100;
/// The most tokens that wait for a verification in the background, and likewise for a fetch.
const MAX_WAITING_TOKENS: usize = 256;

/// What a node knows about the request that has an access token.
pub struct TokenContext<'a> {
    /// See [`crate::NodeBackend::get_time_range`].
    pub time_range: TimeRange,
    /// Whether the wall clock decides if the token expires within `time_range`, as it does if that has no end.
    pub allows_time_in_doubt: bool,
    /// The SHA-256 hash of the client's certificate.
    pub certificate_hash: Option<&'a [u8; 32]>,
    /// Whether the connection has had a valid token.
    pub is_connection_authenticated: bool,
}

impl TokenContext<'_> {
    fn check_grant(&self, grant: &Grant) -> Result<OidcUser, Problem> {
        self.check_lifetime(grant)?;
        if grant.certificate_hash.is_some()
            && grant.certificate_hash.as_ref() != self.certificate_hash
        {
            return Err(reject_token(match self.certificate_hash {
                Some(_) => "is bound to another client certificate by `cnf`",
                None => "is bound to a client certificate by `cnf`, which needs http.tls.client_ca",
            }));
        }
        if grant.user.caller.scopes.is_empty() {
            let name = grant.user.caller.name;
            let mut detail = format!("{name} has none of the roles in http.oidc.roles");
            if let Some(fault) = grant.roles_fault {
                detail += &format!(", because {fault}");
            }
            return Err(Problem::new(ProblemCode::Forbidden, detail));
        }
        Ok(grant.user)
    }

    fn check_lifetime(&self, grant: &Grant) -> Result<(), Problem> {
        let TimeRange {
            earliest_ms,
            latest_ms,
        } = self.time_range;
        let wall_ms = jiff::Timestamp::now().as_millisecond();
        let [earliest_ms, latest_ms] = match self.allows_time_in_doubt || latest_ms == i64::MAX {
            true => [wall_ms.clamp(earliest_ms, latest_ms); 2],
            false => [earliest_ms, latest_ms],
        };
        let now = TimeRange::between(earliest_ms.min(wall_ms), latest_ms.max(wall_ms));
        // After a long outage, `earliest_ms` precedes the `nbf` of every new token.
        let has_started = TimeRange::between(wall_ms, latest_ms)
            .has_reached(grant.not_before_ms.saturating_sub(NOT_BEFORE_TOLERANCE_MS));
        match (has_started, now.has_reached(grant.expires_at_ms)) {
            (_, Some(true)) => Err(reject_token("has expired")),
            (Some(false), _) => Err(reject_token("is not valid yet")),
            (Some(true), Some(false)) => Ok(()),
            _ => {
                let detail = format!(
                    "the access token is valid by only one of this node's clock and the consortium's time, which differ by {} s",
                    now.latest_ms.abs_diff(now.earliest_ms) / 1000
                );
                Err(Problem::new(ProblemCode::NotReady, detail))
            }
        }
    }
}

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

    fn find_grant(&self, token: &[u8]) -> Option<Grant> {
        let (signed_part, hash) = split_token(token);
        let grants = self.grants.read();
        let cached = grants.get(&hash)?;
        (*cached.signed_part == *signed_part).then_some(cached.grant)
    }

    /// Verifies `token` unless it is cached, and caches it if it is valid.
    fn verify_token(&self, token: &[u8], settings: &OidcSection) -> Result<Grant, TokenFault> {
        if let Some(grant) = self.find_grant(token) {
            return Ok(grant);
        }
        let grant = verify_token(token, &self.snapshot, settings)?;
        let (signed_part, hash) = split_token(token);
        let mut grants = self.grants.write();
        if grants.len() >= MAX_CACHED_TOKENS {
            grants.clear();
        }
        let signed_part = signed_part.into();
        grants.insert(hash, CachedToken { signed_part, grant });
        Ok(grant)
    }
}

/// Returns the signed part, and the hash of the signature. Hashing a whole token of 4 KiB would take 3 µs.
fn split_token(token: &[u8]) -> (&[u8], [u8; 32]) {
    let (signed_part, signature) =
        token.split_at(token.iter().rposition(|&byte| byte == b'.').unwrap_or(0));
    (signed_part, blake3::hash(signature).into())
}

/// The verifier of one provider's access tokens.
pub struct OidcVerifier {
    settings: Arc<OidcSection>,
    /// The boot time before which no token of an unauthenticated connection is verified on the caller's thread.
    inline_backoff_end_ms: AtomicI64,
    verification_permits: Arc<Semaphore>,
    fetch_wait_permits: Semaphore,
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
            settings: Arc::new(settings),
            inline_backoff_end_ms: AtomicI64::new(0),
            verification_permits: Arc::new(Semaphore::new(MAX_WAITING_TOKENS)),
            fetch_wait_permits: Semaphore::new(MAX_WAITING_TOKENS),
            state: ArcSwapOption::empty(),
            fetch_requests: Arc::default(),
            last_fetch: watch::Sender::new((i64::MIN, false)),
        });
        crate::background::RUNTIME.spawn(run_fetches(Arc::downgrade(&verifier), client));
        Ok(verifier)
    }

    /// Fails if [`Self::start`] would. It sends no request.
    pub fn check_settings(settings: &OidcSection) -> Result<(), OidcError> {
        build_http_client(settings).map(drop)
    }

    /// Returns whether `token` starts like a JWT, which no named token does.
    pub(crate) fn is_jwt(token: &[u8]) -> bool {
        token.starts_with(b"ey")
    }

    /// Returns the holder of `token`. For a token that it has seen, it neither waits nor allocates.
    pub async fn find_user(
        &self,
        token: &[u8],
        context: &TokenContext<'_>,
    ) -> Result<OidcUser, Problem> {
        let cached = (self.state.load().as_ref()).and_then(|state| state.find_grant(token));
        let grant = match cached {
            Some(grant) => grant,
            // Boxed, so that the waits do not enlarge each query's future.
            None => {
                Box::pin(self.check_new_token(token, context.is_connection_authenticated)).await?
            }
        };
        context.check_grant(&grant)
    }

    async fn check_new_token(&self, token: &[u8], is_trusted: bool) -> Result<Grant, Problem> {
        if let Some(grant) = self.verify_with_known_keys(token, is_trusted).await? {
            return Ok(grant);
        }
        let _permit = match is_trusted {
            true => None,
            false => Some(
                self.fetch_wait_permits
                    .try_acquire()
                    .map_err(describe_overload)?,
            ),
        };
        let has_fetched = self.wait_for_fetch().await;
        let grant = self.verify_with_known_keys(token, is_trusted).await?;
        grant.ok_or_else(|| match has_fetched {
            true => reject_token("has no valid signature of a key that the provider publishes"),
            false => describe_absence(),
        })
    }

    /// Returns `None` if the node has no recent key for `token`.
    async fn verify_with_known_keys(
        &self,
        token: &[u8],
        is_trusted: bool,
    ) -> Result<Option<Grant>, Problem> {
        let state = self.state.load_full();
        let Some(state) = state.filter(|state| state.get_age_ms() <= MAX_KEY_AGE_MS) else {
            return Ok(None);
        };
        let now_ms = read_boot_time_ms();
        let result = if is_trusted || now_ms >= self.inline_backoff_end_ms.load(Relaxed) {
            let result = state.verify_token(token, &self.settings);
            if result.is_err() && !is_trusted {
                (self.inline_backoff_end_ms).store(now_ms + INLINE_BACKOFF_MS, Relaxed);
            }
            result
        } else {
            let permit = (self.verification_permits.clone().try_acquire_owned())
                .map_err(describe_overload)?;
            let (token, settings) = (token.to_vec(), self.settings.clone());
            let task = crate::background::RUNTIME.spawn(async move {
                let _permit = permit;
                state.verify_token(&token, &settings)
            });
            task.await.expect("verifying a token does not panic")
        };
        match result {
            Ok(grant) => Ok(Some(grant)),
            Err(TokenFault::UnknownKey) => Ok(None),
            Err(TokenFault::Invalid(cause)) => Err(reject_token(&cause)),
        }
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

fn describe_overload(_: tokio::sync::TryAcquireError) -> Problem {
    let detail = format!("{MAX_WAITING_TOKENS} unverified access tokens are already waiting");
    Problem::new(ProblemCode::NotReady, detail)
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
