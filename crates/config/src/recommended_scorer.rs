//! The text form of the scorer that a manifest recommends.
//!
//! It is an inline TOML table in a string, since a hash of JSON would depend on how floats are parsed, and
//! JSON has no `inf`.

use nilhaven_manifest::Manifest;
use nilhaven_scoring::{BuiltInScorer, ScorerConfig};
use serde::Deserialize;

use crate::ConfigError;

const SETTING: &str = "recommended_scorer";

#[derive(Deserialize)]
struct ScorerDocument {
    scorer: ScorerConfig,
}

fn parse_built_in_scorer(document: &str) -> Result<ScorerConfig, ConfigError> {
    let ScorerDocument { scorer } = toml::from_str(document)
        .map_err(|error| ConfigError::describe_setting(SETTING, error.message()))?;
    BuiltInScorer::new(&scorer).map_err(|error| ConfigError::describe_setting(SETTING, error))?;
    Ok(scorer)
}

/// Converts the `[scorer]` table of the TOML `document` to a [`Manifest::recommended_scorer`].
pub fn format_recommended_scorer(document: &str) -> Result<String, ConfigError> {
    let value = toml::Value::try_from(parse_built_in_scorer(document)?);
    Ok(value
        .expect("a built-in scorer is a TOML table")
        .to_string())
}

/// Returns the built-in scorer that `manifest` recommends, if any.
pub fn parse_recommended_scorer(manifest: &Manifest) -> Result<Option<ScorerConfig>, ConfigError> {
    (manifest.recommended_scorer.as_ref())
        .map(|table| parse_built_in_scorer(&format!("scorer = {table}")))
        .transpose()
}

#[cfg(test)]
mod tests {
    use nilhaven_manifest::testing::generate_consortium;

    use super::*;

    #[test]
    fn every_built_in_scorer_survives_a_manifest() {
        let mut manifest = generate_consortium(4, 3, 2, 2, &mut rand::rng()).manifest;
        let thresholds = [0.1 + 0.2, 1e14, f64::INFINITY];
        let scorers = (0..8).map(ScorerConfig::create_for_member);
        for scorer in scorers.chain([ScorerConfig::Amount { thresholds }]) {
            let document = format!(
                "name = 1\n[scorer] # text\n{}",
                toml::to_string(&scorer).unwrap()
            );
            let document = document.replace("[weights]", "[scorer.weights]");
            manifest.recommended_scorer = Some(format_recommended_scorer(&document).unwrap());
            manifest.validate().unwrap();
            assert_eq!(parse_recommended_scorer(&manifest).unwrap(), Some(scorer));
        }
    }

    #[test]
    fn an_unusable_table_names_its_cause() {
        for (document, cause) in [
            ("kind = 'amount'", "missing field `scorer`"),
            (
                "scorer = { kind = 'amount', thresholds = [3, 2, 1] }",
                "ascending order",
            ),
            (
                "scorer = { kind = 'grpc', url = 'http://127.0.0.1:1' }",
                "expected a built-in scorer",
            ),
        ] {
            let message = format_recommended_scorer(document).unwrap_err().to_string();
            assert!(message.contains(cause), "{message}");
        }
    }
}
