//! The subcommands: the steps of a run on separate machines, and the check of a saved history.

use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use nilhaven_bench::{
    HistoryParameters, LoadOptions, RemoteRun, RunHistory, RunTrace, create_cluster_spec,
    create_scoring_injection, load_history,
};
use nilhaven_cluster::{Hosts, PreparedCluster, prepare};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::{GeneratorArgs, OutputArgs, WorkloadArgs};

#[derive(clap::Subcommand)]
pub(super) enum Step {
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
        /// Make member nodes delay their replies to batches as the workload's [scoring] table specifies
        #[arg(long, alias = "scoring-services")]
        scoring_delays: bool,
    },
    /// Wait for SIGINT or SIGTERM; member nodes apply the scoring delays themselves
    #[command(hide = true)]
    Score {
        #[command(flatten)]
        workload: WorkloadArgs,
        /// The directory from `bench prepare`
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
        /// How long to wait for all nodes to be ready and covered, before starting anyway
        #[arg(long, value_name = "SECONDS", default_value_t = 30)]
        ready_timeout_s: u32,
        #[command(flatten)]
        output: OutputArgs,
    },
    /// Send one part of the load, and optionally run this machine's nodes
    Shard {
        #[command(flatten)]
        cluster: RemoteArgs,
        /// This machine, as the hosts file names it; the shard has the members whose first node is here
        #[arg(long, required_unless_present = "index", conflicts_with_all = ["index", "shards"])]
        host: Option<String>,
        /// Load the history, run this machine's nodes until the end, and apply the workload's stops, kills and pauses to them
        #[arg(long, requires = "host", conflicts_with = "index")]
        start_nodes: bool,
        /// Instead of --host: this shard's index among --shards, from 0
        #[arg(long, requires = "shards")]
        index: Option<usize>,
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
        /// The file that --trace wrote in the same run, from which to print where the time goes
        #[arg(long, value_name = "FILE")]
        trace: Option<PathBuf>,
        /// Write each lost query's coordinator and last step to this JSON Lines file
        #[arg(long, value_name = "FILE", requires = "trace")]
        lost_queries: Option<PathBuf>,
        /// A JSON Lines file of reports whose import ended before the run
        #[arg(long, value_name = "FILE", requires = "importer")]
        imported: Option<PathBuf>,
        /// The index of the member that imported it
        #[arg(long, value_name = "INDEX", requires = "imported")]
        importer: Option<u16>,
    },
}

#[derive(clap::Args)]
pub(super) struct RemoteArgs {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The directory from `bench prepare`
    #[arg(long)]
    dir: PathBuf,
    /// Number of shards [default: one on each host]
    #[arg(long)]
    shards: Option<NonZeroUsize>,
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

fn load_host_history(cluster: &PreparedCluster, host: &str) -> anyhow::Result<()> {
    let directory = &cluster.spec.directory;
    let parameters = HistoryParameters::load(directory)?
        .with_context(|| format!("{} is not from `bench prepare`", directory.display()))?;
    Ok(load_history(
        cluster,
        parameters.seed,
        &parameters.history,
        |node| node.host == host,
    )?)
}

fn run_host_shard(
    arguments: &RemoteArgs,
    host: &str,
    starts_nodes: bool,
    collector: &str,
    options: LoadOptions,
) -> anyhow::Result<()> {
    let cluster = open_cluster_for_host(&arguments.dir, host)?;
    let run = RemoteRun::new(arguments.workload.load_workload()?, &cluster)?;
    let hosts = run.list_hosts();
    let options = LoadOptions {
        shard_index: hosts.partition_point(|other| *other < host),
        shard_count: hosts.len(),
        ..options
    };
    let mut nodes = None;
    if starts_nodes {
        load_host_history(&cluster, host)?;
        nodes = Some(cluster.start_selected(|node| node.host == host)?);
    }
    Ok(run.run_shard(collector, options, true, nodes.as_ref())?)
}

pub(super) fn run_step(step: Step) -> anyhow::Result<()> {
    match step {
        Step::Prepare {
            workload,
            dir,
            hosts,
            base_port,
            scoring_delays,
        } => {
            let workload = workload.load_workload()?;
            let mut spec = create_cluster_spec(
                &workload,
                &dir,
                &std::env::current_exe()?,
                Some(Hosts::load(&hosts)?),
            );
            spec.base_port = base_port;
            spec.scoring_injection = scoring_delays.then(|| create_scoring_injection(&workload));
            prepare(&spec)?;
            HistoryParameters::load_or_create(&dir, workload.seed, &workload.history)?;
            Ok(())
        }
        Step::Score { .. } => {
            eprintln!(
                "`bench score` has no effect: member nodes apply the scoring delays themselves"
            );
            Signals::new([SIGINT, SIGTERM])?.forever().next();
            Ok(())
        }
        Step::Load { dir, host } => load_host_history(&open_cluster_for_host(&dir, &host)?, &host),
        Step::Collect {
            cluster,
            listen,
            ready_timeout_s,
            output,
        } => {
            let workload = cluster.workload.load_workload()?;
            let run = RemoteRun::new(workload, &PreparedCluster::open(&cluster.dir)?)?;
            output.check_writable()?;
            let listener =
                TcpListener::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
            let shard_count = cluster.shards.map(usize::from);
            eprintln!(
                "waiting for {} shards on {}",
                shard_count.unwrap_or_else(|| run.list_hosts().len()),
                listener.local_addr()?
            );
            output.finish_run(run.run_collector(
                &listener,
                shard_count,
                Duration::from_secs(ready_timeout_s.into()),
            )?)
        }
        Step::Shard {
            cluster,
            host,
            start_nodes,
            index,
            collector,
            generator,
        } => {
            let Some((index, count)) = index.zip(cluster.shards) else {
                let host = host.context("--host is required without --index")?;
                return run_host_shard(
                    &cluster,
                    &host,
                    start_nodes,
                    &collector,
                    generator.to_options(),
                );
            };
            ensure!(
                index < count.get(),
                "--index {index} must be below --shards {count}"
            );
            let run = RemoteRun::new(
                cluster.workload.load_workload()?,
                &PreparedCluster::open(&cluster.dir)?,
            )?;
            let options = LoadOptions {
                shard_index: index,
                shard_count: count.get(),
                ..generator.to_options()
            };
            Ok(run.run_shard(&collector, options, false, None)?)
        }
        Step::Check {
            file,
            json,
            trace,
            lost_queries,
            imported,
            importer,
        } => {
            let mut history = RunHistory::read_file(&file)?;
            if let Some(path) = trace {
                history.trace = Some(RunTrace::read_file(&path, history.context.query_ids)?);
            }
            if let Some((member, path)) = importer.zip(imported) {
                history.add_imported_reports(member, &path)?;
            }
            OutputArgs {
                json,
                history: None,
                trace: None,
                lost_queries,
            }
            .finish_run(history)
        }
    }
}
