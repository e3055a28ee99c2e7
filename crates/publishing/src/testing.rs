//! In-memory substitutes for node certificates and the report store, for tests and simulations.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use nilhaven_crypto::TokenHash;
use nilhaven_manifest::{MemberId, hash_value};
use nilhaven_standby::{DayLevels, LevelChange, select_shard};

use crate::{
    Authenticator, BUCKET_COUNT, Changes, LeaderTerm, LogPosition, PayloadId, ShardLabel,
    StoreReply, StoreRequest, Witness,
};

/// Signs as a member with an unkeyed hash, which detects corruption but not forgery.
pub struct HashAuthenticator(pub MemberId);

impl Authenticator for HashAuthenticator {
    fn sign_digest(&self, digest: &[u8; 32]) -> Bytes {
        Bytes::copy_from_slice(&hash_value("nilhaven test signature", &(self.0, digest)))
    }

    fn verify_signature(&self, member: MemberId, digest: &[u8; 32], signature: &[u8]) -> bool {
        Self(member).sign_digest(digest) == signature
    }
}

type Levels = BTreeMap<TokenHash, DayLevels>;

fn get_bucket(token: TokenHash) -> u16 {
    select_shard(token, BUCKET_COUNT.into()) as u16
}

/// The replicated state of one member's store. A clone is a backup, or a deposed leader's view.
#[derive(Clone, Default)]
pub struct MemoryStore {
    /// Whether reads get [`StoreReply::UnknownLevels`].
    pub are_levels_unknown: bool,
    /// Whether reads get [`StoreReply::UnknownDay`].
    pub is_day_unknown: bool,
    /// See [`Changes::is_scheduling`].
    pub is_scheduling: bool,
    /// See [`Changes::max_report_age_days`].
    pub max_report_age_days: Option<u32>,
    position: LogPosition,
    levels: Levels,
    base_levels: Levels,
    /// By first bucket. A run ends where the next one starts.
    labels: BTreeMap<u16, Option<ShardLabel>>,
    scans: BTreeMap<PayloadId, (Range<u16>, Levels)>,
    /// Levels that count once a shard with them is committed.
    staged_levels: Levels,
}

impl MemoryStore {
    /// Starts the next Raft term.
    pub fn start_term(&mut self) {
        self.position.term.number += 1;
        self.position.index += 1;
    }

    /// Returns the current leader's term.
    pub fn get_term(&self) -> LeaderTerm {
        self.position.term
    }

    /// Returns the newest entry, which counts as being on every disk.
    pub fn get_witness(&self) -> Witness {
        self.position.into()
    }

    /// Commits a write, and returns its position.
    pub fn set_level(&mut self, token: TokenHash, level: u8) -> LogPosition {
        self.levels.insert(token, level.into());
        self.position.index += 1;
        self.position
    }

    /// Starts the commit of a staged `level` for a new `token`.
    pub fn stage_level(&mut self, token: TokenHash, level: u8) {
        self.staged_levels.insert(token, level.into());
    }

    /// Returns whether a staged level does not count yet.
    pub fn is_committing(&self) -> bool {
        !self.staged_levels.is_empty()
    }

    /// Executes `request` for the publisher of `term`. After that term, no shard can be rebuilt.
    pub fn handle_request(
        &mut self,
        request: StoreRequest,
        term: LeaderTerm,
    ) -> Option<StoreReply> {
        let is_leader = term == self.position.term;
        Some(match request {
            StoreRequest::DiscardShard(id) => {
                self.scans.remove(&id);
                return None;
            }
            StoreRequest::ReadChanges { .. } if self.are_levels_unknown => {
                StoreReply::UnknownLevels
            }
            StoreRequest::ReadChanges { .. } if self.is_day_unknown => StoreReply::UnknownDay,
            StoreRequest::ReadChanges { limit } => {
                StoreReply::ReadChanges(Some(self.read_changes(limit)))
            }
            StoreRequest::BuildShard(build) if is_leader => {
                let (id, buckets) = (build.id, build.buckets.clone());
                let mut levels = self.levels.clone();
                levels.extend(&self.staged_levels);
                levels.retain(|&token, _| buckets.contains(&get_bucket(token)));
                let shard = build.build_shard(&Vec::from_iter(levels.clone()));
                self.scans.retain(|_, (other, _)| {
                    other.end <= buckets.start || buckets.end <= other.start
                });
                self.scans.insert(id, (buckets, levels));
                StoreReply::BuildShard(id, shard.ok())
            }
            StoreRequest::BuildShard(build) => StoreReply::BuildShard(build.id, None),
            StoreRequest::CommitShard { id, label } => {
                StoreReply::CommitShard(id, is_leader && self.commit_shard(id, label))
            }
            StoreRequest::ClearLabels => {
                self.labels.clear();
                self.levels.append(&mut self.staged_levels);
                return None;
            }
            StoreRequest::AdvanceEpoch(other) => {
                if is_leader {
                    self.position.term.epoch = other.epoch + 1;
                }
                StoreReply::AdvanceEpoch
            }
        })
    }

    fn commit_shard(&mut self, id: PayloadId, label: ShardLabel) -> bool {
        let Some((buckets, levels)) = self.scans.remove(&id) else {
            return false;
        };
        (self.base_levels).retain(|&token, _| !buckets.contains(&get_bucket(token)));
        self.levels.extend(
            self.staged_levels
                .extract_if(.., |token, _| levels.contains_key(token)),
        );
        self.base_levels.extend(levels);
        let following = self.labels.range(..=buckets.end).next_back();
        let following = following.and_then(|(_, label)| *label);
        self.labels.retain(|bucket, _| !buckets.contains(bucket));
        (self.labels).extend([(buckets.start, Some(label)), (buckets.end, following)]);
        self.position.index += 1;
        true
    }

    /// Returns how many levels differ from their shards', or 0 if there is no shard.
    pub fn count_level_changes(&self) -> usize {
        let changes = self.read_changes(usize::MAX).changes;
        changes.map_or(0, |changes| changes.len())
    }

    /// Returns whether any bucket has a label.
    pub fn has_labels(&self) -> bool {
        self.labels.values().any(Option::is_some)
    }

    fn read_changes(&self, limit: usize) -> Changes {
        let starts = self.labels.keys().copied().chain([0, BUCKET_COUNT]);
        let starts = Vec::from_iter(starts.collect::<BTreeSet<_>>());
        let shards: Vec<_> = (starts.windows(2))
            .map(|pair| {
                (
                    pair[0]..pair[1],
                    self.labels.get(&pair[0]).copied().flatten(),
                )
            })
            .collect();
        let changes: Vec<_> = (self.levels.iter())
            .map(|(&token, &levels)| LevelChange {
                token,
                base_levels: self.base_levels.get(&token).copied().unwrap_or_default(),
                levels,
            })
            .filter(|change| change.levels != change.base_levels)
            .collect();
        let is_usable = changes.len() <= limit && shards.iter().all(|(_, label)| label.is_some());
        Changes {
            position: self.position,
            token_count: (self.levels.len() + self.staged_levels.len()) as u64,
            outdated_shards: (self.staged_levels.keys())
                .map(|&token| get_bucket(token)..get_bucket(token) + 1)
                .collect(),
            shards,
            unix_days: 0..=0,
            is_scheduling: self.is_scheduling,
            max_report_age_days: self.max_report_age_days,
            changes: is_usable.then_some(changes),
        }
    }
}
