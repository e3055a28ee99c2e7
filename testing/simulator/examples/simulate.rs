//! Runs a range of seeds, and prints each violation and the totals.

use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::Parser;
use nilhaven_simulator::{
    Mode, Statistics, run_disaster_schedule, run_home_disaster_schedule, run_home_schedule,
    run_marker_schedule, run_schedule,
};

/// Runs random schedules of the query protocol.
#[derive(Parser)]
struct Arguments {
    /// Run gateways, responders and coordinators too, not only proposers and acceptors.
    #[arg(long)]
    system: bool,
    /// Like --system, with more bad disks than the fault model allows.
    #[arg(long)]
    disasters: bool,
    /// Interrupt recoveries while a minority is down.
    #[arg(long)]
    markers: bool,
    /// Add committees that take over members' homes. It applies to all but --markers.
    #[arg(long)]
    homes: bool,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads.
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// Stop after this many violations.
    #[arg(long, default_value_t = 1)]
    max_violations: u64,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let mode = if arguments.system || arguments.disasters {
        Mode::System
    } else {
        Mode::Registers
    };
    let seeds = Mutex::new((arguments.seed..).take(arguments.count as usize));
    let totals = Mutex::new(Statistics::default());
    let (schedule_count, violation_count) = (AtomicU64::new(0), AtomicU64::new(0));
    let take_seed = || {
        let is_stopped = violation_count.load(Ordering::Relaxed) >= arguments.max_violations;
        seeds.lock().unwrap().next().filter(|_| !is_stopped)
    };
    let run_seed = |seed| {
        if arguments.disasters {
            let run_disasters = match arguments.homes {
                true => run_home_disaster_schedule,
                false => run_disaster_schedule,
            };
            run_disasters(seed).map(|counts| Statistics {
                outcome_count: counts.repeated_count as u64,
                ..Statistics::default()
            })
        } else if arguments.markers {
            run_marker_schedule(seed)
        } else if arguments.homes {
            run_home_schedule(mode, seed)
        } else {
            run_schedule(mode, seed)
        }
    };
    let started_at = Instant::now();
    std::thread::scope(|scope| {
        for _ in 0..arguments.threads {
            scope.spawn(|| {
                while let Some(seed) = take_seed() {
                    match std::panic::catch_unwind(|| run_seed(seed)) {
                        Ok(Ok(statistics)) => *totals.lock().unwrap() += statistics,
                        failure => {
                            let cause = failure.ok().and_then(Result::err);
                            let cause = cause
                                .map_or("Panic: see above".to_owned(), |cause| cause.to_string());
                            println!("seed {seed}: {cause}");
                            violation_count.fetch_add(1, Ordering::Relaxed);
                        }
                    }
                    schedule_count.fetch_add(1, Ordering::Relaxed);
                }
            });
        }
    });
    let violation_count = violation_count.into_inner();
    println!(
        "{mode:?}: {violation_count} violations in {} schedules, {:.1?}\n{:?}",
        schedule_count.into_inner(),
        started_at.elapsed(),
        totals.into_inner().unwrap()
    );
    ExitCode::from(u8::from(violation_count > 0))
}
