//! The messages of `proto/scoring.proto`, written out so that the build needs no `protoc`. The
//! fixtures `request-v1*.bin` are decoded by both this module's tests and the Python example's.

use nilhaven_crypto::Token;
use nilhaven_identifier::NormalizedIdentifier;
use nilhaven_index::CATEGORY_COUNT;
use serde::{Deserialize, Serialize};

/// The gRPC path of the service's only method.
pub const SCORE_BATCH_PATH: &str = "/nilhaven.scoring.v1.Scorer/ScoreBatch";
/// Most report IDs in one [`Item`].
pub const MAX_REPORT_IDS: usize = 1000;

/// One batch to score.
#[derive(Clone, PartialEq, prost::Message, Serialize, Deserialize)]
#[prost(skip_debug)]
pub struct ScoreBatchRequest {
    /// Identifiers with live reports.
    #[prost(message, repeated, tag = "1")]
    pub items: Vec<Item>,
    /// The aggregators' median clock.
    #[prost(uint64, tag = "2")]
    pub unix_ms: u64,
}

/// One identifier to score.
#[derive(Clone, PartialEq, prost::Message, Serialize, Deserialize)]
#[prost(skip_debug)]
pub struct Item {
    /// The 16 bytes of the token.
    #[prost(bytes = "vec", tag = "1")]
    pub token: Vec<u8>,
    /// A node always sets it.
    #[prost(message, optional, tag = "2")]
    pub features: Option<Features>,
    /// The identifier's type, as in the HTTP API.
    #[prost(string, tag = "3")]
    pub identifier_type: String,
    /// The identifier's normalized value.
    #[prost(string, tag = "4")]
    pub identifier_value: String,
    /// The IDs of the live reports on the identifier, in byte order; at most [`MAX_REPORT_IDS`].
    #[prost(string, repeated, tag = "5")]
    pub report_ids: Vec<String>,
}

/// The wire form of [`nilhaven_index::Features`].
#[derive(Clone, PartialEq, prost::Message, Serialize, Deserialize)]
#[prost(skip_debug)]
pub struct Features {
    /// See [`nilhaven_index::Features::report_count`].
    #[prost(uint32, tag = "1")]
    pub report_count: u32,
    /// Each category's index plus 1.
    #[prost(int32, repeated, tag = "2")]
    pub categories: Vec<i32>,
    /// See [`nilhaven_index::Features::confirmed_unix_day`].
    #[prost(uint32, tag = "3")]
    pub confirmed_unix_day: u32,
    /// See [`nilhaven_index::Features::amount_digits`].
    #[prost(uint32, tag = "4")]
    pub amount_digits: u32,
}

/// The service's reply.
#[derive(Clone, PartialEq, prost::Message)]
#[prost(skip_debug)]
pub struct ScoreBatchResponse {
    /// One level per item.
    #[prost(uint32, repeated, tag = "1")]
    pub levels: Vec<u32>,
}

impl Item {
    /// Describes one reported identifier.
    pub fn new(
        token: Token,
        features: nilhaven_index::Features,
        identifier: &NormalizedIdentifier,
        report_ids: Vec<String>,
    ) -> Self {
        Self {
            token: token.0.to_vec(),
            features: Some(features.into()),
            identifier_type: identifier.identifier_type().as_str().to_owned(),
            identifier_value: identifier.value().to_owned(),
            report_ids,
        }
    }
}

impl From<nilhaven_index::Features> for Features {
    fn from(features: nilhaven_index::Features) -> Self {
        let indexes =
            (0..CATEGORY_COUNT as i32).filter(|index| features.category_mask() >> index & 1 == 1);
        Self {
            report_count: features.report_count().into(),
            categories: indexes.map(|index| index + 1).collect(),
            confirmed_unix_day: features.confirmed_unix_day().into(),
            amount_digits: features.amount_digits().into(),
        }
    }
}
