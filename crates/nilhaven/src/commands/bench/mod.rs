//! `nilhaven bench`: runs a workload and checks every answer.

mod local;
mod output;
mod steps;

use std::num::NonZeroUsize;
use std::path::PathBuf;

use anyhow::bail;
use nilhaven_bench::workload::{Workload, load_workload};
use nilhaven_bench::{HttpVersion, LoadOptions};

use local::{RateArgs, run_locally};
use output::OutputArgs;
use steps::{Step, run_step};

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
    #[command(flatten)]
    rates: RateArgs,
    #[command(flatten)]
    generator: GeneratorArgs,
    #[command(flatten)]
    output: OutputArgs,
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
struct GeneratorArgs {
    /// Load generator threads [default: one for each 10,000 requests/s]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Use only HTTP/1.1, with one connection for each query in flight [default: HTTP/1.1 on idle connections without
    /// TLS, and HTTP/2 otherwise]
    #[arg(long)]
    http1: bool,
    /// Use only HTTP/2
    #[arg(long, conflicts_with = "http1")]
    http2: bool,
}

impl WorkloadArgs {
    fn load_workload(&self) -> anyhow::Result<Workload> {
        Ok(load_workload(&self.workload, &self.set)?)
    }
}

impl GeneratorArgs {
    fn to_options(&self) -> LoadOptions {
        let http_version = match (self.http1, self.http2) {
            (true, _) => HttpVersion::Http1,
            (_, true) => HttpVersion::Http2,
            _ => HttpVersion::default(),
        };
        LoadOptions {
            http_version,
            thread_count: self.threads.map(usize::from),
            ..LoadOptions::default()
        }
    }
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
