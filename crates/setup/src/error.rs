//! Errors of the set-up steps.

use std::path::PathBuf;

use nilhaven_config::ConfigError;
use nilhaven_crypto::dkg::DkgError;
use nilhaven_manifest::{ManifestError, NodeId, Role, SuccessionError};
use nilhaven_transport::{TrustError, certificates::CertificateError};

/// Why a set-up step failed.
#[derive(Debug, thiserror::Error)]
pub enum SetupError {
    /// A file cannot be read or written.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// A manifest or a statement is invalid.
    #[error(transparent)]
    Manifest(#[from] ManifestError),
    /// A change is not allowed.
    #[error(transparent)]
    Succession(#[from] SuccessionError),
    /// A certificate cannot be issued.
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    /// A node's certificate is not trusted by the manifest.
    #[error(transparent)]
    Trust(#[from] TrustError),
    /// A key generation or repair package is invalid.
    #[error(transparent)]
    KeyGeneration(#[from] DkgError),
    /// The step would overwrite something that cannot be recreated.
    #[error("{0} already exists and is not overwritten")]
    AlreadyExists(PathBuf),
    /// The next version has a draft, possibly with contributions and signatures.
    #[error(
        "the next version already has a draft; --replace discards it with its contributions and signatures"
    )]
    DraftExists,
    /// The exchange has an enrolment under the name of a new organization.
    #[error("an organization named {0} is already enrolled in the exchange")]
    NameTaken(String),
    /// A draft adds or stages a listed member.
    #[error("{0} is already a member")]
    AlreadyMember(String),
    /// The step belongs to the other role.
    #[error("{name} does not have the role {expected}, which this step requires")]
    WrongRole {
        /// The organization's name.
        name: String,
        /// The required role.
        expected: Role,
    },
    /// The exchange has a different organization under this name.
    #[error("the enrolment of {0} has other keys than this organization's directory")]
    KeyMismatch(String),
    /// An enrolment is for another consortium.
    #[error("{name} enrolled in consortium {found:?}, not {expected:?}")]
    WrongConsortium {
        /// The organization's name.
        name: String,
        /// The consortium of the other organizations.
        expected: String,
        /// The consortium in its enrolment.
        found: String,
    },
    /// A name does not occur where the step looks for it.
    #[error("{name:?} is not listed in {list}")]
    NotListed {
        /// The name.
        name: String,
        /// The list that was searched.
        list: &'static str,
    },
    /// Some organizations have not completed the previous step.
    #[error("the exchange has no {kind} file from: {}", .senders.join(", "))]
    MissingMessages {
        /// The kind of file.
        kind: &'static str,
        /// The organizations whose file is missing.
        senders: Vec<String>,
    },
    /// A message is not signed by its sender, or does not decrypt.
    #[error("the {kind} file of {sender} has an invalid signature or ciphertext")]
    InvalidMessage {
        /// The kind of file.
        kind: &'static str,
        /// The alleged sender.
        sender: String,
    },
    /// A message is from another run, or its sender saw different inputs.
    #[error("the {kind} file of {sender} belongs to another run, or {sender} saw different files")]
    SessionMismatch {
        /// The kind of file.
        kind: &'static str,
        /// The sender.
        sender: String,
    },
    /// The aggregators or a round 1 package differ from those that an earlier round used.
    #[error(
        "the enrolments or round 1 files changed during the ceremony; all aggregators must reset it"
    )]
    CeremonyInputsChanged,
    /// An earlier step has not been run.
    #[error("{0}")]
    OutOfOrder(Prerequisite),
    /// The hash that the operator confirmed is not the manifest's.
    #[error("the confirmed hash {} does not match this manifest or chain", hex::encode(.0))]
    HashMismatch([u8; 32]),
    /// Signing two manifests of one version could split the consortium.
    #[error(
        "this aggregator already signed a different manifest of version {version}, with hash {}",
        hex::encode(.hash)
    )]
    AlreadySigned {
        /// The version.
        version: u32,
        /// The hash that was signed.
        hash: [u8; 32],
    },
    /// The manifest's OPRF key is not the one that this aggregator holds a share of.
    #[error("the key share does not belong to this aggregator under the manifest's OPRF key")]
    WrongKeyShare,
    /// A withdrawn version has activated the refreshed share, which its replacement does not list.
    #[error(
        "a withdrawn version has replaced this aggregator's key share with the refreshed one; draft the replacement with --refresh-shares"
    )]
    RefreshNotListed,
    /// An aggregator cannot be replaced while it has a valid key share.
    #[error(
        "{0} took part in the refresh and would keep a valid key share; repeat the refresh with --exclude {0}"
    )]
    ReplacedAggregatorHasShare(String),
    /// A member's operator has not confirmed a version that weakens its privacy.
    #[error(
        "version {version} weakens this member's privacy: {}; to accept it, pass --hash {}",
        .changes.join(", "),
        hex::encode(.hash)
    )]
    UnconfirmedWeakening {
        /// The latest version in the exchange.
        version: u32,
        /// Its hash.
        hash: [u8; 32],
        /// How it is weaker than the accepted version.
        changes: Vec<String>,
    },
    /// A version adds a counted member, and exposes these members without their consent.
    #[error(
        "adding newcomers to the cohorts exposes the levels of {}; draft the version with --stage instead of --add, or with --remove for those that joined under a lower cohort size, or have each of them run `nilhaven manifest contribute --accept-exposure`",
        .0.join(", ")
    )]
    MissingConsent(Vec<String>),
    /// The manifest does not list the node's committee.
    #[error("{0} has no address in the manifest")]
    UnknownCommittee(NodeId),
    /// A node's certificate or configuration belongs to another node.
    #[error("expected the files of {expected}, found those of {found}")]
    WrongNode {
        /// The node that the operator named.
        expected: NodeId,
        /// The node in the file.
        found: NodeId,
    },
    /// The manifest needs another release.
    #[error(
        "the manifest uses normalization version {0}, and this release implements {version}",
        version = nilhaven_identifier::NORMALIZATION_VERSION
    )]
    UnsupportedNormalization(u16),
    /// Nodes might not receive a routing entry before it applies.
    #[error(
        "the new routing entry starts at {from_ms} ms, less than {seconds} s from now",
        seconds = crate::review::MIN_ROUTING_NOTICE_MS / 1000
    )]
    RoutingTooEarly {
        /// The entry's start, in Unix milliseconds.
        from_ms: u64,
    },
}

/// A state that a step requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Prerequisite {
    /// Round 1 has been run.
    #[error("no ceremony is in progress; run round 1 first")]
    CeremonyStarted,
    /// Round 2 has been run.
    #[error("round 2 has not been run")]
    Round2Completed,
    /// Round 1 of a refresh has been run.
    #[error("no refresh is in progress; run `nilhaven refresh round1` first")]
    RefreshStarted,
    /// The exchange has the latest repair request of this organization.
    #[error(
        "this organization directory has no key for the repair request in the exchange; run `nilhaven repair request` first"
    )]
    RepairRequested,
    /// A refresh has produced new key shares.
    #[error(
        "there is no refreshed key share; every participant, and so every signer, must run `nilhaven refresh finish` first"
    )]
    RefreshFinished,
    /// No manifest depends on the key share.
    #[error("the ceremony cannot restart, because a manifest was signed or accepted with its key")]
    KeyUnused,
    /// A draft exists.
    #[error("the exchange has no draft of the next manifest version")]
    DraftCreated,
    /// The draft is complete and frozen.
    #[error("the draft has not been assembled")]
    DraftAssembled,
    /// The organization has a root of trust.
    #[error(
        "this organization has not accepted a manifest; run `nilhaven manifest accept --hash HASH`"
    )]
    ManifestAccepted,
    /// The organization has one CA.
    #[error("a CA rotation is in progress; retire the old CA first")]
    NoRotationInProgress,
    /// The organization has two CAs, and the newer is in an accepted manifest.
    #[error("the old CA can be retired only once an accepted manifest lists its replacement")]
    ReplacementPublished,
}
