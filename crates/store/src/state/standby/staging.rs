//! Hides the tokens of staged reports until their shards are rebuilt, so that an import leaves the delta
//! small and the member covered (journal/design/staged-imports.md).
//!
//! An index entry that a staged report creates has the open *generation*. A commit closes it. A shard that
//! is begun afterwards includes the entry, and lookups see it once that shard is committed.
//!
//! Invariants:
//! - At every log position, lookups give the levels of the committed shards and their changes.
//! - An entry is hidden only while none of its reports is acknowledged.

use std::collections::BTreeSet;
use std::io;

use nilhaven_crypto::Token;
use nilhaven_index::Features;
use serde::{Deserialize, Serialize};

use super::shards::{BUCKET_COUNT, BuildId, MAX_LEVEL_CHANGES, Shards, select_bucket};
use crate::state::schema::STAGING_KEY;
use crate::state::transaction::Transaction;
use crate::types::codec::encode;
use crate::types::report::{SaveOutcome, StoredReport};

/// With this many level changes, staging waits for a rebuild of the shards.
pub(crate) const REBUILD_CHANGE_COUNT: usize = MAX_LEVEL_CHANGES / 2;
/// Half of the smallest delta. Larger ones have room for twice the square root of the number of tokens.
const MIN_UNHIDDEN_ENTRIES: u64 = 512;

/// The newest generation that a shard includes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct VisibleGeneration(u32);

impl VisibleGeneration {
    /// Returns `entry` unless it is hidden. It takes the same time for a match and a miss.
    #[inline]
    pub(crate) fn filter_entry(self, entry: Option<Features>) -> Option<Features> {
        let generation = entry.map_or(0, Features::staging_generation);
        std::hint::select_unpredictable(u32::from(generation) <= self.0, entry, None)
    }
}

/// An immutable copy of each bucket's [`VisibleGeneration`], for lookups.
pub(crate) enum Visibility {
    Uniform(VisibleGeneration),
    /// During a commit. It costs a lookup one more cache miss per token.
    ByBucket(Box<[VisibleGeneration]>),
}

impl Visibility {
    pub(crate) fn new(shards: &Shards) -> Self {
        let staging = &shards.staging;
        let newest = staging.get_visible_generation(None);
        if !staging.is_committing() {
            return Self::Uniform(newest);
        }
        let mut generations = vec![newest; BUCKET_COUNT.into()];
        for (buckets, build) in shards.iter_committed() {
            let generation = staging.get_visible_generation(Some(build.id));
            generations[usize::from(buckets.start)..buckets.end.into()].fill(generation);
        }
        Self::ByBucket(generations.into())
    }

    /// Clears each of `entries` that is hidden. They belong to `tokens`.
    pub(crate) fn filter_entries(&self, tokens: &[Token], entries: &mut [Option<Features>]) {
        for (token, entry) in tokens.iter().zip(entries) {
            let generation = match self {
                Self::Uniform(generation) => *generation,
                Self::ByBucket(generations) => {
                    generations[usize::from(select_bucket(token.to_hash()))]
                }
            };
            *entry = generation.filter_entry(*entry);
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Staging {
    closed_generation: u32,
    /// The builds from before its end. No further generation is closed until they are replaced.
    outdated_builds: BTreeSet<BuildId>,
    /// The log indexes at which that generation and the previous one were closed.
    closed_index: u64,
    previous_closed_index: u64,
    last_staged_index: u64,
    /// Whether the open generation has entries.
    has_hidden_entries: bool,
    /// The entries that staged reports have added to the delta since the last commit.
    unhidden_entry_count: u64,
    /// Whether the row `STAGING_KEY` must be written.
    #[serde(skip)]
    is_changed: bool,
}

impl Staging {
    /// `build` is `None` for a bucket without a shard.
    pub(crate) fn get_visible_generation(&self, build: Option<BuildId>) -> VisibleGeneration {
        let is_outdated = build.is_some_and(|id| self.is_outdated(id));
        VisibleGeneration(self.closed_generation - u32::from(is_outdated))
    }

    pub(crate) fn is_outdated(&self, build: BuildId) -> bool {
        self.outdated_builds.contains(&build)
    }

    pub(crate) fn is_committing(&self) -> bool {
        !self.outdated_builds.is_empty()
    }

    /// Returns the log index of the last staged report, if some entry waits for a commit to start or finish.
    pub(crate) fn get_hidden_index(&self) -> Option<u64> {
        (self.has_hidden_entries || self.is_committing()).then_some(self.last_staged_index)
    }

    pub(crate) fn retain_builds(&mut self, exists: impl Fn(&BuildId) -> bool) {
        self.is_changed |= self.is_committing();
        self.outdated_builds.retain(exists);
    }

    /// Returns the generation of an entry that a staged report creates. It is 0, which is never hidden, for an
    /// import that is not worth a rebuild, and once the generations are used up.
    pub(crate) fn allocate_entry(&mut self, live_report_count: u64) -> u16 {
        let fits_delta = !self.has_hidden_entries
            && self.unhidden_entry_count < live_report_count.isqrt().max(MIN_UNHIDDEN_ENTRIES);
        if fits_delta || self.closed_generation >= u16::MAX.into() {
            self.unhidden_entry_count += 1;
            return 0;
        }
        self.has_hidden_entries = true;
        self.closed_generation as u16 + 1
    }
}

impl Transaction<'_> {
    pub(crate) fn stage_report(&mut self, report: &StoredReport) -> io::Result<SaveOutcome> {
        let staging = &mut self.shards.staging;
        (staging.last_staged_index, staging.is_changed) =
            (self.progress.get_position().index, true);
        self.is_staging = true;
        let outcome = self.save_report(report, None);
        self.is_staging = false;
        outcome
    }

    /// Makes `saved`, which may be staged, count at once, because a write that found it will be acknowledged.
    pub(crate) fn reveal_report(&mut self, saved: &StoredReport) -> io::Result<()> {
        let staging = &self.shards.staging;
        if self.is_staging || !(staging.has_hidden_entries || staging.is_committing()) {
            return Ok(());
        }
        (saved.tokens.iter()).try_for_each(|&token| self.reveal_token(token))
    }

    /// Starts to commit the reports that were staged up to `log_index`, and returns whether all of them count.
    pub(crate) fn commit_staged(&mut self, log_index: u64) -> bool {
        let staging = &mut self.shards.staging;
        if staging.is_committing() {
            return log_index <= staging.previous_closed_index;
        }
        if log_index <= staging.closed_index {
            return true;
        }
        (staging.unhidden_entry_count, staging.is_changed) = (0, true);
        if std::mem::take(&mut staging.has_hidden_entries)
            || self.shards.change_count >= REBUILD_CHANGE_COUNT
        {
            staging.closed_generation += 1;
            staging.outdated_builds = self.shards.builds.keys().copied().collect();
            staging.previous_closed_index = staging.closed_index;
            staging.closed_index = self.progress.get_position().index;
            self.are_rules_changed = true;
        }
        !staging.is_committing()
    }

    pub(crate) fn write_staging(&mut self) {
        if std::mem::take(&mut self.shards.staging.is_changed) {
            let value = encode(&self.shards.staging);
            self.pending_rows.insert(STAGING_KEY.to_vec(), Some(value));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_entry_is_hidden_once_the_generations_are_used_up() {
        for (closed, expected) in [(u16::MAX - 1, u16::MAX), (u16::MAX, 0)] {
            let mut staging = Staging {
                closed_generation: closed.into(),
                unhidden_entry_count: MIN_UNHIDDEN_ENTRIES,
                ..Staging::default()
            };
            assert_eq!(staging.allocate_entry(0), expected);
        }
    }
}
