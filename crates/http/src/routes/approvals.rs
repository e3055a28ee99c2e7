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

/// Precedes the approver's `sub` in a stored [`Approval::approver`]. No name has it.
const SUBJECT_SEPARATOR: char = ' ';

impl Requester {
    /// Returns whether `name` is this caller's, or would be if its access token lacked `name_claim`.
    fn has_name(&self, name: &str) -> bool {
        *self.name == *name || self.subject.is_some_and(|subject| *subject == *name)
    }

    /// Fails if the node requires approvals, and this caller has no valid one for `action`.
    pub(super) async fn check_approval(
        &self,
        backend: &impl MemberBackend,
        action: ApprovalAction,
        token_name: Option<&str>,
    ) -> Result<(), Rejection> {
        self.check_any_approval(backend, &[action], token_name)
            .await
    }

    /// Like [`Self::check_approval`], if an approval for one of `actions` suffices.
    pub(super) async fn check_any_approval(
        &self,
        backend: &impl MemberBackend,
        actions: &[ApprovalAction],
        token_name: Option<&str>,
    ) -> Result<(), Rejection> {
        if !self.needs_approval {
            return Ok(());
        }
        // One admin can create any other token, and could then approve their own request.
        if !self.scopes.permits(Scope::Admin) && !is_user_name(&self.name) {
            let detail = "with http.require_approval, this request needs single sign-on or a token with the scope admin";
            return Err(Rejection::new(ProblemCode::Forbidden, detail));
        }
        let (approvals, now) = (backend.list_approvals().await?, backend.get_time_range());
        let (mut is_in_doubt, mut is_self_approved, mut is_unverified) = (false, false, false);
        let verified = approvals.verified.iter().map(|approval| (approval, true));
        let unverified = approvals
            .unverified
            .iter()
            .map(|approval| (approval, false));
        for (Approval { grant, approver }, is_verified) in verified.chain(unverified) {
            if !(actions.iter()).any(|&action| grant.has_subject(&self.name, action, token_name)) {
                continue;
            }
            let is_own = (approver.split(SUBJECT_SEPARATOR)).any(|name| self.has_name(name));
            match now.has_reached(grant.expires_at.as_millisecond()) {
                Some(true) => {}
                _ if is_own => is_self_approved = true,
                _ if !is_verified => is_unverified = true,
                Some(false) => return Ok(()),
                None => is_in_doubt = true,
            }
        }
        if is_in_doubt {
            let detail = "the approval may have expired, because this node's time is in doubt";
            return Err(Rejection::new(ProblemCode::NotReady, detail));
        }
        let option = token_name.map_or_else(String::new, |name| format!(" --token-name {name}"));
        let commands = actions.iter().map(|action| {
            let (action, caller) = (action.as_str(), self.name);
            format!("`nilhaven approval grant {action} --for '{caller}'{option}`")
        });
        let mut detail = format!(
            "another admin must first run {}",
            Vec::from_iter(commands).join(" or ")
        );
        if actions.len() > 1 {
            detail += "; a restore needs `accept_loss`, and a backup needs `export`";
        }
        if is_unverified {
            let cause = "the approval may have been withdrawn, because the store cannot rule out old disks until the aggregators answer";
            let detail = format!("{cause}; to proceed without them, {detail}");
            return Err(Rejection::new(ProblemCode::NotReady, detail));
        }
        if is_self_approved {
            detail += "; the present approval is from an access token with the same `sub`";
        }
        Err(Rejection::new(ProblemCode::ApprovalRequired, detail))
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
    if caller.has_name(&grant.caller) {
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
    let mut stored = approval.clone();
    if let Some(subject) = caller.subject.filter(|&subject| subject != caller.name) {
        stored.approver += &format!("{SUBJECT_SEPARATOR}{subject}");
    }
    let cause = match backend.set_approval(stored).await? {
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
    let (mut approvals, now) = (
        backend.list_approvals().await?.verified,
        backend.get_time_range(),
    );
    approvals.retain(|approval| {
        now.has_reached(approval.grant.expires_at.as_millisecond()) != Some(true)
    });
    for Approval { approver, .. } in &mut approvals {
        approver.truncate(approver.find(SUBJECT_SEPARATOR).unwrap_or(approver.len()));
    }
    Ok(create_json_response(&ApprovalList {
        required,
        approvals,
    }))
}
