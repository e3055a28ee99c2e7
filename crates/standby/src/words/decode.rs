//! The coordinator's side of the word encoding.

use nilhaven_crypto::sharing::FieldElement;

use super::digit_filter::GROUP_LENGTH;
use super::erasure_code::decode_group;
use super::{SELECTION_SHIFT, SLOT_COUNT, locate_corrections, locate_slots};
use crate::HolderKind;
use crate::codes::{Layer, MAX_CODE_BITS, sum_selected};

/// The views whose slots are decoded together.
const VIEW_COUNT: usize = GROUP_LENGTH / SLOT_COUNT;

/// Returns each token's blind plus the owner's encoded level, or `None` where no or several slots
/// are decodable. For honest holders of one version that is 3.1 tokens per million, whatever their
/// levels. Both slices must be for the same tokens.
pub fn decode_words(table_words: &[u8], key_words: &[u8]) -> Vec<Option<FieldElement>> {
    let mut views = list_views(table_words, key_words);
    let mut values = Vec::with_capacity(views.len());
    let mut group = Vec::with_capacity(VIEW_COUNT / 2);
    while views.len() > 0 {
        group.clear();
        group.extend(views.by_ref().take(VIEW_COUNT / 2));
        let layer_values = decode_views(group.as_flattened());
        let pairs = &layer_values.as_chunks().0[..group.len()];
        values.extend(pairs.iter().map(|&[shard, delta]| Some(shard? + delta?)));
    }
    values
}

/// Returns the value of each of `views`, of which there are at most [`VIEW_COUNT`], or `None` unless
/// it has exactly one message.
pub(super) fn decode_views(views: &[View]) -> [Option<FieldElement>; VIEW_COUNT] {
    let mut slots = [[0; SLOT_COUNT]; VIEW_COUNT];
    for (slots, view) in slots.iter_mut().zip(views) {
        *slots = view.slots;
    }
    let (mut messages, mut message_counts) = ([0; VIEW_COUNT], [0u32; VIEW_COUNT]);
    decode_group(slots[..views.len()].as_flattened(), |index, _, message| {
        messages[index / SLOT_COUNT] = message;
        message_counts[index / SLOT_COUNT] += 1;
    });
    let mut values = [None; VIEW_COUNT];
    for (index, view) in views.iter().enumerate() {
        let element = FieldElement::new(messages[index] as u32 & FieldElement::MODULUS);
        let correction = sum_selected(&view.corrections, messages[index] >> SELECTION_SHIFT);
        values[index] = (message_counts[index] == 1).then_some(element + correction);
    }
    values
}

/// Returns the shard's and the delta's view for each token.
pub(super) fn list_views(
    table_words: &[u8],
    key_words: &[u8],
) -> impl ExactSizeIterator<Item = [View; 2]> {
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
}
