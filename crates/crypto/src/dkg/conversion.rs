//! Conversions to and from `frost-ristretto255`, which uses older `curve25519-dalek` and `rand_core` releases.

use frost_ristretto255::keys::{KeyPackage, PublicKeyPackage, SigningShare, VerifyingShare};
use frost_ristretto255::{self as frost, Identifier, VerifyingKey, rand_core};
use rand::CryptoRng;
use zeroize::Zeroizing;

use super::DkgError;
use crate::MAX_AGGREGATORS;
use crate::oprf::{CompressedPoint, KeyShare, OprfError, PublicKeys};

/// Adapts a `rand` 0.10 generator to the `rand_core` 0.6 traits.
pub(super) struct FrostRng<'a, R>(pub &'a mut R);

impl<R: CryptoRng> rand_core::RngCore for FrostRng<'_, R> {
    fn next_u32(&mut self) -> u32 {
        self.0.next_u32()
    }

    fn next_u64(&mut self) -> u64 {
        self.0.next_u64()
    }

    fn fill_bytes(&mut self, destination: &mut [u8]) {
        self.0.fill_bytes(destination);
    }

    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), rand_core::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}

impl<R: CryptoRng> rand_core::CryptoRng for FrostRng<'_, R> {}

pub(super) fn to_identifier(aggregator: u8) -> Identifier {
    Identifier::try_from(u16::from(aggregator) + 1).expect("the identifier is not zero")
}

/// Converts a FROST error, naming the aggregator that FROST blames if there is one.
pub(super) fn convert_error(error: frost::Error) -> DkgError {
    let culprits = error.culprits();
    (0..MAX_AGGREGATORS)
        .find(|&aggregator| culprits.contains(&to_identifier(aggregator)))
        .map_or(DkgError::Frost(error), |aggregator| {
            DkgError::InvalidPackage { aggregator }
        })
}

pub(super) fn to_key_share(
    aggregator: u8,
    aggregator_count: u8,
    package: &KeyPackage,
) -> Result<KeyShare, DkgError> {
    let bytes = Zeroizing::new(package.signing_share().serialize());
    let bytes = bytes
        .as_slice()
        .try_into()
        .map_err(|_| OprfError::InvalidKeyShare)?;
    Ok(KeyShare::from_bytes(aggregator, aggregator_count, bytes)?)
}

pub(super) fn to_key_package(
    share: &KeyShare,
    public_keys: &PublicKeys,
) -> Result<KeyPackage, DkgError> {
    let signing_share = SigningShare::deserialize(share.as_bytes())?;
    Ok(KeyPackage::new(
        to_identifier(share.aggregator()),
        signing_share,
        signing_share.into(),
        VerifyingKey::deserialize(public_keys.group_key())?,
        public_keys.threshold().into(),
    ))
}

pub(super) fn to_public_keys(
    threshold: u8,
    package: &PublicKeyPackage,
) -> Result<PublicKeys, DkgError> {
    let to_element =
        |bytes: Vec<u8>| CompressedPoint::try_from(bytes).map_err(|_| OprfError::InvalidPublicKeys);
    // The map is ordered by identifier, which is the order of the aggregators.
    let shares = package
        .verifying_shares()
        .values()
        .map(|share| Ok(to_element(share.serialize()?)?))
        .collect::<Result<Vec<_>, DkgError>>()?;
    Ok(PublicKeys::new(
        threshold,
        to_element(package.verifying_key().serialize()?)?,
        &shares,
    )?)
}

pub(super) fn to_public_key_package(
    public_keys: &PublicKeys,
) -> Result<PublicKeyPackage, DkgError> {
    let shares = (0..)
        .map_while(|aggregator| Some((aggregator, public_keys.get_verification_share(aggregator)?)))
        .map(|(aggregator, share)| {
            Ok((
                to_identifier(aggregator),
                VerifyingShare::deserialize(share)?,
            ))
        })
        .collect::<Result<_, DkgError>>()?;
    let group_key = VerifyingKey::deserialize(public_keys.group_key())?;
    Ok(PublicKeyPackage::new(
        shares,
        group_key,
        Some(public_keys.threshold().into()),
    ))
}
