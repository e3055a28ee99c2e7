//! Tests statistically that no operation's time depends on a secret, on every supported backend.
//!
//! The method is that of Reparaz, Balasch and Verbauwhede, "Dude, is my code constant time?": time a
//! fixed secret and random secrets in random order, and compare them with Welch's t-test. Unlike
//! Valgrind, it covers AVX-512 and instructions whose latency depends on their operands.

use std::hint::black_box;
use std::process::ExitCode;
use std::time::Instant;

use curve25519_dalek::Scalar;
use nilhaven_curve::{Backend, Point};

const SAMPLE_COUNT: usize = 40_000;
/// Inputs are prepared in batches, so that preparation does not affect the following sample.
const BATCH_LENGTH: usize = 100;
/// Each test is repeated on these fractions of the samples, those nearest to their batch's median.
const KEPT_FRACTIONS: [f64; 4] = [0.3, 0.6, 0.9, 0.99];
const T_THRESHOLD: f64 = 5.0;

/// Returns the mean of the times in `class`, and the variance of that mean.
fn estimate_mean(samples: &[(f64, bool)], class: bool) -> (f64, f64) {
    let times = Vec::from_iter(
        samples
            .iter()
            .filter(|sample| sample.1 == class)
            .map(|sample| sample.0),
    );
    let count = times.len() as f64;
    let mean = times.iter().sum::<f64>() / count;
    let squared_error: f64 = times.iter().map(|time| (time - mean).powi(2)).sum();
    (mean, squared_error / (count - 1.0) / count)
}

/// Returns the largest |t| between inputs prepared from zero bytes and from random bytes.
fn measure_leakage<T, R>(
    prepare_input: impl Fn([u8; 64]) -> T,
    operation: impl Fn(&T) -> R,
) -> f64 {
    let mut samples = Vec::with_capacity(SAMPLE_COUNT);
    while samples.len() < SAMPLE_COUNT {
        let classes: [bool; BATCH_LENGTH] = rand::random();
        let inputs = classes
            .map(|is_random| prepare_input(if is_random { rand::random() } else { [0; 64] }));
        for (input, class) in inputs.iter().zip(classes) {
            let start = Instant::now();
            black_box(operation(black_box(input)));
            samples.push((start.elapsed().as_secs_f64(), class));
        }
        // Other load changes the processor's speed slowly, so each time is relative to its batch.
        let batch = samples.last_chunk_mut::<BATCH_LENGTH>().unwrap();
        batch.sort_by(|left, right| left.0.total_cmp(&right.0));
        let median = batch[BATCH_LENGTH / 2].0;
        batch.iter_mut().for_each(|sample| sample.0 -= median);
    }
    samples.sort_by(|left, right| left.0.abs().total_cmp(&right.0.abs()));
    let statistics = KEPT_FRACTIONS.map(|fraction| {
        let kept = &samples[..(fraction * SAMPLE_COUNT as f64) as usize];
        let [fixed, random] = [false, true].map(|class| estimate_mean(kept, class));
        (fixed.0 - random.0).abs() / (fixed.1 + random.1).sqrt()
    });
    statistics.into_iter().fold(0.0, f64::max)
}

/// Prints the results of `backend`. Returns whether only the control leaks.
fn check_backend(backend: Backend) -> bool {
    let create_scalar = |bytes| Scalar::from_bytes_mod_order_wide(&bytes);
    let create_point = |bytes| [backend.derive_points(&[bytes])[0]];
    let create_weight = |bytes: [u8; 64]| [u64::from_le_bytes(bytes.as_chunks().0[0])];
    let points: [Point; 1] = create_point(rand::random());
    let table = backend.create_table(&points[0]);
    let results = [
        (
            "multiply_points",
            measure_leakage(create_scalar, |scalar| {
                backend.multiply_points(&points, scalar)
            }),
        ),
        (
            "multiply_base",
            measure_leakage(create_scalar, |scalar| {
                backend.multiply_base(&table, &[*scalar])
            }),
        ),
        (
            "compute_weighted_sum",
            measure_leakage(create_weight, |weights| {
                backend.compute_weighted_sum(&points, weights)
            }),
        ),
        (
            "derive_points",
            measure_leakage(|bytes| [bytes], |inputs| backend.derive_points(inputs)),
        ),
        (
            "add_points",
            measure_leakage(create_point, |secret| backend.add_points(secret, &points)),
        ),
        (
            "encode_points",
            measure_leakage(create_point, |secret| {
                backend.encode_points(secret, &mut |bytes| bytes.fill(1))
            }),
        ),
        (
            "compress_doubled",
            measure_leakage(create_point, |secret| backend.compress_doubled(secret)),
        ),
    ];
    // The control leaks one bit of the scalar, through one more addition among 330 group operations.
    let control = measure_leakage(create_scalar, |scalar| {
        let products = backend.multiply_points(&points, scalar);
        if scalar[0] & 1 == 1 {
            backend.add_points(&products, &points)
        } else {
            products
        }
    });
    for (name, statistic) in results.into_iter().chain([("control", control)]) {
        println!("{:<12} {name:<21} |t| = {statistic:.1}", backend.name());
    }
    control > T_THRESHOLD
        && results
            .iter()
            .all(|(_, statistic)| *statistic < T_THRESHOLD)
}

fn main() -> ExitCode {
    let backends = Backend::list_supported().into_iter();
    let failure_count = backends.filter(|&backend| !check_backend(backend)).count();
    println!("{failure_count} backends failed: |t| must exceed {T_THRESHOLD} for the control only");
    ExitCode::from(u8::from(failure_count > 0))
}
