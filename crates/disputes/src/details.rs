//! An inquiry for the details of a flag: masked sums of all members' answers, like a dispute's count.

use itertools::Itertools;
use nilhaven_api::{Category, FlagDetails};
use nilhaven_crypto::sealing::{SealedToken, SealingKey};
use nilhaven_crypto::sharing::{
    AggregatorSeeds, Contribution, FieldElement, Nonce, SumKey, add_contribution_mask_shares,
    reconstruct_contribution,
};
use nilhaven_crypto::{Label, Token};
use nilhaven_manifest::{Manifest, MemberSecrets, hash_value};
use rand::{CryptoRng, RngExt};
use serde::{Deserialize, Serialize};
use subtle::ConstantTimeEq;

use crate::notice::hash_to_label;

/// The sums are those of `flagged_by`, `recent`, `unspecified`, and then each category.
const SUM_COUNT: usize = 3 + Category::ALL.len();

/// The hash of an [`Inquiry`], to which its masks are bound.
pub type InquiryId = [u8; 32];

type Elements = [[FieldElement; 2]; SUM_COUNT];

/// A request for details as every member receives it. It does not name the asker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inquiry {
    /// The version whose sealing key, members and masks apply.
    pub manifest_version: u32,
    salt: [u8; 16],
    sealed_token: SealedToken,
    /// A MAC of the other fields under the sealing key, so that a relay cannot invent an inquiry.
    tag: [u8; 16],
}

/// One member's input to the sums.
#[derive(Clone, Copy, Default)]
pub struct Facts {
    /// Whether the member flags the token.
    pub is_flagged: bool,
    /// Whether it has confirmed a report on it recently.
    pub is_recent: bool,
    /// Bit i is set if a report has the category with index i.
    pub category_mask: u8,
}

/// Masked [`Facts`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    nonce: Nonce,
    masked: Elements,
}

/// One relay's Shamir shares of the sums of all members' facts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DetailShares(Elements);

impl Inquiry {
    /// Creates an inquiry about `token`. `sealing_key` is that of `manifest_version`.
    pub fn new(
        token: &Token,
        (manifest_version, sealing_key): (u32, &SealingKey),
        rng: &mut impl CryptoRng,
    ) -> Self {
        let salt = rng.random();
        let mut inquiry = Self {
            manifest_version,
            salt,
            sealed_token: sealing_key.seal(&derive_sealing_label(salt), token),
            tag: [0; 16],
        };
        inquiry.tag = inquiry.compute_tag(sealing_key);
        inquiry
    }

    /// Returns the ID. Inquiries that differ in any field have different IDs, and so separate masks.
    pub fn compute_id(&self) -> InquiryId {
        hash_value("nilhaven v1 inquiry id", self)
    }

    /// Returns the token, or `None` unless a holder of `sealing_key` has created the inquiry.
    pub fn unseal_token(&self, sealing_key: &SealingKey) -> Option<Token> {
        let label = derive_sealing_label(self.salt);
        bool::from(self.compute_tag(sealing_key).ct_eq(&self.tag))
            .then(|| sealing_key.unseal_all(&[label], &[self.sealed_token])[0])
    }

    /// Masks a member's `facts` about the inquiry's `token`. `secrets` are those of the inquiry's version.
    pub fn mask_facts(
        &self,
        token: Token,
        facts: Facts,
        secrets: &MemberSecrets,
        rng: &mut impl CryptoRng,
    ) -> Answer {
        let is_unspecified = facts.is_flagged & (facts.category_mask == 0);
        let categories =
            (0..Category::ALL.len()).map(|index| facts.category_mask >> index & 1 == 1);
        let bits = [facts.is_flagged, facts.is_recent, is_unspecified]
            .into_iter()
            .chain(categories);
        let encode_bit = |(bit, key): (bool, SumKey)| {
            key.encode_contribution(FieldElement::new(bit.into()), FieldElement::ZERO)
        };
        let sum_keys = self.derive_sum_keys(&secrets.sealing_key, token);
        let mut values = Vec::from_iter(bits.zip(sum_keys).map(encode_bit));
        let nonce = Nonce(rng.random());
        (secrets.seeds).mask_contributions(
            &self.compute_id(),
            nonce,
            &self.derive_labels(),
            &mut values,
        );
        Answer {
            nonce,
            masked: std::array::from_fn(|index| [values[index].tally, values[index].flag]),
        }
    }

    /// Returns a relay's shares of the sums of `answers`, each with that relay's seeds of its member.
    pub(crate) fn compute_shares<'a>(
        &self,
        answers: impl Iterator<Item = (&'a Answer, &'a AggregatorSeeds)>,
    ) -> DetailShares {
        let (id, mut responses) = (self.compute_id(), Vec::new());
        let [mut sums, mut mask_shares] = [[Contribution::default(); SUM_COUNT]; 2];
        for (answer, seeds) in answers {
            for (sum, [tally, flag]) in sums.iter_mut().zip(answer.masked) {
                *sum += Contribution { tally, flag };
            }
            responses.push(seeds.bind_to_response(&id, answer.nonce));
        }
        add_contribution_mask_shares(&responses, &self.derive_labels(), &mut mask_shares);
        DetailShares(std::array::from_fn(|index| {
            let share = sums[index] - mask_shares[index];
            [share.tally, share.flag]
        }))
    }

    /// Returns the details, if a threshold of `shares`, each with its relay's index, gives possible ones.
    /// An altered share or answer gives a random sum. `manifest` and `sealing_key` are those of the inquiry's version.
    pub fn open_details(
        &self,
        manifest: &Manifest,
        sealing_key: &SealingKey,
        shares: &[(u8, DetailShares)],
    ) -> Option<FlagDetails> {
        let sum_keys = self.derive_sum_keys(sealing_key, self.unseal_token(sealing_key)?);
        let member_count = manifest.list_counted_ids().count() as u16;
        let decode_details = |quorum: Vec<&(u8, DetailShares)>| {
            let decode_count = |(index, key): (usize, &SumKey)| {
                let sum = reconstruct_contribution(quorum.iter().map(|(relay, shares)| {
                    let [tally, flag] = shares.0[index];
                    (*relay, Contribution { tally, flag })
                }));
                let count = u16::try_from(key.decode_sum(sum, member_count).value()).ok();
                count.filter(|_| sum.flag == FieldElement::ZERO)
            };
            let counts: Vec<u16> = sum_keys
                .iter()
                .enumerate()
                .map(decode_count)
                .collect::<Option<_>>()?;
            let (&[flagged_by, recent, unspecified], categories) = counts.split_first_chunk()?;
            let is_possible =
                flagged_by <= member_count && counts.iter().all(|&count| count <= flagged_by);
            is_possible.then(|| FlagDetails {
                member_count,
                flagged_by,
                categories: Category::ALL
                    .into_iter()
                    .zip(categories.iter().copied())
                    .collect(),
                recent,
                unspecified,
            })
        };
        (shares.iter().combinations(manifest.threshold().into())).find_map(decode_details)
    }

    fn derive_labels(&self) -> [Label; SUM_COUNT] {
        std::array::from_fn(|index| hash_to_label("nilhaven v1 inquiry sum label", &(self, index)))
    }

    fn derive_sum_keys(&self, sealing_key: &SealingKey, token: Token) -> Vec<SumKey> {
        (sealing_key.derive_sum_keys(&self.derive_labels(), &[token; SUM_COUNT])).to_vec()
    }

    fn compute_tag(&self, sealing_key: &SealingKey) -> [u8; 16] {
        let fields = (self.manifest_version, self.salt, self.sealed_token);
        let label = hash_to_label("nilhaven v1 inquiry tag", &fields);
        sealing_key.seal(&label, &Token([0; 16])).0
    }
}

fn derive_sealing_label(salt: [u8; 16]) -> Label {
    hash_to_label("nilhaven v1 inquiry token label", &salt)
}
