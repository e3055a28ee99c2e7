//! Public keys, key shares and the combined key.

use std::fmt;

use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use nilhaven_curve::{Backend, CompressedPoint, TRANSFER_FACTOR};
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use super::group::{decompress_key, derive_tokens, hash_to_group};
use super::interpolation::{
    compute_coefficients, compute_common_denominator, compute_evaluation_scale, convert_to_scalar,
};
use super::{Element, OprfError};
use crate::encoding::{PublicBytes, SecretBytes};
use crate::{MAX_AGGREGATORS, Token};

const RESCALING_CONTEXT: &str = "nilhaven v1 coordinate rescaling";

/// The public result of a key generation ceremony. Deserialization checks its consistency.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedPublicKeys")]
pub struct PublicKeys {
    threshold: u8,
    group_key: PublicBytes<32>,
    verification_shares: Vec<PublicBytes<32>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EncodedPublicKeys {
    threshold: u8,
    group_key: PublicBytes<32>,
    verification_shares: Vec<PublicBytes<32>>,
}

impl TryFrom<EncodedPublicKeys> for PublicKeys {
    type Error = OprfError;

    fn try_from(encoded: EncodedPublicKeys) -> Result<Self, OprfError> {
        let shares: Vec<CompressedPoint> = encoded
            .verification_shares
            .iter()
            .map(|share| share.0)
            .collect();
        Self::new(encoded.threshold, encoded.group_key.0, &shares)
    }
}

impl PublicKeys {
    /// Checks that `group_key` and `verification_shares` lie on one polynomial of degree below `threshold`.
    pub fn new(
        threshold: u8,
        group_key: CompressedPoint,
        verification_shares: &[CompressedPoint],
    ) -> Result<Self, OprfError> {
        let aggregator_count = u8::try_from(verification_shares.len()).unwrap_or(u8::MAX);
        if aggregator_count > MAX_AGGREGATORS || !(1..=aggregator_count).contains(&threshold) {
            return Err(OprfError::InvalidPublicKeys);
        }
        let decode = |key| decompress_key(key).ok_or(OprfError::InvalidPublicKeys);
        let group_point = decode(&group_key)?;
        let points: Vec<RistrettoPoint> = verification_shares
            .iter()
            .map(decode)
            .collect::<Result<_, _>>()?;
        let expected =
            group_point * convert_to_scalar(compute_common_denominator(aggregator_count));
        // The group key and the first t - 1 shares fix the polynomial, so each other share is
        // checked together with them.
        for last in threshold - 1..aggregator_count {
            let subset: Vec<u8> = (0..threshold - 1).chain([last]).collect();
            let interpolated = RistrettoPoint::vartime_multiscalar_mul(
                compute_coefficients(&subset, aggregator_count, 0).map(convert_to_scalar),
                subset
                    .iter()
                    .map(|&aggregator| points[usize::from(aggregator)]),
            );
            if interpolated != expected {
                return Err(OprfError::InvalidPublicKeys);
            }
        }
        Ok(Self {
            threshold,
            group_key: PublicBytes(group_key),
            verification_shares: verification_shares
                .iter()
                .copied()
                .map(PublicBytes)
                .collect(),
        })
    }

    /// Returns the number of partial evaluations that an output requires.
    pub fn threshold(&self) -> u8 {
        self.threshold
    }

    /// Returns the number of key shares.
    pub fn aggregator_count(&self) -> u8 {
        self.verification_shares.len() as u8
    }

    /// Returns the generator multiplied by the key.
    pub fn group_key(&self) -> &CompressedPoint {
        &self.group_key.0
    }

    /// Returns the generator multiplied by `aggregator`'s key share.
    pub fn get_verification_share(&self, aggregator: u8) -> Option<&CompressedPoint> {
        self.verification_shares
            .get(usize::from(aggregator))
            .map(|share| &share.0)
    }

    /// Returns the first t of `aggregators`, after checking that they are distinct and known.
    pub(super) fn select_quorum(
        &self,
        aggregators: impl Iterator<Item = u8>,
    ) -> Result<Vec<u8>, OprfError> {
        let mut quorum = Vec::with_capacity(self.threshold.into());
        for aggregator in aggregators.take(self.threshold.into()) {
            if aggregator >= self.aggregator_count() || quorum.contains(&aggregator) {
                return Err(OprfError::InvalidAggregator { aggregator });
            }
            quorum.push(aggregator);
        }
        if quorum.len() < self.threshold.into() {
            return Err(OprfError::BelowThreshold {
                count: quorum.len(),
                threshold: self.threshold,
            });
        }
        Ok(quorum)
    }
}

/// One aggregator's share of the OPRF key.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ZeroizeOnDrop)]
#[serde(try_from = "EncodedKeyShare", into = "EncodedKeyShare")]
pub struct KeyShare {
    aggregator: u8,
    aggregator_count: u8,
    scalar: Scalar,
    /// The scaled share, divided by the factors of the two transfers.
    multiplier: Scalar,
    /// The key from which the coordinates of evaluations are rescaled.
    rescaling_key: SecretBytes<32>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct EncodedKeyShare {
    aggregator: u8,
    aggregator_count: u8,
    scalar: SecretBytes<32>,
}

impl TryFrom<EncodedKeyShare> for KeyShare {
    type Error = OprfError;

    fn try_from(encoded: EncodedKeyShare) -> Result<Self, OprfError> {
        Self::from_bytes(
            encoded.aggregator,
            encoded.aggregator_count,
            encoded.scalar.0,
        )
    }
}

impl From<KeyShare> for EncodedKeyShare {
    fn from(share: KeyShare) -> Self {
        Self {
            aggregator: share.aggregator,
            aggregator_count: share.aggregator_count,
            scalar: SecretBytes(share.scalar.to_bytes()),
        }
    }
}

impl KeyShare {
    /// Decodes the share of `aggregator`, one of `aggregator_count`, from a canonical little-endian scalar.
    pub fn from_bytes(
        aggregator: u8,
        aggregator_count: u8,
        bytes: [u8; 32],
    ) -> Result<Self, OprfError> {
        Scalar::from_canonical_bytes(bytes)
            .into_option()
            .filter(|scalar| {
                *scalar != Scalar::ZERO
                    && aggregator < aggregator_count
                    && aggregator_count <= MAX_AGGREGATORS
            })
            .map(|scalar| Self {
                aggregator,
                aggregator_count,
                scalar,
                multiplier: scalar
                    * compute_evaluation_scale(aggregator_count)
                    * Scalar::from(TRANSFER_FACTOR.pow(2)).invert(),
                rescaling_key: SecretBytes(blake3::derive_key(RESCALING_CONTEXT, &bytes)),
            })
            .ok_or(OprfError::InvalidKeyShare)
    }

    pub(crate) fn as_bytes(&self) -> &[u8; 32] {
        self.scalar.as_bytes()
    }

    /// Returns the aggregator that holds this share.
    pub fn aggregator(&self) -> u8 {
        self.aggregator
    }

    /// Returns whether this is the share that `public_keys` lists for its aggregator.
    pub fn matches(&self, public_keys: &PublicKeys) -> bool {
        let verification_share = RistrettoPoint::mul_base(&self.scalar).compress();
        public_keys.aggregator_count() == self.aggregator_count
            && public_keys.get_verification_share(self.aggregator)
                == Some(verification_share.as_bytes())
    }

    /// Multiplies each of `blinded_elements` by the scaled share, in constant time.
    pub fn evaluate(&self, blinded_elements: &[Element]) -> Result<Vec<Element>, OprfError> {
        self.evaluate_requests(&[blinded_elements]).remove(0)
    }

    /// Evaluates several requests together. An invalid element fails only its own request.
    pub fn evaluate_requests(
        &self,
        requests: &[&[Element]],
    ) -> Vec<Result<Vec<Element>, OprfError>> {
        let backend = Backend::get_active();
        let elements = requests.concat();
        let decoded = backend.decode_points(&elements);
        let mut points = Vec::with_capacity(decoded.len());
        let mut remaining = decoded.as_slice();
        let ranges: Vec<_> = requests
            .iter()
            .map(|request| {
                let request_points;
                (request_points, remaining) = remaining.split_at(request.len());
                if let Some(index) = request_points.iter().position(Option::is_none) {
                    return Err(OprfError::InvalidBlindedElement { index });
                }
                points.extend(request_points.iter().flatten());
                Ok(points.len() - request.len()..points.len())
            })
            .collect();
        let products = backend.multiply_points(&points, &self.multiplier);
        let evaluations = backend.encode_points(&products, &mut |scales| {
            self.derive_scales(requests, scales)
        });
        ranges
            .into_iter()
            .map(|range| Ok(evaluations[range?].to_vec()))
            .collect()
    }

    /// Fills `scales` with a keyed hash of `requests`. A scale repeats only together with its point.
    fn derive_scales(&self, requests: &[&[Element]], scales: &mut [u8]) {
        let mut hasher = blake3::Hasher::new_keyed(&self.rescaling_key.0);
        for request in requests {
            hasher.update(&(request.len() as u64).to_le_bytes());
            hasher.update(request.as_flattened().as_flattened());
        }
        hasher.finalize_xof().fill(scales);
    }
}

impl fmt::Debug for KeyShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("KeyShare")
            .field("aggregator", &self.aggregator)
            .finish_non_exhaustive()
    }
}

/// The whole OPRF key, for generating synthetic data. In a real consortium it never exists.
#[derive(Clone, ZeroizeOnDrop)]
pub struct CombinedKey {
    half_key: Scalar,
}

impl CombinedKey {
    /// Interpolates the key from the first t of `shares`.
    pub fn from_shares(public_keys: &PublicKeys, shares: &[KeyShare]) -> Result<Self, OprfError> {
        let quorum = public_keys.select_quorum(shares.iter().map(KeyShare::aggregator))?;
        if let Some(share) = shares.iter().find(|share| !share.matches(public_keys)) {
            return Err(OprfError::WrongKeyShare {
                aggregator: share.aggregator,
            });
        }
        let aggregator_count = public_keys.aggregator_count();
        let scaled_key: Scalar = compute_coefficients(&quorum, aggregator_count, 0)
            .zip(shares)
            .map(|(coefficient, share)| convert_to_scalar(coefficient) * share.scalar)
            .sum();
        Ok(Self {
            half_key: scaled_key * compute_evaluation_scale(aggregator_count),
        })
    }

    /// Returns the token of each of `inputs`.
    ///
    /// # Panics
    /// If an input is longer than [`MAX_INPUT_LENGTH`](super::MAX_INPUT_LENGTH).
    pub fn tokenize(&self, inputs: &[&[u8]]) -> Vec<Token> {
        let points = Backend::get_active().multiply_points(&hash_to_group(inputs), &self.half_key);
        derive_tokens(inputs, &points)
    }
}

impl fmt::Debug for CombinedKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CombinedKey(<redacted>)")
    }
}
