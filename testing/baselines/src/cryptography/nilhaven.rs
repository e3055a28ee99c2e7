//! The same query with `nilhaven-crypto`.

use anyhow::ensure;
use nilhaven_crypto::oprf::{Client, CombinedKey, KeyShare, Verification};
use nilhaven_crypto::sealing::SealingKey;
use nilhaven_crypto::sharing::{
    AggregatorSeeds, FieldElement, MaskHalf, MemberSeeds, Nonce, derive_zero_share, reconstruct,
};
use nilhaven_crypto::{Label, Token, dkg};
use rand::RngExt;

pub struct Nilhaven {
    client: Client,
    key_shares: Vec<KeyShare>,
    combined_key: CombinedKey,
    sealing_key: SealingKey,
    member_seeds: Vec<MemberSeeds>,
    /// By aggregator, then by member.
    aggregator_seeds: Vec<Vec<AggregatorSeeds>>,
}

impl Nilhaven {
    pub fn new(member_count: u16, aggregator_count: u8) -> anyhow::Result<Self> {
        let rng = &mut rand::rng();
        let (public_keys, key_shares) = dkg::run_local_ceremony(aggregator_count, rng)?;
        let member_seeds: Vec<_> = (0..member_count)
            .map(|_| MemberSeeds::generate(aggregator_count, rng))
            .collect();
        let select_seeds = |aggregator| {
            member_seeds
                .iter()
                .map(|seeds| seeds.select_for(aggregator))
                .collect()
        };
        Ok(Self {
            client: Client::new(&public_keys),
            combined_key: CombinedKey::from_shares(&public_keys, &key_shares)?,
            key_shares,
            sealing_key: SealingKey::generate(rng),
            aggregator_seeds: (0..aggregator_count).map(select_seeds).collect(),
            member_seeds,
        })
    }

    pub fn run_oprf(&self, inputs: &[&[u8]]) -> anyhow::Result<Vec<Token>> {
        let (blinds, elements) =
            self.client
                .blind(inputs, Verification::Unchecked, &mut rand::rng());
        let quorum = &self.key_shares[..self.client.public_keys().threshold().into()];
        let evaluations = quorum
            .iter()
            .map(|share| share.evaluate(&elements))
            .collect::<Result<Vec<_>, _>>()?;
        let partials: Vec<_> = (0..).zip(evaluations.iter().map(Vec::as_slice)).collect();
        Ok(self.client.finalize(&blinds, inputs, &partials)?)
    }

    pub fn evaluate_directly(&self, inputs: &[&[u8]]) -> Vec<Token> {
        self.combined_key.tokenize(inputs)
    }

    /// Every member unseals and masks, every aggregator computes its shares, and t of them open the sums.
    pub fn run_sharing(&self, tokens: &[Token], values: &[Vec<u32>]) -> anyhow::Result<Vec<u32>> {
        let rng = &mut rand::rng();
        let threshold = self.client.public_keys().threshold();
        let (digest, zero_seed): ([u8; 32], [u8; 32]) = rng.random();
        let labels: Vec<Label> = tokens.iter().map(|_| Label(rng.random())).collect();
        let sealed_tokens: Vec<_> = labels
            .iter()
            .zip(tokens)
            .map(|(label, token)| self.sealing_key.seal(label, token))
            .collect();

        let mut masked_sums = vec![FieldElement::ZERO; tokens.len()];
        let mut nonces = Vec::with_capacity(values.len());
        for (seeds, member_values) in self.member_seeds.iter().zip(values) {
            ensure!(
                self.sealing_key.unseal_all(&labels, &sealed_tokens) == tokens,
                "unsealing returned a wrong token"
            );
            let nonce = Nonce::generate(rng);
            let mut masked_values: Vec<FieldElement> = member_values
                .iter()
                .map(|&value| FieldElement::new(value))
                .collect();
            seeds.add_masks(&digest, nonce, &labels, &mut masked_values);
            masked_sums
                .iter_mut()
                .zip(masked_values)
                .for_each(|(sum, value)| *sum += value);
            nonces.push(nonce);
        }

        let mut shares = vec![Vec::new(); tokens.len()];
        let mut mask_shares = vec![FieldElement::default(); tokens.len()];
        for (aggregator, all_seeds) in (0..).zip(&self.aggregator_seeds) {
            let mut sums = masked_sums.clone();
            for (seeds, &nonce) in all_seeds.iter().zip(&nonces) {
                seeds.derive_mask_shares(
                    &digest,
                    nonce,
                    &labels,
                    MaskHalf::First,
                    &mut mask_shares,
                );
                sums.iter_mut()
                    .zip(&mask_shares)
                    .for_each(|(sum, mask)| *sum -= *mask);
            }
            for ((shares, sum), label) in shares.iter_mut().zip(sums).zip(&labels) {
                shares.push((
                    aggregator,
                    sum + derive_zero_share(&zero_seed, label, aggregator, threshold),
                ));
            }
        }
        Ok(shares
            .iter()
            .map(|shares| reconstruct(&shares[..threshold.into()]).value())
            .collect())
    }
}
