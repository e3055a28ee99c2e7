//! The `[scorer]` table of a member node's configuration.

use std::path::Path;

use nilhaven_index::{CATEGORY_COUNT, MAX_AMOUNT_DIGITS};
use serde::{Deserialize, Serialize};

use crate::ServiceConfig;

/// The smallest raw scores that give levels 2, 3 and 4. Any live report gives at least level 1.
pub type Thresholds = [f64; 3];

/// Selects a member's scorer and calibrates it to levels.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum ScorerConfig {
    /// The raw score is the number of live reports, up to 31.
    ReportCount {
        /// Calibration, in reports.
        thresholds: Thresholds,
    },
    /// The raw score is 1 on the day of the latest confirmation, and decays exponentially.
    RecencyDecay {
        /// Age at which the raw score is 0.5.
        half_life_days: f64,
        /// Calibration, between 0 and 1.
        thresholds: Thresholds,
    },
    /// The raw score is the sum of the weights of the distinct reported categories.
    CategoryWeights {
        /// The weight of each category.
        weights: CategoryWeights,
        /// Calibration, in the unit of `weights`.
        thresholds: Thresholds,
    },
    /// The raw score is the largest `amount_minor`, rounded down to a power of ten.
    Amount {
        /// Calibration, in minor currency units.
        thresholds: Thresholds,
    },
    /// The member's own service returns the levels.
    Grpc(ServiceConfig),
}

/// Weight of each report category. An omitted category has weight 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs, reason = "each field is named after its category")]
pub struct CategoryWeights {
    pub mule_account: f64,
    pub authorized_push_payment: f64,
    pub account_takeover: f64,
    pub identity_fraud: f64,
    pub card_fraud: f64,
    pub first_party: f64,
    pub other: f64,
}

impl CategoryWeights {
    /// Returns the weights by category index.
    pub(crate) fn to_array(self) -> [f64; CATEGORY_COUNT] {
        [
            self.mule_account,
            self.authorized_push_payment,
            self.account_takeover,
            self.identity_fraud,
            self.card_fraud,
            self.first_party,
            self.other,
        ]
    }

    fn from_array(weights: [f64; CATEGORY_COUNT]) -> Self {
        let [
            mule_account,
            authorized_push_payment,
            account_takeover,
            identity_fraud,
            card_fraud,
            first_party,
            other,
        ] = weights;
        Self {
            mule_account,
            authorized_push_payment,
            account_takeover,
            identity_fraud,
            card_fraud,
            first_party,
            other,
        }
    }
}

/// An invalid value in a [`ScorerConfig`] or a [`crate::ScoringInjection`].
#[derive(Debug, thiserror::Error)]
#[error("invalid {key}: {cause}")]
pub struct ScorerConfigError {
    /// The configuration key.
    pub key: &'static str,
    /// The requirement that the value violates.
    pub cause: String,
}

/// Returns an error that names `key` unless `is_valid`.
pub(crate) fn check_value(
    is_valid: bool,
    key: &'static str,
    cause: &str,
) -> Result<(), ScorerConfigError> {
    is_valid.then_some(()).ok_or_else(|| ScorerConfigError {
        key,
        cause: cause.to_owned(),
    })
}

/// Replicas compute a service's provisional levels from these, so a change needs a new store format.
pub(crate) const DEFAULT_THRESHOLDS: Thresholds = [2.0, 3.0, 5.0];

impl Default for ScorerConfig {
    fn default() -> Self {
        Self::ReportCount {
            thresholds: DEFAULT_THRESHOLDS,
        }
    }
}

impl ScorerConfig {
    /// Returns a built-in scorer for member `member_index` of a local cluster. Consecutive members
    /// get different kinds, and members of one kind get different calibrations.
    pub fn create_for_member(member_index: usize) -> Self {
        let variant = member_index / 4;
        match member_index % 4 {
            0 => {
                let first = (1 + variant % 3) as f64;
                let step = (1 + variant / 3 % 4) as f64;
                Self::ReportCount {
                    thresholds: [first, first + step, first + 2.0 * step],
                }
            }
            1 => Self::RecencyDecay {
                half_life_days: [90.0, 30.0, 365.0, 7.0, 180.0][variant % 5],
                thresholds: [[0.1, 0.4, 0.8], [0.25, 0.6, 0.95]][variant % 2],
            },
            2 => {
                let mut weights = [4.0, 3.0, 2.0, 3.0, 1.0, 0.5, 1.0];
                weights.rotate_left(variant % CATEGORY_COUNT);
                Self::CategoryWeights {
                    weights: CategoryWeights::from_array(weights),
                    thresholds: [[2.0, 3.0, 4.0], [1.0, 4.0, 6.0]][variant % 2],
                }
            }
            _ => {
                let first = [1e4, 1e3, 1e5, 1e2][variant % 4];
                let step = [10.0, 100.0, 1000.0][variant / 4 % 3];
                Self::Amount {
                    thresholds: [first, first * step, first * step * 10.0],
                }
            }
        }
    }

    /// Returns the service's settings, unless the scorer is built in.
    pub fn get_service(&self) -> Option<&ServiceConfig> {
        match self {
            Self::Grpc(service) => Some(service),
            _ => None,
        }
    }

    /// Makes each relative file path relative to `directory`.
    pub fn resolve_paths(&mut self, directory: &Path) {
        if let Self::Grpc(service) = self {
            let paths = [
                &mut service.ca_certificate,
                &mut service.client_certificate,
                &mut service.client_private_key,
            ];
            for path in paths.into_iter().flatten() {
                *path = directory.join(&path);
            }
        }
    }

    /// Checks every value, without reading a file or connecting to a service.
    pub fn validate(&self) -> Result<(), ScorerConfigError> {
        let thresholds = match self {
            Self::ReportCount { thresholds } => thresholds,
            Self::Amount { thresholds } => {
                let max_amount = 10_u64.pow(u32::from(MAX_AMOUNT_DIGITS) - 1) as f64;
                check_value(
                    !(thresholds.iter()).any(|&value| value.is_finite() && value > max_amount),
                    "scorer.thresholds",
                    "expected at most 1e14, because larger amounts count as that; write inf for a level that no amount reaches",
                )?;
                thresholds
            }
            Self::RecencyDecay {
                half_life_days,
                thresholds,
            } => {
                check_value(
                    half_life_days.is_finite() && *half_life_days > 0.0,
                    "scorer.half_life_days",
                    "expected a positive number",
                )?;
                thresholds
            }
            Self::CategoryWeights {
                weights,
                thresholds,
            } => {
                let is_valid = weights
                    .to_array()
                    .iter()
                    .all(|weight| weight.is_finite() && *weight >= 0.0);
                check_value(is_valid, "scorer.weights", "expected non-negative numbers")?;
                thresholds
            }
            Self::Grpc(service) => return service.parse_endpoint().map(drop),
        };
        check_value(
            thresholds.is_sorted() && thresholds[0] >= 0.0,
            "scorer.thresholds",
            "expected three non-negative numbers in ascending order",
        )
    }
}
