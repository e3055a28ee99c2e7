//! A bitmap of members.

use serde::{Deserialize, Serialize};

/// A set of indices into one manifest version's member list.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MemberSet(Vec<u8>);

impl MemberSet {
    /// Adds `member_index`.
    pub fn insert(&mut self, member_index: usize) {
        if self.0.len() <= member_index / 8 {
            self.0.resize(member_index / 8 + 1, 0);
        }
        self.0[member_index / 8] |= 1 << (member_index % 8);
    }

    /// Returns whether the set holds `member_index`.
    #[inline]
    pub fn contains(&self, member_index: usize) -> bool {
        self.0
            .get(member_index / 8)
            .is_some_and(|byte| byte & (1 << (member_index % 8)) != 0)
    }

    /// Iterates over the indices in ascending order.
    pub fn iter(&self) -> impl Iterator<Item = usize> + Clone + '_ {
        (0..self.0.len() * 8).filter(|&member_index| self.contains(member_index))
    }
}

impl FromIterator<usize> for MemberSet {
    fn from_iter<I: IntoIterator<Item = usize>>(member_indices: I) -> Self {
        let mut set = Self::default();
        for member_index in member_indices {
            set.insert(member_index);
        }
        set
    }
}
