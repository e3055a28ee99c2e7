//! How many changes an owner can publish: the delta's capacity and the speed of the rotation.

use crate::sizing::{Layout, Sizing};
use crate::timing::Micros;

/// Both follow from the owner's capacity alone, until its changes overflow the delta. Each
/// *doubling* then doubles both, for four times the rate of changes, and lasts a rotation period.
#[derive(Default)]
pub(super) struct ChangeBudget {
    doubling_count: u32,
    shrink_at: Micros,
}

impl ChangeBudget {
    /// Returns the capacity of the delta for `change_count` changes, at most `max_delta_capacity`.
    pub fn fit_changes(
        &mut self,
        change_count: usize,
        layout: Layout,
        sizing: &Sizing,
        now: Micros,
    ) -> usize {
        if now >= self.shrink_at {
            self.doubling_count = self.doubling_count.saturating_sub(1);
            self.shrink_at = now + sizing.rotation_period;
        }
        while change_count > layout.delta_capacity << self.doubling_count {
            self.doubling_count += 1;
        }
        let capacity = layout.delta_capacity << self.doubling_count;
        if change_count > capacity / 4 {
            self.shrink_at = now + sizing.rotation_period;
        }
        capacity.min(sizing.max_delta_capacity)
    }

    /// Returns the time between two shards of the rotation.
    pub fn get_rotation_interval(&self, layout: Layout, sizing: &Sizing) -> Micros {
        ((sizing.rotation_period >> self.doubling_count) / Micros::from(layout.shard_count)).max(1)
    }
}
