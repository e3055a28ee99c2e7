//! The RFC 9497 ristretto255-SHA512 suite.

use std::sync::LazyLock;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use nilhaven_curve::{Backend, CompressedPoint, Point};
use rand::CryptoRng;
use sha2::{Digest, Sha512};

use crate::Token;

const HASH_TO_GROUP_TAG: &[u8] = b"HashToGroup-OPRFV1-\x00-ristretto255-SHA512";
const SHA512_BLOCK_LENGTH: usize = 128;

/// The hash state after the block of zeros that starts every `expand_message_xmd`.
static PADDED_HASHER: LazyLock<Sha512> =
    LazyLock::new(|| Sha512::new_with_prefix([0; SHA512_BLOCK_LENGTH]));

/// `HashToGroup` (RFC 9497, section 4.1) of each of `inputs`.
pub(super) fn hash_to_group(inputs: &[&[u8]]) -> Vec<Point> {
    let uniform_bytes: Vec<_> = inputs.iter().map(|input| expand_message(input)).collect();
    Backend::get_active().derive_points(&uniform_bytes)
}

/// `expand_message_xmd` (RFC 9380, section 5.3.1) for a length of 64, which is one SHA-512 output.
fn expand_message(input: &[u8]) -> [u8; 64] {
    let tag_length = [HASH_TO_GROUP_TAG.len() as u8];
    let initial_block = PADDED_HASHER
        .clone()
        .chain_update(input)
        .chain_update([0, 64, 0])
        .chain_update(HASH_TO_GROUP_TAG)
        .chain_update(tag_length)
        .finalize();
    Sha512::new()
        .chain_update(initial_block)
        .chain_update([1])
        .chain_update(HASH_TO_GROUP_TAG)
        .chain_update(tag_length)
        .finalize()
        .into()
}

/// Returns the token of each of `inputs`, given half of its evaluation under the whole key.
pub(super) fn derive_tokens(inputs: &[&[u8]], halved_evaluations: &[Point]) -> Vec<Token> {
    let elements = Backend::get_active().compress_doubled(halved_evaluations);
    inputs
        .iter()
        .zip(&elements)
        .map(|(input, element)| hash_to_token(input, element))
        .collect()
}

/// The hash of `Finalize` (RFC 9497, section 3.3.1), truncated to a token.
fn hash_to_token(input: &[u8], unblinded: &CompressedPoint) -> Token {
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
pub(super) fn decompress_key(key: &CompressedPoint) -> Option<RistrettoPoint> {
    if *key == [0; 32] {
        return None;
    }
    CompressedRistretto(*key).decompress()
}

pub(super) fn generate_scalar(rng: &mut impl CryptoRng) -> Scalar {
    let mut bytes = [0; 64];
    rng.fill_bytes(&mut bytes);
    Scalar::from_bytes_mod_order_wide(&bytes)
}

pub(super) fn generate_weights(count: usize, rng: &mut impl CryptoRng) -> Vec<u64> {
    (0..count).map(|_| rng.next_u64()).collect()
}
