//! The `/v1/tokens` and `/v1/token-backup` routes.

use hyper::StatusCode;
use nilhaven_api::limits::{MAX_BATCH_BODY_BYTES, MAX_BODY_BYTES, MAX_TOKENS};
use nilhaven_api::{
    ApprovalAction, AuditAction, Caller, CreatedToken, FieldError, ProblemCode,
    RECOVERY_TOKEN_NAME, Scope, TokenBackup, TokenError, TokenList, TokenRequest, TokenSecret,
    parse_token_name,
};

use super::AUDIT_TARGET;
use super::authorization::{GuardedBody, Requester};
use crate::MemberBackend;
use crate::json::parse_json;
use crate::response::{Rejection, Response, create_json_response};

pub(super) async fn create_token(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let request: TokenRequest = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    let holder = Caller::new(&request.name, &request.scopes)?;
    if request.name == RECOVERY_TOKEN_NAME {
        return Err(TokenError::AlreadyUsed.into());
    }
    let token = request.token.unwrap_or_else(TokenSecret::generate);
    if !TokenSecret::is_well_formed(token.as_str().as_bytes()) {
        let cause = "expected `nh_` and 48 random lower-case hexadecimal digits";
        return Err(FieldError::new("token", cause).into());
    }
    let (name, scopes) = (holder.name, holder.scopes.to_vec());
    if scopes.contains(&Scope::Admin) {
        caller
            .check_approval(backend, ApprovalAction::AdminToken, Some(&name))
            .await?;
    }
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, %name, ?scopes, "token creation requested");
    let scope_names = Vec::from_iter(scopes.iter().map(|scope| scope.as_str())).join(",");
    let entry = caller
        .audit(AuditAction::CreateToken)
        .with_detail(format!("{name} {scope_names}"));
    entry.record(backend).await?;
    let expires_at_ms = request.expires_at.map(jiff::Timestamp::as_millisecond);
    let created = backend
        .create_token(holder, &token, expires_at_ms)
        .await??;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, %name, ?scopes, "token created");
    let mut response = create_json_response(&CreatedToken {
        name: request.name,
        scopes,
        token,
        expires_at: created.expires_at,
    });
    *response.status_mut() = StatusCode::CREATED;
    Ok(response)
}

pub(super) async fn list_tokens(backend: &impl MemberBackend) -> Result<Response, Rejection> {
    let tokens = backend.list_tokens().await?;
    Ok(create_json_response(&TokenList { tokens }))
}

pub(super) async fn revoke_token(
    backend: &impl MemberBackend,
    caller: Requester,
    name: &str,
) -> Result<Response, Rejection> {
    let name = parse_token_name(name)?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, %name, "token revocation requested");
    let entry = caller.audit(AuditAction::RevokeToken).with_detail(name);
    entry.record(backend).await?;
    let token = backend.revoke_token(name).await??;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, %name, "token revoked");
    Ok(create_json_response(&token))
}

pub(super) async fn back_up_tokens(
    backend: &impl MemberBackend,
    caller: Requester,
) -> Result<Response, Rejection> {
    let backup = backend.back_up_tokens().await?;
    caller
        .audit(AuditAction::ExportTokens)
        .record(backend)
        .await?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, "token hashes exported");
    Ok(create_json_response(&backup))
}

pub(super) async fn restore_tokens(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let backup: TokenBackup = parse_json(&body.read_all(MAX_BATCH_BODY_BYTES).await?)?;
    if backup.tokens.len() > MAX_TOKENS {
        let cause = format!(
            "expected at most {MAX_TOKENS} tokens, got {}",
            backup.tokens.len()
        );
        return Err(FieldError::new("tokens", cause).into());
    }
    caller.check_restore_access(backend).await?;
    caller
        .check_restore_approvals(backend, &backup.tokens)
        .await?;
    tracing::info!(target: AUDIT_TARGET, caller = %caller.name, token_count = backup.tokens.len(), "token restore requested");
    caller
        .audit(AuditAction::RestoreTokens)
        .record(backend)
        .await?;
    let receipt = backend.restore_tokens(backup).await??;
    if receipt.same_owner {
        tracing::info!(target: AUDIT_TARGET, caller = %caller.name, active = ?receipt.active, "tokens restored");
    }
    Ok(create_json_response(&receipt))
}

impl From<TokenError> for Rejection {
    fn from(error: TokenError) -> Self {
        let code = match error {
            TokenError::Expired => return FieldError::new("expires_at", error.to_string()).into(),
            TokenError::NotFound => ProblemCode::TokenNotFound,
            _ => ProblemCode::TokenConflict,
        };
        FieldError::new("name", error.to_string())
            .with_code(code)
            .into()
    }
}
