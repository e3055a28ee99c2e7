//! Sums of the masks' PRF over many seeds, for a fixed list of labels.

use aes::Block;
use aes::cipher::consts::U16;
use aes::cipher::{BlockCipherEncBackend, BlockCipherEncClosure, BlockSizeUser, ParBlocks};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::FieldElement;
use crate::Label;
use crate::block_cipher::AesKey;

/// The most blocks that a backend of the cipher encrypts at once.
const MAX_PARALLEL_BLOCKS: usize = 64;

/// Aligned, so that no vector load or store spans two cache lines.
#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(64))]
struct CacheLine([[u64; 2]; 4]);

/// Aligns a local variable like a [`CacheLine`].
#[repr(align(64))]
struct Aligned<T>(T);

/// For each label, the sums of both 64-bit halves of the PRF's outputs. It holds 2^30 of them.
pub(super) struct MacSums {
    label_count: usize,
    /// Three columns of equal length, padded so that every loop over blocks has a constant length: the
    /// labels, the sums modulo 2^64, and the sums of the high 32 bits.
    lines: Vec<CacheLine>,
}

impl MacSums {
    pub fn new(labels: &[Label]) -> Self {
        let line_count = (labels.len() + MAX_PARALLEL_BLOCKS).div_ceil(4);
        let mut lines = vec![CacheLine::new_zeroed(); 3 * line_count];
        lines.as_mut_bytes()[..size_of_val(labels)].copy_from_slice(labels.as_bytes());
        Self {
            label_count: labels.len(),
            lines,
        }
    }

    /// Adds the CBC-MAC under `seed` of `context` followed by each label. CBC-MAC is a PRF here because
    /// every message has exactly two blocks.
    pub fn add_macs(&mut self, seed: &AesKey, context: [u8; 16]) {
        seed.run_with_backend(MacAddition {
            sums: self,
            context,
        });
    }

    /// Adds `weight` times the sums to `totals`, and resets them to 0. Each call adds less than 2^34.
    pub fn move_weighted_sums(&mut self, weight: FieldElement, totals: &mut [[u64; 2]]) {
        let [_, wrapped_sums, high_sums] = self.get_columns();
        let sums = (wrapped_sums.as_flattened_mut().iter_mut()).zip(high_sums.as_flattened_mut());
        for (total, (wrapped, high)) in totals.as_flattened_mut().iter_mut().zip(sums) {
            let (wrapped, high) = (std::mem::take(wrapped), std::mem::take(high));
            let low = wrapped.wrapping_sub(high << 32);
            // 2^32 = 2 in the field.
            *total += weight.multiply_unreduced(low + 2 * high);
        }
    }

    #[inline(always)]
    fn get_columns(&mut self) -> [&mut [[u64; 2]]; 3] {
        let blocks: &mut [[u64; 2]] = zerocopy::transmute_mut!(&mut self.lines[..]);
        let (labels, sums) = blocks.split_at_mut(blocks.len() / 3);
        let (wrapped_sums, high_sums) = sums.split_at_mut(labels.len());
        [labels, wrapped_sums, high_sums]
    }
}

/// Runs inside the cipher's backend dispatch, so that the round keys stay in registers,
/// and the sums are compiled for the backend's vector instructions.
struct MacAddition<'a> {
    sums: &'a mut MacSums,
    context: [u8; 16],
}

impl BlockSizeUser for MacAddition<'_> {
    type BlockSize = U16;
}

impl BlockCipherEncClosure for MacAddition<'_> {
    #[inline(always)]
    fn call<B: BlockCipherEncBackend<BlockSize = U16>>(self, backend: &B) {
        let mut chaining_value = Block::from(self.context);
        backend.encrypt_block_inplace(&mut chaining_value);
        let label_count = self.sums.label_count;
        let [labels, wrapped_sums, high_sums] = self.sums.get_columns();
        let chaining_value: [u64; 2] = zerocopy::transmute!(<[u8; 16]>::from(chaining_value));
        let chunk_length = size_of::<ParBlocks<B>>() / size_of::<Block>();
        const { assert!(size_of::<ParBlocks<B>>() <= MAX_PARALLEL_BLOCKS * size_of::<Block>()) };
        let mut start = 0;
        // A whole chunk takes about as long as a quarter of its blocks one at a time.
        while 4 * start + chunk_length <= 4 * label_count {
            let range = start..start + chunk_length;
            add_chunk(
                backend,
                chaining_value,
                &labels[range.clone()],
                &mut wrapped_sums[range.clone()],
                &mut high_sums[range],
            );
            start += chunk_length;
        }
        for index in start..label_count {
            let mut blocks = [Block::default()];
            write_inputs(chaining_value, &labels[index..=index], &mut blocks);
            backend.encrypt_block_inplace(&mut blocks[0]);
            add_outputs(
                &blocks,
                &mut wrapped_sums[index..=index],
                &mut high_sums[index..=index],
            );
        }
    }
}

/// Adds the outputs for as many `labels` as `backend` encrypts at once.
#[inline(always)]
fn add_chunk<B: BlockCipherEncBackend<BlockSize = U16>>(
    backend: &B,
    chaining_value: [u64; 2],
    labels: &[[u64; 2]],
    wrapped_sums: &mut [[u64; 2]],
    high_sums: &mut [[u64; 2]],
) {
    let Aligned(blocks) = &mut Aligned(ParBlocks::<B>::default());
    write_inputs(chaining_value, labels, blocks);
    backend.encrypt_par_blocks_inplace(blocks);
    add_outputs(blocks, wrapped_sums, high_sums);
}

/// XORs `chaining_value` with each of `labels`. A loop over whole blocks would not be vectorized.
#[inline(always)]
fn write_inputs([first, second]: [u64; 2], labels: &[[u64; 2]], blocks: &mut [Block]) {
    let (halves, _) = Block::cast_slice_to_core_mut(blocks)
        .as_flattened_mut()
        .as_chunks_mut();
    for (index, (bytes, label)) in halves.iter_mut().zip(labels.as_flattened()).enumerate() {
        *bytes = (label ^ if index % 2 == 0 { first } else { second }).to_ne_bytes();
    }
}

#[inline(always)]
fn add_outputs(outputs: &[Block], wrapped_sums: &mut [[u64; 2]], high_sums: &mut [[u64; 2]]) {
    let (halves, _) = Block::cast_slice_to_core(outputs)
        .as_flattened()
        .as_chunks();
    // With one loop for both columns, the compiler checks at run time whether they overlap.
    for (bytes, sum) in halves.iter().zip(wrapped_sums.as_flattened_mut()) {
        *sum = sum.wrapping_add(u64::from_le_bytes(*bytes));
    }
    for (bytes, sum) in halves.iter().zip(high_sums.as_flattened_mut()) {
        *sum += u64::from_le_bytes(*bytes) >> 32;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::block_cipher::xor_blocks;

    #[test]
    fn weighted_sums_match_single_blocks_at_every_length() {
        let rng = &mut StdRng::seed_from_u64(1);
        for label_count in 0..=2 * MAX_PARALLEL_BLOCKS + 20 {
            let labels = Vec::from_iter((0..label_count).map(|_| Label(rng.random())));
            let (mut sums, mut totals) = (MacSums::new(&labels), vec![[0; 2]; label_count]);
            let mut expected = vec![[FieldElement::ZERO; 2]; label_count];
            for (seed_count, weight) in [
                (9, -FieldElement::ONE),
                (1, FieldElement::new(rng.random())),
            ] {
                for _ in 0..seed_count {
                    let (seed, context) = (AesKey::generate(rng), rng.random());
                    sums.add_macs(&seed, context);
                    for (label, [first, second]) in labels.iter().zip(&mut expected) {
                        let mac =
                            seed.encrypt_block(xor_blocks(seed.encrypt_block(context), label.0));
                        let mac = u128::from_le_bytes(mac);
                        *first += weight * FieldElement::from_u64(mac as u64);
                        *second += weight * FieldElement::from_u64((mac >> 64) as u64);
                    }
                }
                sums.move_weighted_sums(weight, &mut totals);
            }
            let actual = totals.iter().map(|total| total.map(FieldElement::from_u64));
            assert!(actual.eq(expected), "label_count is {label_count}");
        }
    }
}
