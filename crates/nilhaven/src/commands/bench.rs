//! `nilhaven bench`: runs a workload and checks every answer.

use std::fs;
use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use nilhaven_bench::{
    HistoryParameters, HttpVersion, LoadOptions, LocalBench, RemoteRun, RunHistory,
    ScoringServices, Summary, create_cluster_spec, load_history,
};
use nilhaven_cluster::{Hosts, PreparedCluster, prepare};
use nilhaven_workload::{EventPlan, Workload, load_workload};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// The shell's convention for a process that SIGINT ended.
const INTERRUPTED_EXIT_CODE: i32 = 130;
/// A tenth of the query deadline.
const MAX_GENERATOR_LAG_MS: f64 = 20.0;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    workload: Option<WorkloadArgs>,
    /// Keep keys, history and logs here, and reuse the first two in later runs [default: a temporary directory]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Run once at each of these values of queries.rate, on one cluster; --json then writes an array
    #[arg(
        long,
        value_delimiter = ',',
        value_name = "A,B,C",
        conflicts_with = "history"
    )]
    rates: Vec<f64>,
    #[command(flatten)]
    generator: GeneratorArgs,
    #[command(flatten)]
    output: OutputArgs,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write the keys and configurations of a workload's cluster, for separate machines
    Prepare {
        #[command(flatten)]
        workload: WorkloadArgs,
        /// The cluster directory, to be copied to every machine
        #[arg(long)]
        dir: PathBuf,
        /// The machines, in the format of `cluster prepare --hosts`
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// The first of the cluster's consecutive ports
        #[arg(long)]
        base_port: Option<u16>,
        /// Make member nodes call the services of `bench score`, which have the workload's scoring delays
        #[arg(long)]
        scoring_services: bool,
    },
    /// Run the scoring services of one machine's member nodes, until SIGINT or SIGTERM
    Score {
        #[command(flatten)]
        workload: WorkloadArgs,
        /// The directory from `bench prepare --scoring-services`
        #[arg(long)]
        dir: PathBuf,
        /// This machine, as the hosts file names it
        #[arg(long)]
        host: String,
    },
    /// Load the history into one machine's member nodes, before they start
    Load {
        /// The directory from `bench prepare`
        #[arg(long)]
        dir: PathBuf,
        /// This machine, as the hosts file names it
        #[arg(long)]
        host: String,
    },
    /// Start the shards together, then merge and check their records
    Collect {
        #[command(flatten)]
        cluster: RemoteArgs,
        /// Where the shards connect
        #[arg(long, value_name = "IP:PORT")]
        listen: SocketAddr,
        #[command(flatten)]
        output: OutputArgs,
    },
    /// Send one part of the load to a running cluster
    Shard {
        #[command(flatten)]
        cluster: RemoteArgs,
        /// This shard's index, from 0
        #[arg(long)]
        index: usize,
        /// The address of `bench collect`
        #[arg(long, value_name = "HOST:PORT")]
        collector: String,
        #[command(flatten)]
        generator: GeneratorArgs,
    },
    /// Check and summarize a file that --history wrote
    Check {
        /// The history file
        file: PathBuf,
        /// Write the summary and the per-second timeline to this file
        #[arg(long, value_name = "FILE")]
        json: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
struct WorkloadArgs {
    /// The workload file
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Override one key, such as queries.rate=24000
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
}

#[derive(clap::Args)]
struct RemoteArgs {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The directory from `bench prepare`
    #[arg(long)]
    dir: PathBuf,
    /// Number of shards
    #[arg(long)]
    shards: NonZeroUsize,
}

#[derive(clap::Args)]
struct GeneratorArgs {
    /// Load generator threads [default: one for each 10,000 requests/s]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Use pooled HTTP/1.1 connections instead of HTTP/2. It needs one connection for each query in flight
    #[arg(long)]
    http1: bool,
}

#[derive(clap::Args)]
struct OutputArgs {
    /// Write the summary and the per-second timeline to this file
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
    /// Write every response and decision to this file, for `bench check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
}

impl WorkloadArgs {
    fn load_workload(&self) -> anyhow::Result<Workload> {
        Ok(load_workload(&self.workload, &self.set)?)
    }
}

impl GeneratorArgs {
    fn to_options(&self) -> LoadOptions {
        let http_version = if self.http1 {
            HttpVersion::Http1
        } else {
            HttpVersion::Http2
        };
        LoadOptions {
            http_version,
            thread_count: self.threads.map(usize::from),
            ..LoadOptions::default()
        }
    }
}

impl OutputArgs {
    /// Fails before the run, instead of after it, if an output file cannot be written.
    fn check_writable(&self) -> anyhow::Result<()> {
        for path in self.json.iter().chain(&self.history) {
            fs::File::options()
                .create(true)
                .append(true)
                .open(path)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }

    /// Saves and checks `history`, and prints its violations and its one-line summary.
    fn summarize_run(&self, mut history: RunHistory) -> anyhow::Result<Summary> {
        if let Some(path) = &self.history {
            history.write_file(path)?;
        }
        let summary = history.summarize_run()?;
        for (kind, examples) in &summary.violation_examples {
            for example in examples {
                eprintln!(
                    "violation {kind:?} (one of {}): {example}",
                    summary.violations_by_kind[kind]
                );
            }
        }
        for failure in &summary.node_failures {
            eprintln!("node failure: {failure}");
        }
        let lag_ms = summary.measurements.generator_lag_p999_ms;
        if lag_ms > MAX_GENERATOR_LAG_MS {
            eprintln!(
                "warning: the load generator was short of CPU time and lagged by {lag_ms:.0} ms at p99.9; \
                 the latencies include that"
            );
        }
        println!("{summary}");
        Ok(summary)
    }

    fn write_json(&self, value: &impl serde::Serialize) -> anyhow::Result<()> {
        let Some(path) = &self.json else {
            return Ok(());
        };
        fs::write(path, serde_json::to_string_pretty(value)? + "\n")
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn finish_run(&self, history: RunHistory) -> anyhow::Result<()> {
        let summary = self.summarize_run(history)?;
        self.write_json(&summary)?;
        check_summaries(&[summary])
    }
}

fn check_summaries(summaries: &[Summary]) -> anyhow::Result<()> {
    let violations: u64 = summaries.iter().map(|summary| summary.violations).sum();
    let failures: usize = summaries
        .iter()
        .map(|summary| summary.node_failures.len())
        .sum();
    ensure!(
        violations == 0 && failures == 0,
        "the run had {violations} violations and {failures} node failures"
    );
    Ok(())
}

pub fn run_bench(args: Args) -> anyhow::Result<()> {
    match (args.step, &args.workload) {
        (Some(step), _) => run_step(step),
        (None, Some(workload)) => run_locally(
            workload.load_workload()?,
            args.dir,
            &args.rates,
            args.generator.to_options(),
            &args.output,
        ),
        (None, None) => bail!("--workload is required"),
    }
}

fn run_locally(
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

fn open_cluster_for_host(directory: &Path, host: &str) -> anyhow::Result<PreparedCluster> {
    let cluster = PreparedCluster::open(directory)?;
    ensure!(
        cluster.file.iter_nodes().any(|node| node.host == host),
        "no node in {} has host {host:?}",
        directory.display()
    );
    Ok(cluster)
}

fn run_step(step: Step) -> anyhow::Result<()> {
    match step {
        Step::Prepare {
            workload,
            dir,
            hosts,
            base_port,
            scoring_services,
        } => {
            let workload = workload.load_workload()?;
            let mut spec = create_cluster_spec(
                &workload,
                &dir,
                &std::env::current_exe()?,
                Some(Hosts::load(&hosts)?),
            );
            spec.base_port = base_port;
            spec.scoring_services = scoring_services;
            prepare(&spec)?;
            HistoryParameters::load_or_create(&dir, workload.seed, &workload.history)?;
            Ok(())
        }
        Step::Score {
            workload,
            dir,
            host,
        } => {
            let cluster = open_cluster_for_host(&dir, &host)?;
            let mut signals = Signals::new([SIGINT, SIGTERM])?;
            let _services = ScoringServices::start(&workload.load_workload()?, &cluster, |node| {
                node.host == host
            })?;
            signals.forever().next();
            Ok(())
        }
        Step::Load { dir, host } => {
            let cluster = open_cluster_for_host(&dir, &host)?;
            let parameters = HistoryParameters::load(&dir)?
                .with_context(|| format!("{} is not from `bench prepare`", dir.display()))?;
            Ok(load_history(
                &cluster,
                parameters.seed,
                &parameters.history,
                |node| node.host == host,
            )?)
        }
        Step::Collect {
            cluster,
            listen,
            output,
        } => {
            let workload = cluster.workload.load_workload()?;
            for event in EventPlan::new(&workload)
                .events
                .iter()
                .filter(|event| event.kind.is_fault())
            {
                eprintln!(
                    "not applied to a remote cluster: {:?} on {:?} during {:?}",
                    event.kind, event.nodes, event.interval
                );
            }
            let run = RemoteRun::new(workload, &PreparedCluster::open(&cluster.dir)?)?;
            output.check_writable()?;
            let listener =
                TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
            eprintln!(
                "waiting for {} shards on {}",
                cluster.shards,
                listener.local_addr()?
            );
            output.finish_run(run.run_collector(&listener, cluster.shards.get())?)
        }
        Step::Shard {
            cluster,
            index,
            collector,
            generator,
        } => {
            ensure!(
                index < cluster.shards.get(),
                "--index {index} must be below --shards {}",
                cluster.shards
            );
            let run = RemoteRun::new(
                cluster.workload.load_workload()?,
                &PreparedCluster::open(&cluster.dir)?,
            )?;
            let options = LoadOptions {
                shard_index: index,
                shard_count: cluster.shards.get(),
                ..generator.to_options()
            };
            Ok(run.run_shard(&collector, options)?)
        }
        Step::Check { file, json } => OutputArgs {
            json,
            history: None,
        }
        .finish_run(RunHistory::read_file(&file)?),
    }
}
