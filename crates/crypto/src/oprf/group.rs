//! The RFC 9497 ristretto255-SHA512 suite.

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use rand::CryptoRng;
use sha2::{Digest, Sha512};

use super::Element;
use crate::Token;

const HASH_TO_GROUP_TAG: &[u8] = b"HashToGroup-OPRFV1-\x00-ristretto255-SHA512";
const SHA512_BLOCK_LENGTH: usize = 128;

/// Returns the curve backend that this build uses on this processor: `avx512-ifma`, `avx2` or `serial`.
pub fn get_backend_name() -> &'static str {
    // `curve25519-dalek` does not expose its choice, so this repeats the conditions in its build
    // script and its `backend` module.
    #[cfg(target_arch = "x86_64")]
    if !cfg!(any(
        curve25519_dalek_backend = "serial",
        curve25519_dalek_backend = "fiat"
    )) {
        let is_ifma_compiled = cfg!(any(
            curve25519_dalek_backend = "avx512",
            all(
                not(curve25519_dalek_backend = "simd"),
                target_feature = "avx512ifma",
                target_feature = "avx512vl"
            )
        ));
        if is_ifma_compiled
            && is_x86_feature_detected!("avx512ifma")
            && is_x86_feature_detected!("avx512vl")
        {
            return "avx512-ifma";
        }
        if is_x86_feature_detected!("avx2") {
            return "avx2";
        }
    }
    "serial"
}

/// `HashToGroup` (RFC 9497, section 4.1). One SHA-512 output is the whole result of
/// `expand_message_xmd` (RFC 9380, section 5.3.1) for a length of 64.
pub(super) fn hash_to_group(input: &[u8]) -> RistrettoPoint {
    let tag_length = [HASH_TO_GROUP_TAG.len() as u8];
    let initial_block = Sha512::new()
        .chain_update([0; SHA512_BLOCK_LENGTH])
        .chain_update(input)
        .chain_update([0, 64, 0])
        .chain_update(HASH_TO_GROUP_TAG)
        .chain_update(tag_length)
        .finalize();
    let uniform_bytes = Sha512::new()
        .chain_update(initial_block)
        .chain_update([1])
        .chain_update(HASH_TO_GROUP_TAG)
        .chain_update(tag_length)
        .finalize();
    RistrettoPoint::from_uniform_bytes(&uniform_bytes.into())
}

/// Returns the token of each of `inputs`, given half of its evaluation under the whole key.
pub(super) fn derive_tokens(inputs: &[&[u8]], halved_evaluations: &[RistrettoPoint]) -> Vec<Token> {
    let elements = encode_doubled(halved_evaluations);
    inputs
        .iter()
        .zip(&elements)
        .map(|(input, element)| hash_to_token(input, element))
        .collect()
}

/// The hash of `Finalize` (RFC 9497, section 3.3.1), truncated to a token.
fn hash_to_token(input: &[u8], unblinded: &Element) -> Token {
    let input_length = u16::try_from(input.len()).expect("input length exceeds MAX_INPUT_LENGTH");
    let output = Sha512::new()
        .chain_update(input_length.to_be_bytes())
        .chain_update(input)
        .chain_update(32u16.to_be_bytes())
        .chain_update(unblinded)
        .chain_update(b"Finalize")
        .finalize();
    Token(output.as_chunks().0[0])
}

/// `DeserializeElement`: rejects non-canonical encodings and the identity.
pub(super) fn decode_element(element: &Element) -> Option<RistrettoPoint> {
    if *element == [0; 32] {
        return None;
    }
    CompressedRistretto(*element).decompress()
}

pub(super) fn generate_scalar(rng: &mut impl CryptoRng) -> Scalar {
    let mut bytes = [0; 64];
    rng.fill_bytes(&mut bytes);
    Scalar::from_bytes_mod_order_wide(&bytes)
}

/// Encodes twice each of `points`. This takes one field inversion in total, whereas encoding a
/// point itself takes one inverse square root each.
pub(super) fn encode_doubled(points: &[RistrettoPoint]) -> Vec<Element> {
    let elements = RistrettoPoint::double_and_compress_batch(points);
    elements.into_iter().map(|element| element.0).collect()
}
