//! The three rounds of Pedersen key generation with proofs of knowledge.

use std::collections::BTreeMap;

use frost_ristretto255::Identifier;
use frost_ristretto255::keys::dkg::{self, round1, round2};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::DkgError;
use super::conversion::{FrostRng, convert_error, to_identifier, to_key_share, to_public_keys};
use crate::oprf::{KeyShare, PublicKeys};
use crate::{MAX_AGGREGATORS, get_threshold};

/// An aggregator's secret state between rounds 1 and 2.
#[derive(Clone, Serialize, Deserialize)]
pub struct Round1Secret {
    aggregator: u8,
    aggregator_count: u8,
    state: round1::SecretPackage,
}

/// An aggregator's public commitment and proof of knowledge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Round1Package(pub(super) round1::Package);

/// An aggregator's secret state between rounds 2 and 3.
#[derive(Clone, Serialize, Deserialize)]
pub struct Round2Secret {
    aggregator: u8,
    aggregator_count: u8,
    state: round2::SecretPackage,
}

/// A secret polynomial evaluation from one aggregator for one other.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Round2Package(pub(super) round2::Package);

/// One aggregator's result of the ceremony.
#[derive(Clone, Debug)]
pub struct CeremonyOutput {
    /// This aggregator's secret share.
    pub key_share: KeyShare,
    /// The keys for the manifest.
    pub public_keys: PublicKeys,
    /// The hash of all round 1 packages, which must be equal at all aggregators.
    pub transcript_hash: [u8; 32],
}

/// Starts the ceremony for `aggregator`, with a majority of `aggregator_count` as the threshold.
pub fn run_round1(
    aggregator: u8,
    aggregator_count: u8,
    rng: &mut impl CryptoRng,
) -> Result<(Round1Secret, Round1Package), DkgError> {
    if !(2..=MAX_AGGREGATORS).contains(&aggregator_count) || aggregator >= aggregator_count {
        return Err(DkgError::InvalidCommittee {
            aggregator,
            aggregator_count,
        });
    }
    let threshold = get_threshold(aggregator_count);
    let (state, package) = dkg::part1(
        to_identifier(aggregator),
        aggregator_count.into(),
        threshold.into(),
        FrostRng(rng),
    )?;
    Ok((
        Round1Secret {
            aggregator,
            aggregator_count,
            state,
        },
        Round1Package(package),
    ))
}

/// Verifies `round1_packages`, keyed by sender, and returns this aggregator's round 2 packages,
/// keyed by recipient.
pub fn run_round2(
    secret: Round1Secret,
    round1_packages: &BTreeMap<u8, Round1Package>,
) -> Result<(Round2Secret, BTreeMap<u8, Round2Package>), DkgError> {
    let Round1Secret {
        aggregator,
        aggregator_count,
        state,
    } = secret;
    let received = select_received(round1_packages, aggregator, aggregator_count, |package| {
        package.0.clone()
    })?;
    let (state, mut outgoing) = dkg::part2(state, &received).map_err(convert_error)?;
    let packages = (0..aggregator_count)
        .filter_map(|recipient| {
            Some((
                recipient,
                Round2Package(outgoing.remove(&to_identifier(recipient))?),
            ))
        })
        .collect();
    Ok((
        Round2Secret {
            aggregator,
            aggregator_count,
            state,
        },
        packages,
    ))
}

/// Completes the ceremony. Both maps are keyed by sender: `round1_packages` holds all packages,
/// this aggregator's included, and `round2_packages` those that are addressed to this aggregator.
pub fn run_round3(
    secret: &Round2Secret,
    round1_packages: &BTreeMap<u8, Round1Package>,
    round2_packages: &BTreeMap<u8, Round2Package>,
) -> Result<CeremonyOutput, DkgError> {
    let Round2Secret {
        aggregator,
        aggregator_count,
        ref state,
    } = *secret;
    let own_package = round1_packages
        .get(&aggregator)
        .ok_or(DkgError::MissingPackage { aggregator })?;
    if own_package.0.commitment() != state.commitment() {
        return Err(DkgError::InvalidPackage { aggregator });
    }
    let commitments = select_received(round1_packages, aggregator, aggregator_count, |package| {
        package.0.clone()
    })?;
    let evaluations = select_received(round2_packages, aggregator, aggregator_count, |package| {
        package.0.clone()
    })?;
    let (key_package, public_package) =
        dkg::part3(state, &commitments, &evaluations).map_err(convert_error)?;
    Ok(CeremonyOutput {
        key_share: to_key_share(aggregator, aggregator_count, &key_package)?,
        public_keys: to_public_keys(get_threshold(aggregator_count), &public_package)?,
        transcript_hash: compute_transcript_hash(round1_packages)?,
    })
}

/// Hashes all round 1 packages, keyed by sender.
pub fn compute_transcript_hash(
    round1_packages: &BTreeMap<u8, Round1Package>,
) -> Result<[u8; 32], DkgError> {
    let mut hasher = blake3::Hasher::new_derive_key("nilhaven v1 key generation transcript");
    for (&aggregator, package) in round1_packages {
        let bytes = package.0.serialize()?;
        hasher
            .update(&[aggregator])
            .update(&(bytes.len() as u64).to_le_bytes())
            .update(&bytes);
    }
    Ok(hasher.finalize().into())
}

/// Runs all rounds for all aggregators in this process, which therefore sees every share.
pub fn run_local_ceremony(
    aggregator_count: u8,
    rng: &mut impl CryptoRng,
) -> Result<(PublicKeys, Vec<KeyShare>), DkgError> {
    let mut round1_secrets = Vec::new();
    let mut round1_packages = BTreeMap::new();
    for aggregator in 0..aggregator_count {
        let (secret, package) = run_round1(aggregator, aggregator_count, rng)?;
        round1_secrets.push(secret);
        round1_packages.insert(aggregator, package);
    }
    let mut round2_secrets = Vec::new();
    let mut received = vec![BTreeMap::new(); aggregator_count.into()];
    for secret in round1_secrets {
        let (secret, packages) = run_round2(secret, &round1_packages)?;
        for (recipient, package) in packages {
            received[usize::from(recipient)].insert(secret.aggregator, package);
        }
        round2_secrets.push(secret);
    }
    let mut public_keys = None;
    let mut shares = Vec::new();
    for (secret, round2_packages) in round2_secrets.iter().zip(&received) {
        let output = run_round3(secret, &round1_packages, round2_packages)?;
        public_keys = Some(output.public_keys);
        shares.push(output.key_share);
    }
    let public_keys = public_keys.ok_or(DkgError::InvalidCommittee {
        aggregator: 0,
        aggregator_count,
    })?;
    Ok((public_keys, shares))
}

/// Returns the package of every aggregator except `recipient`, keyed as FROST expects.
fn select_received<P, F>(
    packages: &BTreeMap<u8, P>,
    recipient: u8,
    aggregator_count: u8,
    convert_package: impl Fn(&P) -> F,
) -> Result<BTreeMap<Identifier, F>, DkgError> {
    if let Some((&aggregator, _)) = packages.range(aggregator_count..).next() {
        return Err(DkgError::InvalidCommittee {
            aggregator,
            aggregator_count,
        });
    }
    (0..aggregator_count)
        .filter(|&aggregator| aggregator != recipient)
        .map(|aggregator| {
            let package = packages
                .get(&aggregator)
                .ok_or(DkgError::MissingPackage { aggregator })?;
            Ok((to_identifier(aggregator), convert_package(package)))
        })
        .collect()
}
