//! The row of the approvals that second callers have granted.

use std::io;

use nilhaven_api::Approval;
use nilhaven_api::limits::MAX_APPROVALS;

use super::transaction::Transaction;
use crate::codec::encode;

pub(crate) const APPROVALS_KEY: &[u8] = b"k";

impl Transaction<'_> {
    /// Replaces the approval with the same subject, and drops the expired ones. Returns `false` if too many remain.
    pub(super) fn set_approval(&mut self, approval: &Approval) -> io::Result<bool> {
        let mut approvals: Vec<Approval> = self.read_value(APPROVALS_KEY)?.unwrap_or_default();
        let grant = &approval.grant;
        approvals.retain(|other| {
            !(other.grant).has_subject(&grant.caller, grant.action, grant.token_name.as_deref())
        });
        approvals.push(approval.clone());
        if let Some(now_ms) = self.unix_time_ms {
            approvals.retain(|approval| approval.grant.expires_at.as_millisecond() > now_ms);
        }
        let has_space = approvals.len() <= MAX_APPROVALS;
        if has_space {
            (self.pending_rows).insert(APPROVALS_KEY.to_vec(), Some(encode(&approvals)));
        }
        Ok(has_space)
    }
}
