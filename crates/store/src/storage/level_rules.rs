//! The conversion of index entries to levels, as lookups read it without a lock.

use nilhaven_crypto::Token;
use nilhaven_index::Index;
use nilhaven_scoring::ScorerSettings;

use super::schema::Progress;
use super::shards::{BUCKET_COUNT, Shards, select_bucket};
use super::staging::Visibility;

/// Tokens whose index entries are on the stack at a time.
const LOOKUP_GROUP_SIZE: usize = 128;

/// An immutable copy of the replicated scorer and of each bucket's day.
pub(crate) struct LevelRules {
    scorer: ScorerSettings,
    visibility: Visibility,
    current_day: u32,
    /// `None` if every bucket has `current_day`, which saves a lookup one cache miss per token.
    bucket_days: Option<Box<[u32]>>,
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
    /// Returns `None` without [`Progress::get_usable_scorer`].
    pub(super) fn new(progress: &Progress, shards: &Shards) -> Option<Self> {
        let current_day = progress.unix_day;
        let mut bucket_days = None;
        for (buckets, build) in shards.iter_committed() {
            if build.unix_day != current_day {
                let days: &mut Box<[u32]> = bucket_days
                    .get_or_insert_with(|| vec![current_day; BUCKET_COUNT.into()].into());
                days[usize::from(buckets.start)..buckets.end.into()].fill(build.unix_day);
            }
        }
        Some(Self {
            scorer: progress.get_usable_scorer()?.clone(),
            visibility: Visibility::new(shards),
            current_day,
            bucket_days,
        })
    }

    pub(crate) fn look_up_levels(&self, index: &Index, tokens: &[Token], levels: &mut [u8]) {
        assert_eq!(
            tokens.len(),
            levels.len(),
            "tokens and levels must have equal lengths"
        );
        let mut entries = [None; LOOKUP_GROUP_SIZE];
        let groups = tokens.chunks(LOOKUP_GROUP_SIZE);
        for (tokens, levels) in groups.zip(levels.chunks_mut(LOOKUP_GROUP_SIZE)) {
            index.lookup_all(tokens, &mut entries[..tokens.len()]);
            self.visibility.filter_entries(tokens, &mut entries);
            for ((level, token), entry) in levels.iter_mut().zip(tokens).zip(&entries) {
                let unix_day = self.bucket_days.as_ref().map_or(self.current_day, |days| {
                    days[usize::from(select_bucket(token.to_hash()))]
                });
                *level = self
                    .scorer
                    .compute_level(nilhaven_index::Features::select_live(*entry), unix_day)
                    .value();
            }
        }
    }
}
