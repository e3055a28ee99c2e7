//! The private simultaneous messages protocol that turns both holders' lookup outputs into a
//! blinded level.
//!
//! For each token and layer, each holder sends one word per slot. The XOR of both holders' words
//! is decodable in exactly one slot: on a miss, that of the first 7-bit digit in which the hashes
//! of their outputs differ, and on a hit, the last one. The slots are rotated, and both cases are
//! identically distributed.

mod decode;
mod digit_filter;
mod encode;
mod erasure_code;
#[cfg(test)]
mod tests;

use std::ops::Range;

pub use decode::decode_words;
pub(crate) use encode::{append_words, encode_outputs};
use nilhaven_crypto::sharing::FieldElement;

use crate::HolderKind;
use crate::codes::Layer;

const DIGIT_BITS: usize = 7;
/// The hashes of a miss are equal with probability 2^-21, and no slot is decodable then.
const DIGIT_COUNT: usize = 3;
const SLOT_COUNT: usize = DIGIT_COUNT + 1;
const SLOT_BYTES: usize = 16;
const CORRECTION_BYTES: usize = 4;
/// A slot's message is a field element, and above it one bit for each correction to add to it.
const SELECTION_SHIFT: u32 = 31;

const LAYER_BYTES: usize = SLOT_COUNT * SLOT_BYTES;

impl HolderKind {
    /// Returns the size of this kind's words for one token: the slots of both layers and, from a
    /// key holder, their corrections.
    pub const fn get_word_bytes(self) -> usize {
        match self {
            Self::Table => locate_slots(Layer::Delta).end,
            Self::Key => locate_corrections(Layer::Delta).end,
        }
    }
}

const fn locate_slots(layer: Layer) -> Range<usize> {
    layer as usize * LAYER_BYTES..(layer as usize + 1) * LAYER_BYTES
}

const fn locate_corrections(layer: Layer) -> Range<usize> {
    let start = 2 * LAYER_BYTES + layer as usize * Layer::Shard.get_code_bits() * CORRECTION_BYTES;
    start..start + layer.get_code_bits() * CORRECTION_BYTES
}

/// One holder's answer for a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedWords {
    /// [`HolderKind::get_word_bytes`] bytes for each token.
    pub words: Vec<u8>,
    /// From a key holder, the negated blind of each token, which the coordinator may receive only
    /// under masks. Empty from a table holder.
    pub negated_blinds: Vec<FieldElement>,
}
