//! The vector instructions that the fields are built from. Only this module has `unsafe` code.
//!
//! A backend's instructions are enabled for one function, [`Words::call`], so everything between
//! that function and an instruction is `#[inline(always)]`, closures included.
//!
//! # Safety
//! The vector types are private to the crate, and generic code is instantiated with them only for
//! a [`Backend`](crate::Backend), which exists only if the processor has their instructions.

/// Defines trait methods that each consist of intrinsics.
#[cfg(target_arch = "x86_64")]
macro_rules! define_intrinsic_methods {
    ($(fn $name:ident($($parameters:tt)*) -> $result:ty $body:block)*) => {$(
        #[inline(always)]
        fn $name($($parameters)*) -> $result {
            // SAFETY: the processor has the instructions (see the documentation of `vector`).
            unsafe { $body }
        }
    )*};
}

/// Defines [`Words::call`] for `$features`.
#[cfg(target_arch = "x86_64")]
macro_rules! define_call {
    ($features:literal) => {
        #[inline(always)]
        fn call<T, R>(left: &T, right: &T, function: impl FnOnce(&T, &T) -> R) -> R {
            #[inline(never)]
            #[target_feature(enable = $features)]
            fn run_kernel<T, R>(left: &T, right: &T, function: impl FnOnce(&T, &T) -> R) -> R {
                function(left, right)
            }
            // `inline(never)` takes effect only if the caller has the same features.
            #[inline]
            #[target_feature(enable = $features)]
            fn call_kernel<T, R>(left: &T, right: &T, function: impl FnOnce(&T, &T) -> R) -> R {
                run_kernel(left, right, function)
            }
            // SAFETY: the processor has the instructions (see the documentation of `vector`).
            unsafe { call_kernel(left, right, function) }
        }
    };
}

#[cfg(target_arch = "x86_64")]
#[macro_use]
mod limb_products;

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(all(test, target_arch = "x86_64"))]
mod bounds;
mod scalar;

/// The largest [`Words::LANE_COUNT`].
pub const MAX_LANE_COUNT: usize = 8;

/// One `u64` in each lane. A mask is a value whose lanes are each 0 or `u64::MAX`.
pub trait Words: Copy {
    const LANE_COUNT: usize;

    /// Runs `function` out of line, compiled with this type's instructions. `left` and `right` are
    /// passed in registers, unlike captured references, which also force a copy of the result.
    fn call<T, R>(left: &T, right: &T, function: impl FnOnce(&T, &T) -> R) -> R;

    fn splat(value: u64) -> Self;
    /// Reads the first `LANE_COUNT` of `values`.
    fn load(values: &[u64; MAX_LANE_COUNT]) -> Self;
    fn store(self) -> [u64; MAX_LANE_COUNT];
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    fn and(self, other: Self) -> Self;
    fn or(self, other: Self) -> Self;
    fn xor(self, other: Self) -> Self;
    fn shl(self, bit_count: usize) -> Self;
    fn shr(self, bit_count: usize) -> Self;
    /// Returns the mask of equal lanes, behind an optimization barrier: otherwise the compiler can
    /// turn a selection into a branch or a masked load.
    fn compare_equal(self, other: Self) -> Self;
    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    fn select(self, mask: Self, other: Self) -> Self;
    /// Returns `table[index % 16]` in each lane, without using `index` in an address.
    fn look_up(table: &[u64; 16], index: Self) -> Self;
}

/// Words with 52-bit multiplication. Both factors must be below 2^52.
#[cfg(target_arch = "x86_64")]
pub trait IfmaWords: Words {
    /// Adds the low 52 bits of `left * right`.
    fn add_low_product(self, left: Self, right: Self) -> Self;
    /// Adds the high 52 bits of `left * right`.
    fn add_high_product(self, left: Self, right: Self) -> Self;

    /// Adds `left * right`, which must be below 2^52.
    #[inline(always)]
    fn add_product(self, left: Self, right: Self) -> Self {
        self.add_low_product(left, right)
    }

    /// Returns the low 52 bits, for use only as a factor. It takes no instruction, because the
    /// multiplications read no other bits.
    #[inline(always)]
    fn ignore_high_bits(self) -> Self {
        self
    }
}

/// One `f64` in each lane.
#[cfg(target_arch = "x86_64")]
pub trait Floats: Copy {
    type Words: Words;

    fn splat(value: f64) -> Self;
    fn from_bits(bits: Self::Words) -> Self;
    fn to_bits(self) -> Self::Words;
    fn add(self, other: Self) -> Self;
    fn sub(self, other: Self) -> Self;
    /// Returns `self * factor + addend`, rounded once.
    fn mul_add(self, factor: Self, addend: Self) -> Self;
    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    fn select(self, mask: Self::Words, other: Self) -> Self;
    /// Returns the nearest integer and the remainder.
    fn split_integer(self) -> (Self, Self);
    /// Returns the carried limbs of a product. See `limb_products.rs`.
    fn multiply_limbs(left: &[Self; 6], right: &[Self; 6]) -> [Self; 6];
    /// Returns the carried limbs of the square.
    fn square_limbs(limbs: &[Self; 6]) -> [Self; 6];
    /// Returns the carried limbs of twice the square.
    fn square_and_double_limbs(limbs: &[Self; 6]) -> [Self; 6];
}
