//! Assignment of the members that answer for an absent one.

use crate::{Manifest, MemberEntry, hash_value, is_loopback_address};

/// The most holders of each kind that an owner has.
pub const MAX_HOLDERS_PER_KIND: usize = 4;

/// The holders of one owner, as member indices. The lists are disjoint, exclude the owner, and are
/// either both empty or both nonempty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holders {
    /// The members that get the owner's tables.
    pub table: Vec<usize>,
    /// The members that get the tables' keys.
    pub key: Vec<usize>,
}

impl Manifest {
    /// Returns, by member index, whether the member is neither staged nor a possible aggregator.
    pub fn list_holder_eligibility(&self) -> Vec<bool> {
        let is_one_machine = (self.aggregators.iter())
            .flat_map(|entry| &entry.addresses)
            .all(|address| is_loopback_address(address));
        let is_eligible = |entry: &MemberEntry| {
            !entry.is_staged
                && !entry.declaration.runs_aggregator
                && (is_one_machine || !entry.declaration.assumes_no_aggregator)
        };
        self.members.iter().map(is_eligible).collect()
    }

    /// Returns the holders of each member, by member index.
    ///
    /// Members form a ring, ordered by a hash of their IDs. Unless an owner names its holders, its
    /// successors hold its tables and its predecessors its keys. Every member thus holds for
    /// equally many owners, and one that joins or leaves replaces one holder of each neighbour.
    pub fn assign_holders(&self) -> Vec<Holders> {
        let mut ring: Vec<usize> = (0..self.members.len()).collect();
        ring.sort_by_cached_key(|&index| {
            hash_value(
                "nilhaven v2 holder ring",
                &(&self.consortium, self.members[index].id),
            )
        });
        let mut assignment = vec![Holders::default(); ring.len()];
        let eligibility = self.list_holder_eligibility();
        let is_eligible = |index: &usize| eligibility[*index];
        let eligible: Vec<usize> = ring.iter().copied().filter(is_eligible).collect();
        // Two turns of the ring, so that every owner's candidates are one slice.
        let (two_turns, mut start) = (eligible.repeat(2), 0);
        for owner in ring {
            let end = start + eligible.len();
            start += usize::from(is_eligible(&owner));
            let holders = self.select_holders(owner, &two_turns[start..end]);
            if !holders.table.is_empty() && !holders.key.is_empty() {
                assignment[owner] = holders;
            }
        }
        assignment
    }

    /// `candidates` is in ring order, starting after `owner`.
    fn select_holders(&self, owner: usize, candidates: &[usize]) -> Holders {
        if let Some(named) = &self.members[owner].declaration.holders {
            let resolve_names = |names: &[String]| {
                let is_named = |&index: &usize| names.contains(&self.members[index].name);
                candidates.iter().copied().filter(is_named).collect()
            };
            return Holders {
                table: resolve_names(&named.table),
                key: resolve_names(&named.key),
            };
        }
        let (successors, predecessors) = candidates.split_at(candidates.len().div_ceil(2));
        Holders {
            table: successors
                .iter()
                .copied()
                .take(MAX_HOLDERS_PER_KIND)
                .collect(),
            key: predecessors
                .iter()
                .rev()
                .copied()
                .take(MAX_HOLDERS_PER_KIND)
                .collect(),
        }
    }
}
