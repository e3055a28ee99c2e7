//! The text of a position in the store's changes.

use nilhaven_api::ChangeSummary;
use nilhaven_crypto::storage::StorageKeys;
use nilhaven_store::{ChangePage, LogPosition};

use super::dispute_backup::encrypt_disputes;

pub fn parse_position(text: &str) -> Option<LogPosition> {
    let mut fields = text
        .split('-')
        .map(|field| u64::from_str_radix(field, 16).ok());
    Some(LogPosition {
        epoch: 0,
        term: fields.next()??,
        leader: fields.next()??,
        index: fields.next()??,
    })
}

pub fn summarize_changes(changes: &ChangePage, keys: &StorageKeys, owner: &str) -> ChangeSummary {
    let LogPosition {
        term,
        leader,
        index,
        ..
    } = changes.position;
    ChangeSummary {
        position: format!("{term:x}-{leader:x}-{index:x}"),
        contiguous: changes.is_contiguous,
        has_more: changes.has_more,
        disputes: (changes.dispute_pages.iter())
            .map(|page| encrypt_disputes(keys, owner, page))
            .collect(),
        statistics: changes.statistics_rows.clone(),
        tokens_changed: changes.has_token_changes,
    }
}
