//! The text of a position in the store's changes.

use nilhaven_api::ChangeSummary;
use nilhaven_store::{ChangePage, LogPosition};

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

pub fn summarize_changes(changes: &ChangePage) -> ChangeSummary {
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
        disputes_changed: changes.has_dispute_changes,
        tokens_changed: changes.has_token_changes,
    }
}
