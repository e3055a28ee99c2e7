//! Checks a request's bearer token against what its route requires.

use std::sync::Arc;

use hyper::header::{self, HeaderMap, HeaderValue};
use nilhaven_api::{Caller, Credential, ProblemCode, RECOVERY_TOKEN_NAME, Scope, TokenFreshness};
use subtle::ConstantTimeEq;

use super::Request;
use crate::response::Rejection;
use crate::{MemberBackend, NodeBackend, QueryOutcome, ServerOptions};

/// What a route requires of a token.
#[derive(Clone, Copy)]
pub(super) enum Access {
    /// Any token, by the node's own disk: operators must be able to diagnose an isolated node.
    Status,
    /// Like `Status`, with the scope admin. A manifest has its own signatures, faults can be
    /// injected only in a local cluster, and a disk is attested only while the store is down.
    Operation,
    /// Works while the store waits or is stale.
    WithoutStore(Scope),
    /// Reads from the store.
    Read(Scope),
    /// Writes to the store.
    Write(Scope),
}

pub(super) struct Authorizer<B> {
    backend: Arc<B>,
    api_token: String,
    recovery_token: Option<String>,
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
        }
    }

    pub(super) async fn authorize(
        &self,
        request: &Request,
        access: Access,
    ) -> Result<Caller, Rejection> {
        let caller = self.check_token(request.headers(), access).await?;
        request.body().connection.mark_authenticated();
        Ok(caller)
    }

    fn classify_token<'a>(&self, token: &'a [u8]) -> Credential<'a> {
        if token.ct_eq(self.api_token.as_bytes()).into() {
            Credential::Config
        } else {
            Credential::Secret(token)
        }
    }

    async fn check_token(&self, headers: &HeaderMap, access: Access) -> Result<Caller, Rejection> {
        let token = parse_bearer_token(headers)?;
        let is_equal = |expected: &str| bool::from(token.ct_eq(expected.as_bytes()));
        if self.recovery_token.as_deref().is_some_and(is_equal) {
            return Ok(Caller::from_reserved_name(RECOVERY_TOKEN_NAME));
        }
        let credential = self.classify_token(token);
        let (scope, freshness) = match access {
            Access::Status => (None, TokenFreshness::Local),
            Access::Operation => (Some(Scope::Admin), TokenFreshness::Local),
            Access::WithoutStore(scope) => (Some(scope), TokenFreshness::Confirmed),
            Access::Read(scope) | Access::Write(scope) => (Some(scope), TokenFreshness::Current),
        };
        match (self.backend.find_caller(credential, freshness).await, scope) {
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
            (Ok(Some(caller)), _) => Ok(caller),
            (Ok(None), _) => Err(Rejection::new(
                ProblemCode::Unauthorized,
                "Authorization: the bearer token is revoked, or is neither a named token nor this node's api_token",
            )),
            (Err(cause), _) => {
                let code = match access {
                    Access::Write(_) => ProblemCode::NotSaved,
                    _ => ProblemCode::NotReady,
                };
                Err(Rejection::new(code, cause.0))
            }
        }
    }
}

impl<B: MemberBackend> Authorizer<B> {
    /// Replaces the `not_ready` rejection of a query with a provisional refusal, if the node's own
    /// table has the token. The connection stays unauthenticated, because the token may be revoked.
    pub(super) fn convert_to_refusal(
        &self,
        request: &Request,
        rejection: Rejection,
    ) -> Result<QueryOutcome, Rejection> {
        if rejection.get_code() != ProblemCode::NotReady {
            return Err(rejection);
        }
        let credential = self.classify_token(parse_bearer_token(request.headers())?);
        (self.backend.refuse_unconfirmed_query(credential)).ok_or(rejection)
    }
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
