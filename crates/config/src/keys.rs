//! The key files of a node.

use std::path::{Path, PathBuf};

use nilhaven_crypto::{
    FingerprintKey, envelope::EncryptionSecretKey, oprf::KeyShare, signing::SigningKey,
    storage::StorageKeys,
};
use nilhaven_manifest::{Enrolment, Signed};
use nilhaven_transport::CertificateDer;
use nilhaven_transport::certificates::{TlsIdentity, parse_certificate_chain, parse_private_key};
use serde::{Deserialize, Serialize};

use crate::{
    ApiToken, ConfigError,
    files::{Access, Document, read_text},
};

impl Document for SigningKey {
    const KIND: &'static str = "signing_key";
    const ACCESS: Access = Access::Private;
}

impl Document for EncryptionSecretKey {
    const KIND: &'static str = "encryption_key";
    const ACCESS: Access = Access::Private;
}

impl Document for FingerprintKey {
    const KIND: &'static str = "fingerprint_key";
    const ACCESS: Access = Access::Private;
}

impl Document for KeyShare {
    const KIND: &'static str = "key_share";
    const ACCESS: Access = Access::Private;
}

impl Document for ApiToken {
    const KIND: &'static str = "api_token";
    const ACCESS: Access = Access::Private;
}

impl Document for Signed<Enrolment> {
    const KIND: &'static str = "enrolment";
    const ACCESS: Access = Access::Public;
}

/// Reads PEM files. The two paths may name the same file.
pub fn load_tls_identity(
    certificate_path: &Path,
    key_path: &Path,
) -> Result<TlsIdentity, ConfigError> {
    Ok(TlsIdentity {
        certificate_chain: parse_certificate_chain(&read_text(certificate_path)?).map_err(
            |_| ConfigError::describe_malformed(certificate_path, "no valid PEM certificate"),
        )?,
        private_key: parse_private_key(&read_text(key_path)?)
            .map_err(|_| ConfigError::describe_malformed(key_path, "no valid PEM private key"))?,
    })
}

/// The `[keys]` section of a member node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MemberKeyFiles {
    /// The node's certificate and private key. They share a PEM file so that a rotation replaces
    /// both atomically.
    pub node_certificate: PathBuf,
    /// The member's encryption key.
    pub encryption_key: PathBuf,
    /// The member's request fingerprint key, which must be equal on all of its nodes.
    pub fingerprint_key: PathBuf,
    /// A program and its arguments. It prints the storage keys and the fingerprint key, whose files are then not read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub command: Option<Vec<String>>,
}

/// The `[keys]` section of an aggregator node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AggregatorKeyFiles {
    /// The node's certificate and private key, in one PEM file.
    pub node_certificate: PathBuf,
    /// The aggregator's encryption key.
    pub encryption_key: PathBuf,
    /// The aggregator's OPRF key share.
    pub key_share: PathBuf,
}

/// Reads the PEM certificates at `path`. It is an error if there is none.
pub(crate) fn load_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, ConfigError> {
    let text = read_text(path)?;
    parse_certificate_chain(&text).map_err(|error| ConfigError::describe_malformed(path, error))
}

const NODE_CERTIFICATE_PATH: &str = "keys/node.pem";
const ENCRYPTION_KEY_PATH: &str = "keys/encryption-key.json";

impl Default for MemberKeyFiles {
    fn default() -> Self {
        Self {
            node_certificate: NODE_CERTIFICATE_PATH.into(),
            encryption_key: ENCRYPTION_KEY_PATH.into(),
            fingerprint_key: "keys/fingerprint-key.json".into(),
            command: None,
        }
    }
}

impl Default for AggregatorKeyFiles {
    fn default() -> Self {
        Self {
            node_certificate: NODE_CERTIFICATE_PATH.into(),
            encryption_key: ENCRYPTION_KEY_PATH.into(),
            key_share: "keys/key-share.json".into(),
        }
    }
}

/// The contents of [`MemberKeyFiles`].
#[derive(Clone, Debug)]
pub struct MemberIdentity {
    /// Authenticates the node's links.
    pub tls: TlsIdentity,
    /// Opens the member's secrets in each manifest.
    pub encryption_key: EncryptionSecretKey,
    /// Keys request fingerprints.
    pub fingerprint_key: FingerprintKey,
    /// Encrypts the data directory and backups.
    pub storage_keys: StorageKeys,
}

/// The contents of [`AggregatorKeyFiles`].
#[derive(Clone, Debug)]
pub struct AggregatorIdentity {
    /// Authenticates the node's links.
    pub tls: TlsIdentity,
    /// Opens the aggregator's seeds in each manifest.
    pub encryption_key: EncryptionSecretKey,
    /// Evaluates the OPRF.
    pub key_share: KeyShare,
}
