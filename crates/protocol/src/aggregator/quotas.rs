//! Enforces the manifest's per-member rates, and counts usage for the audit log.

use std::collections::BTreeMap;

use nilhaven_manifest::{CANARIES_PER_DAY, Manifest, MemberId};
use serde::Serialize;

use super::budgets::Budgets;
use crate::consortium::Consortium;
use crate::message::{Allowance, Evaluate};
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
    /// Background queries submitted to a coordinator. They have their own account, with the rate of [`Self::Queries`].
    BackgroundQueries,
    /// OPRF evaluations for background queries, likewise with the rate of [`Self::Oprf`].
    BackgroundOprf,
}

impl Resource {
    /// Returns the resource to which a query is charged.
    pub fn for_query(is_background: bool) -> Self {
        match is_background {
            true => Self::BackgroundQueries,
            false => Self::Queries,
        }
    }
}

impl From<Allowance> for Resource {
    fn from(allowance: Allowance) -> Self {
        match allowance {
            Allowance::Live => Self::Oprf,
            Allowance::Import => Self::Import,
            Allowance::Background => Self::BackgroundOprf,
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
    /// The committee's clock, which decides a member's home.
    pub unix_ms: u64,
    /// The number of the node's committee.
    committee: u8,
}

impl Quotas {
    /// A member may run this far ahead of its rate.
    const BURST: Micros = SECOND;
    /// The live OPRF rate outside a member's home, which is for canaries.
    const CANARIES_PER_S: u32 = CANARIES_PER_DAY.div_ceil(86_400) as u32;

    /// Returns empty accounts for a node of `committee`.
    pub fn new(committee: u8) -> Self {
        Self {
            committee,
            ..Self::default()
        }
    }

    /// Charges one query and returns true, or returns false if the rate is used up.
    pub fn try_charge_query(
        &mut self,
        consortium: &Consortium,
        member: MemberId,
        is_background: bool,
        now: Micros,
    ) -> bool {
        let resource = Resource::for_query(is_background);
        let is_granted = self.debit(consortium, member, resource, 1, now);
        self.record_usage(member, resource, 1, is_granted);
        is_granted
    }

    /// Charges `request` to both the rate and the budget and returns true, or charges neither.
    pub fn try_charge_evaluation(
        &mut self,
        consortium: &Consortium,
        member: MemberId,
        request: &Evaluate,
        now: Micros,
    ) -> bool {
        let (manifest, element_count) = (&consortium.manifest, request.elements.len());
        let home_share = self.compute_share(manifest, member, Resource::Oprf);
        let is_canary = request.allowance == Allowance::Live && element_count == 1;
        // All routed committees share the import allowance, so it also pays for a report whose home is down.
        let allowance = match home_share > 0.0 || is_canary {
            true => request.allowance,
            false => Allowance::Import,
        };
        let resource = allowance.into();
        let share = self.compute_share(manifest, member, resource);
        // A batch of reports leaves half of the burst to queries and single reports.
        let is_yielding = request.is_bulk
            && resource == Resource::Oprf
            && (self.accounts.get(&(member, resource)))
                .is_some_and(|account| account.paid_until_ns >= (now + Self::BURST / 2) * 1000);
        let used = (self.budgets)
            .check_request(consortium, member, allowance, element_count, share, now)
            .filter(|_| {
                !is_yielding && self.debit(consortium, member, resource, element_count, now)
            });
        if let Some(used) = used {
            self.budgets.set_use(member, used, now);
        }
        self.record_usage(member, resource, element_count, used.is_some());
        used.is_some()
    }

    fn record_usage(
        &mut self,
        member: MemberId,
        resource: Resource,
        unit_count: usize,
        is_granted: bool,
    ) {
        let usage = &mut self.accounts.entry((member, resource)).or_default().usage;
        *(if is_granted {
            &mut usage.granted
        } else {
            &mut usage.refused
        }) += unit_count as u64;
    }

    /// Charges `unit_count` units to the rate without recording them, or returns false if it is used up.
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
        let rate = match resource {
            Resource::Queries | Resource::BackgroundQueries => quotas.queries_per_s,
            Resource::Oprf | Resource::BackgroundOprf => quotas.oprf_per_s,
            Resource::Import => quotas.import_per_s,
        };
        let rate = match self.compute_share(&consortium.manifest, member, resource) {
            0.0 if resource == Resource::Oprf && unit_count == 1 => Self::CANARIES_PER_S.into(),
            share => share * f64::from(rate),
        };
        let account = self.accounts.entry((member, resource)).or_default();
        if rate == 0.0 || account.paid_until_ns >= (now + Self::BURST) * 1000 {
            return false;
        }
        let cost_ns = (unit_count as f64 * (SECOND * 1000) as f64 / rate).round() as u64;
        account.paid_until_ns = account.paid_until_ns.max(now * 1000) + cost_ns;
        true
    }

    /// Returns the fraction of the member's rate and budget that this committee grants.
    fn compute_share(&self, manifest: &Manifest, member: MemberId, resource: Resource) -> f64 {
        let routed_count = manifest.count_routed_committees();
        match resource {
            Resource::Queries | Resource::BackgroundQueries => {
                match (manifest.get_home(member, self.unix_ms)).get_share(self.committee) {
                    // The coordinator has checked that it owns the ID, which is then from before or after a move.
                    0.0 => 1.0 / f64::from(manifest.get_committee_count_at(self.unix_ms)),
                    share => share,
                }
            }
            Resource::Oprf | Resource::BackgroundOprf => {
                (manifest.get_oprf_home(member, self.unix_ms)).get_share(self.committee)
            }
            Resource::Import => f64::from(self.committee < routed_count) / f64::from(routed_count),
        }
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
