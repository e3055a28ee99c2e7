//! The conversion of index entries to levels, as lookups read it without waiting for a transaction.

use std::sync::atomic::Ordering;

use nilhaven_crypto::Token;
use nilhaven_index::Features;
use nilhaven_scoring::{ScorerSettings, convert_to_unix_day};

use crate::state::applied::State;
use crate::state::schema::Progress;
use crate::state::standby::shards::Shards;
use crate::state::standby::staging::Visibility;

/// Tokens whose index entries are on the stack at a time.
const LOOKUP_GROUP_SIZE: usize = 128;

/// An immutable copy of the replicated scorer and day.
pub(crate) struct LevelRules {
    scorer: ScorerSettings,
    visibility: Visibility,
    logged_day: u32,
}

impl Progress {
    /// Returns the scorer, once it has every input that its levels need.
    pub(crate) fn get_usable_scorer(&self) -> Option<&ScorerSettings> {
        // The day is 0 until a leader has known the time.
        let has_day = |scorer: &&ScorerSettings| self.unix_day > 0 || !scorer.depends_on_day();
        (self.scorer.as_ref().filter(has_day)).filter(|_| !self.awaits_first_sweep())
    }
}

impl LevelRules {
    /// Returns `None` without [`Progress::get_usable_scorer`], and during a restore.
    pub(crate) fn new(progress: &Progress, shards: &Shards) -> Option<Self> {
        if progress.is_restore_unfinished() {
            return None;
        }
        Some(Self {
            scorer: progress.get_usable_scorer()?.clone(),
            visibility: Visibility::new(shards),
            logged_day: progress.unix_day,
        })
    }

    /// Returns the entry from which [`Self::look_up_levels`] computes the level of `token`.
    pub(crate) fn look_up_entry(
        &self,
        state: &State,
        unix_ms: u64,
        token: Token,
    ) -> Option<Features> {
        // Before the index: see `PendingSchedules::publish_timelines`.
        let timeline = state.timelines.get(token.to_hash());
        let mut entries = [state.index.get(&token)];
        self.visibility.filter_entries(&[token], &mut entries);
        timeline.project_entry(entries[0], i64::try_from(unix_ms).unwrap_or(i64::MAX))
    }

    /// Writes the levels at `unix_ms`, or at the time of `state` if that is later.
    pub(crate) fn look_up_levels(
        &self,
        state: &State,
        unix_ms: u64,
        tokens: &[Token],
        levels: &mut [u8],
    ) {
        assert_eq!(
            tokens.len(),
            levels.len(),
            "tokens and levels must have equal lengths"
        );
        let unix_day = convert_to_unix_day(unix_ms).max(self.logged_day);
        let unix_time_ms = i64::try_from(unix_ms).unwrap_or(i64::MAX);
        let is_expiry_due = unix_time_ms >= state.next_expiry_ms.load(Ordering::Acquire);
        let (mut entries, mut timelines) = ([None; LOOKUP_GROUP_SIZE], Vec::new());
        let groups = tokens.chunks(LOOKUP_GROUP_SIZE);
        for (tokens, levels) in groups.zip(levels.chunks_mut(LOOKUP_GROUP_SIZE)) {
            if is_expiry_due {
                // Before the index: see `PendingSchedules::publish_timelines`.
                timelines.extend(
                    tokens
                        .iter()
                        .map(|token| state.timelines.get(token.to_hash())),
                );
            }
            state.index.lookup_all(tokens, &mut entries[..tokens.len()]);
            self.visibility.filter_entries(tokens, &mut entries);
            for (entry, timeline) in entries.iter_mut().zip(timelines.drain(..)) {
                *entry = timeline.project_entry(*entry, unix_time_ms);
            }
            for (level, entry) in levels.iter_mut().zip(&entries) {
                *level = self
                    .scorer
                    .compute_level(Features::select_live(*entry), unix_day)
                    .value();
            }
        }
    }
}
