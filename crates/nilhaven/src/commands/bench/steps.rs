//! The subcommands: the steps of a run on separate machines, and the check of a saved history.

use std::net::{SocketAddr, TcpListener};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use nilhaven_bench::workload::EventPlan;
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
    /// Number of shards
    #[arg(long)]
    shards: NonZeroUsize,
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
