//! A member node's files as a holder.

use super::StandbyMember;
use crate::holder::mirror::{DiskBatch, DiskMirror, PayloadFile, decode_file};
use crate::timing::{Micros, URGENT_INVENTORY_DELAY};

impl StandbyMember {
    /// Makes this node keep what it holds on disk. The driver calls it before any frame, passes each
    /// existing file to [`Self::load_file`], and then calls [`Self::finish_loading`]. Frames may arrive meanwhile.
    pub fn start_loading(&mut self) {
        self.mirror = Some(DiskMirror::default());
    }

    /// Loads a file, which may be old or corrupt. One that this node must not hold is deleted.
    pub fn load_file(&mut self, file: PayloadFile, contents: &[u8], now: Micros) {
        let Some(mirror) = &mut self.mirror else {
            return;
        };
        let key = decode_file(contents).and_then(|payload| {
            let key = (payload.header.owner, payload.header.id);
            (self.holder.load_payload(payload, &mut self.context, now)).then_some(key)
        });
        mirror.add_loaded_file(file, key);
    }

    /// Ends [`Self::start_loading`].
    pub fn finish_loading(&mut self, now: Micros) {
        if let Some(mirror) = &mut self.mirror {
            mirror.is_loaded = true;
        }
        self.are_holdings_due = true;
        self.next_inventory_at = self.next_inventory_at.min(now + URGENT_INVENTORY_DELAY);
        self.advance_plan_check(now);
    }

    pub(super) fn is_loading(&self) -> bool {
        self.mirror.as_ref().is_some_and(|mirror| !mirror.is_loaded)
    }

    /// Returns the next changes of the files. There is no further result before [`Self::handle_disk_result`].
    pub fn poll_disk_batch(&mut self, now: Micros) -> Option<DiskBatch> {
        self.mirror.as_mut()?.poll_batch(&self.holder, now)
    }

    /// Handles the end of a batch. After a failure, any part of it may have taken effect.
    pub fn handle_disk_result(&mut self, is_durable: bool, now: Micros) {
        if let Some(mirror) = &mut self.mirror {
            mirror.finish_batch(is_durable, now);
        }
        self.send_due_receipts(now);
    }

    /// Returns whether a batch has failed, and nothing has been written since.
    pub fn is_disk_failing(&self) -> bool {
        self.mirror.as_ref().is_some_and(DiskMirror::is_failing)
    }

    /// Makes the next [`Self::poll_disk_batch`] compare the files with the memory.
    pub(super) fn schedule_disk_comparison(&mut self) {
        if let Some(mirror) = &mut self.mirror {
            mirror.is_comparison_due = true;
        }
    }

    pub(super) fn send_due_receipts(&mut self, now: Micros) {
        while let Some(mirror) = &mut self.mirror
            && let Some(receipt) = mirror.pop_receipt(&self.holder, now)
        {
            (self.context.outbox).push_frame(receipt.destination, receipt.frame);
        }
    }
}
