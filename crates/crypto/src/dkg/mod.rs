//! Distributed generation of the OPRF key and refresh of its shares, on `frost-ristretto255`, and share repair.
//!
//! Every aggregator runs [`run_round1`], [`run_round2`] and [`run_round3`]. Round 1 packages are
//! broadcast. A round 2 package is secret and needs a confidential, authenticated channel to its
//! recipient. The key is safe to use once all aggregators have compared their transcript hashes,
//! which detects a participant that sent different round 1 packages to different recipients.

mod ceremony;
mod conversion;
mod refresh;
mod repair;

pub use ceremony::{
    CeremonyOutput, Round1Package, Round1Secret, Round2Package, Round2Secret,
    compute_transcript_hash, run_local_ceremony, run_round1, run_round2, run_round3,
};
pub use refresh::Refresh;
pub use repair::{RepairKey, RepairTerm, compute_repair_term, derive_repair_key, recover_share};

use crate::MAX_AGGREGATORS;
use crate::oprf::OprfError;

/// A step of key generation, share refresh or share repair failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DkgError {
    /// The committee size or the aggregator index is out of range.
    #[error(
        "aggregator {aggregator} of {aggregator_count} is invalid: a committee has 2 to {MAX_AGGREGATORS} aggregators, numbered from 0"
    )]
    InvalidCommittee {
        /// The index that was passed.
        aggregator: u8,
        /// The committee size that was passed.
        aggregator_count: u8,
    },
    /// A required package was not passed.
    #[error("the package of aggregator {aggregator} is missing")]
    MissingPackage {
        /// The sender of the package.
        aggregator: u8,
    },
    /// A package fails its proof of knowledge or does not match its sender's commitment.
    #[error("the package of aggregator {aggregator} is invalid or belongs to another ceremony")]
    InvalidPackage {
        /// The sender of the package.
        aggregator: u8,
    },
    /// The helper set of a repair is invalid.
    #[error(
        "a repair needs at least {threshold} distinct helpers of the committee, including this aggregator and excluding the one under repair"
    )]
    InvalidHelpers {
        /// The smallest number of helpers.
        threshold: u8,
    },
    /// The participant set of a refresh is invalid.
    #[error(
        "a refresh needs at least {threshold} aggregators of the committee, including this one"
    )]
    InvalidParticipants {
        /// The smallest number of participants.
        threshold: u8,
    },
    /// A key share does not match the public keys.
    #[error("the key share of aggregator {aggregator} does not match its verification share")]
    ShareMismatch {
        /// The holder of the share.
        aggregator: u8,
    },
    /// The resulting keys are malformed.
    #[error(transparent)]
    InvalidKeys(#[from] OprfError),
    /// FROST rejected the inputs without naming a participant.
    #[error("FROST rejected the inputs: {0}")]
    Frost(#[from] frost_ristretto255::Error),
}
