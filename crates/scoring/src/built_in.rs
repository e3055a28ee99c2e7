//! The deterministic scorers.

use nilhaven_index::{CATEGORY_COUNT, Features, MAX_AMOUNT_DIGITS};
use serde::{Deserialize, Serialize};

use crate::config::DEFAULT_THRESHOLDS;
use crate::{Level, ScorerConfig, ScorerConfigError, Thresholds};

const MILLISECONDS_PER_DAY: u64 = 86_400_000;
/// The relative difference within which a sum of weights equals a threshold.
const SUM_TOLERANCE: f64 = 1e-9;

/// Converts a Unix time to the `today_unix_day` argument of [`BuiltInScorer::score`].
pub fn convert_to_unix_day(unix_ms: u64) -> u32 {
    u32::try_from(unix_ms / MILLISECONDS_PER_DAY).unwrap_or(u32::MAX)
}

/// The feature that a scorer reads, as a number that does not decrease when its raw score rises.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Input {
    ReportCount,
    /// The age of the latest confirmation in days, negated.
    NegatedAge,
    /// The sum of these weights over the reported categories.
    CategoryWeight([f64; CATEGORY_COUNT]),
    AmountDigits,
}

/// A pure function from features to a level. The thresholds are converted once to the unit of the
/// stored feature, so scoring is three comparisons and takes the same time for every input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BuiltInScorer {
    input: Input,
    thresholds: Thresholds,
}

impl BuiltInScorer {
    /// The scorer of [`ScorerConfig::default`].
    pub(crate) const DEFAULT: Self = Self {
        input: Input::ReportCount,
        thresholds: DEFAULT_THRESHOLDS,
    };

    /// Fails if `config` is invalid or names a gRPC service.
    pub fn new(config: &ScorerConfig) -> Result<Self, ScorerConfigError> {
        config.validate()?;
        let (input, thresholds) = match *config {
            ScorerConfig::ReportCount { thresholds } => (Input::ReportCount, thresholds),
            ScorerConfig::RecencyDecay {
                half_life_days,
                thresholds,
            } => (
                Input::NegatedAge,
                thresholds.map(|threshold| half_life_days * threshold.log2()),
            ),
            ScorerConfig::CategoryWeights {
                weights,
                thresholds,
            } => {
                let weights = weights.to_array();
                let thresholds =
                    thresholds.map(|threshold| lower_to_equal_sum(threshold, &weights));
                (Input::CategoryWeight(weights), thresholds)
            }
            ScorerConfig::Amount { thresholds } => {
                (Input::AmountDigits, thresholds.map(find_min_digits))
            }
            ScorerConfig::Grpc(_) => {
                return Err(ScorerConfigError {
                    key: "scorer.kind",
                    cause: "expected a built-in scorer, found grpc".into(),
                });
            }
        };
        Ok(Self { input, thresholds })
    }

    pub(crate) fn depends_on_day(&self) -> bool {
        self.input == Input::NegatedAge
    }

    /// Returns a level from 1 to 4. A confirmation after `today_unix_day` has age 0.
    #[inline]
    pub fn score(&self, features: &Features, today_unix_day: u32) -> Level {
        let value = match &self.input {
            Input::ReportCount => f64::from(features.report_count()),
            Input::NegatedAge => {
                -f64::from(today_unix_day.saturating_sub(features.confirmed_unix_day().into()))
            }
            Input::CategoryWeight(weights) => sum_weights(weights, features.category_mask().into()),
            Input::AmountDigits => f64::from(features.amount_digits()),
        };
        Level(
            1 + self
                .thresholds
                .iter()
                .map(|threshold| u8::from(value >= *threshold))
                .sum::<u8>(),
        )
    }

    /// Scores every element, with level 0 for `None`. A miss does the same work as a match.
    pub fn score_all(&self, features: &[Option<Features>], today_unix_day: u32) -> Vec<Level> {
        let score_one = |features: &Option<Features>| {
            score_in_constant_time(*features, |features| self.score(&features, today_unix_day))
        };
        features.iter().map(score_one).collect()
    }
}

/// Returns `score(features)`, or level 0 for `None` after the same work.
#[inline]
pub(crate) fn score_in_constant_time(
    features: Option<Features>,
    score: impl FnOnce(Features) -> Level,
) -> Level {
    let placeholder = Features::from_parts(1, 0, 0, 0);
    let is_match = features.is_some();
    let input = std::hint::select_unpredictable(is_match, features, Some(placeholder));
    // `black_box` keeps the compiler from skipping the computation for a miss.
    let level = std::hint::black_box(score(input.unwrap_or(placeholder)));
    Level(level.0 * u8::from(is_match))
}

#[inline]
fn sum_weights(weights: &[f64; CATEGORY_COUNT], category_mask: u32) -> f64 {
    (0..CATEGORY_COUNT)
        .map(|index| weights[index] * f64::from(category_mask >> index & 1))
        .sum()
}

/// Returns the smallest sum of `weights` that only rounding puts below `threshold`, or else
/// `threshold`. Settings without such a sum stay equal to those that earlier releases replicate.
fn lower_to_equal_sum(threshold: f64, weights: &[f64; CATEGORY_COUNT]) -> f64 {
    let sums = (0..1 << CATEGORY_COUNT).map(|category_mask| sum_weights(weights, category_mask));
    sums.filter(|&sum| sum >= threshold * (1.0 - SUM_TOLERANCE))
        .fold(threshold, f64::min)
}

/// Returns the fewest digits for which every amount is at least `amount_minor`.
fn find_min_digits(amount_minor: f64) -> f64 {
    let get_min_amount = |digits: u8| {
        digits
            .checked_sub(1)
            .map_or(0, |power| 10_u64.pow(power.into()))
    };
    (0..=MAX_AMOUNT_DIGITS)
        .find(|digits| get_min_amount(*digits) as f64 >= amount_minor)
        .map_or(f64::INFINITY, f64::from)
}
