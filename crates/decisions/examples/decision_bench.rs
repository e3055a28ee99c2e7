//! Measures the decision store: `cargo run --release -p nilhaven-decisions --example decision_bench`.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{io, thread};

use clap::Parser;
use nilhaven_crypto::sharing::{FieldElement, Nonce};
use nilhaven_decisions::{DiskOptions, DiskStore};
use nilhaven_manifest::MemberId;
use nilhaven_protocol::decision_store::{DecisionStore, Marks};
use nilhaven_protocol::query::{Fingerprint, QueryId, QueryKey};
use nilhaven_protocol::value::{Ballot, Basis, Entry, Proposal, Scoring, SumFormat};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustix::fs::{Advice, fadvise};
use rustix::time::{ClockId, clock_gettime};

const START_MS: u64 = 1_800_000_000_000;
const RESPONDER_COUNT: usize = 37;

#[derive(Parser)]
struct Arguments {
    /// Parent of the temporary store directory.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// Seconds of traffic, written as fast as possible.
    #[arg(long, default_value_t = 3600)]
    seconds: u64,
    /// Queries per second.
    #[arg(long, default_value_t = 12_000)]
    rate: u64,
    /// Queries per proposal.
    #[arg(long, default_value_t = 10)]
    batch_size: u64,
    /// Writes every hundredth proposal again under a higher ballot, as a takeover does.
    #[arg(long)]
    takeovers: bool,
    /// Measures commit latency and CPU time instead, by writing in real time.
    #[arg(long)]
    paced: bool,
}

impl Arguments {
    fn create_key(&self, number: u64) -> QueryKey {
        let timestamp_ms = START_MS + number * 1000 / self.rate;
        let query_id = QueryId((u128::from(timestamp_ms) << 80 | u128::from(number)).to_be_bytes());
        QueryKey {
            query_id,
            member: MemberId((number % 40) as u16),
        }
    }

    /// Every hundredth query is a retry of the query one second earlier.
    fn create_proposal(&self, round: u64) -> Proposal {
        let create_entry = |number: u64| Entry {
            key: self.create_key(if number.is_multiple_of(100) && number > self.rate {
                number - self.rate + 1
            } else {
                number
            }),
            fingerprint: Fingerprint([7; 16]),
            masked_sums: (0..[1, 1, 2, 2, 2, 3, 3, 3, 3, 3][number as usize % 10])
                .map(FieldElement::new)
                .collect(),
        };
        let scoring = Scoring {
            covers: Vec::new(),
            format: SumFormat::TalliesOnly,
            is_time_lagging: false,
            digest: [1; 32],
            answered: (0..RESPONDER_COUNT).collect(),
            nonces: vec![Nonce([2; 8]); RESPONDER_COUNT],
        };
        Proposal {
            ballot: Ballot {
                epoch: 3,
                round,
                incarnation: u64::MAX,
            },
            basis: Arc::new(Basis {
                manifest_version: 1,
                scoring: Some(scoring),
            }),
            entries: (round * self.batch_size..(round + 1) * self.batch_size)
                .map(create_entry)
                .collect(),
        }
    }

    fn count_proposals(&self) -> u64 {
        self.seconds * self.rate / self.batch_size
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime)
        .try_into()
        .expect("CPU time is not negative")
}

fn measure_call<T>(samples: &mut Vec<Duration>, call: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    let result = call();
    samples.push(started_at.elapsed());
    result
}

fn print_percentiles(name: &str, mut samples: Vec<Duration>) {
    samples.sort_unstable();
    let [p50, p99, p9999, max] =
        [0.5, 0.99, 0.9999, 1.0].map(|rank| samples[((samples.len() - 1) as f64 * rank) as usize]);
    let slow_count = samples
        .iter()
        .filter(|sample| sample.as_millis() >= 1)
        .count();
    println!(
        "{name}: p50 {p50:.1?}, p99 {p99:.1?}, p99.99 {p9999:.1?}, max {max:.1?}; {slow_count} of {} over 1 ms",
        samples.len()
    );
}

fn evict_page_cache(directory: &Path) -> io::Result<()> {
    fs::read_dir(directory)?.try_for_each(|entry| {
        Ok(fadvise(
            File::open(entry?.path())?,
            0,
            None,
            Advice::DontNeed,
        )?)
    })
}

fn measure_commits(
    arguments: &Arguments,
    directory: &Path,
    options: DiskOptions,
) -> io::Result<()> {
    let (sender, receiver) = mpsc::channel();
    let mut store = DiskStore::open(directory, options, move |result| {
        let _ = sender.send((
            result.expect("the commit failed"),
            Instant::now(),
            read_thread_cpu_time(),
        ));
    })?;
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut due_at = Instant::now();
    let mut append_times = Vec::new();
    for round in 0..arguments.count_proposals() {
        let mean_gap_s = arguments.batch_size as f64 / arguments.rate as f64;
        due_at += Duration::from_secs_f64(-(1.0 - rng.random::<f64>()).ln() * mean_gap_s);
        thread::sleep(due_at.saturating_duration_since(Instant::now()));
        append_times.push(Instant::now());
        store.append(&arguments.create_proposal(round))?;
    }
    drop(store);
    let commits: Vec<_> = receiver.iter().collect();
    let latencies = (1..).zip(append_times).map(|(sequence, appended_at)| {
        commits[commits.partition_point(|commit| commit.0 < sequence)].1 - appended_at
    });
    print_percentiles("append to sync", latencies.collect());
    let cpu_us = commits.last().map_or(0, |commit| commit.2.as_micros()) as f64;
    println!(
        "{} commits/s, sync thread CPU {:.2} us per query",
        commits.len() as u64 / arguments.seconds,
        cpu_us / (arguments.seconds * arguments.rate) as f64
    );
    Ok(())
}

fn measure_capacity(
    arguments: &Arguments,
    directory: &Path,
    options: DiskOptions,
) -> io::Result<()> {
    let query_count = arguments.seconds * arguments.rate;
    let print_usage = |store: &DiskStore| {
        let usage = store.get_usage();
        let [disk, memory] = [usage.disk_bytes as f64, usage.memory_bytes as f64]
            .map(|bytes| bytes / query_count as f64);
        println!("{query_count} queries: {disk:.1} B on disk and {memory:.1} B of memory each");
    };
    let mut store = DiskStore::open(
        directory,
        DiskOptions {
            max_queued_bytes: usize::MAX,
            ..options
        },
        drop,
    )?;
    let (mut samples, mut cpu_samples) = (Vec::new(), Vec::new());
    for proposal in (0..arguments.count_proposals()).map(|round| arguments.create_proposal(round)) {
        let cpu_time = read_thread_cpu_time();
        measure_call(&mut samples, || store.append(&proposal))?;
        cpu_samples.push(read_thread_cpu_time() - cpu_time);
        if arguments.takeovers && proposal.ballot.round.is_multiple_of(100) {
            let mut repeated = proposal;
            repeated.ballot.round += 1;
            store.append(&repeated)?;
        }
    }
    print_percentiles("append", samples);
    print_percentiles("append, CPU time", cpu_samples);
    print_usage(&store);
    let digests = store.get_bucket_digests();

    for is_cold in [false, true] {
        drop(store);
        if is_cold {
            evict_page_cache(directory)?;
        }
        let started_at = Instant::now();
        store = DiskStore::open(directory, options, drop)?;
        println!(
            "reopen (cold page cache: {is_cold}): {:.2?}",
            started_at.elapsed()
        );
        assert_eq!(store.get_bucket_digests(), digests);
    }
    print_usage(&store);

    evict_page_cache(directory)?;
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let (mut stored_samples, mut unknown_samples) = (Vec::new(), Vec::new());
    for _ in 0..2000 {
        let key = arguments.create_key(rng.random_range(0..query_count) | 1);
        assert!(measure_call(&mut stored_samples, || store.get(&key))?.is_some());
        let key = QueryKey {
            member: MemberId(99),
            ..arguments.create_key(rng.random_range(0..query_count))
        };
        assert!(measure_call(&mut unknown_samples, || store.get(&key))?.is_none());
    }
    print_percentiles("get of a stored key, cold page cache", stored_samples);
    print_percentiles("get of an unknown key", unknown_samples);

    let (mut snapshot_samples, mut read_samples) = (Vec::new(), Vec::new());
    evict_page_cache(directory)?;
    for digest in digests.iter().step_by(50) {
        let snapshot = measure_call(&mut snapshot_samples, || {
            store.snapshot_bucket(digest.bucket)
        });
        measure_call(&mut read_samples, snapshot.read_values)?;
    }
    print_percentiles("snapshot of a bucket", snapshot_samples);
    print_percentiles("read of that snapshot, cold page cache", read_samples);

    let mut samples = Vec::new();
    measure_call(&mut samples, || {
        store.write_marks(Marks {
            epoch: 3,
            watermark_ms: START_MS + arguments.seconds * 1000,
        })
    })?;
    print_percentiles("expiry of every bucket", samples);
    Ok(())
}

fn main() -> io::Result<()> {
    let arguments = Arguments::parse();
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let options = DiskOptions::default();
    let measure = if arguments.paced {
        measure_commits
    } else {
        measure_capacity
    };
    measure(&arguments, directory.path(), options)
}
