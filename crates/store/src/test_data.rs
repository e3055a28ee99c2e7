//! Values and strategies shared by the unit tests.

use std::sync::Arc;

use nilhaven_api::{Category, ValidReport};
use nilhaven_crypto::storage::StorageKeys;
use nilhaven_crypto::{FingerprintKey, Token};
use nilhaven_identifier::{IdentifierType, NormalizedIdentifier, normalize};
use openraft::EntryPayload;
use proptest::prelude::*;

use crate::state::operations::{Command, Entry, Operation};
use crate::types::log_ids::{RaftId, create_log_id};
use crate::types::report::StoredReport;

pub(crate) fn create_keys() -> Arc<StorageKeys> {
    Arc::new(StorageKeys::new(FingerprintKey::from_bytes([1; 32])))
}

/// Under these keys, the databases of a unit test store their values in plaintext.
pub(crate) fn create_plaintext_keys() -> Arc<StorageKeys> {
    Arc::new(StorageKeys::new(FingerprintKey::from_bytes([0; 32])))
}

/// Returns the search hash under [`create_keys`].
pub(crate) fn hash_identifier(identifier: &NormalizedIdentifier) -> u64 {
    crate::state::reports::search::hash_identifier(&create_keys().derive_search_key(), identifier)
}

pub(crate) fn create_report(report_id: &str, token_numbers: &[u8]) -> StoredReport {
    let create_identifier =
        |number| normalize(IdentifierType::Device, &format!("device-{number}"), None).unwrap();
    let content = ValidReport {
        report_id: report_id.to_owned(),
        identifiers: token_numbers.iter().map(create_identifier).collect(),
        category: Category::CardFraud,
        confirmed_at_ms: 1_799_000_000_000,
        amount_minor: Some(12_500),
        currency: Some("GBP".to_owned()),
        expires_at_ms: Some(4_000_000_000_000),
        level: None,
        revision: nilhaven_api::FIRST_REVISION,
        victims: Vec::new(),
    };
    StoredReport {
        content,
        tokens: token_numbers
            .iter()
            .map(|&number| Token([number; 16]))
            .collect(),
    }
}

pub(crate) fn create_entry(
    index: u64,
    unix_time_ms: Option<i64>,
    operations: Vec<Operation>,
) -> Entry {
    let command = Command {
        is_unloaded: false,
        rules_version: crate::state::operations::RULES_VERSION,
        unix_time_ms,
        operations: Arc::new(operations),
    };
    Entry {
        log_id: create_log_id(1, RaftId::new(7, 0), index),
        payload: EntryPayload::Normal(command),
    }
}

/// Returns `entries` as release 0.6.0 or an earlier one has written them.
pub(crate) fn convert_to_legacy(mut entries: Vec<Entry>) -> Vec<Entry> {
    for entry in &mut entries {
        if let EntryPayload::Normal(command) = &mut entry.payload {
            command.rules_version = 0;
        }
    }
    entries
}

/// `bytes` with a few bytes replaced, and sometimes truncated.
pub(crate) fn mutate_bytes(bytes: Vec<u8>) -> impl Strategy<Value = Vec<u8>> {
    let edits = prop::collection::vec((0..bytes.len(), any::<u8>()), 0..4);
    (edits, prop::option::weighted(0.2, 0..bytes.len())).prop_map(move |(edits, length)| {
        let mut bytes = bytes.clone();
        edits
            .into_iter()
            .for_each(|(position, byte)| bytes[position] = byte);
        bytes.truncate(length.unwrap_or(usize::MAX));
        bytes
    })
}
