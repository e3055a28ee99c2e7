//! The holders' side of the word encoding.

use std::array::from_fn;
use std::hint::black_box;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use nilhaven_crypto::sharing::FieldElement;

use super::erasure_code::{MASK_COUNT, WORD_MASK, encode_message, get_mask};
use super::{
    CORRECTION_BYTES, DIGIT_BITS, DIGIT_COUNT, EncodedWords, SELECTION_SHIFT, SLOT_COUNT,
    locate_corrections, locate_slots,
};
use crate::HolderKind;
use crate::codes::{Factors, Layer, MAX_CODE_BITS, reduce_partially, subtract_selected};

/// The tokens whose AES blocks are encrypted together. It keeps them in the L1 cache, and their
/// count a multiple of the 64 that the widest AES backend pipelines.
const CHUNK_LENGTH: usize = 8;
const HEADER_BLOCKS: usize = 4;
const HIT_SLOT: usize = DIGIT_COUNT;

/// The hash of one lookup's output, then three blocks that are the same for both holders.
type Header = [[u8; 16]; HEADER_BLOCKS];
/// Each slot's pad and noise. They are the same for both holders if the slot's prefix is.
type SlotBlocks = [[[u8; 16]; 2]; SLOT_COUNT];

/// Encodes the shard's and the delta's output for each token. See [`crate::HeldVersion::encode_words`].
pub(crate) fn encode_outputs<F: Into<Factors>>(
    kind: HolderKind,
    batch_key: [u8; 16],
    outputs: &[[u64; 2]],
    get_factors: impl Fn(usize) -> F,
) -> EncodedWords {
    let mut words = Vec::with_capacity(kind.get_word_bytes() * outputs.len());
    let get_factors = |index| get_factors(index).into();
    EncodedWords {
        negated_blinds: append_words(kind, batch_key, outputs, &get_factors, &mut words),
        words,
    }
}

/// Like [`encode_outputs`], but appends the words to `words`, and returns the negated blinds.
pub(crate) fn append_words(
    kind: HolderKind,
    batch_key: [u8; 16],
    outputs: &[[u64; 2]],
    get_factors: &dyn Fn(usize) -> Factors,
    words: &mut Vec<u8>,
) -> Vec<FieldElement> {
    let cipher = Aes128Enc::new(&batch_key.into());
    let encrypt_blocks =
        |blocks: &mut [[u8; 16]]| cipher.encrypt_blocks(Block::cast_slice_from_core_mut(blocks));
    let start = words.len();
    words.resize(start + kind.get_word_bytes() * outputs.len(), 0);
    let mut negated_blinds = match kind {
        HolderKind::Table => Vec::new(),
        HolderKind::Key => vec![FieldElement::ZERO; outputs.len()],
    };
    let mut headers = [[Header::default(); 2]; CHUNK_LENGTH];
    let mut slots = [[SlotBlocks::default(); 2]; CHUNK_LENGTH];
    for (chunk_index, outputs) in outputs.chunks(CHUNK_LENGTH).enumerate() {
        let (headers, slots) = (&mut headers[..outputs.len()], &mut slots[..outputs.len()]);
        // Both layers of a token are written out, so that each is compiled for its constants.
        let lookups = outputs.iter().enumerate().map(|(index, outputs)| {
            Layer::ALL.map(|layer| Lookup {
                position: chunk_index * CHUNK_LENGTH + index,
                layer,
                output: outputs[layer as usize],
            })
        });
        for ([shard, delta], headers) in lookups.clone().zip(&mut *headers) {
            *headers = [shard.create_header_inputs(), delta.create_header_inputs()];
        }
        encrypt_blocks(headers.as_flattened_mut().as_flattened_mut());
        for (([shard, delta], headers), slots) in lookups.clone().zip(&*headers).zip(&mut *slots) {
            slots[0] = shard.create_slot_inputs(kind, read_hash(&headers[0]));
            slots[1] = delta.create_slot_inputs(kind, read_hash(&headers[1]));
        }
        encrypt_blocks(
            slots
                .as_flattened_mut()
                .as_flattened_mut()
                .as_flattened_mut(),
        );
        for (([shard, delta], headers), slots) in lookups.zip(&*headers).zip(&*slots) {
            let position = shard.position;
            let bytes = &mut words[start + position * kind.get_word_bytes()..];
            match kind {
                HolderKind::Table => {
                    shard.write_table_words(&headers[0], &slots[0], bytes);
                    delta.write_table_words(&headers[1], &slots[1], bytes);
                }
                HolderKind::Key => {
                    let weights = get_factors(position)
                        .compute_bit_weights()
                        .map(widen_element);
                    let blind = shard.write_key_words(&headers[0], &slots[0], weights, bytes)
                        + delta.write_key_words(&headers[1], &slots[1], weights, bytes);
                    negated_blinds[position] = -blind;
                }
            }
        }
    }
    negated_blinds
}

/// One holder's output for one token in one layer.
#[derive(Clone, Copy)]
struct Lookup {
    /// The token's index in the batch.
    position: usize,
    layer: Layer,
    output: u64,
}

impl Lookup {
    /// Returns the bits of the output that both holders have in common on a hit.
    fn get_fingerprint(self) -> u64 {
        self.output >> self.layer.get_code_bits()
    }

    fn create_input(self, block_index: usize, data: u64) -> [u8; 16] {
        let domain = (self.position << 16 | (self.layer as usize) << 8 | block_index) as u128;
        (domain << 64 | u128::from(data)).to_le_bytes()
    }

    fn create_header_inputs(self) -> Header {
        from_fn(|index| {
            self.create_input(
                index,
                if index == 0 {
                    self.get_fingerprint()
                } else {
                    0
                },
            )
        })
    }

    fn create_slot_inputs(self, kind: HolderKind, hash: u32) -> SlotBlocks {
        // No slot of a miss is decodable if the hashes collide. This makes a hit fail equally often.
        // Without `black_box`, the compiler branches on the hash.
        let failure_bit = black_box(u64::from((kind == HolderKind::Key) & (hash == 0)));
        from_fn(|slot| {
            let prefix = match slot {
                HIT_SLOT => self.get_fingerprint() | failure_bit << 63,
                _ => u64::from(hash) & ((1 << (DIGIT_BITS * slot)) - 1),
            };
            from_fn(|index| self.create_input(HEADER_BLOCKS + 2 * slot + index, prefix))
        })
    }

    #[inline(always)]
    fn write_table_words(self, header: &Header, slots: &SlotBlocks, bytes: &mut [u8]) {
        let shared = SharedRandomness::read(header);
        let selection = self.layer.truncate_code(self.output ^ shared.code_mask);
        let element = subtract_selected(shared.offset, shared.correction_pads, selection);
        let mut words = apply_masks(slots, |slot| match slot {
            HIT_SLOT => !get_mask(shared.hit_digit),
            _ => get_digit_mask(header, slot),
        });
        words[HIT_SLOT] ^= encode_slot(element, selection);
        write_slots(words, shared.rotation, &mut bytes[locate_slots(self.layer)]);
    }

    /// Returns the blind.
    #[inline(always)]
    fn write_key_words(
        self,
        header: &Header,
        slots: &SlotBlocks,
        bit_weights: [u64; MAX_CODE_BITS],
        bytes: &mut [u8],
    ) -> FieldElement {
        let shared = SharedRandomness::read(header);
        // On a hit, the code is this share XOR the table holder's selection.
        let code_share = self.layer.truncate_code(self.output ^ shared.code_mask);
        let offset = match self.layer {
            Layer::Shard => shared.offset,
            Layer::Delta => shared.offset + bit_weights[MAX_CODE_BITS - 1],
        };
        let blind = subtract_selected(offset, bit_weights, code_share);
        let corrections: [_; MAX_CODE_BITS] = from_fn(|bit| {
            // Complementing all 31 bits negates a field element.
            let sign_mask = (code_share >> bit & 1) * u64::from(FieldElement::MODULUS);
            FieldElement::from_u64(shared.correction_pads[bit] + (bit_weights[bit] ^ sign_mask))
        });
        let selection = self.layer.truncate_code(shared.miss_selection);
        let element = subtract_selected(
            widen_element(blind),
            corrections.map(widen_element),
            selection,
        );
        let codeword = encode_slot(element, selection);
        let mut words = apply_masks(slots, |slot| match slot {
            HIT_SLOT => 0,
            _ => !get_digit_mask(header, slot),
        });
        words[..HIT_SLOT]
            .iter_mut()
            .for_each(|word| *word ^= codeword);
        write_slots(words, shared.rotation, &mut bytes[locate_slots(self.layer)]);
        let (fields, _) = bytes[locate_corrections(self.layer)].as_chunks_mut::<CORRECTION_BYTES>();
        for (field, correction) in fields.iter_mut().zip(corrections) {
            *field = correction.to_bytes();
        }
        blind
    }
}

/// The values of one lookup that both holders know, and the coordinator does not.
struct SharedRandomness {
    /// This and the pads are partially reduced field elements.
    offset: u64,
    correction_pads: [u64; MAX_CODE_BITS],
    code_mask: u64,
    /// The selection that a miss decodes to, so that it is distributed like a hit's.
    miss_selection: u64,
    /// The digit that a hit decodes with, so that it is distributed like a miss's.
    hit_digit: u32,
    rotation: usize,
}

impl SharedRandomness {
    #[inline(always)]
    fn read(header: &Header) -> Self {
        let (limbs, _) = header[1..].as_flattened().as_chunks();
        let read_limb = |index: usize| u64::from_le_bytes(limbs[index]);
        let bits = read_limb(0);
        Self {
            offset: reduce_partially(read_limb(1)),
            correction_pads: from_fn(|bit| reduce_partially(read_limb(2 + bit))),
            code_mask: bits & 0xf,
            miss_selection: bits >> 4 & 0xf,
            rotation: (bits >> 8) as usize % SLOT_COUNT,
            hit_digit: ((bits >> 10) % u64::from(MASK_COUNT)) as u32,
        }
    }
}

fn widen_element(element: FieldElement) -> u64 {
    element.value().into()
}

fn read_hash(header: &Header) -> u32 {
    u128::from_le_bytes(header[0]) as u32 & ((1 << (DIGIT_BITS * DIGIT_COUNT)) - 1)
}

fn get_digit_mask(header: &Header, slot: usize) -> u128 {
    get_mask(read_hash(header) >> (DIGIT_BITS * slot) & ((1 << DIGIT_BITS) - 1))
}

/// Returns each slot's pad, XORed with its noise under the mask that `select_mask` returns.
#[inline(always)]
fn apply_masks(slots: &SlotBlocks, select_mask: impl Fn(usize) -> u128) -> [u128; SLOT_COUNT] {
    from_fn(|slot| {
        let [pad, noise] = slots[slot];
        u128::from_le_bytes(pad) ^ (u128::from_le_bytes(noise) & select_mask(slot))
    })
}

fn encode_slot(element: FieldElement, selection: u64) -> u128 {
    encode_message(u64::from(element.value()) | selection << SELECTION_SHIFT)
}

#[inline(always)]
fn write_slots(words: [u128; SLOT_COUNT], rotation: usize, bytes: &mut [u8]) {
    let (fields, _) = bytes.as_chunks_mut();
    for (slot, word) in words.into_iter().enumerate() {
        fields[(slot + rotation) % SLOT_COUNT] = (word & WORD_MASK).to_le_bytes();
    }
}
