//! Public-key encryption with HPKE (RFC 9180): base mode, X25519, HKDF-SHA256, ChaCha20-Poly1305.
//!
//! An envelope does not authenticate its sender, so callers sign the document that contains it.

use hpke::aead::ChaCha20Poly1305;
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::encoding::{PublicBytes, SecretBytes};

type HpkeSecretKey = <X25519HkdfSha256 as Kem>::PrivateKey;
type HpkePublicKey = <X25519HkdfSha256 as Kem>::PublicKey;
type EncapsulatedKey = <X25519HkdfSha256 as Kem>::EncappedKey;

const ENCAPSULATED_KEY_LENGTH: usize = 32;

/// An envelope could not be created or opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EnvelopeError {
    /// The recipient's key is a small-order point.
    #[error("the recipient's encryption key is not a valid X25519 public key")]
    InvalidPublicKey,
    /// Authentication of the ciphertext failed.
    #[error("decryption failed: the envelope is corrupt, or has another recipient or context")]
    DecryptionFailed,
}

/// An X25519 secret key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EncryptionSecretKey(SecretBytes<32>);

/// An X25519 public key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct EncryptionPublicKey(PublicBytes<32>);

/// The encapsulated key followed by the ciphertext. It is serialized as a hexadecimal string.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Envelope(#[serde(with = "hex::serde")] pub Vec<u8>);

impl EncryptionSecretKey {
    /// Generates a random key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(SecretBytes::generate(rng))
    }

    /// Returns the public key.
    pub fn public_key(&self) -> EncryptionPublicKey {
        let key = X25519HkdfSha256::sk_to_pk(&self.to_hpke_key());
        EncryptionPublicKey(PublicBytes(key.to_bytes().into()))
    }

    /// Derives an independent secret for `context` and `input`.
    pub(crate) fn derive_subkey(&self, context: &str, input: &[u8; 32]) -> SecretBytes<32> {
        let mut hasher = blake3::Hasher::new_derive_key(context);
        SecretBytes(hasher.update(&self.0.0).update(input).finalize().into())
    }

    fn to_hpke_key(&self) -> HpkeSecretKey {
        HpkeSecretKey::from_bytes(&self.0.0).expect("any 32 bytes are an X25519 secret key")
    }
}

impl EncryptionPublicKey {
    /// Returns the encoded key.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0.0
    }
}

/// Encrypts `plaintext` to `recipient`. Decryption requires the same `context`.
pub fn encrypt_to(
    recipient: &EncryptionPublicKey,
    context: &str,
    plaintext: &[u8],
    rng: &mut impl CryptoRng,
) -> Result<Envelope, EnvelopeError> {
    let key = HpkePublicKey::from_bytes(recipient.as_bytes())
        .map_err(|_| EnvelopeError::InvalidPublicKey)?;
    let (encapsulated_key, ciphertext) =
        hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
            &OpModeS::Base,
            &key,
            context.as_bytes(),
            plaintext,
            &[],
            rng,
        )
        .map_err(|_| EnvelopeError::InvalidPublicKey)?;
    Ok(Envelope(
        [&encapsulated_key.to_bytes()[..], &ciphertext].concat(),
    ))
}

/// Decrypts an envelope that [`encrypt_to`] created with the same `context`.
pub fn decrypt(
    secret_key: &EncryptionSecretKey,
    context: &str,
    envelope: &Envelope,
) -> Result<Zeroizing<Vec<u8>>, EnvelopeError> {
    let (encapsulated_key, ciphertext) = envelope
        .0
        .split_at_checked(ENCAPSULATED_KEY_LENGTH)
        .ok_or(EnvelopeError::DecryptionFailed)?;
    EncapsulatedKey::from_bytes(encapsulated_key)
        .and_then(|encapsulated_key| {
            hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519HkdfSha256>(
                &OpModeR::Base,
                &secret_key.to_hpke_key(),
                &encapsulated_key,
                context.as_bytes(),
                ciphertext,
                &[],
            )
        })
        .map(Zeroizing::new)
        .map_err(|_| EnvelopeError::DecryptionFailed)
}
