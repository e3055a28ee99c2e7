//! The row of the approvals that second callers have granted.

use std::io;

use nilhaven_api::limits::MAX_APPROVALS;
use nilhaven_api::{Approval, ApprovalOutcome, ApprovalRequest, StoredApprovals};
use serde::{Deserialize, Serialize};

use crate::state::applied::State;
use crate::state::schema::{PROGRESS_KEY, Progress};
use crate::state::transaction::Transaction;
use crate::types::codec::{deserialize_appended, encode};
use crate::types::recovery_rules::get_generation;

const APPROVALS_KEY: &[u8] = b"k";
/// A delayed attempt of a grant is refused until this many later grants have been replaced.
const MAX_REPLACED_GRANTS: usize = 256;

#[derive(Default, Serialize, Deserialize)]
struct ApprovalRow {
    approvals: Vec<Approval>,
    /// The generation of the last change, and the approvals that were granted in it. A generation
    /// loses no committed entry, so even a store with old disks has each withdrawal of these.
    #[serde(deserialize_with = "deserialize_appended")]
    recent: (u32, Vec<ApprovalRequest>),
    /// Oldest first.
    #[serde(deserialize_with = "deserialize_appended")]
    replaced_grants: Vec<ApprovalRequest>,
}

impl ApprovalRow {
    /// Removes and returns the approvals that were granted before `generation`.
    fn drop_inherited(&mut self, generation: u32) -> Vec<Approval> {
        let (recent_generation, grants) = &self.recent;
        let is_inherited = |approval: &mut Approval| {
            *recent_generation != generation || !grants.contains(&approval.grant)
        };
        self.approvals.extract_if(.., is_inherited).collect()
    }
}

fn get_applied_generation(progress: &Progress) -> u32 {
    get_generation(progress.get_position().term)
}

impl Transaction<'_> {
    /// Replaces the approval with the same subject, and drops the expired ones.
    pub(crate) fn set_approval(
        &mut self,
        approval: &Approval,
        records_replacement: bool,
    ) -> io::Result<ApprovalOutcome> {
        let mut row: ApprovalRow = self.read_value(APPROVALS_KEY)?.unwrap_or_default();
        let grant = &approval.grant;
        let is_unexpired =
            |grant: &ApprovalRequest| Some(grant.expires_at.as_millisecond()) > self.unix_time_ms;
        let index = row.approvals.iter().position(|other| {
            (other.grant).has_subject(&grant.caller, grant.action, grant.token_name.as_deref())
        });
        let previous = index.map(|index| row.approvals.remove(index).grant);
        let is_extension = is_unexpired(grant)
            && previous.as_ref().map(|previous| previous.expires_at) < Some(grant.expires_at);
        if is_extension && row.replaced_grants.contains(grant) {
            return Ok(ApprovalOutcome::Replaced);
        }
        (row.replaced_grants)
            .extend(previous.filter(|previous| records_replacement && previous != grant));
        row.replaced_grants.retain(is_unexpired);
        let excess_count = (row.replaced_grants.len()).saturating_sub(MAX_REPLACED_GRANTS);
        row.replaced_grants.drain(..excess_count);

        let generation = get_applied_generation(&self.progress);
        if row.recent.0 != generation {
            row.recent = (generation, Vec::new());
        }
        (row.approvals).retain(|other| is_unexpired(&other.grant));
        (row.recent.1).retain(|recent| row.approvals.iter().any(|other| other.grant == *recent));
        if is_unexpired(grant) {
            row.approvals.push(approval.clone());
            row.recent.1.push(grant.clone());
        }
        if row.approvals.len() > MAX_APPROVALS {
            return Ok(ApprovalOutcome::LimitReached);
        }
        (self.pending_rows).insert(APPROVALS_KEY.to_vec(), Some(encode(&row)));
        Ok(ApprovalOutcome::Applied)
    }

    /// Drops the approvals of earlier generations, whose withdrawals old disks may lack.
    pub(crate) fn drop_inherited_approvals(&mut self) -> io::Result<()> {
        if let Some(mut row) = self.read_value::<ApprovalRow>(APPROVALS_KEY)? {
            row.drop_inherited(get_applied_generation(&self.progress));
            (self.pending_rows).insert(APPROVALS_KEY.to_vec(), Some(encode(&row)));
        }
        Ok(())
    }
}

impl State {
    /// Returns the approvals. Unless `is_history_verified`, those of earlier generations are unverified.
    pub(crate) fn read_approvals(&self, is_history_verified: bool) -> io::Result<StoredApprovals> {
        let mut row: ApprovalRow = self.read_value(APPROVALS_KEY)?.unwrap_or_default();
        let mut unverified = Vec::new();
        if !is_history_verified {
            let progress = self.read_value(PROGRESS_KEY)?.unwrap_or_default();
            unverified = row.drop_inherited(get_applied_generation(&progress));
        }
        Ok(StoredApprovals {
            verified: row.approvals,
            unverified,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::types::codec::decode;

    #[test]
    fn row_of_release_0_6_0_decodes_with_inherited_approvals() {
        let bytes = b"\x01\x01a\x02\x01\x01t\x141970-01-01T00:00:07Z\x01b";
        let mut row: ApprovalRow = decode(bytes).unwrap();
        assert_eq!(row.approvals, decode::<Vec<Approval>>(bytes).unwrap());
        row.drop_inherited(0);
        assert_eq!(row.approvals, []);
    }
}
