//! Finds the highest query rate that a cluster sustains.

use crate::QueryFigures;

/// The share of queries that must get a verdict within the deadline.
const MIN_VERDICT_FRACTION: f64 = 0.999;
/// The search ends once a failed rate is at most this factor above a sustained one.
const RESOLUTION: f64 = 1.05;

/// A bisection over a range of rates. It tries the lower end first, and the upper end only if no other rate failed.
#[derive(Clone, Debug)]
pub struct RateSearch {
    low_rate: f64,
    high_rate: f64,
    min_mean_responders: f64,
    sustained_rate: Option<f64>,
    failed_rate: Option<f64>,
}

impl RateSearch {
    /// A rate is sustained if 99.9% of queries get a verdict in time, over `min_mean_responders` on average.
    pub fn new([low_rate, high_rate]: [f64; 2], min_mean_responders: f64) -> Self {
        Self {
            low_rate,
            high_rate,
            min_mean_responders,
            sustained_rate: None,
            failed_rate: None,
        }
    }

    /// Returns the rate of the next run, or `None` if the search is over.
    pub fn select_next_rate(&self) -> Option<f64> {
        let Some(lower) = self.sustained_rate else {
            return self.failed_rate.is_none().then_some(self.low_rate);
        };
        let upper = self.failed_rate.unwrap_or(self.high_rate);
        let middle = (lower * upper).sqrt().round();
        if upper > lower * RESOLUTION && lower < middle && middle < upper {
            return Some(middle);
        }
        (self.failed_rate.is_none() && lower < upper).then_some(upper)
    }

    /// Records the run at `rate`, which [`Self::select_next_rate`] returned.
    pub fn record_run(&mut self, rate: f64, figures: &QueryFigures) {
        if figures.verdict_fraction >= MIN_VERDICT_FRACTION
            && figures.mean_responders >= self.min_mean_responders
        {
            self.sustained_rate = Some(rate);
        } else {
            self.failed_rate = Some(rate);
        }
    }

    /// Returns the highest rate that was sustained so far.
    pub fn get_sustained_rate(&self) -> Option<f64> {
        self.sustained_rate
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Searches a cluster that loses verdicts above `verdict_limit`, and responders above `responder_limit`.
    fn search_cluster(verdict_limit: f64, responder_limit: f64) -> Option<f64> {
        let mut search = RateSearch::new([12_000.0, 96_000.0], 33.0);
        for _ in 0..9 {
            let Some(rate) = search.select_next_rate() else {
                return search.get_sustained_rate();
            };
            let figures = QueryFigures {
                verdict_fraction: if rate <= verdict_limit { 0.999 } else { 0.998 },
                mean_responders: if rate <= responder_limit { 33.0 } else { 32.9 },
                ..Default::default()
            };
            search.record_run(rate, &figures);
        }
        panic!("the search needs more than 8 runs");
    }

    #[test]
    fn result_is_just_below_the_lower_of_the_two_limits() {
        for limit in [12_000.0, 12_900.0, 40_000.0, 95_000.0] {
            for rate in [search_cluster(limit, 1e6), search_cluster(1e6, limit)] {
                assert!(
                    (limit / RESOLUTION..=limit).contains(&rate.unwrap()),
                    "{rate:?} for {limit}"
                );
            }
        }
    }

    #[test]
    fn limit_outside_the_range_ends_the_search() {
        assert_eq!(search_cluster(11_999.0, 1e6), None);
        assert_eq!(search_cluster(1e6, 1e6), Some(96_000.0));
    }
}
