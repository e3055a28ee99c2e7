//! Whether a member is covered.

use nilhaven_standby::HolderKind;
use serde::{Deserialize, Serialize};

/// The holders that have the version that coordinators would use, or why there is no such version.
pub type Coverage = Result<HolderCounts, Uncovered>;

/// A number of members of each kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HolderCounts {
    /// Table holders.
    pub table: u8,
    /// Key holders.
    pub key: u8,
}

impl HolderCounts {
    pub(crate) fn get_count(self, kind: HolderKind) -> u8 {
        match kind {
            HolderKind::Table => self.table,
            HolderKind::Key => self.key,
        }
    }

    pub(crate) fn has_both_kinds(self) -> bool {
        self.table > 0 && self.key > 0
    }

    /// Returns a sort key: the smaller count, then the larger.
    pub(crate) fn get_redundancy(self) -> (u8, u8) {
        (self.table.min(self.key), self.table.max(self.key))
    }
}

impl FromIterator<HolderKind> for HolderCounts {
    fn from_iter<I: IntoIterator<Item = HolderKind>>(kinds: I) -> Self {
        let mut counts = Self::default();
        for kind in kinds {
            match kind {
                HolderKind::Table => counts.table += 1,
                HolderKind::Key => counts.key += 1,
            }
        }
        counts
    }
}

/// Why a member is not covered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Uncovered {
    /// The manifest gives the member no holders.
    NoHolders,
    /// No majority of the aggregators is connected and recovered.
    AggregatorsUnavailable,
    /// All holders of one kind are unreachable.
    HoldersUnreachable,
    /// The member has acknowledged writes that no version includes.
    Withdrawn,
    /// The holders do not have a current version yet, or cannot tell the day.
    Publishing,
}
