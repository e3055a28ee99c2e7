//! Checks a request's bearer token against what its route requires.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hyper::Uri;
use hyper::header::{self, HeaderMap, HeaderValue};
use nilhaven_api::ProblemCode::{NotReady, NotSaved};
use nilhaven_api::limits::MAX_BODY_BYTES;
use nilhaven_api::{
    Caller, Credential, ProblemCode, RECOVERY_TOKEN_NAME, Scope, ScopeSet, TokenFreshness,
    TokenName,
};
use subtle::ConstantTimeEq;
use tokio::time::timeout_at;

use super::reason::parse_reason;
use super::reports::parse_flag;
use super::{Request, parse_parameters};
use crate::body::RequestBody;
use crate::connection_table::ConnectionState;
use crate::json::check_empty_body;
use crate::oidc::is_user_name;
use crate::response::Rejection;
use crate::{
    ClientVerifier, MemberBackend, NodeBackend, OidcVerifier, QueryOutcome, ServerOptions,
    TokenContext, Unavailable,
};

/// How much of a query's 200 ms its token checks may take.
const QUERY_CHECK_TIMEOUT: Duration = Duration::from_millis(150);

/// What a route requires of a token.
#[derive(Clone, Copy)]
pub(super) enum Access {
    /// Any token, without a leader: operators must be able to diagnose a group that has none.
    Status,
    /// Like `Status`, with the scope admin. A manifest has its own signatures, and faults can be
    /// injected only in a local cluster.
    Operation,
    /// Like `Operation`, once the node knows the revocations that an old disk lacks. A disk is attested only while the store is down.
    Attestation,
    /// Like `WithoutStore` with the scope admin, on the same condition.
    ManifestApproval,
    /// Works while the store waits or is stale.
    WithoutStore(Scope),
    /// Reads from the store.
    Read(Scope),
    /// Reads from the store, which may be one that other machines have replaced. So the token check needs the aggregators.
    UnverifiedRead(Scope),
    /// Writes to the store.
    Write(Scope),
}

impl Access {
    /// Turns a `Read` with `unverified=true` or `restore=true` into an `UnverifiedRead`. The handler rejects an invalid value.
    fn apply_read_flags(self, uri: &Uri) -> Self {
        let is_set = |flag| matches!(parse_flag(uri, flag), Ok(true));
        match self {
            Self::Read(scope) if is_set("unverified") || is_set("restore") => {
                Self::UnverifiedRead(scope)
            }
            _ => self,
        }
    }

    fn get_requirements(self) -> (Option<Scope>, TokenFreshness) {
        match self {
            Self::Status => (None, TokenFreshness::Local),
            Self::Operation | Self::Attestation => (Some(Scope::Admin), TokenFreshness::Local),
            Self::ManifestApproval => (Some(Scope::Admin), TokenFreshness::Confirmed),
            Self::WithoutStore(scope) => (Some(scope), TokenFreshness::Confirmed),
            Self::Read(scope) | Self::Write(scope) => (Some(scope), TokenFreshness::Current),
            Self::UnverifiedRead(scope) => (Some(scope), TokenFreshness::Fenced),
        }
    }
}

/// The authenticated sender of a request other than a query.
pub(super) struct Requester {
    pub name: TokenName,
    /// The `sub` of an access token, formatted like `name`.
    pub subject: Option<TokenName>,
    pub scopes: ScopeSet,
    /// Why the request is made, for the audit log.
    pub reason: Option<String>,
    /// Whether sensitive requests need the approval of a second caller.
    pub needs_approval: bool,
}

/// The holder of a valid token.
struct Identity {
    caller: Caller,
    /// See [`Requester::subject`].
    subject: Option<TokenName>,
    /// Whether the token is `http.recovery_token`. A restored token can have that name too.
    is_recovery: bool,
}

/// What a request authenticates with.
pub(super) struct Credentials {
    token: Vec<u8>,
    connection: Arc<ConnectionState>,
}

impl Credentials {
    fn from_request(request: &Request) -> Result<Self, Rejection> {
        Ok(Self {
            token: parse_bearer_token(request.headers())?.to_vec(),
            connection: request.body().connection.clone(),
        })
    }
}

/// A request body that a handler gets only if the token is valid once the body has arrived.
pub(super) struct GuardedBody<'a, B> {
    authorizer: &'a Authorizer<B>,
    credentials: Credentials,
    body: RequestBody,
    access: Access,
}

impl<B: NodeBackend> GuardedBody<'_, B> {
    /// Reads the whole body, which may have up to `max_bytes`, and then checks the token.
    pub(super) async fn read_all(self, max_bytes: usize) -> Result<Bytes, Rejection> {
        let bytes = self.body.read_all(max_bytes).await?;
        (self.authorizer.check_access(&self.credentials, self.access)).await?;
        Ok(bytes)
    }
}

pub(super) struct Authorizer<B> {
    backend: Arc<B>,
    api_token: String,
    recovery_token: Option<String>,
    pub requires_approval: bool,
    client_verifier: Option<Arc<ClientVerifier>>,
    pub oidc: Option<Arc<OidcVerifier>>,
}

impl<B: NodeBackend> Authorizer<B> {
    pub(super) fn new(backend: Arc<B>, options: &ServerOptions) -> Self {
        if options.recovery_token.is_some() {
            tracing::warn!(
                "http.recovery_token is set, and cannot be revoked; remove it after use"
            );
        }
        Self {
            backend,
            api_token: options.api_token.clone(),
            recovery_token: options.recovery_token.clone(),
            requires_approval: options.requires_approval,
            client_verifier: options.client_verifier.clone(),
            oidc: options.oidc.clone(),
        }
    }

    /// Authorizes a request whose body is not read.
    pub(super) async fn authorize(
        &self,
        request: &Request,
        access: Access,
    ) -> Result<Requester, Rejection> {
        let credentials = Credentials::from_request(request)?;
        let access = access.apply_read_flags(request.uri());
        let caller = self.check_access(&credentials, access).await?;
        request.body().connection.mark_authenticated();
        self.create_requester(caller, request.headers())
    }

    /// Like [`Self::authorize`], but rejects a body that has a field.
    pub(super) async fn authorize_with_empty_body(
        &self,
        request: Request,
        access: Access,
    ) -> Result<Requester, Rejection> {
        let caller = self.authorize(&request, access).await?;
        let (credentials, body) = split_request(request)?;
        if !body.is_absent() {
            let body = GuardedBody {
                authorizer: self,
                credentials,
                body,
                access,
            };
            check_empty_body(&body.read_all(MAX_BODY_BYTES).await?)?;
        }
        Ok(caller)
    }

    /// Lets a token that the node's own table accepts send a body. That check does not wait for the
    /// store, because an unread body holds the flow-control window of its HTTP/2 connection.
    /// Rejects any query parameter, unless `access` is `Status` or `Read`.
    pub(super) async fn guard_body(
        &self,
        request: Request,
        access: Access,
    ) -> Result<(Requester, GuardedBody<'_, B>), Rejection> {
        let parameters = match access {
            Access::Status | Access::Read(_) => Ok([]),
            _ => parse_parameters(request.uri(), []),
        };
        let access = access.apply_read_flags(request.uri());
        let reason_headers = request.headers().clone();
        let (credentials, body) = split_request(request)?;
        let caller = (self.check_token(&credentials, access, TokenFreshness::Local)).await?;
        body.connection.mark_authenticated();
        parameters?;
        let body = GuardedBody {
            authorizer: self,
            credentials,
            body,
            access,
        };
        Ok((self.create_requester(caller, &reason_headers)?, body))
    }

    fn create_requester(
        &self,
        identity: Identity,
        headers: &HeaderMap,
    ) -> Result<Requester, Rejection> {
        Ok(Requester {
            name: identity.caller.name,
            subject: identity.subject,
            scopes: identity.caller.scopes,
            reason: parse_reason(headers)?,
            // Whoever can set `http.recovery_token` can unset `http.require_approval` too.
            needs_approval: self.requires_approval && !identity.is_recovery,
        })
    }

    async fn check_access(
        &self,
        credentials: &Credentials,
        access: Access,
    ) -> Result<Identity, Rejection> {
        let (_, freshness) = access.get_requirements();
        let identity = self.check_token(credentials, access, freshness).await?;
        let is_revocable = !identity.is_recovery && !is_user_name(&identity.caller.name);
        if is_revocable && matches!(access, Access::Attestation | Access::ManifestApproval) {
            // Boxed, so that it does not enlarge each query's future.
            let recheck = async {
                self.backend.wait_for_revocations().await?;
                self.check_token(credentials, access, freshness).await
            };
            return Box::pin(recheck).await;
        }
        Ok(identity)
    }

    fn classify_token<'a>(&self, token: &'a [u8]) -> Credential<'a> {
        if token.ct_eq(self.api_token.as_bytes()).into() {
            Credential::Config
        } else {
            Credential::Secret(token)
        }
    }

    async fn check_token(
        &self,
        credentials: &Credentials,
        access: Access,
        freshness: TokenFreshness,
    ) -> Result<Identity, Rejection> {
        let token = &credentials.token[..];
        let certificate = credentials.connection.client_certificate.get();
        let is_certificate_valid = match &self.client_verifier {
            Some(verifier) => {
                verifier.check_certificate(certificate, self.backend.get_time_range())?
            }
            None => true,
        };
        let is_equal = |expected: &str| bool::from(token.ct_eq(expected.as_bytes()));
        if self.recovery_token.as_deref().is_some_and(is_equal) {
            return Ok(Identity {
                caller: Caller::from_reserved_name(RECOVERY_TOKEN_NAME),
                subject: None,
                is_recovery: true,
            });
        }
        let credential = self.classify_token(token);
        let (scope, required_freshness) = access.get_requirements();
        let mut subject = None;
        let caller = match (credential, &self.oidc) {
            // Status and attestation must work at a node that has rebooted, and does not know the time.
            _ if !is_certificate_valid && required_freshness > TokenFreshness::Local => Err(Unavailable(
                "the client certificate may have expired, because this node's time is in doubt; see `nilhaven status`".into(),
            )),
            (Credential::Secret(token), Some(oidc)) if OidcVerifier::is_jwt(token) => {
                let context = TokenContext {
                    time_range: self.backend.get_time_range(),
                    allows_time_in_doubt: required_freshness == TokenFreshness::Local,
                    certificate_hash: certificate.map(|certificate| &certificate.leaf_hash),
                    is_connection_authenticated: credentials.connection.is_authenticated(),
                };
                let user = oidc.find_user(token, &context).await?;
                subject = user.subject;
                Ok(Some(user.caller))
            }
            _ => self.backend.find_caller(credential, freshness).await,
        };
        match (caller, scope) {
            (Ok(Some(caller)), Some(scope)) if !caller.scopes.permits(scope) => {
                let scopes = scope.get_parent().into_iter().chain([scope]);
                let names: Vec<_> = scopes.map(Scope::as_str).collect();
                let detail = format!(
                    "the token {} lacks the scope {}",
                    caller.name,
                    names.join(" or ")
                );
                Err(Rejection::new(ProblemCode::Forbidden, detail))
            }
            (Ok(Some(caller)), _) => Ok(Identity {
                caller,
                subject,
                is_recovery: false,
            }),
            (Ok(None), _) => Err(Rejection::new(
                ProblemCode::Unauthorized,
                "Authorization: the bearer token is revoked or expired, or is neither a named token nor this node's api_token",
            )),
            (Err(cause), _) => {
                let code = match access {
                    Access::Write(_) => NotSaved,
                    _ => NotReady,
                };
                Err(Rejection::new(code, cause.0))
            }
        }
    }
}

impl<B: MemberBackend> Authorizer<B> {
    /// Returns `None` if a query may run, or a provisional refusal if the node cannot check its
    /// token in time. The connection then stays unauthenticated.
    pub(super) async fn authorize_query(
        &self,
        credentials: &Credentials,
        received_at: Instant,
    ) -> Result<Option<QueryOutcome>, Rejection> {
        // This is read first, so that the token check includes the revocations that it stands for.
        let knows_revocations = self.backend.knows_revocations();
        let check = self.check_access(credentials, Access::WithoutStore(Scope::Query));
        let result = timeout_at((received_at + QUERY_CHECK_TIMEOUT).into(), check).await;
        let detail = "the store's leader has not confirmed the API token in time";
        let result = match result {
            Ok(Ok(_)) if !knows_revocations => Err(Rejection::new(
                NotReady,
                "the node reaches no majority of the aggregators, which keep the revocations of API tokens",
            )),
            Ok(result) => result,
            Err(_) => Err(Rejection::new(NotReady, detail)),
        };
        match result {
            Ok(_) => Ok(None),
            Err(rejection) if rejection.get_code() == NotReady => {
                let refusal = self.backend.refuse_unconfirmed_query();
                refusal.map(Some).ok_or(rejection)
            }
            Err(rejection) => Err(rejection),
        }
    }
}

/// Returns a copy of the bearer token, and the body. A header that is kept while the body arrives
/// would keep the connection's read buffer allocated.
pub(super) fn split_request(request: Request) -> Result<(Credentials, RequestBody), Rejection> {
    Ok((Credentials::from_request(&request)?, request.into_body()))
}

fn parse_bearer_token(headers: &HeaderMap) -> Result<&[u8], Rejection> {
    const SCHEME: &[u8] = b"Bearer ";
    let header = headers
        .get(header::AUTHORIZATION)
        .map(HeaderValue::as_bytes);
    match header.and_then(|value| value.split_at_checked(SCHEME.len())) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case(SCHEME) => Ok(token.trim_ascii()),
        _ => Err(Rejection::new(
            ProblemCode::Unauthorized,
            "Authorization: expected a header of the form `Bearer TOKEN`",
        )),
    }
}
