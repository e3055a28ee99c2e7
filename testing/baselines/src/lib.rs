//! The systems that Nilhaven's cost is compared with. `journal/measurements/peers.md` describes
//! their tuning.

mod cryptography;
mod history;
mod node;
mod run;
mod topology;

use std::fs;
use std::path::PathBuf;

use anyhow::Context;
use clap::Parser;
use nilhaven_bench::workload::{Workload, load_workload};

use crate::topology::{Mode, ScatterOptions};

/// Benchmark peers of Nilhaven.
#[derive(Parser)]
#[command(name = "nilhaven-baselines")]
enum Command {
    /// Plaintext scatter-gather with one unary gRPC call per query and member
    Unary {
        #[command(flatten)]
        cluster: ClusterArgs,
    },
    /// Plaintext scatter-gather with batches of queries on gRPC streams
    Batched {
        #[command(flatten)]
        cluster: ClusterArgs,
        /// The least time between two batches of one gateway
        #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(..=150))]
        batch_interval_ms: u16,
    },
    /// One query's cryptography with the voprf and prio crates, and with Nilhaven's, on one thread
    Cryptography {
        #[command(flatten)]
        workload: WorkloadArgs,
        /// Number of queries to time
        #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
        query_count: u32,
    },
    /// One node of a scatter-gather cluster; the launcher starts it
    #[command(hide = true)]
    Member {
        #[arg(long)]
        config: PathBuf,
        #[arg(long)]
        topology: PathBuf,
    },
}

#[derive(clap::Args)]
struct WorkloadArgs {
    /// The workload file
    #[arg(long, value_name = "FILE")]
    workload: PathBuf,
    /// Override one key of the workload
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<String>,
    /// Also write the results as JSON
    #[arg(long, value_name = "FILE")]
    json: Option<PathBuf>,
}

#[derive(clap::Args)]
struct ClusterArgs {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// Run once at each of these values of queries.rate, on one cluster; --json then writes an array
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    rates: Vec<f64>,
    /// Time beyond a link's round trip after which another replica is asked
    #[arg(long, default_value_t = 30)]
    hedge_margin_ms: u16,
    /// The least time between two wake-ups of a busy node, as in Nilhaven's nodes; 0 for no limit
    #[arg(long, default_value_t = 3000)]
    wake_interval_us: u16,
}

impl WorkloadArgs {
    fn load_workload(&self, extra_override: Option<String>) -> anyhow::Result<Workload> {
        let overrides: Vec<String> = self
            .overrides
            .iter()
            .cloned()
            .chain(extra_override)
            .collect();
        Ok(load_workload(&self.workload, &overrides)?)
    }

    fn write_json(&self, results: &impl serde::Serialize) -> anyhow::Result<()> {
        let Some(path) = &self.json else {
            return Ok(());
        };
        fs::write(path, serde_json::to_vec_pretty(results)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

fn run_scatter_gather(args: &ClusterArgs, mode: Mode) -> anyhow::Result<()> {
    let workloads = if args.rates.is_empty() {
        vec![args.workload.load_workload(None)?]
    } else {
        let load_at_rate = |rate| {
            args.workload
                .load_workload(Some(format!("queries.rate={rate}")))
        };
        args.rates
            .iter()
            .map(load_at_rate)
            .collect::<anyhow::Result<_>>()?
    };
    let summaries = run::run_workloads(
        workloads,
        ScatterOptions {
            mode,
            hedge_margin_ms: args.hedge_margin_ms,
            wake_interval_us: args.wake_interval_us,
        },
    )?;
    if args.rates.is_empty() {
        args.workload.write_json(&summaries[0])?;
    } else {
        args.workload.write_json(&summaries)?;
    }
    let violation_count: u64 = summaries.iter().map(|summary| summary.violations).sum();
    anyhow::ensure!(
        violation_count == 0,
        "{violation_count} answers contradict the history"
    );
    Ok(())
}

/// Parses the command line and runs a peer. Nodes are started as subcommands of the same executable.
pub fn run_cli() -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")?;
    match Command::parse() {
        Command::Unary { cluster } => run_scatter_gather(&cluster, Mode::Unary),
        Command::Batched {
            cluster,
            batch_interval_ms,
        } => run_scatter_gather(&cluster, Mode::Batched { batch_interval_ms }),
        Command::Cryptography {
            workload,
            query_count,
        } => {
            let costs = cryptography::measure_costs(workload.load_workload(None)?, query_count)?;
            println!("{}", serde_json::to_string_pretty(&costs)?);
            workload.write_json(&costs)
        }
        Command::Member { config, topology } => node::run_node(&config, &topology),
    }
}
