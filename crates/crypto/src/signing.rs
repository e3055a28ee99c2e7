//! Ed25519 signatures (RFC 8032) with strict verification.

use ed25519_dalek::Signer;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::encoding::{PublicBytes, SecretBytes};

/// A signature does not match its message and key, or the key is not a valid Ed25519 key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the signature is not valid for this message and verifying key")]
pub struct InvalidSignature;

/// An Ed25519 secret key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct SigningKey(SecretBytes<32>);

/// An Ed25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct VerifyingKey(PublicBytes<32>);

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Signature(PublicBytes<64>);

impl SigningKey {
    /// Generates a random key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(SecretBytes::generate(rng))
    }

    /// Returns the public key.
    pub fn verifying_key(&self) -> VerifyingKey {
        VerifyingKey(PublicBytes(self.expand_key().verifying_key().to_bytes()))
    }

    /// Signs `message`. The caller includes a domain separator in it.
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(PublicBytes(self.expand_key().sign(message).to_bytes()))
    }

    fn expand_key(&self) -> ed25519_dalek::SigningKey {
        ed25519_dalek::SigningKey::from_bytes(&self.0.0)
    }
}

impl VerifyingKey {
    /// Verifies `signature` over `message`, rejecting small-order keys and malleable signatures.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> Result<(), InvalidSignature> {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0.0);
        ed25519_dalek::VerifyingKey::from_bytes(&self.0.0)
            .and_then(|key| key.verify_strict(message, &signature))
            .map_err(|_| InvalidSignature)
    }

    /// Returns the encoded key.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }
}
