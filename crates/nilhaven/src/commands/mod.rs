//! The subcommands, one module each.

mod bench;
mod cluster;
mod demo;
mod node;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a small real cluster, show a verdict, a refusal and what each party saw, and clean up.
    Demo,
    /// Run a whole consortium for development and tests.
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Run one member node from its configuration file.
    Member(node::NodeArgs),
    /// Run one aggregator node from its configuration file.
    Aggregator(node::NodeArgs),
    /// Run a workload against a cluster, and check every answer.
    Bench(bench::Args),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo => demo::run_demo(),
        Command::Cluster(command) => cluster::run_cluster(command),
        Command::Member(args) => node::run_member(args),
        Command::Aggregator(args) => node::run_aggregator(args),
        Command::Bench(args) => bench::run_bench(args),
    }
}
