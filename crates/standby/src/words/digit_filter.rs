//! Sparse parity checks that reject nearly all wrong masks of a word, for many words at once.

use super::erasure_code::WORD_MASK;

/// The words that are filtered together.
pub(super) const GROUP_LENGTH: usize = 64;

/// The low and the high 64 bits of each word of a group, so that each word has its own vector lane.
pub(super) type WordGroup = [[u64; GROUP_LENGTH]; 2];

/// Evaluates sparse parity checks among the positions of the first mask. They reject all but one in
/// 1,024 wrong masks; decoding applies the other 19 checks.
macro_rules! apply_checks {
    ($rotate:ident) => {
        apply_checks!($rotate,
            [7, 37, 52, 74, 81, 95, 123]
            [14, 21, 35, 63, 74, 104, 119]
            [21, 28, 42, 70, 81, 111, 126]
            [13, 35, 42, 56, 84, 95, 125]
            [26, 41, 63, 70, 84, 112, 123]
            [13, 41, 52, 82, 97, 119, 126]
            [26, 37, 67, 82, 104, 111, 125]
            [27, 51, 67, 70, 74, 76, 112, 119]
            [7, 13, 21, 25, 54, 97, 102, 111]
            [14, 26, 42, 50, 67, 77, 95, 108]
        )
    };
    ($rotate:ident, $([$($position:literal),*])*) => {
        $(($($rotate($position))^*))|*
    };
}

/// Returns, for each of `words`, a bitmap of the digits under whose mask it passes the checks.
pub(super) fn filter_digits(words: &WordGroup) -> WordGroup {
    #[cfg(target_arch = "x86_64")]
    {
        if is_x86_feature_detected!("avx512vbmi2") {
            // SAFETY: the processor has the feature.
            return unsafe { filter_with_avx512(words) };
        }
        if is_x86_feature_detected!("avx2") {
            // SAFETY: the processor has the feature.
            return unsafe { filter_with_avx2(words) };
        }
    }
    filter_lanes(words)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vbmi2")]
fn filter_with_avx512(words: &WordGroup) -> WordGroup {
    filter_lanes(words)
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn filter_with_avx2(words: &WordGroup) -> WordGroup {
    filter_lanes(words)
}

/// The XOR of a check's rotations of a word is that check's result for all digits at once. The
/// compiler vectorizes the loop with its caller's instructions.
#[inline(always)]
fn filter_lanes([lows, highs]: &WordGroup) -> WordGroup {
    const HIGH_MASK: u64 = (WORD_MASK >> 64) as u64;
    let mut bitmaps = [[0; GROUP_LENGTH]; 2];
    for lane in 0..GROUP_LENGTH {
        let (low, high) = (lows[lane], highs[lane] & HIGH_MASK);
        // The word twice in succession, so that a rotation is a shift.
        let limbs = [low, high | low << 63, low >> 1 | high << 63, high >> 1];
        let rotate_low = |count: usize| extract_bits(&limbs, count);
        let rotate_high = |count: usize| extract_bits(&limbs, count + 64);
        bitmaps[0][lane] = !apply_checks!(rotate_low);
        bitmaps[1][lane] = !apply_checks!(rotate_high) & HIGH_MASK;
    }
    bitmaps
}

/// Returns the 64 bits of `limbs` from `first_bit`, which is not a multiple of 64.
#[inline(always)]
fn extract_bits(limbs: &[u64; 4], first_bit: usize) -> u64 {
    let (index, shift) = (first_bit / 64, first_bit % 64);
    limbs[index] >> shift | limbs[index + 1] << (64 - shift)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    /// Applies the checks to one digit at a time.
    fn filter_bit_by_bit(word: u128) -> u128 {
        (0..127).fold(0, |bitmap, digit| {
            let get_bit = |position: u32| word >> ((position + digit) % 127) & 1;
            bitmap | (1 ^ apply_checks!(get_bit)) << digit
        })
    }

    #[test]
    fn every_instruction_set_matches_the_bit_by_bit_checks() {
        let mut rng = StdRng::seed_from_u64(1);
        for sparseness in 0..50 {
            // Sparse words pass the checks for many digits.
            let mut generate_limb =
                || (0..=sparseness % 5).fold(u64::MAX, |limb, _| limb & rng.random::<u64>());
            let words: WordGroup =
                std::array::from_fn(|_| std::array::from_fn(|_| generate_limb()));
            let mut results = vec![filter_digits(&words), filter_lanes(&words)];
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") {
                // SAFETY: the processor has the feature.
                results.push(unsafe { filter_with_avx2(&words) });
            }
            for lane in 0..GROUP_LENGTH {
                let read_lane = |group: &WordGroup| {
                    u128::from(group[1][lane]) << 64 | u128::from(group[0][lane])
                };
                let expected = filter_bit_by_bit(read_lane(&words));
                assert!(results.iter().all(|result| read_lane(result) == expected));
            }
        }
    }
}
