//! Mask seeds, and the derivation of masks and mask shares from them.

use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::mac_sums::MacSums;
use super::shamir::evaluate_vanishing_polynomial;
use super::{Contribution, FieldElement};
use crate::block_cipher::AesKey;
use crate::{Label, MAX_AGGREGATORS, get_threshold};

/// Labels whose sums are computed together, which keeps them in the L1 cache.
const CHUNK_LENGTH: usize = 256;

/// A random value that a member chooses for each response, so that no mask is used twice.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Nonce(pub [u8; 8]);

impl Nonce {
    /// Generates a random nonce.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(rng.next_u64().to_le_bytes())
    }
}

/// The half of a seed's 128-bit output that the mask of a single element is made from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MaskHalf {
    /// Opens the stored values of releases up to 0.5.0.
    First,
    /// Needed only to open the values of version 1 decision segments, which hold masks of both halves.
    Second,
}

/// Serialized seeds do not fit the committee that they name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{seed_count} mask seeds do not fit a committee of {aggregator_count} aggregators")]
pub struct InvalidSeeds {
    aggregator_count: u8,
    seed_count: usize,
}

/// All seeds of one member: one for each set of n - t + 1 aggregators.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedMemberSeeds")]
pub struct MemberSeeds {
    aggregator_count: u8,
    /// In the order of `list_seed_holders`.
    seeds: Vec<AesKey>,
}

#[derive(Deserialize)]
struct EncodedMemberSeeds {
    aggregator_count: u8,
    seeds: Vec<AesKey>,
}

/// The seeds of one member that one aggregator knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "EncodedAggregatorSeeds")]
pub struct AggregatorSeeds {
    aggregator_count: u8,
    aggregator: u8,
    seeds: Vec<AesKey>,
    /// The weight of each seed's PRF output in this aggregator's Shamir share.
    #[serde(skip)]
    weights: Vec<FieldElement>,
}

#[derive(Deserialize)]
struct EncodedAggregatorSeeds {
    aggregator_count: u8,
    aggregator: u8,
    seeds: Vec<AesKey>,
}

impl MemberSeeds {
    /// Generates seeds for a committee of `aggregator_count` with a majority threshold.
    ///
    /// # Panics
    /// If `aggregator_count` is not in `1..=MAX_AGGREGATORS`.
    pub fn generate(aggregator_count: u8, rng: &mut impl CryptoRng) -> Self {
        assert!(
            is_valid_count(aggregator_count),
            "aggregator_count {aggregator_count} is out of range"
        );
        let seeds = list_seed_holders(aggregator_count)
            .map(|_| AesKey::generate(rng))
            .collect();
        Self {
            aggregator_count,
            seeds,
        }
    }

    /// Returns the size of the committee that the seeds are for.
    pub fn aggregator_count(&self) -> u8 {
        self.aggregator_count
    }

    /// Replaces each seed by its subkey for `manifest_version`, so that a response opens only under
    /// the cohorts and k of the version that it was made for.
    #[must_use]
    pub fn bind_to_version(mut self, manifest_version: u32) -> Self {
        replace_with_subkeys(&mut self.seeds, manifest_version);
        self
    }

    /// Returns the seeds that `aggregator` is to know.
    ///
    /// # Panics
    /// If `aggregator` is not in the committee.
    pub fn select_for(&self, aggregator: u8) -> AggregatorSeeds {
        assert!(
            aggregator < self.aggregator_count,
            "aggregator {aggregator} is out of range"
        );
        let seeds = list_seed_holders(self.aggregator_count)
            .zip(&self.seeds)
            .filter(|&(holders, _)| is_holder(holders, aggregator))
            .map(|(_, seed)| seed.clone())
            .collect();
        let weights = compute_weights(self.aggregator_count, aggregator);
        AggregatorSeeds {
            aggregator_count: self.aggregator_count,
            aggregator,
            seeds,
            weights,
        }
    }

    /// Adds to each of `contributions` the mask of the label at the same index. Equal labels get equal
    /// masks, so `labels` must be distinct.
    ///
    /// # Panics
    /// If the slices differ in length.
    pub fn mask_contributions(
        &self,
        digest: &[u8; 32],
        nonce: Nonce,
        labels: &[Label],
        contributions: &mut [Contribution],
    ) {
        let context = derive_contexts(digest, nonce).contribution;
        let terms = (self.seeds.iter()).map(|seed| (seed, context, FieldElement::ONE));
        add_weighted_outputs(terms, labels, reduce_halves, contributions);
    }

    /// Like [`Self::mask_contributions`] for single elements, the counterpart of [`add_mask_shares`].
    pub fn add_masks(
        &self,
        digest: &[u8; 32],
        nonce: Nonce,
        labels: &[Label],
        values: &mut [FieldElement],
    ) {
        let context = derive_contexts(digest, nonce).element;
        let terms = (self.seeds.iter()).map(|seed| (seed, context, FieldElement::ONE));
        add_weighted_outputs(
            terms,
            labels,
            |[first, _]| FieldElement::from_u64(first),
            values,
        );
    }
}

impl AggregatorSeeds {
    /// Returns the aggregator that the seeds were selected for.
    pub fn aggregator(&self) -> u8 {
        self.aggregator
    }

    /// Returns the size of the committee that the seeds are for.
    pub fn aggregator_count(&self) -> u8 {
        self.aggregator_count
    }

    /// The counterpart of [`MemberSeeds::bind_to_version`].
    #[must_use]
    pub fn bind_to_version(mut self, manifest_version: u32) -> Self {
        replace_with_subkeys(&mut self.seeds, manifest_version);
        self
    }

    /// Overwrites `output` with this aggregator's degree t - 1 shares of the masks of `labels`.
    ///
    /// # Panics
    /// If the slices differ in length.
    pub fn derive_mask_shares(
        &self,
        digest: &[u8; 32],
        nonce: Nonce,
        labels: &[Label],
        half: MaskHalf,
        output: &mut [FieldElement],
    ) {
        output.fill(FieldElement::ZERO);
        add_mask_shares(
            &[self.bind_to_response(digest, nonce)],
            labels,
            half,
            output,
        );
    }

    /// Returns what determines this aggregator's shares of the masks of one response.
    pub fn bind_to_response(&self, digest: &[u8; 32], nonce: Nonce) -> ResponseSeeds<'_> {
        ResponseSeeds {
            seeds: self,
            contexts: derive_contexts(digest, nonce),
        }
    }
}

/// One aggregator's seeds of a member, bound to the digest and the nonce of one response.
#[derive(Clone, Copy)]
pub struct ResponseSeeds<'a> {
    seeds: &'a AggregatorSeeds,
    contexts: Contexts,
}

/// Adds to each of `sums` the shares of all `responses`' masks of the label at the same index.
///
/// # Panics
/// If `labels` and `sums` differ in length.
pub fn add_contribution_mask_shares(
    responses: &[ResponseSeeds<'_>],
    labels: &[Label],
    sums: &mut [Contribution],
) {
    let terms = list_terms(responses, |contexts| contexts.contribution);
    add_weighted_outputs(terms, labels, reduce_halves, sums);
}

/// Like [`add_contribution_mask_shares`] for the single elements that releases up to 0.5.0 stored.
pub fn add_mask_shares(
    responses: &[ResponseSeeds<'_>],
    labels: &[Label],
    half: MaskHalf,
    sums: &mut [FieldElement],
) {
    let terms = list_terms(responses, |contexts| contexts.element);
    let reduce_half = |halves: [u64; 2]| FieldElement::from_u64(halves[half as usize]);
    add_weighted_outputs(terms, labels, reduce_half, sums);
}

/// Lists each response's first seed, then each one's second, and so on, so that equal weights are adjacent.
fn list_terms<'a>(
    responses: &[ResponseSeeds<'a>],
    select_context: impl Fn(Contexts) -> [u8; 16] + Copy,
) -> impl Iterator<Item = (&'a AesKey, [u8; 16], FieldElement)> + Clone {
    let seed_counts = responses.iter().map(|response| response.seeds.seeds.len());
    (0..seed_counts.max().unwrap_or(0)).flat_map(move |index| {
        responses
            .iter()
            .filter_map(move |&ResponseSeeds { seeds, contexts }| {
                Some((
                    seeds.seeds.get(index)?,
                    select_context(contexts),
                    seeds.weights[index],
                ))
            })
    })
}

impl TryFrom<EncodedMemberSeeds> for MemberSeeds {
    type Error = InvalidSeeds;

    fn try_from(encoded: EncodedMemberSeeds) -> Result<Self, InvalidSeeds> {
        let EncodedMemberSeeds {
            aggregator_count,
            seeds,
        } = encoded;
        if !is_valid_count(aggregator_count)
            || list_seed_holders(aggregator_count).count() != seeds.len()
        {
            return Err(InvalidSeeds {
                aggregator_count,
                seed_count: seeds.len(),
            });
        }
        Ok(Self {
            aggregator_count,
            seeds,
        })
    }
}

impl TryFrom<EncodedAggregatorSeeds> for AggregatorSeeds {
    type Error = InvalidSeeds;

    fn try_from(encoded: EncodedAggregatorSeeds) -> Result<Self, InvalidSeeds> {
        let EncodedAggregatorSeeds {
            aggregator_count,
            aggregator,
            seeds,
        } = encoded;
        let error = InvalidSeeds {
            aggregator_count,
            seed_count: seeds.len(),
        };
        if !is_valid_count(aggregator_count) || aggregator >= aggregator_count {
            return Err(error);
        }
        let weights = compute_weights(aggregator_count, aggregator);
        if weights.len() != seeds.len() {
            return Err(error);
        }
        Ok(Self {
            aggregator_count,
            aggregator,
            seeds,
            weights,
        })
    }
}

fn replace_with_subkeys(seeds: &mut [AesKey], number: u32) {
    for seed in seeds {
        *seed = seed.derive_subkey(number);
    }
}

fn is_valid_count(aggregator_count: u8) -> bool {
    (1..=MAX_AGGREGATORS).contains(&aggregator_count)
}

/// Lists the sets of n - t + 1 aggregators as bitmaps, in ascending order.
fn list_seed_holders(aggregator_count: u8) -> impl Iterator<Item = u16> {
    let holder_count = u32::from(aggregator_count - get_threshold(aggregator_count) + 1);
    (0..1u16 << aggregator_count).filter(move |holders| holders.count_ones() == holder_count)
}

fn is_holder(holders: u16, aggregator: u8) -> bool {
    holders >> aggregator & 1 == 1
}

/// A seed's weight is the value of a polynomial that vanishes at the t - 1 aggregators without the seed.
fn compute_weights(aggregator_count: u8, aggregator: u8) -> Vec<FieldElement> {
    list_seed_holders(aggregator_count)
        .filter(|&holders| is_holder(holders, aggregator))
        .map(|holders| {
            let roots = (0..aggregator_count).filter(|&other| !is_holder(holders, other));
            evaluate_vanishing_polynomial(roots, aggregator)
        })
        .collect()
}

/// The first block of the PRF's input for one response.
///
/// The two are independent, so a coordinator that proposes a stored format unmasks no part of a [`Contribution`].
#[derive(Clone, Copy)]
struct Contexts {
    element: [u8; 16],
    contribution: [u8; 16],
}

fn derive_contexts(digest: &[u8; 32], nonce: Nonce) -> Contexts {
    let hash = blake3::keyed_hash(digest, &nonce.0);
    let (halves, _) = hash.as_bytes().as_chunks();
    Contexts {
        element: halves[0],
        contribution: halves[1],
    }
}

fn reduce_halves(halves: [u64; 2]) -> Contribution {
    let [tally, flag] = halves.map(FieldElement::from_u64);
    Contribution { tally, flag }
}

/// Adds to `sums` the PRF outputs of each seed and context in `terms`, multiplied by that term's weight.
///
/// The PRF is AES-CBC-MAC of two blocks: the context, then the label.
fn add_weighted_outputs<'a, T: std::ops::AddAssign>(
    terms: impl Iterator<Item = (&'a AesKey, [u8; 16], FieldElement)> + Clone,
    labels: &[Label],
    reduce_sums: impl Fn([u64; 2]) -> T,
    sums: &mut [T],
) {
    assert_eq!(
        labels.len(),
        sums.len(),
        "labels and values differ in length"
    );
    for (labels, sums) in labels
        .chunks(CHUNK_LENGTH)
        .zip(sums.chunks_mut(CHUNK_LENGTH))
    {
        let mut mac_sums = MacSums::new(labels);
        let mut wide_sums = vec![[0; 2]; labels.len()];
        let mut terms = terms.clone().peekable();
        while let Some((seed, context, weight)) = terms.next() {
            mac_sums.add_macs(seed, context);
            // Adjacent terms of one public weight share a multiplication.
            if terms.peek().is_none_or(|next| next.2 != weight) {
                mac_sums.move_weighted_sums(weight, &mut wide_sums);
            }
        }
        for (sum, halves) in sums.iter_mut().zip(&wide_sums) {
            *sum += reduce_sums(*halves);
        }
    }
}
