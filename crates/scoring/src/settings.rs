//! The part of a scorer's configuration that decides levels, which a member's nodes replicate.

use nilhaven_index::Features;
use serde::{Deserialize, Serialize};

use crate::built_in::score_in_constant_time;
use crate::{BuiltInScorer, Level, ScorerConfig, ScorerConfigError};

/// A pure function from an index entry and a day to a level. Its encoding is part of the store's formats.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScorerSettings {
    /// Levels are computed from the features.
    BuiltIn(BuiltInScorer),
    /// Levels are those that the member's service last returned. Its address is local to each node.
    Service,
}

impl ScorerSettings {
    /// Fails if `config` is an invalid built-in scorer.
    pub fn new(config: &ScorerConfig) -> Result<Self, ScorerConfigError> {
        match config {
            ScorerConfig::Grpc(_) => Ok(Self::Service),
            _ => BuiltInScorer::new(config).map(Self::BuiltIn),
        }
    }

    /// Returns whether `unix_day` affects [`Self::compute_level`].
    pub fn depends_on_day(&self) -> bool {
        matches!(self, Self::BuiltIn(scorer) if scorer.depends_on_day())
    }

    /// Returns 0 for `None`, and otherwise at least 1. The time does not depend on `features`.
    #[inline]
    pub fn compute_level(&self, features: Option<Features>, unix_day: u32) -> Level {
        score_in_constant_time(features, |features| match self {
            Self::BuiltIn(scorer) => scorer.score(&features, unix_day),
            Self::Service => Level(features.service_level().clamp(1, Level::MAX.0)),
        })
    }
}
