//! The two field elements that a member adds to the sums of one token.

use std::ops::{Add, AddAssign, Sub};

use zerocopy::{Immutable, IntoBytes};

use super::FieldElement;

/// One member's elements for one token, or a sum, a mask or a share of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, IntoBytes, Immutable)]
#[repr(C)]
pub struct Contribution {
    /// The encoded level under a [`super::SumKey`], which authenticates `flag` too.
    pub tally: FieldElement,
    /// 0 for level 0, and otherwise the product of the factors of the member's [`super::FlagKeys`].
    pub flag: FieldElement,
}

impl Add for Contribution {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self {
            tally: self.tally + other.tally,
            flag: self.flag + other.flag,
        }
    }
}

impl Sub for Contribution {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self {
            tally: self.tally - other.tally,
            flag: self.flag - other.flag,
        }
    }
}

impl AddAssign for Contribution {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}
