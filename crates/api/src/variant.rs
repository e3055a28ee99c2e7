//! `PUT /v1/variant`, with which the benchmark alternates settings within one run.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

/// How a node of a test cluster differs from its configuration. It replaces the previous variant.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Variant {
    /// Values for the code of an experiment.
    #[serde(deserialize_with = "crate::deserialize_or_default")]
    pub switches: BTreeMap<String, f64>,
    /// Overrides keys of `[tuning]`.
    #[serde(deserialize_with = "crate::deserialize_or_default")]
    pub tuning: Map<String, Value>,
    /// Overrides keys of `[injection.scoring]`; no effect on an aggregator.
    #[serde(deserialize_with = "crate::deserialize_or_default")]
    pub scoring: Map<String, Value>,
}

/// The response to a [`Variant`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VariantReceipt {
    /// The switches of the previous variant that the node has read.
    pub read_switches: Vec<String>,
}
