//! Domain-separated hashing and signing of serializable values.

use nilhaven_crypto::signing::{Signature, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

/// Hashes the postcard encoding of `value` under the BLAKE3 key derivation `context`.
///
/// Hashes and signatures cover this encoding, so reformatting a JSON file changes neither.
pub fn hash_value(context: &str, value: &impl Serialize) -> [u8; 32] {
    let bytes = postcard::to_vec(value).expect("postcard encodes every hashed type");
    blake3::derive_key(context, &bytes)
}

/// Hashes the compact JSON encoding of `value`. Unlike postcard, it is unambiguous for a type that
/// omits empty fields.
pub(crate) fn hash_json(context: &str, value: &impl Serialize) -> [u8; 32] {
    let bytes = serde_json::to_vec(value).expect("every hashed type has only string keys");
    blake3::derive_key(context, &bytes)
}

/// A value that an organization signs.
pub trait Statement: Serialize + Sized {
    /// Separates this type's signatures from those of every other type and format version.
    const CONTEXT: &'static str;

    /// Returns the hash that a signature covers.
    fn compute_hash(&self) -> [u8; 32] {
        hash_value(Self::CONTEXT, self)
    }

    /// Signs the statement with `key`.
    fn sign_with(self, key: &SigningKey) -> Signed<Self> {
        Signed {
            signature: key.sign(&self.compute_hash()),
            statement: self,
        }
    }

    /// Returns whether `signature` is `key`'s signature of the statement.
    fn is_signed_by(&self, key: &VerifyingKey, signature: &Signature) -> bool {
        key.verify(&self.compute_hash(), signature).is_ok()
    }
}

/// A statement and a signature that has not necessarily been verified.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    /// The signed value.
    pub statement: T,
    /// The author's signature.
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    /// Returns whether `key` made the signature.
    pub fn is_signed_by(&self, key: &VerifyingKey) -> bool {
        self.statement.is_signed_by(key, &self.signature)
    }
}
