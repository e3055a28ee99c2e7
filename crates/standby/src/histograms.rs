//! A two-sample chi-squared test on each of many byte-valued features.

/// The score above which two histograms differ. Equal distributions exceed it with probability 1e-9.
const MAX_Z_SCORE: f64 = 6.0;

#[derive(Default)]
pub(crate) struct Histograms(Vec<[u32; 256]>);

impl Histograms {
    pub fn add_sample(&mut self, features: &[u8]) {
        self.0.resize(features.len(), [0; 256]);
        for (histogram, &feature) in self.0.iter_mut().zip(features) {
            histogram[usize::from(feature)] += 1;
        }
    }

    /// Returns the index of a feature whose distribution differs. The sample counts must be close.
    pub fn find_difference(&self, other: &Self) -> Option<usize> {
        assert!(!self.0.is_empty() && self.0.len() == other.0.len());
        self.0.iter().zip(&other.0).position(|(left, right)| {
            let bins = left
                .iter()
                .zip(right)
                .filter(|(left, right)| *left + *right > 0);
            let bin_count = bins.clone().count() as f64;
            let terms = bins.map(|(&left, &right)| {
                f64::from(left.abs_diff(right)).powi(2) / f64::from(left + right)
            });
            // The Wilson-Hilferty approximation.
            let variance = 2.0 / (9.0 * bin_count);
            ((terms.sum::<f64>() / bin_count).cbrt() - 1.0 + variance) / variance.sqrt()
                > MAX_Z_SCORE
        })
    }
}
