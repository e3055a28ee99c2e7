//! Runs a workload on a cluster on this machine.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nilhaven_bench::{LoadOptions, LocalBench};
use nilhaven_workload::Workload;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::output::{OutputArgs, check_summaries};

/// The shell's convention for a process that SIGINT ended.
const INTERRUPTED_EXIT_CODE: i32 = 130;

pub(super) fn run_locally(
    workload: Workload,
    directory: Option<PathBuf>,
    rates: &[f64],
    options: LoadOptions,
    output: &OutputArgs,
) -> anyhow::Result<()> {
    let mut workloads = vec![workload.clone(); rates.len().max(1)];
    for (workload, &rate) in workloads.iter_mut().zip(rates) {
        workload.queries.rate = rate;
        workload.validate()?;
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
    if rates.is_empty() {
        let history = bench.run_workload(workload, options)?;
        drop(bench);
        return output.finish_run(history);
    }
    let mut summaries = Vec::new();
    for workload in workloads {
        summaries.push(output.summarize_run(bench.run_workload(workload, options)?)?);
        output.write_json(&summaries)?;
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
