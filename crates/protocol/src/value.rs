//! Paxos ballots and values. These types are part of both the wire and the disk format.

use std::sync::Arc;

use nilhaven_crypto::sharing::{Contribution, FieldElement, Nonce};
use serde::{Deserialize, Serialize};

use crate::member_set::MemberSet;
use crate::query::{Fingerprint, PerIdentifier, QueryKey};

/// A Paxos ballot. Ballots sort by their fields, in order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Ballot {
    /// Raised by every recovery of an acceptor.
    pub epoch: u32,
    /// Never reused by one coordinator process.
    pub round: u64,
    /// The random number of the coordinator process.
    pub incarnation: u64,
}

/// The member responses that masked sums were made from.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scoring {
    /// The digest of the batch that the members scored.
    pub digest: [u8; 32],
    /// The live members. Each query's responder set follows from them and `covers` by the cohort rule.
    pub answered: MemberSet,
    /// The nonce of each member in `answered`, in ascending member order.
    pub nonces: Vec<Nonce>,
    /// The covered members, in ascending order. None of them is in `answered`.
    pub covers: Vec<Cover>,
    /// What the entries' sums consist of.
    pub format: SumFormat,
    /// Whether the time of a member in `answered` lagged. It is in the value, so that retries say the same.
    pub is_time_lagging: bool,
}

/// The meaning of [`Entry::masked_sums`]. Coordinators create only [`Self::WithFlags`]; the others open stored values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SumFormat {
    /// From a version 2 segment: one tally for each identifier.
    TalliesOnly,
    /// From a version 1 segment: each tally also holds a second masked value of each member that answered and
    /// does not count.
    Version1,
    /// The two elements of a [`Contribution`] for each identifier.
    WithFlags,
}

impl SumFormat {
    /// Returns the number of field elements for each identifier.
    pub fn count_elements(self) -> usize {
        match self {
            Self::TalliesOnly | Self::Version1 => 1,
            Self::WithFlags => 2,
        }
    }
}

/// The masked sums of one query, in a [`SumFormat`].
pub type MaskedSums = smallvec::SmallVec<[FieldElement; 6]>;

/// An absent member whose holders answered for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    /// The absent member's index.
    pub owner_index: u16,
    /// The index of the key holder whose masks are on the owner's value.
    pub key_holder_index: u16,
    /// The nonce of those masks.
    pub nonce: Nonce,
}

/// The size of a responder set.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberCounts {
    /// The members in the sums that answered for themselves: at least k.
    pub live: u16,
    /// All members in the sums, live or covered.
    pub counted: u16,
}

/// The part of a value that all queries of one proposal share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    /// The manifest version whose members, seeds and policy apply.
    pub manifest_version: u32,
    /// `None` makes the value a refusal: too few members answered.
    pub scoring: Option<Scoring>,
}

/// The part of a value that belongs to one query.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The register.
    pub key: QueryKey,
    /// The fingerprint of the request that the value answers.
    pub fingerprint: Fingerprint,
    /// Empty in a refusal.
    pub masked_sums: MaskedSums,
}

impl Entry {
    /// Returns the masked sum of each identifier. If `format` has no flags, they are 0.
    pub fn list_sums(&self, format: SumFormat) -> PerIdentifier<Contribution> {
        let sums = self.masked_sums.chunks_exact(format.count_elements());
        sums.map(|elements| Contribution {
            tally: elements[0],
            flag: elements.get(1).copied().unwrap_or_default(),
        })
        .collect()
    }
}

/// Values for several registers, under one ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The ballot of every entry.
    pub ballot: Ballot,
    /// The shared part of the values.
    pub basis: Arc<Basis>,
    /// One entry for each register. Keys are distinct.
    pub entries: Vec<Entry>,
}

/// The value that an acceptor holds for one register.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// The highest ballot in which the acceptor accepted a value.
    pub ballot: Ballot,
    /// The shared part of the value.
    pub basis: Arc<Basis>,
    /// The query's own part of the value.
    pub entry: Entry,
}
