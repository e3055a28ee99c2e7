//! Runs named loads on several seeds each, and prints one line for each load.

use clap::Parser;
use itertools::Itertools as _;
use nilhaven_protocol::time::{MILLISECOND, Micros};
use nilhaven_simulator::{Failure, Load, LoadResult, Summary, list_named_loads, run_seeds};
use rayon::prelude::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates open-loop traffic. Options without a default change every selected load.
#[derive(Parser)]
struct Arguments {
    /// Run only the loads whose names start with one of these.
    prefixes: Vec<String>,
    /// The number of seeds of each load.
    #[arg(long, default_value_t = 8)]
    count: u64,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// The number of threads.
    #[arg(long, default_value_t = 8)]
    threads: usize,
    /// How many queries each simulated query stands for. 1 is the most faithful, and the slowest.
    #[arg(long, default_value_t = 16.0)]
    scale: f64,
    /// Print the messages of this many lost queries of each seed.
    #[arg(long, default_value_t = 0)]
    trace: usize,
    /// Print each seed's verdict fraction and late queries in every 200 ms.
    #[arg(long)]
    timeline: bool,
    /// The `[tuning]` table, in TOML.
    #[arg(long, default_value = "")]
    tuning: String,
    /// Run each load at each of these rates, in queries per second.
    #[arg(long, value_delimiter = ',')]
    rates: Vec<f64>,
    /// The measured interval.
    #[arg(long)]
    duration_ms: Option<Micros>,
    /// The number of members.
    #[arg(long)]
    members: Option<u16>,
    /// Members that are down throughout.
    #[arg(long)]
    members_down: Option<usize>,
    /// Members that reply 300 ms late.
    #[arg(long)]
    members_slow: Option<u16>,
    /// Aggregators that are down throughout.
    #[arg(long)]
    aggregators_down: Option<usize>,
    /// The fraction of each core's and each interface's time that other tenants take.
    #[arg(long)]
    stolen: Option<f64>,
    /// The most extra delay of a frame.
    #[arg(long)]
    jitter_ms: Option<Micros>,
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
    /// Slow every link down by this much.
    #[arg(long, group = "failure")]
    delay_ms: Option<Micros>,
}

fn override_value<T>(target: &mut T, value: Option<T>) {
    if let Some(value) = value {
        *target = value;
    }
}

fn apply_options(arguments: &Arguments, load: &mut Load) -> Result<(), toml::de::Error> {
    let convert_to_micros = |milliseconds| milliseconds * MILLISECOND;
    let pause = |count| Failure::PauseAggregators(count, convert_to_micros(arguments.pause_ms));
    let partition = |count| Failure::PartitionAggregators(count, arguments.from_members);
    let failure = (arguments.kill.map(Failure::KillAggregators))
        .or(arguments.pause.map(pause))
        .or(arguments
            .delay_ms
            .map(convert_to_micros)
            .map(Failure::DelayLinks))
        .or(arguments.partition.map(partition))
        .or(arguments.stall_disks.map(Failure::StallDisks));
    override_value(&mut load.failure, failure);
    override_value(
        &mut load.measured.duration,
        arguments.duration_ms.map(convert_to_micros),
    );
    override_value(&mut load.member_count, arguments.members);
    override_value(&mut load.absent_member_count, arguments.members_down);
    override_value(&mut load.slow_member_count, arguments.members_slow);
    override_value(
        &mut load.absent_aggregator_count,
        arguments.aggregators_down,
    );
    override_value(&mut load.hardware.steal.fraction, arguments.stolen);
    override_value(
        &mut load.delays.jitter,
        arguments.jitter_ms.map(convert_to_micros),
    );
    load.traces_losses = arguments.trace > 0;
    load.tuning = toml::from_str(&arguments.tuning)?;
    Ok(())
}

/// Prints `count` losses: the arrival in milliseconds after the failure, and each message after the arrival.
fn print_traces(seed: u64, result: &LoadResult, count: usize) {
    let step = result.list_losses().count() / count.max(1) + 1;
    for loss in result.list_losses().step_by(step).take(count) {
        let entries = loss.trace.iter().map(|entry| {
            let age_ms = entry.sent_at.saturating_sub(loss.started_at) / MILLISECOND;
            format!("{age_ms} {} {}", entry.kind, entry.aggregator)
        });
        let arrival_ms = (loss.started_at as i64 - result.failed_at as i64) / 1_000;
        println!(
            "  seed {seed} at {arrival_ms} {} {:?}: {}",
            loss.gateway,
            loss.response,
            entries.format(", ")
        );
    }
}

fn print_timeline(seed: u64, result: &LoadResult) {
    let intervals = result.split_queries(200 * MILLISECOND).map(|queries| {
        let verdict_count = queries.iter().filter(|query| !query.is_lost()).count();
        let late_queries = queries.iter().filter(|query| query.response.is_none());
        let fraction = verdict_count as f64 / queries.len() as f64;
        format!("{fraction:.3}/{}", late_queries.count())
    });
    println!("  seed {seed}: {}", intervals.format(" "));
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Arguments::parse();
    rayon::ThreadPoolBuilder::new()
        .num_threads(arguments.threads)
        .build_global()?;
    let named_loads = list_named_loads(arguments.scale);
    let mut loads = Vec::new();
    for (name, mut load) in named_loads.clone() {
        let prefixes = &arguments.prefixes;
        if prefixes.is_empty() || prefixes.iter().any(|prefix| name.starts_with(prefix)) {
            apply_options(&arguments, &mut load)?;
            loads
                .extend((arguments.rates.iter()).map(|&rate| (name, load.clone().with_rate(rate))));
            loads.extend(arguments.rates.is_empty().then_some((name, load)));
        }
    }
    if loads.is_empty() {
        let names = named_loads.iter().map(|load| load.0).join(", ");
        return Err(format!(
            "no load matches {:?}, expected one of {names}",
            arguments.prefixes
        )
        .into());
    }
    let seeds = arguments.first_seed..arguments.first_seed + arguments.count;
    let all_results: Vec<_> = (loads.par_iter().with_max_len(1))
        .map(|(_, load)| run_seeds(load, seeds.clone()))
        .collect();
    println!("{:20} {:>6} {}", "load", "rate", Summary::HEADER);
    for ((name, load), results) in loads.iter().zip(all_results) {
        let results = results.map_err(|violation| format!("{name}: {violation}"))?;
        println!(
            "{name:20} {:6} {}",
            load.measured.rate,
            Summary::new(load, &results)
        );
        for (seed, result) in seeds.clone().zip(&results) {
            if arguments.timeline {
                print_timeline(seed, result);
            }
            print_traces(seed, result, arguments.trace);
        }
    }
    Ok(())
}
