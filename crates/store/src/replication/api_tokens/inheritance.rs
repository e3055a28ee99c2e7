//! Decides what becomes of the active tokens that a node knows and the replicated table lacks.

use std::sync::Arc;

use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::api_tokens::TokenTable;
use crate::types::error::HistoryError;
use crate::types::log_ids::get_history_number;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Inheritance {
    /// The table may be older than the nodes' files, so the tokens are valid and are committed.
    Allowed,
    /// They are from a history that the group has abandoned, which may have revoked them later.
    Refused,
    /// The history check decides, and has no result.
    Undecided,
}

impl Inheritance {
    /// Returns the applied table of `replica`, and the decision for it.
    pub(crate) fn read(node: &Node, replica: &Replica) -> (Arc<TokenTable>, Self) {
        // A result that is read first is never newer than the table.
        let result = node.history.get_result();
        let current = replica.storage.machine.get_current();
        let stored = current.state.api_tokens.load_full();
        let has_abandoned_history = get_history_number(current.progress.epoch) > 0;
        let inheritance = match result {
            _ if !has_abandoned_history || *stored == TokenTable::default() => Self::Allowed,
            Err(HistoryError::Behind) => Self::Allowed,
            Ok(()) => Self::Refused,
            Err(_) => Self::Undecided,
        };
        (stored, inheritance)
    }
}
