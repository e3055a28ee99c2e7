//! The signed, versioned description of a consortium. This crate performs no I/O.
//!
//! A [`Manifest`] combines statements with different authors. Each organization signs its own
//! [`Enrolment`], each member signs its [`SealedSeeds`], one member signs the
//! [`SealedSealingKey`], and a majority of aggregators signs the whole. Whoever assembles or
//! signs a manifest therefore cannot substitute a key or a secret of another organization.

#[macro_use]
mod validation;

mod blob;
pub mod cohorts;
mod declaration;
mod dependents;
mod enrolment;
mod error;
mod exposure;
mod grouping;
mod holders;
mod home_balance;
mod homes;
mod ids;
mod manifest;
mod policy;
mod secrets;
mod signed;
mod statement;
mod succession;
mod sum_span;
pub mod testing;
mod weakening;

pub use blob::Blob;
pub use declaration::{CANARIES_PER_DAY, Declaration, NamedHolders, OprfBudget};
pub use enrolment::{Enrolment, OrganizationKeys, Role, SecretKeys};
pub use error::{ManifestError, SuccessionError};
pub use exposure::{Disclosure, Exposure};
pub use grouping::{Grouping, MIN_ACTIVATED_MEMBERS};
pub use holders::{Holders, MAX_HOLDERS_PER_KIND};
pub use homes::{CommitteeLoad, Home, HomeAssignment, MIN_HOME_MEMBERS};
pub use ids::{MAX_MEMBER_NODES, MemberId, NodeId};
pub use manifest::{AggregatorEntry, Manifest, MemberEntry, OprfKey, Quotas, RoutingEntry, Terms};
pub use policy::{Policy, Verdict};
pub use secrets::{
    AggregatorSecrets, MemberSecrets, SealedSealingKey, SealedSeeds, SeedCache, decrypt_secret,
    encrypt_secret,
};
pub use signed::{MAX_MANIFEST_BYTES, ManifestSignature, SignedManifest};
pub use statement::{Signed, Statement, hash_value};
pub use validation::{
    AGGREGATOR_COUNTS, MAX_CA_CERTIFICATES, MAX_MEMBERS, is_host_and_port, is_loopback_address,
    validate_name,
};
pub use weakening::{Weakening, list_unapproved_versions, list_weakenings};
