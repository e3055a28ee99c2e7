//! Runs traffic over several random topologies, and prints its latency and losses.

use clap::Parser;
use itertools::Itertools as _;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_simulator::{Cores, Failure, Load, LoadResult, Violation, run_load};

/// Simulates open-loop traffic with the scorers of workloads/peak.toml.
#[derive(Parser)]
struct Arguments {
    /// The number of seeds, each with its own topology.
    #[arg(long, default_value_t = 8)]
    count: u64,
    /// The number of threads.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// The number of members.
    #[arg(long, default_value_t = 40)]
    members: u16,
    /// Members that are down throughout.
    #[arg(long, default_value_t = 2)]
    members_down: usize,
    /// Members that reply 300 ms late.
    #[arg(long, default_value_t = 0)]
    members_slow: u16,
    /// The cores that all nodes share.
    #[arg(long, default_value_t = 28)]
    cores: usize,
    /// The fraction of each core's time that other tenants take.
    #[arg(long, default_value_t = 0.0)]
    stolen: f64,
    /// The mean time for which they take it.
    #[arg(long, default_value_t = 4)]
    stolen_ms: Micros,
    /// The rate at which each node can send.
    #[arg(long, default_value_t = 10_000)]
    mbit_s: u64,
    /// The traffic before the measured interval.
    #[arg(long, default_value_t = 1_000)]
    warm_up_ms: Micros,
    /// Print the messages of this many lost queries of each seed.
    #[arg(long, default_value_t = 0)]
    trace: usize,
    /// Aggregators that are down throughout.
    #[arg(long, default_value_t = 0)]
    aggregators_down: usize,
    /// Queries per second.
    #[arg(long, default_value_t = 2_000.0)]
    rate: f64,
    /// The measured interval.
    #[arg(long, default_value_t = 1_000)]
    duration_ms: Micros,
    /// The range of round trips.
    #[arg(long, num_args = 2, default_values_t = [10, 40])]
    rtt_ms: Vec<Micros>,
    /// The most extra delay of a frame.
    #[arg(long, default_value_t = 2)]
    jitter_ms: Micros,
    /// The `[tuning]` table, in TOML.
    #[arg(long, default_value = "")]
    tuning: String,
    /// Kill this many aggregators.
    #[arg(long, group = "failure")]
    kill: Option<usize>,
    /// Pause this many aggregators.
    #[arg(long, group = "failure")]
    pause: Option<usize>,
    /// The length of that pause.
    #[arg(long, default_value_t = 5_000)]
    pause_ms: Micros,
    /// Cut this many aggregators off from some members.
    #[arg(long, group = "failure")]
    partition: Option<usize>,
    /// The number of those members.
    #[arg(long, default_value_t = 27)]
    from_members: usize,
    /// Stall the disks of this many aggregators.
    #[arg(long, group = "failure")]
    stall_disks: Option<usize>,
    /// Kill one gateway each of this many members.
    #[arg(long, group = "failure")]
    kill_gateways: Option<usize>,
    /// Slow every link down by this much.
    #[arg(long, group = "failure")]
    delay_ms: Option<Micros>,
}

fn create_load(arguments: &Arguments) -> Result<Load, toml::de::Error> {
    let pause = |count| Failure::PauseAggregators(count, arguments.pause_ms * MILLISECOND);
    let delay = |delay_ms| Failure::DelayLinks(delay_ms * MILLISECOND);
    let partition = |count| Failure::PartitionAggregators(count, arguments.from_members);
    let mut load = Load {
        member_count: arguments.members,
        absent_member_count: arguments.members_down,
        absent_aggregator_count: arguments.aggregators_down,
        rate: arguments.rate,
        slow_member_count: arguments.members_slow,
        warm_up_time: arguments.warm_up_ms * MILLISECOND,
        traces_losses: arguments.trace > 0,
        cores: Cores {
            count: arguments.cores,
            stolen_fraction: arguments.stolen,
            mean_stolen_time: arguments.stolen_ms * MILLISECOND,
        },
        duration: arguments.duration_ms * MILLISECOND,
        tuning: toml::from_str(&arguments.tuning)?,
        failure: (arguments.kill.map(Failure::KillAggregators))
            .or(arguments.pause.map(pause))
            .or(arguments.kill_gateways.map(Failure::KillGateways))
            .or(arguments.delay_ms.map(delay))
            .or(arguments.partition.map(partition))
            .or(arguments.stall_disks.map(Failure::StallDisks))
            .unwrap_or(Failure::None),
        ..Load::default()
    };
    load.delays.round_trips = [0, 1].map(|index| arguments.rtt_ms[index] * MILLISECOND);
    load.delays.jitter = arguments.jitter_ms * MILLISECOND;
    load.delays.bandwidth_mbit_s = arguments.mbit_s;
    Ok(load)
}

/// Prints `count` losses: the arrival in milliseconds after the failure, and each message after the arrival.
fn print_traces(seed: u64, result: &LoadResult, count: usize) {
    for loss in result
        .losses
        .iter()
        .step_by(result.losses.len() / count.max(1) + 1)
        .take(count)
    {
        let entries = loss.trace.iter().map(|entry| {
            format!(
                "{} {} {}",
                entry.sent_at.saturating_sub(loss.started_at) / MILLISECOND,
                entry.kind,
                entry.aggregator
            )
        });
        let arrival_ms = (loss.started_at as i64 - result.failed_at as i64) / 1_000;
        println!(
            "seed {seed} at {arrival_ms} {} {:?}: {}",
            loss.gateway,
            loss.outcome,
            entries.format(", ")
        );
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let load = create_load(&arguments)?;
    let run_seeds = |first_seed| {
        let seeds = (first_seed..arguments.count).step_by(arguments.threads);
        Vec::from_iter(seeds.map(|seed| {
            run_load(&load, seed).inspect(|result| print_traces(seed, result, arguments.trace))
        }))
    };
    let results: Result<Vec<LoadResult>, Violation> = std::thread::scope(|scope| {
        let first_seeds = 0..arguments.threads as u64;
        let threads = Vec::from_iter(first_seeds.map(|seed| scope.spawn(move || run_seeds(seed))));
        (threads.into_iter())
            .flat_map(|thread| thread.join().expect("a run does not panic"))
            .collect()
    });
    print_summary(&load, &results?);
    Ok(())
}

fn print_summary(load: &Load, results: &[LoadResult]) {
    let mut verdicts = Vec::from_iter(results.iter().flat_map(|result| &result.verdicts));
    verdicts.sort_unstable_by_key(|verdict| verdict.0);
    let get_mean = |read: fn(&LoadResult) -> u64| {
        results.iter().map(read).sum::<u64>() as f64 / results.len() as f64
    };
    let get_latency_ms = |quantile: f64| {
        let verdict = verdicts.get((verdicts.len() as f64 * quantile) as usize);
        verdict.map_or(f64::NAN, |verdict| verdict.0 as f64 / 1e3)
    };
    let lost_count = get_mean(|result| result.losses.len() as u64);
    let query_count = lost_count + get_mean(|result| result.verdicts.len() as u64);
    let complete_count = verdicts
        .iter()
        .filter(|verdict| verdict.1.counted == load.member_count)
        .count();
    let live_count: f64 = verdicts
        .iter()
        .map(|verdict| f64::from(verdict.1.live))
        .sum();
    let losses = results.iter().flat_map(|result| &result.losses);
    let causes = losses.map(|loss| {
        loss.outcome
            .as_ref()
            .map_or("late".to_owned(), |outcome| format!("{outcome:?}"))
    });
    println!(
        "verdicts {:.5}, lost {:.2} ms of traffic, complete {:.4}, live {:.2}, p50 {:.1}, p99.9 {:.1}, \
         cores {:.2}, kB per query {:.1}, takeovers {:.0}, losses {:?}",
        1.0 - lost_count / query_count,
        lost_count / load.rate * 1e3,
        complete_count as f64 / verdicts.len() as f64,
        live_count / verdicts.len() as f64,
        get_latency_ms(0.5),
        get_latency_ms(0.999),
        get_mean(|result| result.statistics.cpu_time) / load.duration as f64,
        get_mean(|result| result.statistics.byte_count) / query_count / 1e3,
        get_mean(|result| result.statistics.takeover_count),
        causes.sorted().dedup_with_count().collect_vec(),
    );
}
