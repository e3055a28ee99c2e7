//! The evidence by which a gateway tells whether a committee still holds the values that it has opened.
//!
//! Disks cannot show that most of them are old. A recovery without a voting quorum therefore records the position
//! of each disk that it uses, and member nodes compare those with the positions that they have seen.

use serde::{Deserialize, Serialize};

use crate::time::Micros;

/// The most restarts in a [`LogHistory`]. A member node that misses more cannot verify the log.
pub const MAX_RESTARTS: usize = 64;
/// A full history drops its oldest incomplete restart while it has more than this many, so that a recovery which
/// keeps failing displaces few complete ones.
const MAX_INCOMPLETE_RESTARTS: usize = MAX_RESTARTS / 4;

/// How far a node's disk has got. Unless the disk is rolled back, it only rises. Positions sort by their fields, in order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// See [`LogMetadata::recovery_epoch`](crate::decision_store::LogMetadata::recovery_epoch).
    pub recovery_epoch: u32,
    /// See [`Marks::watermark_ms`](crate::decision_store::Marks::watermark_ms).
    pub watermark_ms: u64,
    /// See [`DecisionStore::get_vote_count`](crate::decision_store::DecisionStore::get_vote_count).
    pub vote_count: u64,
}

impl LogPosition {
    /// Stands for the unknown position of a disk that lacks synced data. Unlike an empty disk, it may have held votes.
    pub const ALTERED: Self = Self {
        recovery_epoch: 0,
        watermark_ms: 0,
        vote_count: u64::MAX,
    };

    /// Returns whether the disk holds a vote, or has expired one. A first recovery writes the watermark 1.
    pub fn shows_votes(self) -> bool {
        self.vote_count > 0 || self.watermark_ms > 1
    }
}

/// Returns the short name of an acceptor's run, from its random `incarnation`.
pub fn get_run_id(incarnation: u64) -> u32 {
    incarnation as u32
}

/// A position that one run of an acceptor has synced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunPosition {
    /// See [`get_run_id`].
    pub run_id: u32,
    /// The position.
    pub position: LogPosition,
}

/// Names one attempt of a recovery. Later ones sort higher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RestartId {
    /// The epoch that the attempt introduces.
    pub epoch: u32,
    /// The recovering run. See [`get_run_id`].
    pub run_id: u32,
}

/// One source of a [`Restart`], as it answered the first round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartSource {
    /// Its number in the committee.
    pub aggregator: u8,
    /// See [`get_run_id`].
    pub run_id: u32,
    /// `None` if its disk is empty, and [`LogPosition::ALTERED`] if it is known to be old or damaged.
    pub position: Option<LogPosition>,
}

impl RestartSource {
    /// Returns the position up to which the disk holds every vote, if there is one.
    pub fn get_intact_position(&self) -> Option<LogPosition> {
        (self.position).filter(|&position| position != LogPosition::ALTERED)
    }
}

/// A recovery without a quorum of voting sources, which may have lost chosen values.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Restart {
    /// Its name.
    pub id: RestartId,
    /// Its sources, in ascending order.
    pub sources: Vec<RestartSource>,
    /// Whether it is known to have ended in a voting acceptor.
    pub is_complete: bool,
}

/// What running acceptors know of a [`Restart`] besides its record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestartAge {
    /// The restart.
    pub id: RestartId,
    /// A lower bound on the monotonic time since its first round.
    pub age: Micros,
    /// Whether a quorum of its sources voted or had intact markers, and so had lost no vote.
    pub has_markers: bool,
}

impl Restart {
    /// Returns whether [`LogPosition::shows_votes`] holds for any source.
    pub fn shows_votes(&self) -> bool {
        (self.sources.iter()).any(|source| source.position.is_some_and(LogPosition::shows_votes))
    }

    /// Returns whether the sources are distinct aggregator numbers.
    pub fn is_valid(&self) -> bool {
        let numbers = self.sources.iter().map(|source| source.aggregator);
        (numbers.chain([nilhaven_crypto::MAX_AGGREGATORS])).is_sorted_by(|left, right| left < right)
    }
}

/// The newest restarts of a committee, in ascending order.
///
/// A restart is synced on its sources together with its epoch, and every recovery merges its sources'
/// histories. Each later run of an acceptor therefore knows of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogHistory(Vec<Restart>);

impl LogHistory {
    /// Returns the restarts, oldest first.
    pub fn list_restarts(&self) -> &[Restart] {
        &self.0
    }

    /// Returns whether a received history is within the limits.
    pub fn is_valid(&self) -> bool {
        self.0.len() <= MAX_RESTARTS && self.0.iter().all(Restart::is_valid)
    }

    /// Returns whether [`LogPosition::shows_votes`] holds for any source.
    pub fn shows_votes(&self) -> bool {
        self.0.iter().any(Restart::shows_votes)
    }

    /// Adds `restart`. It replaces the earlier attempts of its recovery, which can no longer complete.
    pub fn insert_restart(&mut self, restart: &Restart) {
        let get_rank = |restart: &Restart| (restart.id.epoch, restart.is_complete);
        match (self.0.iter_mut()).find(|known| known.id.run_id == restart.id.run_id) {
            Some(known) if get_rank(known) >= get_rank(restart) => return,
            Some(known) => known.clone_from(restart),
            None => self.0.push(restart.clone()),
        }
        self.0.sort_by_key(|restart| restart.id);
        if self.0.len() > MAX_RESTARTS {
            let incomplete = (0..self.0.len()).filter(|&index| !self.0[index].is_complete);
            let has_excess = incomplete.clone().count() > MAX_INCOMPLETE_RESTARTS;
            let index = incomplete.min().filter(|_| has_excess);
            self.0.remove(index.unwrap_or(0));
        }
    }

    /// Returns whether later restarts may have displaced the restart `id`. It may have been incomplete here, since
    /// only the disk of its own node shows its end at first.
    pub fn may_have_dropped(&self, id: RestartId) -> bool {
        let incomplete = self.0.iter().filter(|restart| !restart.is_complete);
        let later_count = incomplete.filter(|restart| restart.id > id).count();
        self.0.len() == MAX_RESTARTS
            && (id < self.0[0].id || later_count >= MAX_INCOMPLETE_RESTARTS)
    }

    /// Adds every restart of `other`.
    pub fn merge(&mut self, other: &Self) {
        (other.0.iter()).for_each(|restart| self.insert_restart(restart));
    }
}
