//! Keeps a new level of the scoring service out of lookups until it is in the member's cover.
//!
//! No client waits for such a level, so a verdict that shows it is its only acknowledgement. The
//! standby tables read the new level from the index entry, and lookups the previous one.

use std::collections::BTreeMap;
use std::io;
use std::ops::Bound;
use std::sync::atomic::Ordering;

use nilhaven_crypto::Token;

use crate::engine::database::convert_error;
use crate::state::applied::{RECORDS, State};
use crate::state::schema::{PENDING_LEVELS_PREFIX, Progress};
use crate::state::transaction::Transaction;
use crate::types::clock::get_boot_time_ms;
use crate::types::codec::{decode, encode};

/// The service is not called while this many levels are pending, which bounds the work of an activation.
const MAX_PENDING_LEVELS: u64 = 50_000;
/// Exceeds the time in which the publisher has confirmed a version or has withdrawn the member.
const MAX_ACTIVATION_DELAY_MS: u64 = 5_000;

fn create_key(log_index: u64) -> Vec<u8> {
    [&[PENDING_LEVELS_PREFIX][..], &log_index.to_be_bytes()].concat()
}

impl Progress {
    pub(crate) fn needs_activation(&self) -> bool {
        self.queue.pending_count > 0
            || (!self.is_in_first_sweep()
                && self.get_published_sweep_index() != self.service.rescored_index)
    }

    pub(crate) fn has_too_many_pending_levels(&self) -> bool {
        self.queue.pending_count >= MAX_PENDING_LEVELS
    }
}

impl Transaction<'_> {
    /// Sets the service levels of live tokens. A log entry may call it once.
    pub(crate) fn add_pending_levels(&mut self, levels: Vec<(Token, u8)>) -> io::Result<()> {
        let (scorer, unix_day) = (
            self.progress.get_usable_scorer().cloned(),
            self.progress.unix_day,
        );
        let compute_level = |entry| {
            scorer
                .as_ref()
                .map(|scorer| scorer.compute_level(entry, unix_day))
        };
        let mut pending_levels = Vec::new();
        for (token, level) in levels {
            let tally = self.load_tally(token)?;
            let (previous_entry, previous_level) = (tally.to_index_entry(), tally.service_level);
            self.set_service_level(token, level)?;
            let tally = self.load_tally(token)?;
            if tally.live_service_level.is_some()
                || compute_level(previous_entry) != compute_level(tally.to_index_entry())
            {
                tally.live_service_level.get_or_insert(previous_level);
                pending_levels.push((token, level));
            }
        }
        if !pending_levels.is_empty() {
            let position = self.progress.get_position();
            if self.progress.queue.pending_count == 0 {
                self.restart_activation_delay();
            }
            self.progress.queue.pending_count += pending_levels.len() as u64;
            self.pending_rows
                .insert(create_key(position.index), Some(encode(&pending_levels)));
        }
        Ok(())
    }

    /// Makes the levels of the entries up to `log_index` count in lookups.
    pub(crate) fn activate_levels(
        &mut self,
        log_index: u64,
        rescored_index: u64,
    ) -> io::Result<()> {
        let mut rows = self.read_pending_levels()?;
        let later_rows = rows.split_off(&create_key(log_index.saturating_add(1)));
        let later_levels = foldhash::HashMap::from_iter(later_rows.into_values().flatten());
        for (key, levels) in rows {
            self.pending_rows.insert(key, None);
            let count = &mut self.progress.queue.pending_count;
            *count = count.saturating_sub(levels.len() as u64);
            for (token, level) in levels {
                let live_level = &mut self.load_tally(token)?.live_service_level;
                *live_level = live_level.and(later_levels.contains_key(&token).then_some(level));
            }
        }
        self.progress.queue.activated_index = log_index;
        self.progress.queue.published_sweep_index = rescored_index;
        self.restart_activation_delay();
        Ok(())
    }

    fn restart_activation_delay(&mut self) {
        self.progress.queue.pending_term = self.progress.get_position().term;
        self.restarts_activation_delay = true;
    }

    fn read_pending_levels(&self) -> io::Result<BTreeMap<Vec<u8>, PendingLevels>> {
        let keys = (
            Bound::Included(create_key(self.progress.queue.activated_index)),
            Bound::Included(create_key(u64::MAX)),
        );
        let (version, mut rows) = (self.state.database.get_version()?, BTreeMap::new());
        for row in version.keyspaces[RECORDS].range(keys.clone()) {
            let (key, value) = row.into_inner().map_err(convert_error)?;
            rows.insert(key.to_vec(), decode(&value)?);
        }
        for (key, value) in self.pending_rows.range(keys) {
            match value {
                Some(value) => rows.insert(key.to_vec(), decode(value)?),
                None => rows.remove(key),
            };
        }
        Ok(rows)
    }
}

/// The levels that one log entry has set.
type PendingLevels = Vec<(Token, u8)>;

impl State {
    /// Returns whether the cover may have shown a pending level during an outage, or for longer than a write
    /// takes to show everywhere, so that a lookup would bring the previous level back.
    pub(crate) fn is_activation_overdue(&self) -> bool {
        let deadline_ms = self.activation_deadline_ms.load(Ordering::Acquire);
        deadline_ms != u64::MAX && get_boot_time_ms() >= deadline_ms
    }

    pub(crate) fn update_activation_deadline(&self, progress: &Progress, restarts_delay: bool) {
        let deadline_ms = match progress.queue.pending_count {
            0 => u64::MAX,
            // A new term follows an outage of the group or of its leader, during which the cover was used.
            _ if progress.queue.pending_term != progress.get_position().term => 0,
            _ if restarts_delay => get_boot_time_ms() + MAX_ACTIVATION_DELAY_MS,
            _ => return,
        };
        self.activation_deadline_ms
            .store(deadline_ms, Ordering::Release);
    }
}
