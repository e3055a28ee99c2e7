//! Conversion between 64-bit words and N unsigned limbs.

use crate::vector::Words;

/// Returns the first bit of limb `index`. Five limbs have 52 bits each, except for the last, and
/// others share the 255 bits evenly.
#[inline(always)]
const fn get_offset<const N: usize>(index: usize) -> usize {
    match N {
        5 => 255 * (index / N) + 52 * (index % N),
        _ => (255 * index).div_ceil(N),
    }
}

/// Returns the number of bits of limb `index`, which repeats with period N.
#[inline(always)]
pub const fn get_width<const N: usize>(index: usize) -> usize {
    get_offset::<N>(index + 1) - get_offset::<N>(index)
}

#[inline(always)]
pub const fn get_bit_mask<const N: usize>(index: usize) -> u64 {
    (1 << get_width::<N>(index)) - 1
}

/// Returns limb `index` of p.
#[inline(always)]
pub const fn get_modulus_limb<const N: usize>(index: usize) -> u64 {
    get_bit_mask::<N>(index) - if index == 0 { 18 } else { 0 }
}

/// Splits the low 255 bits of `words` into limbs.
#[inline(always)]
pub fn unpack_limbs<W: Words, const N: usize>(words: [W; 4]) -> [W; N] {
    let mut limbs = [W::splat(0); N];
    unroll!(index in 0..N {
        let (word, shift) = (get_offset::<N>(index) / 64, get_offset::<N>(index) % 64);
        let mut bits = words[word].shr(shift);
        if shift + get_width::<N>(index) > 64 {
            bits = bits.or(words[word + 1].shl(64 - shift));
        }
        limbs[index] = bits.and(W::splat(get_bit_mask::<N>(index)));
    });
    limbs
}

/// Returns the value of `limbs` modulo p. The limbs can exceed their widths.
#[inline(always)]
pub fn pack_canonical<W: Words, const N: usize>(limbs: [W; N]) -> [W; 4] {
    // The overflow is below 2^22, so `limbs + folded` is below 2p. It is at least p exactly if
    // adding 19 reaches 2^255.
    let (limbs, overflow) = propagate_carries(limbs, W::splat(0));
    let folded = multiply_by_19(overflow);
    let (_, quotient) = propagate_carries(limbs, folded.add(W::splat(19)));
    let (limbs, _) = propagate_carries(limbs, folded.add(multiply_by_19(quotient)));
    let mut words = [W::splat(0); 4];
    unroll!(index in 0..N {
        let (word, shift) = (get_offset::<N>(index) / 64, get_offset::<N>(index) % 64);
        words[word] = words[word].or(limbs[index].shl(shift));
        if shift + get_width::<N>(index) > 64 {
            words[word + 1] = limbs[index].shr(64 - shift);
        }
    });
    words
}

/// Returns the remainder and the quotient of `limbs + carry` divided by 2^255.
#[inline(always)]
fn propagate_carries<W: Words, const N: usize>(mut limbs: [W; N], mut carry: W) -> ([W; N], W) {
    unroll!(index in 0..N {
        let sum = limbs[index].add(carry);
        limbs[index] = sum.and(W::splat(get_bit_mask::<N>(index)));
        carry = sum.shr(get_width::<N>(index));
    });
    (limbs, carry)
}

#[inline(always)]
fn multiply_by_19<W: Words>(value: W) -> W {
    value.shl(4).add(value.shl(1)).add(value)
}
