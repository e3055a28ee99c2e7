//! Reasons to refuse a manifest.

use crate::MemberId;

/// Why a manifest or one of its statements is not acceptable.
#[derive(Debug, thiserror::Error)]
pub enum ManifestError {
    /// The encoding exceeds [`crate::MAX_MANIFEST_BYTES`].
    #[error("manifest has {0} bytes; the limit is {limit}", limit = crate::MAX_MANIFEST_BYTES)]
    TooLarge(usize),
    /// The bytes are not a manifest.
    #[error("malformed manifest: {0}")]
    Malformed(serde_json::Error),
    /// The file was written for another format version.
    #[error("manifest format {0} is not supported by this release")]
    UnsupportedFormat(u32),
    /// A field has a value that no manifest may have.
    #[error("invalid {field}: {reason}")]
    InvalidField {
        /// The name of the field.
        field: &'static str,
        /// The value and the constraint that it violates.
        reason: String,
    },
    /// A draft lacks seeds.
    #[error("mask seeds are missing for: {}", .0.join(", "))]
    MissingSeeds(Vec<String>),
    /// A draft lacks the sealing key.
    #[error("the sealing key is missing; one member must contribute it")]
    MissingSealingKey,
    /// A statement's signature does not match its author or the manifest around it.
    #[error("the signature of {organization:?} on its {subject} is invalid for this manifest")]
    InvalidEndorsement {
        /// The kind of statement.
        subject: &'static str,
        /// The name of its alleged author.
        organization: String,
    },
    /// An aggregator's signature of the manifest is invalid.
    #[error("the manifest signature of aggregator {0} is invalid")]
    InvalidSignature(u8),
    /// The file lists several signatures of one aggregator.
    #[error("the manifest has more than one signature of aggregator {0}")]
    RepeatedSignature(u8),
    /// Fewer than a majority of aggregators signed.
    #[error("manifest is signed by {found} aggregators; {required} are required")]
    TooFewSignatures {
        /// The number of distinct signers.
        found: usize,
        /// The majority.
        required: u8,
    },
    /// A later version was given where a chain must start.
    #[error("expected the genesis manifest, version 1; found version {0}")]
    NotGenesis(u32),
    /// The manifest may not follow the previous version.
    #[error(transparent)]
    Succession(#[from] SuccessionError),
    /// The member is not listed.
    #[error("member {0} is not in the manifest")]
    UnknownMember(MemberId),
    /// The aggregator is not listed.
    #[error("aggregator {0} is not in the manifest")]
    UnknownAggregator(u8),
    /// A ciphertext does not decrypt to the expected secret.
    #[error(
        "cannot open the {subject} sealed by {organization:?}: wrong key or corrupt ciphertext"
    )]
    UnreadableSecret {
        /// The kind of secret.
        subject: &'static str,
        /// The name of the member that sealed it.
        organization: String,
    },
}

/// Why a valid manifest may not follow another.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SuccessionError {
    /// The versions are not consecutive.
    #[error("version {found} does not follow version {previous}")]
    VersionGap {
        /// The previous version.
        previous: u32,
        /// The version of the candidate.
        found: u32,
    },
    /// The candidate extends a different chain.
    #[error("previous_hash is not the hash of version {0}")]
    WrongPreviousHash(u32),
    /// A field changed that stored tokens or decisions depend on.
    #[error("{0} cannot change between manifest versions")]
    ImmutableField(&'static str),
    /// The roster number does not count the refreshes of the key shares.
    #[error(
        "roster {found} cannot follow roster {previous}: it increases by 1 exactly when the key shares are refreshed"
    )]
    WrongRoster {
        /// The roster of the previous version.
        previous: u32,
        /// The roster of the candidate.
        found: u32,
    },
    /// An organization's name or long-term keys changed.
    #[error("the name and keys of {0:?} cannot change between manifest versions")]
    IdentityChanged(String),
    /// A new member has the ID of an earlier one.
    #[error("member ID {0} was assigned before and cannot be reused")]
    MemberIdReused(MemberId),
    /// Query IDs that a committee may have decided would move to another committee.
    #[error("routing entries can only be appended; an earlier entry was changed or removed")]
    RoutingRewritten,
    /// The same for the IDs of one member.
    #[error(
        "the home of member {0} can change only with a new routing entry, and only to the committees that it adds"
    )]
    HomeRewritten(MemberId),
    /// A changed enrolment is not newer than the one that it replaces.
    #[error("the enrolment of {0:?} changed without a higher serial")]
    StaleEnrolment(String),
    /// A changed secret was sealed for another version, so it may be a replay.
    #[error("the new {subject} of {organization:?} was sealed for manifest version {version}")]
    StaleSecret {
        /// The kind of secret.
        subject: &'static str,
        /// The name of the member that sealed it.
        organization: String,
        /// The version that it was sealed for.
        version: u32,
    },
    /// The activated members would not hide each other.
    #[error(
        "the version activates {found} staged members; at least {required} must be activated together, or verdicts from before and after it reveal their levels"
    )]
    TooFewActivated {
        /// The number of activated members.
        found: usize,
        /// [`crate::MIN_ACTIVATED_MEMBERS`], or `cohort_size` if that is higher.
        required: usize,
    },
    /// A member that counts would stop counting without being removed.
    #[error("member {0:?} already counts, and cannot be staged")]
    StagedAgain(String),
    /// The members changed and the sealing key did not.
    #[error("a change of members requires a new sealing key")]
    SealingKeyNotRotated,
}
