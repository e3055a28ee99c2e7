//! Repair of one lost key share by t helpers, none of which learns it.
//!
//! Each helper runs [`create_repair_deltas`] and sends one delta to each helper. Each helper runs
//! [`sum_repair_deltas`] and sends the sigma to the aggregator under repair, which runs
//! [`recover_share`]. Deltas and sigmas need confidential, authenticated channels.

use std::collections::{BTreeMap, BTreeSet};

use frost_ristretto255::Ristretto255Sha512;
use frost_ristretto255::keys::repairable::{self, Delta, Sigma};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::DkgError;
use super::conversion::{
    FrostRng, to_identifier, to_key_package, to_key_share, to_public_key_package,
};
use crate::oprf::{KeyShare, PublicKeys};

/// A secret additive share of one helper's contribution, for one helper.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RepairDelta(Delta);

/// A secret additive share of the lost key share.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RepairSigma(Sigma);

/// Splits this helper's contribution to the share of `target`. The result is keyed by recipient,
/// and includes this helper. All helpers pass the same `helpers`.
pub fn create_repair_deltas(
    share: &KeyShare,
    public_keys: &PublicKeys,
    helpers: &[u8],
    target: u8,
    rng: &mut impl CryptoRng,
) -> Result<BTreeMap<u8, RepairDelta>, DkgError> {
    let aggregator_count = public_keys.aggregator_count();
    if target >= aggregator_count {
        return Err(DkgError::InvalidCommittee {
            aggregator: target,
            aggregator_count,
        });
    }
    if !share.matches(public_keys) {
        return Err(DkgError::ShareMismatch {
            aggregator: share.aggregator(),
        });
    }
    let sorted_helpers: BTreeSet<u8> = helpers.iter().copied().collect();
    if sorted_helpers.len() != helpers.len()
        || helpers.len() < public_keys.threshold().into()
        || !helpers.contains(&share.aggregator())
        || helpers
            .iter()
            .any(|&helper| helper == target || helper >= aggregator_count)
    {
        return Err(DkgError::InvalidHelpers {
            threshold: public_keys.threshold(),
        });
    }
    let identifiers: Vec<_> = helpers.iter().copied().map(to_identifier).collect();
    let deltas = repairable::repair_share_part1::<Ristretto255Sha512, _>(
        &identifiers,
        &to_key_package(share, public_keys)?,
        &mut FrostRng(rng),
        to_identifier(target),
    )?;
    Ok(sorted_helpers
        .into_iter()
        .zip(deltas.into_values().map(RepairDelta))
        .collect())
}

/// Adds the deltas that all helpers, this one included, addressed to this helper.
pub fn sum_repair_deltas(deltas: &[RepairDelta]) -> RepairSigma {
    let deltas: Vec<Delta> = deltas.iter().map(|delta| delta.0).collect();
    RepairSigma(repairable::repair_share_part2(&deltas))
}

/// Adds all helpers' sigmas, and checks the result against `target`'s verification share.
pub fn recover_share(
    sigmas: &[RepairSigma],
    target: u8,
    public_keys: &PublicKeys,
) -> Result<KeyShare, DkgError> {
    let sigmas: Vec<Sigma> = sigmas.iter().map(|sigma| sigma.0).collect();
    let package = repairable::repair_share_part3(
        &sigmas,
        to_identifier(target),
        &to_public_key_package(public_keys)?,
    )?;
    to_key_share(target, public_keys.aggregator_count(), &package)
        .ok()
        .filter(|share| share.matches(public_keys))
        .ok_or(DkgError::ShareMismatch { aggregator: target })
}
