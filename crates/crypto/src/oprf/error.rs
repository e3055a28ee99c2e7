//! Errors of the threshold OPRF.

/// An OPRF operation failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OprfError {
    /// A client sent a malformed element or the identity.
    #[error("blinded element {index} is not on the curve, or has small order")]
    InvalidBlindedElement {
        /// The index of the element in the request.
        index: usize,
    },
    /// A server returned a malformed element, the identity or the wrong number of elements.
    #[error("aggregator {aggregator} returned a malformed evaluation")]
    MalformedEvaluation {
        /// The server that returned the evaluation.
        aggregator: u8,
    },
    /// A server's evaluation does not match its verification share.
    #[error(
        "aggregator {aggregator} evaluated with a key share that does not match its verification share"
    )]
    WrongKeyShare {
        /// The server that returned the evaluation.
        aggregator: u8,
    },
    /// The caller passed too few partial evaluations or key shares.
    #[error("{count} aggregators are fewer than the threshold of {threshold}")]
    BelowThreshold {
        /// The number of aggregators that was passed.
        count: usize,
        /// The number of aggregators that is required.
        threshold: u8,
    },
    /// The caller named an aggregator twice, or one outside the committee.
    #[error("aggregator {aggregator} is repeated or is not in the committee")]
    InvalidAggregator {
        /// The repeated or unknown aggregator.
        aggregator: u8,
    },
    /// The caller passed different numbers of inputs to `blind` and `finalize`.
    #[error("finalize received {actual} inputs, but {expected} were blinded")]
    InputCountMismatch {
        /// The number of inputs that `blind` received.
        expected: usize,
        /// The number of inputs that `finalize` received.
        actual: usize,
    },
    /// A key share is zero or not a canonical scalar, or names an aggregator out of range.
    #[error("the OPRF key share is not a canonical nonzero scalar with a valid aggregator index")]
    InvalidKeyShare,
    /// Public keys are malformed or inconsistent.
    #[error(
        "the OPRF public keys are not valid elements on one polynomial of degree threshold - 1"
    )]
    InvalidPublicKeys,
}

impl OprfError {
    /// Returns the aggregator that caused the error, if an aggregator did.
    pub fn faulty_aggregator(&self) -> Option<u8> {
        match *self {
            Self::MalformedEvaluation { aggregator } | Self::WrongKeyShare { aggregator } => {
                Some(aggregator)
            }
            _ => None,
        }
    }
}
