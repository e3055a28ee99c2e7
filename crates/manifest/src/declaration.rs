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
    /// Whether the same organization also runs an aggregator. It is then nobody's holder.
    pub runs_aggregator: bool,
    /// The most identifiers that the member queries and reports in a day.
    pub identifiers_per_day: Option<u64>,
    /// The total number of identifiers that the member imports, over all of its imports.
    pub import_identifiers: Option<u64>,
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
}
