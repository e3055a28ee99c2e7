//! What a member declares about itself in its enrolment.

use serde::{Deserialize, Serialize};

/// A member's optional statements about its size and its holders. The default declares nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Declaration {
    /// The most identifiers that the member's standby tables hold.
    pub table_capacity: Option<u64>,
    /// The member's own choice of holders, in place of the assigned ones.
    pub holders: Option<NamedHolders>,
    /// Whether the same organization may also run an aggregator. It is then nobody's holder.
    pub runs_aggregator: bool,
    /// Whether nobody has stated `runs_aggregator`, and false was assumed for a consortium on one
    /// machine. The member is then a holder only while all aggregators have loopback addresses.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub assumes_no_aggregator: bool,
    /// Whether the member agrees that others count its flags by category and recency.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub shares_details: bool,
    /// The most identifiers that the member queries and reports in a day.
    pub identifiers_per_day: Option<u64>,
    /// The total number of identifiers that the member imports, over all of its imports.
    pub import_identifiers: Option<u64>,
    /// The region whose committees the member agrees to query through. Their batches show every member that region.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
}

/// Holders by member name. If either list has no eligible member, the owner has no holders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedHolders {
    /// The members that get the tables.
    pub table: Vec<String>,
    /// The members that get the keys.
    pub key: Vec<String>,
}

impl Declaration {
    /// Returns whether nothing is declared.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Returns [`Self::identifiers_per_day`], or its default.
    pub fn get_daily_volume(&self) -> u64 {
        self.identifiers_per_day
            .unwrap_or(DEFAULT_IDENTIFIERS_PER_DAY)
    }

    /// Returns the budget for the declared volumes, or for the default ones.
    pub fn compute_oprf_budget(&self) -> OprfBudget {
        let import_total = self
            .import_identifiers
            .unwrap_or(DEFAULT_IMPORT_IDENTIFIERS);
        OprfBudget {
            per_day: (self.get_daily_volume())
                .saturating_mul(BUDGET_FACTOR)
                .saturating_add(CANARIES_PER_DAY),
            import_total: import_total.saturating_mul(BUDGET_FACTOR),
        }
    }
}

/// An even share of 12,000 queries/s, with 2.3 identifiers each, among 40 members.
const DEFAULT_IDENTIFIERS_PER_DAY: u64 = 60_000_000;
/// Five times an even share of 2 billion identifiers among 40 members.
const DEFAULT_IMPORT_IDENTIFIERS: u64 = 250_000_000;
/// Allows for retries, and for the extra element of each checked request.
const BUDGET_FACTOR: u64 = 2;
/// One canary every 5 s from each node.
pub const CANARIES_PER_DAY: u64 = crate::MAX_MEMBER_NODES as u64 * 86_400 / 5;

/// The most OPRF elements that one aggregator organization evaluates for a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OprfBudget {
    /// Elements per day for queries, live reports and canaries.
    pub per_day: u64,
    /// Elements for imports, over the member's whole membership.
    pub import_total: u64,
}
