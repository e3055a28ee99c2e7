//! Orders the writes of one report across losses (journal/design/report-provenance.md).
//!
//! The content and the level are ordered separately, so a change of the level never counts as a write of the content.

use std::cmp::max_by_key;

use serde::{Deserialize, Serialize};

use crate::FIRST_REVISION;

/// A save, an amendment or a change of the level.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportWrite {
    /// Its [`crate::Provenance::history`].
    pub history: u32,
    /// Its revision.
    pub revision: u64,
}

impl ReportWrite {
    /// Returns its position in time. A first revision precedes every other, since a client may save it again after a loss.
    pub fn get_sort_key(self) -> impl Ord {
        (self.revision > FIRST_REVISION, self.history, self.revision)
    }

    /// Returns whether this follows `other` in time.
    pub fn is_later_than(self, other: Self) -> bool {
        self.get_sort_key() > other.get_sort_key()
    }

    /// Returns whether both the times and the revisions order the two, and in the same way.
    fn is_ordered_with(self, other: Self) -> bool {
        self.revision != other.revision
            && self.is_later_than(other) == (self.revision > other.revision)
    }
}

/// The writes that gave a revision its content and its level.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReportWrites {
    /// The last save or amendment.
    pub content: ReportWrite,
    /// The last write of any kind, which has the report's revision.
    pub level: ReportWrite,
}

/// The parts in which two revisions of a report differ.
#[derive(Debug, Clone, Copy)]
pub struct ReportDifference {
    /// Whether any field differs besides the revision and the level.
    pub has_other_content: bool,
    /// Whether the level differs.
    pub has_other_level: bool,
}

impl ReportWrites {
    /// Returns the later content write and the higher revision of the two, or `None` if a part differs and its order is in doubt.
    pub fn merge_with(self, other: Self, difference: ReportDifference) -> Option<Self> {
        let is_in_doubt = (difference.has_other_content
            && !self.content.is_ordered_with(other.content))
            || (difference.has_other_level && !self.level.is_ordered_with(other.level));
        (!is_in_doubt).then(|| Self {
            content: max_by_key(self.content, other.content, |write| write.get_sort_key()),
            level: ReportWrite {
                history: self.level.history.max(other.level.history),
                revision: self.level.revision.max(other.level.revision),
            },
        })
    }

    /// Returns whether a merge with `other` would neither change the report nor be a conflict.
    pub fn includes_writes(self, other: Self, difference: ReportDifference) -> bool {
        self.merge_with(other, difference).is_some_and(|merged| {
            merged.level.revision == self.level.revision
                && (merged.content == self.content || !difference.has_other_content)
        })
    }

    /// Returns the value of [`crate::Provenance::content_write`].
    pub fn get_separate_content_write(self) -> Option<ReportWrite> {
        (self.content != self.level).then_some(self.content)
    }
}
