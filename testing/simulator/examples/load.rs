//! Runs traffic over several random topologies, and prints its latency and losses.

use clap::Parser;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_simulator::{Failure, Load, LoadResult, Violation, run_load};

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
    /// The most extra delay of a frame. Raise it to model busy nodes.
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
    let mut load = Load {
        member_count: arguments.members,
        absent_member_count: arguments.members_down,
        absent_aggregator_count: arguments.aggregators_down,
        rate: arguments.rate,
        duration: arguments.duration_ms * MILLISECOND,
        tuning: toml::from_str(&arguments.tuning)?,
        failure: (arguments.kill.map(Failure::KillAggregators))
            .or(arguments.pause.map(pause))
            .or(arguments.kill_gateways.map(Failure::KillGateways))
            .or(arguments.delay_ms.map(delay))
            .unwrap_or(Failure::None),
        ..Load::default()
    };
    load.delays.round_trips = [0, 1].map(|index| arguments.rtt_ms[index] * MILLISECOND);
    load.delays.jitter = arguments.jitter_ms * MILLISECOND;
    Ok(load)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    let load = create_load(&arguments)?;
    let run_seeds = |first_seed| {
        let seeds = (first_seed..arguments.count).step_by(arguments.threads);
        Vec::from_iter(seeds.map(|seed| run_load(&load, seed)))
    };
    let results: Result<Vec<LoadResult>, Violation> = std::thread::scope(|scope| {
        let first_seeds = 0..arguments.threads as u64;
        let threads = Vec::from_iter(first_seeds.map(|seed| scope.spawn(move || run_seeds(seed))));
        (threads.into_iter())
            .flat_map(|thread| thread.join().expect("a run does not panic"))
            .collect()
    });
    let results = results?;
    let mut verdicts = Vec::from_iter(results.iter().flat_map(|result| &result.verdicts));
    verdicts.sort_unstable();
    let get_mean = |read: fn(&LoadResult) -> u64| {
        results.iter().map(read).sum::<u64>() as f64 / results.len() as f64
    };
    let get_latency_ms = |quantile: f64| {
        let verdict = verdicts.get((verdicts.len() as f64 * quantile) as usize);
        verdict.map_or(f64::NAN, |verdict| verdict.0 as f64 / 1e3)
    };
    let query_count = get_mean(|result| result.query_count as u64);
    let verdict_count = get_mean(|result| result.verdicts.len() as u64);
    let responder_count =
        get_mean(|result| (result.verdicts.iter().map(|verdict| u64::from(verdict.1))).sum());
    println!(
        "verdicts {:.5}, lost {:.2} ms of traffic, p50 {:.1}, p99.9 {:.1}, responders {:.2}, \
         batch frames/s {:.0}, OPRF requests per query {:.2}",
        verdict_count / query_count,
        (query_count - verdict_count) / load.rate * 1e3,
        get_latency_ms(0.5),
        get_latency_ms(0.999),
        responder_count / verdict_count,
        get_mean(|result| result.statistics.batch_frame_count) * 1e6 / load.duration as f64,
        get_mean(|result| result.statistics.oprf_request_count) / query_count,
    );
    Ok(())
}
