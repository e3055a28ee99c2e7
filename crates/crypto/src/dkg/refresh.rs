//! Refresh of the key shares by at least t aggregators. The key stays the same, and no earlier
//! share combines with a refreshed one.
//!
//! The rounds and their channels are those of key generation. An aggregator that does not take
//! part gets its refreshed share by a repair.

use std::collections::BTreeMap;

use frost_ristretto255::keys::dkg::round1;
use frost_ristretto255::keys::{PublicKeyPackage, VerifyingShare, refresh};
use frost_ristretto255::{Field, Group, Identifier, RistrettoGroup, RistrettoScalarField};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::conversion::{
    FrostRng, to_identifier, to_key_package, to_key_share, to_public_key_package, to_public_keys,
};
use super::{DkgError, Round1Package, Round2Package};
use crate::oprf::{KeyShare, PublicKeys};

type Scalar = <RistrettoScalarField as Field>::Scalar;

/// One participant's secret state: its sharing of zero.
#[derive(Clone, Serialize, Deserialize)]
pub struct Refresh {
    aggregator: u8,
    state: round1::SecretPackage,
}

impl Refresh {
    /// Runs round 1 for the holder of `share`. All `participants` pass the same ascending list.
    pub fn start(
        share: &KeyShare,
        public_keys: &PublicKeys,
        participants: &[u8],
        rng: &mut impl CryptoRng,
    ) -> Result<(Self, Round1Package), DkgError> {
        let (aggregator, threshold) = (share.aggregator(), public_keys.threshold());
        if !share.matches(public_keys) {
            return Err(DkgError::ShareMismatch { aggregator });
        }
        if participants.len() < threshold.into()
            || !participants.is_sorted_by(|left, right| left < right)
            || !participants.contains(&aggregator)
            || participants.last() >= Some(&public_keys.aggregator_count())
        {
            return Err(DkgError::InvalidParticipants { threshold });
        }
        let (state, package) = refresh::refresh_dkg_part1(
            to_identifier(aggregator),
            participants.len() as u16,
            threshold.into(),
            FrostRng(rng),
        )?;
        Ok((Self { aggregator, state }, Round1Package(package)))
    }

    /// Returns this participant's round 2 packages, keyed by recipient. `round1_packages` is keyed
    /// by sender.
    pub fn run_round2(
        &self,
        round1_packages: &BTreeMap<u8, Round1Package>,
    ) -> Result<BTreeMap<u8, Round2Package>, DkgError> {
        let commitments = self.select_received(round1_packages, |package| &package.0);
        let (_, mut outgoing) = refresh::refresh_dkg_part2(self.state.clone(), &commitments)?;
        let take_package = |&recipient| {
            Some((
                recipient,
                Round2Package(outgoing.remove(&to_identifier(recipient))?),
            ))
        };
        Ok(round1_packages.keys().filter_map(take_package).collect())
    }

    /// Verifies the packages, which are keyed by sender, and returns the successors of `share` and
    /// `public_keys`.
    pub fn finish(
        &self,
        share: &KeyShare,
        public_keys: &PublicKeys,
        round1_packages: &BTreeMap<u8, Round1Package>,
        round2_packages: &BTreeMap<u8, Round2Package>,
    ) -> Result<(KeyShare, PublicKeys), DkgError> {
        let (aggregator, aggregator_count) = (self.aggregator, public_keys.aggregator_count());
        let commitments = self.select_received(round1_packages, |package| &package.0);
        // Round 2 is deterministic, so its secret is recomputed instead of stored.
        let (state, _) = refresh::refresh_dkg_part2(self.state.clone(), &commitments)?;
        let (key_package, public_package) = refresh::refresh_dkg_shares(
            &state,
            &commitments,
            &self.select_received(round2_packages, |package| &package.0),
            to_public_key_package(public_keys)?,
            to_key_package(share, public_keys)?,
        )?;
        let public_package = interpolate_shares(&public_package, aggregator_count)?;
        let public_keys = to_public_keys(public_keys.threshold(), &public_package)?;
        let share = to_key_share(aggregator, aggregator_count, &key_package)?;
        if !share.matches(&public_keys) {
            return Err(DkgError::ShareMismatch { aggregator });
        }
        Ok((share, public_keys))
    }

    fn select_received<P, F: Clone>(
        &self,
        packages: &BTreeMap<u8, P>,
        get_inner: impl Fn(&P) -> &F,
    ) -> BTreeMap<Identifier, F> {
        (packages.iter())
            .filter(|&(&sender, _)| sender != self.aggregator)
            .map(|(&sender, package)| (to_identifier(sender), get_inner(package).clone()))
            .collect()
    }
}

/// Extends the participants' verification shares in `package` to all aggregators.
fn interpolate_shares(
    package: &PublicKeyPackage,
    aggregator_count: u8,
) -> Result<PublicKeyPackage, frost_ristretto255::Error> {
    let mut points = Vec::new();
    for aggregator in 0..aggregator_count {
        if let Some(share) = package.verifying_shares().get(&to_identifier(aggregator)) {
            let bytes = share
                .serialize()?
                .try_into()
                .expect("an element has 32 bytes");
            points.push((
                Scalar::from(aggregator + 1),
                RistrettoGroup::deserialize(&bytes)?,
            ));
        }
    }
    let mut shares = BTreeMap::new();
    for aggregator in 0..aggregator_count {
        let target = Scalar::from(aggregator + 1);
        let terms = points.iter().map(|&(point, element)| {
            let others = points
                .iter()
                .map(|other| other.0)
                .filter(|&other| other != point);
            element
                * others
                    .map(|other| (target - other) * (point - other).invert())
                    .product::<Scalar>()
        });
        let share = VerifyingShare::deserialize(&RistrettoGroup::serialize(&terms.sum())?)?;
        shares.insert(to_identifier(aggregator), share);
    }
    Ok(PublicKeyPackage::new(
        shares,
        *package.verifying_key(),
        package.min_signers(),
    ))
}
