//! The leader's steps that keep expiry and decay at the time of the store's clock.

use std::sync::Arc;

use futures::future::try_join_all;

use crate::replication::expiry_check::{check_expiry, is_valid_at};
use crate::replication::node::Node;
use crate::replication::replica::Replica;
use crate::state::operations::Operation;
use crate::types::runtime::spawn_blocking;

/// Commands in flight while more reports are due than one command expires.
const MAX_PIPELINED_COMMANDS: usize = 16;
/// The same while lookups do not wait for those reports. Leases and saves do wait for the commands.
const MAX_BACKGROUND_COMMANDS: usize = 2;

/// Discards the shards while expiry is uncertain, which makes the publisher withdraw the member.
pub(crate) async fn discard_uncertain_shards(node: &Node, replica: &Replica) {
    // The leader may just have expired what was overdue.
    check_expiry(node, replica);
    // A leader without relays cannot withdraw, and its successor may know the time.
    if !node.expiry_check.is_failure_lasting()
        || !node.has_relay_majority()
        || !node.is_up_to_date()
    {
        return;
    }
    let state = replica.storage.machine.get_current().state;
    let has_shards = move || state.read_shards(|shards, _| !shards.builds.is_empty());
    if let Ok(Some(true)) = spawn_blocking(has_shards).await
        && (replica
            .commit_operation(node, Operation::DiscardShards)
            .await)
            .is_ok()
    {
        tracing::warn!("discarded the standby shards, because it is uncertain which reports count");
    }
}

/// Commits empty commands while a cursor is to move or the logged day is outdated.
pub(crate) async fn log_clock(node: &Node, replica: &Replica) {
    let machine = &replica.storage.machine;
    let lacks_look_ahead = machine.inspect_progress(|progress| progress.look_ahead.is_none());
    if lacks_look_ahead && node.has_lease() && node.history.is_current() {
        let _ = replica
            .commit_operation(node, Operation::StartLookAhead)
            .await;
    }
    let mut command_count = 1;
    loop {
        let command = replica.create_command(node, Arc::default());
        // Only a command ends a backlog, even if the clock has been corrected so that nothing is due.
        let has_backlog = machine.get_current().state.has_expiry_backlog();
        let is_needed = machine.inspect_progress(|progress| {
            command.unix_time_ms.is_some_and(|time_ms| {
                has_backlog
                    || progress.is_expiry_due(time_ms)
                    || progress.is_look_ahead_due(time_ms)
                    || progress.is_day_outdated(time_ms)
            })
        });
        // Without the lease check, an isolated leader would add an entry on every pass.
        if !is_needed || !node.has_lease() || !node.history.is_current() {
            return;
        }
        let writes = (0..command_count).map(|_| replica.propose_command(command.clone()));
        if try_join_all(writes).await.is_err() {
            return;
        }
        let are_lookups_waiting = machine.inspect_progress(|progress| {
            (command.unix_time_ms).is_some_and(|time_ms| !is_valid_at(progress, time_ms, 0))
        }) || node.expiry_check.is_failing();
        command_count = match are_lookups_waiting {
            true => MAX_PIPELINED_COMMANDS.min(command_count * 2),
            false => MAX_BACKGROUND_COMMANDS,
        };
        // A backlog that fills the pipeline may last, and only a discard survives a restart.
        if command_count == MAX_PIPELINED_COMMANDS {
            check_expiry(node, replica);
            node.expiry_check.skip_discard_delay();
        }
        // A backlog can outlast every pass of the maintenance, and the shards still have its reports.
        discard_uncertain_shards(node, replica).await;
    }
}
