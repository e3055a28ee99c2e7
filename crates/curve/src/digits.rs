//! Scalars as odd signed digits, so that every window adds a point and tables hold only odd multiples.

use curve25519_dalek::Scalar;
use zeroize::ZeroizeOnDrop;

use crate::vector::Words;

/// Windows of `WIDTH` bits. The window value n stands for the digit 2n - (2^WIDTH - 1).
#[derive(ZeroizeOnDrop)]
pub struct Digits<const WIDTH: usize>([u8; 32]);

impl<const WIDTH: usize> Digits<WIDTH> {
    /// The number of windows that cover a scalar's 253 bits.
    pub const WINDOW_COUNT: usize = 253usize.div_ceil(WIDTH);

    /// Recodes each of `scalars` into `bit_count` bits, from 253 to 256. The b bits of an integer m
    /// stand for 2m - (2^b - 1), so m is (scalar + 2^b - 1) / 2 modulo the group order.
    pub fn recode_scalars(scalars: &[Scalar], bit_count: usize) -> Vec<Self> {
        let mut all_ones = [u8::MAX; 32];
        all_ones[31] >>= 256 - bit_count;
        let offset = Scalar::from_bytes_mod_order(all_ones);
        scalars
            .iter()
            .map(|scalar| Self((scalar + offset).div_by_2().to_bytes()))
            .collect()
    }

    /// Returns the value of window `index`, counted from the least significant.
    #[inline(always)]
    pub fn get_window(&self, index: usize) -> u64 {
        let (byte, shift) = (index * WIDTH / 8, index * WIDTH % 8);
        let bits = u16::from_le_bytes([self.0[byte], *self.0.get(byte + 1).unwrap_or(&0)]);
        u64::from(bits >> shift) % (1 << WIDTH)
    }

    /// Returns, for the digit of each lane of `windows`, the index of its magnitude among the odd
    /// numbers, and the mask of negative digits.
    #[inline(always)]
    pub fn split_sign<W: Words>(windows: W) -> (W, W) {
        let sign_bit = 1 << (WIDTH - 1);
        let is_negative = windows.and(W::splat(sign_bit)).compare_equal(W::splat(0));
        (
            windows.xor(is_negative).and(W::splat(sign_bit - 1)),
            is_negative,
        )
    }
}
