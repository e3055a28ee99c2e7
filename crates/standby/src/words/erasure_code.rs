//! A binary cyclic [127, 35] code that is decodable from any of 127 sets of 64 positions, without
//! knowing which set is intact.
//!
//! The sets are the nonzero words of the simplex code, called masks here. They are the rotations
//! of one word, and the XOR of two different masks is a third.

use std::sync::LazyLock;

use super::digit_filter::{GROUP_LENGTH, filter_digits};

const LENGTH: u32 = 127;
pub(super) const WORD_MASK: u128 = (1 << LENGTH) - 1;
pub(super) const MESSAGE_BITS: u32 = 35;
/// The number of nonzero masks.
pub(super) const MASK_COUNT: u32 = LENGTH;

/// Bit i is the trace of a^i, where a is a root of x^7 + x + 1.
const BASE_MASK: u128 = 0x7ea9_9dd2_c6f6_b648_e17c_ae68_9e28_6081;
/// The generator polynomial, whose nonzeros are the conjugates of a^-i for i = 7, 19, 21, 23 and 55.
const GENERATOR: u128 = 0x1988_8058_e2bc_67df_af04_80af;

/// Completes a codeword from its low 35 bits, which are the message.
static ENCODER: LazyLock<Completion<5>> = LazyLock::new(|| Completion::new(WORD_MASK));
/// Completes a codeword from its bits under [`BASE_MASK`].
static DECODER: LazyLock<Completion<12>> = LazyLock::new(|| Completion::new(BASE_MASK));

/// Returns a different word of the simplex code for each `digit` in `0..=MASK_COUNT`. The last one
/// is zero.
#[inline]
pub(super) fn get_mask(digit: u32) -> u128 {
    static MASKS: [u128; 128] = {
        let (mut masks, mut digit) = ([0; 128], 0);
        while digit < MASK_COUNT {
            masks[digit as usize] = rotate_right(BASE_MASK, LENGTH - digit);
            digit += 1;
        }
        masks
    };
    MASKS[digit as usize]
}

#[inline]
pub(super) fn encode_message(message: u64) -> u128 {
    ENCODER.complete_codeword(message.into())
}

/// Calls `visit` with the index of each of `words`, and each digit and message whose codeword equals
/// that word under the digit's mask. A random word has each digit with probability 2^-29.
///
/// # Panics
/// If there are more than [`GROUP_LENGTH`] words.
pub(super) fn decode_group(words: &[u128], mut visit: impl FnMut(usize, u32, u64)) {
    let mut group = [[0; GROUP_LENGTH]; 2];
    for (index, &word) in words.iter().enumerate() {
        (group[0][index], group[1][index]) = (word as u64, (word >> 64) as u64);
    }
    let [lows, highs] = filter_digits(&group);
    // Most words have no candidate. A bitmap of the others saves a mispredicted branch for each.
    let mut indices = (0..words.len()).fold(0u64, |indices, index| {
        indices | u64::from(lows[index] | highs[index] != 0) << index
    });
    let decoder = &*DECODER;
    while indices != 0 {
        let index = indices.trailing_zeros() as usize;
        indices &= indices - 1;
        let mut candidates = u128::from(highs[index]) << 64 | u128::from(lows[index]);
        while candidates != 0 {
            let digit = candidates.trailing_zeros();
            candidates &= candidates - 1;
            let rotated = rotate_right(words[index] & WORD_MASK, digit);
            let codeword = decoder.complete_codeword(rotated);
            if (codeword ^ rotated) & BASE_MASK == 0 {
                let message = rotate_right(codeword, LENGTH - digit) as u64;
                visit(index, digit, message & ((1 << MESSAGE_BITS) - 1));
            }
        }
    }
}

/// Returns each digit and message of one `word`.
#[cfg(test)]
pub(super) fn decode_word(word: u128) -> impl Iterator<Item = (u32, u64)> {
    let mut results = Vec::new();
    decode_group(&[word], |_, digit, message| results.push((digit, message)));
    results.into_iter()
}

#[inline]
const fn rotate_right(word: u128, count: u32) -> u128 {
    (word >> count | word << (LENGTH - count)) & WORD_MASK
}

const LIMB_BITS: usize = 7;

/// The linear map from 35 independent positions of a codeword to the whole codeword, as one lookup
/// table for each of the `N` lowest 7-bit limbs.
struct Completion<const N: usize>([[u128; 1 << LIMB_BITS]; N]);

impl<const N: usize> Completion<N> {
    /// Selects the lowest independent positions of `known_positions` by Gaussian elimination.
    fn new(known_positions: u128) -> Self {
        let find_pivot = |row: u128| (row & known_positions).trailing_zeros() as usize;
        let mut rows: Vec<u128> = (0..MESSAGE_BITS).map(|shift| GENERATOR << shift).collect();
        for index in 0..rows.len() {
            let row = rows[index];
            for other in rows
                .iter_mut()
                .filter(|other| **other >> find_pivot(row) & 1 == 1)
            {
                *other ^= row;
            }
            rows[index] = row;
        }
        let mut tables = [[0; 1 << LIMB_BITS]; N];
        for row in rows {
            let pivot = find_pivot(row);
            for (limb, codeword) in tables[pivot / LIMB_BITS].iter_mut().enumerate() {
                if limb >> (pivot % LIMB_BITS) & 1 == 1 {
                    *codeword ^= row;
                }
            }
        }
        Self(tables)
    }

    #[inline]
    fn complete_codeword(&self, word: u128) -> u128 {
        (self.0.iter().enumerate()).fold(0, |codeword, (index, table)| {
            codeword ^ table[(word >> (LIMB_BITS * index)) as usize % table.len()]
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn masks_are_distinct_and_closed_under_xor() {
        let masks: HashSet<u128> = (0..=MASK_COUNT).map(get_mask).collect();
        assert_eq!(masks.len(), 128);
        for left in &masks {
            assert!(masks.iter().all(|right| masks.contains(&(left ^ right))));
        }
    }

    #[test]
    fn every_mask_determines_the_message() {
        let mut rng = StdRng::seed_from_u64(1);
        for digit in 0..MASK_COUNT {
            for message in (0..MESSAGE_BITS).map(|bit| 1 << bit) {
                let word = encode_message(message) ^ (rng.random::<u128>() & !get_mask(digit));
                assert_eq!(decode_word(word).collect::<Vec<_>>(), [(digit, message)]);
            }
        }
    }

    #[test]
    fn one_flipped_bit_under_the_mask_is_detected() {
        let mut rng = StdRng::seed_from_u64(2);
        let word = encode_message(12_345) ^ (rng.random::<u128>() & !BASE_MASK);
        for position in (0..LENGTH).filter(|position| BASE_MASK >> position & 1 == 1) {
            assert_eq!(decode_word(word ^ 1 << position).count(), 0);
        }
    }
}
