//! The subcommands, one module each.

mod bench;
mod cluster;
mod demo;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a small real cluster, show a verdict, a refusal and what each party saw, and clean up.
    Demo,
    /// Run a whole consortium for development and tests.
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run a workload against a cluster, and check every answer.
    Bench(bench::Args),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo => demo::run_demo(),
        Command::Cluster(command) => cluster::run_cluster(command),
        Command::Bench(args) => bench::run_bench(args),
    }
}
