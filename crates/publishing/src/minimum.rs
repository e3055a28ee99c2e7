//! An owner's signed statement of which versions include its acknowledged writes.

use bytes::Bytes;
use nilhaven_manifest::{MemberId, hash_value};
use serde::{Deserialize, Serialize};

use crate::store::LeaderTerm;
use crate::topology::Topology;

/// Signs as the local member, and verifies the signatures of all members.
pub trait Authenticator: Send + Sync {
    /// Signs `digest`.
    fn sign_digest(&self, digest: &[u8; 32]) -> Bytes;

    /// Returns whether `signature` is one of `digest` by a node of `member`.
    fn verify_signature(&self, member: MemberId, digest: &[u8; 32], signature: &[u8]) -> bool;

    /// Like [`Self::verify_signature`], but also accepts the CAs that `member` has retired. It is for
    /// what another relay has stored, never for what an owner sends. By default no retired CA is known.
    fn verify_past_signature(&self, member: MemberId, digest: &[u8; 32], signature: &[u8]) -> bool {
        self.verify_signature(member, digest, signature)
    }
}

/// One node's period as an owner's publisher. A later session compares greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Session {
    pub term: LeaderTerm,
    /// Orders the sessions of one term. [`crate::witness`] gives its bits.
    pub nonce: u64,
}

/// Orders an owner's versions and minimums. Unlike a log position, it does not show writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub session: Session,
    pub sequence: u64,
}

/// Of all minimums of one owner, the one with the highest `stamp` applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Minimum {
    pub owner: MemberId,
    pub stamp: Stamp,
    /// The sequence number of the session's oldest allowed version; `None` if the owner withdraws.
    pub version_sequence: Option<u64>,
    /// The k and the cohort size of the owner's manifest, which it has approved.
    pub min_responders: u16,
    pub cohort_size: u16,
    /// The hash of the newest manifest version that the owner has approved. Release 0.5.0 signed none.
    pub approved_hash: Option<[u8; 32]>,
}

/// The fields of a [`Minimum`] before `approved_hash`.
pub(crate) type Version1Fields = (MemberId, Stamp, Option<u64>, u16, u16);

impl Minimum {
    pub fn allows_version(&self, version: Stamp) -> bool {
        version.session == self.stamp.session
            && (self.version_sequence).is_some_and(|oldest| version.sequence >= oldest)
    }

    /// An absent owner cannot approve a weaker manifest, and so is not covered under one.
    pub fn allows_topology(&self, topology: &Topology) -> bool {
        topology.min_responders >= self.min_responders && topology.cohort_size >= self.cohort_size
    }

    pub fn sign_with(
        self,
        authenticator: &dyn Authenticator,
        topology: &Topology,
    ) -> SignedMinimum {
        SignedMinimum {
            signature: authenticator.sign_digest(&self.compute_digest(topology)),
            minimum: self,
        }
    }

    fn compute_digest(&self, topology: &Topology) -> [u8; 32] {
        if self.approved_hash.is_some() {
            return hash_value("nilhaven v2 standby minimum", &(&topology.consortium, self));
        }
        let fields: Version1Fields = (
            self.owner,
            self.stamp,
            self.version_sequence,
            self.min_responders,
            self.cohort_size,
        );
        hash_value(
            "nilhaven v1 standby minimum",
            &(&topology.consortium, fields),
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SignedMinimum {
    pub minimum: Minimum,
    pub signature: Bytes,
}

impl SignedMinimum {
    pub fn is_authentic(&self, authenticator: &dyn Authenticator, topology: &Topology) -> bool {
        let digest = self.minimum.compute_digest(topology);
        topology.owners.contains_key(&self.minimum.owner)
            && authenticator.verify_signature(self.minimum.owner, &digest, &self.signature)
    }

    /// Like [`Self::is_authentic`], but the signer's CA may have been retired since.
    pub fn was_authentic(&self, authenticator: &dyn Authenticator, topology: &Topology) -> bool {
        let digest = self.minimum.compute_digest(topology);
        topology.owners.contains_key(&self.minimum.owner)
            && authenticator.verify_past_signature(self.minimum.owner, &digest, &self.signature)
    }
}
