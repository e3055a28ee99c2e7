//! Remembers which recent operations changed no row, since the log has no outcomes.

use std::collections::BTreeMap;

use crate::state::operations::Outcome;
use crate::types::report::{RetractOutcome, SaveOutcome};

/// About as many operations as the longest log has.
const MAX_BYTES: usize = 2 << 20;
/// The memory of a map entry without its flags.
const ENTRY_BYTES: usize = 64;

/// An operation that it has forgotten, or that preceded this process, counts as effective.
#[derive(Default)]
pub(crate) struct IneffectiveOperations {
    /// By log index, a flag for each operation. An entry without an ineffective one is left out.
    flags: BTreeMap<u64, Box<[bool]>>,
    byte_count: usize,
}

impl IneffectiveOperations {
    pub(crate) fn record_outcomes(&mut self, log_index: u64, outcomes: &[Outcome]) {
        use SaveOutcome::{Conflict, Duplicate, NotFound, Retracted};
        let flags = outcomes.iter().map(|outcome| {
            matches!(
                outcome,
                Outcome::Save(Duplicate | Conflict | Retracted | NotFound)
                    | Outcome::Statistics(Duplicate | Conflict)
                    | Outcome::Retract(RetractOutcome::AlreadyRetracted)
                    | Outcome::Applied(false)
            )
        });
        if !flags.clone().any(|is_ineffective| is_ineffective) {
            return;
        }
        if self.flags.insert(log_index, flags.collect()).is_none() {
            self.byte_count += ENTRY_BYTES + outcomes.len();
        }
        while self.byte_count > MAX_BYTES
            && let Some((_, flags)) = self.flags.pop_first()
        {
            self.byte_count -= ENTRY_BYTES + flags.len();
        }
    }

    /// Returns whether the operation at `index` in the entry at `log_index` is known to have changed no row.
    pub(crate) fn contains(&self, log_index: u64, index: usize) -> bool {
        (self.flags.get(&log_index)).is_some_and(|flags| flags.get(index) == Some(&true))
    }
}
