//! Notices that the acceptor's disk has stalled, and that it has resumed.

use std::io;

use super::registers::Registers;
use crate::decision_store::{DecisionStore, Sequence};
use crate::time::{Micros, SECOND};

/// How long a write may wait for its sync before the disk counts as stalled.
const SYNC_TIMEOUT: Micros = 2 * SECOND;

#[derive(Default)]
pub(super) struct SyncMonitor {
    /// Set by a write that exceeds [`SYNC_TIMEOUT`], and cleared by one that does not.
    pub is_stalled: bool,
    /// The write that is being timed, with its deadline. That is `None` once it has passed.
    timed_write: Option<(Sequence, Option<Micros>)>,
}

impl SyncMonitor {
    /// Times the writes of `registers`. A stalled acceptor casts no votes, so this writes in their place.
    pub fn poll<S: DecisionStore>(
        &mut self,
        registers: &mut Registers<S>,
        synced_sequence: Sequence,
        now: Micros,
    ) -> io::Result<()> {
        if let Some((sequence, deadline)) = &mut self.timed_write {
            if *sequence > synced_sequence {
                self.is_stalled |= deadline.take_if(|deadline| now >= *deadline).is_some();
                return Ok(());
            }
            self.is_stalled = deadline.is_none();
        }
        if self.is_stalled {
            registers.last_sequence = registers.store.write_marks(registers.store.get_marks())?;
        }
        self.timed_write = (registers.last_sequence > synced_sequence)
            .then_some((registers.last_sequence, Some(now + SYNC_TIMEOUT)));
        Ok(())
    }
}
