//! A holder's answer to a batch: two sets of words, and the elements that multiply both holders' factors.
//!
//! With the owner's encoded level x, its flag bit f, the sum key (a, c), the key holder's factor K and the table
//! holder's T, the coordinator needs the flag z = K T f and the tally a x + c z under blinds:
//!
//! 1. The first words give a x + g K f under a blind, and the second w = K f + u. Both holders know the pads g and u.
//! 2. The table holder sends T and c T - g. The coordinator multiplies each by w.
//! 3. The table holder's offsets remove the multiples of u, under pads that the key holder's blinds remove.

#[cfg(test)]
mod tests;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use nilhaven_crypto::sharing::{Contribution, FactorKey, FieldElement, FlagKeys, SumKey};
use serde::{Deserialize, Serialize};

use crate::HolderKind;
use crate::codes::Factors;
use crate::words::{append_words, decode_words};

const ELEMENT_BYTES: usize = 4;
/// Two multipliers and two offsets.
const TABLE_ELEMENT_COUNT: usize = 4;

impl HolderKind {
    /// Returns the size of this kind's [`Answer::bytes`] for one token.
    pub const fn get_answer_bytes(self) -> usize {
        let element_count = match self {
            Self::Table => TABLE_ELEMENT_COUNT,
            Self::Key => 1,
        };
        2 * self.get_word_bytes() + element_count * ELEMENT_BYTES
    }
}

/// The one of an owner's [`FlagKeys`] that a holder has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HeldFlagKey {
    /// See [`nilhaven_manifest::Manifest::hash_holders`].
    pub holders_hash: [u8; 32],
    pub(crate) key: FactorKey,
}

impl HeldFlagKey {
    /// Selects the key for the holders of `kind` from the owner's `flag_keys` under `holders_hash`.
    pub fn new(flag_keys: &FlagKeys, holders_hash: [u8; 32], kind: HolderKind) -> Self {
        let key = match kind {
            HolderKind::Table => flag_keys.for_table_holders.clone(),
            HolderKind::Key => flag_keys.for_key_holders.clone(),
        };
        Self { holders_hash, key }
    }

    /// Generates a key that belongs to no manifest, for tests and benchmarks.
    pub fn generate(rng: &mut impl rand::CryptoRng) -> Self {
        Self {
            holders_hash: [0; 32],
            key: FactorKey::generate(rng),
        }
    }
}

/// One holder's answer for a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// The first words of all tokens, their second words, and then their elements.
    pub bytes: Vec<u8>,
    /// From a key holder, the negated blinds of each token, which the coordinator may receive only
    /// under masks. Empty from a table holder.
    pub negated_blinds: Vec<Contribution>,
}

/// The values of one token that both holders know, and the coordinator does not.
struct Pads {
    /// g, which hides c.
    multiplier: FieldElement,
    /// u, which hides K f.
    product: FieldElement,
    /// They hide u.
    offsets: Contribution,
}

fn derive_pads(key: [u8; 16], token_count: usize) -> Vec<Pads> {
    let mut blocks = Vec::from_iter((0..2 * token_count as u128).map(u128::to_le_bytes));
    Aes128Enc::new(&key.into()).encrypt_blocks(Block::cast_slice_from_core_mut(&mut blocks));
    let read_pads = |limbs: &[[u8; 8]; 4]| {
        let [multiplier, product, tally, flag] =
            limbs.map(|limb| FieldElement::from_u64(u64::from_le_bytes(limb)));
        Pads {
            multiplier,
            product,
            offsets: Contribution { tally, flag },
        }
    };
    let (limbs, _) = blocks.as_flattened().as_chunks();
    limbs.as_chunks().0.iter().map(read_pads).collect()
}

/// `outputs`, `flag_factors` and `sum_keys` have one item for each token. See [`crate::HeldVersion::encode_answer`].
pub(crate) fn encode_answer(
    kind: HolderKind,
    batch_seed: &[u8; 32],
    outputs: &[[u64; 2]],
    flag_factors: &[FieldElement],
    sum_keys: &[SumKey],
) -> Answer {
    let mut keys = [[0; 16]; 3];
    blake3::Hasher::new_keyed(batch_seed)
        .finalize_xof()
        .fill(keys.as_flattened_mut());
    let [first_key, second_key, pad_key] = keys;
    let pads = derive_pads(pad_key, outputs.len());
    let get_first_factors = |index: usize| Factors {
        value: sum_keys[index].get_factor(),
        flag: pads[index].multiplier * flag_factors[index],
    };
    let get_second_factors = |index: usize| Factors {
        value: FieldElement::ZERO,
        flag: flag_factors[index],
    };
    let mut bytes = Vec::with_capacity(outputs.len() * kind.get_answer_bytes());
    let first_blinds = append_words(kind, first_key, outputs, &get_first_factors, &mut bytes);
    let second_blinds = append_words(kind, second_key, outputs, &get_second_factors, &mut bytes);

    let mut negated_blinds = Vec::with_capacity(first_blinds.len());
    for (index, (pads, &factor)) in pads.iter().zip(flag_factors).enumerate() {
        match kind {
            HolderKind::Table => {
                let multiplier = sum_keys[index].get_flag_factor() * factor - pads.multiplier;
                let elements: [_; TABLE_ELEMENT_COUNT] = [
                    multiplier,
                    factor,
                    pads.offsets.tally - multiplier * pads.product,
                    pads.offsets.flag - factor * pads.product,
                ];
                bytes.extend_from_slice(elements.map(FieldElement::to_bytes).as_flattened());
            }
            HolderKind::Key => {
                bytes.extend((pads.product + second_blinds[index]).to_bytes());
                negated_blinds.push(Contribution {
                    tally: first_blinds[index] - pads.offsets.tally,
                    flag: -pads.offsets.flag,
                });
            }
        }
    }
    Answer {
        bytes,
        negated_blinds,
    }
}

/// Splits [`Answer::bytes`] into its three sections.
fn split_answer(kind: HolderKind, bytes: &[u8]) -> [&[u8]; 3] {
    let length = bytes.len() / kind.get_answer_bytes() * kind.get_word_bytes();
    [
        &bytes[..length],
        &bytes[length..2 * length],
        &bytes[2 * length..],
    ]
}

fn read_elements<const N: usize>(bytes: &[u8]) -> impl Iterator<Item = [FieldElement; N]> {
    let (elements, _) = bytes.as_chunks::<ELEMENT_BYTES>();
    (elements.as_chunks::<N>().0.iter())
        .map(|group| group.map(|bytes| FieldElement::new(u32::from_le_bytes(bytes))))
}

/// Returns, for each token, the owner's contribution plus the key holder's blinds, or `None` where either set of words
/// [does not decode](decode_words). The contribution lacks the offset of the sum key.
pub fn decode_answers(table_bytes: &[u8], key_bytes: &[u8]) -> Vec<Option<Contribution>> {
    let table = split_answer(HolderKind::Table, table_bytes);
    let key = split_answer(HolderKind::Key, key_bytes);
    let values = decode_words(table[0], key[0])
        .into_iter()
        .zip(decode_words(table[1], key[1]));
    let elements = read_elements(table[2]).zip(read_elements(key[2]));
    values
        .zip(elements)
        .map(|((first, second), (table_elements, [correction]))| {
            let [tally_multiplier, flag_multiplier, tally_offset, flag_offset] = table_elements;
            let product = second? + correction;
            Some(Contribution {
                tally: first? + tally_multiplier * product + tally_offset,
                flag: flag_multiplier * product + flag_offset,
            })
        })
        .collect()
}
