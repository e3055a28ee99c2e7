//! A timer for operations of microseconds on a machine with other load.

use std::hint::black_box;
use std::time::{Duration, Instant};

const SAMPLE_COUNT: usize = 101;
const SAMPLE_DURATION: Duration = Duration::from_micros(500);

/// Prints the minimum and the median time of `operation`, divided by `item_count`.
pub fn print_timing<T>(name: &str, item_count: usize, mut operation: impl FnMut() -> T) {
    let mut time_iterations = |iteration_count: u32| {
        let start = Instant::now();
        for _ in 0..iteration_count {
            black_box(operation());
        }
        start.elapsed()
    };
    let mut iteration_count = 1;
    while time_iterations(iteration_count) < SAMPLE_DURATION {
        iteration_count *= 2;
    }
    let mut samples: Vec<Duration> = (0..SAMPLE_COUNT)
        .map(|_| time_iterations(iteration_count))
        .collect();
    samples.sort();
    let [minimum_us, median_us] = [0, SAMPLE_COUNT / 2].map(|index| {
        samples[index].as_secs_f64() * 1e6 / f64::from(iteration_count) / item_count as f64
    });
    println!("{name:<58} min {minimum_us:>9.3} us   median {median_us:>9.3} us");
}
