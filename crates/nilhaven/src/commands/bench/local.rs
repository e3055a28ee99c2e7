//! Runs a workload on a cluster on this machine.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nilhaven_bench::workload::Workload;
use nilhaven_bench::{LoadOptions, LocalBench, RateSearch};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::output::{OutputArgs, check_summaries};

/// The shell's convention for a process that SIGINT ended.
const INTERRUPTED_EXIT_CODE: i32 = 130;

#[derive(clap::Args)]
pub(super) struct RateArgs {
    /// Run once at each of these values of queries.rate, on one cluster; --json then writes an array
    #[arg(
        long,
        value_delimiter = ',',
        value_name = "A,B,C",
        conflicts_with_all = ["history", "trace", "lost_queries"]
    )]
    rates: Vec<f64>,
    /// Find the highest queries.rate in this range, to within 5%, at which 99.9% of queries get a verdict in time;
    /// --json then writes an array
    #[arg(long, value_name = "LOW,HIGH", value_parser = parse_range, conflicts_with_all = ["history", "trace", "lost_queries", "rates"])]
    search: Option<[f64; 2]>,
    /// With --search, also require this mean_responders
    #[arg(long, value_name = "COUNT", requires = "search")]
    min_mean_responders: Option<f64>,
}

fn parse_range(text: &str) -> anyhow::Result<[f64; 2]> {
    let (low, high) = text.split_once(',').context("expected LOW,HIGH")?;
    let (low, high) = (low.trim().parse()?, high.trim().parse()?);
    ensure!(0.0 < low && low < high, "expected 0 < LOW < HIGH");
    Ok([low, high])
}

fn replace_rate(workload: &Workload, rate: f64) -> Workload {
    let mut workload = workload.clone();
    workload.queries.rate = rate;
    workload
}

pub(super) fn run_locally(
    workload: Workload,
    directory: Option<PathBuf>,
    arguments: &RateArgs,
    options: LoadOptions,
    output: &OutputArgs,
) -> anyhow::Result<()> {
    for &rate in arguments
        .rates
        .iter()
        .chain(arguments.search.iter().flatten())
    {
        replace_rate(&workload, rate).validate()?;
    }
    output.check_writable()?;
    let temporary_directory;
    let directory = match &directory {
        Some(path) => path.as_path(),
        None => {
            temporary_directory = tempfile::TempDir::with_prefix("nilhaven-bench-")
                .context("cannot create a temporary directory")?;
            remove_on_interrupt(temporary_directory.path())?;
            temporary_directory.path()
        }
    };
    let mut bench = LocalBench::start(&workload, directory, &std::env::current_exe()?)?;
    if arguments.rates.is_empty() && arguments.search.is_none() {
        let history = bench.run_workload(workload, options)?;
        drop(bench);
        return output.finish_run(history);
    }
    let mut summaries = Vec::new();
    let mut run_at_rate = |rate| {
        let history = bench.run_workload(replace_rate(&workload, rate), options)?;
        let summary = output.summarize_run(history)?;
        let figures = summary.measurements.all.clone();
        summaries.push(summary);
        output.write_json(&summaries).map(|()| figures)
    };
    for &rate in &arguments.rates {
        run_at_rate(rate)?;
    }
    if let Some(range) = arguments.search {
        let mut search = RateSearch::new(range, arguments.min_mean_responders.unwrap_or(0.0));
        while let Some(rate) = search.select_next_rate() {
            search.record_run(rate, &run_at_rate(rate)?);
        }
        match search.get_sustained_rate() {
            Some(rate) => println!("highest sustained rate: {rate} queries/s"),
            None => println!("highest sustained rate: below {} queries/s", range[0]),
        }
    }
    check_summaries(&summaries)
}

/// Makes SIGINT and SIGTERM delete `directory` and exit. The nodes exit with this process.
fn remove_on_interrupt(directory: &Path) -> anyhow::Result<()> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let directory = directory.to_owned();
    std::thread::spawn(move || {
        signals.forever().next();
        // Once it is renamed, the nodes and the loader can create no more files in it.
        let renamed = directory.with_extension("removed");
        if let Err(error) =
            fs::rename(&directory, &renamed).and_then(|()| fs::remove_dir_all(&renamed))
        {
            eprintln!("error: cannot remove {}: {error}", directory.display());
        }
        std::process::exit(INTERRUPTED_EXIT_CODE);
    });
    Ok(())
}
