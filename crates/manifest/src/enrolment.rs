//! What an organization publishes about itself.

use std::fmt;

use nilhaven_crypto::{
    envelope::{EncryptionPublicKey, EncryptionSecretKey},
    signing::{SigningKey, VerifyingKey},
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{Blob, Declaration, ManifestError, Signed, Statement, statement::hash_json};

/// The kind of an organization.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Files reports, queries and responds.
    Member,
    /// Holds an OPRF key share, coordinates queries and signs manifests.
    Aggregator,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Member => "member",
            Self::Aggregator => "aggregator",
        })
    }
}

/// An organization's long-term public keys. They never change in a manifest chain.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrganizationKeys {
    /// Verifies the organization's statements.
    pub signing: VerifyingKey,
    /// Encrypts secrets to the organization.
    pub encryption: EncryptionPublicKey,
}

impl OrganizationKeys {
    /// Returns 128 bits of a hash of both keys in hexadecimal, for operators to compare.
    pub fn format_fingerprint(&self) -> String {
        hex::encode(&crate::hash_value("nilhaven v1 key fingerprint", self)[..16])
    }
}

/// The private counterparts of [`OrganizationKeys`].
#[derive(Clone, Debug)]
pub struct SecretKeys {
    /// Signs statements. Nodes do not need it.
    pub signing: SigningKey,
    /// Opens the secrets that manifests seal to the organization.
    pub encryption: EncryptionSecretKey,
}

impl SecretKeys {
    /// Generates both keys.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self {
            signing: SigningKey::generate(rng),
            encryption: EncryptionSecretKey::generate(rng),
        }
    }

    /// Derives the public keys.
    pub fn derive_public_keys(&self) -> OrganizationKeys {
        OrganizationKeys {
            signing: self.signing.verifying_key(),
            encryption: self.encryption.public_key(),
        }
    }
}

/// An organization's public identity, which it signs with its own signing key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Enrolment {
    /// The name of the consortium that the organization joins.
    pub consortium: String,
    /// The organization's kind.
    pub role: Role,
    /// The organization's name, unique in the consortium.
    pub name: String,
    /// Increases with every revision, so that a retired CA cannot be replayed.
    pub serial: u32,
    /// The organization's long-term public keys.
    pub keys: OrganizationKeys,
    /// DER certificates of the CAs that issue its node certificates; two during a rotation.
    pub ca_certificates: Vec<Blob>,
    /// An aggregator's `host:port` for each committee; empty for a member.
    pub addresses: Vec<String>,
    /// A member's statements about its size and its holders; empty for an aggregator.
    #[serde(default, skip_serializing_if = "Declaration::is_empty")]
    pub declaration: Declaration,
}

impl Statement for Enrolment {
    const CONTEXT: &'static str = "nilhaven v1 enrolment";

    fn compute_hash(&self) -> [u8; 32] {
        if self.declaration.is_empty() {
            crate::hash_value(Self::CONTEXT, self)
        } else {
            hash_json("nilhaven v2 enrolment", self)
        }
    }
}

impl Signed<Enrolment> {
    /// Checks the enrolment's structure and its self-signature.
    pub fn verify_enrolment(&self) -> Result<(), ManifestError> {
        self.statement.validate()?;
        if self.is_signed_by(&self.statement.keys.signing) {
            return Ok(());
        }
        Err(ManifestError::InvalidEndorsement {
            subject: "enrolment",
            organization: self.statement.name.clone(),
        })
    }
}
