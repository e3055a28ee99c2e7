//! The deterministic scorers.

use nilhaven_index::{CATEGORY_COUNT, Features, MAX_AMOUNT_DIGITS};

use crate::{Level, ScorerConfig, ScorerConfigError, Thresholds};

const MILLISECONDS_PER_DAY: u64 = 86_400_000;

/// Converts a Unix time to the `today_unix_day` argument of [`BuiltInScorer::score`].
pub fn convert_to_unix_day(unix_ms: u64) -> u32 {
    u32::try_from(unix_ms / MILLISECONDS_PER_DAY).unwrap_or(u32::MAX)
}

/// The feature that a scorer reads, as a number that does not decrease when its raw score rises.
#[derive(Clone, Debug)]
enum Input {
    ReportCount,
    /// The age of the latest confirmation in days, negated.
    NegatedAge,
    /// The sum of weights for each category mask.
    CategoryWeight(Box<[f64; 1 << CATEGORY_COUNT]>),
    AmountDigits,
}

/// A pure function from features to a level. The thresholds are converted once to the unit of the
/// stored feature, so scoring is three comparisons and takes the same time for every input.
#[derive(Clone, Debug)]
pub struct BuiltInScorer {
    input: Input,
    thresholds: Thresholds,
}

impl BuiltInScorer {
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
                let sums = std::array::from_fn(|mask| {
                    (0..CATEGORY_COUNT)
                        .filter(|index| mask >> index & 1 == 1)
                        .map(|index| weights[index])
                        .sum()
                });
                (Input::CategoryWeight(Box::new(sums)), thresholds)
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

    /// Returns a level from 1 to 4. A confirmation after `today_unix_day` has age 0.
    pub fn score(&self, features: &Features, today_unix_day: u32) -> Level {
        let value = match &self.input {
            Input::ReportCount => f64::from(features.report_count()),
            Input::NegatedAge => {
                -f64::from(today_unix_day.saturating_sub(features.confirmed_unix_day().into()))
            }
            Input::CategoryWeight(sums) => sums[usize::from(features.category_mask())],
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
        self.iter_levels(features, today_unix_day).collect()
    }

    /// Like [`Self::score_all`], without an allocation.
    pub fn iter_levels(
        &self,
        features: &[Option<Features>],
        today_unix_day: u32,
    ) -> impl Iterator<Item = Level> {
        let placeholder = Features::from_report(0, 0, None, 0);
        let score_one = move |features: &Option<Features>| {
            let is_match = features.is_some();
            let input = std::hint::select_unpredictable(is_match, *features, Some(placeholder));
            // `black_box` keeps the compiler from skipping the computation for a miss.
            let level =
                std::hint::black_box(self.score(&input.unwrap_or(placeholder), today_unix_day));
            Level(level.0 * u8::from(is_match))
        };
        features.iter().map(score_one)
    }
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
