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
    /// Levels are those that the member's service last returned, or 1. Its address is local to each
    /// node. This is how a node describes a configured service, and what a store of release 0.3.0 holds.
    Service,
    /// Like `Service`, but an identifier with a report that the service has not scored has at least
    /// the level of the default built-in scorer.
    ServiceWithFloor,
    /// The previous scorer's levels, while the first sweep for `ServiceWithFloor` runs.
    SwitchingToService(BuiltInScorer),
}

/// The level in each stored [`Features::service_level`], and the limit of the floor. The values 1
/// to 4 are answers. The others mark an answer, if any, as older than the identifier's latest report.
const STORED_LEVELS: [(u8, u8); 8] = [
    (1, 4),
    (1, 1),
    (2, 1),
    (3, 1),
    (4, 1),
    (2, 4),
    (3, 4),
    (4, 4),
];
/// Each stored value, after another report.
const OUTDATED_STORED_LEVELS: [u8; 8] = [0, 0, 5, 6, 7, 5, 6, 7];

impl ScorerSettings {
    /// Fails if `config` is an invalid built-in scorer.
    pub fn new(config: &ScorerConfig) -> Result<Self, ScorerConfigError> {
        match config {
            ScorerConfig::Grpc(_) => Ok(Self::Service),
            _ => BuiltInScorer::new(config).map(Self::BuiltIn),
        }
    }

    /// Returns whether the member's scoring service is called.
    pub fn uses_service(&self) -> bool {
        !matches!(self, Self::BuiltIn(_))
    }

    /// Returns whether this is `ServiceWithFloor`, or will become it.
    pub fn has_floor(&self) -> bool {
        matches!(self, Self::ServiceWithFloor | Self::SwitchingToService(_))
    }

    /// Returns whether this is the replicated form of `configured`, a result of [`Self::new`].
    pub fn matches_configured(&self, configured: &Self) -> bool {
        self == configured || (self.uses_service() && configured.uses_service())
    }

    /// Returns whether `unix_day` affects [`Self::compute_level`].
    pub fn depends_on_day(&self) -> bool {
        matches!(self, Self::BuiltIn(scorer) | Self::SwitchingToService(scorer) if scorer.depends_on_day())
    }

    /// Returns the [`Features::service_level`] that replaces `stored_level` when a report is added.
    pub fn mark_level_outdated(&self, stored_level: u8) -> u8 {
        match self.has_floor() {
            true => OUTDATED_STORED_LEVELS[usize::from(stored_level) % 8],
            false => stored_level,
        }
    }

    /// Returns the service's last answer in `stored_level`, a [`Features::service_level`], if it has one.
    pub fn get_last_answer(stored_level: u8) -> Option<u8> {
        (stored_level > 0).then(|| STORED_LEVELS[usize::from(stored_level) % 8].0)
    }

    /// Returns 0 for `None`, and otherwise at least 1. The time does not depend on `features`.
    #[inline]
    pub fn compute_level(&self, features: Option<Features>, unix_day: u32) -> Level {
        score_in_constant_time(features, |features| {
            let has_scored_report = u8::from(features.report_count() > 0);
            let level = self.score_reports(features, unix_day).0 * has_scored_report;
            Level(level.max(features.own_level()))
        })
    }

    /// Returns the level of the reports that have none of their own.
    #[inline]
    fn score_reports(&self, features: Features, unix_day: u32) -> Level {
        match self {
            Self::BuiltIn(scorer) | Self::SwitchingToService(scorer) => {
                scorer.score(&features, unix_day)
            }
            Self::Service => Level(features.service_level().clamp(1, Level::MAX.0)),
            Self::ServiceWithFloor => {
                let (level, max_floor) = STORED_LEVELS[usize::from(features.service_level())];
                let floor = BuiltInScorer::DEFAULT.score(&features, unix_day).0;
                Level(level.max(floor.min(max_floor)))
            }
        }
    }
}
