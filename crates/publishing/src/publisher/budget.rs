//! How many changes an owner can publish: the delta's capacity and the speed of the rotation.

use crate::sizing::{Layout, Sizing};
use crate::timing::Micros;

/// Both follow from the owner's capacity alone, until its changes overflow the delta. Each
/// *doubling* then doubles both, for four times the rate of changes.
///
/// The doubling count falls only at the end of a *window*, which is one rotation at the current
/// speed. So every window costs the same bytes, and a burst costs a few windows whatever its
/// size. A steady rate keeps one count, which reveals that rate only within a factor of four.
#[derive(Default)]
pub(super) struct ChangeBudget {
    doubling_count: u32,
    window_ends_at: Micros,
    /// The most changes that a delta of the current window had.
    peak_change_count: usize,
    /// Whether only the changes during a build of all shards have needed the doublings. Many owners build at once
    /// after an upgrade, and whole windows would fill the relays (journal/measurements/two-billion-reports.md).
    is_backlog: bool,
}

impl ChangeBudget {
    /// Creates the budget of an owner that builds all shards. The doublings that its first delta needs end as
    /// the rotation removes those changes.
    pub fn for_rebuild() -> Self {
        Self {
            is_backlog: true,
            ..Self::default()
        }
    }

    /// Returns the most changes that the first delta after a build of all shards may have. With more, the owner
    /// builds them once more: a relay delays shards when it is full, but drops versions, which ends covers.
    pub fn get_max_backlog(layout: Layout) -> usize {
        2 * layout.delta_capacity
    }

    /// Returns the capacity of the delta for `change_count` changes, at most `max_delta_capacity`.
    pub fn fit_changes(
        &mut self,
        change_count: usize,
        layout: Layout,
        sizing: &Sizing,
        now: Micros,
    ) -> usize {
        self.peak_change_count = self.peak_change_count.max(change_count);
        let is_overflow = change_count > layout.delta_capacity << self.doubling_count;
        let is_first = self.window_ends_at == 0;
        self.is_backlog &= is_first || (!is_overflow && now < self.window_ends_at);
        // A quarter of the halved delta stays free for new changes.
        let fits_half = 8 * change_count <= (3 * layout.delta_capacity) << self.doubling_count;
        let is_shrinking = self.is_backlog && self.doubling_count > 0 && fits_half;
        if is_overflow || is_shrinking || now >= self.window_ends_at {
            self.doubling_count = if is_overflow {
                let factor = change_count.div_ceil(layout.delta_capacity);
                factor.next_power_of_two().ilog2()
            } else if is_shrinking {
                self.doubling_count - 1
            } else {
                self.compute_sufficient_count(layout)
            };
            self.window_ends_at = now + (sizing.rotation_period >> self.doubling_count);
            self.peak_change_count = change_count;
        }
        (layout.delta_capacity << self.doubling_count).min(sizing.max_delta_capacity)
    }

    /// Returns the lowest doubling count that has room for the rate of the window that has ended.
    fn compute_sufficient_count(&self, layout: Layout) -> u32 {
        // A short window can miss a low rate, which would then overflow at intervals that reveal it.
        let min_count = u32::from(self.doubling_count > 1);
        let has_room = |&count: &u32| {
            let expected_peak = self.peak_change_count << (self.doubling_count - count);
            expected_peak <= layout.delta_capacity << count
        };
        ((min_count..self.doubling_count).find(has_room)).unwrap_or(self.doubling_count)
    }

    /// Returns the time between two shards of the rotation.
    pub fn get_rotation_interval(&self, layout: Layout, sizing: &Sizing) -> Micros {
        ((sizing.rotation_period >> self.doubling_count) / Micros::from(layout.shard_count)).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timing::SECOND;

    const HOUR_S: usize = 3_600;

    /// Returns the entries that an owner of `token_count` tokens sends in each second after a rebuild, shards included.
    fn simulate_owner(token_count: u64, count_changes: impl Fn(usize) -> f64) -> Vec<usize> {
        let sizing = Sizing::default();
        let layout = sizing.compute_layout(token_count);
        let mut budget = ChangeBudget::for_rebuild();
        let mut shards = vec![0.0; layout.shard_count.into()];
        let (mut next_shard, mut rotated_at) = (0, 0);
        let simulate_second = |second| {
            let now = second as Micros * SECOND;
            let share = count_changes(second) / f64::from(layout.shard_count);
            shards.iter_mut().for_each(|count| *count += share);
            let change_count = shards.iter().sum::<f64>() as usize;
            let capacity = budget.fit_changes(change_count, layout, &sizing, now);
            let interval = budget.get_rotation_interval(layout, &sizing);
            if now >= rotated_at + interval {
                shards[next_shard] = 0.0;
                (next_shard, rotated_at) = ((next_shard + 1) % shards.len(), now);
            }
            capacity + layout.shard_capacity * SECOND as usize / interval as usize
        };
        (0..12 * HOUR_S).map(simulate_second).collect()
    }

    #[test]
    fn burst_costs_at_most_five_hours_of_idle_traffic_and_ends_within_an_hour() {
        for token_count in [65_536, 500_000, 20_000_000] {
            for burst_s in [1, 60] {
                let entries = simulate_owner(token_count, |second| {
                    f64::from((100..100 + burst_s).contains(&second)) * 140_000.0 / burst_s as f64
                });
                let idle = entries[0];
                let extra: usize = entries.iter().map(|count| count - idle).sum();
                assert!(extra <= 5 * HOUR_S * idle, "{token_count}: {extra}");
                assert!(
                    entries[HOUR_S / 2..]
                        .iter()
                        .all(|&count| count <= 2 * idle + 1)
                );
                assert!(entries[HOUR_S..].iter().all(|&count| count == idle));
            }
        }
    }

    /// Returns the traffic, in multiples of the idle one, of a large owner whose first delta, after the second build, still needs two doublings.
    fn simulate_backlog() -> Vec<f64> {
        let entries = simulate_owner(50_000_000, |second| f64::from(second == 0) * 50_000.0);
        let idle = entries[entries.len() - 1] as f64;
        entries.iter().map(|&count| count as f64 / idle).collect()
    }

    #[test]
    fn changes_during_a_rebuild_raise_the_traffic_only_until_they_fit() {
        let factors = simulate_backlog();
        assert!(factors[0] > 3.9);
        assert!(factors[9 * 60..].iter().all(|&factor| factor < 2.1));
        assert!(factors[17 * 60..].iter().all(|&factor| factor == 1.0));
    }

    /// With 2 billion identifiers, four times the idle traffic has filled the relays' default bandwidth.
    #[test]
    fn largest_backlog_doubles_the_traffic_only_until_it_fits() {
        let token_count = 50_000_000;
        let backlog = ChangeBudget::get_max_backlog(Sizing::default().compute_layout(token_count));
        let entries = simulate_owner(token_count, |second| {
            f64::from(second == 0) * backlog as f64
        });
        let idle = entries[entries.len() - 1];
        assert!(entries[0] > idle);
        assert!(entries.iter().all(|&count| 10 * count < 21 * idle));
        assert!(entries[21 * 60..].iter().all(|&count| count == idle));
    }

    #[test]
    #[should_panic(expected = "times the idle traffic")]
    fn known_issue_changes_during_the_second_build_multiply_the_traffic() {
        let factor = simulate_backlog().into_iter().fold(0.0, f64::max);
        assert!(
            factor < 2.1,
            "the owner sends {factor:.1} times the idle traffic"
        );
    }

    #[test]
    fn steady_rate_gives_constant_traffic() {
        for token_count in [65_536, 20_000_000] {
            for rate in [0.1, 0.4, 1.0, 3.0, 10.0, 40.0, 300.0, 1_000.0] {
                let entries = simulate_owner(token_count, |_| rate);
                let settled = &entries[4 * HOUR_S..];
                assert!(settled.iter().all(|&count| count == settled[0]), "{rate}/s");
            }
        }
    }
}
