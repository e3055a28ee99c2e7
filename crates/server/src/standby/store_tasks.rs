//! Executes a publisher's requests on the report store.

use std::collections::BTreeMap;

use anyhow::Context as _;
use nilhaven_publishing::{
    BuiltShard, Changes, LeaderTerm, LogPosition, PayloadId, ShardBuild, StoreReply, StoreRequest,
    Witness,
};
use nilhaven_standby::LevelChange;
use nilhaven_store::{ShardScan, Store, StoreError};
use tokio::sync::oneshot;
use tokio::task::JoinSet;

use crate::thread_pools::spawn_bulk_work;

pub fn convert_position(position: nilhaven_store::LogPosition) -> LogPosition {
    LogPosition {
        term: LeaderTerm {
            epoch: position.epoch,
            number: position.term,
            leader: position.leader,
        },
        index: position.index,
    }
}

/// Logs a failure of `operation`, which the publisher will repeat.
fn log_failure<T>(operation: &str, result: Result<T, impl std::fmt::Display>) -> Option<T> {
    (result.inspect_err(|error| tracing::info!(operation, %error, "a publishing step failed"))).ok()
}

/// The outstanding requests of one leader term.
pub struct StoreTasks {
    store: Store,
    tasks: JoinSet<(StoreReply, Option<(PayloadId, ShardScan)>)>,
    /// The scans of the shards that are built and not yet committed.
    scans: BTreeMap<PayloadId, ShardScan>,
}

impl StoreTasks {
    pub fn new(store: Store) -> Self {
        Self {
            store,
            tasks: JoinSet::new(),
            scans: BTreeMap::new(),
        }
    }

    /// Returns the term in which this node may publish, and the witness for its next minimum.
    pub fn get_leadership(&self) -> Option<(LeaderTerm, Witness)> {
        let term = convert_position(self.store.get_leader_position()?).term;
        let nilhaven_store::Witness {
            epoch,
            leader,
            index,
        } = self.store.get_leader_witness()?;
        Some((
            term,
            Witness {
                epoch,
                leader,
                index,
            },
        ))
    }

    pub fn is_day_known(&self) -> bool {
        self.store.get_time().has_level_day()
    }

    pub fn count_level_changes(&self) -> usize {
        self.store.count_level_changes()
    }

    pub fn cancel_requests(&mut self) {
        *self = Self::new(self.store.clone());
    }

    pub fn start_request(&mut self, request: StoreRequest) {
        let store = self.store.clone();
        match request {
            StoreRequest::ReadChanges { limit } => self.spawn_task(async move {
                if !store.get_time().has_level_day() {
                    return StoreReply::UnknownDay;
                }
                let changes = match store.read_changes(limit).await {
                    // This can last for hours, and the node's status names it.
                    Err(StoreError::UnknownLevels) => return StoreReply::UnknownLevels,
                    result => log_failure("read_changes", result),
                };
                StoreReply::ReadChanges(changes.map(convert_changes))
            }),
            StoreRequest::BuildShard(build) => drop(self.tasks.spawn(async move {
                let id = build.id;
                let result = match build_shard(&store, build).await {
                    // As above.
                    Err(error)
                        if matches!(error.downcast_ref(), Some(StoreError::UnknownLevels)) =>
                    {
                        None
                    }
                    result => log_failure("build_shard", result),
                };
                let (shard, scan) = result.unzip();
                (StoreReply::BuildShard(id, shard), Some(id).zip(scan))
            })),
            StoreRequest::CommitShard { id, label } => {
                let scan = self
                    .scans
                    .remove(&id)
                    .expect("only a built shard is committed");
                self.spawn_task(async move {
                    let result = store.commit_shard(&scan, label.to_vec()).await;
                    StoreReply::CommitShard(id, log_failure("commit_shard", result) == Some(true))
                });
            }
            StoreRequest::DiscardShard(id) => drop(self.scans.remove(&id)),
            StoreRequest::ClearLabels => drop(tokio::spawn(async move {
                log_failure("discard_shards", store.discard_shards().await)
            })),
            StoreRequest::AdvanceEpoch(term) => self.spawn_task(async move {
                log_failure("advance_epoch", advance_epoch(&store, term).await);
                StoreReply::AdvanceEpoch
            }),
        }
    }

    fn spawn_task(&mut self, task: impl Future<Output = StoreReply> + Send + 'static) {
        self.tasks.spawn(async move { (task.await, None) });
    }

    /// Returns `None` if no request is outstanding. Cancelling it loses no reply.
    pub async fn wait_for_reply(&mut self) -> Option<StoreReply> {
        let (reply, scan) = (self.tasks.join_next().await?).expect("no store task panics");
        self.scans.extend(scan);
        Some(reply)
    }
}

async fn advance_epoch(store: &Store, term: LeaderTerm) -> Result<(), StoreError> {
    let mut position = store.confirm_leadership().await?;
    position.epoch = position.epoch.max(term.epoch);
    store.advance_past(position).await
}

async fn build_shard(
    store: &Store,
    build: Box<ShardBuild>,
) -> anyhow::Result<(BuiltShard, ShardScan)> {
    let scan = store.begin_shard(build.buckets.clone()).await?;
    metrics::counter!("nilhaven_standby_shard_builds_total").increment(1);
    let read_levels = move || (scan.read_levels(), scan);
    let build_table = move |(levels, scan): (Option<Vec<_>>, _)| {
        let levels = levels.context("the scan was cancelled")?;
        Ok((build.build_shard(&levels)?, scan))
    };
    read_then_compute(read_levels, build_table).await?
}

/// Runs only `compute` as bulk work. `read` holds locks that the store's writes need, which a thread
/// that is paused or has a low priority would keep for seconds on a busy machine.
async fn read_then_compute<I: Send + 'static, T: Send + 'static>(
    read: impl FnOnce() -> I + Send + 'static,
    compute: impl FnOnce(I) -> T + Send + 'static,
) -> anyhow::Result<T> {
    let input = tokio::task::spawn_blocking(read).await?;
    let (sender, receiver) = oneshot::channel();
    spawn_bulk_work(|| compute(input), |output| drop(sender.send(output)));
    Ok(receiver.await?)
}

fn convert_changes(view: nilhaven_store::Changes) -> Changes {
    let convert_change = |(token, base_levels, levels)| LevelChange {
        token,
        base_levels,
        levels,
    };
    Changes {
        position: convert_position(view.position),
        token_count: view.token_count,
        outdated_shards: view.outdated_shards,
        shards: (view.shards.into_iter())
            .map(|(buckets, label)| (buckets, label.and_then(|label| label.try_into().ok())))
            .collect(),
        unix_days: view.unix_days,
        is_scheduling: view.is_scheduling,
        max_report_age_days: view.max_report_age_days,
        changes: (view.changes).map(|changes| changes.into_iter().map(convert_change).collect()),
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::getpriority_process;

    use super::*;

    #[tokio::test]
    async fn store_is_read_at_the_priority_of_its_writes() {
        let read_niceness = || getpriority_process(None).unwrap();
        let add_thread_name =
            |niceness| (niceness, std::thread::current().name().map(str::to_owned));
        let result = read_then_compute(read_niceness, add_thread_name).await;
        assert_eq!(result.unwrap(), (read_niceness(), Some("bulk".to_owned())));
    }
}
