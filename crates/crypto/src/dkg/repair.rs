//! Repair of one lost key share by t helpers, none of which learns it.
//!
//! The lost share is the sum of the helpers' shares, each multiplied by its Lagrange coefficient.
//! Each helper publishes a [`RepairKey`], from which every pair of helpers agrees on a mask that one
//! adds and the other subtracts. Each helper sends its masked term to the aggregator under repair,
//! which runs [`recover_share`]. Keys need an authenticated channel, and terms a confidential one.
//!
//! No long-term key protects anything: a helper's secret exponent is a hash of its current share and
//! of the session, so a refresh replaces it.

use std::collections::BTreeMap;

use curve25519_dalek::ristretto::CompressedRistretto;
use curve25519_dalek::traits::IsIdentity;
use curve25519_dalek::{RistrettoPoint, Scalar};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::DkgError;
use crate::encoding::{PublicBytes, SecretBytes};
use crate::oprf::{KeyShare, PublicKeys, compute_lagrange_coefficients};

const EXPONENT_CONTEXT: &str = "nilhaven v2 share repair exponent";
const MASK_CONTEXT: &str = "nilhaven v2 share repair mask";

/// A helper's Diffie-Hellman key for one repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RepairKey(PublicBytes<32>);

/// A secret additive share of the lost key share.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RepairTerm(SecretBytes<32>);

/// Returns the key that the holder of `share` publishes for the repair `session`.
pub fn derive_repair_key(share: &KeyShare, session: &[u8; 32]) -> RepairKey {
    let point = RistrettoPoint::mul_base(&derive_exponent(share, session));
    RepairKey(PublicBytes(point.compress().to_bytes()))
}

/// Returns this helper's masked term of the share of `target`. `keys` has the key of every helper,
/// this one included. All helpers pass the same `keys`, and a `session` that is unique to the repair.
pub fn compute_repair_term(
    share: &KeyShare,
    public_keys: &PublicKeys,
    keys: &BTreeMap<u8, RepairKey>,
    target: u8,
    session: &[u8; 32],
) -> Result<RepairTerm, DkgError> {
    let (own_index, aggregator_count) = (share.aggregator(), public_keys.aggregator_count());
    if target >= aggregator_count {
        return Err(DkgError::InvalidCommittee {
            aggregator: target,
            aggregator_count,
        });
    }
    if !share.matches(public_keys) {
        return Err(DkgError::ShareMismatch {
            aggregator: own_index,
        });
    }
    let helpers: Vec<u8> = keys.keys().copied().collect();
    let threshold = public_keys.threshold();
    let is_eligible = |&helper: &u8| helper != target && helper < aggregator_count;
    let own_position = (helpers.binary_search(&own_index).ok())
        .filter(|_| helpers.len() >= threshold.into() && helpers.iter().all(is_eligible))
        .ok_or(DkgError::InvalidHelpers { threshold })?;
    let coefficient =
        compute_lagrange_coefficients(&helpers, aggregator_count, target + 1)[own_position];
    let mut term = Zeroizing::new(coefficient * Scalar::from_bytes_mod_order(*share.as_bytes()));

    // The masks depend on all keys, so terms that were computed from different keys are unrelated.
    let mut transcript = [session.as_slice(), &[target]].concat();
    for (&helper, key) in keys {
        transcript.push(helper);
        transcript.extend(key.0.0);
    }
    let exponent = derive_exponent(share, session);
    for (&helper, key) in keys.iter().filter(|&(&helper, _)| helper != own_index) {
        let point = (CompressedRistretto(key.0.0).decompress())
            .filter(|point| !point.is_identity())
            .ok_or(DkgError::InvalidPackage { aggregator: helper })?;
        let secret = Zeroizing::new((point * *exponent).compress().to_bytes());
        let pair = [own_index.min(helper), own_index.max(helper)];
        let mask = hash_to_scalar(MASK_CONTEXT, &[secret.as_slice(), &pair, &transcript]);
        *term += if own_index < helper { *mask } else { -*mask };
    }
    Ok(RepairTerm(SecretBytes(term.to_bytes())))
}

/// Adds all helpers' terms, and checks the result against `target`'s verification share.
pub fn recover_share(
    terms: &[RepairTerm],
    target: u8,
    public_keys: &PublicKeys,
) -> Result<KeyShare, DkgError> {
    let scalars = (terms.iter()).map(|term| Scalar::from_bytes_mod_order(term.0.0));
    let sum = Zeroizing::new(scalars.sum::<Scalar>());
    KeyShare::from_bytes(target, public_keys.aggregator_count(), sum.to_bytes())
        .ok()
        .filter(|share| share.matches(public_keys))
        .ok_or(DkgError::ShareMismatch { aggregator: target })
}

fn derive_exponent(share: &KeyShare, session: &[u8; 32]) -> Zeroizing<Scalar> {
    hash_to_scalar(EXPONENT_CONTEXT, &[share.as_bytes(), session])
}

fn hash_to_scalar(context: &str, parts: &[&[u8]]) -> Zeroizing<Scalar> {
    let mut hasher = blake3::Hasher::new_derive_key(context);
    for part in parts {
        hasher.update(part);
    }
    let mut bytes = Zeroizing::new([0; 64]);
    hasher.finalize_xof().fill(bytes.as_mut_slice());
    Zeroizing::new(Scalar::from_bytes_mod_order_wide(&bytes))
}
