//! The production scheme without its flags: one masked value per member, and mask shares derived from seeds.

use std::borrow::Cow;
use std::sync::Arc;

use nilhaven_crypto::sharing::{AggregatorSeeds, FieldElement, MaskHalf, MemberSeeds, Nonce};
use nilhaven_decisions::format::{Record, encode_frame};
use nilhaven_protocol::message::NodeBits;
use nilhaven_protocol::value::{Ballot, Basis, Entry, Proposal, Scoring, SumFormat};
use rand::rngs::StdRng;

use crate::{AGGREGATOR_COUNT, Batch, Cost, IDENTIFIERS_PER_QUERY, measure_time};

/// A batch ID and a ballot whose encodings have the usual length.
pub const BATCH_ID: u64 = 1 << 62;
pub const BALLOT: Ballot = Ballot {
    epoch: 1,
    round: 1 << 20,
    incarnation: u64::MAX,
};

/// The parts of an accept message that both variants have: the values, the gateways and the seed.
type Accept = (Proposal, Vec<NodeBits>, [u8; 32]);

pub struct Seeds {
    members: Vec<MemberSeeds>,
    /// By aggregator, then by member.
    aggregators: Vec<Vec<AggregatorSeeds>>,
}

impl Seeds {
    pub fn generate(member_count: u16, rng: &mut StdRng) -> Self {
        let members: Vec<_> = (0..member_count)
            .map(|_| MemberSeeds::generate(AGGREGATOR_COUNT, rng))
            .collect();
        let select_seeds = |aggregator| {
            members
                .iter()
                .map(|seeds| seeds.select_for(aggregator))
                .collect()
        };
        Self {
            aggregators: (0..AGGREGATOR_COUNT).map(select_seeds).collect(),
            members,
        }
    }

    /// Returns the cost, and each aggregator's shares of the sums.
    pub fn run_batch(&self, batch: &Batch<'_>, rng: &mut StdRng) -> (Cost, Vec<Vec<FieldElement>>) {
        let mut cost = Cost::default();
        let responses: Vec<Vec<u8>> = measure_time(&mut cost.times[0], || {
            let encode_response = |member: usize| {
                let (nonce, mut masked_values) =
                    (Nonce::generate(rng), batch.values[member].clone());
                self.members[member].add_masks(
                    &batch.digest,
                    nonce,
                    &batch.labels,
                    &mut masked_values,
                );
                postcard::to_vec(&(BATCH_ID, nonce, masked_values)).unwrap()
            };
            batch.answered.iter().map(encode_response).collect()
        });
        let accept = measure_time(&mut cost.times[1], || encode_accept(batch, &responses));
        let shares = measure_time(&mut cost.times[2], || {
            let compute_shares = |(aggregator, seeds): (u8, &Vec<AggregatorSeeds>)| {
                let (proposal, ..): Accept = postcard::from_bytes(&accept).unwrap();
                cost.stored_bytes =
                    encode_frame(&Record::Proposal(Cow::Borrowed(&proposal)), 0).len();
                let nonces = &proposal.basis.scoring.as_ref().unwrap().nonces;
                let mut shares = batch.add_members(|position, member, masks| {
                    seeds[member].derive_mask_shares(
                        &batch.digest,
                        nonces[position],
                        &batch.labels,
                        MaskHalf::First,
                        masks,
                    );
                });
                let masked_sums = proposal.entries.iter().flat_map(|entry| &entry.masked_sums);
                for (share, &masked_sum) in shares.iter_mut().zip(masked_sums) {
                    *share = masked_sum - *share;
                }
                batch.add_zero_shares(aggregator, &mut shares);
                shares
            };
            (0..).zip(&self.aggregators).map(compute_shares).collect()
        });
        cost.response_bytes = responses.iter().map(Vec::len).sum();
        cost.accept_bytes = accept.len() * usize::from(AGGREGATOR_COUNT - 1);
        (cost, shares)
    }
}

fn encode_accept(batch: &Batch<'_>, responses: &[Vec<u8>]) -> Vec<u8> {
    let mut nonces = Vec::with_capacity(responses.len());
    let sums = batch.add_members(|position, _, values| {
        let (_, nonce, masked_values): (u64, Nonce, Vec<FieldElement>) =
            postcard::from_bytes(&responses[position]).unwrap();
        values.copy_from_slice(&masked_values);
        nonces.push(nonce);
    });
    let scoring = Scoring {
        digest: batch.digest,
        answered: batch.answered.clone(),
        nonces,
        covers: Vec::new(),
        format: SumFormat::TalliesOnly,
        is_time_lagging: false,
    };
    let entries = (batch.queries.iter().zip(sums.chunks(IDENTIFIERS_PER_QUERY))).map(
        |(&(key, fingerprint), sums)| Entry {
            key,
            fingerprint,
            masked_sums: sums.into(),
        },
    );
    let proposal = Proposal {
        ballot: BALLOT,
        basis: Arc::new(Basis {
            manifest_version: 1,
            scoring: Some(scoring),
        }),
        entries: entries.collect(),
    };
    let accept: Accept = (proposal, vec![1; batch.queries.len()], batch.zero_seed);
    postcard::to_vec(&accept).unwrap()
}
