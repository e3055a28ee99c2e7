//! The model: the store, and what outlasts its disks.

use std::collections::{BTreeMap, BTreeSet};

use super::store::{Receipt, Store};
use super::tenants::{Stores, Tenant};
use super::write::Write;

#[derive(Clone, Debug)]
pub struct Backup {
    pub contents: Stores,
    /// For a differential backup, the index of its base.
    pub base_index: Option<usize>,
    /// No loss has happened since the file was written or restored.
    pub is_contained: bool,
}

#[derive(Default)]
pub struct Model {
    pub stores: Stores,
    pub max_age_days: Option<i64>,
    /// Every token that was created, also if the store has lost it.
    pub issued_tokens: BTreeSet<String>,
    pub revoked_tokens: BTreeSet<String>,
    /// The audit entries that were pruned at any time.
    pruned_reasons: BTreeSet<String>,
    /// The audit entries that the log may or may not have.
    pub optional_reasons: BTreeSet<String>,
    pub backups: Vec<Backup>,
    /// The contents of the followed directory when its command last ended.
    pub followed_backup: Option<Stores>,
    pub exports: BTreeMap<Tenant, Store>,
}

impl Model {
    /// Returns the expected receipt for each row of `write` by `tenant`, whose audit entry has `reason`.
    pub fn apply_write(&mut self, tenant: Tenant, write: &Write, reason: &str) -> Vec<Receipt> {
        if !matches!(write, Write::ReceiveDispute { .. }) {
            self.stores.record_audit_entry(tenant, reason);
        }
        let store = self.stores.get_store_mut(tenant);
        match write {
            Write::Save(report_id, content) => return vec![store.save_report(report_id, content)],
            Write::SaveBatch(reports) | Write::StageBatch(reports) => {
                let save = |(id, content): &(String, _)| store.save_report(id, content);
                return reports.iter().map(save).collect();
            }
            Write::Amend {
                report_id,
                revision,
                content,
            } => {
                return vec![match store.amend_report(report_id, *revision, content) {
                    Receipt::Retracted => Receipt::Conflict,
                    receipt => receipt,
                }];
            }
            Write::ChangeLevel(change) => {
                return vec![match store.change_level(change) {
                    Receipt::Retracted => Receipt::Conflict,
                    receipt => receipt,
                }];
            }
            Write::ChangeLevels(changes) => {
                return (changes.iter().map(|change| store.change_level(change))).collect();
            }
            Write::Retract(report_id) => return vec![store.retract_report(report_id)],
            Write::RetractRevision(report_id, revision) => {
                return vec![store.retract_revision(report_id, *revision)];
            }
            Write::Decide {
                dispute_id,
                decision,
            } => return vec![store.decide_dispute(dispute_id, *decision)],
            Write::RecordOutcome(query_id, outcome) => {
                return vec![store.record_outcome(*query_id, outcome)];
            }
            Write::Purge => store.purge_reports(),
            Write::OpenDispute(dispute_id) => _ = store.own_disputes.insert(dispute_id.clone()),
            Write::ReceiveDispute { dispute_id, device } => {
                (self.stores).receive_dispute(dispute_id, device, self.max_age_days);
            }
            Write::CreateToken(name) => {
                store.token_names.insert(name.clone());
                self.issued_tokens.insert(name.clone());
            }
            Write::RevokeToken(name) => _ = self.revoked_tokens.insert(name.clone()),
            Write::GrantApproval(caller) => _ = store.approved_callers.insert(caller.clone()),
            Write::WithdrawApproval(caller) => _ = store.approved_callers.remove(caller),
            Write::PruneAudit => {
                self.pruned_reasons
                    .append(&mut self.stores.prune_audit_log());
                self.pruned_reasons.append(&mut self.optional_reasons);
                self.pruned_reasons.remove(reason);
                self.stores.record_audit_entry(tenant, reason);
            }
        }
        vec![Receipt::Changed]
    }

    /// Replaces the store with `remainder`, from which the operator will start a new history.
    pub fn lose_store(&mut self, remainder: Stores) {
        self.stores.lose_disks(remainder);
        (self.stores.get_store_mut(Tenant::Sponsor).approved_callers).clear();
        self.optional_reasons.clone_from(&self.pruned_reasons);
        for backup in &mut self.backups {
            backup.is_contained = false;
        }
    }

    /// The manual does not say whether a restore brings a pruned audit entry back.
    pub fn restore_backup(&mut self, backup: &Stores) {
        self.stores.merge_backup(backup);
        self.optional_reasons.clone_from(&self.pruned_reasons);
    }

    /// Only the sponsor has approvals, and tokens besides the one with which a tenant calls.
    pub fn get_sponsor(&self) -> &Store {
        self.stores.get_store(Tenant::Sponsor)
    }

    pub fn is_token_valid(&self, name: &str) -> bool {
        self.get_sponsor().token_names.contains(name) && !self.revoked_tokens.contains(name)
    }
}
