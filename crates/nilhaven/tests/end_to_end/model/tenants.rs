//! The stores of a member's tenants, and the rules that span them (journal/design/tenants.md).
//!
//! Every other rule is one of [`Store`], which holds one tenant's rows and so cannot reach another's.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::LazyLock;

use super::store::{IncomingDispute, Store, compute_level};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tenant {
    /// The member itself, which owns all data of earlier releases.
    #[default]
    Sponsor,
    Sponsored(u64),
}

impl fmt::Display for Tenant {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Sponsor => write!(formatter, "sponsor"),
            Self::Sponsored(number) => write!(formatter, "tenant-{number}"),
        }
    }
}

/// The contents of a member's disks, or of a backup.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stores {
    by_tenant: BTreeMap<Tenant, Store>,
    loss_count: u32,
    /// Like a revocation, a deletion outlasts the disks.
    pub deleted_tenants: BTreeSet<Tenant>,
}

impl Stores {
    pub fn get_store(&self, tenant: Tenant) -> &Store {
        static EMPTY: LazyLock<Store> = LazyLock::new(Store::default);
        self.by_tenant.get(&tenant).unwrap_or(&EMPTY)
    }

    /// # Panics
    /// If `tenant` is deleted, since it then has no credentials.
    pub fn get_store_mut(&mut self, tenant: Tenant) -> &mut Store {
        assert!(
            !self.deleted_tenants.contains(&tenant),
            "{tenant} is deleted"
        );
        let store = self.by_tenant.entry(tenant).or_default();
        store.loss_count = self.loss_count;
        store
    }

    /// Erases the rows of `tenant`. Its audit entries stay in the member's chain, which the sponsor reads.
    pub fn delete_tenant(&mut self, tenant: Tenant) {
        assert_ne!(tenant, Tenant::Sponsor, "the sponsor cannot be deleted");
        self.by_tenant.remove(&tenant);
        self.deleted_tenants.insert(tenant);
    }

    /// Adds an audit entry, which `tenant` and the sponsor read.
    pub fn record_audit_entry(&mut self, tenant: Tenant, reason: &str) {
        for reader in [tenant, Tenant::Sponsor] {
            (self.get_store_mut(reader).audit_reasons).insert(reason.to_owned());
        }
    }

    /// Empties the member's one audit log, and returns the reasons of its entries.
    pub fn prune_audit_log(&mut self) -> BTreeSet<String> {
        let stores = self.by_tenant.values_mut();
        (stores.flat_map(|store| std::mem::take(&mut store.audit_reasons))).collect()
    }

    /// Gives the dispute to each tenant with a live report on `device`, also under a suspension.
    pub fn receive_dispute(
        &mut self,
        dispute_id: &str,
        device: &'static str,
        max_age_days: Option<i64>,
    ) {
        for store in self.by_tenant.values_mut() {
            if store.has_live_report(device, max_age_days) {
                let dispute = IncomingDispute {
                    device,
                    decision: None,
                    decided_report_ids: BTreeSet::new(),
                };
                (store.incoming_disputes).insert(dispute_id.to_owned(), dispute);
            }
        }
    }

    /// Returns the member's one level, from the reports of all tenants.
    pub fn get_level(&self, device: &str, max_age_days: Option<i64>) -> u8 {
        let stores = self.by_tenant.values();
        compute_level(stores.flat_map(|store| store.list_own_levels(device, max_age_days)))
    }

    /// Replaces the contents with those of `remainder`, from which the operator will start a new history.
    pub fn lose_disks(&mut self, remainder: Self) {
        self.loss_count += 1;
        self.by_tenant = remainder.by_tenant;
        (self.by_tenant).retain(|tenant, _| !self.deleted_tenants.contains(tenant));
    }

    /// Adds `backup`, as a restore does. A tenant that either side has deleted stays deleted.
    pub fn merge_backup(&mut self, backup: &Self) {
        for &tenant in &backup.deleted_tenants {
            self.delete_tenant(tenant);
        }
        for (&tenant, store) in &backup.by_tenant {
            if !self.deleted_tenants.contains(&tenant) {
                self.get_store_mut(tenant).merge_backup(store);
            }
        }
    }

    /// Returns whether `backup` has a report, a revision or a retraction that a remaining tenant lacks.
    pub fn lacks_reports_of(&self, backup: &Self) -> bool {
        backup.by_tenant.iter().any(|(tenant, store)| {
            !self.deleted_tenants.contains(tenant)
                && self.get_store(*tenant).lacks_reports_of(store)
        })
    }
}

#[cfg(test)]
mod tests {
    use jiff::{SignedDuration, Timestamp};

    use super::super::generator::Generator;
    use super::super::kinds::WriteKind;
    use super::super::state::Model;
    use super::super::store::Receipt;
    use super::super::write::{Content, DEVICES, Decision, Write};
    use super::*;

    const DEVICE: &str = DEVICES[0];
    const TENANTS: [Tenant; 3] = [Tenant::Sponsor, Tenant::Sponsored(1), Tenant::Sponsored(2)];
    const FIRST: Tenant = TENANTS[1];
    const SECOND: Tenant = TENANTS[2];

    /// `FIRST` and `SECOND` each have the report `case` on [`DEVICE`], with their own content.
    fn create_model(expires_at: Option<Timestamp>) -> Model {
        let mut model = Model::default();
        for (amount_minor, tenant) in [(1, FIRST), (2, SECOND)] {
            let content = Content {
                suspects: vec![DEVICE],
                victim: None,
                confirmed_at: Timestamp::now(),
                expires_at,
                level: None,
                amount_minor,
            };
            let save = Write::Save("case".to_owned(), content);
            let receipts = model.apply_write(tenant, &save, &format!("save by {tenant}"));
            assert_eq!(receipts, [Receipt::Changed]);
        }
        model
    }

    fn list_report_counts(stores: &Stores) -> [usize; 3] {
        TENANTS.map(|tenant| stores.get_store(tenant).reports.len())
    }

    #[test]
    fn equal_ids_are_separate_reports_that_give_one_level() {
        let mut model = create_model(None);
        assert_eq!(model.stores.get_level(DEVICE, None), 2);
        let retraction = Write::Retract("case".to_owned());
        assert_eq!(
            model.apply_write(Tenant::Sponsor, &retraction, "a"),
            [Receipt::NotFound]
        );
        assert_eq!(
            model.apply_write(FIRST, &retraction, "b"),
            [Receipt::Retracted]
        );
        assert_eq!(list_report_counts(&model.stores), [0, 0, 1]);
        assert_eq!(model.stores.get_level(DEVICE, None), 1);
    }

    #[test]
    fn purge_spares_the_expired_reports_of_other_tenants() {
        let mut model = create_model(Some(Timestamp::now() - SignedDuration::from_hours(48)));
        model.apply_write(Tenant::Sponsor, &Write::Purge, "a");
        model.apply_write(FIRST, &Write::Purge, "b");
        assert_eq!(list_report_counts(&model.stores), [0, 0, 1]);
    }

    #[test]
    fn dispute_reaches_the_flagging_tenants_and_each_decides_for_itself() {
        let mut model = create_model(None);
        model.stores.receive_dispute("dispute", DEVICE, None);
        let counts = TENANTS.map(|tenant| model.stores.get_store(tenant).incoming_disputes.len());
        assert_eq!(counts, [0, 1, 1]);
        for (tenant, decision, level) in [
            (FIRST, Decision::Retract, 1),
            (SECOND, Decision::Suspend, 0),
            (SECOND, Decision::Uphold, 1),
        ] {
            let dispute_id = "dispute".to_owned();
            let receipts = model.apply_write(
                tenant,
                &Write::Decide {
                    dispute_id,
                    decision,
                },
                "a",
            );
            assert_eq!(receipts, [Receipt::Changed]);
            assert_eq!(model.stores.get_level(DEVICE, None), level);
        }
        assert_eq!(list_report_counts(&model.stores), [0, 0, 1]);
    }

    #[test]
    fn only_the_sponsor_reads_the_audit_entries_of_other_tenants() {
        let stores = create_model(None).stores;
        let counts = TENANTS.map(|tenant| stores.get_store(tenant).audit_reasons.len());
        assert_eq!(counts, [2, 1, 1]);
    }

    #[test]
    fn deletion_outlasts_old_disks_and_restores() {
        let mut stores = create_model(None).stores;
        let old = stores.clone();
        stores.delete_tenant(FIRST);
        assert_eq!(stores.get_level(DEVICE, None), 1);
        assert!(!stores.lacks_reports_of(&old));
        let backup = stores.clone();
        stores.lose_disks(old.clone());
        stores.merge_backup(&old);
        assert_eq!(stores.get_store(FIRST), &Store::default());
        assert_eq!(list_report_counts(&stores), [0, 0, 1]);

        let mut other_member = old;
        other_member.merge_backup(&backup);
        assert_eq!(list_report_counts(&other_member), [0, 0, 1]);
    }

    /// Each tenant's receipts and rows are those of a member that has got only that tenant's writes.
    #[test]
    fn no_generated_write_shows_at_another_tenant() {
        let (mut collision_count, kinds) = (
            0,
            Vec::from_iter(<WriteKind as strum::IntoEnumIterator>::iter()),
        );
        for seed in 0..20 {
            let (mut generator, mut model) =
                (Generator::new(seed, TENANTS.to_vec()), Model::default());
            let mut lone_models = TENANTS.map(|_| Model::default());
            for step in 0..300 {
                generator.select_tenant();
                let Some(write) = generator.draw_write(kinds[step % kinds.len()], &model) else {
                    continue;
                };
                let (tenant, reason) = (generator.get_caller(&write), step.to_string());
                let receipts = model.apply_write(tenant, &write, &reason);
                let is_for_all = matches!(write, Write::ReceiveDispute { .. } | Write::PruneAudit);
                for (lone_tenant, lone_model) in TENANTS.into_iter().zip(&mut lone_models) {
                    if lone_tenant == tenant || is_for_all {
                        assert_eq!(lone_model.apply_write(tenant, &write, &reason), receipts);
                    }
                    let [mut expected, actual] = [&*lone_model, &model]
                        .map(|model| model.stores.get_store(lone_tenant).clone());
                    if lone_tenant == Tenant::Sponsor {
                        expected.audit_reasons.clone_from(&actual.audit_reasons);
                    }
                    assert_eq!(
                        expected, actual,
                        "seed {seed}, {lone_tenant} after {write:?}"
                    );
                }
            }
            let [first, second] =
                [FIRST, SECOND].map(|tenant| &model.stores.get_store(tenant).reports);
            collision_count += first.keys().filter(|id| second.contains_key(*id)).count();
        }
        assert!(
            collision_count >= 20,
            "only {collision_count} report IDs collide"
        );
    }
}
