//! Rewrites the databases, so that no file holds erased content.

use std::io;

use super::Storage;
use crate::state::applied::{State, convert_index_error};
use crate::types::runtime::wait_for_thread;

impl Storage {
    /// Rewrites the files of `state` without what it had erased at `log_index`.
    pub(crate) async fn rewrite_state(&self, state: &State, log_index: u64) -> io::Result<()> {
        // The index changes hold tokens until a checkpoint includes them and a commit prunes them.
        let checkpoint = self
            .machine
            .run_on_state(|current| current.state.open_index_snapshot(current.progress.applied));
        drop(wait_for_thread(checkpoint.await?).await?);
        let prune = self
            .machine
            .run_on_state(|current| current.state.commit([], &Vec::new(), &current.progress));
        prune.await?;
        wait_for_thread(state.index.compact_files())
            .await
            .map_err(convert_index_error)?;
        // A snapshot has only live rows. Its receiver thus erases without space for a copy.
        if state.received_index >= log_index {
            return Ok(());
        }
        state.database.rewrite_files().await
    }

    /// Rewrites the files of the log without the purged and truncated entries.
    pub(crate) async fn rewrite_log(&self) -> io::Result<()> {
        self.log.database.rows.rewrite_files().await
    }
}
