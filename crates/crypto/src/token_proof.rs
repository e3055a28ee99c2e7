//! Proofs that a member has obtained a token for an identifier, so that a restore needs no OPRF.
//!
//! A proof is the token and a MAC of it and the identifier's normalized bytes. It is worthless at another
//! member, under another OPRF key, and for an identifier that is now normalized differently.

use subtle::ConstantTimeEq;

use crate::Token;
use crate::encoding::SecretBytes;

const TOKEN_BYTES: usize = size_of::<Token>();
const MAC_BYTES: usize = 12;
/// The size of one proof.
pub const PROOF_BYTES: usize = TOKEN_BYTES + MAC_BYTES;

/// The key of one member's proofs under one OPRF key.
#[derive(Clone, Debug)]
pub struct TokenProofKey(pub(crate) SecretBytes<32>);

impl TokenProofKey {
    /// Returns a public name of the key, in hexadecimal.
    pub fn format_id(&self) -> String {
        hex::encode(&blake3::derive_key("nilhaven 1 token proof key ID", &self.0.0)[..8])
    }

    /// Returns the proof that `token` is that of `identifier`.
    pub fn create_proof(&self, identifier: &[u8], token: Token) -> [u8; PROOF_BYTES] {
        let mut hasher = blake3::Hasher::new_keyed(&self.0.0);
        let mac = hasher.update(&token.0).update(identifier).finalize();
        let mut proof = [0; PROOF_BYTES];
        proof[..TOKEN_BYTES].copy_from_slice(&token.0);
        proof[TOKEN_BYTES..].copy_from_slice(&mac.as_bytes()[..MAC_BYTES]);
        proof
    }

    /// Returns the token of `identifier`, if `proof` is a proof of it.
    pub fn verify_proof(&self, identifier: &[u8], proof: &[u8; PROOF_BYTES]) -> Option<Token> {
        let token = Token(std::array::from_fn(|index| proof[index]));
        bool::from(self.create_proof(identifier, token).ct_eq(proof)).then_some(token)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FingerprintKey;
    use crate::storage::StorageKeys;

    fn create_key(member_byte: u8, oprf_byte: u8) -> TokenProofKey {
        let keys = StorageKeys::new(FingerprintKey::from_bytes([member_byte; 32]));
        keys.derive_proof_key(&[oprf_byte; 32])
    }

    #[test]
    fn proof_holds_only_for_its_member_oprf_key_identifier_and_token() {
        let (key, token) = (create_key(1, 1), Token([7; 16]));
        let proof = key.create_proof(b"card", token);
        assert_eq!(key.verify_proof(b"card", &proof), Some(token));
        assert_eq!(key.verify_proof(b"other card", &proof), None);
        for other in [create_key(2, 1), create_key(1, 2)] {
            assert_eq!(other.verify_proof(b"card", &proof), None);
            assert_ne!(other.format_id(), key.format_id());
        }
        for index in 0..PROOF_BYTES {
            let mut altered = proof;
            altered[index] ^= 1;
            assert_eq!(key.verify_proof(b"card", &altered), None);
        }
    }
}
