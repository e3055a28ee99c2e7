//! The masked sum of all members' ballots. It uses the masks and the sum keys of queries, under its own digest.

use itertools::Itertools;
use nilhaven_api::DisputeCount;
use nilhaven_crypto::Token;
use nilhaven_crypto::sealing::SealingKey;
use nilhaven_crypto::sharing::{
    AggregatorSeeds, Contribution, FieldElement, Nonce, SumKey, add_contribution_mask_shares,
    reconstruct_contribution,
};
use nilhaven_manifest::{Manifest, MemberSecrets, hash_value};
use serde::{Deserialize, Serialize};

use crate::Notice;

/// The weight of [`Ballot::is_reviewed`] in the sum. It exceeds the number of members.
const REVIEW_WEIGHT: u32 = 1 << 15;

/// One member's input to the count. It must be durable before it is masked, and never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ballot {
    /// Whether the member flagged the token when the notice arrived.
    pub is_flagged: bool,
    /// Whether it did, and its staff decided within the review period.
    pub is_reviewed: bool,
    /// Selects the masks.
    pub nonce: Nonce,
}

/// A masked [`Ballot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    nonce: Nonce,
    masked: [FieldElement; 2],
}

impl Vote {
    /// Creates the vote of a member that may not take part in a count. It makes the sum uniformly
    /// random, so the disputer learns only that there is no count.
    pub fn create_abstention(rng: &mut impl rand::CryptoRng) -> Self {
        Self {
            nonce: Nonce::generate(rng),
            masked: [(); 2].map(|()| FieldElement::from_u64(rng.next_u64())),
        }
    }
}

/// One relay's Shamir share of the sum of all ballots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share([FieldElement; 2]);

impl Ballot {
    /// Returns the vote on `notice`, or `None` if `secrets` are not those of its version.
    pub fn mask(&self, notice: &Notice, secrets: &MemberSecrets) -> Option<Vote> {
        let token = notice.unseal_token(&secrets.sealing_key)?;
        let value = u32::from(self.is_flagged) + REVIEW_WEIGHT * u32::from(self.is_reviewed);
        let mut contributions = [derive_sum_key(notice, &secrets.sealing_key, token)
            .encode_contribution(FieldElement::new(value), FieldElement::ZERO)];
        secrets.seeds.mask_contributions(
            &compute_digest(notice),
            self.nonce,
            &[notice.label],
            &mut contributions,
        );
        Some(Vote {
            nonce: self.nonce,
            masked: [contributions[0].tally, contributions[0].flag],
        })
    }
}

/// Returns a relay's share of the sum of `votes`, each with that relay's seeds of the voter.
pub(crate) fn compute_share<'a>(
    notice: &Notice,
    votes: impl Iterator<Item = (&'a Vote, &'a AggregatorSeeds)>,
) -> Share {
    let digest = compute_digest(notice);
    let (mut masked_sum, mut responses) = (Contribution::default(), Vec::new());
    for (vote, seeds) in votes {
        masked_sum += convert_elements(vote.masked);
        responses.push(seeds.bind_to_response(&digest, vote.nonce));
    }
    let mut mask_shares = [Contribution::default()];
    add_contribution_mask_shares(&responses, &[notice.label], &mut mask_shares);
    let share = masked_sum - mask_shares[0];
    Share([share.tally, share.flag])
}

/// Returns the count, if a threshold of `shares`, each with its relay's index, gives a possible one.
/// An altered share or vote gives a random sum. `manifest` and `sealing_key` are those of the notice's version.
pub fn open_count(
    notice: &Notice,
    manifest: &Manifest,
    sealing_key: &SealingKey,
    shares: &[(u8, Share)],
) -> Option<DisputeCount> {
    let sum_key = derive_sum_key(notice, sealing_key, notice.unseal_token(sealing_key)?);
    let member_count = manifest.list_counted_ids().count() as u16;
    let decode_count = |quorum: Vec<&(u8, Share)>| {
        let points = (quorum.into_iter()).map(|(relay, share)| (*relay, convert_elements(share.0)));
        let sum = reconstruct_contribution(points);
        let value = sum_key.decode_sum(sum, member_count).value();
        let (flagged_by, reviewed_by) = (value % REVIEW_WEIGHT, value / REVIEW_WEIGHT);
        let is_possible = sum.flag == FieldElement::ZERO
            && reviewed_by <= flagged_by
            && flagged_by <= member_count.into();
        is_possible.then_some(DisputeCount {
            flagged_by,
            reviewed_by,
        })
    };
    (shares.iter())
        .combinations(manifest.threshold().into())
        .find_map(decode_count)
}

/// Returns whether enough aggregators of `manifest`, a notice's version, remain in `newest` for a count.
/// A replacement lacks the seeds of earlier versions.
pub fn has_counting_relays(manifest: &Manifest, newest: &Manifest) -> bool {
    let pairs = manifest.aggregators.iter().zip(&newest.aggregators);
    let remaining =
        pairs.filter(|(former, present)| former.keys.encryption == present.keys.encryption);
    remaining.count() >= manifest.threshold().into()
}

fn compute_digest(notice: &Notice) -> [u8; 32] {
    hash_value("nilhaven v1 dispute count", notice)
}

fn derive_sum_key(notice: &Notice, sealing_key: &SealingKey, token: Token) -> SumKey {
    sealing_key.derive_sum_keys(&[notice.label], &[token])[0]
}

fn convert_elements([tally, flag]: [FieldElement; 2]) -> Contribution {
    Contribution { tally, flag }
}
