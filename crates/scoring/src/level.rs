//! The consortium-wide score scale.

use std::fmt;

/// A member's score for one identifier: 0 none, 1 low, 2 medium, 3 high, 4 confirmed.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Level(pub(crate) u8);

impl Level {
    /// The level of an identifier that the member has not flagged.
    pub const NONE: Self = Self(0);
    /// The highest level.
    pub const MAX: Self = Self(4);

    /// Returns `None` if `value` exceeds 4.
    pub fn new(value: u8) -> Option<Self> {
        (value <= Self::MAX.0).then_some(Self(value))
    }

    /// The level as a number from 0 to 4.
    pub fn value(self) -> u8 {
        self.0
    }
}

impl fmt::Debug for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Level(<redacted>)")
    }
}
