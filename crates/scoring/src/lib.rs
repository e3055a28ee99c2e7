//! Scorers, which map the features of a member's reports to consortium-wide levels.

mod built_in;
mod config;
mod injection;
mod level;
mod service;
mod settings;
#[cfg(feature = "testing")]
pub mod testing;

pub use crate::built_in::{BuiltInScorer, convert_to_unix_day};
pub use crate::config::{CategoryWeights, ScorerConfig, ScorerConfigError, Thresholds};
pub use crate::injection::{DelaySampler, ScoringInjection};
pub use crate::level::Level;
pub use crate::service::{
    CallFailure, ReportedForm, ScoringError, ServiceClient, ServiceConfig, messages,
};
pub use crate::settings::ScorerSettings;
