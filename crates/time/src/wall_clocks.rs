//! Combines the wall clocks of several organizations, so that no single one decides.

use crate::{MAX_CLOCK_DIFFERENCE_MS, is_same_time};

/// One reading of the wall clocks at a member node, in Unix milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct WallClocks {
    /// The result of [`select_agreed_time`].
    pub agreed_ms: u64,
    /// The node's own clock.
    pub local_ms: u64,
}

impl WallClocks {
    pub(crate) fn is_local_clock_agreeing(self) -> bool {
        is_same_time(self.agreed_ms, self.local_ms)
    }
}

/// Returns the `rank`-th smallest of `values`, counting from 1.
pub fn select_smallest(values: impl Iterator<Item = u64>, rank: usize) -> Option<u64> {
    let mut values: smallvec::SmallVec<[u64; 8]> = values.collect();
    values.sort_unstable();
    values.get(rank.checked_sub(1)?).copied()
}

/// The two middle readings of several wall clocks, which are one reading if the count is odd. The true
/// time is between them if half of the clocks are right. Only `earliest_ms` may expire a value.
#[derive(Clone, Copy, Debug)]
pub struct MedianClocks {
    /// The lower median.
    pub earliest_ms: u64,
    /// The upper median.
    pub latest_ms: u64,
}

impl From<u64> for MedianClocks {
    fn from(unix_ms: u64) -> Self {
        Self {
            earliest_ms: unix_ms,
            latest_ms: unix_ms,
        }
    }
}

/// Returns the medians of wall clock `readings`, if there are at least `minimum_count`.
pub fn select_median_clock(
    readings: impl Iterator<Item = u64> + Clone,
    minimum_count: usize,
) -> Option<MedianClocks> {
    let count = readings.clone().count();
    (count >= minimum_count).then_some(MedianClocks {
        earliest_ms: select_smallest(readings.clone(), count.div_ceil(2))?,
        latest_ms: select_smallest(readings, count / 2 + 1)?,
    })
}

/// Returns the median of `local_ms` and at least `minimum_count` `sorted_readings`.
///
/// The local clock is overruled only by all of the readings. If some of them support it against the
/// median, several clocks are wrong, and the result is `None`.
pub fn select_agreed_time(
    local_ms: u64,
    sorted_readings: &[u64],
    minimum_count: usize,
) -> Option<u64> {
    let clocks = sorted_readings.iter().copied().chain([local_ms]);
    let median_ms = select_median_clock(clocks, minimum_count + 1)?.earliest_ms;
    let bounded_ms = local_ms.clamp(*sorted_readings.first()?, *sorted_readings.last()?);
    (median_ms.abs_diff(bounded_ms) <= MAX_CLOCK_DIFFERENCE_MS).then(|| median_ms.min(bounded_ms))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: u64 = 1_800_000_000_000;

    #[test]
    fn agreed_time_tolerates_one_wrong_clock_and_never_overrules_two_right_ones() {
        for (aggregator_count, threshold) in [(3, 2), (5, 3), (7, 4)] {
            for heard_count in 0..=aggregator_count {
                // Each base-3 digit makes one clock a day behind, right or a day ahead.
                for errors in 0..3_u64.pow(heard_count + 1) {
                    let read_clock =
                        |index| TRUE_MS + errors / 3_u64.pow(index) % 3 * 86_400_000 - 86_400_000;
                    let mut readings = Vec::from_iter((1..=heard_count).map(read_clock));
                    readings.sort_unstable();
                    let local_ms = read_clock(0);
                    let agreed_ms = select_agreed_time(local_ms, &readings, threshold);
                    let wrong_count = (0..=heard_count)
                        .filter(|&index| read_clock(index) != TRUE_MS)
                        .count();
                    let is_expected = if readings.len() < threshold {
                        agreed_ms.is_none()
                    } else if wrong_count <= 1 {
                        agreed_ms == Some(TRUE_MS)
                    } else if local_ms == TRUE_MS && readings.contains(&TRUE_MS) {
                        agreed_ms.is_none_or(|agreed_ms| agreed_ms == TRUE_MS)
                    } else {
                        true
                    };
                    assert!(is_expected, "{local_ms} {readings:?} gave {agreed_ms:?}");
                }
            }
        }
    }
}
