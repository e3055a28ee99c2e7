//! Measures the index: `cargo run --release -p nilhaven-index --example index_bench -- --entries 50000000`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use nilhaven_crypto::Token;
use nilhaven_index::{Features, Index};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustix::fs::{Advice, fadvise};

type Result<T = ()> = std::result::Result<T, Box<dyn std::error::Error>>;

const BATCH_SIZE: usize = 64;
/// Reading this much evicts the index from the private caches and the TLB.
const EVICTION_BYTES: usize = 32 << 20;

#[derive(Parser)]
struct Arguments {
    /// Parent of the temporary index directory.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// Entries to build and load.
    #[arg(long, default_value_t = 50_000_000)]
    entries: u64,
    /// Entries to insert afterwards, in percent, while another thread reads. 10 resizes every shard.
    #[arg(long, default_value_t = 10)]
    growth_percent: u64,
}

fn create_entry(number: u64) -> (Token, Features) {
    (
        Token(u128::from(number).to_le_bytes()),
        Features::from_parts(1, 1, 0, number as u16),
    )
}

/// Times and checks one batch of lookups among the first `entry_count` entries.
fn measure_batch<const SIZE: usize>(
    index: &Index,
    entry_count: u64,
    match_fraction: f64,
    rng: &mut Xoshiro256PlusPlus,
) -> Duration {
    let cases: [_; SIZE] = std::array::from_fn(|_| {
        let is_match = rng.random_bool(match_fraction);
        let (token, features) =
            create_entry(rng.random_range(0..entry_count) | u64::from(!is_match) << 63);
        (token, is_match.then_some(features))
    });
    let tokens = cases.map(|(token, _)| token);
    let mut output = [None; SIZE];
    let started_at = Instant::now();
    index.lookup_all(&tokens, &mut output);
    let elapsed = started_at.elapsed();
    assert_eq!(output, cases.map(|(_, features)| features));
    elapsed
}

fn get_percentile(samples: &mut [Duration], rank: f64) -> Duration {
    *samples
        .select_nth_unstable(((samples.len() - 1) as f64 * rank) as usize)
        .1
}

fn read_status_bytes(key: &str) -> Result<f64> {
    let status = fs::read_to_string("/proc/self/status")?;
    let value = status
        .lines()
        .find_map(|line| line.strip_prefix(key))
        .ok_or("no such status key")?;
    Ok(value.trim_end_matches("kB").trim().parse::<f64>()? * 1024.0)
}

fn print_usage(index: &Index, directory: &Path) -> Result {
    let disk_bytes: u64 = fs::read_dir(directory)?
        .filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len()))
        .sum();
    let [tables, peak, disk] = [
        index.memory_bytes() as f64,
        read_status_bytes("VmHWM:")?,
        disk_bytes as f64,
    ]
    .map(|bytes| bytes / index.len() as f64);
    println!("bytes per entry: tables {tables:.1}, peak resident {peak:.1}, disk {disk:.1}");
    Ok(())
}

fn measure_lookups(index: &Index, entry_count: u64) {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut samples = [0.0, 0.5, 1.0].map(|match_fraction| (match_fraction, Vec::new()));
    for _ in 0..20_000 {
        for (match_fraction, samples) in &mut samples {
            samples.push(measure_batch::<BATCH_SIZE>(
                index,
                entry_count,
                *match_fraction,
                &mut rng,
            ));
        }
    }
    for (match_fraction, samples) in &mut samples {
        let median_ns = get_percentile(samples, 0.5).as_nanos() as f64 / BATCH_SIZE as f64;
        println!("lookup, match fraction {match_fraction}: median {median_ns:.2} ns per token");
    }
}

/// Measures batches as a member node sees them: 2% matches, with other work in between.
fn measure_cold_lookups<const SIZE: usize>(index: &Index, entry_count: u64) {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(SIZE as u64);
    let other_data = vec![1_u8; EVICTION_BYTES];
    let mut samples = Vec::new();
    for _ in 0..1_000 {
        std::hint::black_box(other_data.iter().step_by(5 * 64).max());
        samples.push(measure_batch::<SIZE>(index, entry_count, 0.02, &mut rng));
    }
    let median_ns = get_percentile(&mut samples, 0.5).as_nanos() / SIZE as u128;
    println!("lookup, cold caches, batches of {SIZE}: median {median_ns} ns per token");
}

/// Opens the index, and measures how late a thread that wakes every millisecond is meanwhile.
fn measure_open(directory: &Path, page_cache: &str) -> Result<Index> {
    const INTERVAL: Duration = Duration::from_millis(1);
    thread::scope(|scope| {
        let (started_at, mut delays) = (Instant::now(), vec![Duration::ZERO]);
        let loader = scope.spawn(|| Index::open(directory));
        while !loader.is_finished() {
            let due_at = Instant::now() + INTERVAL;
            thread::sleep(INTERVAL);
            delays.push(due_at.elapsed());
        }
        let [p90, p99, max] = [0.9, 0.99, 1.0].map(|rank| get_percentile(&mut delays, rank));
        println!(
            "open, {page_cache} page cache: {:.2?}; wake-up delay p90 {p90:.1?}, p99 {p99:.1?}, max {max:.1?}",
            started_at.elapsed()
        );
        Ok(loader.join().expect("the loader panicked")?)
    })
}

fn measure_growth(index: &Index, entry_count: u64, added_count: u64) -> Result {
    let is_done = AtomicBool::new(false);
    let (mut read_samples, mut write_samples) = (Vec::new(), Vec::new());
    thread::scope(|scope| {
        scope.spawn(|| {
            let mut rng = Xoshiro256PlusPlus::seed_from_u64(2);
            while !is_done.load(Ordering::Relaxed) {
                read_samples.push(measure_batch::<BATCH_SIZE>(
                    index,
                    entry_count,
                    0.5,
                    &mut rng,
                ));
                thread::sleep(Duration::from_micros(50));
            }
        });
        for (batch, start) in (entry_count..entry_count + added_count)
            .step_by(1000)
            .enumerate()
        {
            let updates: Vec<_> = (start..start + 1000)
                .map(create_entry)
                .map(|(token, features)| (token, Some(features)))
                .collect();
            let started_at = Instant::now();
            index.apply(&updates);
            write_samples.push(started_at.elapsed());
            if batch % 1000 == 999 {
                index
                    .checkpoint(Vec::new())
                    .wait()
                    .expect("the checkpoint failed");
            }
        }
        is_done.store(true, Ordering::Relaxed);
    });
    let mean_ns = write_samples.iter().sum::<Duration>().as_nanos() as u64 / added_count;
    println!(
        "insert: mean {mean_ns} ns, slowest batch of 1000 {:.1?}",
        get_percentile(&mut write_samples, 1.0)
    );
    let [p50, p999, max] = [0.5, 0.999, 1.0].map(|rank| get_percentile(&mut read_samples, rank));
    println!("concurrent lookup of {BATCH_SIZE}: p50 {p50:.1?}, p99.9 {p999:.1?}, max {max:.1?}");
    Ok(index.checkpoint(Vec::new()).wait()?)
}

fn main() -> Result {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let started_at = Instant::now();
    Index::build(
        &directory,
        (0..arguments.entries).map(create_entry),
        Vec::new(),
    )?;
    println!(
        "build {} entries: {:.2?}",
        arguments.entries,
        started_at.elapsed()
    );

    for entry in fs::read_dir(&directory)? {
        fadvise(File::open(entry?.path())?, 0, None, Advice::DontNeed)?;
    }
    drop(measure_open(directory.path(), "cold")?);
    let index = measure_open(directory.path(), "warm")?;

    print_usage(&index, directory.path())?;
    measure_cold_lookups::<20>(&index, arguments.entries);
    measure_cold_lookups::<250>(&index, arguments.entries);
    measure_lookups(&index, arguments.entries);
    if arguments.growth_percent > 0 {
        measure_growth(
            &index,
            arguments.entries,
            (arguments.entries * arguments.growth_percent).div_ceil(100),
        )?;
        print_usage(&index, directory.path())?;
    }
    Ok(())
}
