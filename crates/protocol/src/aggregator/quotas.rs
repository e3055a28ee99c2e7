//! Enforces the manifest's per-member rates, and counts usage for the audit log.

use std::collections::BTreeMap;

use nilhaven_manifest::MemberId;
use serde::Serialize;

use super::budgets::Budgets;
use crate::consortium::Consortium;
use crate::message::{Allowance, MAX_MERGED_ELEMENTS};
use crate::time::{Micros, SECOND};

/// What a quota limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    /// Queries submitted to a coordinator.
    Queries,
    /// OPRF evaluations for queries and live reports.
    Oprf,
    /// OPRF evaluations for imports.
    Import,
}

impl From<Allowance> for Resource {
    fn from(allowance: Allowance) -> Self {
        match allowance {
            Allowance::Live => Self::Oprf,
            Allowance::Import => Self::Import,
        }
    }
}

/// How much of one resource a member has asked this node for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Usage {
    /// The units that were served.
    pub granted: u64,
    /// The units that were refused for exceeding the quota.
    pub refused: u64,
}

#[derive(Default)]
struct Account {
    /// When the units charged so far will have been earned, in nanoseconds of the monotonic clock
    /// (the generic cell rate algorithm).
    paid_until_ns: u64,
    usage: Usage,
    /// The granted units that `take_usage` has removed from `usage`.
    taken_count: u64,
}

/// The accounts of all members at one aggregator node.
#[derive(Default)]
pub struct Quotas {
    accounts: BTreeMap<(MemberId, Resource), Account>,
    pub(super) budgets: Budgets,
    /// The committee's clock, which decides how many committees share the queries.
    pub unix_ms: u64,
}

impl Quotas {
    /// A member may run this far ahead of its rate.
    const BURST: Micros = SECOND;

    /// Charges `unit_count` units and returns true, or returns false if the rate or the budget is used up.
    pub fn try_charge(
        &mut self,
        consortium: &Consortium,
        member: MemberId,
        resource: Resource,
        unit_count: usize,
        now: Micros,
    ) -> bool {
        let is_granted = match resource {
            Resource::Queries => self.debit(consortium, member, resource, unit_count, now),
            Resource::Oprf => {
                self.debit_elements(consortium, member, Allowance::Live, unit_count, now)
            }
            Resource::Import => {
                self.debit_elements(consortium, member, Allowance::Import, unit_count, now)
            }
        };
        let usage = &mut self.accounts.entry((member, resource)).or_default().usage;
        *(if is_granted {
            &mut usage.granted
        } else {
            &mut usage.refused
        }) += unit_count as u64;
        is_granted
    }

    /// Charges both the rate and the budget, or neither.
    fn debit_elements(
        &mut self,
        consortium: &Consortium,
        member: MemberId,
        allowance: Allowance,
        element_count: usize,
        now: Micros,
    ) -> bool {
        let Some(used) =
            self.budgets
                .check_request(consortium, member, allowance, element_count, now)
        else {
            return false;
        };
        let is_granted = self.debit(consortium, member, allowance.into(), element_count, now);
        if is_granted {
            self.budgets.set_use(member, used, now);
        }
        is_granted
    }

    /// Like [`Self::try_charge`], for units that another node serves and records.
    pub(super) fn debit(
        &mut self,
        consortium: &Consortium,
        member: MemberId,
        resource: Resource,
        unit_count: usize,
        now: Micros,
    ) -> bool {
        let Some(member_index) = consortium.get_member_index(member) else {
            return false;
        };
        let quotas = &consortium.manifest.members[member_index].quotas;
        let rate = u64::from(match resource {
            Resource::Queries => quotas.queries_per_s,
            Resource::Oprf => quotas.oprf_per_s,
            Resource::Import => quotas.import_per_s,
        });
        let account = self.accounts.entry((member, resource)).or_default();
        // A batch of reports leaves half of the burst to queries and single reports.
        let is_batch = resource == Resource::Oprf && unit_count > MAX_MERGED_ELEMENTS;
        let burst = if is_batch {
            Self::BURST / 2
        } else {
            Self::BURST
        };
        if rate == 0 || account.paid_until_ns >= (now + burst) * 1000 {
            return false;
        }
        // Each committee sees its share of a member's traffic, and grants that share of the rate.
        // A committee serves OPRF requests as soon as it has addresses, but queries only once routed.
        let committee_count = match resource {
            Resource::Queries => consortium.manifest.get_committee_count_at(self.unix_ms),
            Resource::Oprf | Resource::Import => consortium.manifest.committee_count(),
        };
        let units = unit_count as u64 * u64::from(committee_count);
        account.paid_until_ns =
            account.paid_until_ns.max(now * 1000) + units * SECOND * 1000 / rate;
        true
    }

    /// Returns the units granted since this node started.
    pub fn get_granted_count(&self, member: MemberId, resource: Resource) -> u64 {
        let account = self.accounts.get(&(member, resource));
        account.map_or(0, |account| account.taken_count + account.usage.granted)
    }

    /// Returns the usage since the last call.
    pub fn take_usage(&mut self) -> Vec<(MemberId, Resource, Usage)> {
        let accounts = self.accounts.iter_mut();
        accounts
            .map(|(&(member, resource), account)| {
                account.taken_count += account.usage.granted;
                (member, resource, std::mem::take(&mut account.usage))
            })
            .filter(|(.., usage)| *usage != Usage::default())
            .collect()
    }
}
