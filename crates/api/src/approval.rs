//! Bodies of the `/v1/approvals` routes, with which a second caller permits a sensitive request.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};

/// What needs an approval. The order of the variants is part of the disk format: only append.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ApprovalAction {
    /// Listing reports, as an export or a backup does.
    Export,
    /// Purging expired reports.
    Purge,
    /// Creating or restoring a token with the scope `admin`.
    AdminToken,
    /// Starting a new history, or restoring a backup.
    AcceptLoss,
    /// Deleting entries of the audit log.
    PruneAudit,
}

impl ApprovalAction {
    /// All actions, in declaration order.
    pub const ALL: [Self; 5] = [
        Self::Export,
        Self::Purge,
        Self::AdminToken,
        Self::AcceptLoss,
        Self::PruneAudit,
    ];

    /// Returns the action as it appears in JSON.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Export => "export",
            Self::Purge => "purge",
            Self::AdminToken => "admin_token",
            Self::AcceptLoss => "accept_loss",
            Self::PruneAudit => "prune_audit",
        }
    }
}

/// Body of `POST /v1/approvals`. It replaces an approval with the same first three fields.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApprovalRequest {
    /// The token or user that may act.
    pub caller: String,
    /// What it may do, any number of times.
    pub action: ApprovalAction,
    /// The name of the new token, for [`ApprovalAction::AdminToken`] only.
    pub token_name: Option<String>,
    /// The end of the approval. A past time withdraws it.
    pub expires_at: Timestamp,
}

impl ApprovalRequest {
    /// Returns whether this is for `action` by `caller`, whenever it expires.
    pub fn has_subject(
        &self,
        caller: &str,
        action: ApprovalAction,
        token_name: Option<&str>,
    ) -> bool {
        (&*self.caller, self.action, self.token_name.as_deref()) == (caller, action, token_name)
    }
}

/// An approval, and who has granted it. Its fields are part of the disk format.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Approval {
    /// What is approved.
    pub grant: ApprovalRequest,
    /// The token or user that sent the request. In the store, a space and the user's `sub` can follow.
    pub approver: String,
}

/// The result of storing an [`Approval`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ApprovalOutcome {
    /// It has replaced any approval with the same subject.
    Applied,
    /// The member has [`crate::limits::MAX_APPROVALS`] approvals.
    LimitReached,
    /// The same grant was applied before, and has since been withdrawn or replaced.
    Replaced,
}

/// The approvals of a store, some of which may have expired.
#[derive(Debug, Clone, Default)]
pub struct StoredApprovals {
    /// Those whose withdrawal the store would have.
    pub verified: Vec<Approval>,
    /// Those that count again once the store has ruled out that its disks are old.
    pub unverified: Vec<Approval>,
}

/// The answer to `GET /v1/approvals`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ApprovalList {
    /// Whether the answering node has `http.require_approval`.
    pub required: bool,
    /// The approvals that have not expired, oldest first.
    pub approvals: Vec<Approval>,
}
