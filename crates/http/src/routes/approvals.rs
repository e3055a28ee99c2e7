//! `/v1/approvals`, and the check that a second caller has approved a request.

use nilhaven_api::limits::{MAX_APPROVALS, MAX_BODY_BYTES, MAX_TOKEN_NAME_BYTES};
use nilhaven_api::{
    Approval, ApprovalAction, ApprovalList, ApprovalOutcome, ApprovalRequest, AuditAction,
    FieldError, HashedToken, ProblemCode, Scope, parse_token_name,
};

use super::authorization::{GuardedBody, Requester};
use crate::MemberBackend;
use crate::json::parse_json;
use crate::oidc::is_user_name;
use crate::response::{Rejection, Response, create_json_response};

impl Requester {
    /// Fails if the node requires approvals, and this caller has no valid one for `action`.
    pub(super) async fn check_approval(
        &self,
        backend: &impl MemberBackend,
        action: ApprovalAction,
        token_name: Option<&str>,
    ) -> Result<(), Rejection> {
        if !self.needs_approval {
            return Ok(());
        }
        let approvals = backend.list_approvals().await?;
        let mut grants = approvals.iter().map(|approval| &approval.grant);
        let has_expired = (grants.find(|grant| grant.has_subject(&self.name, action, token_name)))
            .map_or(Some(true), |grant| {
                backend
                    .get_time_range()
                    .has_reached(grant.expires_at.as_millisecond())
            });
        match has_expired {
            Some(false) => Ok(()),
            Some(true) => {
                let option = token_name.map(|name| format!(" --token-name {name}"));
                let detail = format!(
                    "another admin must first run `nilhaven approval grant {} --for '{}'{}`",
                    action.as_str(),
                    self.name,
                    option.unwrap_or_default()
                );
                Err(Rejection::new(ProblemCode::ApprovalRequired, detail))
            }
            None => {
                let detail = "the approval may have expired, because this node's time is in doubt";
                Err(Rejection::new(ProblemCode::NotReady, detail))
            }
        }
    }

    /// Like [`Self::check_approval`], for each valid `admin` token of a backup that the member lacks.
    pub(super) async fn check_restore_approvals(
        &self,
        backend: &impl MemberBackend,
        tokens: &[HashedToken],
    ) -> Result<(), Rejection> {
        if !self.needs_approval {
            return Ok(());
        }
        // A name keeps its secret and its scopes, so a known one adds no token.
        let known = backend.list_tokens().await?;
        for token in tokens {
            if !token.revoked
                && token.scopes.contains(&Scope::Admin)
                && known.iter().all(|known| known.name != token.name)
            {
                let name = parse_token_name(&token.name)?;
                self.check_approval(backend, ApprovalAction::AdminToken, Some(&name))
                    .await?;
            }
        }
        Ok(())
    }
}

fn validate_request(grant: &ApprovalRequest) -> Result<(), FieldError> {
    if parse_token_name(&grant.caller).is_err() && !is_user_name(&grant.caller) {
        let cause = format!(
            "expected a token's name or `oidc:USER`, of at most {MAX_TOKEN_NAME_BYTES} bytes"
        );
        return Err(FieldError::new("caller", cause));
    }
    match (grant.action, &grant.token_name) {
        (ApprovalAction::AdminToken, Some(name)) => parse_token_name(name)
            .map(drop)
            .map_err(|error| FieldError::new("token_name", error.cause)),
        (ApprovalAction::AdminToken, None) | (_, Some(_)) => Err(FieldError::new(
            "token_name",
            "the action admin_token needs it, and no other takes it",
        )),
        (_, None) => Ok(()),
    }
}

pub(super) async fn set_approval(
    backend: &impl MemberBackend,
    caller: Requester,
    body: GuardedBody<'_, impl MemberBackend>,
) -> Result<Response, Rejection> {
    let grant: ApprovalRequest = parse_json(&body.read_all(MAX_BODY_BYTES).await?)?;
    validate_request(&grant)?;
    if grant.caller == *caller.name {
        return Err(FieldError::new("caller", "nobody can change their own approvals").into());
    }
    let subject = [grant.action.as_str()]
        .into_iter()
        .chain(grant.token_name.as_deref());
    let detail = format!(
        "{} for {} until {}",
        Vec::from_iter(subject).join(" "),
        grant.caller,
        grant.expires_at
    );
    let entry = caller.audit(AuditAction::Approve).with_detail(detail);
    entry.record(backend).await?;
    let approval = Approval {
        grant,
        approver: caller.name.to_string(),
    };
    let cause = match backend.set_approval(approval.clone()).await? {
        ApprovalOutcome::Applied => return Ok(create_json_response(&approval)),
        ApprovalOutcome::LimitReached => {
            format!("the member has {MAX_APPROVALS} approvals; withdraw one first")
        }
        ApprovalOutcome::Replaced => {
            "the same grant has been withdrawn or replaced; to grant it again, use another time"
                .into()
        }
    };
    Err(FieldError::new("expires_at", cause).into())
}

pub(super) async fn list_approvals(
    backend: &impl MemberBackend,
    required: bool,
) -> Result<Response, Rejection> {
    let (mut approvals, now) = (backend.list_approvals().await?, backend.get_time_range());
    approvals.retain(|approval| {
        now.has_reached(approval.grant.expires_at.as_millisecond()) != Some(true)
    });
    Ok(create_json_response(&ApprovalList {
        required,
        approvals,
    }))
}
