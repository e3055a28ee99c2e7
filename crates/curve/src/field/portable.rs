//! One lane of `fiat-crypto`'s formally verified arithmetic, for any processor.

use fiat_crypto::curve25519_64::{
    fiat_25519_add, fiat_25519_carry, fiat_25519_carry_mul, fiat_25519_carry_square,
    fiat_25519_from_bytes, fiat_25519_loose_field_element as LooseElement, fiat_25519_sub,
    fiat_25519_tight_field_element as TightElement, fiat_25519_to_bytes,
};

use super::{Field, decode_integer, encode_integer};
use crate::vector::Words;

#[derive(Clone, Copy)]
pub struct PortableField(TightElement);

impl PortableField {
    #[inline(always)]
    fn compute_tight(operation: impl FnOnce(&mut TightElement)) -> Self {
        let mut result = TightElement([0; 5]);
        operation(&mut result);
        Self(result)
    }

    #[inline(always)]
    fn compute_loose(operation: impl FnOnce(&mut LooseElement)) -> Self {
        let mut loose = LooseElement([0; 5]);
        operation(&mut loose);
        Self::compute_tight(|result| fiat_25519_carry(result, &loose))
    }

    fn to_loose(self) -> LooseElement {
        LooseElement(self.0.0)
    }
}

impl Field for PortableField {
    type Words = u64;

    fn from_words(mut words: [u64; 4]) -> Self {
        words[3] &= u64::MAX >> 1;
        Self::compute_tight(|result| fiat_25519_from_bytes(result, &encode_integer(&words)))
    }

    fn to_words(&self) -> [u64; 4] {
        let mut bytes = [0; 32];
        fiat_25519_to_bytes(&mut bytes, &self.0);
        decode_integer(&bytes)
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Self {
        Self::compute_loose(|result| fiat_25519_add(result, &self.0, &other.0))
    }

    #[inline(always)]
    fn sub(&self, other: &Self) -> Self {
        Self::compute_loose(|result| fiat_25519_sub(result, &self.0, &other.0))
    }

    #[inline(always)]
    fn mul_unreduced(&self, other: &Self) -> Self {
        Self::compute_tight(|result| {
            fiat_25519_carry_mul(result, &self.to_loose(), &other.to_loose())
        })
    }

    #[inline(always)]
    fn square_unreduced(&self) -> Self {
        Self::compute_tight(|result| fiat_25519_carry_square(result, &self.to_loose()))
    }

    /// Every result is already carried.
    #[inline(always)]
    fn reduce(self) -> Self {
        self
    }

    #[inline(always)]
    fn select(&self, mask: u64, other: &Self) -> Self {
        Self(TightElement(std::array::from_fn(|index| {
            self.0[index].select(mask, other.0[index])
        })))
    }
}
