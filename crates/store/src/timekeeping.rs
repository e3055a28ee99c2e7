//! The leader's steps that keep expiry and decay at the time of the store's clock.

use std::sync::Arc;

use nilhaven_scoring::{ScorerSettings, convert_to_unix_day};

use crate::node::Node;
use crate::raft_types::Operation;
use crate::replica::Replica;

/// How long after midnight a shard may have the previous day: two rotations of the shards.
const MAX_SHARD_LAG_MS: i64 = 2 * 3_600_000;

/// Commits empty commands while expiry is due or the logged day is outdated.
pub(crate) async fn log_clock(node: &Node, replica: &Replica) {
    loop {
        let command = replica.create_command(node, Arc::default());
        let is_needed = replica.storage.machine.inspect_progress(|progress| {
            command.unix_time_ms.is_some_and(|time_ms| {
                progress.is_expiry_due(time_ms) || progress.is_day_outdated(time_ms)
            })
        });
        // Without the lease check, an isolated leader would add an entry on every pass.
        if !is_needed
            || node.lease.read_state(|_| ()).is_err()
            || replica.raft.client_write(command).await.is_err()
        {
            return;
        }
    }
}

/// Discards the shards if one has decayed levels of a day that their rotation does not explain:
/// it was built under a wrong clock, or before a long outage. The publisher then builds new ones.
pub(crate) async fn discard_misdated_shards(node: &Node, replica: &Replica) {
    let current = replica.storage.machine.get_current();
    let scorer = current.progress.scorer.as_ref();
    let Some(time_ms) = node.get_unix_time_ms().filter(|&time_ms| {
        scorer.is_some_and(ScorerSettings::depends_on_day)
            && !current.progress.is_day_outdated(time_ms)
    }) else {
        return;
    };
    let earliest_day = convert_to_unix_day(time_ms.saturating_sub(MAX_SHARD_LAG_MS).max(0) as u64);
    // The read waits for any transaction, so it must not run on the store's thread.
    let find_misdated = move || {
        current.state.read_shards(|shards, progress| {
            let mut days = shards.builds.values().map(|build| build.unix_day);
            days.find(|day| !(earliest_day..=progress.unix_day).contains(day))
        })?
    };
    if let Ok(Some(shard_unix_day)) = tokio::task::spawn_blocking(find_misdated).await
        && node.has_lease()
        && (replica
            .commit_operation(node, Operation::DiscardShards)
            .await)
            .is_ok()
    {
        tracing::info!(
            shard_unix_day,
            "discarded standby shards with the levels of another day"
        );
    }
}
