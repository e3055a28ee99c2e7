//! The holders' side of the word encoding.

use std::array::from_fn;

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};
use nilhaven_crypto::sharing::FieldElement;

use super::erasure_code::{MASK_COUNT, WORD_MASK, encode_message, get_mask};
use super::{
    CORRECTION_BYTES, DIGIT_BITS, DIGIT_COUNT, EncodedWords, SELECTION_SHIFT, SLOT_COUNT,
    locate_corrections, locate_slots,
};
use crate::HolderKind;
use crate::codes::{Factors, Layer, MAX_CODE_BITS, reduce_to_field, sum_selected};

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
    let cipher = Aes128Enc::new(&batch_key.into());
    let encrypt_blocks =
        |blocks: &mut [[u8; 16]]| cipher.encrypt_blocks(Block::cast_slice_from_core_mut(blocks));
    let mut words = vec![0; kind.get_word_bytes() * outputs.len()];
    let mut negated_blinds = match kind {
        HolderKind::Table => Vec::new(),
        HolderKind::Key => vec![FieldElement::ZERO; outputs.len()],
    };
    let mut headers = [Header::default(); 2 * CHUNK_LENGTH];
    let mut slots = [SlotBlocks::default(); 2 * CHUNK_LENGTH];
    for (chunk_index, outputs) in outputs.chunks(CHUNK_LENGTH).enumerate() {
        let outputs = outputs.as_flattened();
        let (headers, slots) = (&mut headers[..outputs.len()], &mut slots[..outputs.len()]);
        let lookups = outputs.iter().enumerate().map(|(index, &output)| Lookup {
            position: chunk_index * CHUNK_LENGTH + index / 2,
            layer: Layer::ALL[index % 2],
            output,
        });
        for (lookup, header) in lookups.clone().zip(&mut *headers) {
            *header = lookup.create_header_inputs();
        }
        encrypt_blocks(headers.as_flattened_mut());
        for ((lookup, header), slots) in lookups.clone().zip(&*headers).zip(&mut *slots) {
            *slots = lookup.create_slot_inputs(kind, read_hash(header));
        }
        encrypt_blocks(slots.as_flattened_mut().as_flattened_mut());
        for ((lookup, header), slots) in lookups.zip(&*headers).zip(&*slots) {
            let bytes = &mut words[lookup.position * kind.get_word_bytes()..];
            match kind {
                HolderKind::Table => lookup.write_table_words(header, slots, bytes),
                HolderKind::Key => {
                    let factors = get_factors(lookup.position).into();
                    negated_blinds[lookup.position] -=
                        lookup.write_key_words(header, slots, factors, bytes)
                }
            }
        }
    }
    EncodedWords {
        words,
        negated_blinds,
    }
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
        let forces_failure = (kind == HolderKind::Key) & (hash == 0);
        from_fn(|slot| {
            let prefix = match slot {
                HIT_SLOT => self.get_fingerprint() | u64::from(forces_failure) << 63,
                _ => u64::from(hash) & ((1 << (DIGIT_BITS * slot)) - 1),
            };
            from_fn(|index| self.create_input(HEADER_BLOCKS + 2 * slot + index, prefix))
        })
    }

    fn write_table_words(self, header: &Header, slots: &SlotBlocks, bytes: &mut [u8]) {
        let shared = SharedRandomness::read(header);
        let selection = self.layer.truncate_code(self.output ^ shared.code_mask);
        let element = shared.offset - sum_selected(&shared.correction_pads, selection);
        let mut words = apply_masks(slots, |slot| match slot {
            HIT_SLOT => !get_mask(shared.hit_digit),
            _ => get_digit_mask(header, slot),
        });
        words[HIT_SLOT] ^= encode_slot(element, selection);
        write_slots(words, shared.rotation, &mut bytes[locate_slots(self.layer)]);
    }

    /// Returns the blind.
    fn write_key_words(
        self,
        header: &Header,
        slots: &SlotBlocks,
        factors: Factors,
        bytes: &mut [u8],
    ) -> FieldElement {
        let shared = SharedRandomness::read(header);
        // On a hit, the code is this share XOR the table holder's selection.
        let code_share = self.layer.truncate_code(self.output ^ shared.code_mask);
        let blind = shared.offset - factors.evaluate_code(self.layer, code_share);
        let corrections = from_fn(|bit| {
            // Complementing all 31 bits negates a field element.
            let sign_mask = (code_share >> bit & 1) as u32 * FieldElement::MODULUS;
            shared.correction_pads[bit]
                + FieldElement::new(factors.weigh_bit(bit).value() ^ sign_mask)
        });
        let selection = self.layer.truncate_code(shared.miss_selection);
        let codeword = encode_slot(blind - sum_selected(&corrections, selection), selection);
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
    offset: FieldElement,
    correction_pads: [FieldElement; MAX_CODE_BITS],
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
            offset: reduce_to_field(read_limb(1)),
            correction_pads: from_fn(|bit| reduce_to_field(read_limb(2 + bit))),
            code_mask: bits & 0xf,
            miss_selection: bits >> 4 & 0xf,
            rotation: (bits >> 8) as usize % SLOT_COUNT,
            hit_digit: ((bits >> 10) % u64::from(MASK_COUNT)) as u32,
        }
    }
}

fn read_hash(header: &Header) -> u32 {
    u128::from_le_bytes(header[0]) as u32 & ((1 << (DIGIT_BITS * DIGIT_COUNT)) - 1)
}

fn get_digit_mask(header: &Header, slot: usize) -> u128 {
    get_mask(read_hash(header) >> (DIGIT_BITS * slot) & ((1 << DIGIT_BITS) - 1))
}

/// Returns each slot's pad, XORed with its noise under the mask that `select_mask` returns.
fn apply_masks(slots: &SlotBlocks, select_mask: impl Fn(usize) -> u128) -> [u128; SLOT_COUNT] {
    from_fn(|slot| {
        let [pad, noise] = slots[slot];
        u128::from_le_bytes(pad) ^ (u128::from_le_bytes(noise) & select_mask(slot))
    })
}

fn encode_slot(element: FieldElement, selection: u64) -> u128 {
    encode_message(u64::from(element.value()) | selection << SELECTION_SHIFT)
}

fn write_slots(words: [u128; SLOT_COUNT], rotation: usize, bytes: &mut [u8]) {
    let (fields, _) = bytes.as_chunks_mut();
    for (slot, word) in words.into_iter().enumerate() {
        fields[(slot + rotation) % SLOT_COUNT] = (word & WORD_MASK).to_le_bytes();
    }
}
