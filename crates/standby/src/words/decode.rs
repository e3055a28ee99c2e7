//! The coordinator's side of the word encoding.

use nilhaven_crypto::sharing::FieldElement;

use super::erasure_code::decode_word;
use super::{SELECTION_SHIFT, SLOT_COUNT, locate_corrections, locate_slots};
use crate::HolderKind;
use crate::codes::{Layer, MAX_CODE_BITS, sum_selected};

/// Returns each token's blind plus the owner's encoded level, or `None` where no or several slots
/// are decodable. For honest holders of one version that is 3.1 tokens per million, whatever their
/// levels. Both slices must be for the same tokens.
pub fn decode_words(table_words: &[u8], key_words: &[u8]) -> Vec<Option<FieldElement>> {
    list_views(table_words, key_words)
        .map(|[shard, delta]| Some(shard.decode_value()? + delta.decode_value()?))
        .collect()
}

/// Returns the shard's and the delta's view for each token.
pub(super) fn list_views(table_words: &[u8], key_words: &[u8]) -> impl Iterator<Item = [View; 2]> {
    let (table_words, _) = table_words.as_chunks::<{ HolderKind::Table.get_word_bytes() }>();
    let (key_words, _) = key_words.as_chunks::<{ HolderKind::Key.get_word_bytes() }>();
    (table_words.iter().zip(key_words))
        .map(|(table, key)| Layer::ALL.map(|layer| View::new(layer, table, key)))
}

/// What the coordinator computes from both holders' words for one token and layer.
pub(super) struct View {
    /// The XOR of both holders' words for each slot.
    pub slots: [u128; SLOT_COUNT],
    pub corrections: [FieldElement; MAX_CODE_BITS],
}

impl View {
    #[inline]
    fn new(layer: Layer, table_words: &[u8], key_words: &[u8]) -> Self {
        let read_slot = |words: &[u8], slot: usize| {
            u128::from_le_bytes(words[locate_slots(layer)].as_chunks().0[slot])
        };
        let (fields, _) = key_words[locate_corrections(layer)].as_chunks();
        Self {
            slots: std::array::from_fn(|slot| {
                read_slot(table_words, slot) ^ read_slot(key_words, slot)
            }),
            corrections: std::array::from_fn(|bit| {
                FieldElement::new(
                    fields
                        .get(bit)
                        .map_or(0, |&field| u32::from_le_bytes(field)),
                )
            }),
        }
    }

    pub fn decode_value(&self) -> Option<FieldElement> {
        let mut only_message = None;
        for word in self.slots {
            for (_, message) in decode_word(word) {
                if only_message.replace(message).is_some() {
                    return None;
                }
            }
        }
        let message = only_message?;
        let element = FieldElement::new(message as u32 & FieldElement::MODULUS);
        Some(element + sum_selected(&self.corrections, message >> SELECTION_SHIFT))
    }
}
