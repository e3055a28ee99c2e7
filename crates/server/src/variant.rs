//! Applies the variants with which the benchmark alternates settings within one run.

use nilhaven_api::{Variant, VariantReceipt};
use nilhaven_config::InjectionSection;
use nilhaven_http::VariantError;
use nilhaven_protocol::experiment::replace_switches;
use nilhaven_protocol::tuning::Tuning;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value};

/// The configured tuning of a node that accepts variants.
pub struct VariantBase(Option<Tuning>);

impl VariantBase {
    pub fn new(is_test_cluster: bool, tuning: &Tuning) -> Self {
        Self((InjectionSection::IS_SUPPORTED && is_test_cluster).then(|| tuning.clone()))
    }

    /// Checks `variant`, passes its tuning to `apply`, and sets its switches if that succeeds.
    pub fn apply_variant(
        &self,
        variant: &Variant,
        apply: impl FnOnce(&Tuning) -> Result<(), VariantError>,
    ) -> Result<VariantReceipt, VariantError> {
        let base = self.0.as_ref().ok_or(VariantError::Disabled)?;
        let mut keys = variant.tuning.keys();
        if let Some(key) = keys.find(|key| !Tuning::CHANGEABLE_KEYS.contains(&key.as_str())) {
            return Err(VariantError::Invalid(format!(
                "tuning.{key} cannot change in a running node; expected one of {}",
                Tuning::CHANGEABLE_KEYS.join(", ")
            )));
        }
        let tuning: Tuning = override_keys("tuning", base, &variant.tuning)?;
        (tuning.validate()).map_err(|error| VariantError::Invalid(error.to_string()))?;
        apply(&tuning)?;
        Ok(VariantReceipt {
            read_switches: replace_switches(variant.switches.clone()),
        })
    }
}

/// Returns `base`, the configuration table `name`, with `overrides`.
pub fn override_keys<T: Serialize + DeserializeOwned>(
    name: &str,
    base: &T,
    overrides: &Map<String, Value>,
) -> Result<T, VariantError> {
    let mut table = serde_json::to_value(base).expect("a configuration table serializes to JSON");
    for (key, value) in overrides {
        table[key] = value.clone();
    }
    serde_json::from_value(table).map_err(|error| VariantError::Invalid(format!("{name}: {error}")))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn apply_tuning(base: Option<Tuning>, tuning: Value) -> Result<Tuning, String> {
        let variant = serde_json::from_value(json!({"tuning": tuning})).unwrap();
        let mut applied = None;
        let result = VariantBase(base).apply_variant(&variant, |tuning| {
            applied = Some(tuning.clone());
            Ok(())
        });
        assert_eq!(result.is_ok(), applied.is_some());
        result
            .map(|_| applied.unwrap())
            .map_err(|error| error.to_string())
    }

    #[test]
    fn a_variant_overrides_only_changeable_keys_of_a_test_clusters_tuning() {
        let base = Tuning {
            max_forwarding_rate: 7,
            ..Tuning::default()
        };
        let apply = |tuning| apply_tuning(Some(base.clone()), tuning);
        let tuning = apply(json!({"batch_interval_ms": 20})).unwrap();
        assert_eq!(
            (tuning.batch_interval_ms, tuning.max_forwarding_rate),
            (20, 7)
        );
        for (tuning, expected) in [
            (json!({"batch_interval_ms": 51}), "expected 0 to 50"),
            (json!({"batch_interval_ms": "8"}), "tuning: invalid type"),
            (json!({"token_cache_capacity": 1}), "cannot change"),
        ] {
            let error = apply(tuning).unwrap_err();
            assert!(error.contains(expected), "{error}");
        }
        assert!(
            apply_tuning(None, json!({}))
                .unwrap_err()
                .contains("test cluster")
        );
        assert!(VariantBase::new(false, &base).0.is_none());
    }
}
