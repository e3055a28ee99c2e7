//! Helpers shared by the integration tests.

#![allow(dead_code)]

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::{RistrettoPoint, Scalar};
use nilhaven_crypto::Token;
use nilhaven_crypto::oprf::{Client, Element, KeyShare, OprfError, Verification};
use nilhaven_curve::{Backend, TRANSFER_FACTOR};
use rand::SeedableRng;
use rand::rngs::StdRng;

pub fn create_rng(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

pub fn decode_hex<const N: usize>(text: &str) -> [u8; N] {
    hex::decode(text).unwrap().try_into().unwrap()
}

/// Lists every subset of `0..aggregator_count` with `size` elements.
pub fn list_subsets(aggregator_count: u8, size: u8) -> Vec<Vec<u8>> {
    (0..1u32 << aggregator_count)
        .filter(|bitmap| bitmap.count_ones() == u32::from(size))
        .map(|bitmap| {
            (0..aggregator_count)
                .filter(|index| bitmap >> index & 1 == 1)
                .collect()
        })
        .collect()
}

pub fn evaluate_at(
    shares: &[KeyShare],
    quorum: &[u8],
    elements: &[Element],
) -> Vec<(u8, Vec<Element>)> {
    quorum
        .iter()
        .map(|&aggregator| {
            (
                aggregator,
                shares[usize::from(aggregator)].evaluate(elements).unwrap(),
            )
        })
        .collect()
}

pub fn borrow_partials(evaluations: &[(u8, Vec<Element>)]) -> Vec<(u8, &[Element])> {
    evaluations
        .iter()
        .map(|(aggregator, elements)| (*aggregator, elements.as_slice()))
        .collect()
}

/// Runs the whole OPRF with the servers of `quorum`.
pub fn run_oprf(
    client: &Client,
    shares: &[KeyShare],
    quorum: &[u8],
    inputs: &[&[u8]],
    verification: Verification,
    rng: &mut StdRng,
) -> Result<Vec<Token>, OprfError> {
    let (blinds, elements) = client.blind(inputs, verification, rng);
    let evaluations = evaluate_at(shares, quorum, &elements);
    client.finalize(&blinds, inputs, &borrow_partials(&evaluations))
}

/// Returns the element that a client sends for `point`.
pub fn encode_element(point: &RistrettoPoint) -> Element {
    let backend = Backend::get_active();
    backend.encode_points(&[backend.import_point(point)], &mut |bytes| bytes.fill(1))[0]
}

/// Inverts `encode_element`.
pub fn decode_element(element: &Element) -> RistrettoPoint {
    let backend = Backend::get_active();
    let point = backend.decode_points(&[*element])[0].unwrap();
    let multiple = CompressedRistretto(backend.compress_doubled(&[point])[0]);
    multiple.decompress().unwrap() * Scalar::from(2 * TRANSFER_FACTOR).invert()
}

pub fn add_point(element: &mut Element, point: RistrettoPoint) {
    *element = encode_element(&(decode_element(element) + point));
}
