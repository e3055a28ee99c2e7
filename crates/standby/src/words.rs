//! The private simultaneous messages protocol that turns both holders' outputs into a blinded level.

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use nilhaven_crypto::sharing::FieldElement;

use crate::HolderKind;
use crate::codes::get_code_values;

const PREFIX_BITS: usize = 20;
const WORD_BYTES: usize = 7;
/// The word counts and code widths of the shard and of the delta.
const WORD_COUNTS: [usize; 2] = [PREFIX_BITS + 4, PREFIX_BITS + 14];
const CODE_BITS: [u32; 2] = [2, 4];

/// The size of one holder's words for one token.
pub const WORD_BYTES_PER_TOKEN: usize = (WORD_COUNTS[0] + WORD_COUNTS[1]) * WORD_BYTES;

/// One holder's answer for a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedWords {
    /// [`WORD_BYTES_PER_TOKEN`] bytes for each token.
    pub words: Vec<u8>,
    /// From a key holder, the negated blind of each token, which the coordinator may receive only
    /// under masks. Empty from a table holder.
    pub negated_blinds: Vec<FieldElement>,
}

pub(crate) fn encode_outputs(
    kind: HolderKind,
    batch_key: &[u8; 32],
    outputs: &[[u64; 2]],
) -> EncodedWords {
    let cipher = Aes128Enc::new_from_slice(&batch_key[..16]).expect("the key has 16 bytes");
    let is_key_holder = kind == HolderKind::Key;
    let code_values = get_code_values();
    let mut words = Vec::with_capacity(outputs.len() * WORD_BYTES_PER_TOKEN);
    let mut negated_blinds = Vec::new();
    for (position, outputs) in outputs.iter().enumerate() {
        let mut negated_blind = FieldElement::ZERO;
        for (table, &output) in outputs.iter().enumerate() {
            let create_block = |slot: usize, data: u64| {
                let header = (position << 16 | table << 8 | slot) as u128;
                Block::from((header << 64 | u128::from(data)).to_le_bytes())
            };
            let mut headers = [
                create_block(254, output >> CODE_BITS[table]),
                create_block(255, 0),
            ];
            cipher.encrypt_blocks(&mut headers);
            let [hash, shared] = headers.map(|block| u128::from_le_bytes(block.into()));
            let hash = hash as u64 & ((1 << PREFIX_BITS) - 1);
            let blind =
                FieldElement::new((shared as u64 % u64::from(FieldElement::MODULUS)) as u32);
            negated_blind -= blind;
            let word_count = WORD_COUNTS[table];
            let rotation = (((shared >> 64) * word_count as u128) >> 64) as usize;
            for slot in (rotation..word_count).chain(0..rotation) {
                let (data, payload) = match slot.checked_sub(PREFIX_BITS) {
                    None => ((hash >> slot) ^ u64::from(is_key_holder), blind),
                    Some(code) if is_key_holder => (
                        output ^ code as u64 ^ u64::from(hash == 0) << 63,
                        blind + code_values[code],
                    ),
                    Some(_) => (output, blind),
                };
                let mut block = create_block(slot, data);
                cipher.encrypt_block(&mut block);
                let payload = payload.value() * u32::from(is_key_holder);
                let word = u128::from_le_bytes(block.into()) ^ u128::from(payload);
                words.extend_from_slice(&word.to_le_bytes()[..WORD_BYTES]);
            }
        }
        if is_key_holder {
            negated_blinds.push(negated_blind);
        }
    }
    EncodedWords {
        words,
        negated_blinds,
    }
}

/// Returns each token's blind plus the owner's encoded level, or `None` where no or several slots
/// match. Both slices have the same length.
pub fn decode_words(table_words: &[u8], key_words: &[u8]) -> Vec<Option<FieldElement>> {
    let tokens = table_words
        .chunks_exact(WORD_BYTES_PER_TOKEN)
        .zip(key_words.chunks_exact(WORD_BYTES_PER_TOKEN));
    let split = WORD_COUNTS[0] * WORD_BYTES;
    tokens
        .map(|(left, right)| {
            Some(
                find_match(&left[..split], &right[..split])?
                    + find_match(&left[split..], &right[split..])?,
            )
        })
        .collect()
}

fn find_match(left: &[u8], right: &[u8]) -> Option<FieldElement> {
    let read_word = |word: &[u8]| {
        let mut bytes = [0; 8];
        bytes[..WORD_BYTES].copy_from_slice(word);
        u64::from_le_bytes(bytes)
    };
    let pairs = left
        .chunks_exact(WORD_BYTES)
        .zip(right.chunks_exact(WORD_BYTES));
    let mut matches = pairs
        .map(|(left, right)| read_word(left) ^ read_word(right))
        .filter(|word| word >> 31 == 0);
    let payload = matches.next()?;
    matches
        .next()
        .is_none()
        .then(|| FieldElement::new(payload as u32))
}
